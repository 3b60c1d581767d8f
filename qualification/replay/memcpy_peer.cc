#include "qualification/replay/memcpy_peer.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "qualification/load/content.h"

namespace rackpool::replay {
namespace {

constexpr std::uint64_t kPageMask = 4095;

std::vector<Extent> get_all_extents(const Workload& workload) {
  std::vector<const Start*> starts;
  starts.reserve(workload.starts.size());
  for (const Start& start : workload.starts) starts.push_back(&start);
  return get_read_extents(workload, starts);
}

std::uint64_t get_padded_bytes(const Extent& extent) {
  return (extent.end - extent.begin + kPageMask) & ~kPageMask;
}

}  // namespace

std::uint64_t MemcpyPeer::get_required_bytes(const Workload& workload) {
  std::uint64_t byte_count = kPageMask + 1;
  for (const Extent& extent : get_all_extents(workload)) byte_count += get_padded_bytes(extent);
  return byte_count;
}

MemcpyPeer::MemcpyPeer(const Workload& workload, const FileDescriptor& file)
    : extents_(get_all_extents(workload)) {
  const std::uint64_t size = get_required_bytes(workload);
  void* const mapping = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  mapping_ = {static_cast<std::byte*>(mapping), size};
  std::byte* address = mapping_.data();
  for (const Extent& extent : extents_) {
    addresses_.push_back(address);
    generate_pattern(workload.layers[extent.layer_index].seed, extent.begin,
                     {address, extent.end - extent.begin});
    address += get_padded_bytes(extent);
  }
}

MemcpyPeer::~MemcpyPeer() { ::munmap(mapping_.data(), mapping_.size()); }

void MemcpyPeer::copy_bytes(std::uint32_t layer_index, std::uint64_t offset,
                            MutableBytes output) const {
  const auto extent = std::ranges::upper_bound(
      extents_, std::pair(layer_index, offset), {},
      [](const Extent& candidate) { return std::pair(candidate.layer_index, candidate.end); });
  std::memcpy(output.data(), addresses_[extent - extents_.begin()] + (offset - extent->begin),
              output.size());
}

}  // namespace rackpool::replay
