// Random calls on values, through every entry point of the library.
#pragma once

#include "qualification/torture/checks/report.h"
#include "qualification/torture/load/recording_session.h"
#include "qualification/torture/load/workload.h"

namespace rackpool::torture {

class ValueOperations {
 public:
  ValueOperations(RecordingSession& session, const Workload& workload)
      : session_(session), random_(session.get_random()), workload_(workload) {}

  void run_get();
  void run_batch();
  // Keeps a view open, with a nested section, while other nodes replace its value.
  void run_section();
  void run_put();
  // Stores a draft in pieces and with a gap, then publishes or abandons it.
  void run_draft();
  // Reads a key and publishes on the condition that it has not changed.
  void run_conditional_write();
  // Publishes on a condition that an earlier call saw, and that is probably out of date.
  void run_late_conditional_write();
  void run_insert();
  void run_erase();
  // Writes several keys with put_batch or put_atomic. The first write may have a condition.
  void run_multiple_writes();
  // Publishes every key of a group with the same id. In a token group, moves the token atomically,
  // and then erases or overwrites both keys.
  void run_group_write();
  // Checks that a batch, or a scan with its amendments, sees one id or one token.
  void run_group_read();

 private:
  // Nullopt for an absent key. A key whose read has failed is left out.
  using SeenValues = std::vector<std::optional<SeenValue>>;
  struct PlannedWrite {
    std::uint32_t key;
    std::size_t size;
    bool is_conditional = false;
    // A successful write sets it to the new value.
    std::optional<SeenValue> expected;
  };

  [[nodiscard]] std::uint32_t draw_key();
  [[nodiscard]] std::size_t draw_size(std::uint32_t key);
  [[nodiscard]] std::vector<std::uint32_t> draw_group_keys(std::uint32_t group);
  // Between two of `keys`, the batch has `stride` - 1 lookups of an absent key.
  SeenValues read_batch(std::span<const std::uint32_t> keys, std::size_t stride = 1);
  Timestamp draw_export_time();
  void run_export();
  void check_group(Check check, std::uint32_t group, const SeenValues& values);
  void record_audit(Check check, Outcome outcome);
  [[nodiscard]] std::vector<PlannedWrite> plan_writes(std::span<const std::uint32_t> keys);
  // The keys are distinct, and all their values get the same id. Returns whether all succeeded.
  bool write_batch(std::span<PlannedWrite> plans, bool is_atomic);
  void write_conditionally(std::uint32_t key, const std::optional<SeenValue>& expected);
  void verify_view(const ObjectView& view, const ValueHeader& header, Record& call);

  RecordingSession& session_;
  Random& random_;
  const Workload& workload_;
  std::optional<SeenValue> earlier_value_;
  std::array<bool, kGroupCount> has_seen_token_{};
  Timestamp next_export_time_ = draw_export_time();
};

}  // namespace rackpool::torture
