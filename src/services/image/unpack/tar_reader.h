// Splits a tar stream into entries. tar_header.h decodes their metadata.
#pragma once

#include <optional>

#include "services/image/unpack/tar_header.h"
#include "services/support/stream_cursor.h"

namespace rackpool::image {

struct TarMember {
  // With the PAX records and long names that precede it. A global PAX header is a member too.
  TarHeader header;
  std::int64_t file_bytes = 0;
  // Ascending, disjoint and inside the file. Their bytes follow each other in the stream.
  std::vector<DataRegion> regions;
};

// Not thread-safe.
class TarReader {
 public:
  // `max_header_bytes` limits the headers of one member, which are held in memory.
  TarReader(StreamCursor& stream, std::uint64_t max_header_bytes)
      : stream_(stream), max_header_bytes_(max_header_bytes) {}

  // Skips the unread data of the previous member. Returns nullopt at the end of the archive.
  [[nodiscard]] Result<std::optional<TarMember>> read_member();
  // Returns between 1 and `max_bytes` bytes of the member's data, which must not be exhausted. They
  // stay valid until the next call.
  [[nodiscard]] Result<Bytes> read_data(std::uint64_t max_bytes);

 private:
  [[nodiscard]] Result<std::optional<TarHeader>> read_header();
  [[nodiscard]] Result<TarMember> begin_member(TarHeader header);
  [[nodiscard]] Status begin_data(const TarHeader& header);
  [[nodiscard]] Status read_gnu_sparse_map(TarMember& member);
  [[nodiscard]] Status read_pax_sparse_map(TarMember& member);
  [[nodiscard]] Result<std::vector<DataRegion>> read_sparse_map_from_data();
  // Both replace `buffer_` with the next bytes of the stream. Only the first may find fewer.
  [[nodiscard]] Status fill_buffer(std::uint64_t byte_count);
  [[nodiscard]] Status fill_buffer_from_data(std::uint64_t byte_count);

  StreamCursor& stream_;
  const std::uint64_t max_header_bytes_;
  // The stream offsets at which the current member's first header starts, and its data ends.
  std::uint64_t member_offset_ = 0;
  std::uint64_t data_end_offset_ = 0;
  std::string buffer_;
};

}  // namespace rackpool::image
