#include "core/node/session_state.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::detail {

SessionState::SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot)
    : member_(std::move(member)),
      sections_(member_->membership.get_sections(), slot),
      reader_(member_->port, member_->layout, member_->stamps, member_->tuning.uses_stamps,
              member_->damage),
      writer_(*member_, sections_) {}

SessionState::~SessionState() { RACKPOOL_ASSERT(!sections_.is_open()); }

Status SessionState::look_up(ObjectKind kind, std::span<Lookup> lookups,
                             std::span<FoundObject> found) {
  Port& port = member_->port;
  port.register_thread();
  const bool was_attached = RACKPOOL_MUTANT(check_attachment_before_loads) && port.is_attached();
  TransactionTrace trace;
  {
    const SectionGuard section(sections_);
    trace = reader_.look_up(kind, lookups, sections_.get_epoch(), found);
  }
  if (trace.digest != 0 && lookups.size() > 1 && !RACKPOOL_MUTANT(skip_batch_confirmation))
      [[unlikely]] {
    confirm_batch(lookups, found, trace);
  }
  // A revoked node's section protects nothing, so only a check after the last load validates it.
  if (was_attached || RACKPOOL_MUTANT(skip_lookup_attachment_check) ||
      (lookups.empty() ? port.is_attached() : port.confirm_round_trips())) [[likely]] {
    return {};
  }
  for (Lookup& lookup : lookups) {
    if (!RACKPOOL_MUTANT(keep_fenced_output)) std::ranges::fill(lookup.output, std::byte{0});
    lookup.result = member_->make_fenced_error();
  }
  return member_->make_fenced_error();
}

Status SessionState::load(const FoundObject& object, std::size_t offset, MutableBytes output) {
  member_->port.register_thread();
  Status status = reader_.load(object, offset, output);
  if (RACKPOOL_MUTANT(skip_load_attachment_check) ||
      (output.empty() ? member_->port.is_attached() : member_->port.confirm_round_trips())) {
    return status;
  }
  std::ranges::fill(output, std::byte{0});
  return member_->make_fenced_error();
}

// A pass sees all of each transaction that committed before it began. So does a pass that finds no
// other transactions than the one before.
void SessionState::confirm_batch(std::span<Lookup> lookups, std::span<FoundObject> found,
                                 TransactionTrace trace) {
  // Passes over a network must not keep the caller's section open until the node is fenced.
  const int first_paused_pass = sections_.is_open() && member_->port.has_network_latency() ? 1 : 3;
  const TransactionTable transactions(member_->port, member_->layout);
  // With an unchanged count, a transaction can have committed only if its markers were in place.
  const std::uint64_t commit_count = transactions.load_commit_count();
  if (std::exchange(known_commit_count_, commit_count) == commit_count && !trace.has_marker) {
    return;
  }
  // A pause between two passes would make them differ, again and again.
  const SectionStack::PacedCall call(sections_, /*max_pause=*/{});
  for (int pass_count = 1;; ++pass_count) {
    RACKPOOL_EVENT(batch_repeated);
    // The next pass may find a shorter value or none, and no byte of this one may remain.
    for (const Lookup& lookup : lookups) {
      if (!lookup.result || lookup.offset >= lookup.result->size) continue;
      std::fill_n(lookup.output.begin(),
                  std::min(lookup.output.size(), lookup.result->size - lookup.offset),
                  std::byte{0});
    }
    const SectionGuard section(sections_);
    if (pass_count >= first_paused_pass) {
      transactions.pause_transactions(member_->membership.get_sections().get_node_epoch());
    }
    const std::uint64_t digest =
        reader_.look_up(ObjectKind::value, lookups, sections_.get_epoch(), found).digest;
    if (std::exchange(trace.digest, digest) != digest && member_->port.confirm_round_trips())
      continue;
    if (pass_count >= first_paused_pass) transactions.resume_transactions();
    return;
  }
}

}  // namespace rackpool::detail
