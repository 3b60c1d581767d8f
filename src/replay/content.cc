#include "replay/content.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace rackpool::replay {
namespace {

constexpr std::size_t kVectorBytes = 64;
// Each block of a layer has a 64-bit key of its own, so no sequence of words repeats.
constexpr std::size_t kBlockBytes = 4096;
constexpr std::uint64_t kWriteIdMask = (std::uint64_t{1} << 48) - 1;

using Vector32 = std::uint32_t __attribute__((vector_size(kVectorBytes)));
using Vector64 = std::uint64_t __attribute__((vector_size(kVectorBytes)));

// Compiles `Kernel`, which is always inlined, for each instruction set and selects one at run time.
// target_clones is not used because its resolvers run before ThreadSanitizer is initialised.
template <auto Kernel, typename... Arguments>
[[gnu::target("avx512f,avx512bw,avx512dq")]] auto run_with_avx512(Arguments... arguments) {
  return Kernel(arguments...);
}
template <auto Kernel, typename... Arguments>
[[gnu::target("avx2")]] auto run_with_avx2(Arguments... arguments) {
  return Kernel(arguments...);
}
template <auto Kernel, typename... Arguments>
[[gnu::noinline]] auto run_with_sse2(Arguments... arguments) {
  return Kernel(arguments...);
}
template <auto Kernel, typename... Arguments>
auto run_kernel(Arguments... arguments) {
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq")) {
    return run_with_avx512<Kernel>(arguments...);
  }
  if (__builtin_cpu_supports("avx2")) return run_with_avx2<Kernel>(arguments...);
  return run_with_sse2<Kernel>(arguments...);
}

[[gnu::always_inline]] inline bool is_zero(const Vector64& vector) {
  using Half = std::uint64_t __attribute__((vector_size(32)));
  const Half half = __builtin_shufflevector(vector, vector, 0, 1, 2, 3) |
                    __builtin_shufflevector(vector, vector, 4, 5, 6, 7);
  const auto quarter =
      __builtin_shufflevector(half, half, 0, 1) | __builtin_shufflevector(half, half, 2, 3);
  return (quarter[0] | quarter[1]) == 0;
}

// Writes the layer's bytes to `data`, or compares them with it if `Byte` is const. `offset` and
// `size` are multiples of kVectorBytes.
template <typename Byte>
[[gnu::always_inline]] inline bool process_layer_vectors(std::uint64_t seed, std::uint64_t offset,
                                                         Byte* data, std::size_t size) {
  constexpr std::uint32_t kStep = 0x9e3779b9;
  constexpr Vector32 kLanes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  const std::uint64_t layer_key = mix_bits(seed + kGoldenRatio);
  Vector32 difference{};
  for (const std::uint64_t end = offset + size; offset < end;) {
    const std::uint64_t key = mix_bits(layer_key + offset / kBlockBytes * kGoldenRatio);
    const auto first_word = static_cast<std::uint32_t>(offset % kBlockBytes / 4);
    Vector32 counter = (kLanes + first_word) * kStep + static_cast<std::uint32_t>(key);
    const std::uint64_t block_end = std::min(end, (offset | (kBlockBytes - 1)) + 1);
    for (; offset < block_end; offset += kVectorBytes, data += kVectorBytes) {
      Vector32 words = (counter ^ counter >> 16 ^ static_cast<std::uint32_t>(key >> 32)) *
                       std::uint32_t{0x7feb352d};
      words ^= words >> 15;
      counter += 16 * kStep;
      if constexpr (std::is_const_v<Byte>) {
        Vector32 actual;
        std::memcpy(&actual, data, kVectorBytes);
        difference |= actual ^ words;
      } else {
        std::memcpy(data, &words, kVectorBytes);
      }
    }
  }
  return is_zero(reinterpret_cast<Vector64>(difference));
}

template <typename Byte>
bool process_layer_bytes(std::uint64_t seed, std::uint64_t offset, std::span<Byte> bytes) {
  bool is_equal = true;
  while (!bytes.empty()) {
    const std::size_t misalignment = offset % kVectorBytes;
    std::size_t size = bytes.size() / kVectorBytes * kVectorBytes;
    if (misalignment == 0 && size != 0) {
      is_equal &= run_kernel<process_layer_vectors<Byte>>(seed, offset, bytes.data(), size);
    } else {
      std::array<std::byte, kVectorBytes> vector;
      run_kernel<process_layer_vectors<std::byte>>(seed, offset - misalignment, vector.data(),
                                                   kVectorBytes);
      size = std::min(bytes.size(), kVectorBytes - misalignment);
      if constexpr (std::is_const_v<Byte>) {
        is_equal &= std::memcmp(bytes.data(), &vector[misalignment], size) == 0;
      } else {
        std::memcpy(bytes.data(), &vector[misalignment], size);
      }
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
  return is_equal;
}

// A value's words are an arithmetic sequence, whose first word holds the write id in its low bits.
// Writes it to `data`, or compares it with `data` if `Byte` is const.
template <typename Byte>
[[gnu::always_inline]] inline bool process_value(std::uint64_t key_hash, std::uint64_t write_id,
                                                 Byte* data, std::size_t size) {
  constexpr Vector64 kLanes{0, 1, 2, 3, 4, 5, 6, 7};
  const std::uint64_t hash = mix_bits(key_hash + (write_id ^ size << 43) * kGoldenRatio);
  const std::uint64_t first_word =
      size < kMinIdentifiedValueBytes ? hash : (hash & ~kWriteIdMask) | write_id;
  const std::uint64_t step = hash | 1;
  Vector64 words = kLanes * step + first_word;
  Vector64 difference{};
  Vector64 actual;
  for (; size > kVectorBytes; size -= kVectorBytes, data += kVectorBytes, words += 8 * step) {
    if constexpr (std::is_const_v<Byte>) {
      std::memcpy(&actual, data, kVectorBytes);
      difference |= actual ^ words;
    } else {
      std::memcpy(data, &words, kVectorBytes);
    }
  }
  if constexpr (std::is_const_v<Byte>) {
    static constexpr auto kMaskBytes = [] {
      std::array<std::uint8_t, 2 * kVectorBytes> bytes{};
      std::fill_n(bytes.begin(), kVectorBytes, 0xff);
      return bytes;
    }();
    Vector64 mask;
    std::memcpy(&mask, &kMaskBytes[kVectorBytes - size], kVectorBytes);
    std::memcpy(&actual, data, kVectorBytes);
    difference |= (actual ^ words) & mask;
  } else {
    std::memcpy(data, &words, kVectorBytes);
  }
  return is_zero(difference);
}

std::uint64_t load_write_id(Bytes value) {
  std::uint64_t word = 0;
  std::memcpy(&word, value.data(), sizeof(word));
  return value.size() < kMinIdentifiedValueBytes ? 0 : word & kWriteIdMask;
}

}  // namespace

void generate_layer_bytes(std::uint64_t seed, std::uint64_t offset, MutableBytes output) {
  process_layer_bytes(seed, offset, output);
}

bool matches_layer_bytes(std::uint64_t seed, std::uint64_t offset, Bytes bytes) {
  return process_layer_bytes(seed, offset, bytes);
}

void generate_value(std::uint64_t key_hash, WriteId write_id, MutableBytes value) {
  const std::uint64_t word = value.size() < kMinIdentifiedValueBytes
                                 ? 0
                                 : std::uint64_t{write_id.writer} << 32 | write_id.sequence;
  run_kernel<process_value<std::byte>>(key_hash, word, value.data(), value.size());
}

bool matches_value(std::uint64_t key_hash, Bytes value) {
  return run_kernel<process_value<const std::byte>>(key_hash, load_write_id(value), value.data(),
                                                    value.size());
}

WriteId get_write_id(Bytes value) {
  const std::uint64_t word = load_write_id(value);
  return {static_cast<std::uint16_t>(word >> 32), static_cast<std::uint32_t>(word)};
}

}  // namespace rackpool::replay
