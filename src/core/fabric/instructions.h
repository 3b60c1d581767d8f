// The x86-64 instructions with which the native back end accesses memory that other hosts share
// without coherence. docs/fabric.md gives the guarantee that each relies on.
//
// Every store is non-temporal, so a correct process never has a dirty line in the pool. The
// simulator defines these functions over a model of each host's cache and write-combining buffers.
#pragma once

#include <emmintrin.h>

#include <cstring>

#include "core/base/simulation.h"
#include "core/fabric/line_copy.h"
#include "core/fabric/sanitizers.h"

namespace rackpool::native {

#ifdef RACKPOOL_SIMULATION

void flush_line(const std::byte* line);
void fence_memory();
void fence_stores();
std::uint64_t load_cached_word(const std::byte* address);
void load_cached_lines(const std::byte* address, MutableBytes output);
void load_cached_bytes(const std::byte* address, MutableBytes output);
void store_cached_lines(std::byte* address, Bytes lines);
void stream_word(std::byte* address, std::uint64_t value);
void stream_lines(std::byte* address, Bytes lines);

#else

// Writes the line back if it is dirty, and removes it from all caches of this host.
inline void flush_line(const std::byte* line) {
  asm volatile("clflushopt %0" : : "m"(*line) : "memory");
}

// Completes the calling thread's earlier loads, stores and flushes before its later ones.
inline void fence_memory() { asm volatile("mfence" : : : "memory"); }

// Makes the calling thread's earlier stores visible before its later stores.
inline void fence_stores() { asm volatile("sfence" : : : "memory"); }

inline std::uint64_t load_cached_word(const std::byte* address) {
  return __atomic_load_n(reinterpret_cast<const std::uint64_t*>(address), __ATOMIC_ACQUIRE);
}

// Reads each aligned word atomically.
inline void load_cached_lines(const std::byte* address, MutableBytes output) {
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  if (output.size() == kLineBytes) return copy_line<16>(address, output.data());
  copy_lines(address, output.data(), output.size());
}

inline void load_cached_bytes(const std::byte* address, MutableBytes output) {
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  std::copy_n(address, output.size(), output.data());
}

// An ordinary store, whose lines stay dirty for any time.
inline void store_cached_lines(std::byte* address, Bytes lines) {
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  if (lines.size() == kLineBytes) return copy_line<16>(lines.data(), address);
  copy_lines(lines.data(), address, lines.size());
}

// Non-temporal stores, which reach the device in any order until the next fence.
inline void stream_word(std::byte* address, std::uint64_t value) {
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  _mm_stream_si64(reinterpret_cast<long long*>(address), static_cast<long long>(value));
}

inline void stream_lines(std::byte* address, Bytes lines) {
  copy_lines_past_cache(lines.data(), address, lines.size());
}

#endif

// The range may be unaligned.
inline void flush_range(const std::byte* address, std::size_t size) {
  if (size == 0) return;
  const std::byte* line = address - reinterpret_cast<std::uintptr_t>(address) % kLineBytes;
  for (; line < address + size; line += kLineBytes) flush_line(line);
}

// Afterwards, the lines that `flush` has flushed are no older than the calling thread's earlier
// accesses. The processor may fill a line again at any time, so a flush that passed an earlier load
// would prove nothing.
template <typename Flusher>
void invalidate_lines(Flusher flush) {
  if (!RACKPOOL_MUTANT(skip_fence_before_flush)) fence_memory();
  flush();
  if (!RACKPOOL_MUTANT(skip_fence_after_flush)) fence_memory();
}

inline void invalidate_range(const std::byte* address, std::size_t size) {
  invalidate_lines([&] { flush_range(address, size); });
}

}  // namespace rackpool::native
