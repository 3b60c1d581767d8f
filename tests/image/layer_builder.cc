#include "image/layer_builder.h"

#include <zlib.h>
#include <zstd.h>

#include <cstring>
#include <iomanip>
#include <numeric>
#include <random>

#include "core/base/errors.h"

namespace rackpool::image::testing {
namespace {

constexpr std::size_t kRecordBytes = 512;
constexpr std::size_t kNameBytes = 100;

std::string pad_to_record(std::string bytes) {
  bytes.resize((bytes.size() + kRecordBytes - 1) / kRecordBytes * kRecordBytes);
  return bytes;
}

std::string encode_header(const TarEntry& entry) {
  std::string header(kRecordBytes, '\0');
  const auto set_number = [&](std::size_t offset, int width, std::uint64_t value) {
    concatenate(std::oct, std::setfill('0'), std::setw(width - 1), value)
        .copy(&header[offset], width);
  };
  entry.path.copy(header.data(), kNameBytes);
  set_number(100, 8, entry.mode);
  set_number(108, 8, entry.uid);
  set_number(116, 8, entry.gid);
  set_number(124, 12, entry.contents.size());
  set_number(136, 12, entry.time);
  header.replace(148, 8, 8, ' ');
  header[156] = entry.type;
  entry.link_target.copy(&header[157], kNameBytes);
  header.replace(257, 8, entry.is_gnu ? "ustar  " : "ustar\00000", 8);
  set_number(329, 8, entry.device_major);
  set_number(337, 8, entry.device_minor);
  set_number(148, 7, std::accumulate(header.begin(), header.end(), 0, [](int sum, char byte) {
               return sum + static_cast<unsigned char>(byte);
             }));
  return header;
}

std::string encode_extension(char type, const std::string& contents) {
  return encode_header(
             {.path = "extension", .type = type, .contents = contents, .is_gnu = type != 'x'}) +
         pad_to_record(contents);
}

std::string encode_pax_record(const std::string& key, const std::string& value) {
  const std::string text = concatenate(" ", key, "=", value, "\n");
  std::size_t size = text.size();
  while (size != text.size() + std::to_string(size).size()) ++size;
  return std::to_string(size) + text;
}

}  // namespace

TarEntry make_file(std::string path, std::string contents) {
  return {.path = std::move(path), .contents = std::move(contents)};
}

TarEntry make_directory(std::string path, std::uint32_t mode) {
  return {.path = std::move(path), .type = '5', .mode = mode};
}

TarEntry make_symlink(std::string path, std::string target) {
  return {.path = std::move(path), .type = '2', .link_target = std::move(target)};
}

TarEntry make_hard_link(std::string path, std::string target) {
  return {.path = std::move(path), .type = '1', .link_target = std::move(target)};
}

TarEntry make_sparse_file(const std::string& path, std::uint64_t size,
                          const std::map<std::uint64_t, std::string>& regions) {
  std::string map = concatenate(regions.size(), "\n");
  std::string data;
  for (const auto& [offset, bytes] : regions) {
    map += concatenate(offset, "\n", bytes.size(), "\n");
    data += bytes;
  }
  return {.path = "GNUSparseFile.0/file",
          .contents = pad_to_record(map) + data,
          .pax_records = {{"GNU.sparse.major", "1"},
                          {"GNU.sparse.minor", "0"},
                          {"GNU.sparse.name", path},
                          {"GNU.sparse.realsize", std::to_string(size)}}};
}

std::string encode_entry(const TarEntry& entry) {
  std::string bytes;
  auto records = entry.pax_records;
  for (const auto& [text, key, type] :
       {std::tuple(entry.path, "path", 'L'), std::tuple(entry.link_target, "linkpath", 'K')}) {
    if (text.size() <= kNameBytes) continue;
    if (entry.is_gnu) {
      bytes += encode_extension(type, text + '\0');
    } else {
      records[key] = text;
    }
  }
  std::string pax;
  for (const auto& [key, value] : records) pax += encode_pax_record(key, value);
  if (!pax.empty()) bytes += encode_extension('x', pax);
  return bytes + encode_header(entry) + pad_to_record(entry.contents);
}

std::string build_tar(const std::vector<TarEntry>& entries) {
  std::string bytes;
  for (const TarEntry& entry : entries) bytes += encode_entry(entry);
  return bytes.append(2 * kRecordBytes, '\0');
}

std::string compress_gzip(std::string_view data, int level, int strategy,
                          std::size_t flush_interval) {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  z_stream stream{};
  RACKPOOL_ASSERT(deflateInit2(&stream, level, Z_DEFLATED, kGzipWindowBits, 8, strategy) == Z_OK);
  std::string output(data.size() * 2 + 1024, '\0');
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  do {
    const std::string_view part =
        data.substr(0, flush_interval == 0 ? data.size() : flush_interval);
    data.remove_prefix(part.size());
    stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(part.data()));
    stream.avail_in = part.size();
    RACKPOOL_ASSERT(deflate(&stream, data.empty() ? Z_FINISH : Z_SYNC_FLUSH) >= Z_OK);
  } while (!data.empty());
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

std::string compress_zstd(std::string_view data) {
  std::string output(ZSTD_compressBound(data.size()), '\0');
  output.resize(ZSTD_compress(output.data(), output.size(), data.data(), data.size(), 1));
  return output;
}

std::string make_random_bytes(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::vector<std::uint64_t> words(size / 8 + 1);
  for (std::uint64_t& word : words) word = generator();
  return {reinterpret_cast<const char*>(words.data()), size};
}

std::string make_text(std::size_t size, std::uint64_t seed) {
  std::string dictionary = make_random_bytes(8192, seed);
  for (char& byte : dictionary) byte = static_cast<char>('a' + (byte & 15));
  std::mt19937_64 generator(seed);
  std::string text;
  while (text.size() < size) {
    const std::uint64_t random = generator();
    text.append(dictionary, random % 1000 * 8, 2 + (random >> 32) % 14);
  }
  text.resize(size);
  return text;
}

}  // namespace rackpool::image::testing
