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

std::optional<PoolOffset> find_lost_bucket(const Layout& layout, ObjectKind kind, KeyLines lines,
                                           KeyWords words) {
  for (std::size_t index = 0; kind == ObjectKind::value && index < lines.size(); ++index) {
    if (is_bucket_damaged(layout, lines[index],
                          words.subspan(index * kWordsPerLine).first<kWordsPerLine>()))
      return lines[index];
  }
  return std::nullopt;
}

tl::unexpected<Error> make_loss_error(const Port& port) {
  if (const Error* const loss = port.get_shard_loss()) return tl::unexpected(*loss);
  return make_error(ErrorCode::corrupt,
                    "a slot that may be this key's is damaged or has lost its memory; "
                    "publish the key without a condition, or run 'rackpool repair'");
}

}  // namespace rackpool
