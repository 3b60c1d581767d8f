#include "image/tree_builder.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>

#include "base/errors.h"
#include "image/archive_reader.h"
#include "image/layer_stack.h"

namespace rackpool::image {
namespace {

// Numbers the visible inodes of a layer stack in breadth-first order.
class TreeFlattener {
 public:
  explicit TreeFlattener(std::vector<StackInode*> roots) {
    inodes_.push_back({.mode = S_IFDIR | 0755});
    directories_.push_back({0, std::move(roots)});
    for (; !directories_.empty(); directories_.pop_front()) add_children(directories_.front());
  }

  Status write_sections(TableWriter& writer) const {
    RACKPOOL_TRY(writer.append_records(TreeSection::inodes, inodes_));
    RACKPOOL_TRY(writer.append_records(TreeSection::children, children_));
    RACKPOOL_TRY(writer.append_records(TreeSection::xattrs, xattrs_));
    return writer.append_records(TreeSection::strings, strings_.bytes);
  }

 private:
  struct Directory {
    std::uint32_t number;
    std::vector<StackInode*> layers;
  };

  void add_children(const Directory& directory) {
    std::vector<std::pair<std::string_view, StackInode*>> entries;
    for (const StackInode* layer : directory.layers) {
      entries.insert(entries.end(), layer->children.begin(), layer->children.end());
    }
    if (directory.layers.size() > 1) {
      std::ranges::stable_sort(entries, {}, [](const auto& entry) { return entry.first; });
    }
    const std::uint32_t first_child = children_.size();
    std::uint32_t subdirectory_count = 0;
    for (auto entry = entries.begin(); entry != entries.end();) {
      const std::string_view name = entry->first;
      MergedInode child;
      for (; entry != entries.end() && entry->first == name; ++entry) {
        child.add_lower_inode(*entry->second);
      }
      if (child.inodes.empty()) continue;
      StackInode& top = *child.inodes.front();
      if (!top.number) top.number = add_inode(top);
      children_.push_back({strings_.add_string(name), *top.number});
      if (top.is_directory()) {
        ++subdirectory_count;
        inodes_[*top.number].size = directory.number;
        directories_.push_back({*top.number, std::move(child.inodes)});
      }
    }
    InodeRecord& record = inodes_[directory.number];
    record.first = first_child;
    record.second = children_.size() - first_child;
    // overlayfs reports one link for a directory that it merges from several layers.
    record.link_count = directory.layers.size() > 1 ? 1 : 2 + subdirectory_count;
  }

  std::uint32_t add_inode(const StackInode& inode) {
    InodeRecord& record = inodes_.emplace_back(inode.record);
    if (S_ISLNK(record.mode)) record.first = strings_.add_string(inode.link_target).offset;
    if (S_ISREG(record.mode) && record.size == 0) record.first = 0;
    record.first_xattr = xattrs_.size();
    record.xattr_count = inode.xattrs.size();
    for (const auto& [name, value] : inode.xattrs) {
      xattrs_.push_back({strings_.add_string(name), strings_.add_string(value)});
    }
    return inodes_.size() - 1;
  }

  std::deque<Directory> directories_;
  std::vector<InodeRecord> inodes_;
  std::vector<ChildRecord> children_;
  std::vector<XattrRecord> xattrs_;
  StringSection strings_;
};

}  // namespace

Status build_tree(std::span<const LayerTable> layers, const ImageLimits& limits, int descriptor) {
  LayerStack stack(limits);
  std::vector<std::uint32_t> layer_offsets;
  std::uint64_t page_count = 0;
  for (const LayerTable& layer : layers) {
    layer_offsets.push_back(page_count);
    page_count += layer.shared.pages.size();
    RACKPOOL_TRY(check_limit("the image's page count", page_count, limits.max_page_count));
    RACKPOOL_TRY(stack.add_layer(layer, layer_offsets.back()));
  }
  TableWriter writer(descriptor);
  RACKPOOL_TRY(TreeFlattener(stack.get_roots()).write_sections(writer));
  for (const LayerTable& layer : layers) {
    RACKPOOL_TRY(writer.append_records(TreeSection::pages, layer.shared.pages));
  }
  RACKPOOL_TRY(writer.append_records(TreeSection::layer_offsets, layer_offsets));
  return writer.finish();
}

}  // namespace rackpool::image
