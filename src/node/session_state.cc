#include "node/session_state.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/errors.h"
#include "index/bucket_check.h"

namespace rackpool::detail {
namespace {

using namespace std::chrono_literals;
using Outcome = Commit::Outcome;

Status check_value_size(const Layout& layout, Key key, std::size_t value_size) {
  if (value_size > kMaxValueBytes) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the value has ", value_size, " bytes, but the limit is ", kMaxValueBytes));
  }
  if (make_header(key, value_size).get_object_bytes() > layout.geometry.get_segment_bytes()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("a value of ", value_size, " bytes does not fit in a segment of ",
                                  layout.geometry.get_segment_bytes(), " bytes"));
  }
  return {};
}

}  // namespace

SessionState::SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot)
    : member_(std::move(member)),
      sections_(member_->membership.get_sections(), slot),
      reader_(member_->port, member_->layout, member_->stamps, member_->tuning.uses_stamps,
              member_->damage),
      writer_(member_->port, member_->layout, member_->runtime, member_->tuning.absorbs_writes,
              member_->damage),
      appender_(member_->heap),
      lease_tick_count_(member_->layout.parameters.lease_duration /
                        member_->layout.parameters.tick_interval) {}

SessionState::~SessionState() { RACKPOOL_ASSERT(!sections_.is_open()); }

Status SessionState::look_up(ObjectKind kind, std::span<Lookup> lookups,
                             std::span<FoundObject> found) {
  Port& port = member_->port;
  port.register_thread();
  const bool was_attached = RACKPOOL_MUTANT(check_attachment_before_loads) && port.is_attached();
  {
    const SectionGuard section(sections_);
    reader_.look_up(kind, lookups, sections_.get_epoch(), found);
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
  if (RACKPOOL_MUTANT(skip_load_attachment_check) || member_->port.is_attached()) return status;
  std::ranges::fill(output, std::byte{0});
  return member_->make_fenced_error();
}

Result<AllocationRequest> SessionState::make_request(ObjectKind kind, Key key,
                                                     std::size_t value_size, bool may_wait) {
  RACKPOOL_TRY(check_key(kind, key));
  RACKPOOL_TRY(check_value_size(member_->layout, key, value_size));
  const SizeClass size_class = get_size_class(make_header(key, value_size).get_object_bytes());
  return AllocationRequest{kind, get_block_bytes(size_class), key.tenant,
                           may_wait && !sections_.is_open()};
}

Result<Version> SessionState::put(ObjectKind kind, Key key, Bytes value,
                                  const std::optional<Version>& expected, bool may_wait) {
  Port& port = member_->port;
  port.register_thread();
  const Probe probe(member_->layout, kind, key);
  for (const PoolOffset line : probe.buckets.lines) port.prefetch_line(line);
  RACKPOOL_ASSIGN(request, make_request(kind, key, value.size(), may_wait));
  ObjectHeader header = make_header(key, value.size());
  header.incarnation = to_integer(port.get_incarnation());
  header.sequence = take_sequence_number();
  header.is_unconditional = expected ? 0 : 1;
  RACKPOOL_ASSIGN(offset, member_->allocator.append(appender_, request, [&](PoolOffset block) {
    write_object(port, block, probe, header, value, object_buffer_);
  }));
  if (kind == ObjectKind::page)
    member_->page_usage.report_insert({offset, request.bytes}, probe.hash);

  const Slot object(probe.tag, offset, get_size_class(request.bytes));
  const Commit commit =
      commit_with_retries([&] { return writer_.try_publish(probe, object, expected); });
  if (commit.outcome != Outcome::committed) discard_block(object);
  appender_.end_commits();
  RACKPOOL_TRY(get_commit_status(commit.outcome));
  return header.get_version(member_->layout);
}

Status SessionState::erase(ObjectKind kind, Key key, const std::optional<Version>& expected) {
  member_->port.register_thread();
  RACKPOOL_TRY(check_key(kind, key));
  const Probe probe(member_->layout, kind, key);
  appender_.begin_commit();
  const Commit commit = commit_with_retries([&] { return writer_.try_erase(probe, expected); });
  appender_.end_commits();
  return get_commit_status(commit.outcome);
}

template <typename Attempt>
Commit SessionState::commit_with_retries(Attempt attempt) {
  constexpr int kImmediateRetryCount = 2;
  constexpr Duration kMaxRetryPause = 200ms;
  const SectionStack::PacedCall call(sections_);
  Backoff backoff(member_->runtime, 4us, 500us);
  for (int retry_count = 0;; ++retry_count) {
    Commit commit{};
    if (RACKPOOL_MUTANT(commit_outside_section)) {
      commit = attempt();
    } else {
      const SectionGuard section(sections_);
      commit = attempt();
    }
    if (!commit.unlinked.is_empty()) discard_block(commit.unlinked);
    if (commit.outcome != Outcome::retry || !member_->port.is_attached()) return commit;
    // Two inserters of one key can clear each other's tentative slots for ever.
    if (retry_count < kImmediateRetryCount) continue;
    backoff.sleep();
    // A full pause before each attempt would starve a writer of a contended key.
    if (!sections_.is_open()) member_->port.wait_for_admission(kMaxRetryPause);
  }
}

Status SessionState::get_commit_status(Outcome outcome) {
  if (outcome == Outcome::committed) [[likely]] {
    return {};
  }
  if (outcome == Outcome::unknown) {
    RACKPOOL_EVENT(outcome_unknown_reported);
    return make_error(ErrorCode::outcome_unknown, member_->make_fenced_error().value().message +
                                                      "; the write took effect once or never");
  }
  if (!RACKPOOL_MUTANT(skip_write_attachment_check)) RACKPOOL_TRY(member_->check_attached());
  switch (outcome) {
    case Outcome::absorbed:
      return {};
    case Outcome::conflict:
      return make_error(ErrorCode::conflict);
    case Outcome::corrupt:
      return make_error(
          ErrorCode::corrupt,
          "the key's current version is damaged; overwrite or erase it without a condition");
    case Outcome::lost:
      return make_loss_error();
    case Outcome::not_found:
      return make_error(ErrorCode::not_found);
    case Outcome::index_full:
      member_->counters->refused_count.fetch_add(1, std::memory_order_relaxed);
      return make_error(
          ErrorCode::full,
          concatenate(
              "the index is full: this tenant has no free slot for the key (index_capacity is ",
              member_->layout.parameters.index_capacity, ")"));
    default:
      return member_->make_fenced_error();
  }
}

void SessionState::discard_block(Slot slot) {
  if (!slot.is_in_bounds(member_->layout)) return;
  appender_.discard_block(slot.get_kind(), slot.get_offset(), slot.get_block_bytes());
  if (member_->signals.was_raised_within(Signal::pressure, lease_tick_count_)) [[unlikely]] {
    member_->signals.raise_once_per_tick(Signal::reclamation);
  }
}

std::uint64_t SessionState::take_sequence_number() {
  constexpr std::uint64_t kReservationSize = 1 << 16;
  if (RACKPOOL_MUTANT(reuse_version)) return 1;
  if (next_sequence_ == end_sequence_) {
    next_sequence_ = member_->next_sequence.fetch_add(kReservationSize);
    end_sequence_ = next_sequence_ + kReservationSize;
  }
  return next_sequence_++;
}

}  // namespace rackpool::detail
