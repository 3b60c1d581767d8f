// The pin operations of Client.
#include "core/page_cache/page_pins.h"
#include "simulator/checkers/value_pattern.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {

void Client::change_pins(std::uint32_t source_index) {
  PinChecker& pins = world_.pins;
  const Process* process = world_.scheduler.get_current_task().process;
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
  if (!note_result(page_cache::insert_page(*session_, source.get_key(), page))) return;
  const Call call = begin_call("pin_page");
  const Result<std::uint64_t> offset =
      page_cache::PagePinner(*session_, host_token).pin_page(source.get_key(), page);
  world_.fences.check_result(
      call, offset,
      {ErrorCode::not_found, ErrorCode::full, ErrorCode::conflict, ErrorCode::timeout});
  if (!note_result(offset)) return;
  RACKPOOL_COUNT_CASE("pins.page_mapped");
  world_.pages.check_bytes(source_index, 0, page);
  world_.pins.mappings.push_back({host_token, *offset, std::move(page)});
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
