#include "services/mount/dax/dax_layers.h"

#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>

#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "rackpool/page_cache.h"
#include "services/mount/dax/alias_flush.h"
#include "services/mount/dax/layer_extents.h"
#include "services/mount/layers/inode_relocation.h"
#include "services/mount/layers/layer_mounts.h"

namespace rackpool::mount {
namespace {

using page_cache::SealedRange;

constexpr Duration kReleaseInterval = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::seconds(1);
// A search for unflushed pages loads a line for each segment, so a larger pool has fewer searches.
constexpr Duration kMinFlushInterval = std::chrono::milliseconds(250);
constexpr Duration kFlushIntervalPerSegment = std::chrono::microseconds(4);
constexpr std::uint64_t kBackgroundFlushBytes = std::uint64_t{1} << 30;
constexpr std::size_t kPinThreadCount = 16;

void repeat_step(const std::stop_token& stop_token, const char* description,
                 const std::function<Result<Duration>()>& run_step) {
  for (bool has_failed = false; !stop_token.stop_requested();) {
    const Result<Duration> delay = catch_exceptions(run_step);
    // The node logs by itself that it is without the pool.
    const bool is_failure = !delay && !has_error(delay, ErrorCode::unavailable);
    if (!std::exchange(has_failed, is_failure) && is_failure)
      spdlog::warn("cannot {} yet: {}", description, delay.error().describe());
    sleep_unless_stopped(delay.value_or(kRetryInterval), stop_token);
  }
}

std::vector<DeviceExtent> convert_to_extents(const DaxDevices& devices,
                                             std::span<const SealedRange> ranges) {
  std::vector<DeviceExtent> extents;
  extents.reserve(ranges.size());
  for (const SealedRange& range : ranges)
    extents.push_back({devices.pool.address_space_position + range.offset, range.size});
  return extents;
}

// Returns at least one pool offset in each segment that `extents` overlap.
std::vector<std::uint64_t> list_segment_offsets(const native::DeviceDescription& pool,
                                                std::span<const DeviceExtent> extents) {
  std::vector<std::uint64_t> offsets;
  for (const auto& [position, size] : extents) {
    const std::uint64_t start = position - pool.address_space_position;
    for (std::uint64_t offset = start; offset < start + size; offset += pool.segment_bytes)
      offsets.push_back(offset);
    offsets.push_back(start + size - 1);
  }
  return offsets;
}

}  // namespace

DaxLayers::DaxLayers(Node& node, std::filesystem::path pool_device,
                     std::filesystem::path alias_device)
    : node_(node),
      pool_device_(std::move(pool_device)),
      alias_device_(std::move(alias_device)),
      release_thread_(repeat_step, "release unused pins", [this] { return release_unused_pins(); }),
      flush_thread_(repeat_step, "flush sealed pages", [this] { return flush_sealed_pages(); }) {}

Result<DaxDevices> DaxLayers::open_devices() const {
  RACKPOOL_TRY(check_kernel_tracks_dax_pages());
  // Linux warns once when two files map one DAX page, as files with equal contents do.
  if (bool panics = false; std::ifstream("/proc/sys/kernel/panic_on_warn") >> panics && panics)
    return make_error(ErrorCode::invalid_argument, "kernel.panic_on_warn is set");
  struct stat status = {};
  if (::stat(alias_device_.c_str(), &status) != 0 || !S_ISBLK(status.st_mode))
    return make_error(ErrorCode::invalid_argument,
                      concatenate(alias_device_, " is no block device"));
  RACKPOOL_ASSIGN(pool, native::describe_device(pool_device_));
  RACKPOOL_ASSIGN(mapper, DeviceMapper::open(pool.pool_id, node_.get_id()));
  return DaxDevices{pool_device_, pool, status.st_rdev, std::move(mapper)};
}

Result<PinnedLayer> DaxLayers::pin_layer_ranges(Session& session, const DaxDevices& devices,
                                                const image::Chain& chain,
                                                std::uint32_t layer_index) {
  needs_release_ = true;
  const std::uint64_t round_trip_count = native::get_thread_round_trip_count();
  RACKPOOL_ASSIGN(layer, pin_layer(session, devices.pool.host_token, chain, layer_index));
  counters_.round_trip_count += native::get_thread_round_trip_count() - round_trip_count;
  counters_.verified_bytes += layer.verified_bytes;
  return std::move(layer);
}

void DaxLayers::verify_layers(const image::Chain& chain) {
  const std::vector<std::uint32_t> indexes = chain.get_tree().list_mounted_layers();
  const std::shared_lock lock(mutex_);
  const Result<DaxDevices> devices = open_devices();
  if (!devices) return;
  std::ignore = run_in_parallel(indexes.size(), kPinThreadCount, [&](std::size_t index) -> Status {
    RACKPOOL_ASSIGN(session, open_session(devices->pool.pool_id));
    RACKPOOL_TRY(pin_layer_ranges(session, *devices, chain, indexes[index]));
    return {};
  });
}

std::map<std::uint32_t, OpenDevice> DaxLayers::provide_devices(
    const image::Chain& chain, std::span<const std::uint32_t> layer_indexes) {
  if (layer_indexes.empty()) return {};
  const std::shared_lock lock(mutex_);
  const Result<DaxDevices> devices = open_devices();
  std::vector<Result<OpenDevice>> results(layer_indexes.size());
  std::ignore = run_in_parallel(results.size(), kPinThreadCount, [&](std::size_t index) {
    results[index] = devices.and_then([&](const DaxDevices& value) {
      return catch_exceptions([&] { return provide_device(value, chain, layer_indexes[index]); });
    });
    return Status{};
  });
  std::map<std::uint32_t, OpenDevice> layer_devices;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (results[index]) {
      layer_devices.emplace(layer_indexes[index], std::move(*results[index]));
    } else {
      report_fallback(results[index].error());
      const image::LayerTree& layer = chain.get_tree().layers[layer_indexes[index]];
      const std::scoped_lock identities_lock(identities_mutex_);
      mapped_identities_.erase(layer.get_identity().to_hex());
    }
  }
  return layer_devices;
}

Result<Session> DaxLayers::open_session(std::uint64_t pool_id) const {
  RACKPOOL_ASSIGN(session, node_.open_session(Duration::zero()));
  if (page_cache::get_pool_id(session) == pool_id) return std::move(session);
  return make_error(ErrorCode::fenced, "the pool was replaced");
}

Result<OpenDevice> DaxLayers::provide_device(const DaxDevices& devices, const image::Chain& chain,
                                             std::uint32_t layer_index) {
  RACKPOOL_ASSIGN(session, open_session(devices.pool.pool_id));
  const std::string identity = chain.get_tree().layers[layer_index].get_identity().to_hex();
  {
    const std::scoped_lock lock(identities_mutex_);
    mapped_identities_.insert(identity);
  }
  RACKPOOL_ASSIGN(layer, pin_layer_ranges(session, devices, chain, layer_index));
  RACKPOOL_TRY(flusher_.flush_ranges(session, layer.ranges, make_flush(devices, false)));
  for (DeviceExtent& target : layer.targets) target.position += devices.pool.address_space_position;
  const DeviceCopy copy{compute_relocation_offset(chain.get_tree().layers[layer_index]),
                        devices.pool.end_position};
  RACKPOOL_ASSIGN(
      device, devices.mapper.create_device(identity, devices.alias_device, layer.targets, copy));
  counters_.target_count += layer.targets.size();
  // If the pool is lost after this check, PoolLossMonitor finds the device.
  RACKPOOL_TRY(session.check_attached());
  return std::move(device);
}

page_cache::AliasFlusher::Flush DaxLayers::make_flush(const DaxDevices& devices,
                                                      bool is_background) {
  return [this, &devices, is_background](std::span<const SealedRange> ranges) -> Status {
    RACKPOOL_TRY(flush_alias(devices, convert_to_extents(devices, ranges), is_background));
    auto& flushed_bytes =
        is_background ? counters_.background_flushed_bytes : counters_.foreground_flushed_bytes;
    for (const SealedRange& range : ranges) flushed_bytes += range.size;
    return {};
  };
}

Result<Duration> DaxLayers::flush_sealed_pages() {
  RACKPOOL_ASSIGN(devices, open_devices());
  RACKPOOL_ASSIGN(session, open_session(devices.pool.pool_id));
  RACKPOOL_ASSIGN(has_more, flusher_.flush_sealed_pages(session, kBackgroundFlushBytes,
                                                        make_flush(devices, true)));
  if (has_more) return Duration::zero();
  return std::max<Duration>(kMinFlushInterval,
                            devices.pool.segment_count * kFlushIntervalPerSegment);
}

bool DaxLayers::mount_device(const OpenDevice& device, const std::filesystem::path& target) {
  if (prepare_mount_point(target).value_or(true)) return false;
  if (::mount(device.path.c_str(), target.c_str(), "erofs", MS_RDONLY | MS_NOSUID | MS_NODEV,
              "dax=always") == 0) {
    return true;
  }
  report_fallback(make_system_error("mount " + device.path).value());
  return false;
}

bool DaxLayers::is_layer_mapped(const image::Digest& identity) {
  const std::scoped_lock lock(identities_mutex_);
  return mapped_identities_.contains(identity.to_hex());
}

Status DaxLayers::load_tables_unless_mapped(const image::Chain& chain) {
  const image::FileTree& tree = chain.get_tree();
  for (const std::uint32_t index : tree.list_mounted_layers()) {
    if (!is_layer_mapped(tree.layers[index].get_identity())) return chain.load_tables();
  }
  return {};
}

void DaxLayers::report_fallback(const Error& error) {
  ++counters_.fallback_count;
  spdlog::warn("mounting a layer without DAX: {}", error.describe());
}

Result<Duration> DaxLayers::release_unused_pins() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || (!needs_release_ && offsets_by_device_.empty())) return kReleaseInterval;
  RACKPOOL_ASSIGN(pool, native::describe_device(pool_device_));
  RACKPOOL_ASSIGN(mapper, DeviceMapper::open(pool.pool_id, node_.get_id()));
  RACKPOOL_ASSIGN(names, mapper.list_devices());
  if (std::erase_if(offsets_by_device_,
                    [&](const auto& entry) { return !names.contains(entry.first); }) != 0)
    needs_release_ = true;
  std::vector<std::uint64_t> offsets;
  if (!needs_release_) {
    for (const auto& [name, device_offsets] : offsets_by_device_)
      std::ranges::copy(device_offsets, std::back_inserter(offsets));
    RACKPOOL_ASSIGN(session, open_session(pool.pool_id));
    // After a loss of their memory, all segments read as pinned.
    RACKPOOL_TRY(page_cache::release_pins(session, pool.host_token, offsets));
    return kReleaseInterval;
  }
  for (const std::string& name : names) {
    if (!offsets_by_device_.contains(name)) {
      // Its creation may have been interrupted.
      mapper.remove_when_unused(name);
      RACKPOOL_ASSIGN(table, mapper.read_table(name));
      if (name.starts_with(kAliasDeviceName)) table.extents.clear();
      offsets_by_device_[name] = list_segment_offsets(pool, table.extents);
    }
    std::ranges::copy(offsets_by_device_[name], std::back_inserter(offsets));
  }
  RACKPOOL_ASSIGN(session, open_session(pool.pool_id));
  RACKPOOL_TRY(page_cache::release_pins(session, pool.host_token, offsets));
  needs_release_ = false;
  const std::scoped_lock identities_lock(identities_mutex_);
  mapped_identities_.clear();
  for (const std::string& name : names) mapped_identities_.insert(name.substr(0, name.find('-')));
  return kReleaseInterval;
}

}  // namespace rackpool::mount
