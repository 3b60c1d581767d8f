#include "core/fabric/port.h"

#include <cstring>

namespace rackpool {
namespace {

constinit std::atomic<std::uint64_t> last_port_serial{0};

}  // namespace

Port::Port(std::unique_ptr<Link> link, const Geometry& geometry)
    : serial_(last_port_serial.fetch_add(1) + 1),
      incarnation_(link->get_incarnation()),
      link_(std::move(link)),
      geometry_(geometry) {}

void Port::load_words(PoolOffset offset, std::span<std::uint64_t> words) {
  if (words.empty()) return;
  const MutableBytes output = std::as_writable_bytes(words);
  const std::uint64_t skipped_bytes = to_integer(offset) % kLineBytes;
  if (skipped_bytes == 0 && output.size() % kLineBytes == 0) return read_lines({offset, output});
  std::vector<std::byte> lines(round_up(skipped_bytes + output.size(), kLineBytes));
  read_lines({PoolOffset{to_integer(offset) - skipped_bytes}, lines});
  std::memcpy(output.data(), lines.data() + skipped_bytes, output.size());
}

bool Port::is_attached() {
  const std::uint64_t word = load_word(Geometry::get_port_offset(get_node_id(incarnation_)));
  if (incarnation_ == Incarnation::none) return word != kAllOnes;
  return word == PortWord{incarnation_, PortState::attached}.encode();
}

Fabric::PortFactory Fabric::prepare_port(Runtime& runtime, CacheMode cache_mode,
                                         std::size_t cache_bytes) const {
  return [=, &runtime](const Fabric& fabric, std::unique_ptr<Link> link) {
    return fabric.create_port(std::move(link), runtime, cache_mode, cache_bytes);
  };
}

}  // namespace rackpool
