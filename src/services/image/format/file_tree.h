// The files of a layer chain: one EROFS image for each layer, which overlayfs merges.
#pragma once

#include <span>
#include <vector>

#include "services/image/format/table_file.h"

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
};

// Returns TreeSummary::identity of the last layer of `diff_ids`, whose image has `metadata` and
// `files`. The superblock's UUID does not count, because it is derived from the result.
[[nodiscard]] Digest compute_layer_identity(std::span<const Digest> diff_ids, Bytes metadata,
                                            std::span<const FileRecord> files);

// A mapped tree table, or only its descriptor. Copies are cheap. Thread-safe.
class LayerTree {
 public:
  // The result has no table, and so no files and no pages.
  explicit LayerTree(const TreeDescriptor& descriptor = {}) : descriptor_(descriptor) {}
  // Takes constant time: a record is checked when it is used. `table` must outlive the result.
  [[nodiscard]] static Result<LayerTree> parse(Bytes table);
  // As `parse`, but the result keeps `table` mapped.
  [[nodiscard]] static Result<LayerTree> open(const MappedTable& table);

  [[nodiscard]] bool has_table() const { return !metadata_.empty(); }
  [[nodiscard]] const TreeDescriptor& get_descriptor() const { return descriptor_; }
  // Trees with equal identities have the same diffID and byte-for-byte equal images.
  [[nodiscard]] const Digest& get_identity() const { return descriptor_.identity; }
  // Whether the table states that it was built from the layers `diff_ids`, bottom layer first.
  [[nodiscard]] bool has_origin(std::span<const Digest> diff_ids) const;
  [[nodiscard]] std::uint64_t get_image_bytes() const { return descriptor_.image_bytes; }
  // The first bytes of the image. Requires `has_table`.
  [[nodiscard]] Bytes get_metadata() const;
  [[nodiscard]] std::span<const FileRecord> get_files() const { return files_; }
  [[nodiscard]] std::span<const PageRecord> get_pages() const { return pages_; }
  [[nodiscard]] const MappedTable& get_table() const { return table_; }
  // Returns the file that has `block` of the image, or null.
  [[nodiscard]] const FileRecord* find_file(std::uint64_t block) const;
  // Returns the path from the root, with a leading slash, or nothing for an invalid record.
  [[nodiscard]] std::string get_path(const FileRecord& file) const;

 private:
  TreeDescriptor descriptor_;
  MappedTable table_;
  Bytes metadata_;
  std::span<const FileRecord> files_;
  std::span<const NameRecord> directories_;
  std::span<const PageRecord> pages_;
};

// No method blocks or touches the pool. Thread-safe.
struct FileTree {
  // Bottom layer first.
  std::vector<LayerTree> layers;

  // Returns the indexes of the layers that overlayfs must merge, top layer first: at most
  // kMaxMountedLayerCount, with different identities.
  [[nodiscard]] std::vector<std::uint32_t> list_mounted_layers() const;
  // Returns null if there is no such page.
  [[nodiscard]] const PageRecord* find_page(std::uint32_t layer_index,
                                            std::uint64_t page_index) const;
  // Copies the metadata and the padding of `range` to its output, and appends to `slices` the pages
  // that hold the rest. Fails with `not_found` if the layer has no table.
  [[nodiscard]] Status plan_read(ImageRange range, std::vector<PageSlice>& slices) const;
};

}  // namespace rackpool::image
