#include "core/pool/unmarked_pool.h"

#include "core/base/errors.h"
#include "core/fabric/mapped/mapped_fabric.h"
#include "core/index/index_scan.h"
#include "core/index/slot.h"
#include "core/pool/consistency_check.h"
#include "core/pool/pool_counters.h"
#include "core/recovery/rollback.h"

namespace rackpool {
namespace {

// An old page of the index references intact objects, but lacks the newer ones. Those are then
// neither linked nor counted as garbage, which otherwise happens only while a recovery is pending.
std::optional<std::string> find_missing_slots(Port& port, const Layout& layout) {
  if (RecoveryState(port, layout).get_all_pending_work() == PendingRecoveryWork::unknown)
    return std::nullopt;
  std::vector<std::uint64_t> linked_bytes(layout.geometry.segment_count);
  scan_buckets(
      port, layout.index, [](std::uint64_t word) { return Slot(word).is_committed(); },
      [&](PoolOffset, std::uint64_t word) {
        const Slot slot(word);
        if (!slot.is_in_bounds(layout)) return;
        linked_bytes[to_integer(layout.get_segment_id(slot.get_offset()))] +=
            slot.get_block_bytes();
      });
  std::optional<std::string> problem;
  SegmentTable(port, layout, get_system_runtime()).visit_all([&](const SegmentState& segment) {
    const std::uint64_t linked = linked_bytes[to_integer(segment.id)];
    if (segment.is_closed() && segment.get_kind() == ObjectKind::value &&
        segment.words.cleaner == 0 && linked < segment.get_live_bytes()) {
      problem = concatenate("segment ", to_integer(segment.id), " has ", segment.get_live_bytes(),
                            " live bytes, but the index references ", linked);
    }
  });
  return problem;
}

}  // namespace

Status accept_unmarked_pool(const PoolFile& file) {
  RACKPOOL_TRY(file.lock_exclusively());
  RACKPOOL_ASSIGN(layout, Layout::parse(file.get_geometry()));
  RACKPOOL_ASSIGN(port, open_file_inspection_port(file));
  const CheckReport report = check_consistency(*port, layout);
  if (const std::optional<std::string> problem =
          report.problems.empty() ? find_missing_slots(*port, layout) : report.problems.front()) {
    return make_restorable_error(file.get_path(), "is torn: " + *problem);
  }
  RACKPOOL_TRY(raise_fencing_tokens(file, layout));
  return file.mark_synchronised();
}

}  // namespace rackpool
