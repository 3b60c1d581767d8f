#include "services/image/format/file_tree.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/image/format/limits.h"

namespace rackpool::image {

using erofs::count_blocks;
using erofs::kBlockBytes;

Digest compute_layer_identity(std::span<const Digest> diff_ids, Bytes metadata,
                              std::span<const FileRecord> files) {
  constexpr std::size_t kUuidOffset = erofs::kSuperblockOffset + offsetof(erofs::Superblock, uuid);
  constexpr std::array<std::byte, sizeof(erofs::Superblock::uuid)> kNullUuid{};
  registry::Hasher hasher;
  const auto add_value = [&](const auto& value) {
    hasher.update(std::as_bytes(std::span(&value, 1)));
  };
  add_value(diff_ids.back());
  // overlayfs takes no mount twice, so each repetition of a layer in a chain has its own.
  add_value(std::ranges::count(diff_ids, diff_ids.back()) - 1);
  add_value(metadata.size());
  hasher.update(metadata.first(kUuidOffset));
  add_value(kNullUuid);
  hasher.update(metadata.subspan(kUuidOffset + kNullUuid.size()));
  for (const FileRecord& file : files) {
    add_value(file.layer_index < diff_ids.size() ? diff_ids[file.layer_index] : Digest());
    add_value(std::array<std::uint32_t, 2>{file.first_page, file.page_offset});
  }
  return hasher.finish();
}

Result<LayerTree> LayerTree::parse(Bytes table) {
  RACKPOOL_ASSIGN(sections, TableSections::parse(table));
  LayerTree tree;
  sections.get_records(TreeSection::metadata, tree.metadata_);
  sections.get_records(TreeSection::files, tree.files_);
  sections.get_records(TreeSection::directories, tree.directories_);
  sections.get_records(TreeSection::pages, tree.pages_);
  std::span<const TreeSummary> summary;
  sections.get_records(TreeSection::summary, summary);
  std::span<const Digest> origin;
  sections.get_records(TreeSection::origin, origin);
  if (summary.size() != 1 || tree.metadata_.size() < kBlockBytes) {
    return make_error(ErrorCode::corrupt, "a tree table lacks its summary or its metadata");
  }
  const auto files = tree.files_;
  tree.descriptor_ = {
      .identity = summary.front().identity,
      .origin = origin.empty() ? Digest() : origin.front(),
      .file_count = files.size(),
      .image_bytes = files.empty() ? tree.metadata_.size()
                                   : (files.back().first_block + count_blocks(files.back().size)) *
                                         kBlockBytes};
  return tree;
}

Result<LayerTree> LayerTree::open(const MappedTable& table) {
  RACKPOOL_ASSIGN(tree, parse(table.get_bytes()));
  tree.table_ = table;
  return tree;
}

bool LayerTree::has_origin(std::span<const Digest> diff_ids) const {
  return descriptor_.origin == registry::compute_digest(std::as_bytes(diff_ids));
}

Bytes LayerTree::get_metadata() const {
  RACKPOOL_ASSERT(has_table());
  return metadata_;
}

const FileRecord* LayerTree::find_file(std::uint64_t block) const {
  const auto next = std::ranges::upper_bound(files_, block, {}, &FileRecord::first_block);
  if (next == files_.begin()) return nullptr;
  const FileRecord& file = *std::prev(next);
  return block - file.first_block < count_blocks(file.size) ? &file : nullptr;
}

std::string LayerTree::get_path(const FileRecord& file) const {
  std::string path;
  for (NameRecord name = file.name; name.size != 0; name = directories_[name.directory_index]) {
    if (!is_range_inside(name.offset, name.size, metadata_.size()) ||
        name.directory_index >= directories_.size() || path.size() > kMaxPathBytes) {
      return {};
    }
    path.insert(0, reinterpret_cast<const char*>(&metadata_[name.offset]), name.size)
        .insert(0, "/");
  }
  return path;
}

std::vector<std::uint32_t> FileTree::list_mounted_layers() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = layers.size(); index-- > 0;) {
    indexes.push_back(index);
    if (index % kMaxMountedLayerCount == 0) break;
  }
  return indexes;
}

const PageRecord* FileTree::find_page(std::uint32_t layer_index, std::uint64_t page_index) const {
  if (layer_index >= layers.size()) return nullptr;
  const auto pages = layers[layer_index].get_pages();
  return page_index < pages.size() ? &pages[page_index] : nullptr;
}

Status FileTree::plan_read(ImageRange range, std::vector<PageSlice>& slices) const {
  std::uint64_t& offset = range.offset;
  MutableBytes& output = range.output;
  const auto take_output = [&](std::uint64_t max_size) {
    const MutableBytes part = output.first(std::min(output.size(), max_size));
    output = output.subspan(part.size());
    offset += part.size();
    return part;
  };
  const LayerTree& layer = layers.at(range.layer_index);
  if (!layer.has_table()) return make_error(ErrorCode::not_found, "the tree table is not loaded");
  if (offset < layer.get_metadata().size()) {
    const Bytes source = layer.get_metadata().subspan(offset);
    const MutableBytes part = take_output(source.size());
    std::copy_n(source.data(), part.size(), part.data());
  }
  while (!output.empty()) {
    const FileRecord* const file = layer.find_file(offset / kBlockBytes);
    const std::uint64_t file_offset =
        file == nullptr ? 0 : offset - std::uint64_t{file->first_block} * kBlockBytes;
    if (file == nullptr || file_offset >= file->size) {
      const MutableBytes padding = take_output(kBlockBytes - offset % kBlockBytes);
      std::fill_n(padding.data(), padding.size(), std::byte{0});
      continue;
    }
    const std::uint64_t position = file->page_offset + file_offset;
    const std::uint64_t page_index = file->first_page + position / kPageBytes;
    if (find_page(file->layer_index, page_index) == nullptr) {
      return make_error(ErrorCode::corrupt,
                        concatenate("a tree table refers to the missing page ", page_index,
                                    " of layer ", file->layer_index));
    }
    const std::uint32_t page_offset = position % kPageBytes;
    slices.push_back(
        {file->layer_index, static_cast<std::uint32_t>(page_index), page_offset,
         take_output(std::min<std::uint64_t>(kPageBytes - page_offset, file->size - file_offset))});
  }
  return {};
}

}  // namespace rackpool::image
