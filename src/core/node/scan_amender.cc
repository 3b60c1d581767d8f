#include "core/node/scan_amender.h"

#include "core/base/errors.h"
#include "core/index/transaction_follower.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

// Keys whose blocks take up to this many bytes wait for `finish`, so that a hot key is amended
// once. It also bounds how long `finish` holds atomic publishes back.
constexpr std::size_t kMaxChangedBytes = std::size_t{1} << 20;
constexpr std::size_t kBatchSize = 512;
// As much as one read section of `get_batch` loads.
constexpr std::size_t kMaxBatchBytes = std::size_t{16} << 20;
constexpr std::int64_t kMaxGrowthFactor = 4;

}  // namespace

ScanAmender::ScanAmender(Session& session, std::string_view tenant, Visitor visit)
    : session_(session),
      state_(detail::Access::get_state(session)),
      member_(state_.get_member()),
      tenant_(tenant),
      visit_(std::move(visit)),
      follower_(std::make_unique<TransactionFollower>(member_.port, member_.layout)),
      lookup_limit_(kBatchSize),
      batch_bytes_(kMaxChangedBytes) {}

ScanAmender::~ScanAmender() = default;

Status ScanAmender::start() {
  while (true) {
    RACKPOOL_TRY(session_.check_attached());
    section_ = std::make_unique<SectionGuard>(state_.get_sections());
    state_.get_sections().retain_references();
    if (follower_->try_register(member_.next_sequence.fetch_add(1))) return {};
    section_.reset();
    member_.runtime.sleep_for(member_.layout.parameters.tick_interval);
  }
}

Result<bool> ScanAmender::poll() {
  RACKPOOL_ASSIGN(has_commits, collect_keys());
  if (changed_bytes_ > kMaxChangedBytes) return amend_keys().map([] { return true; });
  follower_->acknowledge_commits();
  return has_commits;
}

// Without acknowledgements, each descriptor commits at most once more.
Status ScanAmender::finish() {
  RACKPOOL_TRY(collect_keys());
  while (!changed_keys_.empty()) {
    RACKPOOL_TRY(amend_keys());
    if (RACKPOOL_MUTANT(skip_final_poll)) continue;
    RACKPOOL_TRY(collect_keys());
  }
  stop();
  if (damaged_count_ == 0) return {};
  return make_error(ErrorCode::corrupt,
                    concatenate(damaged_count_,
                                " values or words of concurrent atomic publishes "
                                "are damaged; `rackpool check` lists the values"));
}

void ScanAmender::stop() {
  follower_->unregister();
  section_.reset();
}

// A transaction that this call does not find links its objects after `epoch` has begun.
Result<bool> ScanAmender::collect_keys() {
  const Epoch epoch = member_.membership.get_sections().get_node_epoch();
  const std::span<const Slot> objects = follower_->load_published_objects();
  const bool is_registered = follower_->is_registered();
  for (std::size_t first = 0; is_registered && first < objects.size(); first += kBatchSize)
    add_keys(objects.subspan(first, std::min(kBatchSize, objects.size() - first)));
  RACKPOOL_TRY(member_.check_attached());
  if (!is_registered) {
    return make_error(ErrorCode::unavailable,
                      "the export could not keep up with the atomic publishes, and was cancelled "
                      "so that they do not time out, or the pool lost a page of their descriptors");
  }
  state_.get_sections().advance_epoch(epoch);
  return !objects.empty();
}

void ScanAmender::add_keys(std::span<const Slot> objects) {
  grow_to(buffer_, objects.size() * kMaxPrefixBytes);
  std::vector<CachedLoad> loads;
  for (const Slot slot : objects) {
    if (!slot.is_committed() || !slot.is_in_bounds(member_.layout)) break;
    const std::size_t size = std::min<std::size_t>(kMaxPrefixBytes, slot.get_block_bytes());
    loads.push_back({slot.get_offset(), {&buffer_[loads.size() * kMaxPrefixBytes], size}, true});
  }
  damaged_count_ += objects.size() - loads.size();
  member_.port.load_batch(loads);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    const auto object = identify_object(member_.layout, objects[index], loads[index].output);
    if (!object) ++damaged_count_;
    if (!object || (!tenant_.empty() && object->probe.key.tenant != tenant_)) continue;
    const auto [tenant, name] = object->probe.key;
    const std::size_t block_bytes = objects[index].get_block_bytes();
    if (changed_keys_.try_emplace({std::string(tenant), std::string(name)}, block_bytes).second)
      changed_bytes_ += block_bytes;
  }
}

Status ScanAmender::amend_keys() {
  const Duration target_duration = member_.layout.parameters.renew_deadline / 4;
  const TimePoint start_time = member_.runtime.get_time();
  const std::size_t max_bytes = std::max(batch_bytes_, changed_keys_.begin()->second);
  grow_to(buffer_, std::min(changed_bytes_, max_bytes));
  std::vector<Lookup> lookups;
  std::size_t total_bytes = 0;
  for (const auto& [key, block_bytes] : changed_keys_) {
    if (lookups.size() == lookup_limit_ || total_bytes + block_bytes > max_bytes) break;
    lookups.push_back({{key.first, key.second}, {&buffer_[total_bytes], block_bytes}});
    total_bytes += block_bytes;
  }
  const Status status = state_.look_up(ObjectKind::value, lookups);
  // The lookups have outlasted the section, which only `collect_keys` can advance.
  if (has_error(status, ErrorCode::timeout)) {
    lookup_limit_ = (lookups.size() + 1) / 2;
    return {};
  }
  RACKPOOL_TRY(status);
  lookup_limit_ = std::min(lookup_limit_ + lookup_limit_ / 8 + 1, kBatchSize);
  // A visitor that has become slow must not keep the section from advancing for a large batch.
  const TimePoint deadline = member_.runtime.get_time() + target_duration / 2;
  std::size_t visited_bytes = 0;
  for (const Lookup& lookup : lookups) {
    const std::size_t block_bytes = changed_keys_.begin()->second;
    if (visited_bytes != 0 && visited_bytes + block_bytes > kMaxChangedBytes &&
        member_.runtime.get_time() > deadline)
      break;
    RACKPOOL_TRY(amend_key(lookup));
    changed_keys_.erase(changed_keys_.begin());
    changed_bytes_ -= block_bytes;
    visited_bytes += block_bytes;
  }
  // The end of the backlog says nothing about larger batches.
  if (changed_keys_.empty() && member_.runtime.get_time() < start_time + target_duration) return {};
  // Each batch costs several round trips, so it gets as many bytes as fit in `target_duration`.
  const Duration duration =
      std::max(member_.runtime.get_time() - start_time, target_duration / kMaxGrowthFactor);
  batch_bytes_ = std::clamp<std::size_t>(visited_bytes * (100 * target_duration / duration) / 100,
                                         kMaxChangedBytes, kMaxBatchBytes);
  return {};
}

Status ScanAmender::amend_key(const Lookup& lookup) {
  RACKPOOL_EVENT(key_amended);
  if (lookup.result && lookup.result->size <= lookup.output.size())
    return visit_(lookup.key, lookup.output.first(lookup.result->size), lookup.result->expiry);
  const Result<VersionedValue> value =
      lookup.result.and_then([&](const ValueInfo&) { return session_.get_versioned(lookup.key); });
  if (value) return visit_(lookup.key, to_bytes(value->value), value->expiry);
  if (has_error(value, ErrorCode::not_found))
    return visit_(lookup.key, std::nullopt, ExpiryTime::never);
  if (!has_error(value, ErrorCode::corrupt)) return tl::unexpected(value.error());
  ++damaged_count_;
  return {};
}

Status look_up_values(Session& session, std::span<Lookup> lookups) {
  return detail::Access::get_state(session).look_up(ObjectKind::value, lookups);
}

}  // namespace rackpool
