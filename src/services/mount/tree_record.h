// The record of an attached tree on the node's disk, from which the next server restores it.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "services/mount/mount_server.h"

namespace rackpool::mount {

struct TreeKey {
  std::string tenant;
  image::Digest chain_id;

  friend auto operator<=>(const TreeKey&, const TreeKey&) = default;
};

// A directory with the file "key", the tree's layer list (layer_mounts.h), and an empty file for
// each holder but Holder::container.
class TreeRecord {
 public:
  explicit TreeRecord(std::filesystem::path path);

  [[nodiscard]] Status write_key(const TreeKey& key) const;
  // Fails if the record is incomplete.
  [[nodiscard]] Result<TreeKey> read_key() const;

  [[nodiscard]] Status add_holder(Holder holder);
  [[nodiscard]] Status remove_holder(Holder holder);
  [[nodiscard]] bool has_holder(Holder holder) const { return holders_.contains(holder); }
  // Returns nullopt if a container uses the tree, and otherwise a lock that makes new ones wait.
  [[nodiscard]] std::optional<FileDescriptor> try_exclude_containers() const;

  void remove() const;

 private:
  [[nodiscard]] std::filesystem::path get_holder_path(Holder holder) const;

  std::filesystem::path path_;
  std::set<Holder> holders_;
};

}  // namespace rackpool::mount
