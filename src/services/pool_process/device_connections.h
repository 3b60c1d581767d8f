// The connections of one device, and the event loops that serve them.
#pragma once

#include <shared_mutex>
#include <unordered_map>

#include "core/base/file_descriptor.h"
#include "core/fabric/transport/tcp/message_stream.h"

namespace rackpool::tcp {

struct ServedConnection {
  ServedConnection(asio::ssl::context& context, const Result<Endpoint>& peer_endpoint)
      : is_outgoing(true), stream(context, peer_endpoint) {}
  ServedConnection(asio::ssl::context& context, ProcessLocalDescriptor socket)
      : is_outgoing(false), stream(context, std::move(socket)) {}

  const bool is_outgoing;
  // Set by ConnectionTable::add_connection.
  std::uint64_t id = 0;
  // Guards `stream`. A replica's lock may be held while it is taken, and never the reverse. Only
  // the connection's own event loop receives, so a message stays valid without it.
  std::mutex mutex;
  MessageStream stream;
  // Of the latest request of the lease lane. For the connection's own event loop.
  Incarnation lease_issuer = Incarnation::none;
};

// Each connection belongs to one event loop. Events are edge-triggered, so a thread that leaves
// bytes unsent need not wake that loop. Thread-safe.
class ConnectionTable {
 public:
  using Pointer = std::shared_ptr<ServedConnection>;

  // Call it before any other method.
  [[nodiscard]] Status create_loops(std::size_t loop_count);

  // Returns the new id, which names no connection if that has already failed.
  std::uint64_t add_connection(const Pointer& connection, std::size_t loop_index);
  // The new loop gets an event for it.
  void move_connection(const ServedConnection& connection, std::size_t loop_index);
  // The socket closes with its last reference.
  void remove_connection(const Pointer& connection);

  [[nodiscard]] std::size_t get_count() const {
    const std::shared_lock lock(mutex_);
    return entries_.size();
  }
  [[nodiscard]] Pointer find_connection(std::uint64_t id) const;
  [[nodiscard]] std::vector<Pointer> list_connections() const;
  // Sets `connections` to those of the loop that have events, after waiting for up to `timeout_ms`.
  // Returns whether there are any.
  bool wait_for_events(std::size_t loop_index, std::vector<Pointer>& connections,
                       int timeout_ms) const;

 private:
  struct Entry {
    Pointer connection;
    std::size_t loop_index = 0;
  };

  [[nodiscard]] bool control_loop(int operation, const Entry& entry) const;

  std::vector<FileDescriptor> loops_;
  mutable std::shared_mutex mutex_;
  std::unordered_map<std::uint64_t, Entry> entries_;
  std::uint64_t last_id_ = 0;
};

}  // namespace rackpool::tcp
