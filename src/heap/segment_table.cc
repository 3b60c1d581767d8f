#include "heap/segment_table.h"

#include <algorithm>

namespace rackpool {
namespace {

constexpr std::size_t kContendedCandidateCount = 256;

}  // namespace

template <typename Visitor>
bool SegmentTable::find(std::uint64_t first, Visitor visit) {
  const std::uint64_t segment_count = layout_.geometry.segment_count;
  std::vector<std::uint64_t> words;
  // Most searches end early, so the chunks start small.
  std::uint64_t chunk_size = 256;
  for (std::uint64_t visited_count = 0; visited_count < segment_count; chunk_size *= 4) {
    const auto start = static_cast<std::uint32_t>((first + visited_count) % segment_count);
    words.resize(std::min({chunk_size, segment_count - start, segment_count - visited_count}));
    port_.load_words(layout_.geometry.get_permission_offset(SegmentId{start}), words);
    for (std::uint32_t index = 0; index < words.size(); ++index) {
      if (visit(SegmentId{start + index}, Permission::decode(words[index]))) return true;
    }
    visited_count += words.size();
  }
  return false;
}

std::vector<Permission> SegmentTable::load_all() {
  std::vector<std::uint64_t> words(layout_.geometry.segment_count);
  port_.load_words(layout_.geometry.get_permission_offset(SegmentId{0}), words);
  std::vector<Permission> permissions(words.size());
  std::ranges::transform(words, permissions.begin(), Permission::decode);
  return permissions;
}

std::vector<PortWord> SegmentTable::load_ports() {
  std::vector<std::uint64_t> words(layout_.geometry.port_count * kWordsPerLine);
  port_.load_words(Geometry::get_port_offset(NodeId{0}), words);
  std::vector<PortWord> ports(layout_.geometry.port_count);
  for (std::size_t id = 0; id < ports.size(); ++id) {
    ports[id] = PortWord::decode(words[id * kWordsPerLine]);
  }
  return ports;
}

WordOperation SegmentTable::make_change(SegmentId segment, Permission expected,
                                        Permission desired) const {
  return {.kind = WordOperation::Kind::compare_exchange,
          .offset = layout_.geometry.get_permission_offset(segment),
          .operand = desired.encode(),
          .expected = expected.encode()};
}

bool SegmentTable::execute_change(WordOperation change) {
  port_.execute({&change, 1});
  return change.result == change.expected;
}

std::optional<SegmentId> SegmentTable::claim(ObjectKind kind) {
  // Each node starts in its own part of the table. Nodes then rarely contend, and reuse the
  // segments whose memory is already mapped.
  const std::uint64_t segment_count = layout_.geometry.segment_count;
  std::uint64_t first = to_integer(get_node_id(port_.get_incarnation())) * segment_count /
                        layout_.parameters.node_count;
  // A lost race means that what was loaded is stale, and that other nodes chose alike. Trying its
  // free segments in order would take one round trip for each contender.
  for (std::size_t candidate_count = 1;; candidate_count = kContendedCandidateCount) {
    std::vector<SegmentId> candidates;
    find(first, [&](SegmentId segment, const Permission& permission) {
      if (permission == Permission{}) candidates.push_back(segment);
      return candidates.size() == candidate_count;
    });
    if (candidates.empty()) return std::nullopt;
    const SegmentId segment = candidates[runtime_.get_random() % candidates.size()];
    const Permission claimed{port_.get_incarnation(), true, get_label(kind)};
    if (execute_change(make_change(segment, {}, claimed))) return segment;
    first = runtime_.get_random() % segment_count;
  }
}

bool SegmentTable::has_segments_without(std::uint16_t labels, std::uint64_t count) {
  if (count == 0) return true;
  const std::uint64_t first = runtime_.get_random() % layout_.geometry.segment_count;
  return find(first, [&](SegmentId, const Permission& permission) {
    if ((permission.label & labels) == 0) --count;
    return count == 0;
  });
}

std::uint64_t SegmentTable::get_reserved_count() const {
  const std::uint64_t segment_count = layout_.geometry.segment_count;
  return std::max(segment_count / 40, std::min<std::uint64_t>((segment_count + 12) / 16, 2));
}

}  // namespace rackpool
