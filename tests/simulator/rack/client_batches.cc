// The client's calls that write several keys.
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {

struct Client::WriteSet {
  Call call;
  std::vector<std::vector<std::byte>> values;
  std::vector<Write> writes;
  std::vector<ValueChecker::PendingWrite> pending_writes;
};

Client::WriteSet Client::begin_writes(const char* name, std::span<const KeyIndex> keys,
                                      std::size_t size, int condition_percent,
                                      std::optional<std::size_t> first_size) {
  WriteSet set{begin_call(name)};
  for (const KeyIndex key : keys) {
    const std::size_t value_size = std::exchange(first_size, std::nullopt).value_or(size);
    const ValueId value = world_.values.create_value(key, {value_size});
    world_.values.fill_value(value, 0, set.values.emplace_back(value_size));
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

bool Client::put_atomic(std::span<const KeyIndex> keys, std::size_t size, int condition_percent,
                        std::optional<std::size_t> first_size) {
  WriteSet set = begin_writes("put_atomic", keys, size, condition_percent, first_size);
  Runtime& runtime = detail::Access::get_state(*session_).get_member().runtime;
  World::AtomicPublish& publish = world_.atomic_publishes.emplace_back(
      World::AtomicPublish{set.call.incarnation, &runtime, runtime.get_time()});
  const Status status = session_->put_atomic(set.writes);
  publish.end_time = runtime.get_time();
  publish.returned = world_.fences.advance_time();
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
  return status.has_value();
}

}  // namespace rackpool::simulation
