// The pin operations of Client.
#include "core/page_cache/page_pins.h"
#include "simulator/checkers/value_pattern.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {

namespace {

PinChecker::AliasCache& get_alias_cache(World& world) {
  return world.pins.alias_caches[world.scheduler.get_current_task().process];
}

// The flush process fails sometimes.
page_cache::AliasFlusher::Flush make_flush(World& world, bool fails) {
  return [&world, fails](std::span<const page_cache::SealedRange> ranges) -> Status {
    if (fails) return make_error(ErrorCode::timeout);
    for (const page_cache::SealedRange& range : ranges)
      world.pins.refill_cache(get_alias_cache(world), range);
    return {};
  };
}

}  // namespace

void Client::flush_sealed_pages() {
  const Call call = begin_call("flush_sealed_pages");
  const Result<bool> result = get_alias_cache(world_).flusher.flush_sealed_pages(
      *session_, kAllOnes, make_flush(world_, random_.draw_percent(5)));
  world_.fences.check_result(call, result, {ErrorCode::timeout});
  note_result(result);
}

void Client::change_pins(std::uint32_t source_index) {
  PinChecker& pins = world_.pins;
  const Process* process = world_.scheduler.get_current_task().process;
  if (random_.draw_percent(25)) return flush_sealed_pages();
  if (!pins.busy_processes.insert(process).second) return;
  // Each node id sometimes acts for a second host, as after a move.
  const std::uint64_t host_token =
      2 * to_integer(node_.get_id()) + (random_.draw_percent(10) ? 2 : 1);
  const std::uint64_t choice = random_.draw_below(100);
  if (choice < 45) {
    map_page(source_index, host_token);
  } else if (choice < 70) {
    note_result(page_cache::evict_all_pages(*session_));
  } else {
    unmap_pages(host_token);
  }
  pins.check_bytes();
  pins.busy_processes.erase(process);
}

void Client::map_page(std::uint32_t source_index, std::uint64_t host_token) {
  const PageChecker::Source& source = world_.pages.get_source(source_index);
  std::vector<std::byte> page(std::min(source.size, world_.configuration.tuning.page_bytes));
  fill_pattern(source.pattern, 0, page);
  const Key key = source.get_key();
  std::optional<page_cache::SealedRange> published;
  if (world_.pins.published_ranges.contains(source_index) && random_.draw_percent(60))
    published = world_.pins.published_ranges[source_index];
  if (!published && !note_result(page_cache::insert_page(*session_, key, page))) return;
  // A cleaner then works on the segment while it is being pinned.
  if (random_.draw_percent(30) && !note_result(page_cache::evict_all_pages(*session_))) return;
  const Call call = begin_call(published ? "pin_ranges" : "pin_page");
  page_cache::PagePinner pinner(*session_, host_token);
  const Result<page_cache::SealedRange> range =
      published ? pinner.pin_ranges({&*published, 1}, {&key, 1}).map([&] { return *published; })
                : pinner.pin_page(key, page);
  world_.fences.check_result(
      call, range,
      {ErrorCode::not_found, ErrorCode::full, ErrorCode::conflict, ErrorCode::timeout});
  if (!note_result(range)) return;
  if (published) RACKPOOL_COUNT_CASE("pins.published_range_mapped");
  RACKPOOL_COUNT_CASE("pins.page_mapped");
  world_.pages.check_bytes(source_index, 0, page);
  world_.pins.published_ranges[source_index] = *range;
  PinChecker::AliasCache& cache = get_alias_cache(world_);
  std::ignore = cache.flusher.flush_ranges(*session_, {&*range, 1}, make_flush(world_, false));
  world_.pins.add_mapping(cache, {host_token, range->offset, std::move(page)});
}

void Client::unmap_pages(std::uint64_t host_token) {
  world_.pins.check_bytes();
  std::vector<std::uint64_t> retained_offsets;
  std::erase_if(world_.pins.mappings, [&](const PinChecker::Mapping& mapping) {
    if (mapping.host_token != host_token) return false;
    if (random_.draw_percent(80)) return true;
    retained_offsets.push_back(mapping.offset);
    return false;
  });
  const Call call = begin_call("release_pins");
  const Status status = page_cache::release_pins(*session_, host_token, retained_offsets);
  world_.fences.check_result(call, status, {});
  note_result(status);
}

}  // namespace rackpool::simulation
