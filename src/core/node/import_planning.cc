// The part of an import that needs the layout of the pool.
#include "core/base/errors.h"
#include "core/index/object_format.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/session_state.h"

namespace rackpool::detail {

Result<PoolOptions> Access::get_pool_options(Node& node) {
  RACKPOOL_ASSIGN(session, node.open_session());
  return get_state(session).get_member().layout.get_options();
}

std::uint64_t Access::compute_block_bytes(Key key, std::size_t value_size) {
  return get_block_bytes(get_size_class(make_header(key, value_size).get_object_bytes()));
}

Status Access::plan_import(Node& node, std::uint64_t max_key_count,
                           const std::function<Status(const KeyVisitor&)>& visit_keys) {
  const std::shared_ptr<Member> member = get_member(node);
  // Up to `index_capacity` keys fit without a plan.
  if (!member || max_key_count <= member->layout.parameters.index_capacity) return {};
  InsertPlan plan(member->layout.index);
  RACKPOOL_TRY(visit_keys(
      [&](Key key) { plan.add_key(Probe(member->layout, ObjectKind::value, key).hash); }));
  member->insert_plan = std::move(plan);
  return {};
}

}  // namespace rackpool::detail
