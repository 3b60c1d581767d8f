// Self-describing values, for use inside a node process.
#pragma once

#include <functional>
#include <string>

#include "promises/node_process.h"
#include "qualification/torture/load/payload.h"

namespace rackpool::promises {

inline constexpr std::size_t kDefaultValueBytes = 200;

// Publishes the value with `id`, which is not 0, under the key with the index `key`.
[[nodiscard]] Result<Version> put_value(Session& session, std::uint32_t key, std::uint64_t id,
                                        std::size_t size = kDefaultValueBytes);
// Returns the id of the key's value. Throws if any byte of it is wrong.
[[nodiscard]] Result<std::uint64_t> get_value_id(Session& session, std::uint32_t key);
// As get_value_id for each of `keys`, whose values have kDefaultValueBytes, in one batch.
[[nodiscard]] std::vector<Result<std::uint64_t>> get_value_ids(Session& session,
                                                               std::span<const std::uint32_t> keys);
[[nodiscard]] Status erase_value(Session& session, std::uint32_t key);
// As get_value_id. A failed load must zero its output.
[[nodiscard]] Result<std::uint64_t> load_value_id(const ObjectView& view, std::uint32_t key);

// Publishes values whose id is their key plus 1, on every `stride`-th key from `first_key`, until
// one is refused. Returns how many were saved.
std::uint32_t fill_pool(Session& session, std::uint32_t first_key, std::size_t size,
                        std::uint32_t stride = 1);
// Replaces the value of `key` until `total_bytes` were written or a publish is refused.
void churn_value(Session& session, std::uint32_t key, std::size_t size, std::uint64_t total_bytes);

}  // namespace rackpool::promises
