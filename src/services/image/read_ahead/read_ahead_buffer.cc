#include "services/image/read_ahead/read_ahead_buffer.h"

#include <algorithm>

namespace rackpool::image {
namespace {

// Includes the nodes of the list and of the map.
std::size_t get_charged_bytes(const PageRecord& page) { return page.size + 256; }

}  // namespace

void ReadAheadBuffer::add_page(const PageRecord& page, PredictionKind kind,
                               std::unique_ptr<std::byte[]> bytes) {
  std::list<Entry> added;
  added.push_back({page, kind, std::chrono::steady_clock::now(), std::move(bytes)});
  const std::scoped_lock lock(mutex_);
  if (!entries_.try_emplace(page.digest, added.begin()).second) return;
  Queue& queue = queues_[static_cast<std::size_t>(kind)];
  queue.entries.splice(queue.entries.end(), added);
  queue.used_bytes += get_charged_bytes(page);
  while (queue.used_bytes > kCapacityBytes[static_cast<std::size_t>(kind)])
    remove_entry(queue.entries.begin());
}

bool ReadAheadBuffer::has_page(const Digest& digest) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(digest);
}

bool ReadAheadBuffer::take_slice(const PageSlice& slice) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(slice.page.digest);
  if (found == entries_.end()) return false;
  const auto entry = found->second;
  const std::size_t end = slice.offset + slice.output.size();
  if (end > entry->page.size) return false;
  std::copy_n(&entry->bytes[slice.offset], slice.output.size(), slice.output.begin());
  // The files that share a neighbour's page are read in any order.
  if (end == entry->page.size && (slice.offset == 0 || entry->kind == PredictionKind::rest_of_file))
    remove_entry(entry);
  return true;
}

std::size_t ReadAheadBuffer::remove_pages_added_before(TimePoint time) {
  const std::scoped_lock lock(mutex_);
  std::size_t freed_bytes = 0;
  for (Queue& queue : queues_) {
    while (!queue.entries.empty() && queue.entries.front().add_time < time) {
      freed_bytes += get_charged_bytes(queue.entries.front().page);
      remove_entry(queue.entries.begin());
    }
  }
  return freed_bytes;
}

std::size_t ReadAheadBuffer::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  std::size_t used_bytes = 0;
  for (const Queue& queue : queues_) used_bytes += queue.used_bytes;
  return used_bytes;
}

std::size_t ReadAheadBuffer::get_used_bytes(PredictionKind kind) const {
  const std::scoped_lock lock(mutex_);
  return queues_[static_cast<std::size_t>(kind)].used_bytes;
}

void ReadAheadBuffer::remove_entry(std::list<Entry>::iterator entry) {
  Queue& queue = queues_[static_cast<std::size_t>(entry->kind)];
  queue.used_bytes -= get_charged_bytes(entry->page);
  entries_.erase(entry->page.digest);
  queue.entries.erase(entry);
}

}  // namespace rackpool::image
