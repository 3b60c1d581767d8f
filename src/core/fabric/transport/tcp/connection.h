// A link's side of a connection to the pool process. The calling thread does its own I/O, so a
// round trip involves no other thread of the node.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "core/base/runtime.h"
#include "core/fabric/transport/tcp/byte_queue.h"
#include "core/fabric/transport/tcp/protocol.h"
#include "rackpool/result.h"

namespace rackpool::tcp {

// Where and how to connect. Thread-safe.
struct Dialer;

[[nodiscard]] Result<std::shared_ptr<Dialer>> create_dialer(
    const std::string& address, const std::filesystem::path& credentials_directory);

// One thread uses it at a time, apart from `shut_down`. After any failure it is unusable.
class Connection {
 public:
  explicit Connection(std::shared_ptr<Dialer> dialer);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Calls that would block beyond `deadline` fail. `extension` may postpone it by up to 10 s,
  // and a pause of this process postpones it too.
  void set_deadline(TimePoint deadline, const std::atomic<TimePoint>* extension = nullptr);
  // Connects and authenticates. The pool process does not yet associate it with an incarnation.
  [[nodiscard]] Status connect();
  // Calls `connect` if necessary, and sends `request`. Fails with `unavailable` if the
  // pool process cannot be reached, and with `access_denied` if either side rejects the other's
  // certificate.
  [[nodiscard]] Result<OpenResponse> open(const OpenRequest& request);
  // Sends one request, and receives a response of exactly the size of `response`.
  [[nodiscard]] Status exchange_frame(FrameType type, Bytes payload, MutableBytes response);

  // Requests that `send_queued` has yet to send.
  [[nodiscard]] ByteQueue& get_output() { return output_; }
  [[nodiscard]] bool send_queued();
  [[nodiscard]] bool receive(MutableBytes bytes);
  // Announces that `size` more bytes of responses will arrive. It only guides waiting and
  // buffering.
  void expect_bytes(std::size_t size);
  // Receives a header, and returns the size of its payload if it announces success.
  [[nodiscard]] std::optional<std::size_t> receive_success();

  [[nodiscard]] bool has_peer_closed();
  // Makes the current and all later calls fail. Thread-safe.
  void shut_down();
  // Releases the descriptor after `shut_down`.
  void close();

  // The thread that uses it, by its index in its link's OwnerTable. The link's mutex guards it.
  std::optional<std::size_t> owner_index;

 private:
  struct Transport;

  [[nodiscard]] tl::unexpected<Error> describe_failure() const;

  std::shared_ptr<Dialer> dialer_;
  std::unique_ptr<Transport> transport_;
  ByteQueue input_;
  ByteQueue output_;
};

}  // namespace rackpool::tcp
