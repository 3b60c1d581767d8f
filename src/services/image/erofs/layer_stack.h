// The directories that containerd's overlayfs snapshotter would unpack a chain of layers to.
//
// As there, each layer is applied to an empty directory of its own: symbolic links in parent paths
// are resolved inside that layer only, and whiteouts stay as entries for the merge to interpret.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory_resource>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "services/image/format/layer_table.h"
#include "services/image/format/limits.h"

namespace rackpool::image {

struct StackInode {
  explicit StackInode(std::pmr::memory_resource* memory) : children(memory), xattrs(memory) {}

  // overlayfs reads a character device 0:0 as a whiteout.
  [[nodiscard]] bool is_whiteout() const;
  [[nodiscard]] bool is_directory() const;

  // `first` of a regular file counts the pages of lower layers too. The string and extended
  // attribute references are unused.
  InodeRecord record;
  std::string_view link_target;
  std::pmr::map<std::string_view, StackInode*> children;
  std::pmr::map<std::string_view, std::string_view> xattrs;
  bool is_opaque = false;
};

// The inodes of one path that contribute to the merged tree, top layer first. More than one only
// for a directory.
struct MergedInode {
  std::vector<StackInode*> inodes;
  // Whether an entry has hidden all lower ones.
  bool is_complete = false;

  // Adds the path's inode in the next lower layer.
  void add_lower_inode(StackInode& inode);
};

// The tables must outlive the stack. Not thread-safe.
class LayerStack {
 public:
  // `on_progress` is called at short intervals during `add_layer`, which its error ends.
  LayerStack(const ImageLimits& limits, std::function<Status()> on_progress)
      : limits_(limits), on_progress_(std::move(on_progress)) {}

  // Applies `layer` on top. Its first page is page `first_page_index` of the chain.
  [[nodiscard]] Status add_layer(const LayerTable& layer, std::uint32_t first_page_index);
  // Returns the roots of all layers. overlayfs ignores an opaque marker in the root of a layer.
  [[nodiscard]] std::vector<StackInode*> get_roots() const {
    return {roots_.rbegin(), roots_.rend()};
  }
  // Of all layers, with their implied directories.
  [[nodiscard]] std::uint64_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] std::uint64_t get_metadata_bytes() const { return metadata_bytes_; }

 private:
  using Names = std::vector<std::string_view>;

  struct ResolvedPath {
    // Without symbolic links and "..".
    Names names;
    // Null if the path does not exist.
    StackInode* inode = nullptr;
  };

  // Follows the symbolic links of the layer at `root`, without leaving it. Components that do not
  // exist are kept.
  [[nodiscard]] Result<ResolvedPath> resolve_links(StackInode& root,
                                                   std::span<const std::string_view> names);
  // As split_path, in a time that does not depend on the target's repeated slashes and dots.
  [[nodiscard]] Names split_link_target(const StackInode& link);

  [[nodiscard]] Status apply_entry(const LayerTable& layer, const EntryRecord& entry,
                                   std::uint32_t first_page_index);
  // Has the effect of containerd's calls to lchown, lsetxattr, chmod and utimensat.
  [[nodiscard]] Status apply_attributes(StackInode& inode, const LayerTable& layer,
                                        const InodeRecord& header);
  // Ignores an attribute that Linux does not support on this type of file.
  [[nodiscard]] Status set_xattr(StackInode& inode, std::string_view name, std::string_view value);
  // Makes the access ACL agree with the mode, as chmod(2) does.
  void update_access_acl(StackInode& inode);
  // An empty `acl` removes the attribute.
  void store_acl(StackInode& inode, std::string_view name, const std::string& acl);
  [[nodiscard]] Status apply_whiteout(StackInode& parent, std::string_view name);
  [[nodiscard]] Result<StackInode*> find_link_target(std::string_view target);
  [[nodiscard]] Result<StackInode*> create_parents(const Names& names);
  [[nodiscard]] Status inherit_attributes(StackInode& directory,
                                          std::span<const std::string_view> names);
  [[nodiscard]] StackInode& create_inode(std::uint32_t mode);
  // Makes `inode` the entry `name` of `parent`, which has no such entry.
  [[nodiscard]] Status link_inode(StackInode& parent, std::string_view name, StackInode& inode);
  // Count the chain's work and memory against the limits.
  [[nodiscard]] Status charge_lookups(std::uint64_t count);
  [[nodiscard]] Status charge_metadata(std::uint64_t size);

  const ImageLimits& limits_;
  const std::function<Status()> on_progress_;
  std::pmr::monotonic_buffer_resource memory_;
  std::deque<StackInode> inodes_;
  // The values of the inodes' ACL attributes.
  std::set<std::string> acls_;
  // The long targets of links that have been followed, without empty and "." components.
  std::unordered_map<const StackInode*, std::string> compact_targets_;
  // Bottom layer first.
  std::vector<StackInode*> roots_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t lookup_count_ = 0;
  std::uint64_t metadata_bytes_ = 0;
};

}  // namespace rackpool::image
