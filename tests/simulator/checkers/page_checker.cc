#include "simulator/checkers/page_checker.h"

#include "simulator/checkers/value_pattern.h"

namespace rackpool::simulation {

void PageChecker::add_source(std::string tenant, std::string name, std::size_t size) {
  sources_.push_back({std::move(tenant), std::move(name), size, values_.reserve_value_id()});
}

void PageChecker::begin_load(const Call& call, std::uint32_t source_index, std::uint64_t offset) {
  RACKPOOL_TRACE(recorder_, "load source ", source_index, " at offset ", offset);
  RACKPOOL_COUNT_CASE("single_flight.load");
  ++sources_[source_index].load_count;
  for (const Load& other : running_loads_) {
    if (other.source_index != source_index || other.offset != offset) continue;
    if (fences_.is_revoked(other.call.incarnation)) {
      RACKPOOL_COUNT_CASE("single_flight.takeover");
    } else if (are_loads_exclusive_ && !fences_.is_revoked(call.incarnation)) {
      recorder_.report_violation("single_flight", format_incarnation(call.incarnation), " and ",
                                 format_incarnation(other.call.incarnation), " both load offset ",
                                 offset, " of source ", source_index);
    }
  }
  running_loads_.push_back({call, source_index, offset});
}

void PageChecker::finish_load(const Call& call) {
  std::erase_if(running_loads_,
                [&](const Load& load) { return load.call.invoked == call.invoked; });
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
