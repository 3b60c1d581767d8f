// The part of an import that needs the layout of the index.
#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/member.h"

namespace rackpool::detail {

Status Access::plan_import(Node& node, std::uint64_t max_key_count,
                           const std::function<Status(const KeyVisitor&)>& visit_keys) {
  const std::shared_ptr<Member> member = get_member(node);
  // Up to `index_capacity` keys fit without a plan.
  if (!member || max_key_count <= member->layout.parameters.index_capacity) return {};
  auto plan = std::make_unique<InsertPlan>(member->layout.index);
  RACKPOOL_TRY(visit_keys(
      [&](Key key) { plan->add_key(Probe(member->layout, ObjectKind::value, key).hash); }));
  member->index_quota.set_insert_plan(std::move(plan));
  return {};
}

}  // namespace rackpool::detail
