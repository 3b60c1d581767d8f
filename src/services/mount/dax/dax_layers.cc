#include "services/mount/dax/dax_layers.h"

#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <condition_variable>
#include <fstream>

#include "core/base/parallel.h"
#include "core/page_cache/page_pins.h"
#include "services/image/format/erofs_format.h"
#include "services/image/storage/pool_access.h"
#include "services/mount/dax/alias_mapping.h"
#include "services/mount/dax/block_map.h"
#include "services/mount/layers/layer_mounts.h"

namespace rackpool::mount {
namespace {

constexpr auto kReleaseInterval = std::chrono::seconds(1);
constexpr std::size_t kPinThreadCount = 8;

}  // namespace

struct DaxLayers::Context {
  native::DeviceDescription pool;
  dev_t alias_device;
  DeviceMapper mapper;
  AliasMapping alias;
};

DaxLayers::DaxLayers(Node& node, std::filesystem::path pool_device,
                     std::filesystem::path alias_device)
    : node_(node),
      pool_device_(std::move(pool_device)),
      alias_device_(std::move(alias_device)),
      maintenance_thread_(std::bind_front(&DaxLayers::run_maintenance, this)) {}

Result<DaxLayers::Context> DaxLayers::open_context() const {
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
  RACKPOOL_ASSIGN(alias, AliasMapping::create(mapper, pool_device_, pool, status.st_rdev));
  return Context{pool, status.st_rdev, std::move(mapper), std::move(alias)};
}

std::map<std::uint32_t, OpenDevice> DaxLayers::provide_devices(
    const image::Chain& chain, std::span<const std::uint32_t> layer_indexes) {
  if (layer_indexes.empty()) return {};
  const std::scoped_lock lock(mutex_);
  pinned_device_names_.reset();
  const Result<Context> context = open_context();
  std::vector<Result<OpenDevice>> results(layer_indexes.size());
  std::ignore = run_in_parallel(results.size(), kPinThreadCount, [&](std::size_t index) {
    results[index] = context.and_then(
        [&](const Context& value) { return provide_device(value, chain, layer_indexes[index]); });
    return Status{};
  });
  std::map<std::uint32_t, OpenDevice> devices;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (results[index]) {
      devices.emplace(layer_indexes[index], std::move(*results[index]));
    } else {
      report_fallback(results[index].error());
    }
  }
  return devices;
}

Result<OpenDevice> DaxLayers::provide_device(const Context& context, const image::Chain& chain,
                                             std::uint32_t layer_index) {
  const image::LayerTree& layer = chain.get_tree().layers[layer_index];
  const std::string name = layer.get_identity().to_hex();

  RACKPOOL_ASSIGN(session, node_.open_session());
  if (layer.get_image_bytes() > page_cache::get_capacity_bytes(session) / 2) {
    return make_error(ErrorCode::full, concatenate("its ", layer.get_image_bytes(),
                                                   " bytes exceed half of the pool"));
  }
  RACKPOOL_ASSIGN(map, image::build_block_map(session, chain, layer_index));
  page_cache::PagePinner pinner(session, context.pool.host_token);
  std::vector<std::byte> buffer(image::kPageBytes);
  std::vector<std::uint64_t> positions;
  for (const image::PageRecord& page : map.pages) {
    const MutableBytes bytes = std::span(buffer).first(page.size);
    RACKPOOL_ASSIGN(offset, pinner.pin_page(image::make_content_key(page.digest), bytes));
    if (offset % image::erofs::kBlockBytes != 0)
      return make_error(ErrorCode::corrupt, concatenate("the page at ", offset, " is not aligned"));
    positions.push_back(context.pool.address_space_position + offset);
    RACKPOOL_TRY(context.alias.invalidate_and_verify(positions.back(), bytes));
  }
  std::vector<DeviceExtent> extents;
  extents.reserve(map.extents.size());
  for (const auto& [page_index, offset, size] : map.extents)
    extents.push_back({positions[page_index] + offset, size});
  return context.mapper.create_device(name, context.alias_device, extents);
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

void DaxLayers::report_fallback(const Error& error) {
  ++fallback_count_;
  spdlog::warn("mounting a layer without DAX: {}", error.describe());
}

Status DaxLayers::release_unused_pins() {
  if (pinned_device_names_ && pinned_device_names_->empty()) return {};
  RACKPOOL_ASSIGN(pool, native::describe_device(pool_device_));
  RACKPOOL_ASSIGN(mapper, DeviceMapper::open(pool.pool_id, node_.get_id()));
  RACKPOOL_ASSIGN(names, mapper.remove_unused_devices());
  if (names == pinned_device_names_) return {};
  std::vector<std::uint64_t> offsets;
  for (const std::string& name : names) {
    RACKPOOL_ASSIGN(table, mapper.read_table(name));
    // The extents of AliasMapping's device start before the address space.
    for (const std::uint64_t position : table.positions) {
      if (position >= pool.address_space_position)
        offsets.push_back(position - pool.address_space_position);
    }
  }
  RACKPOOL_ASSIGN(session, node_.open_session(Duration::zero()));
  RACKPOOL_TRY(page_cache::release_pins(session, pool.host_token, offsets));
  pinned_device_names_ = std::move(names);
  return {};
}

void DaxLayers::run_maintenance(const std::stop_token& stop_token) {
  std::condition_variable_any stop_requested;
  std::unique_lock lock(mutex_);
  bool has_failed = false;
  do {
    const Status status = release_unused_pins();
    if (!std::exchange(has_failed, !status) && !status)
      spdlog::warn("cannot release unused pins yet: {}", status.error().describe());
  } while (!stop_requested.wait_for(lock, stop_token, kReleaseInterval,
                                    [&] { return stop_token.stop_requested(); }));
}

}  // namespace rackpool::mount
