// A list to which each attached node contributes its own entries, through the pool.
//
// A node's entries are hashed into chunks, which are pages named by their digest, so that a change
// rewrites only its chunk and the head page that lists the chunks. Pages cannot be replaced
// atomically, so the head alternates between two names. All names contain the node's incarnation: a
// fence removes the node's entries from the list, and no count can leak.
#pragma once

#include <set>

#include "image/pool_access.h"

namespace rackpool::image {

// Only `read_entries` is thread-safe.
class RackList {
 public:
  RackList(PoolAccess& pool, std::string name, Duration protection_duration)
      : pool_(pool), name_(std::move(name)), protection_duration_(protection_duration) {}

  // Replaces this node's entries, from the next `publish_entries` on.
  void set_entries(std::span<const std::string> entries);
  // Stores whatever the pool lacks of this node's entries, and protects them from eviction.
  [[nodiscard]] Status publish_entries();

  // Passes the entries of every other attached node to `visit`.
  [[nodiscard]] Status read_entries(
      const std::function<void(NodeId node_id, std::string_view entry)>& visit) const;

 private:
  [[nodiscard]] std::string make_page_name(Incarnation incarnation, std::string_view part) const;
  // Returns the node's concatenated chunks, or nullopt if one is absent.
  [[nodiscard]] Result<std::optional<std::string>> read_chunks(Incarnation incarnation) const;

  PoolAccess& pool_;
  const std::string name_;
  const Duration protection_duration_;

  std::vector<std::string> chunks_;
  // The concatenated ids of the chunks.
  std::string head_;
  unsigned head_slot_ = 0;
  // The names of the pages that the latest `publish_entries` stored or found.
  std::set<std::string> published_names_;
  bool is_published_ = true;
};

}  // namespace rackpool::image
