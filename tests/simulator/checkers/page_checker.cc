#include "simulator/checkers/page_checker.h"

#include "simulator/checkers/value_pattern.h"

namespace rackpool::simulation {

void PageChecker::add_source(std::string tenant, std::string name, std::size_t size) {
  sources_.push_back({std::move(tenant), std::move(name), size, values_.reserve_value_id()});
}

std::list<PageChecker::Load>::iterator PageChecker::begin_load(const Load& load) {
  RACKPOOL_TRACE(recorder_, "load ", load.size, " bytes of source ", load.source_index,
                 " at offset ", load.offset);
  RACKPOOL_COUNT_CASE("single_flight.load");
  ++sources_[load.source_index].load_count;
  for (const Load& other : running_loads_) {
    if (other.source_index != load.source_index || other.offset >= load.offset + load.size ||
        load.offset >= other.offset + other.size)
      continue;
    if (fences_.is_revoked(other.incarnation)) {
      RACKPOOL_COUNT_CASE("single_flight.takeover");
    } else if (are_loads_exclusive_ && !fences_.is_revoked(load.incarnation)) {
      recorder_.report_violation("single_flight", format_incarnation(load.incarnation), " and ",
                                 format_incarnation(other.incarnation), " both load offset ",
                                 load.offset, " of source ", load.source_index);
    }
  }
  return running_loads_.insert(running_loads_.end(), load);
}

void PageChecker::check_bytes(std::uint32_t source_index, std::uint64_t offset, Bytes output) {
  RACKPOOL_COUNT_CASE("pages.checked_read");
  std::vector<std::byte> expected(output.size());
  fill_pattern(sources_[source_index].pattern, offset, expected);
  if (std::ranges::equal(expected, output)) return;
  std::string origins;
  visit_pattern_words(output, [&](ValueId value) { origins += concatenate(" ", value); });
  recorder_.report_violation("pages", "a read of source ", source_index, " (value ",
                             sources_[source_index].pattern, ") at offset ", offset,
                             " returned wrong bytes; they hold words of the values:", origins);
}

}  // namespace rackpool::simulation
