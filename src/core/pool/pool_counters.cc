#include "core/pool/pool_counters.h"

#include <unistd.h>

#include "core/base/errors.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/restore_state.h"
#include "core/fabric/transport/ring/redo_log.h"
#include "core/layout/node_record.h"
#include "core/locks/grant_canary.h"
#include "core/membership/memory_loss.h"
#include "core/pool/port_repair.h"

namespace rackpool {
namespace {

Result<ReplicaValues> load_replicas(const PoolFile& file, const ReplicatedCounter& counter) {
  ReplicatedCounter::Operations loads = counter.make_loads();
  for (WordOperation& load : loads) RACKPOOL_TRY(file.read_words(load.offset, {&load.result, 1}));
  return ReplicatedCounter::decode(loads);
}

Status store_replicas(const PoolFile& file, const ReplicatedCounter& counter, std::uint64_t value) {
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const std::uint64_t word = ReplicatedCounter::encode(replica, value);
    RACKPOOL_TRY(file.write_words(counter.get_offset(replica), {&word, 1}));
  }
  return {};
}

}  // namespace

Status reset_lock_grants(const PoolFile& file, const Layout& layout) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const std::uint64_t table_bytes = layout.locks.bucket_count * kLineBytes;
  std::vector<std::uint64_t> words(kPartBytes / kWordBytes);
  for (std::size_t index = 0; index < words.size(); ++index)
    words[index] = get_free_grant(layout.lock_grants + index * kWordBytes);
  for (std::uint64_t position = 0; position < table_bytes; position += kPartBytes) {
    words.resize(std::min(kPartBytes, table_bytes - position) / kWordBytes);
    RACKPOOL_TRY(file.write_words(layout.lock_grants + position, words));
  }
  return {};
}

Status raise_fencing_tokens(const PoolFile& file, const Layout& layout,
                            const WordWriter& write_words) {
  std::uint64_t token = read_token_floor(file);
  for (std::uint64_t stripe = 0; stripe < kTokenStripeCount; ++stripe) {
    RACKPOOL_ASSIGN(tokens, load_replicas(file, make_token_counter(layout, stripe)));
    if (tokens.has_majority()) token = std::max(token, tokens.get_median());
  }
  std::vector<std::uint64_t> words(kTokenStripeCount * kWordsPerLine);
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    for (std::size_t index = 0; index < words.size(); index += kWordsPerLine) {
      words[index] = ReplicatedCounter::encode(replica, token);
    }
    RACKPOOL_TRY(write_words(make_token_counter(layout, 0).get_offset(replica), words));
  }
  return {};
}

Status raise_tokens_of_stopped_file(const PoolFile& file) {
  // The fabric does not depend on the settings of the layers above, and each join reports invalid
  // ones.
  const Result<Layout> layout = Layout::parse(file.get_geometry());
  if (!layout) return {};
  RACKPOOL_TRY(ring::RedoLog::flush_to_file(file));
  RACKPOOL_TRY(repair_port_words(file, *layout, make_file_writer(file)));
  return raise_fencing_tokens(file, *layout, make_file_writer(file));
}

Status reset_epochs(const PoolFile& file, const Layout& layout) {
  const ReplicatedCounter counter(layout, layout.epoch);
  RACKPOOL_ASSIGN(epochs, load_replicas(file, counter));
  // ReplicatedCounter::invalidate leaves replica 0 as it was.
  std::uint64_t epoch = epochs.has_majority() ? epochs.get_median() : epochs.values[0];
  Status status;
  if (epoch == 0)
    epoch = to_integer(load_latest_lease_epoch(make_file_executor(file, status), layout));
  RACKPOOL_TRY(status);
  RACKPOOL_TRY(store_replicas(file, counter, epoch & kEpochMask / 2));
  return store_replicas(file, {layout, layout.safe_epoch}, 0);
}

}  // namespace rackpool
