#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "image/chain_state.h"

namespace rackpool::image {
namespace {

// Calls `read_batch` with the lookups of the range's pages, a batch at a time, and the index of the
// first. Returns the number of bytes.
template <typename ReadBatch>
Result<std::size_t> read_batches(const FileTree& tree, InodeNumber file, std::uint64_t offset,
                                 MutableBytes output, const ReadBatch& read_batch) {
  if (file >= tree.get_inode_count() || !S_ISREG(tree.get_attributes(file).mode)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("inode ", file, " is not a regular file"));
  }
  const std::uint64_t file_size = tree.get_attributes(file).size;
  const std::size_t size = std::min(output.size(), file_size - std::min(offset, file_size));
  std::array<Lookup, page_cache::kMaxPageBatchSize> lookups;
  for (std::size_t position = 0; position < size;) {
    const std::uint32_t first_page_index = tree.locate_bytes(file, offset + position).page_index;
    std::size_t count = 0;
    for (; count < lookups.size() && position < size; ++count) {
      const PageSlice slice = tree.locate_bytes(file, offset + position);
      const std::size_t length = std::min<std::size_t>(slice.length, size - position);
      lookups[count] = {make_content_key(tree.get_pages()[slice.page_index].digest),
                        output.subspan(position, length), slice.offset};
      position += length;
    }
    RACKPOOL_TRY(read_batch(std::span(lookups).first(count), first_page_index));
  }
  return size;
}

}  // namespace

const FileTree& Chain::get_tree() const { return state_->get_tree().tree; }

Result<std::size_t> Chain::read(InodeNumber file, std::uint64_t offset, MutableBytes output,
                                TimePoint arrival_time) const {
  Context& context = state_->get_context();
  const auto read_batch = [&](std::span<Lookup> lookups, std::uint32_t page_index) -> Status {
    RACKPOOL_TRY(context.pool.look_up_pages(lookups, page_cache::PageAccess::read, arrival_time));
    for (const Lookup& lookup : lookups) {
      const PageSlice slice{page_index++, static_cast<std::uint32_t>(lookup.offset)};
      if (is_page_hit(lookup)) continue;
      RACKPOOL_TRY(state_->read_missing_page(slice, lookup.output, arrival_time,
                                             context.stop_source.get_token()));
    }
    return {};
  };
  return read_batches(get_tree(), file, offset, output, read_batch);
}

std::optional<std::size_t> Chain::read_cached(InodeNumber file, std::uint64_t offset,
                                              MutableBytes output) const {
  std::optional<std::size_t> size;
  const auto read_all = [&](Session& session) {
    const auto read_batch = [&](std::span<Lookup> lookups, std::uint32_t /*page_index*/) -> Status {
      RACKPOOL_TRY(page_cache::look_up_pages(session, lookups, page_cache::PageAccess::read));
      return std::ranges::all_of(lookups, is_page_hit) ? Status{}
                                                       : make_error(ErrorCode::not_found);
    };
    return read_batches(get_tree(), file, offset, output, read_batch).map([&](std::size_t count) {
      size = count;
    });
  };
  return state_->get_context().pool.run_once(std::cref(read_all)) ? size : std::nullopt;
}

}  // namespace rackpool::image
