#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace rackpool::snapshotter {

// Why containerd downloads and unpacks a layer itself.
enum class FallbackReason {
  no_labels,
  pool_full,
  pool_unavailable,
  pull_failed,
  wrong_labels,
  inode_collision
};
inline constexpr std::array<std::string_view, 6> kFallbackReasonNames = {
    "no_labels", "pool_full", "pool_unavailable", "pull_failed", "wrong_labels", "inode_collision"};

// Totals since the server was started. Any thread may read them.
struct Counters {
  // Layers that containerd was given from the pool.
  std::atomic<std::uint64_t> pool_layer_count{0};
  // Layers that were left to containerd, by FallbackReason.
  std::array<std::atomic<std::uint64_t>, kFallbackReasonNames.size()> fallback_layer_counts{};
  std::atomic<std::uint64_t> proxied_pull_count{0};
  // The proxied pulls that failed because RackPool could not verify the image.
  std::atomic<std::uint64_t> refused_pull_count{0};
  // Containers and image volumes whose namespace had no authorisation for the image.
  std::atomic<std::uint64_t> refused_mount_count{0};
};

}  // namespace rackpool::snapshotter
