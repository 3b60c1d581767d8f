// Builds layers without the libraries that the product reads them with.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace rackpool::image::testing {

struct TarEntry {
  std::string path;
  // The tar type flag.
  char type = '0';
  std::string contents;
  std::string link_target;
  std::uint32_t mode = 0644;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t time = 1000;
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::map<std::string, std::string> pax_records;
  // Whether a long path or link target uses GNU's extension instead of a PAX record.
  bool is_gnu = false;
};

[[nodiscard]] TarEntry make_file(std::string path, std::string contents = {});
[[nodiscard]] TarEntry make_directory(std::string path, std::uint32_t mode = 0755);
[[nodiscard]] TarEntry make_symlink(std::string path, std::string target);
[[nodiscard]] TarEntry make_hard_link(std::string path, std::string target);
// Returns a file of `size` bytes in the PAX sparse format 1.0, with `regions` by offset.
[[nodiscard]] TarEntry make_sparse_file(const std::string& path, std::uint64_t size,
                                        const std::map<std::uint64_t, std::string>& regions);

// Returns the entry's headers, and its padded contents.
[[nodiscard]] std::string encode_entry(const TarEntry& entry);
[[nodiscard]] std::string build_tar(const std::vector<TarEntry>& entries);

// `strategy` is one of zlib's. A nonzero `flush_interval` ends a block after that many bytes.
[[nodiscard]] std::string compress_gzip(std::string_view data, int level = 1, int strategy = 0,
                                        std::size_t flush_interval = 0);
[[nodiscard]] std::string compress_zstd(std::string_view data);

// Incompressible bytes.
[[nodiscard]] std::string make_random_bytes(std::size_t size, std::uint64_t seed);
// Bytes that compress about as well as text, with many back references.
[[nodiscard]] std::string make_text(std::size_t size, std::uint64_t seed);

}  // namespace rackpool::image::testing
