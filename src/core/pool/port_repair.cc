#include "core/pool/port_repair.h"

#include <map>

#include "core/base/errors.h"
#include "core/layout/node_record.h"
#include "core/membership/memory_loss.h"

namespace rackpool {
namespace {

// For attaches that left no other trace in the pool. A port has 2^25.
constexpr std::uint64_t kSkippedAttachCount = 1 << 16;

bool is_valid_port_word(NodeId node_id, std::uint64_t word) {
  const PortWord port = PortWord::decode(word);
  return word == 0 || (get_node_id(port.incarnation) == node_id &&
                       to_integer(port.incarnation) >= kMaxNodeCount &&
                       port.state != PortState::unused && port.state <= PortState::revoked &&
                       (!port.is_quarantined || port.state == PortState::revoked));
}

}  // namespace

WordExecutor make_file_executor(const PoolFile& file, Status& status) {
  return [&file, &status](std::span<WordOperation> loads) {
    constexpr std::uint64_t kWordsPerPage = 512;
    std::map<std::uint64_t, std::array<std::uint64_t, kWordsPerPage>> pages;
    for (WordOperation& load : loads) {
      const std::uint64_t word_index = to_integer(load.offset) / kWordBytes;
      const auto [page, is_new] = pages.try_emplace(word_index / kWordsPerPage);
      if (status && is_new)
        status = file.read_words(PoolOffset{page->first * sizeof page->second}, page->second);
      load.result = status ? page->second[word_index % kWordsPerPage] : kAllOnes;
    }
  };
}

std::vector<std::string> find_port_damage(Port& port, const Layout& layout) {
  std::vector<std::uint64_t> words(layout.geometry.port_count * kWordsPerLine);
  port.load_words(PoolOffset{0}, words);
  const WordExecutor execute = make_executor(port);
  if (are_all_port_words_lost(execute, layout))
    return {"the pool has lost its port words; 'rackpool restore' replaces them"};
  std::vector<std::string> problems;
  for (std::uint32_t id = 0; id < layout.geometry.port_count; ++id) {
    const std::uint64_t word = words[id * kWordsPerLine];
    const bool is_lost = word == 0 && load_minimum_attach_count(execute, layout, NodeId{id}) != 0 &&
                         port.load_word(Geometry::get_port_offset(NodeId{id})) == 0;
    if (!is_lost && is_valid_port_word(NodeId{id}, word)) continue;
    problems.push_back(concatenate("the port word of node ", id, " is damaged; 'rackpool down ",
                                   "--keep-pool' and 'rackpool up' repair it"));
  }
  return problems;
}

Status repair_port_words(const PoolFile& file, const Layout& layout,
                         const WordWriter& write_words) {
  const Geometry& geometry = layout.geometry;
  std::vector<std::uint64_t> words(geometry.port_count * kWordsPerLine);
  RACKPOOL_TRY(file.read_words(PoolOffset{0}, words));
  Status status;
  const WordExecutor execute = make_file_executor(file, status);
  RACKPOOL_ASSIGN(is_every_zero_lost, file.is_port_canary_lost());
  is_every_zero_lost = is_every_zero_lost || are_all_port_words_lost(execute, layout);
  const std::vector<std::uint64_t> previous_words = words;
  for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
    std::uint64_t& word = words[id * kWordsPerLine];
    if (word != 0 && is_valid_port_word(NodeId{id}, word)) continue;
    const std::uint64_t attach_count = load_minimum_attach_count(execute, layout, NodeId{id});
    RACKPOOL_TRY(status);
    if (word == 0 && attach_count == 0 && !is_every_zero_lost) continue;
    const std::uint64_t count =
        std::min(attach_count + kSkippedAttachCount, kIncarnationMask >> kNodeIdBits);
    const std::uint64_t incarnation = count << kNodeIdBits | id;
    word = PortWord{Incarnation{incarnation}, PortState::revoked}.encode();
    // Otherwise the status of a node that has never joined would be `fenced`.
    if (attach_count == 0) {
      RACKPOOL_TRY(write_words(
          geometry.get_record_offset(NodeId{id}) + offsetof(NodeRecord, departed_incarnation),
          {&incarnation, 1}));
    }
  }
  return words == previous_words ? status : write_words(PoolOffset{0}, words);
}

}  // namespace rackpool
