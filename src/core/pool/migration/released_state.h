// The evidence by which the releases decided whether a pool file is whole and current: the copy of
// its header, its use mark, the checksum of its control words, and two files that hold a change
// count that the pool has reached. One of those is FILE.progress, and the other is in /dev/shm.
#pragma once

#include "core/pool/migration/released_pool.h"

namespace rackpool::migration {

enum class ReleasedState {
  current,
  // Release 0.1.0 stopped the pool, but neither synchronised nor marked the file. A power failure
  // may have torn it afterwards, which only its contents can show.
  unmarked,
};

// Fails with `corrupt` and the cause if the pool is torn or stale, or may have lost writes.
[[nodiscard]] Result<ReleasedState> verify_released_state(const ReleasedPool& pool);

// Writes a current file that is marked as in use to its disk, and marks it as its release did at a
// stop. No other process uses it.
[[nodiscard]] Status mark_as_stopped(const ReleasedPool& pool);

// Returns the `corrupt` error for a problem that `restore_pool` repairs.
[[nodiscard]] tl::unexpected<Error> make_restore_error(const Storage& storage,
                                                       std::string_view problem);

// Returns the time of the pool's last stop in nanoseconds since 1970, or 0 if it is unknown.
[[nodiscard]] std::uint64_t read_stop_time_ns(const Storage& storage);

// Deletes FILE.progress.
void remove_progress_file(const Storage& storage);

}  // namespace rackpool::migration
