// The files of a layer chain: one EROFS image for each layer, which overlayfs merges.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "services/image/format/table_reader.h"

namespace rackpool::image {

// Bytes of the EROFS image of one layer of a chain. Those beyond the image's end are zero.
struct ImageRange {
  std::uint32_t layer_index = 0;
  std::uint64_t offset = 0;
  // Receives the bytes.
  MutableBytes output;
};

// Bytes of one page of a chain.
struct PageSlice {
  std::uint32_t layer_index = 0;
  std::uint32_t page_index = 0;
  std::uint32_t offset = 0;
  // Receives the bytes.
  MutableBytes output;
  PageRecord page;
};

// Returns TreeSummary::identity of the last layer of `diff_ids`, whose image has `metadata` and
// `files`. The superblock's UUID does not count, because it is derived from the result.
[[nodiscard]] Digest compute_layer_identity(std::span<const Digest> diff_ids, Bytes metadata,
                                            std::span<const FileRecord> files);

// A tree table, or only its descriptor. Reads fail as in TableReader. Copies are cheap.
// Thread-safe.
class LayerTree {
 public:
  // The result has no table, and so no files and no pages.
  explicit LayerTree(const TreeDescriptor& descriptor = {}) : descriptor_(descriptor) {}
  // Takes constant time: a record is checked when it is used.
  [[nodiscard]] static Result<LayerTree> open(const TablePointer& table);

  [[nodiscard]] bool has_table() const { return table_ != nullptr; }
  // Null without a table.
  [[nodiscard]] const TablePointer& get_table() const { return table_; }
  [[nodiscard]] const TreeDescriptor& get_descriptor() const { return descriptor_; }
  // Trees with equal identities have the same diffID and byte-for-byte equal images.
  [[nodiscard]] const Digest& get_identity() const { return descriptor_.identity; }
  // Whether the table states that it was built from the layers `diff_ids`, bottom layer first.
  [[nodiscard]] bool has_origin(std::span<const Digest> diff_ids) const;
  [[nodiscard]] std::uint64_t get_image_bytes() const { return descriptor_.image_bytes; }

  // The metadata is the start of the image. These three require `has_table`.
  [[nodiscard]] std::uint64_t get_metadata_bytes() const;
  [[nodiscard]] Status read_metadata(std::uint64_t offset, MutableBytes output) const;
  [[nodiscard]] Result<TableBytes> read_metadata() const;

  // Files are in the order of their blocks.
  [[nodiscard]] Result<std::vector<FileRecord>> read_files() const;
  [[nodiscard]] Result<FileRecord> read_file(std::uint64_t file_index) const;
  // Returns the number of files that start at or before `block` of the image.
  [[nodiscard]] Result<std::uint64_t> count_files_up_to(std::uint64_t block) const;
  // Returns the file that has `block`, if there is one.
  [[nodiscard]] Result<std::optional<FileRecord>> read_file_at(std::uint64_t block) const;
  // The same for predictions, which can do without the files of a damaged table.
  [[nodiscard]] std::optional<FileRecord> find_file(std::uint64_t block) const {
    return read_file_at(block).value_or(std::nullopt);
  }
  // Returns the path from the root, with a leading slash, or nothing after any error.
  [[nodiscard]] std::string get_path(const FileRecord& file) const;

 private:
  TreeDescriptor descriptor_;
  TablePointer table_;
};

// No method touches the pool. Thread-safe.
struct FileTree {
  // Bottom layer first.
  std::vector<LayerTree> layers;

  // Returns the indexes of the layers that overlayfs must merge, top layer first: at most
  // kMaxMountedLayerCount, with different identities.
  [[nodiscard]] std::vector<std::uint32_t> list_mounted_layers() const;
  // Fails with `corrupt` if there is no such page.
  [[nodiscard]] Result<PageRecord> read_page(std::uint32_t layer_index,
                                             std::uint64_t page_index) const;
  // Copies the metadata and the padding of `range` to its output, and appends to `slices` the pages
  // that hold the rest. Fails with `not_found` if the layer has no table.
  [[nodiscard]] Status plan_read(ImageRange range, std::vector<PageSlice>& slices) const;
};

}  // namespace rackpool::image
