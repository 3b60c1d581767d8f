#include "core/index/bucket_check.h"

#include "core/index/transaction_table.h"

namespace rackpool {

bool is_bucket_damaged(const Layout& layout, PoolOffset bucket, BucketWords words) {
  for (std::size_t position = 0; position < kWordsPerLine; ++position) {
    const PoolOffset offset = bucket + position * kWordBytes;
    const Slot slot(words[position]);
    if (slot.is_marker() ? !TransactionTable::is_well_formed_marker(layout, slot)
                         : !is_well_formed_slot(layout, offset, slot.get_word())) {
      return true;
    }
  }
  return false;
}

bool may_be_lost(const Layout& layout, const Probe& probe, PairWords words) {
  return probe.get_kind() == ObjectKind::value &&
         (is_bucket_damaged(layout, probe.buckets.lines[0], words.first<kWordsPerLine>()) ||
          is_bucket_damaged(layout, probe.buckets.lines[1], words.last<kWordsPerLine>()));
}

tl::unexpected<Error> make_loss_error(const Port& port) {
  if (const Error* const loss = port.get_shard_loss()) return tl::unexpected(*loss);
  return make_error(ErrorCode::corrupt,
                    "a slot that may be this key's is damaged or has lost its memory; "
                    "publish the key without a condition, or run 'rackpool repair'");
}

}  // namespace rackpool
