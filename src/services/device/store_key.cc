#include "services/device/store_key.h"

#include <algorithm>

#include "core/base/runtime.h"
#include "services/device/lineage_check.h"
#include "services/device/map_planner.h"

namespace rackpool::device {

std::uint64_t select_store_key_number(const RackView& whole_view, const ShardMap* map) {
  const RackView view = whole_view.omit_drained_peers();
  std::uint64_t number = 0;
  for (const std::optional<DeviceReport>& report : view.reports) {
    if (report) number = std::max(number, report->store_key_number);
  }
  const bool needs_new_key = number == 0 && !has_store_key(view) &&
                             has_reports_for_seed(view, map) && !view.is_drained(view.own_device) &&
                             select_newest_map(view) == view.own_device &&
                             view.is_identity_confirmed();
  return needs_new_key ? create_store_number(whole_view) : number;
}

bool has_store_key(const RackView& view) {
  return view.get_own_report().store_key_number != 0 || RACKPOOL_MUTANT(share_store_key) ||
         std::ranges::any_of(view.reports, [](const std::optional<DeviceReport>& report) {
           return report && report->store_key_number == 0 &&
                  (report->has_adopted_map || report->is_from_previous_release());
         });
}

std::uint64_t create_store_number(const RackView& view) {
  std::uint64_t high_half = 0;
  for (const std::optional<DeviceReport>& report : view.reports) {
    if (!report) continue;
    high_half = std::max({high_half, report->map_version, report->generation.number >> 32,
                          report->store_key_number >> 32});
  }
  return (high_half + 1) << 32 | get_system_runtime().get_random() >> 32;
}

}  // namespace rackpool::device
