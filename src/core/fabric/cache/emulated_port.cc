#include "core/fabric/cache/emulated_port.h"

#include "core/base/errors.h"
#include "core/fabric/line_copy.h"
#include "core/fabric/load_hashing.h"
#include "core/fabric/sanitizers.h"

namespace rackpool {
namespace {

constinit const std::atomic<std::uint64_t> kNoDirectAccess{1};

struct DeferredFlush {
  const EmulatedPort* port = nullptr;
  PoolRange range;
};
constinit thread_local DeferredFlush deferred_flush;

}  // namespace

EmulatedPort::EmulatedPort(std::unique_ptr<Link> link, const Geometry& geometry, Runtime& runtime,
                           CacheMode cache_mode, CacheStorage storage)
    : Port(std::move(link), geometry),
      fault_word_(&kNoDirectAccess),
      end_offset_(geometry.get_capacity_end_offset()),
      loss_flag_(get_link().get_loss_flag()),
      storage_(std::move(storage)),
      metered_link_(get_link()),
      link_cache_(storage_, metered_link_, runtime, geometry, cache_mode) {
  get_link().set_dirty_line_source([this] { return storage_.list_dirty_lines(); });
  const DirectAccess direct = get_link().get_direct_access();
  if (direct.device == nullptr) return;
  device_ = std::make_unique<Device>(*direct.device);
  fault_word_ = direct.fault_word;
  memory_ = device_->get_address(PoolOffset{0});
  port_word_ = reinterpret_cast<std::uint64_t*>(
      device_->get_address(Geometry::get_port_offset(get_node_id(get_incarnation()))));
  attached_word_ = PortWord{get_incarnation(), PortState::attached}.encode();
  if (cache_mode == CacheMode::fast) direct_cache_.emplace(storage_, *device_, get_incarnation());
}

bool EmulatedPort::try_release_mappings() {
  fault_word_.store(&kNoDirectAccess);
  return Port::try_release_mappings();
}

void EmulatedPort::load_batch(std::span<const CachedLoad> loads) {
  const MappingAccessScope scope(get_link());
  if (direct_cache_ && can_access_mapping() && direct_cache_->load_batch(loads)) [[likely]] {
    return;
  }
  load_batch_through_link(loads);
}

void EmulatedPort::load_batch_through_link(std::span<const CachedLoad> loads,
                                           const LoadObserver& observer,
                                           const LineRead* word_read) {
  RACKPOOL_SCHEDULE_POINT(cached_load);
  const bool is_in_range = std::ranges::all_of(loads, [&](const CachedLoad& load) {
    return is_range_below(load.offset, load.output.size(), end_offset_);
  });
  if (is_in_range) return link_cache_.load_batch(loads, observer, word_read);
  detach();
  if (word_read != nullptr) std::ranges::fill(word_read->bytes, std::byte{0xff});
  for (const CachedLoad& load : loads) std::ranges::fill(load.output, std::byte{0xff});
}

std::array<std::uint64_t, kWordsPerLine> EmulatedPort::load_batch_and_line(
    std::span<const CachedLoad> loads, PoolOffset line) {
  const MappingAccessScope scope(get_link());
  std::array<std::uint64_t, kWordsPerLine> words;
  const LineRead read{line, std::as_writable_bytes(std::span(words))};
  load_batch_through_link(loads, {}, &read);
  return words;
}

void EmulatedPort::load_and_hash(std::span<const CachedLoad> loads,
                                 std::span<std::uint64_t> hashes) {
  const MappingAccessScope scope(get_link());
  struct Progress {
    std::span<const CachedLoad> loads;
    std::uint64_t* next_hash;
    std::size_t hashed_count = 0;
  } progress{loads, hashes.data()};
  if (direct_cache_ && can_access_mapping()) {
    for (const CachedLoad& load : loads) {
      progress.next_hash = stream_and_hash(memory_, load, progress.next_hash,
                                           [&](const CachedLoad& part) { load_batch({&part, 1}); });
    }
    return;
  }
  const auto hash_first_loads = [&progress](std::size_t count) {
    while (progress.hashed_count < count) {
      progress.next_hash =
          hash_chunks(progress.loads[progress.hashed_count++].output, progress.next_hash);
    }
  };
  load_batch_through_link(loads, hash_first_loads);
  // A lost link overwrites outputs that were already hashed.
  if (progress.hashed_count != 0 && !confirm_round_trips()) progress = {loads, hashes.data()};
  hash_first_loads(loads.size());
}

void EmulatedPort::store(PoolOffset offset, Bytes bytes) {
  const MappingAccessScope scope(get_link());
  RACKPOOL_SCHEDULE_POINT(cached_store);
  RACKPOOL_ASSERT((to_integer(offset) | bytes.size()) % kLineBytes == 0);
  if (!is_range_below(offset, bytes.size(), end_offset_)) return detach();
  if (direct_cache_ && can_access_mapping() && direct_cache_->store(offset, bytes)) return;
  link_cache_.store(offset, bytes);
}

// A thread's latest flush waits for its barrier, so that a missing barrier shows in fast mode too.
void EmulatedPort::flush(PoolOffset offset, std::uint64_t size) {
  if (!direct_cache_ || !is_range_below(offset, size, end_offset_) ||
      (deferred_flush.port != nullptr && deferred_flush.port != this)) {
    return flush_range({offset, size}, false);
  }
  const DeferredFlush earlier = std::exchange(deferred_flush, {this, {offset, size}});
  if (earlier.port != nullptr) flush_range(earlier.range, false);
}

void EmulatedPort::flush_range(PoolRange range, bool should_invalidate) {
  const MappingAccessScope scope(get_link());
  RACKPOOL_SCHEDULE_POINT(cache_flush);
  if (!is_range_below(range.offset, range.size, end_offset_)) return detach();
  if (direct_cache_ && can_access_mapping() &&
      direct_cache_->flush(range.offset, range.size, should_invalidate)) {
    return;
  }
  link_cache_.flush(range, should_invalidate);
}

void EmulatedPort::store_and_flush(std::span<const LineWrite> writes) {
  for (const LineWrite& write : writes) {
    store(write.offset, write.bytes);
    flush(write.offset, write.bytes.size());
  }
}

void EmulatedPort::barrier() {
  RACKPOOL_SCHEDULE_POINT(cache_barrier);
  if (direct_cache_ && deferred_flush.port == this)
    flush_range(std::exchange(deferred_flush, {}).range, false);
  if (link_cache_.has_pending_flushes()) link_cache_.barrier();
}

void EmulatedPort::store_wild_line(const LineWrite& write) {
  metered_link_.write_lines({&write, 1});
}

void EmulatedPort::execute(std::span<WordOperation> operations) {
  const MappingAccessScope scope(get_link());
  if (operations.empty()) return;
  can_access_mapping() ? get_link().execute(operations) : metered_link_.execute(operations);
}

void EmulatedPort::execute_by_shard(std::span<WordOperation> operations) {
  if (!get_link().has_shards()) return execute(operations);
  if (!operations.empty()) metered_link_.execute_by_shard(operations);
}

void EmulatedPort::commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) {
  const MappingAccessScope scope(get_link());
  can_access_mapping() ? get_link().commit(writes, operations)
                       : metered_link_.commit(writes, operations);
}

std::uint64_t EmulatedPort::load_word(PoolOffset offset) {
  const MappingAccessScope scope(get_link());
  if (!can_access_mapping() || !device_->is_word(offset)) return Port::load_word(offset);
  const std::uint64_t value = device_->get_word(offset).load();
  return is_mapping_attached() ? value : kAllOnes;
}

void EmulatedPort::load_word_ranges(std::span<const LineRead> reads) {
  const MappingAccessScope scope(get_link());
  while (!reads.empty() && can_access_mapping() &&
         device_->is_line_range(reads.front().offset, reads.front().bytes.size())) {
    device_->read_lines(get_incarnation(), reads.front());
    reads = reads.subspan(1);
  }
  if (!reads.empty()) metered_link_.read_lines(reads);
}

void EmulatedPort::load_word_lines(std::span<const PoolOffset> lines,
                                   std::span<std::uint64_t> words) {
  const MappingAccessScope scope(get_link());
  if (can_access_mapping()) [[likely]] {
    [[maybe_unused]] const IgnoredRaceScope ignored_races;
    const std::byte* const memory = memory_;
    const PoolOffset end_offset = end_offset_;
    for (const PoolOffset line : lines) __builtin_prefetch(memory + to_integer(line));
    auto* output = reinterpret_cast<std::byte*>(words.data());
    for (const PoolOffset line : lines) {
      if (line >= end_offset || to_integer(line) % kLineBytes != 0) [[unlikely]] {
        detach();
        break;
      }
      copy_line<16>(memory + to_integer(line), output);
      output += kLineBytes;
    }
    if (is_mapping_attached()) [[likely]] {
      return;
    }
  }
  load_word_lines_through_link(lines, words);
}

std::array<std::uint64_t, kWordsPerLine> EmulatedPort::load_line_after_lines(
    std::span<const PoolOffset> lines, std::span<std::uint64_t> words, PoolOffset last_line) {
  if (get_link().has_shards()) return Port::load_line_after_lines(lines, words, last_line);
  std::array<std::uint64_t, kWordsPerLine> last_words;
  const LineRead last_read{last_line, std::as_writable_bytes(std::span(last_words))};
  load_word_lines_through_link(lines, words, &last_read);
  return last_words;
}

void EmulatedPort::load_word_lines_through_link(std::span<const PoolOffset> lines,
                                                std::span<std::uint64_t> words,
                                                const LineRead* last_read) {
  const MutableBytes output = std::as_writable_bytes(words);
  ArenaVector<LineRead> reads(lines.size() + (last_read != nullptr ? 1 : 0));
  for (std::size_t index = 0; index < lines.size(); ++index) {
    reads[index] = {lines[index], output.subspan(index * kLineBytes, kLineBytes)};
  }
  if (last_read != nullptr) reads.back() = *last_read;
  if (!reads.empty()) metered_link_.read_lines(reads);
}

void EmulatedPort::prefetch_lines(std::span<const PoolOffset> lines) const {
  if (memory_ == nullptr) return;
  for (const PoolOffset line : lines) __builtin_prefetch(memory_ + to_integer(line));
}

void EmulatedPort::read_lines(const LineRead& read) {
  const MappingAccessScope scope(get_link());
  can_access_mapping() && device_->is_line_range(read.offset, read.bytes.size())
      ? device_->read_lines(get_incarnation(), read)
      : metered_link_.read_lines({&read, 1});
}

}  // namespace rackpool
