// A connection between two processes of one machine: a byte ring in each direction, in memory that
// only those two map. A Unix socket passes that memory, wakes a side that does not poll, and
// reports that a side has ended. Neither side trusts the other, and no call waits for it.
#pragma once

#include <atomic>
#include <filesystem>

#include "core/base/process_local.h"
#include "core/fabric/shard/messages.h"
#include "core/fabric/transport/tcp/byte_queue.h"

namespace rackpool::local {

struct Message {
  std::uint64_t tag = 0;
  // In private memory, and valid until the next `receive_message`.
  Bytes bytes;
};

// Returns for how long either side polls a pipe before it sleeps. A wake-up costs many round trips,
// but polling must leave cores for the other sides.
[[nodiscard]] Duration get_spin_duration(std::uint32_t device_count);

// Fails if the socket cannot be created.
[[nodiscard]] Result<ProcessLocalDescriptor> listen_for_pipes(const std::filesystem::path& path);

// One thread uses it at a time, except that any may shut its descriptor down.
class Pipe {
 public:
  // A ring of this size belongs to the lease lane.
  static constexpr std::size_t kMinRingBytes = 4 << 10;
  static constexpr std::size_t kMaxRingBytes = 1 << 20;

  // Connects to the listener at `path`. `ring_bytes` is a power of two, and limits no message.
  Pipe(const std::filesystem::path& path, std::size_t ring_bytes);
  // An accepted pipe gets its rings in `handle_socket_event`.
  explicit Pipe(ProcessLocalDescriptor socket) : socket_(std::move(socket)) {}
  Pipe(const Pipe&) = delete;
  ~Pipe();

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] std::size_t get_ring_bytes() const { return ring_bytes_; }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return unsent_.get_bytes().size(); }

  // The message is `first`, and then each of `parts`.
  void queue_message(std::uint64_t tag, Bytes first, std::span<const Bytes> parts = {});
  // Publishes as much as the ring holds.
  void send_queued();
  // Returns nullopt if no further message is complete.
  [[nodiscard]] std::optional<Message> receive_message();

  // Asks the other side to make the socket readable when it has written or consumed anything.
  // Returns false if it has done so already. `consumes` is whether the caller would receive it.
  [[nodiscard]] bool stop_polling(bool consumes = true);
  void start_polling();
  // Tells the other side whether the waiting thread has real-time priority. A change to true makes
  // its socket readable, even while it polls.
  void set_boosted(bool is_boosted);
  [[nodiscard]] bool is_other_side_boosted() const;
  // To be called when the socket is readable.
  void handle_socket_event();

 private:
  struct Side;

  bool map_rings(int descriptor, std::size_t ring_bytes, std::size_t own_index);
  void accept_rings();
  // Returns how many of `bytes` fit into the ring.
  std::size_t write_to_ring(Bytes bytes);
  void queue_bytes(Bytes bytes);
  void read_from_ring();
  void wake_other_side();

  ProcessLocalDescriptor socket_;
  ProcessOrigin origin_;
  bool has_failed_ = false;
  MutableBytes memory_;
  // 0 without rings.
  std::size_t ring_bytes_ = 0;
  Side* own_side_ = nullptr;
  Side* other_side_ = nullptr;
  std::byte* output_ring_ = nullptr;
  const std::byte* input_ring_ = nullptr;

  // Positions in the two streams. The shared copies are not trusted.
  std::uint64_t written_bytes_ = 0;
  std::uint64_t published_bytes_ = 0;
  std::uint64_t write_limit_ = 0;
  std::uint64_t consumed_bytes_ = 0;
  tcp::ByteQueue unsent_;
  tcp::ByteQueue received_;
  // Of the message that `receive_message` has returned.
  std::size_t returned_bytes_ = 0;
};

}  // namespace rackpool::local
