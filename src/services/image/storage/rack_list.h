// A list to which each attached node contributes its own entries, through the pool.
//
// A node's entries are hashed into chunks, which are pages named by their digest, so that a change
// rewrites only its chunk and the head page that lists the chunks. Pages cannot be replaced
// atomically, so the head alternates between two names. All names contain the node's incarnation: a
// fence removes the node's entries from the list, and no count can leak.
//
// Pages can be evicted, or be refused by a pool that values fill. With `uses_marker`, a node with
// entries holds a load lock as a marker, from which a reader can tell absent pages from an empty
// list.
#pragma once

#include <set>

#include "services/image/storage/pool_access.h"

namespace rackpool::image {

// Only `read_entries` is thread-safe.
class RackList {
 public:
  RackList(PoolAccess& pool, std::string name, Duration protection_duration,
           bool uses_marker = false)
      : pool_(pool),
        name_(std::move(name)),
        protection_duration_(protection_duration),
        uses_marker_(uses_marker) {}

  // Replaces this node's entries, from the next `publish_entries` on.
  void set_entries(std::span<const std::string> entries);
  // Stores whatever the pool lacks of this node's entries, and protects them from eviction.
  [[nodiscard]] Status publish_entries();

  // Passes the entries of every other attached node to `visit`. Returns the nodes whose entries the
  // pool still lacks after `timeout`.
  [[nodiscard]] Result<std::vector<NodeId>> read_entries(
      const std::function<void(NodeId node_id, std::string_view entry)>& visit,
      Duration timeout = {}) const;

 private:
  [[nodiscard]] std::string make_page_name(Incarnation incarnation, std::string_view part) const;
  // Returns nullopt if the marker is held.
  [[nodiscard]] Result<std::optional<LoadLock>> try_acquire_marker(Incarnation incarnation) const;
  [[nodiscard]] Result<bool> is_marker_held(Incarnation incarnation) const;
  [[nodiscard]] Status update_marker(Incarnation incarnation);
  // Returns the node's concatenated chunks, or nullopt if a page is absent.
  [[nodiscard]] Result<std::optional<std::string>> read_chunks(Incarnation incarnation) const;

  PoolAccess& pool_;
  const std::string name_;
  const Duration protection_duration_;
  const bool uses_marker_;

  std::vector<std::string> chunks_;
  // The concatenated ids of the chunks.
  std::string head_;
  unsigned head_slot_ = 0;
  // The names of the pages that the latest `publish_entries` stored or found.
  std::set<std::string> published_names_;
  bool is_published_ = true;
  std::optional<LoadLock> marker_;
};

}  // namespace rackpool::image
