#include "rackpool/node.h"

#include <unistd.h>

#include <bit>

#include "core/base/code_pages.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/rack_directory.h"
#include "core/node/node_core.h"
#include "core/node/session_state.h"
#include "core/pool/open_fabric.h"
#include "core/pool/pool_stop.h"
#include "core/pool/pool_watch.h"

namespace rackpool {

// NOLINTNEXTLINE(performance-unnecessary-value-param): make_unique moves `open_pool`.
Result<Node> detail::Access::join(FabricFactory open_pool, Runtime& runtime,
                                  const JoinOptions& options, const Tuning& tuning) {
  auto core = std::make_unique<NodeCore>(
      std::move(open_pool), runtime,
      MemberSettings{options, tuning, std::make_shared<SharedCounters>()});
  RACKPOOL_TRY(core->start());
  return Node(std::move(core));
}

Result<Node> detail::Access::join_pool_file(const std::filesystem::path& pool_file) {
  RACKPOOL_ASSIGN(
      node, join([pool_file] { return open_local_fabric(pool_file); }, get_system_runtime(), {}));
  node.state_->set_pool_stopper([pool_file] { return complete_pool_stop(pool_file); });
  return std::move(node);
}

void detail::Access::inject_wild_stores(Node& node, std::uint64_t seed, std::uint32_t count,
                                        const std::function<void(PoolOffset)>& before_line_store) {
  if (const std::shared_ptr<Member> member = node.state_->get_member()) {
    member->port.register_thread();
    member->port.inject_wild_stores(seed, count, before_line_store);
  }
}

Session detail::Access::make_session(std::unique_ptr<SessionState> state) {
  return Session(std::move(state));
}

Status validate_cache_bytes(std::string_view name, std::uint64_t cache_bytes) {
  constexpr std::uint64_t kMinCacheBytes = 4096;
  constexpr std::uint64_t kMaxCacheBytes = std::uint64_t{1} << 30;
  if (std::has_single_bit(cache_bytes) && cache_bytes >= kMinCacheBytes &&
      cache_bytes <= kMaxCacheBytes) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_argument,
      concatenate(name, " is ", cache_bytes, " bytes, but must be a power of two from ",
                  kMinCacheBytes, " to ", kMaxCacheBytes));
}

Result<Node> detail::Access::create_node(const JoinOptions& options, const NodeClaim& claim) {
  RACKPOOL_TRY(validate_cache_bytes("cache_bytes", options.cache_bytes));
  populate_code_pages();
  // Resolved once, so that a rejoin does not depend on the working directory or the environment.
  JoinOptions resolved_options = options;
  PoolLocation& location = resolved_options.location;
  location.rack_directory = resolve_rack_directory(location.rack_directory);
  const auto watch = std::make_shared<PoolWatch>(location);
  std::function<bool()> is_pool_replaced;
  if (location.address.empty()) is_pool_replaced = [watch] { return watch->is_pool_replaced(); };
  auto core = std::make_unique<NodeCore>(
      [watch] { return watch->open_pool(); }, get_system_runtime(),
      MemberSettings{resolved_options, {}, std::make_shared<SharedCounters>(), claim},
      std::move(is_pool_replaced));
  if (location.address.empty()) {
    core->set_pool_stopper([directory = location.rack_directory] {
      // A pool process stops the pool that it serves.
      if (::access((directory / "pool.address").c_str(), F_OK) == 0) return Status{};
      return complete_pool_stop(directory / "pool");
    });
  }
  return Node(std::move(core));
}

Status detail::Access::start_node(Node& node) { return node.state_->start(); }

Result<Node> Node::join(const JoinOptions& options) {
  RACKPOOL_ASSIGN(node, detail::Access::create_node(options));
  RACKPOOL_TRY(detail::Access::start_node(node));
  // Over TCP, this round trip waits for the first data connection. The caller may next use up its
  // descriptors or call `exit`, after which none can be opened.
  std::ignore = catch_exceptions([&] { return node.state_->wait_for_member({}); });
  return std::move(node);
}

Node::Node(std::unique_ptr<detail::NodeCore> state) : state_(std::move(state)) {}
Node::Node(Node&&) noexcept = default;
Node& Node::operator=(Node&&) noexcept = default;
Node::~Node() = default;

Status Node::leave() { return state_->is_inherited() ? Status{} : state_->leave_and_stop_pool(); }

Result<Session> Node::open_session(Duration timeout) {
  RACKPOOL_TRY(state_->check_process());
  RACKPOOL_ASSIGN(member, state_->wait_for_member(timeout));
  SectionTable::Slot& slot = member->membership.get_sections().claim_slot();
  return detail::Access::make_session(
      std::make_unique<detail::SessionState>(std::move(member), slot));
}

NodeId Node::get_id() const { return state_->get_id(); }

NodeCounters Node::get_counters() const {
  const SharedCounters& counters = state_->get_counters();
  return {
      counters.fence_count,     counters.freed_block_count, counters.refused_count,
      counters.page_hit_count,  counters.page_miss_count,   counters.evicted_bytes,
      counters.evacuated_bytes, counters.damage_count,      counters.lookup_durations.get_counts()};
}

}  // namespace rackpool
