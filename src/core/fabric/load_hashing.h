// The parts of Port::load_and_hash that the ports share.
#pragma once

#include <algorithm>

#include "core/base/hash.h"
#include "core/fabric/port.h"

namespace rackpool {

// Stores the hash of each chunk of `bytes` from `hashes` on, and returns the end of those.
inline std::uint64_t* hash_chunks(Bytes bytes, std::uint64_t* hashes) {
  for (std::size_t position = 0; position < bytes.size(); position += Port::kHashChunkBytes) {
    *hashes++ = hash_bytes(
        bytes.subspan(position, std::min(Port::kHashChunkBytes, bytes.size() - position)));
  }
  return hashes;
}

// Performs `load` on a pool that is mapped at `memory`, and then does what `hash_chunks` does.
// It alternates between `load_part` and hashing a chunk while a later one is prefetched, so that
// the memory latency, the copy and the hash overlap. The prefetches continue past the range,
// because the next object is likely to be read next. See journal/decisions/warm-start.md.
template <typename PartLoader>
std::uint64_t* stream_and_hash(const std::byte* memory, const CachedLoad& load,
                               std::uint64_t* hashes, PartLoader load_part) {
  constexpr std::size_t kChunkBytes = Port::kHashChunkBytes;
  constexpr std::size_t kPrefetchBytes = 3 * kChunkBytes;
  // One line this much further ahead starts the host's page walk early.
  constexpr std::size_t kTranslationPrefetchBytes = 18 * kChunkBytes;
  const std::size_t size = load.output.size();
  if (size <= kPrefetchBytes) {
    load_part(load);
    return hash_chunks(load.output, hashes);
  }
  const std::uint64_t begin = to_integer(load.offset);
  for (std::size_t position = 0, loaded_bytes = 0; position < size; position += kChunkBytes) {
    const Bytes chunk = load.output.subspan(position, std::min(kChunkBytes, size - position));
    if (loaded_bytes < position + chunk.size()) {
      // Parts end where pages do. The first one covers what nothing has prefetched.
      const std::uint64_t minimum_end =
          begin + std::max(position + chunk.size(), kPrefetchBytes - kChunkBytes);
      const std::size_t end = std::min(size, round_up(minimum_end, kChunkBytes) - begin);
      load_part(CachedLoad{load.offset + loaded_bytes,
                           load.output.subspan(loaded_bytes, end - loaded_bytes),
                           load.invalidate_first, end < size});
      loaded_bytes = end;
    }
    const std::byte* const ahead = memory + begin + position + kPrefetchBytes;
    __builtin_prefetch(ahead + kTranslationPrefetchBytes);
    *hashes++ = hash_with_prefetch(chunk, reinterpret_cast<std::uintptr_t>(ahead));
  }
  return hashes;
}

}  // namespace rackpool
