// Admits one formatter of a DAX device among all hosts, with loads and stores only. Its words lie
// in the last lines of the header's page. See journal/decisions/device-formatting.md.
#pragma once

#include "core/base/process_local.h"
#include "core/fabric/pool_file/dax_device.h"

namespace rackpool {

class FormattingClaim {
 public:
  // Waits for the other formatters on this host, and excludes them until `descriptor` is closed.
  [[nodiscard]] static Result<FormattingClaim> open(const std::filesystem::path& path,
                                                    const DaxDevice& device, int descriptor);

  // Succeeds at most once on any host, until the device is zeroed.
  [[nodiscard]] bool try_acquire() const;
  // Whether a process of this host has acquired the claim, in any boot, and not released it.
  [[nodiscard]] bool is_held() const;
  void release() const;

 private:
  FormattingClaim(const DaxDevice& device, std::uint64_t host_token)
      : device_(device), host_token_(host_token) {}

  // Records the token on this host's disk, or adopts that of a formatter before a reboot.
  void exchange_recorded_token(const std::filesystem::path& path);
  [[nodiscard]] bool store_word(std::uint64_t position, std::uint64_t word) const;
  [[nodiscard]] bool has_word(std::uint64_t position, std::uint64_t expected) const;

  DaxDevice device_;
  std::uint64_t host_token_;
  ProcessLocalDescriptor record_;
};

}  // namespace rackpool
