#include "services/image/format/file_tree.h"

#include <algorithm>
#include <numeric>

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

Result<LayerTree> LayerTree::open(const TablePointer& table) {
  LayerTree tree;
  tree.table_ = table;
  const TableSections& sections = table->get_sections();
  if (sections.count_records<TreeSummary>(TreeSection::summary) != 1 ||
      sections.count_records<Digest>(TreeSection::origin) != 1 ||
      tree.get_metadata_bytes() < kBlockBytes) {
    return make_error(ErrorCode::corrupt,
                      "a tree table lacks its summary, its origin or its metadata");
  }
  RACKPOOL_ASSIGN(summary, table->read_record<TreeSummary>(TreeSection::summary, 0));
  RACKPOOL_ASSIGN(origin, table->read_record<Digest>(TreeSection::origin, 0));
  tree.descriptor_ = {.identity = summary.identity,
                      .origin = origin,
                      .file_count = sections.count_records<FileRecord>(TreeSection::files),
                      .image_bytes = tree.get_metadata_bytes()};
  if (tree.descriptor_.file_count != 0) {
    RACKPOOL_ASSIGN(last_file, tree.read_file(tree.descriptor_.file_count - 1));
    tree.descriptor_.image_bytes =
        (last_file.first_block + count_blocks(last_file.size)) * kBlockBytes;
  }
  return tree;
}

bool LayerTree::has_origin(std::span<const Digest> diff_ids) const {
  return descriptor_.origin == registry::compute_digest(std::as_bytes(diff_ids));
}

std::uint64_t LayerTree::get_metadata_bytes() const {
  RACKPOOL_ASSERT(has_table());
  return table_->get_sections().get_range(TreeSection::metadata).size;
}

// The metadata is the table's first section.
Status LayerTree::read_metadata(std::uint64_t offset, MutableBytes output) const {
  RACKPOOL_ASSERT(is_range_inside(offset, output.size(), get_metadata_bytes()));
  return table_->read_bytes(offset, output);
}

Result<TableBytes> LayerTree::read_metadata() const {
  const TableRange range{0, get_metadata_bytes()};
  return table_->read_range(range);
}

Result<std::vector<FileRecord>> LayerTree::read_files() const {
  if (!has_table()) return std::vector<FileRecord>();
  return table_->read_section<FileRecord>(TreeSection::files);
}

Result<FileRecord> LayerTree::read_file(std::uint64_t file_index) const {
  RACKPOOL_ASSERT(has_table() && file_index < descriptor_.file_count);
  return table_->read_record<FileRecord>(TreeSection::files, file_index);
}

Result<std::uint64_t> LayerTree::count_files_up_to(std::uint64_t block) const {
  std::uint64_t begin_index = 0;
  for (std::uint64_t end_index = has_table() ? descriptor_.file_count : 0;
       begin_index < end_index;) {
    const std::uint64_t middle_index = std::midpoint(begin_index, end_index);
    RACKPOOL_ASSIGN(file, read_file(middle_index));
    if (file.first_block <= block) {
      begin_index = middle_index + 1;
    } else {
      end_index = middle_index;
    }
  }
  return begin_index;
}

Result<std::optional<FileRecord>> LayerTree::read_file_at(std::uint64_t block) const {
  RACKPOOL_ASSIGN(file_count, count_files_up_to(block));
  if (file_count == 0) return std::nullopt;
  RACKPOOL_ASSIGN(file, read_file(file_count - 1));
  if (block - file.first_block >= count_blocks(file.size)) return std::nullopt;
  return file;
}

std::string LayerTree::get_path(const FileRecord& file) const {
  if (!has_table()) return {};
  const std::uint64_t directory_count =
      table_->get_sections().count_records<NameRecord>(TreeSection::directories);
  std::string path;
  for (NameRecord name = file.name; name.size != 0;) {
    if (!is_range_inside(name.offset, name.size, get_metadata_bytes()) ||
        name.directory_index >= directory_count || path.size() > kMaxPathBytes) {
      return {};
    }
    path.insert(0, name.size + 1, '/');
    const auto parent =
        table_->read_record<NameRecord>(TreeSection::directories, name.directory_index);
    if (!parent || !read_metadata(name.offset,
                                  std::as_writable_bytes(std::span(path)).subspan(1, name.size))) {
      return {};
    }
    name = *parent;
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

Result<PageRecord> FileTree::read_page(std::uint32_t layer_index, std::uint64_t page_index) const {
  if (layer_index < layers.size() && layers[layer_index].has_table()) {
    TableReader& table = *layers[layer_index].get_table();
    if (page_index < table.get_sections().count_records<PageRecord>(TreeSection::pages))
      return table.read_record<PageRecord>(TreeSection::pages, page_index);
  }
  return make_error(ErrorCode::corrupt, concatenate("a tree table refers to the missing page ",
                                                    page_index, " of layer ", layer_index));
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
  if (const std::uint64_t start = offset; start < layer.get_metadata_bytes())
    RACKPOOL_TRY(layer.read_metadata(start, take_output(layer.get_metadata_bytes() - start)));
  std::optional<FileRecord> file;
  while (!output.empty()) {
    if (!file || offset / kBlockBytes - file->first_block >= count_blocks(file->size)) {
      RACKPOOL_ASSIGN(next_file, layer.read_file_at(offset / kBlockBytes));
      file = next_file;
    }
    const std::uint64_t file_offset =
        file ? offset - std::uint64_t{file->first_block} * kBlockBytes : 0;
    if (!file || file_offset >= file->size) {
      const MutableBytes padding = take_output(kBlockBytes - offset % kBlockBytes);
      std::fill_n(padding.data(), padding.size(), std::byte{0});
      continue;
    }
    const std::uint64_t position = file->page_offset + file_offset;
    const std::uint64_t page_index = file->first_page + position / kPageBytes;
    RACKPOOL_ASSIGN(page, read_page(file->layer_index, page_index));
    const std::uint32_t page_offset = position % kPageBytes;
    slices.push_back(
        {file->layer_index, static_cast<std::uint32_t>(page_index), page_offset,
         take_output(std::min<std::uint64_t>(kPageBytes - page_offset, file->size - file_offset)),
         page});
  }
  return {};
}

}  // namespace rackpool::image
