// The reset count of a device whose memory nodes map (rule 6 of direct_reader.h). It stands for a
// hardware register: each start changes it, and so does the kernel when the process ends. Whatever
// happens to a stopped device's memory, no node accepts a load from it.
#pragma once

#include <filesystem>
#include <thread>

#include "core/fabric/shard/term_word.h"

namespace rackpool::device {

// Its destruction changes the count too.
class ResetCounter {
 public:
  [[nodiscard]] static Result<std::unique_ptr<ResetCounter>> start(
      const std::filesystem::path& path);
  ~ResetCounter();

  [[nodiscard]] shard::DeviceWords& get_words() const { return words_; }

 private:
  explicit ResetCounter(shard::DeviceWords& words) : words_(words) {}

  // The upper half of the reset count counts the starts. The lower half is a robust futex, which
  // `owner_` holds.
  shard::DeviceWords& words_;
  std::jthread owner_;
};

}  // namespace rackpool::device
