// The reset count of a device whose memory nodes map (rule 6 of direct_reader.h). It stands for a
// hardware register: each start changes it, and so does the kernel when the process ends. Whatever
// happens to a stopped device's memory, no node accepts a load from it.
#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "rackpool/result.h"

namespace rackpool::device {

// Its destruction changes the count too.
class ResetCounter {
 public:
  [[nodiscard]] static Result<std::unique_ptr<ResetCounter>> start(
      const std::filesystem::path& path);
  ~ResetCounter();

  [[nodiscard]] const std::atomic<std::uint64_t>& get_count() const { return count_; }

 private:
  explicit ResetCounter(std::atomic<std::uint64_t>& count) : count_(count) {}

  // The upper half counts the starts. The lower half is a robust futex, which `owner_` holds.
  std::atomic<std::uint64_t>& count_;
  std::jthread owner_;
};

}  // namespace rackpool::device
