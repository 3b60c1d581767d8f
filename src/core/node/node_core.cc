#include "core/node/node_core.h"

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/priority_boost.h"

namespace rackpool::detail {
namespace {

constexpr int kMaxReleaseRetryCount = 100;
constexpr Duration kReleaseRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxRejoinDelay = std::chrono::milliseconds(100);
// A larger rack's limit, so that all nodes together attempt about 1,300 joins a second at most.
constexpr Duration kMaxRejoinDelayPerNode = std::chrono::milliseconds(1);
constexpr Duration kPoolCheckInterval = std::chrono::milliseconds(100);

// Ids that read as attached come last: they are free only if their process has died, and over TCP
// each refusal takes a new connection.
Result<std::vector<NodeId>> list_application_ids(Fabric& fabric, const Layout& layout) {
  RACKPOOL_ASSIGN(link, fabric.open_inspection_link());
  const auto first = static_cast<std::uint32_t>(layout.parameters.node_capacity);
  std::vector<NodeId> ids;
  std::vector<WordOperation> loads;
  for (std::uint32_t id = first; id < layout.geometry.port_count; ++id) {
    ids.push_back(NodeId{id});
    loads.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
  }
  link->execute(loads);
  std::ranges::stable_partition(ids, [&](NodeId id) {
    return PortWord::decode(loads[to_integer(id) - first].result).state != PortState::attached;
  });
  return ids;
}

// Makes `layout` adopt the pool's node count. If that word is damaged, an id that has been used
// before counts.
Status load_node_count(Fabric& fabric, const Layout& layout, NodeId node_id) {
  if (!layout.has_spare_node_ids()) return {};
  RACKPOOL_ASSIGN(link, fabric.open_inspection_link());
  const bool is_reserved = to_integer(node_id) < layout.parameters.node_capacity;
  std::array loads{
      WordOperation{.offset = get_size_word_offset(layout.geometry, SizeWord::node_count)},
      WordOperation{.offset = Geometry::get_port_offset(is_reserved ? node_id : NodeId{0})}};
  link->execute(loads);
  if (loads[1].result == kAllOnes)
    return make_error(ErrorCode::unavailable, "the pool is unreachable");
  layout.adopt_size_word(SizeWord::node_count, loads[0].result);
  if (is_reserved && !layout.decode_node_count(loads[0].result) && loads[1].result != 0)
    layout.known_node_count.raise_to(to_integer(node_id) + 1);
  return {};
}

}  // namespace

NodeCore::NodeCore(FabricFactory open_pool, Runtime& runtime, MemberSettings settings,
                   std::function<bool()> is_pool_replaced)
    : open_pool_(std::move(open_pool)),
      is_pool_replaced_(std::move(is_pool_replaced)),
      runtime_(runtime),
      settings_(std::move(settings)),
      node_id_(settings_.options.node_id.value_or(NodeId{})),
      member_changed_(runtime),
      supervisor_(runtime) {}

Status NodeCore::start() {
  RACKPOOL_TRY(join_and_notify());
  return catch_exceptions([this] {
    supervisor_.start("pool-supervisor", ThreadPriority::normal,
                      [this] { return run_supervisor(); });
    return Status();
  });
}

void NodeCore::leave() {
  const std::lock_guard leave_lock(leave_mutex_);
  supervisor_.stop();
  std::shared_ptr<Member> member;
  {
    const std::lock_guard lock(mutex_);
    has_left_ = true;
    member.swap(member_);
  }
  member_changed_.notify_all();
  if (member) {
    member->leave();
    fenced_members_.push_back(std::exchange(member, nullptr));
  }
  // Sessions may keep their member for long, but their calls in flight end soon.
  release_fenced_members();
  for (int count = 0; count < kMaxReleaseRetryCount && !fenced_members_.empty(); ++count) {
    runtime_.sleep_for(kReleaseRetryInterval);
    release_fenced_members();
  }
}

void NodeCore::release_fenced_members() {
  std::erase_if(fenced_members_, [](const std::weak_ptr<Member>& fenced_member) {
    const std::shared_ptr<Member> member = fenced_member.lock();
    return !member || member->port.try_release_mappings();
  });
}

std::shared_ptr<Member> NodeCore::get_member() {
  const std::lock_guard lock(mutex_);
  return member_;
}

Result<std::shared_ptr<Member>> NodeCore::wait_for_member(Duration timeout) {
  const TimePoint deadline = add_saturating(runtime_.get_time(), std::max(timeout, Duration{}));
  while (true) {
    const std::uint32_t ticket = member_changed_.get_ticket();
    if (std::shared_ptr<Member> member = get_member()) {
      member->port.register_thread();
      if (member->port.is_attached()) return member;
    }
    const Duration remaining = deadline - runtime_.get_time();
    {
      const std::lock_guard lock(mutex_);
      if (join_error_ && join_error_->code == ErrorCode::corrupt)
        return tl::unexpected(*join_error_);
      if (has_left_ || remaining <= Duration{}) {
        return make_error(
            ErrorCode::unavailable,
            concatenate("node ", to_integer(get_id()),
                        has_left_ ? " has left the rack" : " is fenced and has not rejoined",
                        join_error_ ? ": " + join_error_->describe() : ""));
      }
    }
    member_changed_.wait(ticket, remaining);
  }
}

Status NodeCore::join_and_notify() {
  Status status = catch_exceptions([this] { return join(); });
  if (!status) {
    const std::lock_guard lock(mutex_);
    join_error_ = status.error();
  }
  member_changed_.notify_all();
  return status;
}

Status NodeCore::join() {
  // The supervisor catches no exception outside this function.
  fenced_members_.reserve(fenced_members_.size() + 1);
  RACKPOOL_ASSIGN(fabric, open_pool_());
  RACKPOOL_ASSIGN(layout, Layout::parse(fabric->get_geometry()));
  if (pool_id_ && *pool_id_ != layout.geometry.pool_id) {
    const std::string reason = "the pool was replaced by another, so its values are lost";
    if (!settings_.options.accept_new_pool) return make_error(ErrorCode::corrupt, reason);
    // An earlier attempt may have found the old pool lost, which `wait_for_member` reports at once.
    std::unique_lock lock(mutex_);
    join_error_.reset();
    lock.unlock();
    if (settings_.options.on_event) {
      settings_.options.on_event({NodeEvent::Kind::pool_replaced, get_id(), predecessor_, reason});
    }
    predecessor_ = Incarnation::none;
    seen_epoch_ = {};
    resources_.reset();
  }
  pool_id_ = layout.geometry.pool_id;
  if (!resources_)
    resources_ = std::make_unique<MemberResources>(*fabric, layout, runtime_, settings_.options);
  RACKPOOL_ASSIGN(attachment, attach(*fabric, layout));
  std::unique_ptr<ScopedPriorityBoost> boost = std::move(attachment.boost);
  RACKPOOL_TRY(check_pool_history(*attachment.link, layout, seen_epoch_));

  auto member = std::make_shared<Member>(std::move(attachment),
                                         std::move(*std::exchange(resources_, nullptr)), layout,
                                         runtime_, settings_);
  member->rack_directory = settings_.options.location.rack_directory;
  predecessor_ = member->port.get_incarnation();
  node_id_ = member->get_id();
  rejoin_backoff_.emplace(
      runtime_, layout.parameters.tick_interval,
      std::max({std::min<Duration>(layout.parameters.renew_deadline / 10, kMaxRejoinDelay),
                2 * layout.parameters.tick_interval,
                static_cast<std::int64_t>(layout.get_node_count()) * kMaxRejoinDelayPerNode}));
  const auto wake_supervisor = [this] { supervisor_.wake(); };
  const auto on_detached = [this](const char* reason) {
    detachment_reason_.store(reason);
    supervisor_.wake();
  };
  if (Status adoption = catch_exceptions([&] { return adopt_index_levels(*member); }); !adoption) {
    member->stop();
    return adoption;
  }
  const Status status = catch_exceptions([&] { member->start(on_detached, wake_supervisor); });
  if (!status) {
    member->stop();
    detachment_reason_.store(nullptr);
    return make_error(ErrorCode::unavailable, "cannot create a thread: " + status.error().message);
  }
  boost.reset();
  member->report_event(NodeEvent::Kind::joined, predecessor_, {});
  const std::lock_guard lock(mutex_);
  member_ = std::move(member);
  join_error_.reset();
  return {};
}

Result<Attachment> NodeCore::attach(Fabric& fabric, const Layout& layout) {
  const std::optional<NodeId> node_id = settings_.options.node_id;
  if (!node_id) return attach_application(fabric, layout);
  if (to_integer(*node_id) >= layout.parameters.node_count)
    RACKPOOL_TRY(load_node_count(fabric, layout, *node_id));
  if (to_integer(*node_id) >= layout.get_node_count()) {
    settings_.claim.on_refused();
    return make_error(ErrorCode::invalid_argument,
                      concatenate("node_id is ", to_integer(*node_id), ", but the pool has ",
                                  layout.get_node_count(), " nodes"));
  }
  const NodeClaim& claim = settings_.claim;
  // An attach to another host's id would delay that host's node.
  if (claim.token != 0 && !claim.is_forced) {
    RACKPOOL_ASSIGN(link, fabric.open_inspection_link());
    RACKPOOL_TRY(verify_claim(make_executor(*link), layout, *node_id, claim, false));
  }
  RACKPOOL_ASSIGN(attachment, attach_node(fabric, layout, runtime_, *node_id, predecessor_));
  if (claim.token != 0) attachment.link->register_thread();
  RACKPOOL_TRY(verify_claim(make_executor(*attachment.link), layout, *node_id, claim, true));
  return std::move(attachment);
}

// An application keeps its id across a rejoin unless another has taken it meanwhile.
Result<Attachment> NodeCore::attach_application(Fabric& fabric, const Layout& layout) {
  if (predecessor_ != Incarnation::none) {
    auto attachment =
        attach_node(fabric, layout, runtime_, get_node_id(predecessor_), predecessor_);
    if (!has_error(attachment, ErrorCode::conflict)) return attachment;
  }
  Error error{ErrorCode::full, concatenate("all ", layout.get_application_count(),
                                           " application ids of the pool are in use")};
  RACKPOOL_ASSIGN(ids, list_application_ids(fabric, layout));
  for (const NodeId id : ids) {
    // A cut or stalled link is refused at once. A pool that is silent for one id is so for all.
    constexpr Duration kRefusalTimeout = std::chrono::seconds(1);
    const TimePoint deadline = runtime_.get_time() + kRefusalTimeout;
    auto attachment = attach_node(fabric, layout, runtime_, id, Incarnation::none);
    if (has_error(attachment, ErrorCode::unavailable) && runtime_.get_time() < deadline) {
      error = attachment.error();
    } else if (!has_error(attachment, ErrorCode::conflict)) {
      return attachment;
    }
  }
  return tl::unexpected(error);
}

Duration NodeCore::run_supervisor() {
  if (const std::shared_ptr<Member> member = get_member()) {
    member->report_logged_fences();
    if (is_pool_replaced_ &&
        catch_exceptions([this] { return Result<bool>(is_pool_replaced_()); }).value_or(false)) {
      detachment_reason_.store("its pool was deleted, moved or replaced");
    }
  }
  if (const char* reason = detachment_reason_.exchange(nullptr)) {
    std::shared_ptr<Member> member;
    {
      const std::lock_guard lock(mutex_);
      member.swap(member_);
    }
    settings_.counters->fence_count.fetch_add(1, std::memory_order_relaxed);
    const std::string section = member->membership.describe_old_section();
    member->report_event(NodeEvent::Kind::fenced, predecessor_,
                         section.empty() ? reason : concatenate(reason, "; ", section));
    member->stop();
    // The agent may have reported the same detachment meanwhile.
    detachment_reason_.store(nullptr);
    seen_epoch_ = std::max(seen_epoch_, member->membership.get_sections().get_node_epoch());
    fenced_members_.push_back(member);
  }
  release_fenced_members();
  const Duration idle_delay =
      is_pool_replaced_ || !fenced_members_.empty() ? kPoolCheckInterval : Worker::kUntilWoken;
  if (get_member()) return idle_delay;
  return join_and_notify() ? idle_delay : get_checked(rejoin_backoff_).get_next_delay();
}

}  // namespace rackpool::detail
