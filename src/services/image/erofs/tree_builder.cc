#include "services/image/erofs/tree_builder.h"

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/image/format/file_tree.h"

namespace rackpool::image {
namespace {

// The memory of one entry in a tree, and in the writer of an EROFS image.
constexpr std::uint64_t kTreeBytesPerEntry = 256;
constexpr std::uint64_t kWriterBytesPerEntry = 224;

// Encodes the tree that overlayfs would show for `roots`, which has the top layer first.
Result<ErofsImage> write_merged_image(std::span<StackInode* const> roots) {
  std::deque<StackInode> directories;
  std::vector<std::pair<StackInode*, MergedInode>> pending;
  const auto add_directory = [&](MergedInode sources) {
    StackInode* const directory = &directories.emplace_back(*sources.inodes.front());
    pending.emplace_back(directory, std::move(sources));
    return directory;
  };
  add_directory({{roots.begin(), roots.end()}});
  while (!pending.empty()) {
    const auto [directory, sources] = std::move(pending.back());
    pending.pop_back();
    std::map<std::string_view, MergedInode> children;
    for (const StackInode* source : sources.inodes) {
      for (const auto& [name, inode] : source->children) children[name].add_lower_inode(*inode);
    }
    directory->children.clear();
    for (auto& [name, child] : children) {
      if (child.inodes.empty()) continue;
      StackInode* const top = child.inodes.front();
      directory->children[name] = top->is_directory() ? add_directory(std::move(child)) : top;
    }
  }
  return write_erofs_image(directories.front());
}

}  // namespace

bool TreeBuilder::is_merged_layer(std::size_t layer_index) {
  return layer_index > 0 && layer_index % kMaxMountedLayerCount == 0;
}

Status TreeBuilder::add_layer(const LayerTable& layer) {
  const std::uint64_t first_page = page_offsets_.back();
  layers_.push_back(layer);
  page_offsets_.push_back(first_page + layer.shared.pages.size());
  RACKPOOL_TRY(check_limit("the image's page count", page_offsets_.back(), limits_.max_page_count));
  RACKPOOL_TRY(stack_.add_layer(layer, first_page));
  table_bytes_ += layer.get_content_bytes();
  if (is_merged_layer(layers_.size() - 1)) {
    table_bytes_ += stack_.get_entry_count() * sizeof(EntryRecord) + stack_.get_metadata_bytes();
  }
  RACKPOOL_TRY(check_table_bytes(table_bytes_, limits_));
  return report_memory();
}

Status TreeBuilder::report_memory() const {
  if (!check_memory_) return {};
  const std::uint64_t tree_count = layers_.size() > kMaxMountedLayerCount ? 2 : 1;
  return check_memory_(stack_.get_entry_count() *
                           (tree_count * kTreeBytesPerEntry + kWriterBytesPerEntry) +
                       2 * stack_.get_metadata_bytes());
}

Status TreeBuilder::write_table(std::size_t layer_index, int descriptor) const {
  const std::vector<StackInode*> all_roots = stack_.get_roots();
  const auto roots = std::span(all_roots).last(layer_index + 1);
  RACKPOOL_ASSIGN(image, is_merged_layer(layer_index) ? write_merged_image(roots)
                                                      : write_erofs_image(*roots.front()));
  for (FileRecord& file : image.files) {
    file.layer_index =
        std::ranges::upper_bound(page_offsets_, file.first_page) - page_offsets_.begin() - 1;
    file.first_page -= page_offsets_[file.layer_index];
  }
  std::vector<Digest> diff_ids;
  for (const LayerTable& layer : std::span(layers_).first(roots.size()))
    diff_ids.push_back(layer.summary.diff_id);
  const TreeSummary summary{
      compute_layer_identity(diff_ids, to_bytes(image.metadata), image.files)};
  // overlayfs keeps a file's inode number across a copy-up only if its layer has a unique UUID.
  std::memcpy(&image.metadata[erofs::kSuperblockOffset + offsetof(erofs::Superblock, uuid)],
              summary.identity.bytes.data(), sizeof(erofs::Superblock::uuid));

  TableWriter writer(descriptor);
  RACKPOOL_TRY(writer.append_records(TreeSection::metadata, image.metadata));
  RACKPOOL_TRY(writer.append_records(TreeSection::files, image.files));
  RACKPOOL_TRY(writer.append_records(TreeSection::directories, image.directories));
  RACKPOOL_TRY(writer.append_records(TreeSection::pages, layers_[layer_index].shared.pages));
  RACKPOOL_TRY(writer.append_records(TreeSection::summary, std::array{summary}));
  const Digest origin = registry::compute_digest(std::as_bytes(std::span(diff_ids)));
  RACKPOOL_TRY(writer.append_records(TreeSection::origin, std::array{origin}));
  return writer.finish();
}

}  // namespace rackpool::image
