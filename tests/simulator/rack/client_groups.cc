// The client's calls that check whether atomic publishes are seen whole.
#include <numeric>

#include "core/node/scan_amender.h"
#include "simulator/checkers/value_pattern.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {
namespace {

std::optional<KeyIndex> find_key_index(const ValueChecker& values, Key key) {
  for (KeyIndex index = 0; index < values.get_key_count(); ++index) {
    if (values.get_key(index).tenant == key.tenant && values.get_key(index).name == key.name)
      return index;
  }
  return std::nullopt;
}

}  // namespace

std::array<KeyIndex, kGroupKeyCount> Client::get_group_keys() const {
  std::array<KeyIndex, kGroupKeyCount> keys;
  std::iota(keys.begin(), keys.end(), world_.configuration.workload.key_count);
  return keys;
}

void Client::publish_group() { put_atomic(get_group_keys(), kGroupValueBytes, 0); }

void Client::move_token() {
  const auto keys = get_group_keys();
  const std::optional<KeyIndex> source = read_group();
  if (!source) {
    for (const KeyIndex key : keys) seen_versions_[key] = kAbsent;
    put_atomic(keys, kGroupValueBytes, 100, kTokenBytes);
    return;
  }
  const KeyIndex target =
      keys[(*source - keys[0] + random_.draw_between(1, keys.size() - 1)) % keys.size()];
  if (!put_atomic(std::array{target, *source}, kGroupValueBytes, 100, kTokenBytes)) return;
  if (random_.draw_percent(50)) {
    erase_value(*source, seen_versions_[*source]);
  } else {
    put_value(*source, kGroupValueBytes, seen_versions_[*source]);
  }
  if (random_.draw_percent(50)) put_value(target, kTokenBytes, seen_versions_[target]);
}

std::optional<KeyIndex> Client::read_group() {
  const auto keys = get_group_keys();
  std::array<ReadValue, kGroupKeyCount> values;
  std::array<Lookup, kGroupKeyCount> lookups;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    values[index].bytes.resize(kGroupValueBytes);
    lookups[index] = {world_.values.get_key(keys[index]), values[index].bytes};
  }
  const bool had_token = world_.has_token;
  run_lookups(keys, lookups);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    values[index].result = lookups[index].result;
    seen_versions_[keys[index]] = lookups[index].result.value_or(ValueInfo{0, kAbsent}).version;
  }
  return check_group(values, had_token);
}

void Client::scan_values(bool is_amended) {
  const bool had_token = world_.has_token;
  const Call call = begin_call(is_amended ? "export" : "scan");
  std::vector<std::pair<KeyIndex, ReadValue>> entries;
  std::map<KeyIndex, ReadValue> amendments;
  const auto get_index = [&](Key key) {
    const std::optional<KeyIndex> index = find_key_index(world_.values, key);
    if (!index) world_.recorder.report_violation("values", "a scan returned an unknown key");
    return *index;
  };
  ScanAmender amender(*session_, "", [&](Key key, std::optional<Bytes> value, ExpiryTime) {
    amendments[get_index(key)] =
        value ? ReadValue{ValueInfo{value->size()}, {value->begin(), value->end()}} : ReadValue{};
    return Status();
  });
  Status status = is_amended ? amender.start() : Status();
  bool is_complete = true;
  const auto apply_status = [&](const Status& next) {
    const bool is_cancelled =
        is_amended && has_error(next, ErrorCode::unavailable) && world_.has_urgent_publish(call);
    world_.fences.check_result(
        call, next,
        {ErrorCode::corrupt, is_cancelled ? ErrorCode::unavailable : ErrorCode::corrupt});
    is_complete &= next.has_value();
    if (!has_error(next, ErrorCode::corrupt)) status = next;
  };
  ScanOptions options{.reads_values = true, .part_count = random_.draw_between(1, 4)};
  for (; status && options.part_index < options.part_count; ++options.part_index) {
    apply_status(session_->scan(options, [&](const ScanEntry& entry) {
      entries.emplace_back(get_index(entry.key),
                           ReadValue{entry.info, {entry.value.begin(), entry.value.end()}});
      return true;
    }));
    world_.scheduler.sleep_for(random_.draw_duration(world_.configuration.pool.tick_interval));
    if (is_amended && status) apply_status(amender.poll().map([](bool) {}));
  }
  if (is_amended && status) apply_status(amender.finish());
  if (!note_result(status)) return;

  std::vector<ReadValue> values(world_.values.get_key_count());
  for (const auto& [key, value] : entries) {
    world_.values.record_read(call, key, value.result, 0, value.bytes);
    values[key] = value;
  }
  if (!is_complete) return;
  for (KeyIndex key = 0; key < values.size(); ++key) {
    if (!values[key].result) world_.values.record_read(call, key, values[key].result, 0, {});
  }
  if (!is_amended) return;
  RACKPOOL_COUNT_CASE("atomicity.checked_export");
  for (const auto& [key, value] : amendments) values[key] = value;
  check_group(std::span(values).subspan(get_group_keys()[0], kGroupKeyCount), had_token);
}

std::optional<KeyIndex> Client::check_group(std::span<const ReadValue> values, bool had_token) {
  const bool has_token_group = world_.configuration.workload.has_token_group;
  std::optional<KeyIndex> token_key;
  // The values of one `publish_group` have consecutive ids, so the first one's id names it.
  std::optional<ValueId> seen_publish;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const auto& [result, bytes] = values[index];
    const KeyIndex key = get_group_keys()[index];
    if (!result && !has_error(result, ErrorCode::not_found)) {
      had_token = false;
      continue;
    }
    RACKPOOL_COUNT_CASE("atomicity.checked_read");
    ValueId publish = kNoValue;
    if (result) visit_pattern_words(bytes, [&](ValueId value) { publish = value - index; });
    const bool is_torn =
        has_token_group
            ? result && result->size == kTokenBytes && std::exchange(token_key, key).has_value()
            : std::exchange(seen_publish, publish).value_or(publish) != publish;
    if (!is_torn) continue;
    world_.recorder.report_violation("atomicity", "a call saw a part of an atomic publish: key ",
                                     key, " contradicts a key before it");
  }
  if (had_token && !token_key)
    world_.recorder.report_violation("atomicity", "a call found the token under no key");
  world_.has_token |= token_key.has_value();
  return token_key;
}

}  // namespace rackpool::simulation
