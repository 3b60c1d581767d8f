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
  const std::uint64_t file_count = tree.count_files_up_to(file.first_block).value_or(0);
  if (file_count == 0) return {};
  const std::size_t index = file_count - 1;
  if (is_requested[index].exchange(true) || index < kSequentialFileCount) return {};
  for (std::size_t distance = 1; distance <= kSequentialFileCount; ++distance) {
    if (!is_requested[index - distance]) return {};
  }
  std::vector<BlockRange> ranges;
  const std::size_t end = std::min(is_requested.size(), index + 1 + kReadAheadFileCount);
  for (std::size_t next = index + 1; next < end; ++next) {
    if (is_requested[next].exchange(true)) continue;
    const Result<image::FileRecord> next_file = tree.read_file(next);
    if (!next_file) break;
    const std::uint32_t block_count =
        image::erofs::count_blocks(std::min(next_file->size, kReadAheadBytesPerFile));
    ranges.push_back({layer.users.front().layer_index, next_file->first_block, block_count});
  }
  return ranges;
}

}  // namespace rackpool::mount
