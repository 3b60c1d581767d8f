#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace rackpool {

// Maps the code and the constants of the objects that were loaded with or before this library, up
// to 64 MiB in all. The first use of such a page would otherwise fault, and wait for the disk or
// for a lock that all processes of the program share. Inside a read section, that wait can get the
// node fenced.
void populate_code_pages();

using CodeSegment = std::span<std::byte>;

// Returns the `segments` that fit in `max_bytes`, preferring the one that contains
// `library_address`, and then the smallest.
[[nodiscard]] std::vector<CodeSegment> select_code_segments(std::vector<CodeSegment> segments,
                                                            const void* library_address,
                                                            std::uint64_t max_bytes);

}  // namespace rackpool
