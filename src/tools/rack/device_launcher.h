// Starts the devices of a pool of several devices, and injects faults into them.
#pragma once

#include "services/device/device_changes.h"
#include "tools/rack/launcher.h"
#include "tools/rack/rack_change.h"

namespace rackpool::rack {

// Takes the device count from `pool.address` if `reads_address_list`, or else from the pool that
// the rack has kept. Several devices then get the TCP transport, and other settings are refused.
[[nodiscard]] Status resolve_device_settings(const daemon::RackLayout& rack,
                                             daemon::Settings& settings, bool reads_address_list);

// Starts all devices on this machine, and publishes their addresses once the pool is available and
// has all its copies. Returns the pool's options.
[[nodiscard]] Result<PoolOptions> launch_all_devices(RackChange& change, daemon::Settings settings);
// Starts only the device `settings.device_id` of those at `settings.pool_address`.
[[nodiscard]] Status launch_device(RackChange& change, daemon::Settings settings, StartMode mode);

// Starts one more device on this machine, which has all the others, and adds it to the pool. It
// continues an addition that was interrupted instead, if there is one.
[[nodiscard]] Result<DeviceId> add_local_device(const daemon::RackLayout& rack,
                                                const device::ProgressHandler& report_progress);

[[nodiscard]] std::vector<std::string> make_device_arguments(const daemon::RackLayout& rack,
                                                             std::uint32_t device_id);

// Fails with `invalid_argument` unless the device is on this machine.
[[nodiscard]] Status check_device_exists(const daemon::RackLayout& rack, std::uint32_t device_id);
// Kills the devices that are running, starts new ones, and returns when those respond.
[[nodiscard]] Status restart_devices(const daemon::RackLayout& rack,
                                     std::span<const std::uint32_t> device_ids);
// `kind` is kill, restart, pause, resume, cut, heal or erase, as in `rackpool fault`. A cut takes
// effect shortly after the return, in `directions`: in, out or both.
[[nodiscard]] Status inject_device_fault(const daemon::RackLayout& rack, std::string_view kind,
                                         std::span<const std::uint32_t> device_ids,
                                         std::string_view directions = "both");

}  // namespace rackpool::rack
