#include "core/node/session_writer.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/index/bucket_check.h"
#include "core/index/index_reader.h"
#include "core/node/bulk_call.h"
#include "core/node/byte_reservation.h"
#include "core/node/member.h"
#include "core/node/retry_limit.h"

namespace rackpool {
namespace {

using Outcome = Commit::Outcome;

// A batch is performed in groups, each of which ends at one of these limits. Where round trips cost
// nothing, a group's scratch fits the processor's first-level cache.
constexpr std::size_t kDirectGroupSize = 64;
constexpr std::size_t kMaxGroupSize = 256;
constexpr std::uint64_t kMaxGroupBytes = std::uint64_t{256} << 10;
// Where each load is a message. The node's SectionByteBudget lowers the second.
constexpr std::size_t kMaxMessageGroupSize = 1024;
constexpr std::uint64_t kMaxMessageGroupBytes = std::uint64_t{1} << 20;
constexpr std::size_t kMinWindowSize = 8;

[[gnu::always_inline]] inline bool is_valid_write(const Layout& layout, ObjectKind kind,
                                                  const Key& key, std::size_t value_size,
                                                  ExpiryTime expiry = {}) {
  return is_valid_key(kind, key) && value_size <= kMaxValueBytes &&
         make_header(key, value_size, expiry != ExpiryTime::never).get_object_bytes() <=
             layout.geometry.get_segment_bytes();
}

[[gnu::cold]] tl::unexpected<Error> make_write_error(const Layout& layout, ObjectKind kind,
                                                     const Key& key, std::size_t value_size) {
  RACKPOOL_TRY(check_key(kind, key));
  if (value_size > kMaxValueBytes) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the value has ", value_size, " bytes, but the limit is ", kMaxValueBytes));
  }
  return make_error(ErrorCode::invalid_argument,
                    concatenate("a value of ", value_size, " bytes does not fit in a segment of ",
                                layout.geometry.get_segment_bytes(), " bytes"));
}

// A transaction erases a key by publishing a version that has expired, which readers and exports
// already treat as an atomic version that was erased afterwards. An absent key has no slot that a
// check could mark, so it gets such a version too.
bool needs_tombstone(const Write& write) {
  return write.kind == Write::Kind::erase ||
         (write.kind == Write::Kind::check && write.expected == kAbsent);
}
bool needs_object(const Write& write) {
  return write.kind == Write::Kind::put || needs_tombstone(write);
}

// A group checks its conditions before its first commit.
bool must_begin_group(const Write& write) { return write.follows_previous && write.expected; }

struct GroupSize {
  std::size_t write_count = 0;
  std::uint64_t bytes = 0;
};

// Returns the first group of `writes` where each load is a message. It ends with the write that
// reaches `max_bytes`.
GroupSize find_message_group(std::span<const Write> writes, std::uint64_t max_bytes) {
  GroupSize size;
  for (const Write& write : writes.first(std::min(writes.size(), kMaxMessageGroupSize))) {
    if (size.write_count != 0 && (size.bytes >= max_bytes || must_begin_group(write))) break;
    ++size.write_count;
    size.bytes += write.key.tenant.size() + write.key.name.size() + write.value.size();
  }
  return size;
}

// The allocator makes the same check for puts.
Status check_writable(const Port& port) {
  if (port.get_shard_loss() == nullptr) [[likely]] {
    return {};
  }
  return make_loss_error(port);
}

Status check_attached(Port& port) {
  if (port.is_attached()) return {};
  return make_fenced_error(port);
}

}  // namespace

SessionWriter::SessionWriter(Member& member, SectionStack& sections)
    : port_(member.port),
      layout_(member.layout),
      sections_(sections),
      allocator_(member.allocator),
      page_usage_(member.page_usage),
      counters_(*member.counters),
      runtime_(member.runtime),
      byte_budget_(member.section_byte_budget),
      reserved_bytes_(member.reserved_section_bytes),
      index_(port_, layout_, member.runtime, member.clock, member.tuning.supersedes_writes,
             member.damage, member.insert_plan),
      objects_(port_, layout_, member.heap, allocator_, member.signals, member.next_sequence),
      committer_(port_, layout_, member.runtime, member.membership, member.signals, sections,
                 index_, objects_),
      quota_(layout_, member.runtime, member.tenant_accounts),
      expiry_search_(member, sections) {}

[[gnu::always_inline]] inline void SessionWriter::prepare_value(
    Publish& publish, const Key& key, KeyHasher& hasher, Bytes value,
    const std::optional<Version>& expected, ExpiryTime expiry) {
  objects_.prepare_publish(publish, ObjectKind::value, key, hasher, value, expected, expiry);
  publish.account = &quota_.get_account(tenant_format::make_tenant_id(hasher.get_tenant_hash()));
  publish.commit.may_insert = publish.account->may_insert.load(std::memory_order_relaxed);
}

bool SessionWriter::erase_until_admitted(TenantAccount& account, std::string_view tenant,
                                         const std::function<bool()>& try_admit,
                                         Duration& wait_duration) {
  const auto erase_key = [&](const Key& key) {
    return erase_expired_version({layout_, ObjectKind::value, key}, account) != Outcome::retry;
  };
  const auto flush_and_admit = [&] {
    quota_.flush_account(account);
    return try_admit();
  };
  return expiry_search_.run_search({tenant, account, erase_key, flush_and_admit}, wait_duration);
}

[[gnu::always_inline]] inline bool SessionWriter::admit_blocks(TenantAccount& account,
                                                               std::string_view tenant,
                                                               const QuotaWriter::Charge& charge,
                                                               Duration& wait_duration) {
  if (quota_.admit_blocks(account, charge, wait_duration)) [[likely]] {
    return true;
  }
  if (!charge.may_wait || !expiry_search_.is_due(account, wait_duration)) return false;
  objects_.begin_commit();
  const bool is_admitted = erase_until_admitted(
      account, tenant, [&] { return quota_.admit_blocks(account, charge, wait_duration); },
      wait_duration);
  // The refused charge keeps the node from departing until its changes are recorded.
  objects_.end_commits();
  return is_admitted;
}

bool SessionWriter::confirm_insert(const Publish& publish, Duration& wait_duration) {
  TenantAccount& account = *publish.account;
  const auto try_admit = [&] { return quota_.confirm_insert(account); };
  return try_admit() ||
         (expiry_search_.is_due(account, wait_duration) &&
          erase_until_admitted(account, publish.commit.probe.key.tenant, try_admit, wait_duration));
}

[[gnu::always_inline]] inline Status SessionWriter::charge_quota(const PublishRun& run,
                                                                 bool may_wait,
                                                                 Duration& wait_duration) {
  const Publish& first = run.publishes[0];
  if (admit_blocks(*first.account, first.commit.probe.key.tenant,
                   {run.bytes, run.max_block_bytes, may_wait}, wait_duration)) [[likely]] {
    return {};
  }
  if (sections_.is_open()) {
    RACKPOOL_TRY(check_attached(port_));
    counters_.refused_count.fetch_add(1, std::memory_order_relaxed);
    // The message fits in the string's inline buffer. malloc could wait for a lock until the fence.
    return make_error(ErrorCode::full, "over byte quota");
  }
  return allocator_.refuse_over_quota(first.commit.probe.key.tenant, first.account->own_max_bytes,
                                      run.max_block_bytes);
}

[[gnu::always_inline]] inline void SessionWriter::complete_value(Publish& publish,
                                                                 Duration& wait_duration) {
  Commit& commit = publish.commit;
  if (commit.outcome == Outcome::retry) committer_.commit_one(commit);
  if (commit.outcome == Outcome::expired) [[unlikely]] {
    retry_after_expiry(commit, *publish.account);
  }
  if (commit.outcome == Outcome::over_quota && confirm_insert(publish, wait_duration))
      [[unlikely]] {
    commit.may_insert = true;
    committer_.commit_one(commit);
    retry_after_expiry(commit, *publish.account);
  }
  if (commit.outcome == Outcome::committed) [[likely]] {
    quota_.record_commit(*publish.account, commit.object, commit.unlinked);
  } else {
    objects_.discard_object(commit, commit.outcome);
  }
}

void SessionWriter::retry_after_expiry(Commit& commit, TenantAccount& account) {
  while (commit.outcome == Outcome::expired) {
    commit.outcome = Outcome::retry;
    if (erase_expired_version(commit.probe, account) != Outcome::retry)
      committer_.commit_one(commit);
  }
}

Outcome SessionWriter::erase_expired_version(const Probe& probe, TenantAccount& account,
                                             const std::optional<Version>& expected) {
  Commit commit{.probe = probe, .expected = expected, .needs_expired_version = true};
  committer_.commit_one(commit);
  if (commit.outcome == Outcome::committed) quota_.record_commit(account, Slot(), commit.unlinked);
  return commit.outcome == Outcome::unknown ? Outcome::retry : commit.outcome;
}

// The node departs only while no commit runs, so the quota's changes are recorded first.
[[gnu::always_inline]] inline void SessionWriter::end_commits() {
  quota_.end_writes();
  objects_.end_commits();
}

Result<Version> SessionWriter::put_value(const Key& key, Bytes value,
                                         const std::optional<Version>& expected,
                                         ExpiryTime expiry) {
  port_.register_thread();
  if (!is_valid_write(layout_, ObjectKind::value, key, value.size(), expiry))
    return make_write_error(layout_, ObjectKind::value, key, value.size());
  quota_.begin_writes();
  Publish publish;
  KeyHasher hasher(layout_, ObjectKind::value);
  prepare_value(publish, key, hasher, value, expected, expiry);
  const Commit& commit = publish.commit;
  port_.prefetch_lines(commit.probe.buckets.lines);
  if (expected && committer_.check_conditions({&publish, 1}))
    RACKPOOL_TRY(get_commit_status(Outcome::conflict));

  const std::uint64_t block_bytes = commit.object.get_block_bytes();
  const PublishRun run{{&publish, 1}, block_bytes, block_bytes};
  const bool may_wait = !sections_.is_open();
  Duration wait_duration{};
  const auto refuse_put = [this](const Status& status) {
    quota_.end_writes();
    return tl::unexpected(status.error());
  };
  if (const Status status = charge_quota(run, may_wait, wait_duration); !status)
    return refuse_put(status);
  if (const Status status = objects_.append_values(run, may_wait, wait_duration); !status)
    return refuse_put(status);
  complete_value(publish, wait_duration);
  end_commits();
  if (commit.outcome != Outcome::committed) RACKPOOL_TRY(get_commit_status(commit.outcome));
  return publish.header.get_version(layout_);
}

Status SessionWriter::erase_value(const Key& key, const std::optional<Version>& expected) {
  port_.register_thread();
  RACKPOOL_TRY(check_writable(port_));
  RACKPOOL_TRY(check_key(ObjectKind::value, key));
  quota_.begin_writes();
  TenantAccount& account = quota_.get_account(get_tenant_id(layout_, key.tenant));
  Commit commit{Probe(layout_, ObjectKind::value, key), Slot(), expected};
  objects_.begin_commit();
  committer_.commit_one(commit);
  retry_after_expiry(commit, account);
  if (commit.outcome == Outcome::committed) quota_.record_commit(account, Slot(), commit.unlinked);
  end_commits();
  return get_commit_status(commit.outcome);
}

void SessionWriter::erase_values(std::span<Write> writes) {
  port_.register_thread();
  if (const Status status = check_writable(port_); !status) {
    for (Write& write : writes) write.result = tl::unexpected(status.error());
    return;
  }
  while (!writes.empty()) {
    std::vector<Publish> publishes(std::min(writes.size(), kMaxGroupSize));
    quota_.begin_writes();
    for (std::size_t index = 0; index < publishes.size(); ++index) {
      const Write& write = writes[index];
      publishes[index].commit = {{layout_, ObjectKind::value, write.key}, Slot(), write.expected};
      publishes[index].account = &quota_.get_account(get_tenant_id(layout_, write.key.tenant));
    }
    objects_.begin_commit();
    const SectionStack::PacedCall call(sections_);
    committer_.attempt_first_writes(publishes);
    for (Publish& publish : publishes) {
      Commit& commit = publish.commit;
      if (commit.outcome == Outcome::retry) committer_.commit_one(commit);
      retry_after_expiry(commit, *publish.account);
      if (commit.outcome == Outcome::committed)
        quota_.record_commit(*publish.account, Slot(), commit.unlinked);
    }
    end_commits();
    for (std::size_t index = 0; index < publishes.size(); ++index) {
      writes[index].result =
          get_commit_status(publishes[index].commit.outcome).map([] { return kAbsent; });
    }
    writes = writes.subspan(publishes.size());
  }
}

Status SessionWriter::erase_expired_values(std::span<const Key> keys,
                                           std::span<const Version> versions) {
  RACKPOOL_TRY(check_writable(port_));
  auto version = versions.begin();
  bool has_erased_all = true;
  for (bool is_complete = true; !keys.empty();) {
    const std::size_t count = std::min(keys.size(), kMaxGroupSize);
    std::vector<Publish> publishes(count);
    quota_.begin_writes();
    for (std::size_t index = 0; index < count; ++index) {
      publishes[index].commit = {.probe = {layout_, ObjectKind::value, keys[index]},
                                 .needs_expired_version = true};
      if (!versions.empty()) publishes[index].commit.expected = *version++;
      publishes[index].account = &quota_.get_account(get_tenant_id(layout_, keys[index].tenant));
    }
    objects_.begin_commit();
    const SectionStack::PacedCall call(sections_);
    committer_.attempt_first_writes(publishes);
    for (const Publish& publish : publishes) {
      const Commit& commit = publish.commit;
      Outcome outcome = commit.outcome;
      if (outcome == Outcome::committed) {
        quota_.record_commit(*publish.account, Slot(), commit.unlinked);
      } else if (outcome == Outcome::retry && is_complete) {
        outcome = erase_expired_version(commit.probe, *publish.account, commit.expected);
        is_complete = outcome != Outcome::retry;
      }
      has_erased_all &= outcome == Outcome::committed;
    }
    end_commits();
    RACKPOOL_TRY(get_commit_status(is_complete ? Outcome::superseded : Outcome::retry));
    keys = keys.subspan(count);
  }
  if (!versions.empty() && !has_erased_all) return make_error(ErrorCode::conflict);
  return {};
}

Result<std::uint64_t> SessionWriter::add_draft(const Key& key, std::size_t value_size) {
  if (!is_valid_write(layout_, ObjectKind::value, key, value_size))
    return make_write_error(layout_, ObjectKind::value, key, value_size);
  const std::uint64_t bytes =
      get_block_bytes(get_size_class(make_header(key, value_size).get_object_bytes()));
  const bool may_wait = !sections_.is_open();
  Duration wait_duration{};
  quota_.begin_writes();
  TenantAccount& account = quota_.get_account(get_tenant_id(layout_, key.tenant));
  const bool is_admitted =
      admit_blocks(account, key.tenant, {bytes, bytes, may_wait}, wait_duration);
  quota_.end_writes();
  if (!is_admitted) return allocator_.refuse_over_quota(key.tenant, account.own_max_bytes, bytes);
  RACKPOOL_TRY(allocator_.add_draft({ObjectKind::value, bytes, may_wait}));
  return bytes;
}

Status SessionWriter::check_page(const Key& key, std::size_t page_size) const {
  if (is_valid_write(layout_, ObjectKind::page, key, page_size)) return {};
  return make_write_error(layout_, ObjectKind::page, key, page_size);
}

Status SessionWriter::erase_page(const Key& key) {
  port_.register_thread();
  RACKPOOL_TRY(check_writable(port_));
  RACKPOOL_TRY(check_key(ObjectKind::page, key));
  Commit commit{Probe(layout_, ObjectKind::page, key), Slot()};
  objects_.begin_commit();
  committer_.commit_one(commit);
  objects_.end_commits();
  return get_commit_status(commit.outcome);
}

Status SessionWriter::put_batch(std::span<Write> writes) {
  port_.register_thread();
  if (writes.empty()) return check_attached(port_);
  BatchState batch{.may_wait = !sections_.is_open()};
  std::size_t first = 0;
  while (first < writes.size() && (first == 0 || !index_.is_past_deadline()))
    first += put_group(writes.subspan(first), batch);
  for (Write& write : writes.subspan(first)) write.result = make_error(ErrorCode::timeout);
  for (const Write& write : writes) {
    if (!write.result) return tl::unexpected(write.result.error());
  }
  return {};
}

void SessionWriter::load_accounts(std::span<const Write> writes) {
  std::vector<TenantId> tenants;
  std::string_view previous_tenant;
  for (const Write& write : writes) {
    if (is_valid_key(ObjectKind::value, write.key) &&
        std::exchange(previous_tenant, write.key.tenant) != write.key.tenant)
      tenants.push_back(get_tenant_id(layout_, write.key.tenant));
  }
  quota_.load_accounts(std::move(tenants));
}

std::size_t SessionWriter::put_group(std::span<Write> writes, BatchState& batch) {
  quota_.begin_writes();
  std::size_t max_count =
      std::min(writes.size(), port_.is_direct() ? kDirectGroupSize : kMaxGroupSize);
  std::uint64_t max_bytes = kMaxGroupBytes;
  const bool sends_messages = writes.size() > 1 && is_message_batch(port_, sections_);
  std::optional<ByteReservation> reservation;
  if (sends_messages) {
    reservation.emplace(byte_budget_, reserved_bytes_,
                        find_message_group(writes, kMaxMessageGroupBytes).bytes,
                        runtime_.get_time());
    max_bytes = std::max(max_bytes, reservation->get_bytes());
    max_count = find_message_group(writes, max_bytes).write_count;
    load_accounts(writes.first(max_count));
  }
  grow_to(publishes_, max_count);
  KeyHasher hasher(layout_, ObjectKind::value);
  std::size_t write_count = 0;
  std::size_t publish_count = 0;
  for (std::uint64_t total_bytes = 0; write_count < max_count && total_bytes < max_bytes;) {
    Write& write = writes[write_count];
    if (must_begin_group(write) && write_count != 0) break;
    ++write_count;
    if (write.kind != Write::Kind::put) [[unlikely]] {
      write.result = make_error(ErrorCode::invalid_argument,
                                "only an atomic publish accepts a write that is no put");
      continue;
    }
    if (!is_valid_write(layout_, ObjectKind::value, write.key, write.value.size(), write.expiry))
        [[unlikely]] {
      write.result = make_write_error(layout_, ObjectKind::value, write.key, write.value.size());
      continue;
    }
    Publish& publish = publishes_[publish_count++];
    prepare_value(publish, write.key, hasher, write.value, write.expected, write.expiry);
    publish.write = &write;
    total_bytes += write.value.size();
  }

  std::span<Publish> remaining = remove_conflicts({publishes_.data(), publish_count});
  for (const Publish& publish : remaining) port_.prefetch_lines(publish.commit.probe.buckets.lines);
  // An uncommitted object keeps its segment from being cleaned, so only an allocation that follows
  // none may wait for space.
  while (!remaining.empty()) {
    const PublishRun run = objects_.find_run(remaining);
    std::size_t count = run.publishes.size();
    const bool defers_runs = sends_messages && count < remaining.size();
    if (defers_runs) objects_.get_appender().begin_bulk_deferral(kMaxMessageGroupBytes);
    const Status status = append_first_run(run, batch);
    if (status) count += append_further_runs(remaining.subspan(count), batch);
    if (defers_runs) send_deferred_runs();
    if (status) {
      commit_group(remaining.first(count), batch.wait_duration);
    } else {
      quota_.end_writes();
      for (const Publish& publish : run.publishes)
        publish.write->result = tl::unexpected(status.error());
    }
    remaining = remaining.subspan(count);
  }
  return write_count;
}

// The sealing waits for this round trip inside a read section.
void SessionWriter::send_deferred_runs() {
  const TimePoint start_time = runtime_.get_time();
  if (const std::size_t sent_bytes = objects_.get_appender().end_bulk_deferral(); sent_bytes != 0)
    byte_budget_.record_section(sent_bytes, start_time, runtime_.get_time());
}

std::span<Publish> SessionWriter::remove_conflicts(std::span<Publish> publishes) {
  if (!committer_.check_conditions(publishes)) return publishes;
  const Error error = get_commit_status(Outcome::conflict).error();
  const auto is_refused = [](const Publish& publish) {
    return publish.commit.outcome == Outcome::conflict;
  };
  for (const Publish& publish : publishes) {
    if (is_refused(publish)) publish.write->result = tl::unexpected(error);
  }
  return publishes.first(publishes.size() - std::ranges::remove_if(publishes, is_refused).size());
}

Status SessionWriter::append_first_run(const PublishRun& run, BatchState& batch) {
  const TenantId tenant = run.publishes[0].account->tenant;
  if (const auto refusal = batch.quota_refusals.find(tenant);
      refusal != batch.quota_refusals.end() && run.bytes >= refusal->second.bytes)
    return tl::unexpected(refusal->second.error);
  if (Status status = charge_quota(run, batch.may_wait, batch.wait_duration); !status) {
    batch.quota_refusals.insert_or_assign(tenant,
                                          BatchState::QuotaRefusal{run.bytes, status.error()});
    return status;
  }
  if (RACKPOOL_MUTANT(restart_batch_timeout)) batch.wait_duration = {};
  Status status = objects_.append_values(run, batch.may_wait, batch.wait_duration);
  batch.may_wait &= status.has_value();
  return status;
}

std::size_t SessionWriter::append_further_runs(std::span<Publish> publishes,
                                               const BatchState& batch) {
  std::size_t count = 0;
  for (Duration wait_duration{}; count < publishes.size();) {
    const PublishRun run = objects_.find_run(publishes.subspan(count));
    TenantAccount& account = *run.publishes[0].account;
    if (batch.quota_refusals.contains(account.tenant) ||
        !quota_.admit_blocks(account, {run.bytes, run.max_block_bytes, false}, wait_duration) ||
        !objects_.append_values(run, /*may_wait=*/false, wait_duration))
      break;
    count += run.publishes.size();
  }
  return count;
}

// The writes that the shared attempt leaves undecided are committed one at a time, in order.
void SessionWriter::commit_group(std::span<Publish> publishes, Duration& wait_duration) {
  const SectionStack::PacedCall call(sections_);
  const bool is_ordered = std::ranges::any_of(
      publishes, [](const Publish& publish) { return publish.write->follows_previous; });
  if (!is_ordered) committer_.attempt_first_writes(publishes);
  std::size_t window_size = publishes.size();
  for (Publish& publish : publishes) {
    if (is_ordered && publish.commit.outcome == Outcome::retry) {
      // Under contention, an attempt loads few keys in vain.
      const std::span remaining(&publish, std::to_address(publishes.end()));
      const std::size_t count = std::min({window_size, remaining.size(), kMaxGroupSize});
      window_size = 2 * committer_.attempt_in_order(remaining.first(count)) + kMinWindowSize;
    }
    complete_value(publish, wait_duration);
    Result<Version>& result = publish.write->result;
    if (!result) result.emplace();
    *result = publish.header.get_version(layout_);
    if (publish.commit.outcome == Outcome::committed) continue;
    if (const Status status = get_commit_status(publish.commit.outcome); !status)
      result = tl::unexpected(status.error());
  }
  end_commits();
}

Status SessionWriter::put_atomic(std::span<Write> writes) {
  port_.register_thread();
  if (writes.empty()) return check_attached(port_);
  quota_.begin_writes();
  Status status = prepare_atomic(writes).and_then(
      [&] { return publish_atomic({publishes_.data(), writes.size()}); });
  quota_.end_writes();
  if (!status) {
    for (Write& write : writes) write.result = tl::unexpected(status.error());
    return status;
  }
  boost::container::static_vector<Key, kMaxAtomicWriteCount> tombstone_keys;
  for (const Publish& publish : std::span(publishes_).first(writes.size())) {
    Write& write = *publish.write;
    write.result = write.kind == Write::Kind::put     ? publish.header.get_version(layout_)
                   : write.kind == Write::Kind::check ? write.expected.value_or(kAbsent)
                                                      : kAbsent;
    if (needs_tombstone(write)) tombstone_keys.push_back(write.key);
  }
  // After a failure, a read, a scan or the sweep for expired values erases them.
  std::ignore = erase_expired_values({tombstone_keys.data(), tombstone_keys.size()});
  return {};
}

Status SessionWriter::prepare_atomic(std::span<Write> writes) {
  RACKPOOL_TRY(check_writable(port_));
  if (writes.size() > kMaxAtomicWriteCount) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the atomic publish has ", writes.size(),
                                  " writes, but the limit is ", kMaxAtomicWriteCount));
  }
  grow_to(publishes_, writes.size());
  KeyHasher hasher(layout_, ObjectKind::value);
  // The publishes without an object come last.
  std::size_t object_index = 0;
  auto check_index = static_cast<std::size_t>(std::ranges::count_if(writes, needs_object));
  std::array<const Probe*, kMaxAtomicWriteCount> probes;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    Write& write = writes[index];
    const Bytes value = write.kind == Write::Kind::put ? write.value : Bytes();
    const ExpiryTime expiry = write.kind == Write::Kind::put ? write.expiry : PoolClock::kPastTime;
    if (!is_valid_write(layout_, ObjectKind::value, write.key, value.size(), expiry))
      return make_write_error(layout_, ObjectKind::value, write.key, value.size());
    if (write.kind == Write::Kind::check && !write.expected) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("write ", index, " is a check without an expected version"));
    }
    Publish& publish = publishes_[needs_object(write) ? object_index++ : check_index++];
    prepare_value(publish, write.key, hasher, value, write.expected, expiry);
    publish.write = &write;
    if (!needs_object(write)) publish.commit.object = {};
    publish.commit.is_tombstone = needs_tombstone(write);
    probes[index] = &publish.commit.probe;
    for (std::size_t other_index = 0; other_index < index; ++other_index) {
      if (!publish.commit.probe.has_same_key(*probes[other_index])) continue;
      return make_error(ErrorCode::invalid_argument,
                        concatenate("writes ", other_index, " and ", index,
                                    " of the atomic publish have the same key"));
    }
    // No other write may be ordered between the transaction's keys.
    publish.header.is_unconditional = 0;
    publish.header.is_atomic = 1;
  }
  return {};
}

// Each tenant's blocks are charged at once, so that two publishes cannot each hold half of a quota.
Status SessionWriter::charge_atomic(std::span<Publish> publishes, Duration& wait_duration) {
  boost::container::static_vector<PublishRun, kMaxAtomicWriteCount> totals;
  for (Publish& publish : publishes) {
    auto total = std::ranges::find(totals, publish.account,
                                   [](const PublishRun& run) { return run.publishes[0].account; });
    if (total == totals.end()) total = totals.insert(total, {.publishes = {&publish, 1}});
    const std::uint64_t block_bytes = publish.commit.object.get_block_bytes();
    total->bytes += block_bytes;
    total->max_block_bytes = std::max(total->max_block_bytes, block_bytes);
  }
  // A charge stays pending while the next one waits, so all nodes must use the same order.
  std::ranges::sort(totals, {},
                    [](const PublishRun& run) { return run.publishes[0].account->tenant; });
  for (const PublishRun& total : totals)
    RACKPOOL_TRY(charge_quota(total, !sections_.is_open(), wait_duration));
  return {};
}

Status SessionWriter::publish_atomic(std::span<Publish> publishes) {
  if (committer_.check_conditions(publishes))
    return get_atomic_status(publishes, Outcome::conflict);
  Duration wait_duration{};
  const std::span objects(publishes.begin(),
                          std::ranges::find_if(publishes, [](const Publish& publish) {
                            return publish.commit.object.is_empty();
                          }));
  RACKPOOL_TRY(charge_atomic(objects, wait_duration));
  if (objects.empty()) objects_.begin_commit();
  Status status;
  std::size_t appended_count = 0;
  while (status && appended_count < objects.size()) {
    const PublishRun run = objects_.find_run(objects.subspan(appended_count));
    status = objects_.append_values(run, !sections_.is_open(), wait_duration);
    if (status) appended_count += run.publishes.size();
  }
  const Outcome outcome = status ? commit_atomic(publishes, wait_duration) : Outcome::retry;
  for (const Publish& publish : publishes.first(appended_count)) {
    if (outcome == Outcome::committed) {
      quota_.record_commit(*publish.account, publish.commit.object, publish.commit.unlinked);
    } else {
      objects_.discard_object(publish.commit, outcome);
    }
  }
  end_commits();
  RACKPOOL_TRY(status);
  if (outcome == Outcome::retry && port_.is_attached())
    return RetryLimit::make_timeout_error(committer_.get_transaction_timeout());
  return get_atomic_status(publishes, outcome);
}

Outcome SessionWriter::commit_atomic(std::span<Publish> publishes, Duration& wait_duration) {
  for (bool has_confirmed_inserts = false;;) {
    const Outcome outcome = committer_.commit_transaction(publishes);
    const bool needs_confirmation =
        outcome == Outcome::over_quota && !std::exchange(has_confirmed_inserts, true);
    if (outcome != Outcome::expired && !needs_confirmation) return outcome;
    for (Publish& publish : publishes) {
      Commit& commit = publish.commit;
      if (needs_confirmation && !commit.may_insert)
        commit.may_insert = confirm_insert(publish, wait_duration);
      if (commit.outcome == Outcome::expired &&
          erase_expired_version(commit.probe, *publish.account) == Outcome::retry)
        return Outcome::retry;
    }
  }
}

Status SessionWriter::get_atomic_status(std::span<const Publish> publishes, Outcome outcome) {
  // Only the key of a check can be missing.
  Status status = get_commit_status(outcome == Outcome::not_found ? Outcome::conflict : outcome);
  if (has_error(status, ErrorCode::conflict)) {
    const auto failed = std::ranges::find(
        publishes, outcome, [](const Publish& publish) { return publish.commit.outcome; });
    const Write* const first_write =
        std::ranges::min_element(publishes, {}, &Publish::write)->write;
    status.error().message = concatenate("the key of write ", failed->write - first_write,
                                         " does not have the expected version");
  }
  return status;
}

Status SessionWriter::get_commit_status(Outcome outcome) {
  if (outcome == Outcome::committed) [[likely]] {
    return {};
  }
  if (outcome == Outcome::unknown) {
    RACKPOOL_EVENT(outcome_unknown_reported);
    return make_error(ErrorCode::outcome_unknown, make_fenced_error(port_).value().message +
                                                      "; the write took effect once or never");
  }
  // Every outcome follows a load of the key's buckets.
  if (!RACKPOOL_MUTANT(skip_write_attachment_check) && !port_.confirm_round_trips())
    return make_fenced_error(port_);
  switch (outcome) {
    case Outcome::superseded:
      return {};
    case Outcome::retry:
      return RetryLimit::make_timeout_error(RetryLimit::get_timeout(layout_));
    case Outcome::conflict:
      return make_error(ErrorCode::conflict);
    case Outcome::corrupt:
      return make_error(ErrorCode::corrupt,
                        "the key's current version is damaged; overwrite it without a condition");
    case Outcome::missing_clock:
      return PoolClock::make_missing_clock_error();
    case Outcome::lost:
      return make_loss_error(port_);
    case Outcome::not_found:
      return make_error(ErrorCode::not_found);
    case Outcome::index_full:
      counters_.refused_count.fetch_add(1, std::memory_order_relaxed);
      return make_error(
          ErrorCode::full,
          concatenate("the index is full: there is no free slot for the key (index_capacity is ",
                      layout_.levels->get_capacity(), ")"));
    case Outcome::over_quota:
      counters_.refused_count.fetch_add(1, std::memory_order_relaxed);
      if (const std::int64_t key_count = quota_.get_own_max_key_count(); key_count != 0) {
        return make_error(
            ErrorCode::full,
            concatenate("the index is full for this tenant, whose quota is ", key_count, " keys"));
      }
      return make_error(ErrorCode::full,
                        concatenate("the index is full for this tenant, whose quota is ",
                                    layout_.parameters.tenant_quota_percent, "% or ",
                                    compute_max_key_count(layout_), " keys"));
    default:
      return make_fenced_error(port_);
  }
}

}  // namespace rackpool
