// Copying whole lines with vector accesses. Unlike memcpy, which may copy single bytes, these read
// and write each aligned word atomically.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/fabric/geometry.h"

#ifdef __x86_64__
#define RACKPOOL_TARGET_AVX2 [[gnu::target("avx2,bmi,bmi2")]]
#define RACKPOOL_TARGET_AVX512 [[gnu::target("avx512f,avx512bw,avx512vl,bmi,bmi2")]]
#else
#define RACKPOOL_TARGET_AVX2
#define RACKPOOL_TARGET_AVX512
#endif

namespace rackpool {

// Returns the size in bytes of this processor's widest vector registers: 16, 32 or 64.
[[nodiscard]] std::size_t get_vector_bytes();

// Requests the line in the exclusive state, so that a later store needs no second request. A
// processor without the instruction ignores it.
[[gnu::always_inline]] inline void prefetch_for_store(const void* line) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(line));
#else
  __builtin_prefetch(line, 1);
#endif
}

// Copies one line to each of `destinations`, reading `source` once.
template <std::size_t kVectorBytes, typename... Destinations>
[[gnu::always_inline]] inline void copy_line(const std::byte* source,
                                             Destinations*... destinations) {
  // NOLINTNEXTLINE(modernize-use-using): GCC drops these attributes from a dependent alias.
  typedef std::uint64_t Vector __attribute__((vector_size(kVectorBytes), aligned(1), may_alias));
  for (std::size_t index = 0; index < kLineBytes; index += kVectorBytes) {
    // Volatile, so that the compiler does not replace the caller's loop with memcpy.
    const Vector value = *reinterpret_cast<const volatile Vector*>(source + index);
    ((*reinterpret_cast<Vector*>(destinations + index) = value), ...);
  }
}

// Copies `size` bytes, a multiple of kLineBytes. Races on pool memory are part of the fabric
// contract, so the thread sanitizer does not see these accesses.
void copy_lines(const std::byte* source, std::byte* destination, std::size_t size);

// The same with non-temporal stores. `destination` is aligned to a line.
void copy_lines_past_cache(const std::byte* source, std::byte* destination, std::size_t size);

// Loads from each page that begins in `range`, before stores to it. Linux maps 16 pages of a file
// on the fault of a load, and only one on that of a store.
void map_pages(Bytes range);

}  // namespace rackpool
