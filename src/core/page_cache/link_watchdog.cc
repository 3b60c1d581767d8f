#include "core/page_cache/link_watchdog.h"

#include "core/base/waiting.h"
#include "core/node/node_core.h"

namespace rackpool {

std::shared_ptr<Member> detail::Access::get_member(Node& node) { return node.state_->get_member(); }

namespace page_cache {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// Exceeds the default lease.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds(2500);
// A takeover of the ticks takes fewer renewal intervals.
constexpr int kMinSilentIntervalCount = 6;

LinkWatchdog::LinkWatchdog(Node& node)
    : node_(node), thread_(std::bind_front(&LinkWatchdog::watch_link, this)) {}

// A node that can reach the pool sees the epoch advance, or advances it itself. Polls are counted
// instead of time, so that a pause of this process is not taken for silence.
void LinkWatchdog::watch_link(const std::stop_token& stop_token) {
  Epoch previous_epoch{};
  for (Duration silent_duration{}; !stop_token.stop_requested();) {
    sleep_unless_stopped(kPollInterval, stop_token);
    const std::shared_ptr<Member> member = detail::Access::get_member(node_);
    if (!member) continue;
    const Epoch epoch = member->membership.get_sections().get_node_epoch();
    silent_duration += kPollInterval;
    if (std::exchange(previous_epoch, epoch) != epoch) silent_duration = {};
    const Duration interval =
        member->membership.get_timing().compute_renewal_interval(member->port.get_renewal_cost());
    const Duration timeout = std::max(kSilenceTimeout, kMinSilentIntervalCount * interval);
    if (silent_duration >= timeout && scope_count_ != 0) member->port.detach();
  }
}

}  // namespace page_cache
}  // namespace rackpool
