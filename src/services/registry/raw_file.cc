#include "services/registry/raw_file.h"

#include <algorithm>
#include <filesystem>
#include <iomanip>
#include <numeric>
#include <sstream>

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

constexpr std::size_t kBlockBytes = 512;
constexpr std::size_t kMaxPathBytes = 4095;

std::uint64_t round_up_to_block(std::uint64_t size) {
  return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

std::string format_octal(std::size_t value, int digit_count) {
  return (std::ostringstream() << std::oct << std::setfill('0') << std::setw(digit_count) << value)
      .str();
}

std::string format_header_block(char type, std::size_t size) {
  std::string block(kBlockBytes, '\0');
  const auto set_field = [&](std::size_t offset, std::string_view text) {
    text.copy(&block[offset], text.size());
  };
  set_field(0, "file");
  set_field(100, "0000644");
  set_field(124, format_octal(size, 11));
  set_field(148, "        ");
  block[156] = type;
  set_field(257, std::string_view("ustar\00000", 8));
  set_field(148, format_octal(std::accumulate(block.begin(), block.end(), 0), 6) + '\0');
  return block;
}

// A record's length includes its own digits.
std::string format_pax_record(std::string_view name, std::string_view value) {
  const std::string text = concatenate(' ', name, '=', value, '\n');
  const std::size_t size = text.size() + std::to_string(text.size()).size();
  return concatenate(text.size() + std::to_string(size).size(), text);
}

// Records on nodes' disks depend on its size.
std::string format_header(const RawFile& file) {
  std::string records =
      format_pax_record("path", file.path) + format_pax_record("size", std::to_string(file.size));
  const std::string first_block = format_header_block('x', records.size());
  records.resize(round_up_to_block(records.size()));
  return first_block + records + format_header_block('0', 0);
}

bool is_valid_path(const std::string& text) {
  const std::filesystem::path path = text;
  return text.size() <= kMaxPathBytes && text.find('\0') == std::string::npos &&
         path.is_relative() && path.has_filename() && path.filename() != "." &&
         std::none_of(path.begin(), path.end(), [](const std::filesystem::path& name) {
           return name == ".." || name.native().starts_with(".wh.");
         });
}

}  // namespace

Result<Layer> wrap_raw_file(const Descriptor& file, const std::string& path) {
  if (!is_valid_path(path)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the annotation ", kModelPathAnnotation, " of layer ",
                                  file.digest.to_string(), " is ", quote_text(path),
                                  "; it must be a file's relative path, without '..' or '.wh.'"));
  }
  const auto raw_file = std::make_shared<const RawFile>(RawFile{path, file.digest, file.size});
  Digest id = compute_digest(
      to_bytes(concatenate("raw ", file.digest.to_hex(), ' ', file.size, ' ', path)));
  id.bytes[0] = ~id.bytes[0];
  // Two zero blocks end an archive.
  const std::uint64_t size =
      format_header(*raw_file).size() + round_up_to_block(file.size) + 2 * kBlockBytes;
  return Layer{{.digest = id, .size = size, .urls = file.urls, .raw_file = raw_file}, id};
}

Descriptor get_served_blob(const Descriptor& blob) {
  if (!blob.raw_file) return blob;
  return {.digest = blob.raw_file->digest, .size = blob.raw_file->size, .urls = blob.urls};
}

ByteRange get_served_range(const Descriptor& blob) {
  return {format_header(*blob.raw_file).size(), blob.raw_file->size};
}

Status stream_raw_file(const Descriptor& blob, ByteRange range, const BlobSink& sink,
                       const std::function<Status(ByteRange)>& stream_file) {
  const std::string header = format_header(*blob.raw_file);
  const std::uint64_t file_end = header.size() + blob.raw_file->size;
  // Returns the part of `range` between the two offsets, relative to the first.
  const auto intersect_range = [&](std::uint64_t begin, std::uint64_t end) {
    const std::uint64_t offset = std::clamp(range.offset, begin, end);
    return ByteRange{offset - begin, std::clamp(range.offset + range.length, begin, end) - offset};
  };
  if (const ByteRange part = intersect_range(0, header.size()); part.length != 0)
    RACKPOOL_TRY(sink(to_bytes(header).subspan(part.offset, part.length)));
  // A whole download asks the registry even for an empty file.
  if (const ByteRange part = intersect_range(header.size(), file_end);
      part.length != 0 || range.length == blob.size)
    RACKPOOL_TRY(stream_file(part));
  const std::vector<std::byte> padding(intersect_range(file_end, blob.size).length);
  return padding.empty() ? Status{} : sink(padding);
}

}  // namespace rackpool::registry
