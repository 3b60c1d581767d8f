// Random calls on values, through every entry point of the library.
#pragma once

#include "tools/torture/load/recording_session.h"
#include "tools/torture/load/workload.h"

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
  // Publishes every key of a group with the same id, or checks that a batch sees one id.
  void run_group_write();
  void run_group_read();

 private:
  [[nodiscard]] std::uint32_t draw_key();
  [[nodiscard]] std::size_t draw_size(std::uint32_t key);
  [[nodiscard]] std::vector<std::uint32_t> draw_group();
  // Returns the records of the calls.
  std::vector<Record> read_batch(std::span<const std::uint32_t> keys);
  // `keys` are distinct. All their values get the same id.
  void write_batch(std::span<const std::uint32_t> keys, bool is_atomic,
                   const std::optional<SeenValue>& first_expected);
  void write_conditionally(std::uint32_t key, const std::optional<SeenValue>& expected);
  void verify_view(const ObjectView& view, const ValueHeader& header, Record& call);

  RecordingSession& session_;
  Random& random_;
  const Workload& workload_;
  std::optional<SeenValue> earlier_value_;
};

}  // namespace rackpool::torture
