#include "qualification/torture/load/value_operations.h"

#include <thread>

#include "core/base/errors.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kHotKeyCount = 16;
constexpr std::size_t kMaxSmallValueBytes = 512;
constexpr std::size_t kMaxBatchSize = 24;

}  // namespace

void ValueOperations::run_get() {
  const std::size_t output_bytes = random_.draw_one_in(4)
                                       ? workload_.max_value_bytes
                                       : random_.draw_between(kMinValueBytes, 1024);
  std::optional<SeenValue> seen;
  session_.read_value(draw_key(), output_bytes, seen);
  if (seen && !earlier_value_) earlier_value_ = seen;
}

void ValueOperations::run_batch() {
  std::vector<std::uint32_t> keys(random_.draw_between(1, kMaxBatchSize));
  for (std::uint32_t& key : keys) key = draw_key();
  read_batch(keys);
}

ValueOperations::SeenValues ValueOperations::read_batch(std::span<const std::uint32_t> keys,
                                                        std::size_t stride) {
  const std::size_t count = keys.size();
  const std::size_t output_bytes = random_.draw_between(kMinValueBytes, 2048);
  const MutableBytes outputs = session_.prepare_output(count * output_bytes);
  std::vector<KeyName> names(count);
  std::vector<Lookup> lookups(count * stride, {{"torture", "absent"}});
  std::vector<Record> calls(count, session_.begin_call(RecordKind::read));
  for (std::size_t i = 0; i < count; ++i) {
    calls[i].subject = keys[i];
    names[i] = KeyName(calls[i].subject);
    lookups[i * stride] = {names[i].get_key(), outputs.subspan(i * output_bytes, output_bytes)};
  }
  const Timestamp start = get_timestamp();
  const Status status = stride > 1 || random_.draw_one_in(2)
                            ? session_.get_session().get_batch(lookups)
                            : session_.get_session().begin_read().get_batch(lookups);
  const Timestamp end = get_timestamp();
  SeenValues values;
  for (std::size_t i = 0; i < count; ++i) {
    Lookup& lookup = lookups[i * stride];
    calls[i].start = start;
    calls[i].end = end;
    if (!status) lookup.result = tl::unexpected(status.error());
    const auto seen = session_.complete_read(calls[i], lookup.result, lookup.output);
    if (calls[i].outcome <= Outcome::not_found) values.push_back(seen);
  }
  session_.append_records(calls);
  return values;
}

void ValueOperations::run_section() {
  const std::uint32_t key = draw_key();
  const KeyName name(key);
  std::vector<Record> calls{session_.begin_call(RecordKind::read, key)};
  {
    ReadSection section = session_.get_session().begin_read();
    const Result<ObjectView> view = section.find(name.get_key());
    calls[0].end = get_timestamp();
    const MutableBytes output = session_.prepare_output(view ? kMinValueBytes : 0);
    const auto load_header = [&]() -> Result<ValueInfo> {
      if (!view) return tl::unexpected(view.error());
      const Status status = view->load(0, output);
      // The version is decided by `find`, but a failure is only known to precede its own report.
      if (!status) calls[0].end = get_timestamp();
      RACKPOOL_TRY(status);
      return ValueInfo{view->get_size(), view->get_version()};
    };
    if (const auto seen = session_.complete_read(calls[0], load_header(), output)) {
      // The end of the inner section must not end the protection of the outer one.
      const std::uint32_t inner_key = draw_key();
      const KeyName inner_name(inner_key);
      const MutableBytes inner_output = session_.prepare_output(kMaxSmallValueBytes);
      calls.push_back(session_.begin_call(RecordKind::read, inner_key));
      session_.complete_read(
          calls[1], session_.get_session().begin_read().get(inner_name.get_key(), inner_output),
          inner_output);
      // Long enough for a grace period to end, if this section were not counted.
      if (random_.draw_one_in(64)) std::this_thread::sleep_for(random_.draw_between(1ms, 100ms));
      calls.push_back(session_.begin_call(RecordKind::view_load, key));
      verify_view(*view, seen->header, calls[2]);
    }
  }
  session_.append_records(calls);
}

void ValueOperations::verify_view(const ObjectView& view, const ValueHeader& header, Record& call) {
  const std::size_t offset = random_.draw_between(kMinValueBytes, header.size);
  const MutableBytes output = session_.prepare_output(header.size - offset);
  call.value = header.id;
  call.expected = static_cast<std::uint64_t>(header.writer);
  session_.complete_call(call, view.load(offset, output));
  if (call.outcome == Outcome::ok && !is_value_range(header, offset, output)) {
    call.outcome = Outcome::wrong_bytes;
  } else if (call.outcome == Outcome::fenced && !is_filled_with(output, std::byte{0})) {
    call.outcome = Outcome::output_not_zeroed;
  }
}

void ValueOperations::run_put() {
  const std::uint32_t key = draw_key();
  session_.put_value(key, draw_size(key));
}

void ValueOperations::run_draft() {
  const std::uint32_t key = draw_key();
  const KeyName name(key);
  ValueHeader header = session_.make_header(key, draw_size(key));
  if (random_.draw_one_in(2))
    header.stored_bytes = random_.draw_between(kMinValueBytes, header.size);
  const Bytes value = session_.make_value(header);
  const std::size_t split = random_.draw_below(value.size());

  Record call = session_.begin_call(RecordKind::put, key);
  call.value = header.id;
  Result<Draft> draft = session_.get_session().allocate(name.get_key(), header.size);
  Status status = draft ? draft->store(split, value.subspan(split)) : tl::unexpected(draft.error());
  if (random_.draw_one_in(32)) std::this_thread::sleep_for(random_.draw_between(0ms, 20ms));
  if (status) status = draft->store(0, value.first(split));
  if (!status) {
    session_.record_call(call, status);
    return;
  }
  // A read of an abandoned draft finds no write in the history.
  if (random_.draw_one_in(4)) return;

  call.start = get_timestamp();
  session_.record_invocation(call);
  const Result<Version> version = session_.get_session().publish(std::move(*draft));
  if (version) call.version = digest_version(*version);
  session_.record_call(call, version);
}

void ValueOperations::run_conditional_write() {
  const std::uint32_t key = draw_key();
  std::optional<SeenValue> seen;
  const Outcome outcome = session_.read_value(key, kMaxSmallValueBytes, seen);
  if (seen || outcome == Outcome::not_found) write_conditionally(key, seen);
}

void ValueOperations::run_late_conditional_write() {
  if (earlier_value_) write_conditionally(earlier_value_->header.key, earlier_value_);
  earlier_value_.reset();
}

void ValueOperations::run_insert() { write_conditionally(draw_key(), std::nullopt); }

void ValueOperations::run_erase() { session_.erase_value(draw_key()); }

void ValueOperations::write_conditionally(std::uint32_t key,
                                          const std::optional<SeenValue>& expected) {
  if (expected && random_.draw_one_in(4)) {
    session_.erase_value(key, expected);
    return;
  }
  const KeyName name(key);
  const ValueHeader header = session_.make_header(key, draw_size(key));
  const Bytes value = session_.make_value(header);
  Record call = session_.begin_call(expected ? RecordKind::replace : RecordKind::insert, key);
  call.value = header.id;
  call.expected = expected ? expected->header.id : 0;
  session_.record_invocation(call);
  const Result<Version> version =
      session_.get_session().put(name.get_key(), value, expected ? expected->version : kAbsent);
  if (version) call.version = digest_version(*version);
  session_.record_call(call, version);
}

void ValueOperations::run_multiple_writes() {
  std::vector<std::uint32_t> keys;
  for (std::size_t count = random_.draw_between(2, 8); count > 0; --count) {
    if (const std::uint32_t key = draw_key(); std::ranges::count(keys, key) == 0)
      keys.push_back(key);
  }
  std::vector<PlannedWrite> writes = plan_writes(keys);
  if (random_.draw_one_in(2)) session_.read_value(keys[0], kMaxSmallValueBytes, writes[0].expected);
  writes[0].is_conditional = writes[0].expected.has_value();
  write_batch(writes, /*is_atomic=*/random_.draw_one_in(2));
}

std::vector<ValueOperations::PlannedWrite> ValueOperations::plan_writes(
    std::span<const std::uint32_t> keys) {
  std::vector<PlannedWrite> writes;
  for (const std::uint32_t key : keys) writes.push_back({key, draw_size(key)});
  return writes;
}

bool ValueOperations::write_batch(std::span<PlannedWrite> plans, bool is_atomic) {
  std::vector<KeyName> names(plans.size());
  std::vector<ValueHeader> headers(plans.size());
  std::vector<std::vector<std::byte>> values(plans.size());
  std::vector<Write> writes(plans.size());
  std::vector<Record> calls(plans.size(), session_.begin_call(RecordKind::put));
  for (std::size_t i = 0; i < plans.size(); ++i) {
    const auto& [key, size, is_conditional, expected] = plans[i];
    names[i] = KeyName(key);
    headers[i] = session_.make_header(key, size);
    headers[i].id = headers[0].id;
    values[i].resize(size);
    fill_value(headers[i], values[i]);
    writes[i] = {names[i].get_key(), values[i]};
    calls[i].subject = key;
    calls[i].value = headers[i].id;
    if (!is_conditional) continue;
    writes[i].expected = expected ? expected->version : kAbsent;
    calls[i].kind = expected ? RecordKind::replace : RecordKind::insert;
    calls[i].expected = expected ? expected->header.id : 0;
  }
  for (const Record& call : calls) session_.record_invocation(call);
  Session& session = session_.get_session();
  const Status status = is_atomic ? session.put_atomic(writes) : session.put_batch(writes);
  // Of several conditions, any may be the one that fails.
  const bool has_one_condition = std::ranges::count_if(plans, &PlannedWrite::is_conditional) == 1;
  for (std::size_t i = 0; i < plans.size(); ++i) {
    Record& call = calls[i];
    if (is_atomic && !status) writes[i].result = tl::unexpected(status.error());
    session_.complete_call(call, writes[i].result);
    if (writes[i].result) {
      call.version = digest_version(*writes[i].result);
      plans[i].expected = {headers[i], *writes[i].result};
    }
    const bool has_failed_condition =
        call.outcome == Outcome::conflict || call.outcome == Outcome::corrupt;
    if (is_atomic && (call.outcome == Outcome::timeout ||
                      (has_failed_condition && !(has_one_condition && plans[i].is_conditional)))) {
      call.outcome = Outcome::aborted;
    }
  }
  session_.append_records(calls);
  return status.has_value();
}

// Half of the calls race on a few keys; the others leave values in place across several faults.
std::uint32_t ValueOperations::draw_key() {
  const std::uint32_t key_count = workload_.load.key_count;
  return random_.draw_one_in(2) ? random_.draw_log_uniform(std::min(kHotKeyCount, key_count))
                                : random_.draw_below(key_count);
}

std::size_t ValueOperations::draw_size(std::uint32_t key) {
  const std::uint64_t percentile = random_.draw_below(key < kHotKeyCount ? 85 : 100);
  std::size_t max_bytes = workload_.max_value_bytes;
  if (percentile < 97) max_bytes = std::min<std::size_t>(max_bytes, 8192);
  if (percentile < 80) max_bytes = kMaxSmallValueBytes;
  return random_.draw_between(kMinValueBytes, max_bytes);
}

}  // namespace rackpool::torture
