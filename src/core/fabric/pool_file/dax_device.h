// A DAX character device such as /dev/dax0.0. It has no read or write call, only mmap, and other
// hosts may share its memory without coherence.
#pragma once

#include <filesystem>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

// Holds the files by which a host recognises its own words in a device after a reboot.
inline constexpr const char* kHostStateDirectory = "/var/lib/rackpool-host";

class DaxDevice {
 public:
  // `descriptor` is `path`, a character device, and must stay open. Fails with `invalid_argument`
  // unless it is a DAX device that this processor can protect against wild stores.
  [[nodiscard]] static Result<DaxDevice> open(const std::filesystem::path& path, int descriptor);

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  // The granularity of its mappings and of their protection.
  [[nodiscard]] std::uint64_t get_page_bytes() const { return page_bytes_; }
  // Both bypass this host's cache, and return false if the range cannot be mapped.
  [[nodiscard]] bool read_bytes(std::uint64_t position, MutableBytes output) const;
  [[nodiscard]] bool write_bytes(std::uint64_t position, Bytes bytes) const;

 private:
  template <typename Accessor>
  bool access_range(std::uint64_t position, std::uint64_t size, int protection,
                    Accessor access) const;

  int descriptor_ = -1;
  std::uint64_t size_ = 0;
  std::uint64_t page_bytes_ = 0;
};

}  // namespace rackpool
