#include "core/index/object_format.h"

#include <algorithm>

namespace rackpool {

void relocate_object(MutableBytes block, PoolOffset source, PoolOffset destination) {
  ObjectHeader header = ObjectHeader::decode(block.data());
  header.check ^=
      ObjectHeader::compute_check(0, source) ^ ObjectHeader::compute_check(0, destination);
  std::memcpy(block.data(), &header, sizeof header);
  // The lines after the object hold whatever an earlier object left there.
  const std::size_t size = std::min(block.size(), round_up(header.get_object_bytes(), kLineBytes));
  std::ranges::fill(block.subspan(size), std::byte{0});
}

}  // namespace rackpool
