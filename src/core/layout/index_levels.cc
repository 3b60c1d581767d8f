#include "core/layout/index_levels.h"

namespace rackpool {

IndexLevels::IndexLevels(const Geometry& geometry, const BucketArray& first_level,
                         std::uint64_t initial_capacity)
    : first_level_(first_level),
      data_begin_(geometry.get_segment_offset(SegmentId{0})),
      segment_shift_(geometry.segment_shift),
      initial_capacity_(initial_capacity),
      first_buckets_{0, first_level.bucket_count},
      segments_(std::make_unique_for_overwrite<SegmentId[]>(geometry.get_segment_capacity())) {}

BucketArray IndexLevels::get_extent(std::uint64_t first, std::uint64_t max_count) const {
  std::size_t level = 0;
  while (first >= get_first_bucket(level + 1)) ++level;
  const std::uint64_t position = first - get_first_bucket(level);
  std::uint64_t count = std::min(max_count, get_bucket_count(level) - position);
  if (level != 0) {
    const std::uint64_t segment_bucket_count = (std::uint64_t{1} << segment_shift_) / kLineBytes;
    count = std::min(count, segment_bucket_count - position % segment_bucket_count);
  }
  return {get_bucket_offset(level, position), count, first_level_.empty_word};
}

bool IndexLevels::has_segment(SegmentId id) const {
  for (std::uint64_t index = get_segment_count(); index-- != 0;) {
    if (get_segment(index) == id) return true;
  }
  return false;
}

bool IndexLevels::has_slot(PoolOffset offset) const {
  if (to_integer(offset) % kWordBytes != 0) return false;
  if (offset < data_begin_)
    return offset >= first_level_.offset && offset < first_level_.get_end_offset();
  const std::uint64_t id = (offset - data_begin_) >> segment_shift_;
  return id <= UINT32_MAX && has_segment(static_cast<SegmentId>(id));
}

}  // namespace rackpool
