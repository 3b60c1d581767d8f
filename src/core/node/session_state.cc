#include "core/node/session_state.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/index/batch_validator.h"

namespace rackpool::detail {

SessionState::SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot)
    : member_(std::move(member)),
      sections_(member_->membership.get_sections(), slot),
      reader_(member_->port, member_->layout, member_->stamps, member_->tuning.uses_stamps,
              member_->damage),
      writer_(*member_, sections_) {}

SessionState::~SessionState() { RACKPOOL_ASSERT(!sections_.is_open()); }

void SessionState::begin_read() {
  member_->port.register_thread();
  reader_.reserve_scratch(reader_.get_group_size());
  sections_.enter();
}

[[gnu::always_inline]] inline void SessionState::begin_lookups(std::size_t lookup_count) {
  member_->port.register_thread();
  // More than one group is needed only if the port stops being direct.
  if (sections_.is_open()) lookup_count = std::min(lookup_count, reader_.get_group_size());
  reader_.reserve_scratch(lookup_count);
  if (++call_count_ == 0) [[unlikely]] {
    call_start_time_ = member_->runtime.get_time();
  }
}

// A revoked node's section protects nothing, so only a check after the last load validates it.
[[gnu::always_inline]] inline Status SessionState::end_lookups(std::span<Lookup> lookups) {
  if (RACKPOOL_MUTANT(skip_lookup_attachment_check)) return {};
  Port& port = member_->port;
  const bool is_attached = lookups.empty() ? port.is_attached() : port.confirm_round_trips();
  if (call_count_ == 0) [[unlikely]] {
    member_->counters->lookup_durations.record_duration(member_->runtime.get_time() -
                                                        call_start_time_);
  }
  if (is_attached) [[likely]] {
    return {};
  }
  for (Lookup& lookup : lookups) {
    if (!RACKPOOL_MUTANT(keep_fenced_output)) std::ranges::fill(lookup.output, std::byte{0});
    lookup.result = member_->make_fenced_error();
  }
  return member_->make_fenced_error();
}

Status SessionState::look_up(ObjectKind kind, std::span<Lookup> lookups,
                             std::span<FoundObject> found) {
  begin_lookups(lookups.size());
  bool is_checked_early = false;
  if (RACKPOOL_MUTANT(check_attachment_before_loads))
    is_checked_early = member_->port.is_attached();
  {
    const SectionGuard section(sections_);
    reader_.look_up(kind, lookups, sections_.get_epoch(), found);
  }
  reader_.report_failures();
  if (is_checked_early) return {};
  return end_lookups(lookups);
}

Status SessionState::get_batch(std::span<Lookup> lookups) {
  if (lookups.size() <= 1) return look_up(ObjectKind::value, lookups);
  Port& port = member_->port;
  begin_lookups(lookups.size());
  ChangeCounts earlier_counts = known_counts_;
  const TransactionTrace& pass = reader_.get_trace();
  {
    const SectionGuard section(sections_);
    if (are_counts_changing_ && !port.has_network_latency())
      earlier_counts = TransactionTable(port, member_->layout).load_counts();
    reader_.look_up_and_trace(lookups, sections_.get_epoch());
  }
  reader_.report_failures();
  are_counts_changing_ = std::exchange(known_counts_, pass.counts) != pass.counts;
  if (!is_pass_valid(pass, earlier_counts)) [[unlikely]] {
    repeat_batch(lookups);
  }
  return end_lookups(lookups);
}

Status SessionState::load(const FoundObject& object, std::size_t offset, MutableBytes output) {
  member_->port.register_thread();
  Status status = reader_.load(object, offset, output);
  if (RACKPOOL_MUTANT(skip_load_attachment_check)) return status;
  if (output.empty() ? member_->port.is_attached() : member_->port.confirm_round_trips()) {
    return status;
  }
  std::ranges::fill(output, std::byte{0});
  return member_->make_fenced_error();
}

void SessionState::repeat_batch(std::span<Lookup> lookups) {
  // Passes over a network must not keep the caller's section open until the node is fenced.
  const int first_paused_pass = sections_.is_open() && member_->port.has_network_latency() ? 1 : 3;
  const TransactionTable transactions(member_->port, member_->layout);
  // A pause between two passes would make them differ, again and again.
  const SectionStack::PacedCall call(sections_, /*max_pause=*/{});
  BatchValidator validator(member_->port, member_->layout, lookups, reader_.get_trace());
  for (int pass_count = 1;; ++pass_count) {
    RACKPOOL_EVENT(batch_repeated);
    // The next pass may find a shorter value or none, and no byte of this one may remain.
    for (const Lookup& lookup : lookups) {
      if (!lookup.result || lookup.offset >= lookup.result->size) continue;
      std::fill_n(lookup.output.begin(),
                  std::min(lookup.output.size(), lookup.result->size - lookup.offset),
                  std::byte{0});
    }
    const bool is_paused = pass_count >= first_paused_pass;
    const Epoch pause_epoch = member_->membership.get_sections().get_node_epoch();
    const TransactionTrace& pass = reader_.get_trace();
    {
      const SectionGuard section(sections_);
      if (is_paused) transactions.pause_transactions(pause_epoch);
      reader_.look_up_and_trace(lookups, sections_.get_epoch());
      // A pause does not end the transaction of a dead writer.
      if (is_paused && pass.pending_slot)
        transactions.settle_slot(*pass.pending_slot,
                                 Slot(member_->port.load_word(*pass.pending_slot)));
    }
    reader_.report_failures();
    known_counts_ = pass.counts;
    if (!validator.validate_pass(pass) && member_->port.confirm_round_trips()) continue;
    if (is_paused) transactions.resume_transactions(pause_epoch);
    return;
  }
}

}  // namespace rackpool::detail
