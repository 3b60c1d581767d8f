#include "qualification/torture/control/device_faults.h"

#include <algorithm>
#include <future>
#include <numeric>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "qualification/load/steal_monitor.h"
#include "rackpool/pool.h"
#include "services/device/device_changes.h"
#include "services/device/device_snapshot.h"
#include "tools/rack/device_launcher.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepairTimeout = 60s;

std::filesystem::path get_old_memory_directory(const daemon::RackLayout& rack) {
  return rack.get_device_memory_link() / "old";
}

Duration read_total_steal_time() {
  const std::vector<Duration> steal_times = read_steal_times();
  return std::reduce(steal_times.begin(), steal_times.end());
}

}  // namespace

DeviceFaults::DeviceFaults(daemon::RackLayout rack, std::uint32_t device_count,
                           const HistoryWriter& history, std::uint64_t seed)
    : rack_(std::move(rack)), device_count_(device_count), history_(history), random_(seed) {}

void DeviceFaults::start() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    std::vector<std::string_view> kinds;
    do {
      if (kinds.empty()) {
        kinds = {"kill", "pause", "erase", "old-memory", "both", "in", "out"};
        if (device_count_ > device::kMinReplicatedDeviceCount) kinds.emplace_back("drain");
        std::ranges::shuffle(kinds, random_);
      }
      status_ = kinds.back() == "drain" ? replace_device() : run_fault(kinds.back());
      kinds.pop_back();
    } while (status_ && !stop_token.stop_requested());
  });
}

Status DeviceFaults::stop() {
  thread_ = {};
  return status_;
}

Status DeviceFaults::restart_all_devices() {
  const std::lock_guard lock(mutex_);
  RACKPOOL_TRY(rack::restart_pool_process(rack_));
  return wait_for_pool(/*needs_all_copies=*/false);
}

Status DeviceFaults::wait_for_pool(bool needs_all_copies) const {
  for (const Timestamp deadline = get_timestamp() + kRepairTimeout.count();;) {
    const device::DeviceSetStatus status = get_checked(device::query_devices({rack_.directory}));
    if (needs_all_copies ? status.is_settled : status.is_available) return {};
    if (!status.lost_shards.empty())
      return make_error(ErrorCode::corrupt,
                        concatenate("shard ", status.lost_shards[0], " is lost"));
    if (get_timestamp() > deadline) {
      return make_error(ErrorCode::timeout,
                        concatenate("the devices did not recover in ", kRepairTimeout / 1s, " s"));
    }
    std::this_thread::sleep_for(100ms);
  }
}

Status DeviceFaults::inject_fault(std::string_view kind, std::uint32_t device_id) const {
  const std::span device_ids(&device_id, 1);
  if (kind == "both" || kind == "in" || kind == "out")
    return rack::inject_device_fault(rack_, "cut", device_ids, kind);
  if (kind != "old-memory") return rack::inject_device_fault(rack_, kind, device_ids);
  RACKPOOL_TRY(rack::inject_device_fault(rack_, "erase", device_ids));
  return device::consume_snapshot(rack_.get_device_memory(device_id),
                                  get_old_memory_directory(rack_));
}

Status DeviceFaults::end_fault(std::string_view kind, std::uint32_t device_id) const {
  const char* ending_kind = "heal";
  if (kind == "pause") ending_kind = "resume";
  if (kind == "kill" || kind == "erase" || kind == "old-memory") ending_kind = "restart";
  return rack::inject_device_fault(rack_, ending_kind, {&device_id, 1});
}

// The next faults then hit the moves that return the device's share.
Status DeviceFaults::replace_device() {
  const auto device_id = static_cast<std::uint32_t>(random_.draw_below(device_count_));
  const std::lock_guard lock(mutex_);
  RACKPOOL_TRY(wait_for_pool(/*needs_all_copies=*/true));
  const Status status =
      device::drain_device({rack_.directory}, DeviceId{device_id}, [](const std::string&) {});
  // Another device has not yet returned from its fault.
  if (has_error(status, ErrorCode::full)) return {};
  RACKPOOL_TRY(status);
  RACKPOOL_TRY(inject_fault("erase", device_id));
  RACKPOOL_TRY(end_fault("erase", device_id));
  RACKPOOL_TRY(wait_for_pool(/*needs_all_copies=*/true));
  std::this_thread::sleep_for(random_.draw_between(2s, 2500ms));
  return {};
}

Status DeviceFaults::run_fault(std::string_view kind) {
  const auto device_id = static_cast<std::uint32_t>(random_.draw_below(device_count_));
  // A short fault may end before, during or after its failover.
  const bool is_short = random_.draw_below(3) == 0;
  const Duration duration =
      is_short ? random_.draw_between(0ms, 700ms) : random_.draw_between(0s, 3s);
  std::unique_lock lock(mutex_);
  RACKPOOL_TRY(wait_for_pool(/*needs_all_copies=*/true));
  RACKPOOL_ASSIGN(inspector, Inspector::open({rack_.directory}));
  if (kind == "old-memory") {
    RACKPOOL_TRY(
        device::save_snapshot(rack_.get_device_memory(device_id), get_old_memory_directory(rack_)));
    std::this_thread::sleep_for(200ms);
    RACKPOOL_TRY(wait_for_pool(/*needs_all_copies=*/true));
  }
  Record record{.start = get_timestamp(),
                .subject = random_(),
                .kind = RecordKind::fault_began,
                .variant = static_cast<std::uint8_t>(FaultKind::device)};
  const Duration initial_steal_time = read_total_steal_time();
  RACKPOOL_TRY(inject_fault(kind, device_id));
  auto failover = std::async(std::launch::async, [&] {
    // It reads from every shard, and fails only if all devices are restarted meanwhile.
    std::ignore =
        inspector.estimate_index_usage().and_then([&](auto) { return inspector.get_status(); });
    record.end = get_timestamp();
    record.value = (read_total_steal_time() - initial_steal_time).count();
    history_.append(record);
  });
  lock.unlock();
  if (!is_short) failover.wait();
  std::this_thread::sleep_for(duration);
  lock.lock();
  RACKPOOL_TRY(end_fault(kind, device_id));
  failover.get();
  return wait_for_pool(/*needs_all_copies=*/true);
}

}  // namespace rackpool::torture
