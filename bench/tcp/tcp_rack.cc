#include <future>

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "rackpool/page_cache.h"
#include "rackpool/pool.h"
#include "systems.h"
#include "tools/rack/launcher.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/process.h"
#include "tools/rack/teardown.h"

namespace rackpool::tcp_benchmark {
namespace {

constexpr std::string_view kTenant = "tenant";

PageSource make_page_source(const Settings& settings) {
  return {
      {kTenant, "content"}, settings.content_bytes, [](std::uint64_t offset, MutableBytes output) {
        fill_content(offset, output);
        return Status{};
      }};
}

class PutBatch {
 public:
  PutBatch(std::size_t size, std::size_t value_bytes)
      : keys_(size), values_(size * value_bytes), writes_(size) {}

  template <typename Generator>
  std::size_t put_values(Session& session, Generator generate_key_index) {
    const std::size_t value_bytes = values_.size() / writes_.size();
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      const std::uint64_t key_index = generate_key_index();
      const MutableBytes value = std::span(values_).subspan(index * value_bytes, value_bytes);
      keys_[index] = make_key(key_index);
      fill_content(key_index * value_bytes, value);
      writes_[index].key = {kTenant, {keys_[index].data(), kKeyBytes}};
      writes_[index].value = value;
    }
    get_or_throw(session.put_batch(writes_));
    return writes_.size();
  }

 private:
  std::vector<std::array<char, kKeyBytes>> keys_;
  std::vector<std::byte> values_;
  std::vector<Write> writes_;
};

}  // namespace

TcpRack::RackDirectory::~RackDirectory() { static_cast<void>(rack::stop_rack({get_path()})); }

PoolLocation TcpRack::start_devices(const PoolOptions& options) {
  std::async(std::launch::async, [&] {
    pin_thread(settings_.server_cores);
    get_or_throw(rack::start_pool_process({directory_.get_path()},
                                          {.pool = options, .device_count = settings_.device_count},
                                          rack::StartMode::detached));
  }).get();
  const std::span cores(settings_.server_cores);
  const std::size_t share = cores.size() / settings_.device_count;
  for (std::uint32_t id = 0; share != 0 && id < settings_.device_count; ++id) {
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
  process_.emplace(settings_, arguments);
  wait_until("rackpool-pool", [&] { return Inspector::open(location).has_value(); });
  return location;
}

TcpRack::TcpRack(const Settings& settings, std::size_t node_count) : settings_(settings) {
  const PoolOptions options{
      .pool_bytes = 2 * settings.content_bytes + 2 * settings.key_count * settings.value_bytes +
                    (std::uint64_t{1} << 30),
      .node_count = static_cast<std::uint32_t>(node_count),
      .index_capacity = 2 * settings.key_count + settings.content_bytes / 65536,
      .is_remote = true};
  const PoolLocation location =
      settings.device_count > 1 ? start_devices(options) : start_pool_process(options);
  for (std::uint32_t id = 0; id < node_count; ++id) {
    nodes_.push_back(get_or_throw(Node::join({.location = location, .node_id = NodeId{id}})));
  }
  std::vector<std::future<void>> loads;
  loads.reserve(node_count);
  for (std::size_t index = 0; index < node_count; ++index) {
    loads.push_back(std::async(std::launch::async, &TcpRack::load_data, this, index));
  }
  for (auto& load : loads) load.get();
}

void TcpRack::load_data(std::size_t node_index) {
  Session session = get_or_throw(nodes_[node_index].open_session());
  constexpr std::size_t kLoadBatchSize = 256;
  PutBatch batch(kLoadBatchSize, settings_.value_bytes);
  for (std::uint64_t index = node_index; index < settings_.key_count;)
    batch.put_values(
        session, [&] { return std::exchange(index, index + nodes_.size()) % settings_.key_count; });
  constexpr std::size_t kLoadBytes = std::size_t{1} << 20;
  std::vector<std::byte> buffer(kLoadBytes);
  const std::uint64_t read_count = settings_.content_bytes / kLoadBytes;
  for (std::uint64_t index = read_count * node_index / nodes_.size();
       index < read_count * (node_index + 1) / nodes_.size(); ++index) {
    get_or_throw(
        page_cache::read(session, make_page_source(settings_), index * kLoadBytes, buffer));
  }
}

Step TcpRack::make_batch_step(std::size_t node_index, Operation operation, std::size_t batch_size) {
  return operation == Operation::get ? make_lookup_step(node_index, batch_size)
                                     : make_put_step(node_index, batch_size);
}

Step TcpRack::make_put_step(std::size_t node_index, std::size_t batch_size) {
  return [session = std::make_shared<Session>(get_or_throw(nodes_[node_index].open_session())),
          key_count = settings_.key_count,
          batch = PutBatch(batch_size, settings_.value_bytes)](std::mt19937_64& generator) mutable {
    return batch.put_values(*session, [&] { return generator() % key_count; });
  };
}

Step TcpRack::make_lookup_step(std::size_t node_index, std::size_t batch_size) {
  struct Request {
    std::uint64_t key_index;
    std::array<char, kKeyBytes> key;
  };
  return [session = std::make_shared<Session>(get_or_throw(nodes_[node_index].open_session())),
          key_count = settings_.key_count, value_bytes = settings_.value_bytes,
          values = std::vector<std::byte>(batch_size * settings_.value_bytes),
          requests = std::vector<Request>(batch_size),
          lookups = std::vector<Lookup>(batch_size)](std::mt19937_64& generator) mutable {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      Request& request = requests[index];
      request.key_index = generator() % key_count;
      request.key = make_key(request.key_index);
      lookups[index].key = {kTenant, {request.key.data(), kKeyBytes}};
      lookups[index].output = std::span(values).subspan(index * value_bytes, value_bytes);
    }
    get_or_throw(session->get_batch(lookups));
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (!lookups[index].result) get_or_throw(lookups[index].result);
      check_content(requests[index].key_index * value_bytes, lookups[index].output);
    }
    return requests.size();
  };
}

Step TcpRack::make_read_step(std::size_t node_index) {
  return [session = std::make_shared<Session>(get_or_throw(nodes_[node_index].open_session())),
          source = make_page_source(settings_),
          output =
              std::vector<std::byte>(settings_.read_bytes)](std::mt19937_64& generator) mutable {
    const std::uint64_t offset = generator() % (source.size / output.size()) * output.size();
    if (get_or_throw(page_cache::read(*session, source, offset, output)).waited_for_load) {
      throw std::runtime_error(concatenate("the page at offset ", offset, " was not in the pool"));
    }
    check_content(offset, output);
    return output.size();
  };
}

}  // namespace rackpool::tcp_benchmark
