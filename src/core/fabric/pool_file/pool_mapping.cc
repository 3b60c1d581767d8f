#include "core/fabric/pool_file/pool_mapping.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "core/base/errors.h"
#include "core/fabric/line_copy.h"

namespace rackpool {

namespace {

// The mappings that have no room for a growth, including inherited ones. It is never destroyed,
// because a node's threads run during `exit`.
constinit std::atomic<std::vector<const PoolMapping*>*> limited_mappings{nullptr};
constinit PriorityInheritingMutex limited_mappings_mutex;

template <typename Visitor>
auto access_limited_mappings(Visitor visit) {
  const ForkExclusionScope fork_exclusion;
  const std::scoped_lock lock(limited_mappings_mutex);
  if (limited_mappings.load() == nullptr)
    limited_mappings.store(new std::vector<const PoolMapping*>);
  return visit(*limited_mappings.load());
}

// A fault inside a read section waits for its huge page's lock, which a preempted thread of another
// node may hold for longer than a lease. So existing huge pages are mapped at once, up to about
// 50 ms worth of them.
std::uint64_t get_populated_bytes(const PoolFile& file) {
  constexpr std::uint64_t kMaxBytes = std::uint64_t{64} << 30;
  struct stat status = {};
  const bool has_huge_pages = fstat(file.get_descriptor(), &status) == 0 &&
                              status.st_blksize == 2 << 20 &&
                              status.st_blocks * 512 >= status.st_size;
  return has_huge_pages ? std::min(PoolFileLayout(file.get_geometry()).file_bytes, kMaxBytes) : 0;
}

}  // namespace

PoolMapping::PoolMapping(std::unique_ptr<GuardedRegion> region, MutableBytes memory,
                         const PoolFile& file)
    : region_(std::move(region)),
      memory_(memory),
      page_bytes_(file.get_page_bytes()),
      populated_bytes_(get_populated_bytes(file)),
      layout_(file.get_geometry()),
      device_(memory.data() + layout_.address_space, file.get_geometry()) {}

Result<std::unique_ptr<PoolMapping>> PoolMapping::create(const PoolFile& file, Access access) {
  const MappingChangeScope change_scope;
  const Geometry& geometry = file.get_geometry();
  std::uint64_t size =
      PoolFileLayout(geometry.with_segment_count(geometry.get_segment_capacity())).file_bytes;
  // The program needs most of a limited address space for itself.
  constexpr std::uint64_t kMinLimitRatio = 8;
  rlimit limit{};
  const bool is_limited =
      getrlimit(RLIMIT_AS, &limit) == 0 && size > limit.rlim_cur / kMinLimitRatio;
  if (is_limited) size = PoolFileLayout(geometry).file_bytes;
  const std::uint64_t region_bytes = round_up(size, file.get_page_bytes());
  RACKPOOL_ASSIGN(region, is_limited ? GuardedRegion::reserve_growable(region_bytes)
                                     : GuardedRegion::reserve(region_bytes));
  const MutableBytes memory = region->get_part(0).first(size);
  if (!GuardedRegion::map_file(memory, file.get_descriptor(),
                               access == Access::read_write ? PROT_READ | PROT_WRITE : PROT_READ)) {
    return make_system_error(concatenate("cannot map the pool's ", size, " bytes"));
  }
  std::unique_ptr<PoolMapping> mapping(new PoolMapping(std::move(region), memory, file));
  if (is_limited) {
    access_limited_mappings([&](auto& mappings) {
      mappings.push_back(mapping.get());
      mapping->is_limited_ = true;
    });
  }
  return mapping;
}

PoolMapping::~PoolMapping() {
  if (is_limited_) access_limited_mappings([this](auto& mappings) { std::erase(mappings, this); });
}

bool PoolMapping::try_grow_mappings(const Geometry& geometry) {
  const auto try_grow_mapping = [&](const PoolMapping* mapping) {
    return mapping->device_.get_geometry().pool_id != geometry.pool_id ||
           !mapping->is_in_this_process() || mapping->try_grow(PoolFileLayout(geometry).file_bytes);
  };
  return limited_mappings.load() == nullptr || access_limited_mappings([&](const auto& mappings) {
           return std::ranges::all_of(mappings, try_grow_mapping);
         });
}

bool PoolMapping::try_grow(std::uint64_t file_bytes) const {
  if (file_bytes <= get_mapped_bytes()) return true;
  const std::scoped_lock lock(growth_mutex_);
  if (!is_limited_ || !region_->try_grow(round_up(file_bytes, page_bytes_), page_bytes_))
    return false;
  grown_bytes_.raise_to(file_bytes);
  return true;
}

PortLine PoolMapping::load_port_line(NodeId node_id) const {
  PortLine line{};
  copy_lines(device_.get_address(Geometry::get_port_offset(node_id)),
             reinterpret_cast<std::byte*>(&line), sizeof line);
  return line;
}

Geometry PoolMapping::load_geometry() const {
  return apply_growth(device_.get_geometry(),
                      std::atomic_ref(get_header(0).grown_segment_count_word).load());
}

bool PoolMapping::is_intact() const {
  const auto has_pool_id = [&](std::uint64_t position) {
    return std::atomic_ref(get_header(position).geometry.pool_id).load() ==
           device_.get_geometry().pool_id;
  };
  // After a growth, the previous trailer is part of a segment.
  while (has_pool_id(0)) {
    const std::uint64_t position = trailer_position_.get_value();
    if (!try_grow(position + kHeaderPageBytes)) return false;
    const bool has_trailer = has_pool_id(position);
    if (std::atomic_ref(get_header(0).grown_segment_count_word).load() == 0) return has_trailer;
    trailer_position_.raise_to(PoolFileLayout(load_geometry()).trailer);
    if (trailer_position_.get_value() == position) return has_trailer;
  }
  return false;
}

Status PoolMapping::check_intact() const {
  if (is_intact()) return {};
  return make_error(ErrorCode::io_error,
                    "cannot access the pool file: its file system is full or failing, or the file "
                    "was truncated or overwritten");
}

bool PoolMapping::set_writable(std::uint64_t position, std::uint64_t size, bool is_writable) {
  RACKPOOL_ASSERT(position + size <= layout_.address_space);
  const std::uint64_t begin = position / page_bytes_ * page_bytes_;
  const MappingChangeScope change_scope;
  return mprotect(memory_.data() + begin, round_up(position + size, page_bytes_) - begin,
                  is_writable ? PROT_READ | PROT_WRITE : PROT_READ) == 0;
}

void PoolMapping::populate_range(std::uint64_t position, std::uint64_t size) const {
  const MappingChangeScope change_scope;
  madvise(memory_.data() + position, size, MADV_POPULATE_READ);
}

void PoolMapping::replace() {
  if (is_replaced_.load()) return;
  const MappingChangeScope change_scope;
  region_->map_zero_pages(0);
  is_replaced_.store(true);
}

}  // namespace rackpool
