// The pool process's state for one connection, without the I/O.
#pragma once

#include <optional>
#include <vector>

#include "core/fabric/transport/tcp/byte_queue.h"
#include "core/fabric/transport/tcp/protocol.h"
#include "services/pool_process/pool_service.h"

namespace rackpool::tcp {

// One thread uses it at a time. Destroying it detaches its incarnation: a lost connection is a cut
// link.
class ClientSession {
 public:
  // What the connection does once it has sent the output.
  enum class Action {
    receive,
    // Calls `process_requests` again.
    resume,
    // Calls `process_requests` again at `get_resume_time`: an injected fault holds the next
    // request.
    wait,
    close,
  };

  explicit ClientSession(PoolService& service, int socket = -1)
      : service_(service), socket_(socket) {}
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() { service_.release(incarnation_); }

  // Returns space for received bytes, which `commit_input` then queues.
  [[nodiscard]] MutableBytes reserve_input();
  void commit_input(std::size_t size);
  // Executes queued requests, until the output is large enough to send.
  [[nodiscard]] Action process_requests();
  [[nodiscard]] ByteQueue& get_output() { return output_; }

  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] TimePoint get_resume_time() const { return resume_time_; }

 private:
  [[nodiscard]] bool is_attached() const;
  // Returns whether the request, whose operations are decoded, must wait.
  [[nodiscard]] bool is_held_by_fault();
  void decode_operations(const Frame& frame);
  // Each returns false if the connection must close.
  [[nodiscard]] bool handle_request(const Frame& frame);
  [[nodiscard]] bool handle_open(const Frame& frame);
  [[nodiscard]] Result<Incarnation> admit_client(const OpenRequest& request);
  void read_lines(const Frame& frame);
  void read_sparse_lines(PoolRange range);
  void write_lines(const Frame& frame);
  void append_header(FrameType type, std::size_t payload_bytes, std::uint16_t entry_count = 0);
  void append_failure(const Error& error);

  PoolService& service_;
  int socket_;
  bool is_open_ = false;
  Incarnation incarnation_ = Incarnation::none;
  ByteQueue input_;
  ByteQueue output_;
  // How many more bytes the next request needs.
  std::size_t missing_bytes_ = 0;
  std::vector<WordOperation> operations_;
  // Only while a fault is active: when the queued requests were first seen, so that pipelined
  // requests share one delay, and when the latency profile lets the next one complete.
  std::optional<TimePoint> arrival_time_;
  std::optional<TimePoint> service_time_;
  TimePoint resume_time_;
};

}  // namespace rackpool::tcp
