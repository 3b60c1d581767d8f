#include "core/node/batch_calls.h"

#include "core/index/absence_validator.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {

using detail::Access;

Status look_up_with_placeholders(Session& session, std::span<Lookup> lookups) {
  return Access::get_state(session).look_up_with_placeholders(lookups);
}

Status get_snapshot_until(Session& session, std::span<Lookup> lookups, TimePoint deadline) {
  return Access::get_state(session).get_snapshot_with_placeholders(lookups, deadline);
}

Status check_value_key(Key key) { return check_key(ObjectKind::value, key); }

void erase_values(Session& session, std::span<Write> writes) {
  Access::get_state(session).get_writer().erase_values(writes);
}

CommitDeadline::CommitDeadline(Session& session, TimePoint deadline) : session_(session) {
  Access::get_state(session_).get_writer().set_commit_deadline(deadline);
}

CommitDeadline::~CommitDeadline() {
  Access::get_state(session_).get_writer().set_commit_deadline(TimePoint::max());
}

struct EraseTracker::State {
  // As loaded before the first pass, and after a second one.
  OverwriteStripes earlier_stripes;
  OverwriteStripes later_stripes;
  bool has_later_stripes = false;
  // Set if no pass has followed `later_stripes`.
  std::optional<EraseDetector> detector;
};

EraseTracker::EraseTracker() : state_(std::make_unique<State>()) {}

EraseTracker::~EraseTracker() = default;

void EraseTracker::begin_first_pass() {
  if (std::exchange(state_->has_later_stripes, false))
    state_->earlier_stripes = state_->later_stripes;
}

void EraseTracker::end_second_pass() { state_->detector.reset(); }

bool EraseTracker::may_have_erased(Session& session, const Key& key) {
  State& state = *state_;
  if (state.detector) return state.detector->may_have_erased(key);
  Member& member = Access::get_state(session).get_member();
  state.later_stripes = load_erase_stripes(member.port, member.layout, member.runtime);
  // Lost counts prove nothing about any key.
  if (!member.port.confirm_round_trips()) state.later_stripes = {};
  state.has_later_stripes = true;
  return state.detector
      .emplace(member.port, member.layout, state.earlier_stripes, state.later_stripes)
      .may_have_erased(key);
}

}  // namespace rackpool
