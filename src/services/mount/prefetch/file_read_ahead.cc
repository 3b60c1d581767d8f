#include "services/mount/prefetch/file_read_ahead.h"

#include "services/image/format/erofs_format.h"

namespace rackpool::mount {
namespace {

// How many directly preceding files must have been read.
constexpr std::size_t kSequentialFileCount = 3;
constexpr std::size_t kReadAheadFileCount = 64;
constexpr std::uint64_t kReadAheadBytesPerFile = 256 << 10;

}  // namespace

std::vector<BlockRange> choose_read_ahead(const ServedLayer& layer, const image::FileRecord& file) {
  auto& is_requested = *layer.is_file_requested;
  const image::LayerTree& tree = layer.get_tree();
  const auto files = tree.get_files();
  // `file` may be in the table of another user of the layer.
  const std::size_t index = tree.find_file(file.first_block) - files.data();
  if (is_requested[index].exchange(true) || index < kSequentialFileCount) return {};
  for (std::size_t distance = 1; distance <= kSequentialFileCount; ++distance) {
    if (!is_requested[index - distance]) return {};
  }
  std::vector<BlockRange> ranges;
  const std::size_t end = std::min(files.size(), index + 1 + kReadAheadFileCount);
  for (std::size_t next = index + 1; next < end; ++next) {
    if (is_requested[next].exchange(true)) continue;
    const std::uint32_t block_count =
        image::erofs::count_blocks(std::min(files[next].size, kReadAheadBytesPerFile));
    ranges.push_back({layer.users.front().layer_index, files[next].first_block, block_count});
  }
  return ranges;
}

}  // namespace rackpool::mount
