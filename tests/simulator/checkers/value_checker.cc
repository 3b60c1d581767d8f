#include "simulator/checkers/value_checker.h"

#include <cstring>

#include "core/index/object_format.h"
#include "simulator/checkers/value_pattern.h"

namespace rackpool::simulation {

using Kind = Precondition::Kind;

ValueChecker::ValueChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder,
                           FenceChecker& fences)
    : scheduler_(scheduler), recorder_(recorder), fences_(fences) {
  pool.add_observer(*this);
}

KeyIndex ValueChecker::add_key(std::string tenant, std::string name) {
  keys_.push_back({.tenant = std::move(tenant), .name = std::move(name)});
  return keys_.size() - 1;
}

ValueId ValueChecker::reserve_value_id() {
  RACKPOOL_ASSERT(values_.size() <= kMaxPatternId);
  values_.emplace_back();
  is_damaged_.push_back(false);
  return values_.size() - 1;
}

ValueId ValueChecker::create_value(KeyIndex key, const ValueShape& shape) {
  const ValueId value = reserve_value_id();
  values_[value] = {key, shape};
  return value;
}

void ValueChecker::fill_value(ValueId value, std::size_t offset, MutableBytes output) const {
  fill_pattern(value, offset, output);
  const ValueShape& shape = values_[value].shape;
  const std::size_t begin = std::max(shape.gap_begin, offset);
  const std::size_t end = std::min(shape.gap_end, offset + output.size());
  if (begin < end) std::ranges::fill(output.subspan(begin - offset, end - begin), std::byte{});
}

ValueChecker::PendingWrite ValueChecker::begin_write(const Call& call, KeyIndex key, ValueId value,
                                                     std::optional<Version> expected) {
  RACKPOOL_TRACE(recorder_, call.name, " key ", key, " value ", value, " of ",
                 values_[value].shape.size, " bytes", expected ? ", conditional" : "");
  pending_values_[&scheduler_.get_current_task()].push_back({value});
  KeyHistory& history = keys_[key];
  if (value != kNoValue) history.unversioned_values.push_back(value);
  history.operations.push_back({.effect = {.invoked = call.invoked,
                                           .precondition = {expected ? Kind::equals : Kind::any},
                                           .written = value,
                                           .is_optional = true},
                                .incarnation = call.incarnation,
                                .version = expected});
  return {key, history.operations.size() - 1};
}

Kind ValueChecker::get_corrupt_precondition(KeyIndex key, LogicalTime invoked) const {
  const KeyHistory& history = keys_[key];
  return history.header_damage_time || invoked < history.repair_time ? Kind::is_damaged_or_absent
                                                                     : Kind::is_damaged;
}

void ValueChecker::finish_write(KeyIndex key, Operation& operation, const Error* error) {
  pending_values_[&scheduler_.get_current_task()].clear();
  if (error != nullptr && error->code == ErrorCode::outcome_unknown) {
    RACKPOOL_COUNT_CASE("linearizability.outcome_unknown");
    return;
  }
  operation.effect.returned = fences_.advance_time();
  operation.effect.is_optional = false;
  if (error == nullptr) return;
  operation.effect.written.reset();
  if (error->code == ErrorCode::conflict) {
    RACKPOOL_COUNT_CASE("linearizability.conflict");
    operation.effect.precondition.kind = Kind::differs;
  } else if (error->code == ErrorCode::not_found) {
    operation.effect.precondition = {Kind::equals, kNoValue};
  } else if (error->code == ErrorCode::corrupt) {
    operation.effect.precondition.kind = get_corrupt_precondition(key, operation.effect.invoked);
    operation.version.reset();
  } else {
    operation.has_effect = false;
  }
}

void ValueChecker::finish_publish(const Call& call, const PendingWrite& write,
                                  const Result<Version>& result) {
  fences_.check_result(
      call, result,
      {ErrorCode::outcome_unknown, ErrorCode::conflict, ErrorCode::full, ErrorCode::corrupt});
  Operation& operation = keys_[write.key].operations[write.operation_index];
  const ValueId value = *operation.effect.written;
  if (has_error(result, ErrorCode::conflict) && !operation.version) {
    recorder_.report_violation("error_codes", "an unconditional publish returned conflict");
  }
  if (result) bind_version(value, *result);
  if (has_error(result, ErrorCode::full)) RACKPOOL_COUNT_CASE("linearizability.refused_write");
  finish_write(write.key, operation, result ? nullptr : &result.error());
  if (!operation.effect.written) std::erase(keys_[write.key].unversioned_values, value);
}

void ValueChecker::finish_erase(const Call& call, const PendingWrite& write, const Status& result) {
  Operation& operation = keys_[write.key].operations[write.operation_index];
  if (operation.version) {
    fences_.check_result(call, result,
                         {ErrorCode::outcome_unknown, ErrorCode::not_found, ErrorCode::conflict,
                          ErrorCode::corrupt});
    if (has_error(result, ErrorCode::not_found)) operation.version.reset();
  } else {
    fences_.check_result(call, result,
                         {ErrorCode::outcome_unknown, ErrorCode::not_found, ErrorCode::corrupt});
    if (result) operation.effect.precondition = {Kind::differs, kNoValue};
  }
  finish_write(write.key, operation, result ? nullptr : &result.error());
}

void ValueChecker::finish_repair(const PendingWrite& write, bool has_succeeded) {
  pending_values_[&scheduler_.get_current_task()].clear();
  KeyHistory& history = keys_[write.key];
  RegisterOperation& effect = history.operations[write.operation_index].effect;
  effect.returned = fences_.advance_time();
  effect.precondition.kind = Kind::is_damaged;
  if (!has_succeeded || history.header_damage_time.value_or(kNever) > effect.invoked) return;
  history.header_damage_time.reset();
  history.repair_time = effect.returned;
}

void ValueChecker::cancel_write(const PendingWrite& write) {
  pending_values_[&scheduler_.get_current_task()].clear();
  KeyHistory& history = keys_[write.key];
  Operation& operation = history.operations[write.operation_index];
  operation.has_effect = false;
  std::erase(history.unversioned_values, *operation.effect.written);
}

void ValueChecker::bind_version(ValueId value, const Version& version) {
  const auto [entry, is_new] =
      values_by_version_.try_emplace({version.writer, version.sequence}, value);
  if (version == kAbsent || entry->second != value || (is_new && values_[value].has_version)) {
    recorder_.report_violation("values", "version ", version.writer, ".", version.sequence,
                               " does not identify value ", value, " alone");
  }
  values_[value].has_version = true;
  std::erase(keys_[*values_[value].key].unversioned_values, value);
}

bool ValueChecker::matches_value(ValueId value, std::size_t size, std::size_t offset,
                                 Bytes output) {
  if (size != values_[value].shape.size) return false;
  expected_bytes_.resize(std::min(output.size(), size - std::min(offset, size)));
  fill_value(value, offset, expected_bytes_);
  return expected_bytes_.empty() ||
         std::memcmp(expected_bytes_.data(), output.data(), expected_bytes_.size()) == 0;
}

std::optional<ValueId> ValueChecker::identify_value(KeyIndex key, const ValueInfo& info,
                                                    std::size_t offset, Bytes output) {
  RACKPOOL_COUNT_CASE("values.checked_read");
  const auto known = values_by_version_.find({info.version.writer, info.version.sequence});
  if (known != values_by_version_.end()) {
    const ValueId value = known->second;
    if (values_[value].key == key && matches_value(value, info.size, offset, output)) return value;
    report_wrong_bytes(key, info, offset, output);
  }
  std::vector<ValueId> candidates;
  for (const ValueId value : keys_[key].unversioned_values) {
    if (matches_value(value, info.size, offset, output)) candidates.push_back(value);
  }
  if (candidates.empty()) report_wrong_bytes(key, info, offset, output);
  if (candidates.size() > 1) return std::nullopt;
  bind_version(candidates[0], info.version);
  return candidates[0];
}

void ValueChecker::report_wrong_bytes(KeyIndex key, const ValueInfo& info, std::size_t offset,
                                      Bytes output) {
  const char* checker = "values";
  std::string origins;
  visit_pattern_words(output, [&](ValueId value) {
    origins += concatenate(" ", value);
    if (value >= values_.size() || !values_[value].key) return;
    origins += concatenate(" (key ", *values_[value].key, ")");
    if (keys_[*values_[value].key].tenant != keys_[key].tenant) checker = "tenant_isolation";
  });
  recorder_.report_violation(
      checker, "a read of key ", key, " at offset ", offset, " returned size ", info.size,
      " and version ", info.version.writer, ".", info.version.sequence,
      " with bytes that match no write of that key; ", "they hold words of the values:", origins);
}

void ValueChecker::record_read(const Call& call, KeyIndex key, const Result<ValueInfo>& result,
                               std::size_t offset, Bytes output) {
  fences_.check_result(call, result, {ErrorCode::not_found, ErrorCode::corrupt}, output);
  if (has_error(result, ErrorCode::fenced)) return;
  Operation operation{.effect = {.invoked = call.invoked, .returned = fences_.advance_time()},
                      .incarnation = call.incarnation};
  if (result) {
    const auto value = identify_value(key, *result, offset, output);
    operation.effect.precondition = {value ? Kind::equals : Kind::differs,
                                     value.value_or(kNoValue)};
  } else if (result.error().code == ErrorCode::not_found) {
    operation.effect.precondition = {Kind::equals, kNoValue};
  } else {
    RACKPOOL_COUNT_CASE("values.corrupt_read");
    operation.effect.precondition.kind = get_corrupt_precondition(key, call.invoked);
  }
  RACKPOOL_TRACE(recorder_, "key ", key, ": ", describe_operation(operation.effect));
  keys_[key].operations.push_back(operation);
}

void ValueChecker::check_view_load(const Call& call, KeyIndex key, const ValueInfo& info,
                                   const Status& result, std::size_t offset, Bytes output) {
  fences_.check_result(call, result, {ErrorCode::corrupt}, output);
  if (result) identify_value(key, info, offset, output);
  if (!has_error(result, ErrorCode::corrupt)) return;
  const auto known = values_by_version_.find({info.version.writer, info.version.sequence});
  if (known != values_by_version_.end() ? !is_damaged_[known->second]
                                        : std::ranges::count(is_damaged_, true) == 0) {
    recorder_.report_violation("values", "a view of an undamaged value of key ", key,
                               " returned corrupt");
  }
}

void ValueChecker::mark_damaged(ValueId value, std::size_t object_offset) {
  if (value == kNoValue) return;
  is_damaged_[value] = true;
  if (!values_[value].key) return;
  KeyHistory& history = keys_[*values_[value].key];
  if (object_offset < sizeof(ObjectHeader) + history.tenant.size() + history.name.size())
    history.header_damage_time = fences_.advance_time();
}

ValueId ValueChecker::get_pending_value(std::uint64_t offset) {
  const std::vector<PendingValue>& pending = pending_values_[&scheduler_.get_current_task()];
  // A batch that waits for space can get the block of one of its earlier writes.
  const auto found =
      std::ranges::find(pending.rbegin(), pending.rend(), offset, &PendingValue::offset);
  return found == pending.rend() ? kNoValue : found->value;
}

void ValueChecker::handle_event(std::string_view name, const EventArguments& arguments) {
  if (name != "publish_prepared" && name != "object_added") return;
  std::vector<PendingValue>& pending = pending_values_[&scheduler_.get_current_task()];
  const auto found = std::ranges::find(pending, name == "object_added" ? arguments[0] : 0,
                                       &PendingValue::sequence);
  if (found != pending.end()) *found = {found->value, arguments[0], arguments[1]};
}

std::optional<RegisterOperation> ValueChecker::resolve_operation(const Operation& operation) const {
  if (!operation.has_effect) return std::nullopt;
  RegisterOperation effect = operation.effect;
  if (effect.is_optional && fences_.get_detachment_time(operation.incarnation) < effect.invoked) {
    return std::nullopt;
  }
  effect.returned = std::min(effect.returned, fences_.get_revocation_time(operation.incarnation));
  if (!operation.version || *operation.version == kAbsent) return effect;
  const auto known =
      values_by_version_.find({operation.version->writer, operation.version->sequence});
  if (known != values_by_version_.end()) {
    effect.precondition.value = known->second;
  } else if (effect.precondition.kind == Kind::equals) {
    effect.precondition = {Kind::differs, kNoValue};
  } else {
    effect.precondition = {};
  }
  return effect;
}

void ValueChecker::check_linearizability() {
  for (KeyIndex key = 0; key < keys_.size(); ++key) {
    std::vector<RegisterOperation> effects;
    for (const Operation& operation : keys_[key].operations) {
      if (const auto effect = resolve_operation(operation)) effects.push_back(*effect);
    }
    RACKPOOL_COUNT_CASE("linearizability.checked_key");
    if (const auto violation = find_linearizability_violation(std::move(effects), is_damaged_)) {
      recorder_.report_violation("linearizability", "key ", key, ": ", *violation);
    }
  }
}

// A reader can fetch only whole lines, so a line with words of two values would expose one writer's
// bytes to the other's readers, if only as padding.
void ValueChecker::handle_line_change(Incarnation, PoolOffset offset, Bytes line) {
  if (fences_.is_task_wild()) return;
  ValueId first = kNoValue;
  visit_pattern_words(line, [&](ValueId value) {
    RACKPOOL_COUNT_CASE("tenant_isolation.checked_line");
    if (first == kNoValue) first = value;
    if (first == value) return;
    recorder_.report_violation("tenant_isolation", "the line at ", format_hex(to_integer(offset)),
                               " holds bytes of both value ", first, " and value ", value);
  });
}

}  // namespace rackpool::simulation
