// A client and its socket: when to read, write, time out and close.
#pragma once

#include "services/gateway/client.h"
#include "services/gateway/stream.h"

namespace rackpool::gateway {

// Timeouts count the sweeps of the connection's event loop, so a stall of that loop ends none.
inline constexpr Duration kSweepInterval = std::chrono::milliseconds(250);

// One thread uses it at a time.
class Connection {
 public:
  Connection(Stream stream, std::uint64_t id, std::shared_ptr<Tenant> unauthenticated_tenant)
      : client_(id, std::move(unauthenticated_tenant)), stream_(std::move(stream)) {}

  [[nodiscard]] Client& get_client() { return client_; }
  [[nodiscard]] int get_descriptor() const { return stream_.get_descriptor(); }
  // If so, it only needs to be destroyed.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Returns the epoll events that it waits for.
  [[nodiscard]] std::uint32_t get_awaited_events() const;

  // Both return the number of bytes. The first reads at most once, after the epoll `events`.
  std::size_t receive_requests(std::uint32_t events);
  std::size_t send_replies();
  // Advances the timeouts. Returns false if one of them has ended the connection.
  [[nodiscard]] bool run_sweep();
  // Frees the unused capacity of the buffers that are empty or nearly so.
  void shrink_buffers();
  // Finishes at once. The client gets `error` only if it has read its earlier replies.
  void abort_with_error(std::string_view error);

 private:
  [[nodiscard]] bool accepts_input() const;
  [[nodiscard]] bool is_stalled() const;

  Client client_;
  Stream stream_;
  // Whether the last read has filled its space, so that the next should be larger.
  bool has_filled_space_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool is_finished_ = false;
  std::uint64_t sent_bytes_ = 0;
  // The sum of `sent_bytes_` and the client's requests at the last sweep.
  std::uint64_t swept_progress_ = 0;
  int stalled_sweep_count_ = 0;
  int unauthenticated_sweep_count_ = 0;
};

}  // namespace rackpool::gateway
