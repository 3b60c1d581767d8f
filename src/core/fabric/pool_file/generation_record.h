// What this machine durably knows about a pool file. An older copy of the file is consistent in
// itself, so only a record that is not rolled back with it can reveal its age.
//
// Invariants:
// 1. `generation` is written after the file's own is durable, so a current file is never behind it.
// 2. `token_bound` exceeds every fencing token that the file's pool has issued on this machine,
//    from the first second of a session on.
//
// The records of a user are in rackpool-generations-UID. That is in $RACKPOOL_STATE_DIRECTORY, or
// else in /var/lib for root and in /var/tmp for other users, who need have no home directory.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "rackpool/result.h"

namespace rackpool {

struct GenerationRecord {
  // The generation of a file that a restore has replaced.
  static constexpr std::uint64_t kRetiredGeneration = ~std::uint64_t{0};

  std::uint64_t instance_id = 0;
  std::uint64_t generation = 0;
  std::uint64_t token_bound = 0;
  // Of the file in its latest session.
  std::filesystem::path pool_path;
  std::uint64_t pool_id = 0;
};

[[nodiscard]] std::filesystem::path get_generation_directory(uid_t user_id);
// Returns a generation and a bound of 0 if the record is missing or damaged.
[[nodiscard]] Result<GenerationRecord> load_generation_record(uid_t user_id,
                                                              std::uint64_t instance_id);
// It overwrites an existing record in place, which needs no free space.
[[nodiscard]] Status store_generation_record(uid_t user_id, const GenerationRecord& record,
                                             bool is_durable);
// Whether a session of the pool `pool_id` has used the path `pool_path`, which has no symbolic
// link.
[[nodiscard]] bool has_generation_record(uid_t user_id, const std::filesystem::path& pool_path,
                                         std::uint64_t pool_id);
// Makes every file that has been used at `pool_path` stale.
[[nodiscard]] Status retire_generation_records(uid_t user_id,
                                               const std::filesystem::path& pool_path);
// Keeps the latest record of each existing path, and the 256 latest of all others, whose files may
// have been moved or unmounted.
void remove_obsolete_records(uid_t user_id);

// Returns a number above every fencing token of the user's pools on this machine. It is at least
// the clock's nanoseconds, which also exceed the tokens of other machines whose clocks agree.
[[nodiscard]] std::uint64_t read_token_floor(uid_t user_id);
[[nodiscard]] std::uint64_t read_clock_token();

}  // namespace rackpool
