// The client's calls that write several keys.
#include <numeric>

#include "simulator/checkers/value_pattern.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {

struct Client::WriteSet {
  Call call;
  std::vector<std::vector<std::byte>> values;
  std::vector<Write> writes;
  std::vector<ValueChecker::PendingWrite> pending_writes;
};

Client::WriteSet Client::begin_writes(const char* name, std::span<const KeyIndex> keys,
                                      std::size_t size, int condition_percent) {
  WriteSet set{begin_call(name)};
  for (const KeyIndex key : keys) {
    const ValueId value = world_.values.create_value(key, {size});
    world_.values.fill_value(value, 0, set.values.emplace_back(size));
    std::optional<Version> expected;
    if (random_.draw_percent(condition_percent)) expected = seen_versions_[key];
    set.writes.push_back({world_.values.get_key(key), set.values.back(), expected});
    set.pending_writes.push_back(world_.values.begin_write(set.call, key, value, expected));
  }
  return set;
}

void Client::put_batch(std::span<const KeyIndex> keys, std::size_t size) {
  WriteSet set = begin_writes("put_batch", keys, size, 25);
  note_result(session_->put_batch(set.writes));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Result<Version>& result = set.writes[index].result;
    world_.values.finish_publish(set.call, set.pending_writes[index], result);
    if (result) seen_versions_[keys[index]] = *result;
  }
}

void Client::put_atomic(std::span<const KeyIndex> keys, std::size_t size, int condition_percent) {
  WriteSet set = begin_writes("put_atomic", keys, size, condition_percent);
  const Status status = session_->put_atomic(set.writes);
  world_.fences.check_result(set.call, status,
                             {ErrorCode::outcome_unknown, ErrorCode::conflict, ErrorCode::full,
                              ErrorCode::corrupt, ErrorCode::timeout});
  note_result(status);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    // Any other failure says nothing about this key.
    if (status || has_error(status, ErrorCode::outcome_unknown) ||
        status.error().message.find(concatenate("key of write ", index, " ")) !=
            std::string::npos) {
      world_.values.finish_publish(set.call, set.pending_writes[index], set.writes[index].result);
    } else {
      world_.values.cancel_write(set.pending_writes[index]);
    }
    if (status) seen_versions_[keys[index]] = *set.writes[index].result;
  }
}

std::array<KeyIndex, kGroupKeyCount> Client::get_group_keys() const {
  std::array<KeyIndex, kGroupKeyCount> keys;
  std::iota(keys.begin(), keys.end(), world_.configuration.workload.key_count);
  return keys;
}

void Client::publish_group() { put_atomic(get_group_keys(), kGroupValueBytes, 0); }

void Client::read_group() {
  const auto keys = get_group_keys();
  std::array<std::array<std::byte, kGroupValueBytes>, kGroupKeyCount> outputs{};
  std::vector<Lookup> lookups;
  lookups.reserve(keys.size());
  for (const KeyIndex key : keys)
    lookups.push_back({world_.values.get_key(key), outputs[key - keys[0]]});
  run_lookups(keys, lookups);

  // The values of one publish have consecutive ids, so the first one's id names it.
  std::optional<ValueId> seen_publish;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Result<ValueInfo>& result = lookups[index].result;
    if (!result && !has_error(result, ErrorCode::not_found)) continue;
    ValueId publish = kNoValue;
    if (result)
      visit_pattern_words(outputs[index], [&](ValueId value) { publish = value - index; });
    RACKPOOL_COUNT_CASE("atomicity.checked_read");
    if (std::exchange(seen_publish, publish).value_or(publish) == publish) continue;
    world_.recorder.report_violation("atomicity", "a batch saw a part of an atomic publish: key ",
                                     keys[index], " differs from the key before it");
  }
}

}  // namespace rackpool::simulation
