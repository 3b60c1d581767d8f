// Port::inject_wild_stores: what a node with corrupted pointers does to the pool.
#include <random>

#include "core/fabric/port.h"

namespace rackpool {
namespace {

// The generator's output is specified, unlike that of the standard distributions, so a seed gives
// the same stores with every standard library.
using Generator = std::mt19937_64;

// Returns a word that is random, or a value that is more likely to pass for a valid one.
std::uint64_t generate_word(Generator& generator) {
  switch (generator() % 4) {
    case 0:
      return generator() % 2 == 0 ? 0 : kAllOnes;
    case 1: {
      const std::uint64_t shift = generator() % 64;
      return generator() >> shift;
    }
    default:
      return generator();
  }
}

// Objects are appended at the start of a writable range, so low offsets are chosen more often.
PoolOffset choose_line(Generator& generator, const Geometry& geometry, PoolRange range) {
  const std::uint64_t shift = generator() % 2 == 0 ? 0 : generator() % geometry.segment_shift;
  return range.offset + (generator() % (range.size / kLineBytes) >> shift) * kLineBytes;
}

// The non-empty parts of a port's writable segments.
struct OpenRanges {
  std::vector<PoolRange> sealed;
  std::vector<PoolRange> writable;
};

OpenRanges list_open_ranges(Port& port) {
  const Geometry& geometry = port.get_geometry();
  const std::uint64_t segment_bytes = geometry.get_segment_bytes();
  std::vector<std::uint64_t> words(geometry.get_segment_capacity());
  port.load_words(geometry.get_permission_offset(SegmentId{0}), words);
  OpenRanges ranges;
  for (std::uint32_t index = 0; index < words.size(); ++index) {
    const auto permission = Permission::decode(words[index]);
    if (permission.owner != port.get_incarnation() || !permission.is_writable) continue;
    const PoolOffset offset = geometry.get_segment_offset(SegmentId{index});
    const std::uint64_t size = permission.get_read_only_bytes(permission.owner, segment_bytes);
    if (size != 0) ranges.sealed.push_back({offset, size});
    if (size != segment_bytes) ranges.writable.push_back({offset + size, segment_bytes - size});
  }
  return ranges;
}

}  // namespace

void Port::inject_wild_stores(std::uint64_t seed, std::uint32_t count,
                              const std::function<void(PoolOffset)>& before_line_store) {
  Generator generator(seed);
  const auto store_line = [&](PoolRange range) {
    std::array<std::uint64_t, kWordsPerLine> words{};
    for (std::uint64_t& word : words) word = generate_word(generator);
    const LineWrite write{choose_line(generator, geometry_, range),
                          std::as_bytes(std::span(words))};
    if (before_line_store) before_line_store(write.offset);
    store_wild_line(write);
  };
  const auto store_word_in = [&](PoolOffset begin, std::uint64_t size) {
    const PoolOffset offset = begin + generator() % (size / kWordBytes) * kWordBytes;
    store_word(offset, generate_word(generator));
  };

  const auto [sealed, writable] = list_open_ranges(*this);
  const std::uint32_t outside_count = count / 4;
  for (std::uint32_t index = outside_count; index < count; ++index) {
    if (writable.empty() || generator() % 4 == 0) {
      store_word_in(geometry_.get_record_offset(get_node_id(incarnation_)), kRecordBytes);
    } else {
      store_line(writable[generator() % writable.size()]);
    }
  }
  for (std::uint32_t index = 0; index < outside_count; ++index) {
    if (!sealed.empty() && generator() % 3 == 0) {
      store_line(sealed[generator() % sealed.size()]);
    } else if (generator() % 2 == 0) {
      const SegmentId segment{static_cast<std::uint32_t>(generator() % geometry_.segment_count)};
      store_line({geometry_.get_segment_offset(segment), geometry_.get_segment_bytes()});
    } else {
      store_word_in(PoolOffset{0},
                    to_integer(geometry_.get_control_offset()) + geometry_.control_bytes);
    }
  }
}

}  // namespace rackpool
