#include "core/reclamation/write_declarations.h"

#include <algorithm>

#include "core/layout/node_record.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kUnitsPerSegment = 64;
constexpr std::uint64_t kFieldMask = (1 << 20) - 1;

struct DeclarationWord {
  std::uint64_t unit_count : 20;
  std::uint64_t tenant_tag : 20;
  // Of both fields and the incarnation, so that neither a stray store nor a predecessor's word
  // counts.
  std::uint64_t check : 24;
};

std::uint64_t encode_declaration(Incarnation incarnation, std::uint64_t unit_count,
                                 std::uint64_t tenant_tag) {
  const std::uint64_t hash =
      mix_bits(mix_bits(to_integer(incarnation)) + (tenant_tag << 20 | unit_count));
  return std::bit_cast<std::uint64_t>(DeclarationWord{unit_count, tenant_tag, hash >> 40});
}

std::uint64_t get_tenant_tag(std::uint64_t tenant_hash) { return tenant_hash % kFieldMask + 1; }

std::uint64_t get_unit_bytes(const Layout& layout) {
  return layout.geometry.get_segment_bytes() / kUnitsPerSegment;
}

PoolOffset get_declaration_offset(const Layout& layout, NodeId id) {
  return layout.geometry.get_record_offset(id) + offsetof(NodeRecord, pending_writes);
}

// The last word of the signals' line, which no node polls.
PoolOffset get_count_offset(const Layout& layout) {
  static_assert(to_integer(Signal::count) < kWordsPerLine);
  return layout.signals + (kLineBytes - kWordBytes);
}

std::uint64_t sum_pending_bytes(const BytesByTenant& pending_bytes, std::uint64_t tenant_tag) {
  std::uint64_t sum = 0;
  for (const auto& [hash, bytes] : pending_bytes)
    sum += get_tenant_tag(hash) == tenant_tag ? bytes : 0;
  return sum;
}

}  // namespace

// The word has one tenant tag, so only the tenant with the most pending bytes is declared.
void OwnDeclaration::declare_writes(const BytesByTenant& pending_bytes) {
  const auto largest =
      std::ranges::max_element(pending_bytes, {}, &BytesByTenant::value_type::second);
  const std::uint64_t bytes = largest == pending_bytes.end() ? 0 : largest->second;
  declared_bytes_ = bytes > layout_.geometry.get_segment_bytes() ? bytes : 0;
  std::uint64_t word = 0;
  if (declared_bytes_ != 0) {
    word = encode_declaration(port_.get_incarnation(),
                              std::min((bytes - 1) / get_unit_bytes(layout_) + 1, kFieldMask),
                              get_tenant_tag(largest->first));
  }
  if (std::exchange(word_, word) == word) return;
  const PoolOffset offset = get_declaration_offset(layout_, get_node_id(port_.get_incarnation()));
  std::array operations{
      WordOperation{WordOperation::Kind::store, offset, word},
      WordOperation{WordOperation::Kind::fetch_add, get_count_offset(layout_), 1}};
  port_.execute(std::span(operations).first(word == 0 ? 1 : 2));
}

void OwnDeclaration::withdraw_writes(const BytesByTenant& pending_bytes) {
  const std::uint64_t tenant_tag = std::bit_cast<DeclarationWord>(word_).tenant_tag;
  if (declared_bytes_ != 0 && sum_pending_bytes(pending_bytes, tenant_tag) < declared_bytes_)
    declare_writes(pending_bytes);
}

PeerDeclarations::PeerDeclarations(Port& port, const Layout& layout,
                                   std::atomic<std::uint64_t>& idle_count) {
  const std::uint64_t count = port.load_word(get_count_offset(layout));
  if (count == idle_count.load()) return;
  std::vector<WordOperation> loads(layout.geometry.port_count);
  for (std::uint32_t id = 0; id < loads.size(); ++id)
    loads[id].offset = get_declaration_offset(layout, NodeId{id});
  port.execute_unordered(loads);

  std::vector<std::uint64_t> words;
  std::vector<WordOperation> port_loads;
  for (std::uint32_t id = 0; id < loads.size(); ++id) {
    if (loads[id].result == 0 || NodeId{id} == get_node_id(port.get_incarnation())) continue;
    words.push_back(loads[id].result);
    port_loads.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
  }
  if (!port_loads.empty()) port.execute_unordered(port_loads);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const PortWord owner = PortWord::decode(port_loads[index].result);
    const auto word = std::bit_cast<DeclarationWord>(words[index]);
    if (words[index] == encode_declaration(owner.incarnation, word.unit_count, word.tenant_tag) &&
        !owner.has_revoked(owner.incarnation)) {
      entries_.push_back({word.tenant_tag, word.unit_count * get_unit_bytes(layout)});
    }
  }
  if (entries_.empty()) idle_count.store(count);
}

std::uint64_t PeerDeclarations::sum_bytes(std::uint64_t tenant_hash) const {
  std::uint64_t sum = 0;
  for (const Entry& entry : entries_) {
    if (entry.tenant_tag == get_tenant_tag(tenant_hash)) sum += entry.bytes;
  }
  return sum;
}

}  // namespace rackpool
