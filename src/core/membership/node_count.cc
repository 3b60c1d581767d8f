#include "core/membership/node_count.h"

#include <vector>

namespace rackpool {
namespace {

// An incarnation that attaches after these loads raises the word itself.
std::uint64_t count_used_node_ids(Port& port, const Layout& layout) {
  std::vector<WordOperation> loads;
  loads.reserve(layout.parameters.node_capacity);
  for (std::uint32_t id = 0; id < layout.parameters.node_capacity; ++id)
    loads.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
  port.execute(loads);
  while (!loads.empty() && loads.back().result == 0) loads.pop_back();
  return loads.size();
}

}  // namespace

void raise_node_count(Port& port, const Layout& layout, std::uint64_t node_count) {
  if (!layout.has_spare_node_ids()) return;
  const PoolOffset offset = get_size_word_offset(layout.geometry, SizeWord::node_count);
  do {
    const std::uint64_t word = port.load_word(offset);
    const std::optional<std::uint32_t> stored_count = layout.decode_node_count(word);
    node_count = std::max(node_count, layout.get_node_count());
    if (stored_count >= node_count) return layout.adopt_size_word(SizeWord::node_count, word);
    const std::uint64_t count =
        stored_count ? node_count : std::max(node_count, count_used_node_ids(port, layout));
    const std::uint64_t next_word = encode_size_word(SizeWord::node_count, count);
    // An inspector cannot repair the word.
    if (port.get_incarnation() == Incarnation::none)
      return layout.adopt_size_word(SizeWord::node_count, next_word);
    std::ignore = port.compare_exchange(offset, word, next_word);
  } while (port.is_attached());
}

}  // namespace rackpool
