#include "services/image/unpack/tar_header.h"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

using namespace std::string_view_literals;

struct Field {
  std::size_t offset;
  std::size_t size;

  [[nodiscard]] std::string_view get_bytes(std::string_view block) const {
    return block.substr(offset, size);
  }
  [[nodiscard]] std::string_view get_text(std::string_view block) const {
    return parse_text_field(get_bytes(block));
  }
};

// The fields of every format.
constexpr Field kPath{0, 100}, kMode{100, 8}, kUid{108, 8}, kGid{116, 8}, kSize{124, 12};
constexpr Field kTime{136, 12}, kChecksum{148, 8}, kType{156, 1}, kLinkTarget{157, 100};
// The fields that ustar, star and GNU add.
constexpr Field kMagic{257, 8}, kDeviceMajor{329, 8}, kDeviceMinor{337, 8}, kPrefix{345, 155};
constexpr Field kStarPrefix{345, 131}, kStarTrailer{508, 4};
constexpr Field kGnuAccessTime{345, 12}, kGnuChangeTime{357, 12};

Result<std::int64_t> parse_digits(std::string_view text, int base) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  if (error == std::errc() && end == text.data() + text.size()) return number;
  return make_tar_error(registry::quote_text(text) + " is not a number");
}

Status store_number(Result<std::int64_t> number, std::int64_t& target) {
  return std::move(number).map([&](std::int64_t value) { target = value; });
}

std::int64_t compute_time_ns(std::int64_t seconds, std::int64_t nanoseconds) {
  std::int64_t time_ns = 0;
  if (__builtin_mul_overflow(seconds, 1'000'000'000, &time_ns) ||
      __builtin_add_overflow(time_ns, nanoseconds, &time_ns)) {
    return 0;
  }
  return std::max<std::int64_t>(time_ns, 0);
}

// `text` is SECONDS[.FRACTION].
Result<std::int64_t> parse_pax_time_ns(std::string_view text) {
  const std::size_t point = std::min(text.find('.'), text.size());
  RACKPOOL_ASSIGN(seconds, parse_pax_number(text.substr(0, point)));
  std::string fraction(text.substr(std::min(point + 1, text.size()), 9));
  fraction.resize(9, '0');
  RACKPOOL_ASSIGN(nanoseconds, parse_digits(fraction, 10));
  return text.starts_with('-') ? 0 : compute_time_ns(seconds, nanoseconds);
}

// The checksum's own field counts as spaces.
template <typename Byte>
std::int64_t compute_checksum(std::string_view block) {
  const auto sum_bytes = [](std::string_view bytes) {
    return std::accumulate(bytes.begin(), bytes.end(), 0,
                           [](int sum, char byte) { return sum + static_cast<Byte>(byte); });
  };
  return sum_bytes(block) - sum_bytes(kChecksum.get_bytes(block)) + kChecksum.size * ' ';
}

// Go before 1.8 wrote a path's prefix over the GNU format's access and change times.
std::string_view get_gnu_prefix(std::string_view block) {
  const auto is_time = [&](Field field) {
    return field.get_text(block).empty() || parse_number_field(field.get_bytes(block));
  };
  const std::string_view prefix = kPrefix.get_text(block);
  const bool is_ascii = std::ranges::all_of(prefix, [](unsigned char byte) { return byte < 0x80; });
  return is_ascii && !(is_time(kGnuAccessTime) && is_time(kGnuChangeTime)) ? prefix : "";
}

}  // namespace

std::string_view TarHeader::get_pax_record(std::string_view key) const {
  const auto record = pax_records.find(key);
  return record == pax_records.end() ? std::string_view() : record->second;
}

tl::unexpected<Error> make_tar_error(std::string_view problem) {
  return make_error(ErrorCode::corrupt, concatenate("invalid tar archive: ", problem));
}

Result<TarHeader> parse_header_block(std::string_view block) {
  const Result<std::int64_t> checksum = parse_number_field(kChecksum.get_bytes(block));
  if (checksum != compute_checksum<unsigned char>(block) &&
      checksum != compute_checksum<signed char>(block)) {
    return make_tar_error("a header has a wrong checksum");
  }
  TarHeader header{.type = TarType{block[kType.offset]},
                   .path = std::string(kPath.get_text(block)),
                   .link_target = std::string(kLinkTarget.get_text(block))};
  const auto read_number = [&](Field field, std::int64_t& target) {
    return store_number(parse_number_field(field.get_bytes(block)), target);
  };
  RACKPOOL_TRY(read_number(kSize, header.data_bytes));
  RACKPOOL_TRY(read_number(kMode, header.mode));
  RACKPOOL_TRY(read_number(kUid, header.uid));
  RACKPOOL_TRY(read_number(kGid, header.gid));
  RACKPOOL_ASSIGN(seconds, parse_number_field(kTime.get_bytes(block)));
  header.modification_time_ns = compute_time_ns(seconds, 0);

  const bool is_gnu = kMagic.get_bytes(block) == "ustar  \0"sv;
  if (!is_gnu && kMagic.get_text(block) != "ustar") return header;
  RACKPOOL_TRY(read_number(kDeviceMajor, header.device_major));
  RACKPOOL_TRY(read_number(kDeviceMinor, header.device_minor));
  const bool is_star = kStarTrailer.get_text(block) == "tar";
  const std::string_view prefix =
      is_gnu ? get_gnu_prefix(block) : (is_star ? kStarPrefix : kPrefix).get_text(block);
  if (!prefix.empty()) header.path = std::string(prefix) + "/" + header.path;
  return header;
}

Result<std::int64_t> parse_number_field(std::string_view field) {
  if ((field.front() & 0x80) == 0) {
    constexpr std::string_view kPadding = " \0"sv;
    field = field.substr(0, field.find_last_not_of(kPadding) + 1);
    if (field.empty()) return 0;
    return parse_digits(parse_text_field(field.substr(field.find_first_not_of(kPadding))), 8);
  }
  // The bits after the first are a big-endian number in two's complement.
  std::int64_t number = (field.front() & 0x3f) - (field.front() & 0x40);
  for (const unsigned char byte : field.substr(1)) {
    if (__builtin_mul_overflow(number, 256, &number)) {
      return make_tar_error("a binary number exceeds 64 bits");
    }
    number += byte;
  }
  return number;
}

std::string_view parse_text_field(std::string_view field) {
  return field.substr(0, field.find('\0'));
}

Result<std::int64_t> parse_pax_number(std::string_view text) {
  return parse_digits(text.starts_with('+') ? text.substr(1) : text, 10);
}

// Each record is "LENGTH KEY=VALUE\n", and LENGTH counts all of that.
Result<PaxRecords> parse_pax_records(std::string_view text) {
  PaxRecords records;
  std::string sparse_map;
  while (!text.empty()) {
    const std::size_t space = text.find(' ');
    RACKPOOL_ASSIGN(length, parse_pax_number(text.substr(0, space)));
    const std::string_view record = text.substr(0, length);
    const std::size_t equals_sign = record.find('=');
    if (std::ssize(record) != length || !record.ends_with('\n') || equals_sign == space + 1 ||
        equals_sign >= record.find('\0')) {
      return make_tar_error("a PAX record is not LENGTH KEY=VALUE");
    }
    text.remove_prefix(length);
    const std::string key(record.substr(space + 1, equals_sign - space - 1));
    const std::string_view value = record.substr(equals_sign + 1, length - equals_sign - 2);
    // Sparse format 0.0 repeats these two keys, where format 0.1 has one list.
    if (key == "GNU.sparse.offset" || key == "GNU.sparse.numbytes") {
      sparse_map.append(value).push_back(',');
    } else {
      records[key] = value;
    }
  }
  if (!sparse_map.empty()) records["GNU.sparse.map"] = std::move(sparse_map);
  return records;
}

Status apply_pax_records(TarHeader& header) {
  for (const auto& [key, value] : header.pax_records) {
    if (value.empty()) continue;
    if (key == "path") header.path = value;
    if (key == "linkpath") header.link_target = value;
    if (key == "size") RACKPOOL_TRY(store_number(parse_pax_number(value), header.data_bytes));
    if (key == "uid") RACKPOOL_TRY(store_number(parse_pax_number(value), header.uid));
    if (key == "gid") RACKPOOL_TRY(store_number(parse_pax_number(value), header.gid));
    if (key == "mtime") {
      RACKPOOL_TRY(store_number(parse_pax_time_ns(value), header.modification_time_ns));
    }
  }
  return {};
}

Result<std::vector<DataRegion>> parse_sparse_map(std::string_view text, char separator) {
  const auto take_number = [&] {
    const std::string_view digits = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(digits.size() + 1, text.size()));
    return parse_pax_number(digits);
  };
  std::vector<DataRegion> regions;
  while (!text.empty()) {
    RACKPOOL_ASSIGN(offset, take_number());
    RACKPOOL_ASSIGN(length, take_number());
    regions.push_back({offset, length});
  }
  return regions;
}

}  // namespace rackpool::image
