// Random calls on values, through every entry point of the library.
#pragma once

#include "torture/load/recording_session.h"
#include "torture/load/workload.h"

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

 private:
  [[nodiscard]] std::uint32_t draw_key();
  [[nodiscard]] std::size_t draw_size(std::uint32_t key);
  void write_conditionally(std::uint32_t key, const std::optional<SeenValue>& expected);
  void verify_view(const ObjectView& view, const ValueHeader& header, Record& call);

  RecordingSession& session_;
  Random& random_;
  const Workload& workload_;
  std::optional<SeenValue> earlier_value_;
};

}  // namespace rackpool::torture
