// Executes the growth requests of core/fabric/size_words.h on a pool file or DAX device.
//
// It allocates the new segments, copies the trailer behind them, commits with one word of the
// header, and only then announces the segments. It keeps no other state, so the successor of a
// killed executor finds the request again and repeats the steps.
#pragma once

#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/size_words.h"

namespace rackpool {

// One thread uses it, within a WriteSession of the file.
class FileGrower {
 public:
  // The interval between the steps while there is no request.
  static constexpr Duration kPollInterval = std::chrono::milliseconds(100);

  explicit FileGrower(const PoolFile& file) : file_(file) {}

  // Allocates at most a few MiB. Returns whether the next step should follow at once.
  bool run_step(const PoolMapping& mapping);

 private:
  [[nodiscard]] std::uint64_t load_word(SizeWord kind) const;
  void store_word(SizeWord kind, std::uint64_t word) const;
  // Each returns nullopt if the storage has room for `file_bytes`.
  [[nodiscard]] std::optional<GrowthRefusal> begin_growth(std::uint64_t file_bytes);
  [[nodiscard]] std::optional<GrowthRefusal> check_memory(std::uint64_t file_bytes) const;
  [[nodiscard]] std::optional<GrowthRefusal> allocate_next_part(std::uint64_t file_bytes);
  void refuse_request(const Geometry& geometry, GrowthRefusal refusal);

  const PoolFile& file_;
  // Writable, and that of the current step.
  const PoolMapping* mapping_ = nullptr;
  // Of the request in progress, or 0.
  std::uint64_t request_word_ = 0;
  std::uint64_t allocated_bytes_ = 0;
};

}  // namespace rackpool
