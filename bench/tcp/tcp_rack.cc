#include <future>

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "rackpool/pool.h"
#include "systems.h"
#include "tools/rack/launcher.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/process.h"
#include "tools/rack/teardown.h"

namespace rackpool::tcp_benchmark {

TcpRack::~TcpRack() { leave_nodes(); }

TcpRack::RackDirectory::~RackDirectory() { static_cast<void>(rack::stop_rack({get_path()})); }

PoolLocation TcpRack::start_devices(const PoolOptions& options) {
  std::async(std::launch::async, [&] {
    pin_thread(get_settings().server_cores);
    get_or_throw(rack::start_pool_process(
        {directory_.get_path()}, {.pool = options, .device_count = get_settings().device_count},
        rack::StartMode::detached));
  }).get();
  const std::span cores(get_settings().server_cores);
  const std::size_t share = cores.size() / get_settings().device_count;
  for (std::uint32_t id = 0; share != 0 && id < get_settings().device_count; ++id) {
    const daemon::ProcessLayout device = daemon::RackLayout{directory_.get_path()}.get_device(id);
    const std::string tasks =
        concatenate("/proc/", rack::find_process_id(device).value_or(0), "/task");
    for (const auto& task : std::filesystem::directory_iterator(tasks))
      pin_thread(cores.subspan(id * share, share), std::stoi(task.path().filename()));
  }
  return {.rack_directory = directory_.get_path()};
}

PoolLocation TcpRack::start_pool_process(const PoolOptions& options) {
  get_or_throw(rack::create_memory_pool(directory_.get_path(), options));
  PoolLocation location{.address = concatenate("127.0.0.1:", find_free_port()),
                        .credentials_directory = directory_.get_path() / "credentials"};
  get_or_throw(create_credentials(location.credentials_directory));
  const std::vector<std::string> arguments{rack::get_sibling_program("rackpool-pool"),
                                           "--pool-file",
                                           directory_.get_path() / "pool",
                                           "--listen",
                                           location.address,
                                           "--credentials",
                                           location.credentials_directory};
  process_.emplace(get_settings(), arguments);
  wait_until("rackpool-pool", [&] { return Inspector::open(location).has_value(); });
  return location;
}

TcpRack::TcpRack(const Settings& settings, std::size_t node_count) : RackClients(settings) {
  const PoolOptions options{
      .pool_bytes = 2 * settings.content_bytes + 2 * settings.key_count * settings.value_bytes +
                    (std::uint64_t{1} << 30),
      .node_count = static_cast<std::uint32_t>(node_count),
      .index_capacity = 2 * settings.key_count + settings.content_bytes / 65536,
      .is_remote = true};
  const PoolLocation location =
      settings.device_count > 1 ? start_devices(options) : start_pool_process(options);
  join_nodes(location, 0, node_count);
  load_data();
}

}  // namespace rackpool::tcp_benchmark
