#include "core/node/bulk_call.h"

#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {

using detail::Access;

std::size_t get_section_byte_budget(Session& session) {
  const Member& member = Access::get_state(session).get_member();
  return member.section_byte_budget.get_bytes(member.runtime.get_time());
}

BulkCall::BulkCall(Session& session)
    : BulkCall(Access::get_state(session).get_member(), Access::get_state(session).get_sections()) {
}

BulkCall::BulkCall(Member& member, SectionStack& sections)
    : runtime_(member.runtime),
      budget_(member.section_byte_budget),
      call_(sections, budget_.get_bytes(runtime_.get_time()) < SectionByteBudget::kInitialBytes
                          ? Duration::max()
                          : Duration::zero()),
      start_time_(runtime_.get_time()) {}

void BulkCall::record_transfer(std::size_t byte_count) {
  const TimePoint now = runtime_.get_time();
  budget_.record_section(byte_count, std::exchange(start_time_, now), now);
}

}  // namespace rackpool
