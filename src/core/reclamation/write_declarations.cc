#include "core/reclamation/write_declarations.h"

#include <algorithm>

#include "core/layout/node_record.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kUnitsPerSegment = 64;
constexpr std::uint64_t kFieldMask = (1 << 20) - 1;
constexpr std::size_t kWordCount = sizeof(NodeRecord::pending_writes) / kWordBytes;

struct DeclarationWord {
  std::uint64_t unit_count : 20;
  // With `is_shared`, the union of the tenants' results of `get_filter_bits`.
  std::uint64_t tenant_tag : 20;
  std::uint64_t is_shared : 1;
  // Of the other fields and the incarnation, so that neither a stray store nor a predecessor's word
  // counts.
  std::uint64_t check : 23;
};

std::uint64_t encode_declaration(Incarnation incarnation, DeclarationWord word) {
  word.check = 0;
  word.check =
      mix_bits(mix_bits(to_integer(incarnation)) + std::bit_cast<std::uint64_t>(word)) >> 41;
  return std::bit_cast<std::uint64_t>(word);
}

std::uint64_t get_tenant_tag(std::uint64_t tenant_hash) { return tenant_hash % kFieldMask + 1; }

// The tenant's two bits in a Bloom filter of 20.
std::uint64_t get_filter_bits(std::uint64_t tenant_hash) {
  return std::uint64_t{1} << tenant_hash % 10 | std::uint64_t{1} << (10 + tenant_hash / 10 % 10);
}

std::uint64_t get_unit_bytes(const Layout& layout) {
  return layout.geometry.get_segment_bytes() / kUnitsPerSegment;
}

PoolOffset get_declaration_offset(const Layout& layout, NodeId id, std::size_t word_index) {
  return layout.geometry.get_record_offset(id) + offsetof(NodeRecord, pending_writes) +
         word_index * kWordBytes;
}

// The last word of the signals' line, which no node polls.
PoolOffset get_count_offset(const Layout& layout) {
  static_assert(to_integer(Signal::count) < kWordsPerLine);
  return layout.signals + (kLineBytes - kWordBytes);
}

std::uint64_t get_pending_bytes(const BytesByTenant& pending_bytes, std::uint64_t tenant_hash) {
  const auto entry = pending_bytes.find(tenant_hash);
  return entry == pending_bytes.end() ? 0 : entry->second;
}

}  // namespace

void OwnDeclaration::assign_words(const BytesByTenant& pending_bytes) {
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  std::erase_if(tenants_, [&](const auto& entry) {
    return get_pending_bytes(pending_bytes, entry.first) <= segment_bytes;
  });
  std::array<std::size_t, kWordCount> tenant_counts{};
  for (const auto& [hash, tenant] : tenants_) ++tenant_counts[tenant.word_index];
  for (const auto& [hash, bytes] : pending_bytes) {
    if (bytes <= segment_bytes) continue;
    DeclaredTenant& tenant = tenants_[hash];
    if (std::exchange(tenant.bytes, bytes) != 0) continue;
    tenant.word_index = std::ranges::min_element(tenant_counts) - tenant_counts.begin();
    ++tenant_counts[tenant.word_index];
  }
}

std::uint64_t OwnDeclaration::encode_word(std::size_t word_index) const {
  DeclarationWord word{};
  std::uint64_t max_bytes = 0;
  std::uint64_t filter = 0;
  for (const auto& [hash, tenant] : tenants_) {
    if (tenant.word_index != word_index) continue;
    filter |= get_filter_bits(hash);
    word.is_shared = max_bytes != 0 ? 1 : 0;
    word.tenant_tag = max_bytes != 0 ? filter : get_tenant_tag(hash);
    max_bytes = std::max(max_bytes, tenant.bytes);
  }
  if (max_bytes == 0) return 0;
  word.unit_count = std::min((max_bytes - 1) / get_unit_bytes(layout_) + 1, kFieldMask);
  return encode_declaration(port_.get_incarnation(), word);
}

void OwnDeclaration::declare_writes(const BytesByTenant& pending_bytes) {
  assign_words(pending_bytes);
  const NodeId id = get_node_id(port_.get_incarnation());
  std::vector<WordOperation> operations;
  for (std::size_t index = 0; index < kWordCount; ++index) {
    const std::uint64_t word = encode_word(index);
    if (std::exchange(words_[index], word) == word) continue;
    operations.push_back(
        {WordOperation::Kind::store, get_declaration_offset(layout_, id, index), word});
  }
  if (operations.empty()) return;
  if (!tenants_.empty())
    operations.push_back({WordOperation::Kind::fetch_add, get_count_offset(layout_), 1});
  port_.execute(operations);
}

void OwnDeclaration::withdraw_writes(const BytesByTenant& pending_bytes) {
  const auto has_fewer_bytes = [&](const auto& entry) {
    return get_pending_bytes(pending_bytes, entry.first) < entry.second.bytes;
  };
  if (std::ranges::any_of(tenants_, has_fewer_bytes)) declare_writes(pending_bytes);
}

PeerDeclarations::PeerDeclarations(Port& port, const Layout& layout,
                                   std::atomic<std::uint64_t>& idle_count) {
  const std::uint64_t count = port.load_word(get_count_offset(layout));
  if (count == idle_count.load()) return;
  const auto get_owner_id = [](std::size_t index) {
    return static_cast<NodeId>(index / kWordCount);
  };
  std::vector<WordOperation> loads(layout.geometry.port_count * kWordCount);
  for (std::size_t index = 0; index < loads.size(); ++index)
    loads[index].offset = get_declaration_offset(layout, get_owner_id(index), index % kWordCount);
  port.execute_unordered(loads);

  std::vector<std::uint64_t> words;
  std::vector<WordOperation> port_loads;
  for (std::size_t index = 0; index < loads.size(); ++index) {
    const NodeId id = get_owner_id(index);
    if (loads[index].result == 0 || id == get_node_id(port.get_incarnation())) continue;
    words.push_back(loads[index].result);
    port_loads.push_back({.offset = Geometry::get_port_offset(id)});
  }
  if (!port_loads.empty()) port.execute_unordered(port_loads);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const PortWord owner = PortWord::decode(port_loads[index].result);
    const auto word = std::bit_cast<DeclarationWord>(words[index]);
    if (words[index] == encode_declaration(owner.incarnation, word) &&
        !owner.has_revoked(owner.incarnation)) {
      entries_.push_back(
          {word.tenant_tag, word.is_shared != 0, word.unit_count * get_unit_bytes(layout)});
    }
  }
  if (entries_.empty()) idle_count.store(count);
}

std::uint64_t PeerDeclarations::sum_bytes(std::uint64_t tenant_hash) const {
  std::uint64_t sum = 0;
  for (const Entry& entry : entries_) {
    const bool has_tenant = entry.is_shared
                                ? (get_filter_bits(tenant_hash) & ~entry.tenant_tag) == 0
                                : entry.tenant_tag == get_tenant_tag(tenant_hash);
    if (has_tenant) sum += entry.bytes;
  }
  return sum;
}

}  // namespace rackpool
