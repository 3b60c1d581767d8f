// The process that reads a Prefetcher's ranges into the kernel's cache.
#pragma once

#include <climits>
#include <filesystem>

namespace rackpool::mount {

// A message has "<tree> <first block> <block count> <path>" and a zero byte for each range.
// A block count of 0 asks for a reply, the 4 bytes of <first block>, once the tree's queue is
// empty.
inline constexpr std::size_t kMaxPrefetchMessageBytes = 16 * PATH_MAX;
inline constexpr const char* kPrefetchArgument = "--prefetch";

// Receives messages on its first inherited descriptor, until that closes.
[[noreturn]] void run_prefetcher(const std::filesystem::path& directory);

}  // namespace rackpool::mount
