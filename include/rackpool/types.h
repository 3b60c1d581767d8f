// Value types that the other public headers share.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace rackpool {

using Duration = std::chrono::nanoseconds;
using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

[[nodiscard]] inline Bytes to_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

inline constexpr std::size_t kMaxTenantBytes = 255;
inline constexpr std::size_t kMaxKeyBytes = 1024;
inline constexpr std::size_t kMaxValueBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxAtomicWriteCount = 64;
inline constexpr std::uint32_t kMaxNodeCount = 2048;

// A node's port on the fabric, from 0.
enum class NodeId : std::uint32_t {};

// One attachment of a node, from its join until it leaves or is fenced. Never reused in a pool.
enum class Incarnation : std::uint64_t { none = 0 };

// Names a value or a lock. Both parts are arbitrary non-empty bytes, borrowed for the call.
struct Key {
  std::string_view tenant;
  std::string_view name;
};

// Identifies one publish. Versions are never reused and have no order.
struct Version {
  std::uint64_t writer = 0;
  std::uint64_t sequence = 0;

  friend bool operator==(const Version&, const Version&) = default;
};

// The version of a key that has no value. Publishing on this condition inserts only.
inline constexpr Version kAbsent{};

// When a value expires, in milliseconds of its pool's time; see Session::compute_expiry.
enum class ExpiryTime : std::uint64_t { never = 0 };

enum class CacheMode {
  fast,
  // Also writes back, retains and speculatively fills lines at every point that hardware may.
  adversarial,
};

// Where a pool is.
struct PoolLocation {
  // The directory of a rack on this machine. Empty: $RACKPOOL_RACK, or else the default rack.
  std::filesystem::path rack_directory;
  // HOST:PORT of a pool process. If set, it takes precedence over `rack_directory`.
  std::string address;
  // The TLS credentials for `address`. Required for a loopback address too.
  std::filesystem::path credentials_directory;
};

// Bucket i counts the durations above 2^(i-1) and up to 2^i microseconds. The last has no bound.
struct DurationCounts {
  static constexpr std::size_t kBucketCount = 31;

  [[nodiscard]] static Duration get_upper_bound(std::size_t bucket_index) {
    return std::chrono::microseconds(std::int64_t{1} << bucket_index);
  }

  std::array<std::uint64_t, kBucketCount> counts{};
  Duration sum{};
};

}  // namespace rackpool
