#include "recovery/tenant_quota.h"

#include <algorithm>
#include <map>

#include "index/object_format.h"

namespace rackpool {
namespace {

// A share is one word: a hash of the tenant above a number of parts in kWholeShare. Damage changes
// the hash, so it cannot charge anything to a real tenant.
constexpr std::uint64_t kWholeShare = 1 << 12;
constexpr std::uint64_t kShareMask = 2 * kWholeShare - 1;

// The standard error of one node's share is at most 0.5 / sqrt(kSampleCount), about 3%.
constexpr std::size_t kSampleCount = 256;
constexpr std::size_t kSampleBytes = round_up(sizeof(ObjectHeader) + kMaxTenantBytes, kLineBytes);

std::uint64_t compute_segment_limit(const Layout& layout, const SegmentTable& table) {
  const std::uint64_t segment_count = layout.geometry.segment_count;
  const std::uint64_t percent = layout.parameters.tenant_quota_percent;
  if (percent == 100) return segment_count;
  // At least one segment is left for the other tenants.
  const std::uint64_t value_segment_count = segment_count - table.get_reserved_count();
  return std::max<std::uint64_t>(1,
                                 std::min(segment_count * percent / 100, value_segment_count - 1));
}

}  // namespace

TenantQuota::TenantQuota(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
                         Heap& heap)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      heap_(heap),
      segment_limit_(compute_segment_limit(layout, table)) {}

void TenantQuota::report_shares() {
  if (segment_limit_ == layout_.geometry.segment_count) return;
  const std::vector<Block> samples = heap_.sample_values(kSampleCount, runtime_.get_random());
  std::vector<std::byte> objects(samples.size() * kSampleBytes);
  std::vector<CachedLoad> loads;
  loads.reserve(samples.size());
  for (const Block& block : samples) {
    const std::size_t size = std::min<std::size_t>(kSampleBytes, get_block_bytes(block.size_class));
    loads.push_back({block.offset, {&objects[loads.size() * kSampleBytes], size}, true});
  }
  if (!loads.empty()) port_.load_batch(loads);

  std::map<std::uint64_t, std::uint64_t> counts;
  for (const CachedLoad& load : loads) {
    const auto* tenant = reinterpret_cast<const char*>(load.output.data()) + sizeof(ObjectHeader);
    ++counts[get_share_tag({tenant, ObjectHeader::decode(load.output.data()).tenant_size})];
  }
  std::vector<std::uint64_t> shares;
  shares.reserve(counts.size());
  for (const auto& [hash, count] : counts)
    shares.push_back(hash | count * kWholeShare / loads.size());
  std::ranges::stable_sort(shares, std::greater{},
                           [](std::uint64_t share) { return share & kShareMask; });
  shares.resize(TenantShares{}.size());

  std::vector<WordOperation> stores;
  stores.reserve(shares.size());
  const PoolOffset offset = get_shares_offset(get_node_id(port_.get_incarnation()));
  for (const std::uint64_t share : shares) {
    stores.push_back({WordOperation::Kind::store, offset + stores.size() * kWordBytes, share});
  }
  port_.execute(stores);
}

bool TenantQuota::permits_segment(std::string_view tenant, bool is_claimed) {
  const Geometry& geometry = layout_.geometry;
  const std::uint64_t other_count = geometry.segment_count - segment_limit_ + (is_claimed ? 0 : 1);
  if (table_.has_segments_without(kValueLabel, other_count)) return true;

  std::vector<std::uint64_t> segment_counts(kMaxNodeCount);
  for (const Permission& permission : table_.load_all()) {
    if (permission.owner != Incarnation::none && get_kind(permission) == ObjectKind::value) {
      ++segment_counts[to_integer(get_node_id(permission.owner))];
    }
  }
  std::uint64_t& own_count = segment_counts[to_integer(get_node_id(port_.get_incarnation()))];
  if (is_claimed && own_count > 0) --own_count;

  // The footprint starts as all segments of values, and falls by what each node reports for other
  // tenants. A few nodes' reports usually settle it, where all of them are 128 KB at 1,000 nodes.
  std::vector<NodeId> owners;
  std::uint64_t footprint = kWholeShare;
  for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
    if (segment_counts[id] != 0) owners.push_back(NodeId{id});
    footprint += kWholeShare * segment_counts[id];
  }
  const std::uint64_t limit = segment_limit_ * kWholeShare;
  const std::uint64_t hash = get_share_tag(tenant);
  std::span<const NodeId> unread = owners;
  for (std::size_t count = 64; footprint > limit && !unread.empty(); count *= 2) {
    const std::span batch = unread.first(std::min(count, unread.size()));
    const std::vector<std::uint64_t> shares = load_shares(batch, hash);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      footprint -= (kWholeShare - shares[index]) * segment_counts[to_integer(batch[index])];
    }
    unread = unread.subspan(batch.size());
  }
  return footprint <= limit;
}

std::vector<std::uint64_t> TenantQuota::load_shares(std::span<const NodeId> nodes,
                                                    std::uint64_t tenant_hash) {
  constexpr std::size_t kWordCount = TenantShares{}.size();
  std::vector<PoolOffset> lines;
  for (const NodeId node_id : nodes) {
    for (std::size_t position = 0; position < sizeof(TenantShares); position += kLineBytes) {
      lines.push_back(get_shares_offset(node_id) + position);
    }
  }
  std::vector<std::uint64_t> words(nodes.size() * kWordCount);
  port_.load_word_lines(lines, words);
  std::vector<std::uint64_t> shares(nodes.size());
  for (std::size_t index = 0; index < words.size(); ++index) {
    if ((words[index] & ~kShareMask) != tenant_hash) continue;
    shares[index / kWordCount] = std::min(words[index] & kShareMask, kWholeShare);
  }
  return shares;
}

std::uint64_t TenantQuota::get_share_tag(std::string_view tenant) const {
  return hash_text(tenant, layout_.parameters.hash_seed) & ~kShareMask;
}

PoolOffset TenantQuota::get_shares_offset(NodeId node_id) const {
  return layout_.geometry.get_record_offset(node_id) + offsetof(NodeRecord, tenant_shares);
}

}  // namespace rackpool
