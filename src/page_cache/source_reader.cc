// page_cache::read: cuts a source into pages and loads the missing ones.
#include <algorithm>

#include "base/errors.h"
#include "node/access.h"
#include "node/session_state.h"

namespace rackpool::page_cache {
namespace {

// Fills `output` from `offset` of the page that starts at `page_offset` of `source`.
Status read_source_page(Session& session, const PageSource& source, std::uint64_t page_offset,
                        std::uint64_t page_size, std::size_t offset, MutableBytes output,
                        ReadOutcome& outcome) {
  std::string name(source.key.name);
  const std::array<std::uint64_t, 2> range{page_offset, page_size};
  name.append(reinterpret_cast<const char*>(range.data()), sizeof range);
  const Key key{source.key.tenant, name};
  while (true) {
    Result<std::size_t> size = read_page(session, key, offset, output);
    if (!has_error(size, ErrorCode::not_found)) return size.map([](std::size_t) {});
    outcome.waited_for_load = true;
    const auto is_loaded = [&] { return contains_page(session, key).value_or(false); };
    RACKPOOL_ASSIGN(lock, acquire_load_lock(session, key, {.is_loaded = is_loaded}));
    if (!lock) continue;

    std::vector<std::byte> page(page_size);
    RACKPOOL_TRY(source.load(page_offset, page));
    Result<bool> is_stored = insert_page(session, key, page);
    if (!has_error(is_stored, ErrorCode::full)) RACKPOOL_TRY(is_stored);
    std::memcpy(output.data(), &page[offset], output.size());
    return {};
  }
}

}  // namespace

Result<ReadOutcome> read(Session& session, const PageSource& source, std::uint64_t offset,
                         MutableBytes output) {
  if (offset > source.size || output.size() > source.size - offset) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(output.size(), " bytes at offset ", offset,
                                  " lie outside a source of ", source.size, " bytes"));
  }
  const std::uint64_t page_bytes =
      detail::Access::get_state(session).get_member().tuning.page_bytes;
  ReadOutcome outcome;
  for (MutableBytes rest = output; !rest.empty();) {
    const std::uint64_t page_offset = offset / page_bytes * page_bytes;
    const std::uint64_t page_size = std::min(page_bytes, source.size - page_offset);
    const std::size_t count = std::min(rest.size(), page_offset + page_size - offset);
    Status status = read_source_page(session, source, page_offset, page_size, offset - page_offset,
                                     rest.first(count), outcome);
    if (!status) std::ranges::fill(output, std::byte{0});
    RACKPOOL_TRY(status);
    rest = rest.subspan(count);
    offset += count;
  }
  return outcome;
}

}  // namespace rackpool::page_cache
