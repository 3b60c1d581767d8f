// The layout of a start index's tables blob (docs/formats.md):
//
//   one zstd frame for each layer's table, one zstd frame with the directory, a DirectoryFooter
//
// The directory is a DirectoryHeader, the layers, the pack's frames and the trace. A LayerEntry is
// followed by the 32-bit sizes of its windows, and a FrameEntry by its 32-bit page indexes. Each
// part of a blob starts where the previous one ends, so the directory has only sizes.
#pragma once

#include <cstdint>

namespace rackpool::image {

inline constexpr std::uint64_t kMaxDirectoryBytes = 64 << 20;
// The headers are the only frames that are decoded as a stream. This bounds the decoder's window.
inline constexpr int kHeadersWindowLog = 23;

struct DirectoryFooter {
  std::uint64_t compressed_bytes = 0;
  std::uint64_t directory_bytes = 0;
};

struct DirectoryHeader {
  std::uint64_t layer_count = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t trace_bytes = 0;
};

struct LayerEntry {
  std::uint64_t compressed_table_bytes = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t compressed_headers_bytes = 0;
  std::uint64_t window_count = 0;
};

struct FrameEntry {
  std::uint32_t compressed_bytes = 0;
  std::uint32_t layer_index = 0;
  std::uint32_t page_count = 0;
};

}  // namespace rackpool::image
