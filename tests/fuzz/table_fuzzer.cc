// Parses arbitrary bytes as a tree table and as a layer table, without the checksum that would
// normally reject them first. No use of a table that parses may leave its bounds.
#include "image/offline_image.h"

namespace rackpool::image::testing {
namespace {

// Reads both ends of the metadata and of every file.
void walk_tree(const FileTree& tree) {
  std::array<std::byte, 10'000> output{};
  for (const std::uint32_t index : tree.list_mounted_layers()) {
    const LayerTree& layer = tree.layers[index];
    std::vector<std::uint64_t> offsets{0, layer.get_metadata_bytes() - 1, layer.get_image_bytes()};
    const std::vector<FileRecord> files = layer.read_files().value();
    for (const FileRecord& file : files) {
      const std::uint64_t start = std::uint64_t{file.first_block} * erofs::kBlockBytes;
      static_cast<void>(layer.get_path(file));
      offsets.insert(offsets.end(), {start, start + file.size - 1});
    }
    std::vector<PageSlice> slices;
    for (const std::uint64_t offset : offsets) {
      static_cast<void>(tree.plan_read({index, offset, output}, slices));
    }
    for (const PageSlice& slice : slices) {
      RACKPOOL_ASSERT(tree.read_page(slice.layer_index, slice.page_index) &&
                      !slice.output.empty() && slice.offset + slice.output.size() <= kPageBytes);
    }
  }
}

void use_layer_table(const LayerTable& table, Bytes blob) {
  OfflineImage image{.layers = {table, table}};
  if (image.merge_layers()) walk_tree(image.tree);

  const SpanReader reader(table);
  for (std::uint32_t index = 0; index < table.shared.pages.size(); ++index) {
    RACKPOOL_ASSERT(reader.find_span(index).value_or(0) < reader.get_span_count());
  }
  const auto read_range = [&](registry::ByteRange range, const registry::BlobSink& sink) -> Status {
    RACKPOOL_ASSERT(is_range_inside(range.offset, range.length, table.summary.blob_bytes));
    if (range.offset >= blob.size()) return make_error(ErrorCode::io_error);
    return sink(blob.subspan(range.offset, std::min(range.length, blob.size() - range.offset)));
  };
  for (std::size_t span = 0; span < reader.get_span_count(); ++span) {
    static_cast<void>(reader.read_span(span, read_range, [](auto, auto) { return Status{}; }));
  }
}

}  // namespace
}  // namespace rackpool::image::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace rackpool::image;
  // The copy is aligned, and the table also serves as the blob that it describes.
  const std::vector<std::uint8_t> copy(data, data + size);
  const rackpool::Bytes bytes = std::as_bytes(std::span(copy));
  const TableBytes unowned_bytes{{std::shared_ptr<void>(), bytes.data()}, size};
  if (const auto tree = TableReader::wrap_bytes(unowned_bytes).and_then(LayerTree::open))
    testing::walk_tree({{*tree}});
  if (const auto table = LayerTable::parse(bytes)) testing::use_layer_table(*table, bytes);
  return 0;
}
