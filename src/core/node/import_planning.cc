// The parts of an import and an export that need the layout or the time of the pool.
#include "core/base/errors.h"
#include "core/index/object_format.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/session_state.h"

namespace rackpool::detail {

using std::chrono::milliseconds;

Result<PoolOptions> Access::get_pool_options(Node& node) {
  RACKPOOL_ASSIGN(session, node.open_session());
  return get_state(session).get_member().layout.get_options();
}

std::uint64_t Access::compute_block_bytes(Key key, std::size_t value_size, bool has_expiry) {
  return get_block_bytes(
      get_size_class(make_header(key, value_size, has_expiry).get_object_bytes()));
}

std::uint64_t Access::convert_to_unix_time(Session& session, ExpiryTime expiry) {
  if (expiry == ExpiryTime::never) return 0;
  Member& member = get_state(session).get_member();
  const Duration time = member.clock.estimate_time().value_or(member.clock.get_bounds()).lower;
  const ExpiryTime now =
      std::min(ExpiryTime{static_cast<std::uint64_t>(time / milliseconds(1))}, expiry);
  const auto wall_time = std::chrono::ceil<milliseconds>(member.runtime.get_wall_time());
  return std::max<std::int64_t>(wall_time.count(), 1) + (to_integer(expiry) - to_integer(now));
}

Result<std::optional<ExpiryTime>> Access::convert_to_expiry(Session& session,
                                                            std::uint64_t unix_time) {
  if (unix_time == 0) return ExpiryTime::never;
  Member& member = get_state(session).get_member();
  const auto now = static_cast<std::uint64_t>(member.runtime.get_wall_time() / milliseconds(1));
  if (unix_time <= now) return std::nullopt;
  member.port.register_thread();
  // It depends on the wall clock anyway, so a request for each value would gain nothing.
  return member.clock.estimate_expiry(
      milliseconds(std::min<std::uint64_t>(unix_time - now, Duration::max() / milliseconds(1))));
}

Status Access::plan_import(Node& node, std::uint64_t max_key_count,
                           const std::function<Status(const KeyVisitor&)>& visit_keys) {
  const std::shared_ptr<Member> member = get_member(node);
  // Up to `index_capacity` keys fit without a plan.
  if (!member || max_key_count <= member->layout.levels->get_capacity()) return {};
  InsertPlan plan(*member->layout.levels);
  RACKPOOL_TRY(visit_keys(
      [&](Key key) { plan.add_key(Probe(member->layout, ObjectKind::value, key).hash); }));
  member->insert_plan = std::move(plan);
  return {};
}

}  // namespace rackpool::detail
