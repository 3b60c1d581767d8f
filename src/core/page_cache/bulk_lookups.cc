// Page lookups in read sections that follow the node's SectionByteBudget.
#include <algorithm>

#include "core/base/errors.h"
#include "core/node/bulk_call.h"
#include "core/page_cache/page_batch.h"

namespace rackpool::page_cache {
namespace {

// The first of `lookups` is taken whatever its size.
std::span<Lookup> take_section_lookups(std::span<Lookup> lookups, std::size_t byte_budget) {
  const std::size_t max_count = std::min(lookups.size(), kMaxLargeBatchSize);
  std::size_t count = 1;
  for (std::size_t bytes = lookups.front().output.size(); count < max_count; ++count) {
    bytes += lookups[count].output.size();
    if (bytes > byte_budget) break;
  }
  return lookups.first(count);
}

}  // namespace

Result<std::size_t> read_pages_in_bulk(Session& session, std::span<Lookup> lookups,
                                       PageAccess access) {
  while (!lookups.empty()) {
    BulkCall call(session);
    const std::span batch = take_section_lookups(lookups, get_section_byte_budget(session));
    RACKPOOL_TRY(look_up_large_batch(session, batch, access));
    std::size_t found_bytes = 0;
    for (const Lookup& lookup : batch) found_bytes += lookup.result ? lookup.output.size() : 0;
    call.record_transfer(found_bytes);
    lookups = lookups.subspan(batch.size());
  }
  return get_section_byte_budget(session);
}

}  // namespace rackpool::page_cache
