#include "core/fabric/cache/link_cache.h"

#include <cstring>
#include <mutex>
#include <utility>
#include "core/fabric/line_copy.h"

namespace rackpool {
namespace {

// Appends `next` to `transfers`, or extends the last one if both of its ranges are adjacent.
template <typename Transfer>
void append_transfer(ArenaVector<Transfer>& transfers, const Transfer& next) {
  if (!transfers.empty()) {
    Transfer& last = transfers.back();
    if (last.offset + last.bytes.size() == next.offset &&
        last.bytes.data() + last.bytes.size() == next.bytes.data()) {
      last.bytes = {last.bytes.data(), last.bytes.size() + next.bytes.size()};
      return;
    }
  }
  transfers.push_back(next);
}

// Copies the chunk's bytes that lie in the `count` lines from line `first`, which are at `source`.
void copy_to_output(const CacheChunk& chunk, int first, int count, const std::byte* source,
                    std::byte* output) {
  const std::size_t run_begin = first * kLineBytes;
  const std::size_t begin = std::max<std::size_t>(run_begin, chunk.begin);
  const std::size_t end = std::min<std::size_t>(run_begin + count * kLineBytes, chunk.end);
  std::memcpy(output + (begin - chunk.begin), source + (begin - run_begin), end - begin);
}

// Overlaps the processor's cache misses on the tags and first lines of a batch of small loads.
[[gnu::always_inline]] inline void prefetch_chunk(const CacheChunk& chunk) {
  __builtin_prefetch(chunk.group);
  __builtin_prefetch(&chunk.group->tags[chunk.get_first_line()]);
  __builtin_prefetch(chunk.lines + chunk.begin);
  __builtin_prefetch(chunk.lines + chunk.begin + kLineBytes);
}

}  // namespace

LinkCache::LinkCache(CacheStorage& storage, MeteredLink& link, Runtime& runtime,
                     const Geometry& geometry, CacheMode mode)
    : storage_(storage),
      link_(link),
      adversary_(runtime, geometry, mode),
      write_completions_(runtime) {}

void LinkCache::load_batch(std::span<const CachedLoad> loads, const LoadObserver& observer,
                           const LineRead* word_read) {
  ArenaVector<Fill> fills;
  fills.reserve(2 * loads.size());
  for (const CachedLoad& load : loads)
    prefetch_chunk(storage_.get_chunk(load.offset, load.output.size()));
  for (std::uint32_t index = 0; index < loads.size(); ++index)
    plan_load(loads[index], index, fills);
  if (adversary_.is_enabled() && !fills.empty()) {
    const CachedLoad& last = loads.back();
    plan_speculative_fill(adversary_.choose_speculative_range({last.offset, last.output.size()}),
                          fills);
  }
  execute_fills(fills, observer, word_read);
}

void LinkCache::plan_load(const CachedLoad& load, std::uint32_t load_index,
                          ArenaVector<Fill>& fills) {
  const auto plan_chunk = [&](const CacheChunk& chunk, std::size_t position) {
    CacheGroup& group = *chunk.group;
    std::byte* const output = load.output.data() + position;
    if (!load.invalidate_first && chunk.try_load_resident(output)) return;
    std::unique_lock lock(group.lock);
    std::uint64_t hits = 0;
    if (load.invalidate_first) {
      while (chunk.select_resident(group.dirty | group.writing) != 0) {
        lock.unlock();
        write_back_resident({{Flush{{load.offset + position, load.output.size() - position}}}});
        lock.lock();
      }
      chunk.invalidate_clean_lines();
    } else {
      hits = chunk.select_resident(kAllOnes);
      for_each_run(hits, [&](int first, int count) {
        copy_to_output(chunk, first, count, chunk.lines + first * kLineBytes, output);
      });
    }
    if (const std::uint64_t misses = chunk.get_mask() & ~hits; misses != 0) {
      fills.push_back({chunk, misses, group.generation, load_index, output});
    }
  };
  storage_.for_each_chunk(load.offset, load.output.size(), plan_chunk);
}

void LinkCache::plan_speculative_fill(PoolRange range, ArenaVector<Fill>& fills) {
  storage_.for_each_chunk(range.offset, range.size, [&](const CacheChunk& chunk, std::size_t) {
    const std::uint64_t chosen = adversary_.choose_lines();
    const std::scoped_lock lock(chunk.group->lock);
    const std::uint64_t misses = chosen & chunk.get_mask() & ~chunk.select_resident(kAllOnes);
    if (misses != 0) fills.push_back({chunk, misses, chunk.group->generation, 0, nullptr});
  });
}

void LinkCache::execute_fills(std::span<Fill> fills, const LoadObserver& observer,
                              const LineRead* word_read) {
  if (fills.empty() && word_read == nullptr) return;
  std::size_t staging_bytes = 0;
  for (const Fill& fill : fills) staging_bytes += fill.is_in_place() ? 0 : fill.get_size();
  ArenaVector<std::array<std::byte, kLineBytes>> staging(staging_bytes / kLineBytes);

  ArenaVector<LineRead> reads;
  reads.reserve(fills.size() + 1);
  std::byte* staged = reinterpret_cast<std::byte*>(staging.data());
  for (Fill& fill : fills) {
    fill.lines = fill.is_in_place() ? fill.output : std::exchange(staged, staged + fill.get_size());
    std::byte* destination = fill.lines;
    for_each_run(fill.mask, [&](int first, int count) {
      append_transfer(reads, {storage_.get_line_offset(fill.chunk.tag, first),
                              {destination, count * kLineBytes}});
      destination += count * kLineBytes;
    });
  }
  if (word_read != nullptr) reads.push_back(*word_read);
  // Each part is installed while the processor's cache holds it and the next is in flight.
  struct {
    std::span<Fill> fills;
    const LoadObserver& observer;
    std::size_t received_bytes = 0;
  } pending{fills, observer};
  link_.read_lines(reads, [this, &pending](std::size_t size) {
    pending.received_bytes += size;
    while (!pending.fills.empty() && pending.fills.front().get_size() <= pending.received_bytes) {
      pending.received_bytes -= pending.fills.front().get_size();
      complete_fill(pending.fills.front());
      pending.fills = pending.fills.subspan(1);
    }
    if (pending.observer && !pending.fills.empty())
      pending.observer(pending.fills.front().load_index);
  });
  for (const Fill& fill : pending.fills) complete_fill(fill);
}

void LinkCache::complete_fill(const Fill& fill) {
  const std::byte* source = fill.lines;
  const CacheChunk& chunk = fill.chunk;
  CacheGroup& group = *chunk.group;
  const bool should_retain = adversary_.should_retain_victims(std::popcount(fill.mask));
  const std::scoped_lock lock(group.lock);
  // A fill that is not installed is a line that was evicted at once.
  bool is_current = group.generation == fill.generation;
  if (RACKPOOL_MUTANT(install_fill_after_invalidate)) is_current = true;
  std::uint64_t installable = is_current ? ~(group.dirty | group.writing) : 0;
  if (adversary_.is_enabled()) {
    for (std::uint32_t line = chunk.get_first_line(); line < chunk.get_end_line(); ++line) {
      const std::uint32_t tag = group.tags[line];
      if (tag == chunk.tag || (should_retain && tag != CacheGroup::kInvalidTag)) {
        installable &= ~(std::uint64_t{1} << line);
      }
    }
  }
  for_each_run(fill.mask, [&](int first, int count) {
    const std::byte* const run = std::exchange(source, source + count * kLineBytes);
    if (fill.output != nullptr && !fill.is_in_place())
      copy_to_output(chunk, first, count, run, fill.output);
    const std::uint64_t run_mask = kAllOnes >> (CacheGroup::kMaxLineCount - count);
    for_each_run(installable >> first & run_mask, [&](int skipped, int installed) {
      copy_lines(run + skipped * kLineBytes, chunk.lines + (first + skipped) * kLineBytes,
                 installed * kLineBytes);
      std::fill_n(group.tags.data() + first + skipped, installed, chunk.tag);
    });
  });
}

template <typename Selector>
void LinkCache::write_back(std::span<const Flush> flushes, Selector select) {
  ArenaVector<LineWrite> writes;
  ArenaVector<std::pair<CacheGroup*, std::uint64_t>> claims;
  bool has_waited = false;
  std::size_t awaited_index = 0;
  for (bool must_wait = true; must_wait; writes.clear(), claims.clear()) {
    must_wait = false;
    WriterSet awaited_writers;
    std::optional<WriterTable::Scope> writer(std::in_place, writer_table_);
    const std::optional<std::size_t> writer_index = writer->get_index();
    const std::uint32_t ticket = write_completions_.get_ticket();
    const auto claim_lines = [&](const CacheChunk& chunk, std::size_t) {
      CacheGroup& group = *chunk.group;
      const std::scoped_lock lock(group.lock);
      const std::uint64_t selected =
          select(chunk, (group.dirty | group.writing) & chunk.get_mask());
      if ((selected & group.writing) != 0) {
        must_wait = group.has_write_waiter = true;
        awaited_writers |= group.writers;
      }
      const std::uint64_t claimed = selected & group.dirty;
      if (claimed == 0) return;
      group.dirty &= ~claimed;
      group.writing |= claimed;
      if (writer_index) group.writers[*writer_index] = true;
      claims.emplace_back(&group, claimed);
      storage_.for_each_write(chunk, claimed,
                              [&](const LineWrite& write) { append_transfer(writes, write); });
    };
    for (const Flush& flush : flushes) {
      storage_.for_each_chunk(flush.range.offset, flush.range.size, claim_lines);
    }
    if (writes.empty()) {
      // A thread waits only while it has claimed nothing, so waits cannot form a cycle.
      writer.reset();
      if (must_wait &&
          !(std::exchange(has_waited, true) && try_wait_for_writer(awaited_writers, awaited_index)))
        write_completions_.wait(ticket, kOwnerBoostDelay);
      continue;
    }
    link_.write_lines(writes);
    bool has_waiter = false;
    for (const auto& [group, claimed] : claims) {
      const std::scoped_lock lock(group->lock);
      group->writing &= ~claimed;
      if (writer_index) group->writers[*writer_index] = false;
      has_waiter |= std::exchange(group->has_write_waiter, false);
    }
    if (has_waiter) write_completions_.notify_all();
  }
}

// The writers take turns, since some may write only other lines of the same groups.
bool LinkCache::try_wait_for_writer(const WriterSet& writers, std::size_t& previous_index) {
  if (writers.none()) return false;
  do {
    previous_index = (previous_index + 1) % writers.size();
  } while (!writers[previous_index]);
  return writer_table_.try_wait_for_owner(previous_index);
}

void LinkCache::write_back_resident(std::span<const Flush> flushes) {
  write_back(flushes, [](const CacheChunk& chunk, std::uint64_t candidates) {
    return chunk.select_resident(candidates);
  });
}

bool LinkCache::try_store(const CacheChunk& chunk, const std::byte* source) {
  CacheGroup& group = *chunk.group;
  const std::scoped_lock lock(group.lock);
  const std::uint64_t mask = chunk.get_mask();
  const std::uint64_t victims = group.dirty & ~chunk.select_resident(group.dirty);
  if (((victims | group.writing) & mask) != 0) return false;
  ++group.generation;
  group.dirty |= mask;
  chunk.set_tags(chunk.tag);
  std::memcpy(chunk.lines + chunk.begin, source, chunk.get_size());
  return true;
}

void LinkCache::store(PoolOffset offset, Bytes bytes) {
  storage_.for_each_chunk(offset, bytes.size(), [&](const CacheChunk& chunk, std::size_t position) {
    while (!try_store(chunk, bytes.data() + position)) {
      // One round trip frees the slots of the rest of the store too.
      const std::size_t size = std::min(bytes.size() - position, storage_.get_capacity_bytes());
      write_back({{Flush{{offset + position, size}}}},
                 [](const CacheChunk&, std::uint64_t candidates) { return candidates; });
    }
  });
  if (adversary_.should_write_back()) {
    const PoolRange range = adversary_.choose_write_back_range({offset, bytes.size()});
    write_back({{Flush{range}}}, [&](const CacheChunk& chunk, std::uint64_t) {
      return chunk.group->dirty & chunk.get_mask() & adversary_.choose_lines();
    });
  }
}

void LinkCache::complete_flushes(std::span<const Flush> flushes) {
  write_back_resident(flushes);
  ArenaVector<Fill> refills;
  for (const Flush& flush : flushes) {
    if (!flush.should_invalidate) continue;
    storage_.for_each_chunk(flush.range.offset, flush.range.size,
                            [](const CacheChunk& chunk, std::size_t) {
                              const std::scoped_lock lock(chunk.group->lock);
                              chunk.invalidate_clean_lines();
                            });
    plan_speculative_fill(adversary_.choose_refill_range(flush.range), refills);
  }
  execute_fills(refills);
}

void LinkCache::flush(PoolRange range, bool should_invalidate) {
  Flush flush{range, should_invalidate, get_thread_id()};
  if (adversary_.should_complete_early()) return complete_flushes({&flush, 1});
  const std::scoped_lock lock(pending_mutex_);
  flush.serial = next_flush_serial_++;
  pending_flushes_.push_back(flush);
  pending_count_.store(pending_flushes_.size(), std::memory_order_release);
}

void LinkCache::barrier() {
  const auto is_own = [thread_id = get_thread_id()](const Flush& flush) {
    return flush.thread_id == thread_id;
  };
  ArenaVector<Flush> flushes;
  {
    const std::scoped_lock lock(pending_mutex_);
    std::ranges::copy_if(pending_flushes_, std::back_inserter(flushes), is_own);
  }
  if (flushes.empty()) return;
  complete_flushes(flushes);
  const std::scoped_lock lock(pending_mutex_);
  std::erase_if(pending_flushes_, [&](const Flush& flush) {
    return is_own(flush) && flush.serial <= flushes.back().serial;
  });
  pending_count_.store(pending_flushes_.size(), std::memory_order_release);
}

}  // namespace rackpool
