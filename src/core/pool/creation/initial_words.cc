#include "core/pool/creation/initial_words.h"

#include <unistd.h>

#include "core/fabric/pool_file/generation_record.h"
#include "core/locks/grant_canary.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {
namespace {

// Returns the token counters, and the free lock grants that follow them.
WordFill make_initial_tokens(const Layout& layout, std::uint64_t token) {
  constexpr std::uint64_t kCounterBytes = kTokenStripeCount * kLineBytes;
  const std::uint64_t stride_bytes = layout.replica_stride_bytes;
  return {layout.lock_tokens,
          layout.lock_grants - layout.lock_tokens + layout.locks.bucket_count * kLineBytes,
          [stride_bytes, first = layout.lock_tokens, grants = layout.lock_grants,
           token](PoolOffset offset) {
            if (offset >= grants) return get_free_grant(offset);
            const std::uint64_t position = (offset - first) % stride_bytes;
            const bool is_counter = position < kCounterBytes && position % kLineBytes == 0;
            return ReplicatedCounter::encode((offset - first) / stride_bytes,
                                             is_counter ? token : 0);
          }};
}

}  // namespace

std::vector<WordFill> make_initial_fills(const Layout& layout, std::uint64_t min_token) {
  std::vector<WordFill> fills = layout.list_initial_fills();
  fills.push_back(make_initial_tokens(layout, std::max(min_token, read_token_floor(geteuid()))));
  return fills;
}

}  // namespace rackpool
