#include "services/image/unpack/tar_reader.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/image/format/limits.h"

namespace rackpool::image {
namespace {

bool is_zero(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string::npos; }

// These types have no data, whatever size their header states.
bool is_header_only(TarType type) { return type >= TarType::hard_link && type <= TarType::fifo; }

Status check_regions(const TarMember& member, std::uint64_t data_bytes) {
  std::int64_t previous_end = 0;
  for (const auto [offset, length] : member.regions) {
    if (offset < previous_end || offset > member.file_bytes || length < 0 ||
        length > member.file_bytes - offset) {
      return make_tar_error(concatenate("a sparse file has an invalid region at offset ", offset));
    }
    previous_end = offset + length;
    data_bytes -= length;
  }
  if (data_bytes == 0 && member.file_bytes >= 0) return {};
  return make_tar_error("the regions of a sparse file do not match its size");
}

}  // namespace

Result<std::optional<TarMember>> TarReader::read_member() {
  while (stream_.get_offset() < data_end_offset_) {
    RACKPOOL_TRY(read_data(data_end_offset_ - stream_.get_offset()));
  }
  member_offset_ = stream_.get_offset();
  // A repeated header of one type replaces the earlier one.
  PaxRecords pax_records;
  std::string long_path;
  std::string long_link_target;
  while (true) {
    RACKPOOL_ASSIGN(header, read_header());
    if (!header) return std::nullopt;
    const TarType type = header->type;
    const bool is_pax = type == TarType::pax_records || type == TarType::global_pax_records;
    if (!is_pax && type != TarType::gnu_long_path && type != TarType::gnu_long_link_target) {
      header->pax_records = std::move(pax_records);
      RACKPOOL_TRY(apply_pax_records(*header));
      if (!long_path.empty()) header->path = std::move(long_path);
      if (!long_link_target.empty()) header->link_target = std::move(long_link_target);
      return begin_member(std::move(*header));
    }
    RACKPOOL_TRY(begin_data(*header));
    RACKPOOL_TRY(fill_buffer_from_data(header->data_bytes));
    if (!is_pax) {
      (type == TarType::gnu_long_path ? long_path : long_link_target) = parse_text_field(buffer_);
      continue;
    }
    RACKPOOL_ASSIGN(records, parse_pax_records(buffer_));
    // Global records apply to no later member.
    if (type == TarType::global_pax_records) {
      const std::string& path = records["path"];
      return TarMember{{.type = type, .path = path.empty() ? header->path : path}};
    }
    pax_records = std::move(records);
  }
}

Result<Bytes> TarReader::read_data(std::uint64_t max_bytes) {
  const Bytes bytes = stream_.read_bytes(max_bytes);
  if (bytes.empty()) return make_tar_error("it ends inside an entry's data");
  return bytes;
}

// The stream may end inside the padding, before either end block, or after both.
Result<std::optional<TarHeader>> TarReader::read_header() {
  RACKPOOL_TRY(fill_buffer(-stream_.get_offset() % kTarBlockBytes));
  for (const bool follows_end_block : {false, true}) {
    RACKPOOL_TRY(fill_buffer(kTarBlockBytes));
    if (is_zero(buffer_)) continue;
    if (follows_end_block) return make_tar_error("data follows a single end block");
    if (buffer_.size() < kTarBlockBytes) return make_tar_error("it ends inside a header");
    return parse_header_block(buffer_);
  }
  return std::nullopt;
}

Result<TarMember> TarReader::begin_member(TarHeader header) {
  if (header.type == TarType::legacy_regular) {
    header.type = header.path.ends_with('/') ? TarType::directory : TarType::regular;
  }
  if (is_header_only(header.type)) header.data_bytes = 0;
  const std::int64_t data_bytes = header.data_bytes;
  TarMember member{std::move(header), data_bytes, {{0, data_bytes}}};
  if (member.header.type == TarType::gnu_sparse) RACKPOOL_TRY(read_gnu_sparse_map(member));
  RACKPOOL_TRY(begin_data(member.header));
  if (member.header.type == TarType::regular) RACKPOOL_TRY(read_pax_sparse_map(member));
  RACKPOOL_TRY(check_regions(member, data_end_offset_ - stream_.get_offset()));
  return member;
}

Status TarReader::begin_data(const TarHeader& header) {
  if (header.data_bytes < 0) return make_tar_error("an entry has a negative size");
  data_end_offset_ = stream_.get_offset() + header.data_bytes;
  return {};
}

// The header block, which is in `buffer_`, has up to 4 regions, and each further block up to 21.
// The byte after them says whether another block follows.
Status TarReader::read_gnu_sparse_map(TarMember& member) {
  constexpr std::size_t kFieldBytes = 12;
  constexpr std::size_t kRegionBytes = 2 * kFieldBytes;
  constexpr std::size_t kFirstRegionOffset = 386;
  constexpr std::size_t kFileSizeOffset = 483;
  const auto read_field = [&](std::size_t offset) {
    return parse_number_field(std::string_view(buffer_).substr(offset, kFieldBytes));
  };
  RACKPOOL_ASSIGN(file_bytes, read_field(kFileSizeOffset));
  member.file_bytes = file_bytes;
  member.regions.clear();
  for (std::size_t start = kFirstRegionOffset, end = start + 4 * kRegionBytes;;) {
    for (; start < end && buffer_[start] != '\0'; start += kRegionBytes) {
      RACKPOOL_ASSIGN(offset, read_field(start));
      RACKPOOL_ASSIGN(length, read_field(start + kFieldBytes));
      member.regions.push_back({offset, length});
    }
    if (buffer_[end] == '\0') return {};
    RACKPOOL_TRY(fill_buffer(kTarBlockBytes));
    if (buffer_.size() < kTarBlockBytes) return make_tar_error("it ends inside a sparse map");
    start = 0;
    end = 21 * kRegionBytes;
  }
}

// A member of an unknown sparse format is an ordinary file.
Status TarReader::read_pax_sparse_map(TarMember& member) {
  TarHeader& header = member.header;
  const std::string_view major_version = header.get_pax_record("GNU.sparse.major");
  const std::string_view minor_version = header.get_pax_record("GNU.sparse.minor");
  const std::string_view map = header.get_pax_record("GNU.sparse.map");
  const bool is_map_in_data = major_version == "1" && minor_version == "0";
  const bool is_map_in_record =
      (major_version == "0" && (minor_version == "0" || minor_version == "1")) ||
      (major_version.empty() && minor_version.empty() && !map.empty());
  if (!is_map_in_data && !is_map_in_record) return {};

  if (const auto path = header.get_pax_record("GNU.sparse.name"); !path.empty()) header.path = path;
  std::string_view size = header.get_pax_record("GNU.sparse.size");
  if (size.empty()) size = header.get_pax_record("GNU.sparse.realsize");
  RACKPOOL_ASSIGN(file_bytes, size.empty() ? member.file_bytes : parse_pax_number(size));
  RACKPOOL_ASSIGN(regions,
                  is_map_in_data ? read_sparse_map_from_data() : parse_sparse_map(map, ','));
  member.file_bytes = file_bytes;
  member.regions = std::move(regions);
  return {};
}

// The map is one line with the region count and two lines for each region, padded to a block.
Result<std::vector<DataRegion>> TarReader::read_sparse_map_from_data() {
  std::string text;
  std::size_t line_end = 0;
  const auto read_line = [&]() -> Status {
    do {
      if (line_end < text.size()) continue;
      RACKPOOL_TRY(fill_buffer_from_data(kTarBlockBytes));
      text += buffer_;
    } while (text[line_end++] != '\n');
    return {};
  };
  RACKPOOL_TRY(read_line());
  const std::size_t map_start = line_end;
  RACKPOOL_ASSIGN(region_count, parse_pax_number(text.substr(0, map_start - 1)));
  for (std::int64_t index = 0; index / 2 < region_count; ++index) RACKPOOL_TRY(read_line());
  return parse_sparse_map(std::string_view(text).substr(map_start, line_end - map_start), '\n');
}

Status TarReader::fill_buffer(std::uint64_t byte_count) {
  RACKPOOL_TRY(check_limit("the size of an entry's headers",
                           stream_.get_offset() - member_offset_ + byte_count, max_header_bytes_));
  buffer_.clear();
  while (buffer_.size() < byte_count) {
    const Bytes bytes = stream_.read_bytes(byte_count - buffer_.size());
    if (bytes.empty()) break;
    buffer_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  return {};
}

Status TarReader::fill_buffer_from_data(std::uint64_t byte_count) {
  RACKPOOL_TRY(fill_buffer(std::min(byte_count, data_end_offset_ - stream_.get_offset())));
  if (buffer_.size() < byte_count) return make_tar_error("an entry's headers are truncated");
  return {};
}

}  // namespace rackpool::image
