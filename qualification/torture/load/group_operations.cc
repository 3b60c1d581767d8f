// The calls of ValueOperations that check whether atomic publishes are seen whole.
#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/scan_amender.h"
#include "qualification/torture/load/value_operations.h"

namespace rackpool::torture {
namespace {

// Every other value of a token group has kMinValueBytes.
constexpr std::size_t kTokenBytes = kMinValueBytes + 8;

bool is_token_group(std::uint32_t group) { return group % 2 == 0; }

bool is_token(const std::optional<SeenValue>& value) {
  return value && value->header.size == kTokenBytes;
}

}  // namespace

void ValueOperations::run_group_write() {
  const std::uint32_t group = random_.draw_log_uniform(kGroupCount);
  const std::vector<std::uint32_t> keys = draw_group_keys(group);
  std::vector<PlannedWrite> writes = plan_writes(keys);
  if (!is_token_group(group)) {
    write_batch(writes, /*is_atomic=*/true);
    return;
  }
  const SeenValues values = read_batch(keys);
  if (values.size() != keys.size()) return;
  check_group(Check::atomicity, group, values);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    writes[i] = {keys[i], i == 0 ? kTokenBytes : kMinValueBytes, /*is_conditional=*/true,
                 values[i]};
  }
  // The first token is published on the condition that no key has one.
  if (const auto source = std::ranges::find_if(values, is_token); source != values.end()) {
    if (source == values.begin()) return;
    writes = {writes[0], writes[source - values.begin()]};
  }
  if (!write_batch(writes, /*is_atomic=*/true)) return;
  if (random_.draw_one_in(2)) {
    session_.erase_value(writes.back().key, writes.back().expected);
    writes.pop_back();
  }
  write_batch(writes, /*is_atomic=*/false);
}

void ValueOperations::run_group_read() {
  // An export reads the whole index, which a bulk load makes too large for a call.
  if (!workload_.load.has_bulk_load() && get_timestamp() >= next_export_time_) {
    next_export_time_ = draw_export_time();
    return run_export();
  }
  const std::uint32_t group = random_.draw_log_uniform(kGroupCount);
  const std::vector<std::uint32_t> keys = draw_group_keys(group);
  // A direct port would read adjacent keys too quickly for any write to come between them.
  const bool is_direct = detail::Access::is_direct(session_.get_session());
  const std::size_t stride = is_direct && !random_.draw_one_in(4) ? 512 : 1;
  check_group(Check::atomicity, group, read_batch(keys, stride));
}

// The rack starts one or two exports a second, whatever its size and its rate of operations.
Timestamp ValueOperations::draw_export_time() {
  const std::chrono::seconds max_interval(workload_.node_count * workload_.load.threads_per_node);
  return get_timestamp() + random_.draw_between(Duration{}, max_interval).count();
}

void ValueOperations::run_export() {
  constexpr std::uint64_t kPartCount = 16;
  std::vector<std::uint32_t> keys(std::size_t{kGroupCount} * kGroupSize);
  std::iota(keys.begin(), keys.end(), workload_.load.key_count);
  const std::vector<KeyName> names(keys.begin(), keys.end());
  const auto find_key = [&](Key key) -> std::size_t {
    return std::ranges::find_if(names,
                                [&](const KeyName& name) {
                                  return name.get_key().tenant == key.tenant &&
                                         name.get_key().name == key.name;
                                }) -
           names.begin();
  };
  SeenValues values(keys.size());
  std::vector<bool> is_amended(keys.size());
  ScanAmender amender(
      session_.get_session(), "", [&](Key key, std::optional<Bytes> bytes, ExpiryTime) {
        const std::size_t index = find_key(key);
        if (index == keys.size()) return Status();
        Record read = session_.begin_call(RecordKind::read, keys[index]);
        values[index] =
            bytes ? session_.complete_read(read, ValueInfo{bytes->size()}, *bytes) : std::nullopt;
        is_amended[index] = true;
        return Status();
      });
  // The scan counts as a read of each key.
  std::vector<Record> reads(keys.size(), session_.begin_call(RecordKind::read));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    reads[i].subject = keys[i];
    reads[i].outcome = Outcome::not_found;
  }
  const auto visit_entry = [&](const ScanEntry& entry) {
    const std::size_t index = find_key(entry.key);
    if (index == keys.size()) return true;
    const auto seen = session_.complete_read(reads[index], entry.info, entry.value);
    if (!is_amended[index]) values[index] = seen;
    return true;
  };
  // The amender's read section, which each poll advances, must not get a slow node fenced.
  auto is_step_fast = [this, step_time = get_timestamp()]() mutable {
    const Timestamp now = get_timestamp();
    return now - std::exchange(step_time, now) < workload_.lease_duration_ns / 20;
  };
  if (!amender.start()) return;
  // A value that a wild store has damaged can outlast the run, and every scan then reports it.
  bool has_damage = false;
  for (std::uint64_t part = 0; part < kPartCount; ++part) {
    const ScanOptions options{.reads_values = true, .part_index = part, .part_count = kPartCount};
    // The scan of a small index would otherwise overlap no atomic publish.
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (!is_step_fast()) return;
    Record scan = session_.begin_call(RecordKind::audit);
    const Status status = session_.get_session().scan(options, visit_entry);
    if (!status && !has_error(status, ErrorCode::corrupt)) return;
    if (!status) {
      has_damage = true;
      scan.end = get_timestamp();
      scan.variant = static_cast<std::uint8_t>(Check::damage_containment);
      scan.outcome = Outcome::corrupt;
      session_.append_records({&scan, 1});
    }
    if (!amender.poll()) return;
  }
  if (!amender.finish()) return;
  const auto may_be_damaged = [&](const Record& read) {
    return has_damage && read.outcome == Outcome::not_found;
  };
  std::array<SeenValues, kGroupCount> groups;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    reads[i].end = get_timestamp();
    reads[i].variant = may_be_damaged(reads[i]) ? 1 : 0;
    if (is_amended[i] || !may_be_damaged(reads[i])) groups[i / kGroupSize].push_back(values[i]);
  }
  session_.append_records(reads);
  for (std::uint32_t group = 0; group < kGroupCount; ++group)
    check_group(Check::export_atomicity, group, groups[group]);
}

void ValueOperations::check_group(Check check, std::uint32_t group, const SeenValues& values) {
  if (values.empty()) return;
  const auto get_id = [](const std::optional<SeenValue>& value) {
    return value ? value->header.id : 0;
  };
  bool is_whole = std::ranges::count(values, get_id(values[0]), get_id) == std::ssize(values);
  if (is_token_group(group)) {
    const auto token_count = std::ranges::count_if(values, is_token);
    const bool expects_token = has_seen_token_[group] && values.size() == kGroupSize;
    is_whole = token_count == 1 || (token_count == 0 && !expects_token);
    has_seen_token_[group] |= token_count != 0;
  }
  if (!is_whole) {
    for (const auto& value : values)
      fmt::print(stderr, "torn group {}: value {:x}\n", group, get_id(value));
  }
  record_audit(check, is_whole ? Outcome::ok : Outcome::wrong_bytes);
}

void ValueOperations::record_audit(Check check, Outcome outcome) {
  Record audit = session_.begin_call(RecordKind::audit);
  audit.end = audit.start;
  audit.value = 1;
  audit.variant = static_cast<std::uint8_t>(check);
  audit.outcome = outcome;
  session_.append_records({&audit, 1});
}

// In a random order, so that two publishes of a group meet in the middle.
std::vector<std::uint32_t> ValueOperations::draw_group_keys(std::uint32_t group) {
  std::vector<std::uint32_t> keys(kGroupSize);
  std::iota(keys.begin(), keys.end(), workload_.load.key_count + group * kGroupSize);
  std::rotate(keys.begin(), keys.begin() + random_.draw_below(kGroupSize), keys.end());
  return keys;
}

}  // namespace rackpool::torture
