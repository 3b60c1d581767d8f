// Which host each node id belongs to, whether or not its node runs.
//
// Invariant: an incarnation with a NodeClaim starts only after it has seen the id's word hold its
// token, and without `is_forced` it replaces no other token. Time never ends a claim.
#pragma once

#include <functional>

#include "core/layout/layout.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {

struct NodeClaim {
  static constexpr int kTokenBits = 40;

  // Random, and kept by the host. A node with the token 0 neither checks nor changes a claim.
  std::uint64_t token = 0;
  // The operator has chosen the id.
  bool is_forced = false;
  // Called before a join fails because the id is another host's or does not exist.
  std::function<void()> on_refused = [] {};
};

// The word of a free id is 0. A damaged one makes its id neither free nor another host's.
[[nodiscard]] inline PoolOffset get_claim_offset(const Layout& layout, NodeId node_id) {
  return layout.node_claims + to_integer(node_id) * kWordBytes;
}
[[nodiscard]] constexpr std::uint64_t encode_claim(std::uint64_t token) {
  token %= std::uint64_t{1} << NodeClaim::kTokenBits;
  return (mix_bits(~token) >> NodeClaim::kTokenBits | 1) << NodeClaim::kTokenBits | token;
}

// Fails with `invalid_argument` if `node_id` is another host's. With `should_store`, it claims the
// id otherwise, for which `execute` must belong to an incarnation.
[[nodiscard]] Status verify_claim(const WordExecutor& execute, const Layout& layout, NodeId node_id,
                                  const NodeClaim& claim, bool should_store);

}  // namespace rackpool
