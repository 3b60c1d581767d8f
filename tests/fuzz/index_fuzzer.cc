// Parses arbitrary bytes as each part of a start index, without the signature, the digests and the
// compression that would normally reject them first. An index that parses stays inside its blobs.
//
// The input is the 16-bit size of a directory, that directory, and then one layer's table.
#include <xxhash.h>
#include <zstd.h>

#include <cstring>

#include "image/offline_image.h"
#include "services/image/start_index/directory_format.h"
#include "services/image/start_index/start_index.h"

namespace rackpool::image::testing {
namespace {

constexpr std::uint64_t kBlobBytes = 1 << 20;
const ImageLimits kLimits{.max_layer_bytes = 4 << 20, .max_table_bytes = 1 << 20};

std::string compress_frame(std::string_view bytes) {
  std::string frame(::ZSTD_compressBound(bytes.size()), '\0');
  frame.resize(::ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1));
  return frame;
}

void use_table(const StartIndex& index, const LayerTable& table, Bytes input) {
  static const std::string zeros_frame = compress_frame(std::string(kBlobBytes, '\0'));
  const auto read_page = [&](std::uint32_t page_index, MutableBytes page) {
    RACKPOOL_ASSERT(page.size() == table.shared.pages[page_index].size);
    return Status{};
  };
  for (const Bytes frame : {input, to_bytes(zeros_frame)}) {
    std::uint64_t size = 0;
    if (rebuild_stream(table, frame, read_page,
                       [&](Bytes bytes) { return size += bytes.size(), Status{}; }))
      RACKPOOL_ASSERT(size == table.summary.stream_bytes);
  }
  for (const PackFrame& frame : index.pack_frames)
    std::ignore =
        decode_pack_frame(frame, input, table.shared.pages, [](auto, auto) { return Status{}; });
  OfflineImage image{.limits = kLimits, .layers = {table}};
  std::ignore = image.merge_layers();
}

void parse_index(std::string directory, std::string table, Bytes input) {
  if (table.size() >= sizeof(TableFooter)) {
    const std::size_t offset = table.size() - sizeof(TableFooter::checksum);
    const std::uint64_t checksum = ::XXH3_64bits(table.data(), offset);
    std::memcpy(&table[offset], &checksum, sizeof checksum);
  }
  const std::string table_frame = compress_frame(table);
  if (const std::array<std::uint64_t, 2> sizes{table_frame.size(), table.size()};
      !table.empty() && directory.size() >= sizeof(DirectoryHeader) + sizeof sizes) {
    std::memcpy(&directory[sizeof(DirectoryHeader)], sizes.data(), sizeof sizes);
  }
  const std::string directory_frame = compress_frame(directory);
  const std::array footer{DirectoryFooter{directory_frame.size(), directory.size()}};
  const std::string blob =
      concatenate(table_frame, directory_frame, to_text(std::as_bytes(std::span(footer))));
  const registry::Descriptor other_blob{.size = kBlobBytes};
  const auto index =
      StartIndex::parse({.tables = {registry::compute_digest(to_bytes(blob)), blob.size()},
                         .windows = other_blob,
                         .headers = other_blob,
                         .pack = other_blob},
                        blob, 1, kLimits);
  if (!index) return;
  std::vector<registry::ByteRange> ranges = index->layers[0].windows;
  ranges.push_back(index->layers[0].headers);
  for (const PackFrame& frame : index->pack_frames) ranges.push_back(frame.range);
  for (const auto [offset, length] : ranges)
    RACKPOOL_ASSERT(is_range_inside(offset, length, kBlobBytes));

  const auto claim = LayerTable::parse(to_bytes(table)).value_or(LayerTable()).summary;
  if (const auto bytes =
          index->decode_layer_table(0, {{.size = claim.blob_bytes}, claim.diff_id}, kLimits))
    use_table(*index, LayerTable::parse(bytes->get_bytes()).value(), input);
}

}  // namespace
}  // namespace rackpool::image::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace rackpool::image;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (const auto statement = parse_statement(text))
    RACKPOOL_ASSERT(encode_statement(*statement) == text);
  std::ignore = rackpool::registry::parse_referrers(text, kStartIndexArtifactType);
  Window window;
  std::ignore = decode_window(rackpool::to_bytes(text), window);
  if (size < 2) return 0;
  const std::string_view directory = text.substr(2, data[0] | data[1] << 8);
  testing::parse_index(std::string(directory), std::string(text.substr(2 + directory.size())),
                       rackpool::to_bytes(text));
  return 0;
}
