// The trees of a mount, by the inode numbers that the kernel knows.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string>

#include "image/store.h"

namespace rackpool::mount {

struct ReadHistory {
  struct Link {
    image::InodeNumber directory = 0;
    std::uint32_t child_index = 0;
  };

  explicit ReadHistory(std::size_t inode_count) : is_requested(inode_count) {}

  // For each inode, whether its first bytes were read or are being read ahead.
  std::vector<std::atomic<bool>> is_requested;
  // For each inode, a directory entry that names it. Built by the first read-ahead.
  std::vector<Link> links;
  std::once_flag links_built;
};

// Inode i of the chain has the number `first_inode_number` + i in the mount.
struct Tree {
  std::uint64_t first_inode_number = 0;
  std::string tenant;
  image::Chain chain;
  // Only FileReadAhead uses it.
  std::unique_ptr<ReadHistory> read_history =
      std::make_unique<ReadHistory>(chain.get_tree().get_inode_count());

  [[nodiscard]] std::string get_name() const { return std::to_string(first_inode_number); }
  [[nodiscard]] std::uint64_t get_end_inode_number() const {
    return first_inode_number + chain.get_tree().get_inode_count();
  }
};

// Thread-safe.
class TreeTable {
 public:
  void insert_tree(std::shared_ptr<const Tree> tree) {
    const std::scoped_lock lock(mutex_);
    trees_by_end_.emplace(tree->get_end_inode_number(), std::move(tree));
  }

  void erase_tree(const Tree& tree) {
    const std::scoped_lock lock(mutex_);
    trees_by_end_.erase(tree.get_end_inode_number());
  }

  // Returns null if no tree has an inode with this number.
  [[nodiscard]] std::shared_ptr<const Tree> find_tree(std::uint64_t inode_number) const {
    const std::shared_lock lock(mutex_);
    const auto entry = trees_by_end_.upper_bound(inode_number);
    if (entry == trees_by_end_.end() || inode_number < entry->second->first_inode_number) return {};
    return entry->second;
  }

 private:
  mutable std::shared_mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<const Tree>> trees_by_end_;
};

}  // namespace rackpool::mount
