#include "simulator/rack/client.h"

#include "core/node/access.h"

namespace rackpool::simulation {

Call Client::begin_call(const char* name) {
  std::uint32_t& activity = world_.scheduler.get_current_task().activity = 0;
  for (const char letter : std::string_view(name)) activity = 31 * activity + letter;
  return world_.fences.begin_call(name, session_->get_incarnation());
}

bool Client::ensure_session(Duration timeout) {
  // A fenced session is sometimes used again, since it must fail for ever.
  if (session_ && (!is_fenced_ || random_.draw_percent(30))) return true;
  session_.reset();
  is_fenced_ = false;
  Result<Session> session = node_.open_session(timeout);
  if (!session && session.error().code != ErrorCode::unavailable) {
    world_.recorder.report_violation("error_codes", "open_session: ", session.error().describe());
  }
  if (session) session_.emplace(std::move(*session));
  return session.has_value();
}

std::pair<std::vector<std::byte>, std::size_t> Client::draw_read_range() {
  const std::size_t max_bytes = world_.configuration.workload.max_value_bytes;
  if (random_.draw_percent(75)) return {std::vector(max_bytes, kUnwrittenByte), 0};
  const std::size_t offset = random_.draw_below(max_bytes);
  return {std::vector(random_.draw_below(max_bytes), kUnwrittenByte), offset};
}

bool Client::grow_index(std::uint64_t capacity) {
  std::ignore = begin_call("grow_index");
  const Status status = session_->grow_index(capacity);
  const LevelState state = world_.get_levels().get_state();
  const bool is_expected =
      status ? world_.get_levels().get_capacity() >= capacity &&
                   (!state.is_pending || state.capacity > capacity)
             : has_error(status, ErrorCode::fenced) || has_error(status, ErrorCode::full) ||
                   (has_error(status, ErrorCode::invalid_argument) && state.capacity > capacity) ||
                   (has_error(status, ErrorCode::corrupt) && world_.configuration.has_damage());
  if (!is_expected) {
    world_.recorder.report_violation("error_codes", "grow_index(", capacity,
                                     "): ", status ? "no effect" : status.error().describe());
  }
  return note_result(status);
}

bool Client::get_value(KeyIndex key) {
  auto [output, offset] = draw_read_range();
  const Call call = begin_call("get");
  const Result<ValueInfo> result = session_->get(world_.values.get_key(key), output, offset);
  world_.values.record_read(call, key, result, offset, output);
  seen_versions_[key] = result ? result->version : kAbsent;
  return note_result(result);
}

void Client::get_batch(std::span<const KeyIndex> keys) {
  std::vector<std::vector<std::byte>> outputs;
  std::vector<Lookup> lookups;
  for (const KeyIndex key : keys) {
    auto [output, offset] = draw_read_range();
    lookups.push_back(
        {world_.values.get_key(key), outputs.emplace_back(std::move(output)), offset});
  }
  run_lookups(keys, lookups);
}

void Client::run_lookups(std::span<const KeyIndex> keys, std::span<Lookup> lookups) {
  const Call call = begin_call("get_batch");
  const Status status = session_->get_batch(lookups);
  world_.fences.check_result(call, status, {});
  note_result(status);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    Lookup& lookup = lookups[index];
    if (!status) lookup.result = tl::unexpected(status.error());
    world_.values.record_read(call, keys[index], lookup.result, lookup.offset, lookup.output);
  }
}

void Client::read_views(std::span<const KeyIndex> keys, Duration hold_duration) {
  ReadSection section = session_->begin_read();
  find_view(section, keys, hold_duration);
}

void Client::find_view(ReadSection& section, std::span<const KeyIndex> keys,
                       Duration hold_duration) {
  if (keys.empty()) return;
  const KeyIndex key = keys.front();
  const Call find_call = begin_call("find");
  const Result<ObjectView> view = section.find(world_.values.get_key(key));
  const Result<ValueInfo> info = view.map(
      [](const ObjectView& found) { return ValueInfo{found.get_size(), found.get_version()}; });
  world_.values.record_read(find_call, key, info, 0, {});
  note_result(view);

  // The wait is split around the inner section, which must not shorten the outer one's protection.
  const Duration own_duration = hold_duration / keys.size();
  const Duration first_wait = random_.draw_duration(own_duration);
  world_.scheduler.sleep_for(first_wait);
  if (random_.draw_percent(50)) {
    find_view(section, keys.subspan(1), hold_duration - own_duration);
  } else {
    read_views(keys.subspan(1), hold_duration - own_duration);
  }
  world_.scheduler.sleep_for(own_duration - first_wait);
  if (!view) return;

  const std::size_t offset = random_.draw_percent(70) ? 0 : random_.draw_between(0, info->size);
  std::vector output(info->size - offset, kUnwrittenByte);
  const Call load_call = begin_call("load");
  const Status status = view->load(offset, output);
  world_.values.check_view_load(load_call, key, *info, status, offset, output);
  note_result(status);
}

bool Client::put_value(KeyIndex key, std::size_t size, std::optional<Version> expected,
                       bool may_time_out) {
  const ValueId value = world_.values.create_value(key, {size});
  std::vector<std::byte> bytes(size);
  world_.values.fill_value(value, 0, bytes);
  const Call call = begin_call("put");
  const auto write = world_.values.begin_write(call, key, value, expected);
  const Result<Version> result = session_->put(world_.values.get_key(key), bytes, expected);
  if (has_error(result, ErrorCode::timeout) && may_time_out) {
    world_.fences.check_result(call, result, {ErrorCode::timeout});
    world_.values.cancel_write(write);
    return false;
  }
  world_.values.finish_publish(call, write, result);
  if (result) seen_versions_[key] = *result;
  return note_result(result);
}

bool Client::put_conditionally(KeyIndex key, std::size_t size) {
  if (random_.draw_percent(60)) get_value(key);
  return put_value(key, size, random_.draw_percent(15) ? kAbsent : seen_versions_[key]);
}

bool Client::store_range(Draft& draft, ValueId value, std::size_t begin, std::size_t end) {
  std::vector<std::byte> bytes(end - begin);
  world_.values.fill_value(value, begin, bytes);
  const Call call = begin_call("store");
  const Status status = draft.store(begin, bytes);
  world_.fences.check_result(call, status, {});
  return note_result(status);
}

bool Client::publish_draft(KeyIndex key, std::size_t size) {
  const Call allocate_call = begin_call("allocate");
  Result<Draft> draft = session_->allocate(world_.values.get_key(key), size);
  world_.fences.check_result(allocate_call, draft, {ErrorCode::full});
  if (!note_result(draft)) return false;

  const std::size_t gap_begin = random_.draw_between(0, size);
  const std::size_t gap_end =
      random_.draw_percent(30) ? size : random_.draw_between(gap_begin, size);
  const ValueId value = world_.values.create_value(key, {size, gap_begin, gap_end});
  if (!store_range(*draft, value, gap_end, size)) return false;
  const PoolOptions& pool = world_.configuration.pool;
  if (random_.draw_percent(10))
    world_.scheduler.sleep_for(random_.draw_duration(pool.renew_deadline));
  if (!store_range(*draft, value, 0, gap_begin) || random_.draw_percent(25)) return false;

  const Call call = begin_call("publish");
  const auto write = world_.values.begin_write(call, key, value, std::nullopt);
  const Result<Version> result = session_->publish(std::move(*draft));
  world_.values.finish_publish(call, write, result);
  return note_result(result);
}

bool Client::erase_value(KeyIndex key, std::optional<Version> expected) {
  const Call call = begin_call("erase");
  const auto write = world_.values.begin_write(call, key, kNoValue, expected);
  const Status status = session_->erase(world_.values.get_key(key), expected);
  world_.values.finish_erase(call, write, status);
  return note_result(status);
}

bool Client::repair_index() {
  const Call call = begin_call("repair");
  std::vector<ValueChecker::PendingWrite> writes;
  writes.reserve(world_.values.get_key_count());
  for (KeyIndex key = 0; key < world_.values.get_key_count(); ++key)
    writes.push_back(world_.values.begin_write(call, key, kNoValue, std::nullopt));
  const Result<std::uint64_t> erased_count = detail::Access::erase_damaged_slots(*session_);
  for (const ValueChecker::PendingWrite& write : writes)
    world_.values.finish_repair(write, erased_count.has_value());
  return note_result(erased_count);
}

bool Client::run_under_lock(std::uint32_t lock_index, Duration timeout,
                            const std::function<void()>& critical_section) {
  // Neighbouring locks differ only in their tenant.
  const std::string name = "lock-" + std::to_string(lock_index / 2);
  const Call call = begin_call("acquire_lock");
  const auto request = world_.locks.begin_acquire(call, lock_index);
  Result<Lock> lock = session_->acquire_lock({lock_index % 2 == 0 ? "a" : "b", name}, timeout);
  world_.locks.finish_acquire(call, request,
                              lock.map([](const Lock& held) { return held.get_fencing_token(); }));
  if (!note_result(lock)) return false;

  critical_section();
  if (random_.draw_percent(30)) {
    const Call check_call = begin_call("check_held");
    world_.fences.check_result(check_call, lock->check_held(), {});
  }
  world_.locks.begin_unlock(request);
  const Call unlock_call = begin_call("unlock");
  const Status status = lock->unlock();
  world_.fences.check_result(unlock_call, status, {});
  world_.locks.finish_unlock(request);
  return note_result(status);
}

}  // namespace rackpool::simulation
