#include "core/layout/layout.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/port.h"
#include "core/layout/cleaning_reserve.h"
#include "core/layout/level_directory.h"
#include "core/layout/tenant_format.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
constexpr std::uint64_t kMaxPoolBytes = std::uint64_t{1} << (kOffsetBits - 1);
constexpr std::uint64_t kMaxSegmentCount = std::uint64_t{1} << 24;
constexpr std::uint64_t kMaxLockCapacity = std::uint64_t{1} << 24;

// Tenants beyond the table's entries are counted approximately; see core/quota/tenant_table.h.
constexpr std::uint64_t kKeysPerTenantBucket = 256;
constexpr std::uint64_t kMaxTenantBucketCount = 1024;

static_assert(sizeof(PoolParameters) <= sizeof(Geometry::parameters));

std::uint64_t count_pin_planes(std::uint64_t node_count) {
  return round_up(node_count, kNodesPerPinPlane) / kNodesPerPinPlane;
}

template <typename T>
T apply_default(T requested, T default_value) {
  return requested == T{} ? default_value : requested;
}

// Each node keeps up to three segments partly filled, and cleaning frees whole ones, so they stay
// small against a node's share and against the pool. But values of kMaxValueBytes fill only half of
// a 2 MiB segment, so a small pool has fewer segments. See journal/decisions/segment-size.md.
std::uint64_t choose_segment_bytes(const PoolOptions& options) {
  const std::uint64_t min_count = std::max<std::uint64_t>(32, 8ULL * options.node_count);
  const std::uint64_t preferred_count = std::max<std::uint64_t>(128, 64ULL * options.node_count);
  const std::uint64_t min_bytes =
      std::clamp(options.pool_bytes / min_count, 2 * kMebibyte, 4 * kMebibyte);
  return std::bit_floor(
      std::clamp(options.pool_bytes / preferred_count, min_bytes, 16 * kMebibyte));
}

PoolParameters choose_parameters(const PoolOptions& options, std::uint64_t hash_seed,
                                 const FormatTuning& tuning) {
  const std::uint64_t pool_bytes = options.pool_bytes;
  const std::uint64_t node_count = std::max<std::uint64_t>(options.node_count, 1);
  // Every node wakes once per tick, so larger racks tick more slowly.
  const Duration tick = options.is_remote ? std::clamp<Duration>(node_count * 100us, 16ms, 100ms)
                                          : std::clamp<Duration>(node_count * 32us, 4ms, 32ms);
  const Duration renew_deadline = std::min<Duration>(options.renew_deadline, 24h);
  const std::uint64_t node_capacity = std::max<std::uint64_t>(
      node_count,
      std::min<std::uint64_t>((tuning.reserves_node_ids ? tuning.growth_factor : 1) * node_count,
                              kMaxNodeCount - std::min(options.application_count, kMaxNodeCount)));
  return {
      .node_count = options.node_count,
      .index_capacity =
          apply_default(options.index_capacity,
                        std::max(pool_bytes / 4096, std::min(pool_bytes / 256, kMebibyte))),
      .lock_capacity = apply_default(options.lock_capacity, std::uint64_t{16384}),
      .hash_seed = hash_seed,
      .fingerprint_bits = tuning.fingerprint_bits,
      .tenant_quota_percent = options.tenant_quota_percent,
      .incoherence_bound = options.incoherence_bound,
      .is_adversarial = options.cache_mode == CacheMode::adversarial,
      .renew_deadline = options.renew_deadline,
      .lease_duration =
          apply_default(options.lease_duration, std::max<Duration>(2 * renew_deadline, 2s)),
      .tick_interval = apply_default(options.tick_interval, std::min(tick, renew_deadline / 16)),
      .empty_slot_word = tuning.empty_slot_word,
      .pin_plane_count = options.is_native || tuning.has_pins ? count_pin_planes(node_capacity) : 0,
      .node_capacity = node_capacity,
  };
}

Status check_range(const char* name, std::uint64_t value, std::uint64_t minimum,
                   std::uint64_t maximum, const char* unit = "") {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate(name, " is ", value, unit, ", but must be from ", minimum, unit,
                                " to ", maximum, unit));
}

Status check_range(const char* name, Duration value, Duration minimum, Duration maximum) {
  return check_range(name, std::max(value, Duration{}) / 1us, minimum / 1us, maximum / 1us, " us");
}

Status check_parameters(const Geometry& geometry, const PoolParameters& parameters) {
  RACKPOOL_TRY(check_range("node_count", parameters.node_count, 1, kMaxNodeCount));
  RACKPOOL_TRY(check_range("node_count + application_count", geometry.port_count,
                           parameters.node_count, kMaxNodeCount));
  RACKPOOL_TRY(check_range("log2 of segment_bytes", geometry.segment_shift, 12, 30));
  RACKPOOL_TRY(
      check_range("the segment count", geometry.segment_count, kMinSegmentCount, kMaxSegmentCount));
  RACKPOOL_TRY(check_range("node_capacity", parameters.node_capacity, parameters.node_count,
                           geometry.port_count));
  RACKPOOL_TRY(check_range("spare_segment_count", geometry.spare_segment_count, 0,
                           kMaxSegmentCount - geometry.segment_count));
  RACKPOOL_TRY(check_range("index_capacity", parameters.index_capacity, 1, kMaxIndexCapacity));
  RACKPOOL_TRY(check_range("lock_capacity", parameters.lock_capacity, 1, kMaxLockCapacity));
  RACKPOOL_TRY(check_range("fingerprint_bits", parameters.fingerprint_bits, 1, 16));
  RACKPOOL_TRY(check_range("empty_slot_word", parameters.empty_slot_word, 0, kEmptySlotWord));
  RACKPOOL_TRY(check_range("tenant_quota_percent", parameters.tenant_quota_percent, 1, 100));
  RACKPOOL_TRY(check_range("incoherence_bound", parameters.incoherence_bound, 0, 1024));
  if (parameters.pin_plane_count != 0) {
    const std::uint64_t expected = count_pin_planes(parameters.node_capacity);
    RACKPOOL_TRY(check_range("pin_plane_count", parameters.pin_plane_count, expected, expected));
  }
  const Duration deadline = parameters.renew_deadline;
  RACKPOOL_TRY(check_range("renew_deadline", deadline, 1ms, 120s));
  RACKPOOL_TRY(check_range("lease_duration", parameters.lease_duration, deadline * 3 / 2, 1h));
  return check_range("tick_interval", parameters.tick_interval,
                     std::max<Duration>(deadline / (kMaxLagEpochs / 2), 10us), deadline / 8);
}

Layout compute_layout(const Geometry& geometry, const PoolParameters& parameters) {
  Layout layout{.geometry = geometry, .parameters = parameters};
  const std::uint64_t segment_capacity = geometry.get_segment_capacity();
  const std::uint64_t plane_capacity = parameters.pin_plane_count;
  PoolOffset next = geometry.get_control_offset();
  const auto reserve_bytes = [&next](std::uint64_t bytes) {
    return std::exchange(next, next + round_up(bytes, kLineBytes));
  };
  const auto reserve_buckets = [&reserve_bytes](std::uint64_t capacity) {
    return BucketArray{reserve_bytes(count_buckets(capacity) * kLineBytes),
                       count_buckets(capacity)};
  };
  layout.epoch = reserve_bytes(kLineBytes);
  layout.safe_epoch = reserve_bytes(kLineBytes);
  layout.backup_scan_count = layout.safe_epoch + kWordBytes;
  layout.lock_tokens = reserve_bytes(kTokenStripeCount * kLineBytes);
  layout.replica_stride_bytes = next - layout.epoch;
  reserve_bytes(2 * layout.replica_stride_bytes);
  layout.lock_grants = reserve_bytes(2 * count_buckets(parameters.lock_capacity) * kLineBytes);
  layout.signals = reserve_bytes(to_integer(Signal::count) * kWordBytes);
  layout.segment_words = reserve_bytes(segment_capacity * kSegmentWordCount * kWordBytes);
  layout.level_directories[0] = reserve_bytes(LevelDirectory::compute_bytes(geometry));
  // A restore keeps the words up to `segment_usage`.
  layout.node_claims = reserve_bytes(parameters.node_capacity * kWordBytes);
  layout.segment_usage = reserve_bytes(segment_capacity * kUsageWordCount * kWordBytes);
  const std::uint64_t history_entries_per_segment =
      2 * std::max<std::uint64_t>(2, geometry.get_segment_bytes() / kMebibyte);
  layout.load_history_entries_per_segment = history_entries_per_segment;
  layout.load_history =
      reserve_bytes(kLineBytes + segment_capacity * history_entries_per_segment * kWordBytes);
  layout.tenant_bucket_count = std::clamp<std::uint64_t>(
      parameters.index_capacity / kKeysPerTenantBucket, 2, kMaxTenantBucketCount);
  layout.tenants = reserve_bytes(layout.tenant_bucket_count * kTenantBucketBytes);
  layout.locks = reserve_buckets(parameters.lock_capacity);
  layout.load_locks = reserve_buckets(parameters.lock_capacity);
  layout.load_progress = reserve_bytes(layout.load_locks.bucket_count * kLineBytes);
  layout.lock_names = reserve_bytes(layout.locks.bucket_count * kLineBytes);
  layout.pool_time = reserve_bytes(kLineBytes);
  layout.expiry_cursor = reserve_bytes(kLineBytes);
  layout.expiry_backlog_count = layout.expiry_cursor + kWordBytes;
  layout.root_extension = reserve_bytes(kRootExtensionBytes);
  layout.recovery_words = reserve_bytes(geometry.port_count * kWordBytes);
  layout.pin_hosts = reserve_bytes(plane_capacity * kNodesPerPinPlane * kWordBytes);
  layout.transactions = reserve_bytes(layout.get_transaction_count() * kTransactionBytes);
  layout.pin_planes =
      reserve_bytes(plane_capacity * round_up(segment_capacity * kWordBytes, kLineBytes));
  layout.index = reserve_buckets(parameters.index_capacity);
  layout.index.empty_word = parameters.empty_slot_word;
  layout.level_directories[1] = reserve_bytes(LevelDirectory::compute_bytes(geometry));
  layout.data_begin = geometry.get_segment_offset(SegmentId{0});
  layout.known_data_end = MonotonicCount(to_integer(geometry.get_end_offset()));
  layout.known_node_count = MonotonicCount(parameters.node_count);
  return layout;
}

std::uint64_t compute_control_bytes(const Layout& layout) {
  return layout.level_directories[1] + LevelDirectory::compute_bytes(layout.geometry) -
         layout.geometry.get_control_offset();
}

}  // namespace

Result<Geometry> plan_pool(const PoolOptions& options, std::uint64_t pool_id,
                           std::uint64_t hash_seed, const FormatTuning& tuning) {
  const std::uint64_t segment_bytes =
      apply_default(options.segment_bytes, choose_segment_bytes(options));
  if (!std::has_single_bit(segment_bytes)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("segment_bytes is ", segment_bytes, ", not a power of two"));
  }
  if (options.pool_bytes / segment_bytes < kMinSegmentCount) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the pool size is ", options.pool_bytes, " bytes, but must be at least ",
                    kMinSegmentCount * segment_bytes, " bytes: ", kMinSegmentCount, " segments of ",
                    segment_bytes, " bytes, of which cleaning reserves ",
                    count_reserved_segments(kMinSegmentCount)));
  }
  RACKPOOL_TRY(check_range("the pool size", options.pool_bytes, kMinSegmentCount * segment_bytes,
                           kMaxPoolBytes, " bytes"));
  RACKPOOL_TRY(check_range("round_trip_latency", options.round_trip_latency, 0s, 1s));
  if (options.is_native &&
      (options.cache_mode != CacheMode::fast || options.round_trip_latency != Duration{})) {
    return make_error(
        ErrorCode::invalid_argument,
        "a native pool simulates nothing, so it has no cache_mode or round_trip_latency");
  }
  PoolParameters parameters = choose_parameters(options, hash_seed, tuning);
  parameters.initial_segment_count =
      apply_default(tuning.initial_segment_count, options.pool_bytes / segment_bytes);
  Geometry geometry{
      .pool_id = pool_id,
      .port_count = parameters.node_capacity + options.application_count,
      .segment_count = options.pool_bytes / segment_bytes,
      .segment_shift = static_cast<std::uint64_t>(std::countr_zero(segment_bytes)),
      .round_trip_latency_ns =
          static_cast<std::uint64_t>(std::max(options.round_trip_latency, Duration{}).count()),
      .is_native = options.is_native ? 1U : 0U,
  };
  RACKPOOL_TRY(check_parameters(geometry, parameters));
  geometry.spare_segment_count = std::min({tuning.growth_factor * geometry.segment_count,
                                           kMaxSegmentCount, kMaxPoolBytes / segment_bytes}) -
                                 geometry.segment_count;
  const Layout layout = compute_layout(geometry, parameters);
  geometry.control_bytes = compute_control_bytes(layout);
  if (tuning.growth_factor > 1) geometry.size_words = layout.root_extension;
  std::memcpy(geometry.parameters.data(), &parameters, sizeof parameters);
  return geometry;
}

Result<Layout> Layout::parse(const Geometry& geometry) {
  PoolParameters parameters{};
  std::memcpy(static_cast<void*>(&parameters), geometry.parameters.data(), sizeof parameters);
  if (const Status status = check_parameters(geometry, parameters); !status) {
    return make_error(ErrorCode::corrupt, "invalid pool header: " + status.error().message);
  }
  const Layout layout = compute_layout(geometry, parameters);
  if (compute_control_bytes(layout) != geometry.control_bytes ||
      (layout.can_grow() ? geometry.size_words != layout.root_extension
                         : layout.has_spare_node_ids())) {
    return make_error(ErrorCode::corrupt,
                      "invalid pool header: control_bytes does not match the pool's settings");
  }
  return layout.clone();
}

Layout Layout::clone() const {
  Layout copy = *this;
  copy.levels = std::make_shared<IndexLevels>(geometry, index, parameters.index_capacity);
  return copy;
}

// The header can be ahead of the word, which other nodes rely on.
Layout Layout::bind_port(Port& port) const {
  Layout layout = *this;
  if (!can_grow()) return layout;
  layout.size_port = &port;
  layout.known_data_end = MonotonicCount();
  layout.refresh_size();
  if (layout.known_data_end.get_value() == 0) layout.known_data_end = known_data_end;
  return layout;
}

void Layout::refresh_size() const {
  if (size_port == nullptr) return;
  std::array loads{WordOperation{.offset = get_size_word_offset(geometry, SizeWord::segment_count)},
                   WordOperation{.offset = get_size_word_offset(geometry, SizeWord::node_count)}};
  size_port->execute(loads);
  adopt_size_word(SizeWord::segment_count, loads[0].result);
  adopt_size_word(SizeWord::node_count, loads[1].result);
}

void Layout::adopt_size_word(SizeWord kind, std::uint64_t word) const {
  if (kind == SizeWord::node_count) {
    known_node_count.raise_to(decode_node_count(word).value_or(0));
  } else if (const std::optional<std::uint32_t> count = decode_segment_count(geometry, word)) {
    const PoolOffset end = get_segment_offset(SegmentId{*count});
    // If the addresses after a mapping are taken, the node maps the grown pool when it rejoins.
    if (end > get_data_end() && size_port != nullptr &&
        !PoolMapping::try_grow_mappings(geometry.with_segment_count(*count))) {
      return size_port->detach();
    }
    known_data_end.raise_to(to_integer(end));
  }
}

std::optional<std::uint32_t> Layout::decode_node_count(std::uint64_t word) const {
  const std::optional<std::uint32_t> count = decode_size_word(SizeWord::node_count, word);
  return count <= parameters.node_capacity ? count : std::nullopt;
}

bool Layout::has_grown_until(PoolOffset end) const {
  if (end > geometry.get_capacity_end_offset() || RACKPOOL_MUTANT(trust_known_pool_size))
    return false;
  refresh_size();
  return end <= get_data_end();
}

std::vector<WordFill> Layout::list_initial_fills() const {
  const auto make_fill = [](PoolOffset begin, PoolOffset end, std::uint64_t word) {
    return WordFill{begin, end - begin, [word](PoolOffset) { return word; }};
  };
  const auto make_size_fill = [&](SizeWord kind, std::uint64_t count) {
    const PoolOffset offset = get_size_word_offset(geometry, kind);
    return make_fill(offset, offset + (can_grow() ? kWordBytes : 0), encode_size_word(kind, count));
  };
  const PoolOffset recount_word = get_signal_offset(Signal::tenant_recount);
  // The first descriptor has the change counts, a line of followers, and the overwrite stripes.
  return {
      {index.offset, index.empty_word == 0 ? 0 : index.bucket_count * kLineBytes,
       [buckets = index](PoolOffset slot) { return buckets.get_empty_word(slot); }},
      {tenants, tenant_bucket_count * kTenantBucketBytes, tenant_format::get_unused_word},
      make_fill(recount_word, recount_word + kWordBytes, RecountWord{}.encode()),
      {level_directories[0], kWordBytes, [](PoolOffset) { return LevelDirectory::encode({}); }},
      {level_directories[1], kWordBytes, [](PoolOffset) { return LevelDirectory::encode({}); }},
      make_size_fill(SizeWord::segment_count, get_segment_count()),
      make_size_fill(SizeWord::node_count, get_node_count()),
      make_fill(pin_hosts, transactions, kNoPinHostWord),
      make_fill(transactions, transactions + kLineBytes, kMinChangeCount),
      make_fill(transactions + 2 * kLineBytes, transactions + kTransactionBytes, kMinChangeCount),
      make_fill(pin_planes, index.offset, kAllOnes)};
}

PoolOptions Layout::get_initial_options() const {
  PoolOptions options = get_options();
  options.pool_bytes = parameters.initial_segment_count << geometry.segment_shift;
  options.node_count = static_cast<std::uint32_t>(parameters.node_count);
  options.index_capacity = parameters.index_capacity;
  return options;
}

PoolOptions Layout::get_options() const {
  return {
      .pool_bytes = get_data_bytes(),
      .node_count = static_cast<std::uint32_t>(get_node_count()),
      .application_count = static_cast<std::uint32_t>(get_application_count()),
      .index_capacity = levels->get_capacity(),
      .lock_capacity = parameters.lock_capacity,
      .segment_bytes = geometry.get_segment_bytes(),
      .tenant_quota_percent = static_cast<std::uint32_t>(parameters.tenant_quota_percent),
      .renew_deadline = parameters.renew_deadline,
      .lease_duration = parameters.lease_duration,
      .tick_interval = parameters.tick_interval,
      .incoherence_bound = static_cast<std::uint32_t>(parameters.incoherence_bound),
      .cache_mode = parameters.is_adversarial != 0 ? CacheMode::adversarial : CacheMode::fast,
      .round_trip_latency = Duration(geometry.round_trip_latency_ns),
      .is_native = geometry.is_native != 0,
  };
}

}  // namespace rackpool
