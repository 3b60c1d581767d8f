// Checks P1, P4 and P7 on what clients send and get: every read returns the exact bytes of one
// write to the same tenant's key, and each key's history is linearizable.
#pragma once

#include <deque>
#include <map>

#include "rackpool/session.h"
#include "simulator/checkers/fence_checker.h"
#include "simulator/engine/hooks.h"

namespace rackpool::simulation {

// The index of a key in the checker's key list.
using KeyIndex = std::uint32_t;

// The bytes of one write: the pattern of its id, except for a range that is never stored.
struct ValueShape {
  std::size_t size = 0;
  std::size_t gap_begin = 0;
  std::size_t gap_end = 0;
};

class ValueChecker final : public PoolObserver {
 public:
  ValueChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder, FenceChecker& fences);

  KeyIndex add_key(std::string tenant, std::string name);
  [[nodiscard]] Key get_key(KeyIndex key) const { return {keys_[key].tenant, keys_[key].name}; }
  [[nodiscard]] std::size_t get_key_count() const { return keys_.size(); }

  [[nodiscard]] ValueId create_value(KeyIndex key, const ValueShape& shape);
  // Returns an id for bytes that are no key's value, such as those of a page source.
  [[nodiscard]] ValueId reserve_value_id();
  // Fills `output` with the bytes of `value` from `offset`.
  void fill_value(ValueId value, std::size_t offset, MutableBytes output) const;

  // A write that is never finished took effect once or never. Without `value` it is an erase.
  struct PendingWrite {
    KeyIndex key;
    std::size_t operation_index;
  };
  [[nodiscard]] PendingWrite begin_write(const Call& call, KeyIndex key, ValueId value,
                                         std::optional<Version> expected);
  void finish_publish(const Call& call, const PendingWrite& write, const Result<Version>& result);
  void finish_erase(const Call& call, const PendingWrite& write, const Status& result);
  // The erase of `write` may have taken effect, but only on a damaged value.
  void finish_repair(const PendingWrite& write, bool has_succeeded);
  // The write has failed, and says nothing about its key.
  void cancel_write(const PendingWrite& write);
  // Records a lookup that asked for `output.size()` bytes from `offset`.
  void record_read(const Call& call, KeyIndex key, const Result<ValueInfo>& result,
                   std::size_t offset, Bytes output);
  // Checks a load from a view, which an earlier `record_read` with `info` has returned.
  void check_view_load(const Call& call, KeyIndex key, const ValueInfo& info, const Status& result,
                       std::size_t offset, Bytes output);

  // From now on, reads of `value` may return `corrupt`. If `object_offset` is in its header or key,
  // so may reads of its absent key, until a repair has erased the slot.
  void mark_damaged(ValueId value, std::size_t object_offset);
  // Returns the value that the current task is publishing in the block at `offset`, or kNoValue.
  [[nodiscard]] ValueId get_pending_value(std::uint64_t offset);
  void handle_event(std::string_view name, const EventArguments& arguments);

  void check_linearizability();

  void handle_line_change(Incarnation issuer, PoolOffset offset, Bytes line) override;

 private:
  struct Value {
    std::optional<KeyIndex> key;
    ValueShape shape;
    bool has_version = false;
  };
  struct Operation {
    RegisterOperation effect;
    Incarnation incarnation;
    // Versions are resolved to values when the history is complete.
    std::optional<Version> version;
    bool has_effect = true;
  };
  struct KeyHistory {
    std::string tenant;
    std::string name;
    std::vector<Operation> operations;
    // Values whose publish has begun and whose version no client has seen.
    std::vector<ValueId> unversioned_values;
    // When a header of one of its values was last damaged, unless a repair has followed.
    std::optional<LogicalTime> header_damage_time;
    // When the last repair of such a header returned.
    LogicalTime repair_time = 0;
  };
  // The core numbers the writes of a call in order, and later gives each one a block.
  struct PendingValue {
    ValueId value;
    std::uint64_t sequence = 0;
    std::uint64_t offset = 0;
  };
  using VersionPair = std::pair<std::uint64_t, std::uint64_t>;

  [[nodiscard]] bool matches_value(ValueId value, std::size_t size, std::size_t offset,
                                   Bytes output);
  // Returns the value that the bytes belong to, or nullopt if several unfinished writes match.
  std::optional<ValueId> identify_value(KeyIndex key, const ValueInfo& info, std::size_t offset,
                                        Bytes output);
  [[noreturn]] void report_wrong_bytes(KeyIndex key, const ValueInfo& info, std::size_t offset,
                                       Bytes output);
  void bind_version(ValueId value, const Version& version);
  // Returns what the result `corrupt` proves about `key`, in a call that is returning now.
  [[nodiscard]] Precondition::Kind get_corrupt_precondition(KeyIndex key,
                                                            LogicalTime invoked) const;
  void finish_write(KeyIndex key, Operation& operation, const Error* error);
  [[nodiscard]] std::optional<RegisterOperation> resolve_operation(
      const Operation& operation) const;

  Scheduler& scheduler_;
  Recorder& recorder_;
  FenceChecker& fences_;
  std::deque<KeyHistory> keys_;
  // Both are indexed by ValueId.
  std::vector<Value> values_{1};
  std::vector<bool> is_damaged_{false};
  std::map<VersionPair, ValueId> values_by_version_;
  std::map<const Task*, std::vector<PendingValue>> pending_values_;
  std::vector<std::byte> expected_bytes_;
};

}  // namespace rackpool::simulation
