#include "core/page_cache/source_pages.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool::page_cache {
namespace {

using NameSuffix = std::array<std::uint64_t, 2>;

}  // namespace

SourcePages::SourcePages(Session& session, const PageSource& source)
    : source_(source),
      names_((source.key.name.size() + sizeof(NameSuffix)) * (kMaxPageBatchSize + 1), '\0') {
  const Member& member = detail::Access::get_state(session).get_member();
  const std::uint64_t segment_bytes = member.layout.geometry.get_segment_bytes();
  page_bytes_ =
      member.tuning.page_bytes < segment_bytes ? member.tuning.page_bytes : segment_bytes / 16;
  extent_bytes_ = page_bytes_ * std::min(member.tuning.extent_page_count, kMaxPageBatchSize);
}

Key SourcePages::make_key(std::size_t name_index, std::uint64_t offset, std::uint64_t size) {
  const std::size_t name_size = source_.key.name.size() + sizeof(NameSuffix);
  char* const name = &names_[name_index * name_size];
  const NameSuffix suffix{offset, size};
  std::memcpy(std::ranges::copy(source_.key.name, name).out, suffix.data(), sizeof suffix);
  return {source_.key.tenant, {name, name_size}};
}

Result<bool> SourcePages::read_range(Session& session, std::uint64_t offset, MutableBytes output,
                                     PageAccess access) {
  std::size_t count = 0;
  for (; !output.empty(); ++count) {
    Lookup& lookup = lookups_[count];
    lookup.offset = offset % page_bytes_;
    const std::uint64_t page_offset = offset - lookup.offset;
    const std::uint64_t page_size = get_page_size(page_offset);
    lookup.key = make_key(count, page_offset, page_size);
    lookup.output = output.first(std::min(output.size(), page_size - lookup.offset));
    output = output.subspan(lookup.output.size());
    offset += lookup.output.size();
  }
  const std::span lookups = std::span(lookups_).first(count);
  RACKPOOL_TRY(look_up_pages(session, lookups, access));
  return std::ranges::all_of(lookups, [](const Lookup& lookup) {
    return lookup.result && lookup.result->size >= lookup.offset + lookup.output.size();
  });
}

Result<std::pair<std::uint64_t, std::uint64_t>> SourcePages::find_missing_pages(
    Session& session, std::uint64_t extent_index) {
  const std::uint64_t begin = extent_index * extent_bytes_;
  const std::size_t count = (std::min(extent_bytes_, source_.size - begin) - 1) / page_bytes_ + 1;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t page_offset = begin + index * page_bytes_;
    lookups_[index] = {make_key(index, page_offset, get_page_size(page_offset))};
  }
  RACKPOOL_TRY(look_up_pages(session, std::span(lookups_).first(count), PageAccess::probe));
  std::pair<std::uint64_t, std::uint64_t> missing_range;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t page_offset = begin + index * page_bytes_;
    const Result<ValueInfo>& result = lookups_[index].result;
    if (result && result->size == get_page_size(page_offset)) continue;
    if (missing_range.second == 0) missing_range.first = page_offset;
    missing_range.second = page_offset + get_page_size(page_offset);
  }
  return missing_range;
}

Result<bool> SourcePages::contains_extent(Session& session, std::uint64_t extent_index) {
  RACKPOOL_ASSIGN(missing_range, find_missing_pages(session, extent_index));
  return missing_range.first == missing_range.second;
}

Result<std::optional<LoadLock>> SourcePages::lock_extent(Session& session,
                                                         std::uint64_t extent_index,
                                                         Duration timeout) {
  const Member& member = detail::Access::get_state(session).get_member();
  const TimePoint start_time = member.runtime.get_time();
  auto lock = acquire_load_lock(
      session, make_key(kMaxPageBatchSize, extent_index * extent_bytes_, extent_bytes_),
      {.timeout = timeout,
       .is_loaded = [&] { return contains_extent(session, extent_index).value_or(false); }});
  is_in_convoy_ =
      member.runtime.get_time() - start_time > member.layout.parameters.renew_deadline / 4;
  return lock;
}

Result<LoadedRange> SourcePages::load_extent(Session& session, std::uint64_t extent_index,
                                             MutableBytes buffer, std::uint64_t required_offset,
                                             std::uint64_t required_size, bool loads_whole_extent) {
  // A pause under the load lock would delay every reader of the extent.
  const Duration max_pause = RACKPOOL_MUTANT(pause_under_load_lock) ? Duration::max() : Duration{};
  const SectionStack::PacedCall call(detail::Access::get_state(session).get_sections(), max_pause);
  RACKPOOL_ASSIGN(missing_range, find_missing_pages(session, extent_index));
  auto [begin, end] = missing_range;
  if (begin == end) return LoadedRange{};
  if (required_size != 0) {
    if (!loads_whole_extent) begin = end = required_offset;
    const std::uint64_t last_page =
        (required_offset + required_size - 1) / page_bytes_ * page_bytes_;
    begin = std::min(begin, required_offset / page_bytes_ * page_bytes_);
    end = std::max(end, last_page + get_page_size(last_page));
  }
  const MutableBytes bytes = buffer.first(end - begin);
  RACKPOOL_TRY(source_.load(begin, bytes));
  const Member& member = detail::Access::get_state(session).get_member();
  // An extent that spans several segments waits for space once. Further waits could only evict its
  // own first pages.
  const TimePoint wait_deadline =
      bytes.size() < member.layout.geometry.get_segment_bytes()
          ? TimePoint::max()
          : member.runtime.get_time() + 4 * member.layout.parameters.tick_interval;
  for (std::uint64_t offset = begin; offset < end; offset += get_page_size(offset)) {
    const Bytes page = bytes.subspan(offset - begin, get_page_size(offset));
    const bool may_wait = !is_in_convoy_ && member.runtime.get_time() <= wait_deadline;
    Result<bool> is_stored = store_page(session, make_key(0, offset, page.size()), page, may_wait);
    if (has_error(is_stored, ErrorCode::full)) break;
    RACKPOOL_TRY(is_stored);
  }
  return LoadedRange{begin, bytes};
}

}  // namespace rackpool::page_cache
