#include "core/membership/node_claims.h"

#include "core/base/errors.h"

namespace rackpool {

Status verify_claim(const WordExecutor& execute, const Layout& layout, NodeId node_id,
                    const NodeClaim& claim, bool should_store) {
  if (claim.token == 0) return {};
  const std::uint64_t own_word = encode_claim(claim.token);
  WordOperation operation{.offset = get_claim_offset(layout, node_id)};
  while (true) {
    std::array operations{operation, WordOperation{.offset = Geometry::get_port_offset(node_id)}};
    execute(operations);
    if (operations[1].result == kAllOnes)
      return make_error(ErrorCode::unavailable, "the pool is unreachable");
    const std::uint64_t word = operations[0].result;
    if (word == own_word) return {};
    if (word == encode_claim(word) && !claim.is_forced) {
      claim.on_refused();
      return make_error(ErrorCode::invalid_argument,
                        concatenate("node id ", to_integer(node_id),
                                    " now belongs to another host; start this node again to give "
                                    "it a free id"));
    }
    if (!should_store || (operation.is_atomic() && word == operation.expected)) return {};
    operation = {WordOperation::Kind::compare_exchange, operation.offset, own_word, word};
  }
}

}  // namespace rackpool
