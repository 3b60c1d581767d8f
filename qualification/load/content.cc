#include "qualification/load/content.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace rackpool {
namespace {

constexpr std::size_t kLineBytes = 64;
// Each block of a pattern has a 64-bit key of its own, so no sequence of words repeats.
constexpr std::size_t kBlockBytes = 4096;
constexpr std::uint64_t kWriteIdMask = (std::uint64_t{1} << 48) - 1;

template <typename Element, std::size_t kBytes>
struct VectorOf {
  // NOLINTNEXTLINE(modernize-use-using): GCC drops this attribute from a dependent alias.
  typedef Element Type __attribute__((vector_size(kBytes)));
};

// Compiles `Kernel::process_bytes`, which is always inlined, for each vector width and selects one
// at run time. GCC compiles a vector that is wider than the registers to slow code, so the width is
// a parameter.
template <typename Kernel, typename... Arguments>
[[gnu::target("avx512f,avx512bw,avx512dq")]] bool run_with_avx512(Arguments... arguments) {
  return Kernel::template process_bytes<64>(arguments...);
}
template <typename Kernel, typename... Arguments>
[[gnu::target("avx2")]] bool run_with_avx2(Arguments... arguments) {
  return Kernel::template process_bytes<32>(arguments...);
}
template <typename Kernel, typename... Arguments>
[[gnu::noinline]] bool run_with_sse2(Arguments... arguments) {
  return Kernel::template process_bytes<16>(arguments...);
}
template <typename Kernel, typename... Arguments>
bool run_kernel(Arguments... arguments) {
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq")) {
    return run_with_avx512<Kernel>(arguments...);
  }
  if (__builtin_cpu_supports("avx2")) return run_with_avx2<Kernel>(arguments...);
  return run_with_sse2<Kernel>(arguments...);
}

template <std::size_t kBytes>
[[gnu::always_inline]] inline bool is_zero(const void* vector) {
  using Half = typename VectorOf<std::uint64_t, kBytes / 2>::Type;
  Half halves[2];
  std::memcpy(halves, vector, kBytes);
  const Half merged = halves[0] | halves[1];
  if constexpr (kBytes == 16) {
    return merged[0] == 0;
  } else {
    return is_zero<kBytes / 2>(&merged);
  }
}

// Stores `expected` at `data`, or adds how they differ to `difference` if `Byte` is const.
template <typename Byte, typename Vector>
[[gnu::always_inline]] inline void process_vector(Byte* data, const Vector& expected,
                                                  Vector& difference) {
  if constexpr (std::is_const_v<Byte>) {
    Vector actual;
    std::memcpy(&actual, data, sizeof actual);
    difference |= actual ^ expected;
  } else {
    std::memcpy(data, &expected, sizeof expected);
  }
}

// Writes or compares a range of a pattern. `offset` and `size` are multiples of kLineBytes.
struct PatternKernel {
  template <std::size_t kBytes, typename Byte>
  [[gnu::always_inline]] static bool process_bytes(std::uint64_t seed, std::uint64_t offset,
                                                   Byte* data, std::size_t size) {
    using Vector = typename VectorOf<std::uint32_t, kBytes>::Type;
    constexpr std::uint32_t kStep = 0x9e3779b9;
    constexpr std::uint32_t kLaneCount = kBytes / 4;
    Vector lanes{};
    for (std::uint32_t lane = 0; lane < kLaneCount; ++lane) lanes[lane] = lane * kStep;
    const std::uint64_t pattern_key = mix_bits(seed + kGoldenRatio);
    Vector difference{};
    for (const std::uint64_t end = offset + size; offset < end;) {
      const std::uint64_t key = mix_bits(pattern_key + offset / kBlockBytes * kGoldenRatio);
      Vector counter = lanes + static_cast<std::uint32_t>(offset % kBlockBytes / 4 * kStep + key);
      const std::uint64_t block_end = std::min(end, (offset | (kBlockBytes - 1)) + 1);
#pragma GCC unroll 2
      for (; offset < block_end; offset += kBytes, data += kBytes, counter += kLaneCount * kStep) {
        const Vector words = (counter ^ counter >> 16 ^ static_cast<std::uint32_t>(key >> 32)) *
                             std::uint32_t{0x7feb352d};
        process_vector<Byte, Vector>(data, words ^ words >> 15, difference);
      }
    }
    return is_zero<kBytes>(&difference);
  }
};

template <typename Byte>
bool process_pattern(std::uint64_t seed, std::uint64_t offset, std::span<Byte> bytes) {
  bool is_equal = true;
  while (!bytes.empty()) {
    const std::size_t misalignment = offset % kLineBytes;
    std::size_t size = bytes.size() / kLineBytes * kLineBytes;
    if (misalignment == 0 && size != 0) {
      is_equal &= run_kernel<PatternKernel>(seed, offset, bytes.data(), size);
    } else {
      std::array<std::byte, kLineBytes> vector;
      run_kernel<PatternKernel>(seed, offset - misalignment, vector.data(), kLineBytes);
      size = std::min(bytes.size(), kLineBytes - misalignment);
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

// Writes or compares a value. Its words are an arithmetic sequence, whose first word holds the
// write id in its low bits.
struct ValueKernel {
  static constexpr auto kMaskBytes = [] {
    std::array<std::uint8_t, 2 * kLineBytes> bytes{};
    std::fill_n(bytes.begin(), kLineBytes, 0xff);
    return bytes;
  }();

  template <std::size_t kBytes, typename Byte>
  [[gnu::always_inline]] static bool process_bytes(std::uint64_t key_hash, std::uint64_t write_id,
                                                   Byte* data, std::size_t size) {
    using Vector = typename VectorOf<std::uint64_t, kBytes>::Type;
    constexpr std::size_t kLaneCount = kBytes / 8;
    Vector lanes{};
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) lanes[lane] = lane;
    const std::uint64_t hash = mix_bits(key_hash + (write_id ^ size << 43) * kGoldenRatio);
    const std::uint64_t first_word =
        size < kMinIdentifiedValueBytes ? hash : (hash & ~kWriteIdMask) | write_id;
    const std::uint64_t step = hash | 1;
    Vector words = lanes * step + first_word;
    Vector difference{};
    for (; size > kBytes; size -= kBytes, data += kBytes, words += kLaneCount * step) {
      process_vector(data, words, difference);
    }
    Vector last_difference{};
    process_vector(data, words, last_difference);
    Vector mask;
    std::memcpy(&mask, &kMaskBytes[kLineBytes - size], kBytes);
    difference |= last_difference & mask;
    return is_zero<kBytes>(&difference);
  }
};

std::uint64_t load_write_id(Bytes value) {
  std::uint64_t word = 0;
  std::memcpy(&word, value.data(), sizeof(word));
  return value.size() < kMinIdentifiedValueBytes ? 0 : word & kWriteIdMask;
}

}  // namespace

void generate_pattern(std::uint64_t seed, std::uint64_t offset, MutableBytes output) {
  process_pattern(seed, offset, output);
}

bool matches_pattern(std::uint64_t seed, std::uint64_t offset, Bytes bytes) {
  return process_pattern(seed, offset, bytes);
}

void generate_value(std::uint64_t key_hash, WriteId write_id, MutableBytes value) {
  const std::uint64_t word = value.size() < kMinIdentifiedValueBytes
                                 ? 0
                                 : std::uint64_t{write_id.writer} << 32 | write_id.sequence;
  run_kernel<ValueKernel>(key_hash, word, value.data(), value.size());
}

bool matches_value(std::uint64_t key_hash, Bytes value) {
  return run_kernel<ValueKernel>(key_hash, load_write_id(value), value.data(), value.size());
}

WriteId get_write_id(Bytes value) {
  const std::uint64_t word = load_write_id(value);
  return {static_cast<std::uint16_t>(word >> 32), static_cast<std::uint32_t>(word)};
}

}  // namespace rackpool
