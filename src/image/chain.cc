#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "base/waiting.h"
#include "image/chain_state.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRegistryRetryDelay = 500ms;
constexpr std::size_t kPrefetchThreadCount = 8;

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

Status prefetch_pages(detail::ChainState& chain, std::uint32_t index, std::uint32_t end_index,
                      const std::stop_token& stop_token) {
  const auto pages = chain.get_tree().tree.get_pages();
  while (index < end_index) {
    RACKPOOL_TRY(check_not_stopped(stop_token));
    const std::size_t count =
        std::min<std::size_t>(end_index - index, page_cache::kMaxPageBatchSize);
    RACKPOOL_ASSIGN(is_resident,
                    chain.get_context().pool.find_resident_pages(pages.subspan(index, count)));
    const std::size_t resident_count =
        std::find(is_resident.begin(), is_resident.end(), false) - is_resident.begin();
    index += resident_count;
    if (resident_count == count) continue;
    // This also fetches the following pages of the same span.
    std::array<std::byte, 1> first_byte{};
    RACKPOOL_TRY(chain.read_missing_page({index++, 0, 1}, first_byte,
                                         std::chrono::steady_clock::now(), stop_token));
  }
  return {};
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

Status Chain::prefetch(const std::stop_token& stop_token) const {
  const CombinedStopSource stop_source(state_->get_context().stop_source.get_token(), stop_token);
  const std::size_t page_count = get_tree().get_pages().size();
  std::vector<std::future<Status>> parts;
  parts.reserve(kPrefetchThreadCount);
  for (std::size_t part = 0; part < kPrefetchThreadCount; ++part) {
    parts.push_back(std::async(std::launch::async, prefetch_pages, std::ref(*state_),
                               page_count * part / kPrefetchThreadCount,
                               page_count * (part + 1) / kPrefetchThreadCount,
                               stop_source.get_token()));
  }
  for (auto& part : parts) RACKPOOL_TRY(part.get());
  return {};
}

namespace detail {

ChainState::ChainState(Context& context, const ImageRecord& record,
                       std::span<const ImageLayer> layers, OpenTree tree)
    : context_(context),
      tenant_(record.tenant),
      chain_id_(image::get_chain_id(layers)),
      tree_(std::move(tree)) {}

// The timeout ends no attempt, since a large span may take longer. A read that has spent it in a
// queue makes no attempt of its own if the latest one failed meanwhile: each can take over a
// minute.
Status ChainState::read_missing_page(PageSlice slice, MutableBytes output, TimePoint arrival_time,
                                     const std::stop_token& stop_token) {
  const auto has_expired = [&] {
    return std::chrono::steady_clock::now() - arrival_time >= context_.options.retry_timeout;
  };
  while (true) {
    if (has_expired()) {
      const std::lock_guard lock(mutex_);
      if (last_failure_ && last_failure_->time >= arrival_time) {
        return tl::unexpected(last_failure_->error);
      }
    }
    Status status = refetch_page(slice, output, stop_token);
    RACKPOOL_TRY(check_not_stopped(stop_token));
    if (!record_attempt(status) || has_expired()) return status;
    sleep_unless_stopped(kRegistryRetryDelay, stop_token);
  }
}

bool ChainState::record_attempt(const Status& status) {
  const std::lock_guard lock(mutex_);
  last_failure_.reset();
  if (has_error(status, ErrorCode::io_error)) {
    last_failure_ = {status.error(), std::chrono::steady_clock::now()};
  }
  return last_failure_.has_value();
}

Status ChainState::refetch_page(PageSlice slice, MutableBytes output,
                                const std::stop_token& stop_token) {
  // The record is looked up for every miss, so that the tenant's latest credentials are used.
  const RecordPointer record = context_.catalog.find_record(tenant_, chain_id_);
  if (!record) return make_error(ErrorCode::not_found, "the image has been removed");
  const auto offsets = tree_.tree.get_layer_offsets();
  const std::size_t layer_index =
      std::ranges::upper_bound(offsets, slice.page_index) - offsets.begin() - 1;
  const ImageLayer& layer = record->layers.at(layer_index);
  RACKPOOL_ASSIGN(refetcher, open_refetcher(*record, layer, stop_token));
  return refetcher->read_page({.record = *record,
                               .layer = layer,
                               .page_index = slice.page_index - offsets[layer_index],
                               .expected = tree_.tree.get_pages()[slice.page_index],
                               .offset = slice.offset,
                               .output = output,
                               .stop_token = stop_token});
}

Result<std::shared_ptr<Refetcher>> ChainState::open_refetcher(const ImageRecord& record,
                                                              const ImageLayer& layer,
                                                              const std::stop_token& stop_token) {
  const auto use_entry = [](RefetcherEntry& entry) {
    entry.last_use_time = std::chrono::steady_clock::now();
    return entry.refetcher;
  };
  if (const std::lock_guard lock(mutex_); refetchers_.contains(layer.blob.digest)) {
    return use_entry(refetchers_[layer.blob.digest]);
  }
  const std::shared_lock deletion_lock(context_.deletion_mutex);
  RACKPOOL_ASSIGN(opened, LayerProvider(context_, record, stop_token).open_layer(layer));
  auto refetcher = std::make_shared<Refetcher>(context_, opened);
  const std::lock_guard lock(mutex_);
  return use_entry(refetchers_.try_emplace(layer.blob.digest, std::move(refetcher)).first->second);
}

void ChainState::close_idle_refetchers() {
  const TimePoint now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  for (auto& [digest, entry] : refetchers_) {
    if (entry.refetcher.use_count() > 1) entry.last_use_time = now;
  }
  std::erase_if(refetchers_, [&](const auto& entry) {
    return now - entry.second.last_use_time > kSpillTimeout;
  });
}

}  // namespace detail
}  // namespace rackpool::image
