#include "rackpool/pool.h"

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/heap/pin_table.h"
#include "core/heap/segment_table.h"
#include "core/index/index_sample.h"
#include "core/index/slot.h"
#include "core/layout/level_directory.h"
#include "core/layout/node_record.h"
#include "core/locks/lock_grants.h"
#include "core/node/access.h"
#include "core/pool/consistency_check.h"
#include "core/pool/creation/extension_record.h"
#include "core/pool/creation/initial_words.h"
#include "core/pool/open_fabric.h"
#include "core/pool/pool_counters.h"
#include "core/pool/port_repair.h"
#include "core/pool/stored_layout.h"
#include "core/recovery/rollback.h"

namespace rackpool {

struct detail::InspectorState : ProcessLocalState<InspectorState> {
  // Calls `read(port)` and returns its result if the link survived. A link that is lost, as after a
  // restart of the pool process, is replaced once.
  template <typename Reader>
  Result<std::invoke_result_t<Reader, Port&>> read_pool(Reader read) {
    constexpr std::size_t kCacheBytes = std::size_t{64} << 10;
    RACKPOOL_TRY(check_process());
    for (int attempt = 0; attempt < 2; ++attempt) {
      std::unique_lock lock(mutex);
      if (!port) {
        RACKPOOL_ASSIGN(link, fabric->open_inspection_link());
        port = fabric->create_port(std::move(link), runtime, CacheMode::fast, kCacheBytes);
      }
      const std::shared_ptr<Port> current = port;
      lock.unlock();
      current->register_thread();
      auto result = read(*current);
      if (current->confirm_round_trips()) return result;
      lock.lock();
      if (port == current) port.reset();
      if (const Error* const loss = current->get_shard_loss(); loss != nullptr && attempt != 0)
        return tl::unexpected(*loss);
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

NodeStatus describe_node(NodeId id, const PortWord& port, const NodeRecord& record, Epoch epoch) {
  NodeStatus node{.id = id,
                  .state = NodeState::fenced,
                  .incarnation = port.incarnation,
                  .is_revoked = port.state == PortState::revoked,
                  .is_quarantined = port.is_quarantined};
  if (port.state == PortState::unused ||
      (port.state != PortState::attached &&
       record.departed_incarnation == to_integer(port.incarnation))) {
    node.state = NodeState::absent;
  }
  if (port.state != PortState::attached) return node;
  node.state = NodeState::live;
  node.lag_epochs = count_lag(decode_lease(id, record.lease).value_or(Epoch{0}), epoch);
  node.page_hit_count = record.page_hit_count;
  node.page_miss_count = record.page_miss_count;
  return node;
}

// `nodes` has an entry for each possible node id. Closed segments have no owner, so their bytes
// count for the node that wrote them last, or for `heir` if that is not live.
void count_segment(const SegmentState& segment, const RecoveryState& recovery,
                   std::span<NodeStatus> nodes, NodeStatus& heir, PoolStatus& status) {
  const std::uint64_t segment_bytes = status.options.segment_bytes;
  const Permission& permission = segment.permission;
  if (permission.holds_index()) return;
  if (segment.is_free()) status.free_segment_bytes += segment_bytes;
  if (recovery.is_unrecovered(permission)) ++status.unrecovered_segment_count;
  NodeStatus& owner = nodes[to_integer(get_node_id(permission.owner))];
  const bool is_quarantined =
      owner.is_quarantined && owner.incarnation == permission.owner && permission.is_writable;
  if (is_quarantined) owner.quarantined_bytes += segment_bytes;
  const std::uint64_t sealed_bytes = std::min(permission.sealed_bytes, segment_bytes);
  const std::uint64_t pending_bytes = segment.is_retired() ? segment_bytes : 0;
  const std::uint64_t live_bytes =
      std::min(segment.get_live_bytes(), segment_bytes - pending_bytes);
  status.pending_reclaim_bytes += pending_bytes;
  if (segment.is_pinned) status.pinned_bytes += segment_bytes;
  if (!is_quarantined && !segment.is_pinned)
    status.free_bytes += segment_bytes - pending_bytes - live_bytes;

  const bool is_owned = owner.state == NodeState::live && owner.incarnation == permission.owner;
  if (is_owned) {
    owner.owned_bytes += segment_bytes;
    owner.exposed_bytes += permission.is_writable ? segment_bytes - sealed_bytes : 0;
    owner.pending_reclaim_bytes += pending_bytes;
  }
  NodeStatus& writer = is_owned ? owner : nodes[segment.get_summary().writer_id];
  NodeStatus& node = writer.state == NodeState::live ? writer : heir;
  (segment.get_kind() == ObjectKind::page ? node.page_bytes : node.value_bytes) += live_bytes;
}

PoolStatus read_status(Port& port, const Layout& layout, Runtime& runtime) {
  const Geometry& geometry = layout.geometry;
  std::ignore = LevelDirectory(layout).refresh(port);
  SegmentTable table(port, layout, runtime);
  PoolStatus status{.pool_id = geometry.pool_id,
                    .is_remote = port.has_network_latency(),
                    .options = layout.get_options(),
                    .capacity_bytes = layout.get_data_bytes()};
  status.safe_epoch = port.load_word(layout.safe_epoch);
  status.epoch = port.load_word(layout.epoch);
  const RecoveryState recovery(port, layout);
  std::vector<std::uint64_t> words(geometry.port_count * kRecordBytes / kWordBytes);
  port.load_words(geometry.get_record_offset(NodeId{0}), words);

  std::vector<NodeStatus> nodes(kMaxNodeCount);
  std::uint64_t takeover_epoch = 0;
  for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
    NodeRecord record;
    std::memcpy(static_cast<void*>(&record), &words[id * kRecordBytes / kWordBytes], sizeof record);
    nodes[id] = describe_node(NodeId{id}, recovery.get_ports()[id], record, Epoch{status.epoch});
    nodes[id].pinned_bytes =
        PinTable(port, layout).list_pins(NodeId{id}).size() * geometry.get_segment_bytes();
    if (nodes[id].state != NodeState::live) nodes[id].quarantined_bytes = nodes[id].pinned_bytes;
    if (record.takeover_epoch > takeover_epoch && record.takeover_epoch <= status.epoch) {
      takeover_epoch = record.takeover_epoch;
      status.ticking_node = NodeId{id};
    }
  }
  const auto first_live = std::ranges::find(nodes, NodeState::live, &NodeStatus::state);
  NodeStatus& heir = first_live == nodes.end() ? nodes[0] : *first_live;
  table.visit_all(
      [&](const SegmentState& segment) { count_segment(segment, recovery, nodes, heir, status); });
  for (const NodeStatus& node : std::span(nodes).first(geometry.port_count)) {
    if (to_integer(node.id) < status.options.node_count || node.is_quarantined ||
        (!node.is_revoked && node.state != NodeState::absent))
      status.nodes.push_back(node);
  }
  return status;
}

IndexUsage sample_index(Port& port, const Layout& layout) {
  std::ignore = LevelDirectory(layout).refresh(port);
  std::vector<std::uint64_t> words;
  IndexUsage usage;
  for (std::size_t level = 0; level < layout.levels->get_level_count(); ++level) {
    load_sample_rows(port, layout, level, 0, 1, words);
    const auto estimate_count = [&](ObjectKind kind) {
      const std::uint64_t slot_count = std::ranges::count_if(words, [&](std::uint64_t word) {
        return Slot(word).is_committed() && Slot(word).get_kind() == kind;
      });
      return slot_count * layout.levels->get_bucket_count(level) / (words.size() / kWordsPerLine);
    };
    usage.value_count += estimate_count(ObjectKind::value);
    usage.page_count += estimate_count(ObjectKind::page);
  }
  return usage;
}

}  // namespace

Status create_pool(const std::filesystem::path& path, const PoolOptions& options) {
  return detail::Access::create_pool(path, options, {});
}

Status detail::Access::create_pool(const std::filesystem::path& path, const PoolOptions& options,
                                   const FormatTuning& tuning) {
  Runtime& runtime = get_system_runtime();
  const std::uint64_t pool_id = runtime.get_random() | 1;
  const std::uint64_t hash_seed = runtime.get_random();
  RACKPOOL_ASSIGN(geometry, plan_pool(options, pool_id, hash_seed, tuning));
  RACKPOOL_ASSIGN(layout, Layout::parse(geometry));
  const std::uint64_t file_bytes = PoolFileLayout(geometry).file_bytes;
  std::error_code error;
  const auto space = std::filesystem::space(path.parent_path() / ".", error);
  if (!tuning.is_sparse && file_bytes > space.available && !is_character_file(path, error)) {
    return make_error(ErrorCode::full, concatenate("the pool needs ", format_size(file_bytes),
                                                   ", but the file system of ", path, " has only ",
                                                   format_size(space.available), " available"));
  }
  wait_for_extensions_of_missing_pools();
  return create_pool_file(path, geometry, make_initial_fills(layout), tuning.is_sparse);
}

Result<std::uint64_t> compute_pool_file_bytes(const PoolOptions& options) {
  RACKPOOL_ASSIGN(geometry, plan_pool(options, /*pool_id=*/1, /*hash_seed=*/0));
  return PoolFileLayout(geometry).file_bytes;
}

Result<PoolOptions> load_pool_options(const std::filesystem::path& pool_file) {
  RACKPOOL_ASSIGN(file, PoolFile::open(pool_file));
  return load_stored_layout(file).map(&Layout::get_options);
}

Result<PoolOptions> load_initial_pool_options(const std::filesystem::path& pool_file) {
  RACKPOOL_ASSIGN(file, PoolFile::open(pool_file));
  RACKPOOL_ASSIGN(layout, Layout::parse(file.get_geometry()));
  return layout.get_initial_options();
}

Result<Inspector> detail::Access::open_inspector(std::shared_ptr<Fabric> fabric, Runtime& runtime) {
  RACKPOOL_ASSIGN(layout, Layout::parse(fabric->get_geometry()));
  return Inspector(
      std::unique_ptr<InspectorState>(new InspectorState{{}, std::move(fabric), layout, runtime}));
}

Result<Inspector> detail::Access::inspect_pool_file(const std::filesystem::path& pool_file) {
  RACKPOOL_ASSIGN(fabric, open_local_fabric(pool_file));
  return open_inspector(std::move(fabric));
}

Result<std::vector<NodeId>> detail::Access::list_node_ids(Inspector& inspector) {
  return inspector.state_->read_pool([&](Port& port) {
    const Layout layout = inspector.state_->layout.bind_port(port);
    std::vector<NodeId> ids(layout.get_usable_port_count());
    for (std::size_t index = 0; index < ids.size(); ++index)
      ids[index] = layout.get_usable_port(index, layout.get_node_count());
    return ids;
  });
}

Result<bool> detail::Access::is_node_id_used(Inspector& inspector, NodeId node_id) {
  return inspector.state_->read_pool([node_id](Port& port) {
    return PortWord::decode(port.load_word(Geometry::get_port_offset(node_id))).state !=
           PortState::unused;
  });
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
  return state_->read_pool([this](Port& port) {
    PoolStatus status = read_status(port, state_->layout.bind_port(port), state_->runtime);
    state_->fabric->add_host_names(status);
    return status;
  });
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

Result<IndexUsage> Inspector::estimate_index_usage() {
  return state_->read_pool(
      [this](Port& port) { return sample_index(port, state_->layout.bind_port(port)); });
}

Result<CheckReport> Inspector::check() {
  std::optional<Error> loss;
  Result<CheckReport> result = state_->read_pool([&](Port& port) {
    CheckReport report = check_consistency(port, state_->layout.bind_port(port));
    if (port.get_shard_loss() != nullptr) loss = *port.get_shard_loss();
    for (const auto find_damage : {find_lock_damage, find_control_damage, find_port_damage}) {
      const std::vector<std::string> problems = find_damage(port, state_->layout);
      report.problem_count += problems.size();
      report.problems.insert(report.problems.begin(), problems.begin(), problems.end());
    }
    return report;
  });
  if (loss) return tl::unexpected(*loss);
  return result;
}

Status Inspector::confirm_fence(std::optional<NodeId> node_id) {
  RACKPOOL_TRY(state_->check_process());
  return state_->fabric->confirm_fence(node_id);
}

Status Inspector::confirm_host_fence(std::string_view host_name) {
  RACKPOOL_TRY(state_->check_process());
  return state_->fabric->confirm_host_fence(host_name);
}

Status Inspector::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  RACKPOOL_TRY(state_->check_process());
  return state_->fabric->inject_fault(node_id, fault, amount);
}

}  // namespace rackpool
