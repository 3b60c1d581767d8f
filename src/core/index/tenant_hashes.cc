#include "core/index/tenant_hashes.h"

#include <algorithm>
#include <array>

#include "core/index/object_format.h"

namespace rackpool {
namespace {

constexpr std::size_t kTenantPrefixBytes =
    round_up(sizeof(ObjectHeader) + kMaxTenantBytes, kLineBytes);
constexpr std::size_t kLoadBatchSize = 1024;

}  // namespace

std::vector<std::uint64_t> load_tenant_hashes(Port& port, const Layout& layout,
                                              std::span<const Slot> slots) {
  std::vector<std::uint64_t> hashes;
  std::vector<std::array<std::byte, kTenantPrefixBytes>> prefixes(
      std::min(slots.size(), kLoadBatchSize));
  for (std::size_t first = 0; first < slots.size(); first += kLoadBatchSize) {
    std::vector<CachedLoad> loads(std::min(slots.size() - first, kLoadBatchSize));
    for (std::size_t index = 0; index < loads.size(); ++index) {
      const Slot slot = slots[first + index];
      const std::size_t size = std::min<std::size_t>(slot.get_block_bytes(), kTenantPrefixBytes);
      loads[index] = {slot.get_offset(), std::span(prefixes[index]).first(size), true};
    }
    port.load_batch(loads);
    for (const CachedLoad& load : loads) {
      const std::byte* const prefix = load.output.data();
      hashes.push_back(
          hash_tenant(layout, {reinterpret_cast<const char*>(prefix) + sizeof(ObjectHeader),
                               ObjectHeader::decode(prefix).tenant_size}));
    }
  }
  return hashes;
}

}  // namespace rackpool
