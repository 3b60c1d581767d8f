// Gives up the values whose keys the pool can no longer tell.

#include "core/index/bucket_check.h"
#include "core/index/value_scanner.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

bool is_damaged_slot(Port& port, const Layout& layout, PoolOffset offset, Slot slot) {
  if (slot.is_marker()) return false;
  if (!is_well_formed_slot(layout, offset, slot.get_word())) return true;
  if (!slot.is_committed() || slot.get_kind() != ObjectKind::value) return false;
  PrefixBuffer buffer;
  const std::optional<IdentifiedObject> object = load_identity(port, layout, slot, buffer);
  return !object || !is_slot_of_key(layout, object->probe, offset);
}

// Call it inside a read section, which keeps the slot's block from being reused.
bool erase_slot_if_damaged(Member& member, PoolOffset offset) {
  Port& port = member.port;
  const Layout& layout = member.layout;
  const TransactionTable transactions(port, layout);
  // Each repetition follows another node's change of the slot.
  for (Slot slot(port.load_word(offset)); port.is_attached();) {
    if (slot.is_marker()) slot = transactions.settle_slot(offset, slot, /*may_abort=*/false);
    if (!is_damaged_slot(port, layout, offset, slot)) return false;
    const Slot seen(port.compare_exchange(offset, slot.get_word(), layout.get_empty_word(offset)));
    if (std::exchange(slot, seen) != seen) continue;
    if (slot.is_committed() && slot.get_fingerprint() != 0 && slot.is_in_bounds(layout)) {
      const Garbage garbage{layout.get_segment_id(slot.get_offset()), slot.get_block_bytes()};
      member.cleaning.enqueue_segments(member.segments.add_garbage({&garbage, 1}));
    }
    return true;
  }
  return false;
}

}  // namespace

// The scan finds the damaged parts of the index in few round trips.
Result<std::uint64_t> detail::Access::erase_damaged_slots(Session& session) {
  RACKPOOL_TRY(session.check_attached());
  SessionState& state = get_state(session);
  Member& member = state.get_member();
  if (const Error* const loss = member.port.get_shard_loss()) return tl::unexpected(*loss);
  const ScanOptions options;
  std::uint64_t erased_count = 0;
  for (ValueScanner scanner(member.port, member.layout, options); !scanner.is_finished();) {
    const std::uint64_t damaged_count = scanner.get_damaged_count();
    {
      const SectionGuard section(state.get_sections());
      std::ignore = scanner.read_entries();
    }
    const auto [begin, size] = scanner.get_last_range();
    for (PoolOffset offset = begin;
         scanner.get_damaged_count() != damaged_count && offset < begin + size;
         offset = offset + kWordBytes) {
      const SectionGuard section(state.get_sections());
      erased_count += erase_slot_if_damaged(member, offset) ? 1 : 0;
    }
    if (!member.port.confirm_round_trips()) return member.make_fenced_error();
  }
  return erased_count;
}

}  // namespace rackpool
