// The encodings of a tar entry's metadata: header blocks, PAX records and sparse maps.
//
// Tar readers disagree about many archives. These functions read each as containerd's reader, Go's
// archive/tar, does (journal/decisions/containerd-as-oracle.md). Every failure is `corrupt`.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "rackpool/result.h"

namespace rackpool::image {

inline constexpr std::size_t kTarBlockBytes = 512;

enum class TarType : char {
  legacy_regular = '\0',
  regular = '0',
  hard_link = '1',
  symbolic_link = '2',
  character_device = '3',
  block_device = '4',
  directory = '5',
  fifo = '6',
  contiguous = '7',
  pax_records = 'x',
  global_pax_records = 'g',
  gnu_long_path = 'L',
  gnu_long_link_target = 'K',
  gnu_sparse = 'S',
};

using PaxRecords = std::map<std::string, std::string, std::less<>>;

struct TarHeader {
  TarType type{};
  std::string path;
  std::string link_target;
  // Bytes of data in the archive. A sparse file is larger.
  std::int64_t data_bytes = 0;
  std::int64_t mode = 0;
  std::int64_t uid = 0;
  std::int64_t gid = 0;
  // Zero for a time before 1970 or after 2262.
  std::int64_t modification_time_ns = 0;
  std::int64_t device_major = 0;
  std::int64_t device_minor = 0;
  PaxRecords pax_records;

  // Returns an empty string for an absent record.
  [[nodiscard]] std::string_view get_pax_record(std::string_view key) const;
};

// A part of a file whose bytes the archive holds. The rest of the file is zero.
struct DataRegion {
  std::int64_t offset = 0;
  std::int64_t length = 0;
};

[[nodiscard]] tl::unexpected<Error> make_tar_error(std::string_view problem);

// `block` has kTarBlockBytes.
[[nodiscard]] Result<TarHeader> parse_header_block(std::string_view block);
// Parses a field of a header block, which is octal or binary.
[[nodiscard]] Result<std::int64_t> parse_number_field(std::string_view field);
// Returns the text before the first zero byte.
[[nodiscard]] std::string_view parse_text_field(std::string_view field);

[[nodiscard]] Result<std::int64_t> parse_pax_number(std::string_view text);
[[nodiscard]] Result<PaxRecords> parse_pax_records(std::string_view text);
// Replaces the fields of `header` for which `header.pax_records` has a value.
[[nodiscard]] Status apply_pax_records(TarHeader& header);

// Parses alternating decimal offsets and lengths, with `separator` between them.
[[nodiscard]] Result<std::vector<DataRegion>> parse_sparse_map(std::string_view text,
                                                               char separator);

}  // namespace rackpool::image
