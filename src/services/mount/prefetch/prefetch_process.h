// The process that reads a Prefetcher's ranges into the kernel's cache.
#pragma once

#include <climits>
#include <cstdint>
#include <filesystem>

namespace rackpool::mount {

// A message has "<tree> <first block> <block count> <path>" and a zero byte for each range.
// A block count of 0 asks for a reply, the 4 bytes of <first block>, once the tree's queue is
// empty. The ranges of kDiscardTreeNumber are removed from the cache, before any later one is read.
inline constexpr std::uint64_t kDiscardTreeNumber = 0;
inline constexpr std::size_t kMaxPrefetchMessageBytes = 16 * PATH_MAX;
inline constexpr const char* kPrefetchArgument = "--prefetch";
inline constexpr const char* kPrefetchWholeRangesArgument = "--prefetch-whole-ranges";

// Receives messages on its first inherited descriptor, until that closes. With
// `requests_whole_ranges`, no part of a range waits for the previous one, which suits a network.
// The kernel then caches single pages instead of large folios.
[[noreturn]] void run_prefetcher(const std::filesystem::path& directory,
                                 bool requests_whole_ranges);

}  // namespace rackpool::mount
