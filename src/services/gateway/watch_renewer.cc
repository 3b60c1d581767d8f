#include "services/gateway/watch_renewer.h"

#include <unordered_map>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "services/gateway/watches.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

// From the start of one pass to that of the next.
constexpr Duration kPassInterval = 1s;
// After a pass that has failed or taken longer.
constexpr Duration kMinPassPause = 100ms;
// A `put_batch` over TCP has this many writes in one group of round trips.
constexpr std::size_t kMaxBatchSize = 4 * kWatchBatchSize;

// The watches of one `renew_placeholders`.
class RenewalBatch {
 public:
  // Fails if `group` does not fit, or has another placeholder of one of the batch's keys.
  bool try_add_group(const std::shared_ptr<const WatchGroup>& group) {
    const auto has_other_id = [this](const WatchGroup::Watch& watch) {
      const auto entry = ids_.find(watch.key);
      return watch.has_placeholder() && entry != ids_.end() &&
             entry->second != watch.version.sequence;
    };
    if (watches_.size() + group->watches.size() > kMaxBatchSize ||
        std::ranges::any_of(group->watches, has_other_id))
      return false;
    groups_.push_back(group);
    for (const WatchGroup::Watch& watch : group->watches) {
      if (watch.has_placeholder() && ids_.emplace(watch.key, watch.version.sequence).second)
        watches_.push_back(&watch);
    }
    return true;
  }
  [[nodiscard]] std::span<const WatchGroup::Watch* const> get_watches() const { return watches_; }

 private:
  std::vector<std::shared_ptr<const WatchGroup>> groups_;
  std::unordered_map<std::string_view, std::uint64_t> ids_;
  std::vector<const WatchGroup::Watch*> watches_;
};

}  // namespace

void WatchRenewer::add_group(Node& node, const std::shared_ptr<const WatchGroup>& group) {
  {
    const std::scoped_lock lock(mutex_);
    node_ = &node;
    // This bounds the list while a pass waits for the pool.
    if (groups_.size() == groups_.capacity()) {
      std::erase_if(groups_, [](const auto& other) { return other.expired(); });
      groups_.reserve(2 * groups_.size());
    }
    groups_.push_back(group);
  }
  if (!worker_.has_thread()) worker_.wake();
}

Duration WatchRenewer::run_step() {
  const TimePoint start_time = std::chrono::steady_clock::now();
  Status status;
  const Status completion = catch_exceptions([&] {
    std::unique_lock lock(mutex_);
    std::erase_if(groups_, [](const auto& group) { return group.expired(); });
    if (groups_.empty()) return groups_.shrink_to_fit();
    const Groups groups = groups_;
    Node& node = *node_;
    lock.unlock();
    status = renew_groups(node, groups);
  });
  if (!completion || !status) return kMinPassPause;
  return std::max(start_time + kPassInterval - std::chrono::steady_clock::now(), kMinPassPause);
}

// A batch that fails, such as for a damaged key, does not keep the others from their renewal.
Status WatchRenewer::renew_groups(Node& node, const Groups& groups) const {
  RACKPOOL_ASSIGN(session, node.open_session(Duration()));
  detail::Access::enable_placeholders(session);
  for (auto next = groups.begin(); next != groups.end();) {
    RenewalBatch batch;
    for (; next != groups.end(); ++next) {
      if (const auto group = next->lock();
          group && group->needs_renewal && !batch.try_add_group(group))
        break;
    }
    if (!renew_placeholders(session, tenant_, batch.get_watches()))
      RACKPOOL_TRY(session.check_attached());
  }
  return {};
}

}  // namespace rackpool::gateway
