#include "core/index/damage_reporter.h"

#include "core/base/errors.h"
#include "core/fabric/page_placement.h"

namespace rackpool {

bool may_be_lost_page(Port& port, PoolOffset offset) {
  const std::shared_ptr<const ShardMap> map = port.get_shard_map();
  const std::optional<MarkLocation> mark = map ? find_mark_after_loss(*map, offset) : std::nullopt;
  return mark && mark->marks.is_marked(Permission::decode(port.load_word(mark->permission_offset)),
                                       port.load_word(mark->word_offset));
}

void DamageReporter::report(PoolOffset offset, std::uint64_t size, std::string_view subject) const {
  if (may_be_lost_page(port_, offset)) {
    RACKPOOL_EVENT(lost_page_found);
    return;
  }
  if (!port_.confirm_round_trips() || port_.get_shard_loss() != nullptr) return;
  RACKPOOL_EVENT(damage_detected);
  handler_(offset, size,
           concatenate("the ", subject, " of ", size, " bytes at pool offset ", to_integer(offset),
                       " is damaged"));
}

void DamageReporter::report(Slot slot) const {
  report(slot.get_offset(), slot.get_block_bytes(),
         slot.get_kind() == ObjectKind::page ? "page block" : "value block");
}

tl::unexpected<Error> DamageReporter::make_error(Slot slot) const {
  if (const Error* const loss = port_.get_shard_loss()) return tl::unexpected(*loss);
  report(slot);
  return rackpool::make_error(
      ErrorCode::corrupt, concatenate("the object at pool offset ", to_integer(slot.get_offset()),
                                      " is damaged; overwrite its key"));
}

}  // namespace rackpool
