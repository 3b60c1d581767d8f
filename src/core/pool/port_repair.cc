#include "core/pool/port_repair.h"

#include "core/base/errors.h"
#include "core/fabric/mapped/revocation.h"

namespace rackpool {
namespace {

// For attaches through a pool process, which leave no trace in a thread table. A port has 2^25.
constexpr std::uint64_t kSkippedAttachCount = 1 << 16;

bool is_valid_port_word(NodeId node_id, std::uint64_t word) {
  const PortWord port = PortWord::decode(word);
  return word == 0 || (get_node_id(port.incarnation) == node_id &&
                       to_integer(port.incarnation) >= kMaxNodeCount &&
                       port.state != PortState::unused && port.state <= PortState::revoked &&
                       (!port.is_quarantined || port.state == PortState::revoked));
}

// Returns the count of the port's latest incarnation that mapped the file, or 0.
Result<std::uint64_t> read_attach_count(const PoolFile& file, NodeId node_id) {
  // A native pool keeps its mailboxes there.
  if (file.get_geometry().is_native != 0) return 0;
  std::uint64_t slot = 0;
  RACKPOOL_TRY(file.read_bytes(PoolFileLayout(file.get_geometry()).thread_tables +
                                   to_integer(node_id) * sizeof(ThreadTable) +
                                   offsetof(ThreadTable, slots),
                               std::as_writable_bytes(std::span(&slot, 1))));
  const Incarnation incarnation = get_slot_incarnation(slot);
  return get_node_id(incarnation) == node_id ? to_integer(incarnation) >> kNodeIdBits : 0;
}

}  // namespace

std::vector<std::string> find_port_damage(Port& port, const Layout& layout) {
  std::vector<std::uint64_t> words(layout.geometry.port_count * kWordsPerLine);
  port.load_words(PoolOffset{0}, words);
  std::vector<std::string> problems;
  for (std::uint32_t id = 0; id < layout.geometry.port_count; ++id) {
    if (is_valid_port_word(NodeId{id}, words[id * kWordsPerLine])) continue;
    problems.push_back(concatenate("the port word of node ", id, " is damaged; 'rackpool down ",
                                   "--keep-pool' and 'rackpool up' repair it"));
  }
  return problems;
}

Status repair_port_words(const PoolFile& file) {
  const Geometry& geometry = file.get_geometry();
  std::vector<std::uint64_t> words(geometry.port_count * kWordsPerLine);
  RACKPOOL_TRY(file.read_words(PoolOffset{0}, words));
  for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
    const std::uint64_t word = words[id * kWordsPerLine];
    if (word != 0 && is_valid_port_word(NodeId{id}, word)) continue;
    RACKPOOL_ASSIGN(attach_count, read_attach_count(file, NodeId{id}));
    if (word == 0 && attach_count == 0) continue;
    const std::uint64_t count =
        std::min(attach_count + kSkippedAttachCount, kIncarnationMask >> kNodeIdBits);
    const std::uint64_t repaired_word =
        PortWord{Incarnation{count << kNodeIdBits | id}, PortState::revoked}.encode();
    RACKPOOL_TRY(file.write_words(Geometry::get_port_offset(NodeId{id}), {&repaired_word, 1}));
  }
  return {};
}

}  // namespace rackpool
