#include "tools/torture/load/value_operations.h"

#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "core/base/errors.h"
#include "tools/torture/checks/report.h"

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

std::vector<Record> ValueOperations::read_batch(std::span<const std::uint32_t> keys) {
  const std::size_t count = keys.size();
  const std::size_t output_bytes = random_.draw_between(kMinValueBytes, 2048);
  const MutableBytes outputs = session_.prepare_output(count * output_bytes);
  std::vector<KeyName> names(count);
  std::vector<Lookup> lookups(count);
  std::vector<Record> calls(count, session_.begin_call(RecordKind::read));
  for (std::size_t i = 0; i < count; ++i) {
    calls[i].subject = keys[i];
    names[i] = KeyName(calls[i].subject);
    lookups[i] = {names[i].get_key(), outputs.subspan(i * output_bytes, output_bytes)};
  }
  const Timestamp start = get_timestamp();
  const Status status = random_.draw_one_in(2)
                            ? session_.get_session().get_batch(lookups)
                            : session_.get_session().begin_read().get_batch(lookups);
  const Timestamp end = get_timestamp();
  for (std::size_t i = 0; i < count; ++i) {
    calls[i].start = start;
    calls[i].end = end;
    if (!status) lookups[i].result = tl::unexpected(status.error());
    session_.complete_read(calls[i], lookups[i].result, lookups[i].output);
  }
  session_.append_records(calls);
  return calls;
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
  std::optional<SeenValue> seen;
  if (random_.draw_one_in(2)) session_.read_value(keys[0], kMaxSmallValueBytes, seen);
  write_batch(keys, /*is_atomic=*/random_.draw_one_in(2), seen);
}

void ValueOperations::run_group_write() { write_batch(draw_group(), /*is_atomic=*/true, {}); }

void ValueOperations::run_group_read() {
  std::vector<Record> reads = read_batch(draw_group());
  std::erase_if(reads, [](const Record& read) { return read.outcome > Outcome::not_found; });
  if (reads.empty()) return;
  Record audit = session_.begin_call(RecordKind::audit);
  audit.end = audit.start;
  audit.value = 1;
  audit.variant = static_cast<std::uint8_t>(Check::atomicity);
  if (std::ranges::count(reads, reads[0].value, &Record::value) != std::ssize(reads)) {
    audit.outcome = Outcome::wrong_bytes;
    for (const Record& read : reads) fmt::print(stderr, "torn group: {}\n", describe_record(read));
  }
  session_.append_records({&audit, 1});
}

void ValueOperations::write_batch(std::span<const std::uint32_t> keys, bool is_atomic,
                                  const std::optional<SeenValue>& first_expected) {
  const std::vector<KeyName> names(keys.begin(), keys.end());
  std::vector<std::vector<std::byte>> values(keys.size());
  std::vector<Write> writes(keys.size());
  std::vector<Record> calls(keys.size(), session_.begin_call(RecordKind::put));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    ValueHeader header = session_.make_header(keys[i], draw_size(keys[i]));
    if (i != 0) header.id = calls[0].value;
    values[i].resize(header.size);
    fill_value(header, values[i]);
    writes[i] = {names[i].get_key(), values[i]};
    calls[i].subject = keys[i];
    calls[i].value = header.id;
  }
  if (first_expected) {
    writes[0].expected = first_expected->version;
    calls[0].kind = RecordKind::replace;
    calls[0].expected = first_expected->header.id;
  }
  for (const Record& call : calls) session_.record_invocation(call);
  Session& session = session_.get_session();
  const Status status = is_atomic ? session.put_atomic(writes) : session.put_batch(writes);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    Record& call = calls[i];
    if (is_atomic && !status) writes[i].result = tl::unexpected(status.error());
    session_.complete_call(call, writes[i].result);
    if (writes[i].result) call.version = digest_version(*writes[i].result);
    const bool has_failed_condition =
        call.outcome == Outcome::conflict || call.outcome == Outcome::corrupt;
    if (is_atomic && (call.outcome == Outcome::timeout || (has_failed_condition && i != 0))) {
      call.outcome = Outcome::aborted;
    }
  }
  session_.append_records(calls);
}

// In a random order, so that two publishes of a group meet in the middle.
std::vector<std::uint32_t> ValueOperations::draw_group() {
  std::vector<std::uint32_t> keys(kGroupSize);
  std::iota(keys.begin(), keys.end(),
            workload_.load.key_count + random_.draw_skewed(kGroupCount) * kGroupSize);
  std::rotate(keys.begin(), keys.begin() + random_.draw_below(kGroupSize), keys.end());
  return keys;
}

// Half of the calls race on a few keys; the others leave values in place across several faults.
std::uint32_t ValueOperations::draw_key() {
  const std::uint32_t key_count = workload_.load.key_count;
  return random_.draw_one_in(2) ? random_.draw_skewed(std::min(kHotKeyCount, key_count))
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
