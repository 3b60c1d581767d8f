#include "rackpool/pool.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "fabric/mapped/pool_file.h"
#include "heap/segment_table.h"
#include "membership/lease_scan.h"
#include "node/access.h"
#include "recovery/consistency_check.h"

namespace rackpool {

struct detail::InspectorState {
  // Calls `read(port)` and returns its result if the link survived. A link that is lost, as after a
  // restart of the pool process, is replaced once.
  template <typename Reader>
  Result<std::invoke_result_t<Reader, Port&>> read_pool(Reader read) {
    constexpr std::size_t kCacheBytes = std::size_t{64} << 10;
    for (int attempt = 0; attempt < 2; ++attempt) {
      std::unique_lock lock(mutex);
      if (!port) {
        RACKPOOL_ASSIGN(link, fabric->open_inspection_link());
        port = create_port(std::move(link), layout.geometry, runtime, CacheMode::fast, kCacheBytes);
      }
      const std::shared_ptr<Port> current = port;
      lock.unlock();
      current->register_thread();
      auto result = read(*current);
      if (current->confirm_round_trips()) return result;
      lock.lock();
      if (port == current) port.reset();
    }
    return make_error(ErrorCode::unavailable, "the connection to the pool was lost");
  }

  const std::shared_ptr<Fabric> fabric;
  const Layout layout;
  Runtime& runtime;
  Mutex mutex;
  std::shared_ptr<Port> port;
};

namespace {

// A record is untrusted, so its byte counts are limited to what the node really owns.
NodeStatus describe_node(NodeId id, const PortWord& port, const NodeRecord& record,
                         std::uint64_t owned_bytes, Epoch epoch) {
  NodeStatus node{.id = id,
                  .state = NodeState::fenced,
                  .incarnation = port.incarnation,
                  .is_revoked = port.state == PortState::revoked,
                  .owned_bytes = owned_bytes};
  if (port.state == PortState::unused ||
      (port.state != PortState::attached &&
       record.departed_incarnation == to_integer(port.incarnation))) {
    node.state = NodeState::absent;
  }
  if (port.state != PortState::attached) return node;
  node.state = NodeState::live;
  node.lag_epochs = count_lag(decode_lease(id, record.lease).value_or(Epoch{0}), epoch);
  const NodeStatistics& statistics = record.statistics;
  // Segments that the node has claimed since its report count as full.
  const std::uint64_t reported_bytes = std::min(statistics.owned_bytes, owned_bytes);
  node.value_bytes = std::min(statistics.value_bytes, reported_bytes);
  node.page_bytes = std::min(statistics.page_bytes, reported_bytes - node.value_bytes);
  node.pending_reclaim_bytes = std::min(statistics.pending_reclaim_bytes,
                                        reported_bytes - node.value_bytes - node.page_bytes);
  node.page_hit_count = statistics.page_hit_count;
  node.page_miss_count = statistics.page_miss_count;
  return node;
}

PoolStatus read_status(Port& port, const Layout& layout, Runtime& runtime) {
  const Geometry& geometry = layout.geometry;
  SegmentTable table(port, layout, runtime);
  PoolStatus status{.pool_id = geometry.pool_id,
                    .is_remote = port.is_remote(),
                    .options = layout.get_options(),
                    .capacity_bytes = layout.data_end - layout.data_begin};
  status.safe_epoch = port.load_word(layout.safe_epoch);
  status.epoch = port.load_word(layout.epoch);
  const std::vector<PortWord> ports = table.load_ports();
  const bool is_rollback_pending = port.load_word(layout.get_signal_offset(Signal::recovered)) <
                                   count_revoked_incarnations(ports);
  std::vector<std::uint64_t> words(geometry.port_count * kRecordBytes / kWordBytes);
  port.load_words(geometry.get_record_offset(NodeId{0}), words);

  std::vector<std::uint64_t> owned_bytes(kMaxNodeCount);
  std::vector<std::uint64_t> exposed_bytes(kMaxNodeCount);
  for (const Permission& permission : table.load_all()) {
    const std::size_t owner_id = to_integer(get_node_id(permission.owner));
    if (permission == Permission{}) {
      status.free_segment_bytes += geometry.get_segment_bytes();
    } else if (is_unrecovered(permission, ports)) {
      if (is_rollback_pending) ++status.unrecovered_segment_count;
    } else {
      owned_bytes[owner_id] += geometry.get_segment_bytes();
      if (permission.is_writable) exposed_bytes[owner_id] += geometry.get_segment_bytes();
    }
  }

  status.free_bytes = status.free_segment_bytes;
  std::uint64_t takeover_epoch = 0;
  for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
    NodeRecord record;
    std::memcpy(static_cast<void*>(&record), &words[id * kRecordBytes / kWordBytes], sizeof record);
    NodeStatus node =
        describe_node(NodeId{id}, ports[id], record, owned_bytes[id], Epoch{status.epoch});
    if (id >= layout.parameters.node_count && (node.is_revoked || node.state == NodeState::absent))
      continue;
    node.exposed_bytes = exposed_bytes[id];
    status.pending_reclaim_bytes += node.pending_reclaim_bytes;
    if (node.state == NodeState::live) {
      status.free_bytes += std::min(record.statistics.owned_bytes, node.owned_bytes) -
                           node.value_bytes - node.page_bytes - node.pending_reclaim_bytes;
    }
    if (record.takeover_epoch > takeover_epoch && record.takeover_epoch <= status.epoch) {
      takeover_epoch = record.takeover_epoch;
      status.ticking_node = node.id;
    }
    status.nodes.push_back(node);
  }
  return status;
}

}  // namespace

Status create_pool(const std::filesystem::path& path, const PoolOptions& options) {
  Runtime& runtime = get_system_runtime();
  const std::uint64_t pool_id = runtime.get_random() | 1;
  const std::uint64_t hash_seed = runtime.get_random();
  RACKPOOL_ASSIGN(geometry, plan_pool(options, pool_id, hash_seed));
  // A pool that exceeds its file system works only while it is sparse, so its index stays zero.
  std::error_code error;
  const auto space = std::filesystem::space(std::filesystem::absolute(path).parent_path(), error);
  if (to_integer(geometry.get_end_offset()) > space.available) {
    geometry = *plan_pool(options, pool_id, hash_seed, {.empty_slot_word = 0});
  }
  RACKPOOL_ASSIGN(layout, Layout::parse(geometry));
  return create_pool_file(path, geometry, layout.get_initial_fill());
}

Result<std::uint64_t> compute_pool_file_bytes(const PoolOptions& options) {
  RACKPOOL_ASSIGN(geometry, plan_pool(options, /*pool_id=*/1, /*hash_seed=*/0));
  return PoolFileLayout(geometry).file_bytes;
}

Result<Inspector> detail::Access::open_inspector(std::shared_ptr<Fabric> fabric, Runtime& runtime) {
  RACKPOOL_ASSIGN(layout, Layout::parse(fabric->get_geometry()));
  return Inspector(
      std::unique_ptr<InspectorState>(new InspectorState{std::move(fabric), layout, runtime}));
}

Result<Inspector> Inspector::open(const PoolLocation& location) {
  RACKPOOL_ASSIGN(fabric, open_fabric(location));
  return detail::Access::open_inspector(std::move(fabric));
}

Inspector::Inspector(std::unique_ptr<detail::InspectorState> state) : state_(std::move(state)) {}
Inspector::Inspector(Inspector&&) noexcept = default;
Inspector& Inspector::operator=(Inspector&&) noexcept = default;
Inspector::~Inspector() = default;

Result<std::uint64_t> Inspector::get_epoch() {
  return state_->read_pool([this](Port& port) { return port.load_word(state_->layout.epoch); });
}

Result<PoolStatus> Inspector::get_status() {
  return state_->read_pool(
      [this](Port& port) { return read_status(port, state_->layout, state_->runtime); });
}

Result<PoolStatus> Inspector::get_verified_status() {
  constexpr Duration kMaxPollInterval = std::chrono::milliseconds(10);
  Runtime& runtime = state_->runtime;
  RACKPOOL_ASSIGN(status, get_status());
  const TimePoint deadline = runtime.get_time() + status.options.lease_duration;
  while (std::ranges::count(status.nodes, NodeState::live, &NodeStatus::state) > 0) {
    const bool has_expired = runtime.get_time() >= deadline;
    runtime.sleep_for(std::min(status.options.tick_interval, kMaxPollInterval));
    RACKPOOL_ASSIGN(later_status, get_status());
    if (later_status.epoch != status.epoch) return std::move(later_status);
    status = std::move(later_status);
    for (NodeStatus& node : status.nodes) {
      if (has_expired && node.state == NodeState::live) node.state = NodeState::fenced;
    }
  }
  return std::move(status);
}

Result<CheckReport> Inspector::check() {
  return state_->read_pool([this](Port& port) { return check_consistency(port, state_->layout); });
}

Status Inspector::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  return state_->fabric->inject_fault(node_id, fault, amount);
}

}  // namespace rackpool
