#include "core/node/index_growth.h"

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/layout/cleaning_reserve.h"
#include "core/node/member.h"

namespace rackpool {
namespace {

// A new level multiplies the buckets by at least this, if the pool has room. Three levels then
// allow 64-fold growth, however small the requested steps are.
constexpr std::uint64_t kMinGrowthFactor = 4;
// After this many, every node acts on a published state; see step 4.
constexpr int kAdoptionGracePeriodCount = 2;
// Other nodes' commits queue behind at most one write of this size.
constexpr std::uint64_t kFillBytes = 64 << 10;

// Returns the first epoch of the next period in which each agent loads the state.
Epoch get_period_end(Epoch epoch) {
  constexpr std::uint64_t kPeriodEpochCount = 8;
  return std::max(
      epoch, Epoch{to_integer(epoch) / kPeriodEpochCount * kPeriodEpochCount} + kPeriodEpochCount);
}

// The segments that a new level must leave to values. Cleaning slows down as the spare segments run
// out, so a third of the values' size stays spare, and at least an eighth of the pool.
class SpaceBudget {
 public:
  SpaceBudget(const Layout& layout, const SpaceEstimate& estimate, std::uint64_t added_count)
      : total_count_(static_cast<std::int64_t>(layout.get_segment_count())) {
    const auto segment_bytes = static_cast<double>(layout.geometry.get_segment_bytes());
    // Each node reuses tails of up to one segment. Any further tails count as used.
    const double tail_count =
        std::max(0.0, estimate.estimate_tail_bytes() / segment_bytes - layout.get_node_count());
    // An open segment may be full of values that are not sealed yet.
    double unsealed_count = 0;
    for (const SegmentState& state : estimate.get_sample()) {
      if (state.permission.is_writable && state.get_kind() == ObjectKind::value)
        unsealed_count += 1 - static_cast<double>(state.permission.sealed_bytes) / segment_bytes;
    }
    unsealed_count *=
        static_cast<double>(total_count_) / static_cast<double>(estimate.get_sample().size());
    const auto unused_count = static_cast<std::int64_t>(
        static_cast<double>(estimate.estimate_bytes_for_values()) / segment_bytes - tail_count -
        unsealed_count);
    used_count_ = total_count_ - count_reserve(total_count_) - unused_count;
    value_count_ =
        used_count_ - static_cast<std::int64_t>(estimate.estimate_pinned_segment_count() +
                                                layout.levels->get_segment_count());
    total_count_ += static_cast<std::int64_t>(added_count);
  }

  [[nodiscard]] std::uint64_t count_available_segments() const {
    return std::max<std::int64_t>(count_surplus(total_count_), 0);
  }
  // Returns a size of the pool, in segments, in which `level_segment_count` are available.
  [[nodiscard]] std::uint64_t count_pool_segments(std::uint64_t level_segment_count) const {
    // The estimate varies with its sample.
    const auto needed_count = static_cast<std::int64_t>(level_segment_count) + total_count_ / 16;
    std::int64_t count = total_count_;
    while (count_surplus(count) < needed_count) count += needed_count - count_surplus(count);
    return count;
  }

 private:
  static std::int64_t count_reserve(std::int64_t total_count) {
    return static_cast<std::int64_t>(count_reserved_segments(total_count));
  }
  [[nodiscard]] std::int64_t count_surplus(std::int64_t total_count) const {
    return total_count - used_count_ - count_reserve(total_count) -
           std::max<std::int64_t>(
               {1, value_count_ / 3, total_count / 8 - count_reserve(total_count)});
  }

  std::int64_t total_count_;
  // By values, pins and levels.
  std::int64_t used_count_ = 0;
  std::int64_t value_count_ = 0;
};

// One call of `grow_index`, from the acquisition of the grower word to its release.
class Grower {
 public:
  explicit Grower(Member& member)
      : member_(member), port_(member.port), levels_(*member.layout.levels) {
    ++member_.grower_count;
  }
  Grower(const Grower&) = delete;
  ~Grower() {
    for (const Segment& segment : segments_) member_.segments.free_segment(segment);
    if (is_grower_)
      std::ignore = port_.compare_exchange(directory_.get_grower_offset(),
                                           to_integer(port_.get_incarnation()), 0);
    --member_.grower_count;
  }

  Status grow_to(std::uint64_t capacity,
                 const std::function<void(std::uint64_t, std::uint64_t)>& report) {
    RACKPOOL_TRY(wait_until([this] { return try_become_grower(); }));
    RACKPOOL_TRY(wait_for_pending_level());
    RACKPOOL_TRY(check_range(capacity));
    const std::size_t level_count = levels_.get_level_count();
    if (count_buckets(capacity) <= levels_.get_total_bucket_count()) {
      directory_.raise_state(port_, {level_count, false, capacity});
      return wait_for_all_nodes();
    }
    const SpaceBudget budget(member_.layout, member_.estimate_space(), 0);
    RACKPOOL_ASSIGN(bucket_count, choose_bucket_count(budget, capacity));
    const std::uint64_t total_bytes = bucket_count * kLineBytes;
    std::vector<SegmentId> ids;
    for (std::uint64_t done_bytes = 0; done_bytes < total_bytes;) {
      const std::uint64_t bytes = std::min(segment_bytes_, total_bytes - done_bytes);
      if (const Status status = add_segment(bytes); !status) {
        return has_error(status, ErrorCode::full)
                   ? make_space_error(budget, capacity, bucket_count, segments_.size())
                   : status;
      }
      ids.push_back(segments_.back().id);
      done_bytes += bytes;
      if (report) report(done_bytes, total_bytes);
    }
    const LevelState state{level_count + 1, !RACKPOOL_MUTANT(skip_pending_level), capacity};
    if (RACKPOOL_MUTANT(publish_level_before_directory)) directory_.raise_state(port_, state);
    directory_.write_level(port_, bucket_count, ids);
    const std::vector<Segment> segments = std::exchange(segments_, {});
    if (RACKPOOL_MUTANT(release_unpublished_level)) member_.segments.release_to_index(segments);
    directory_.raise_state(port_, state);
    RACKPOOL_EVENT(level_published, level_count);
    member_.segments.release_to_index(segments);
    return wait_for_all_nodes();
  }

  Status check_growth(std::uint64_t capacity, std::uint64_t added_segment_count) {
    RACKPOOL_TRY(directory_.refresh(port_));
    RACKPOOL_TRY(check_range(capacity));
    if (count_buckets(capacity) <= levels_.get_total_bucket_count()) return {};
    RACKPOOL_TRY(choose_bucket_count(
        {member_.layout, member_.estimate_space(), added_segment_count}, capacity));
    return {};
  }

 private:
  [[nodiscard]] Status check_range(std::uint64_t capacity) const {
    if (capacity > kMaxIndexCapacity) {
      return make_error(
          ErrorCode::full,
          concatenate("the requested index_capacity is ", capacity, ", but the index has ",
                      levels_.get_capacity(), " and can grow to at most ", kMaxIndexCapacity));
    }
    if (capacity < levels_.get_capacity()) {
      return make_error(
          ErrorCode::invalid_argument,
          concatenate("index_capacity is ", capacity, ", but must be from ", levels_.get_capacity(),
                      " to ", kMaxIndexCapacity, ": the index cannot shrink"));
    }
    return {};
  }

  template <typename Condition>
  Status wait_until(Condition condition) {
    while (!condition()) {
      RACKPOOL_TRY(member_.check_attached());
      member_.runtime.sleep_for(member_.layout.parameters.tick_interval);
    }
    return member_.check_attached();
  }

  bool try_become_grower() {
    const PoolOffset offset = directory_.get_grower_offset();
    const Incarnation holder{port_.load_word(offset)};
    if (holder != Incarnation::none && !RACKPOOL_MUTANT(grow_beside_grower) &&
        to_integer(get_node_id(holder)) < port_.get_geometry().port_count) {
      const auto port =
          PortWord::decode(port_.load_word(Geometry::get_port_offset(get_node_id(holder))));
      if (port.incarnation == holder && !port.has_revoked(holder)) return false;
    }
    is_grower_ = port_.compare_exchange(offset, to_integer(holder),
                                        to_integer(port_.get_incarnation())) == to_integer(holder);
    return is_grower_;
  }

  Status wait_for_pending_level() {
    Status status = directory_.refresh(port_);
    RACKPOOL_TRY(wait_until([&] { return !status || !levels_.get_state().is_pending; }));
    return status;
  }

  // Afterwards no node refuses a key because of the previous capacity.
  Status wait_for_all_nodes() {
    RACKPOOL_TRY(wait_for_pending_level());
    for (int count = 0; count < kAdoptionGracePeriodCount; ++count) {
      Epoch epoch = member_.membership.load_epoch();
      if (count == 0) epoch = get_period_end(epoch);
      RACKPOOL_TRY(wait_until([&] { return member_.membership.has_grace_period_ended(epoch); }));
    }
    return {};
  }

  tl::unexpected<Error> make_space_error(const SpaceBudget& budget, std::uint64_t capacity,
                                         std::uint64_t bucket_count,
                                         std::uint64_t available_count) const {
    const std::uint64_t needed_count = levels_.count_segments(bucket_count);
    const std::uint64_t pool_count = budget.count_pool_segments(needed_count);
    return make_error(
        ErrorCode::full,
        concatenate("growing index_capacity from ", levels_.get_capacity(), " to ", capacity,
                    " needs ", format_size(needed_count * segment_bytes_),
                    " of the pool, but only ", format_size(available_count * segment_bytes_),
                    " is available beside the values and their headroom; it needs a pool size of ",
                    round_up(pool_count * segment_bytes_, 1 << 20) >> 20, "MiB"));
  }

  Result<std::uint64_t> choose_bucket_count(const SpaceBudget& budget,
                                            std::uint64_t capacity) const {
    RACKPOOL_TRY(member_.check_attached());
    const std::uint64_t current_count = levels_.get_total_bucket_count();
    if (levels_.get_level_count() == kMaxLevelCount) {
      return make_error(ErrorCode::full,
                        concatenate("index_capacity is ", capacity, ", but the index has all its ",
                                    kMaxLevelCount, " levels, which hold at most ",
                                    current_count * kKeysPerBucket, " keys"));
    }
    const std::uint64_t available_count = budget.count_available_segments();
    const std::uint64_t needed_count =
        std::max<std::uint64_t>(count_buckets(capacity) - current_count, 2);
    if (levels_.count_segments(needed_count) > available_count)
      return make_space_error(budget, capacity, needed_count, available_count);
    return std::max(needed_count,
                    std::min((kMinGrowthFactor - 1) * current_count,
                             (available_count + 1) / 2 * segment_bytes_ / kLineBytes));
  }

  // Appends a segment of empty slots to `segments_`. It also fills the part after the level's
  // `used_bytes`, where a shard's members may differ because a head zeroes free segments.
  Status add_segment(std::uint64_t used_bytes) {
    const std::uint64_t bytes = RACKPOOL_MUTANT(skip_level_padding) ? used_bytes : segment_bytes_;
    RACKPOOL_ASSIGN(claimed, member_.allocator.claim_free_segment());
    Segment& segment = segments_.emplace_back(claimed);
    const PoolOffset begin = member_.layout.get_segment_offset(segment.id);
    std::vector<std::uint64_t> words;
    const auto make_empty_slots = [&](std::uint64_t position) {
      words.resize(std::min(kFillBytes, bytes - position) / kWordBytes);
      for (std::size_t index = 0; index < words.size(); ++index)
        words[index] = member_.layout.get_empty_word(begin + position + index * kWordBytes);
    };
    for (std::uint64_t position = 0; position < bytes; position += kFillBytes) {
      make_empty_slots(position);
      port_.wait_for_admission();
      port_.store_and_flush({{LineWrite{begin + position, std::as_bytes(std::span(words))}}});
      port_.barrier();
    }
    member_.segments.seal_for_index(segment);
    // A stray store of this node may have hit the segment until it was sealed.
    std::vector<std::uint64_t> stored_words;
    bool is_intact = true;
    for (std::uint64_t position = 0; position < bytes; position += kFillBytes) {
      make_empty_slots(position);
      stored_words.resize(words.size());
      port_.wait_for_admission();
      port_.load_words(begin + position, stored_words);
      is_intact &= stored_words == words || RACKPOOL_MUTANT(skip_level_verification);
    }
    RACKPOOL_TRY(member_.check_attached());
    if (is_intact) return {};
    return make_error(ErrorCode::corrupt, concatenate("segment ", to_integer(segment.id),
                                                      " was damaged while it was initialised"));
  }

  Member& member_;
  Port& port_;
  const IndexLevels& levels_;
  const LevelDirectory directory_{member_.layout};
  const std::uint64_t segment_bytes_ = member_.layout.geometry.get_segment_bytes();
  bool is_grower_ = false;
  // Claimed, and not published.
  std::vector<Segment> segments_;
};

}  // namespace

Status adopt_index_levels(Member& member) {
  if (RACKPOOL_MUTANT(join_without_levels)) return {};
  const LevelDirectory directory(member.layout);
  // The agent reports a detached port.
  if (Status status = directory.refresh(member.port); !status)
    return member.port.is_attached() ? status : Status{};
  if (!member.layout.levels->has_further_levels() || member.port.get_shard_loss() != nullptr)
    return {};
  directory.repair_levels(member.port);
  member.segments.repair_index_permissions();
  return {};
}

void LevelAgent::append_loads(std::vector<WordOperation>& operations) {
  const Epoch period_end = get_period_end(membership_.get_sections().get_node_epoch());
  load_index_.reset();
  if (std::exchange(period_end_, period_end) == period_end && !membership_.is_ticker()) return;
  load_index_ = operations.size();
  for (const PoolOffset offset : layout_.level_directories)
    operations.push_back({.offset = offset});
}

void LevelAgent::handle_renewal(std::span<const WordOperation> operations) {
  if (!load_index_) return;
  const LevelDirectory directory(layout_);
  const std::uint64_t known_word = LevelDirectory::encode(layout_.levels->get_state());
  if (operations[*load_index_].result != known_word ||
      operations[*load_index_ + 1].result != known_word) {
    if (!port_.confirm_round_trips()) return;
    // A node that cannot read a level must not acknowledge a grace period.
    if (!directory.refresh(port_)) return port_.detach();
    directory.raise_state(port_, layout_.levels->get_state());
  }
  const LevelState state = layout_.levels->get_state();
  if (!state.is_pending || !membership_.is_ticker()) return;
  if (wait_.level_count != state.level_count) {
    wait_ = {state.level_count,
             RACKPOOL_MUTANT(skip_second_level_grace_period) ? 1 : kAdoptionGracePeriodCount,
             membership_.load_epoch()};
    if (!RACKPOOL_MUTANT(skip_level_period)) wait_.epoch = get_period_end(wait_.epoch);
  }
  if (wait_.remaining_count != 0 && membership_.has_grace_period_ended(wait_.epoch)) {
    --wait_.remaining_count;
    wait_.epoch = membership_.load_epoch();
  }
  if (wait_.remaining_count != 0) return;
  RACKPOOL_EVENT(level_activated, state.level_count - 1);
  directory.raise_state(port_, {state.level_count, false, state.capacity});
}

Status check_index_growth(Member& member, std::uint64_t capacity,
                          std::uint64_t added_segment_count) {
  return Grower(member).check_growth(capacity, added_segment_count);
}

Status grow_index(Member& member, std::uint64_t capacity,
                  const std::function<void(std::uint64_t, std::uint64_t)>& report) {
  if (const Error* const loss = member.port.get_shard_loss()) return tl::unexpected(*loss);
  return Grower(member).grow_to(capacity, report);
}

}  // namespace rackpool
