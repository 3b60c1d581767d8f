#include "services/image/storage/rack_list.h"

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "core/page_cache/single_flight.h"

namespace rackpool::image {
namespace {

using EntrySize = std::uint32_t;

constexpr std::size_t kAverageChunkBytes = 32 << 10;
// A chunk is named by this many digits of its digest.
constexpr std::size_t kChunkIdLength = 32;
// A reader starts again if the node replaces a chunk meanwhile.
constexpr int kMaxReadAttemptCount = 3;
constexpr Duration kPollInterval = std::chrono::milliseconds(20);

// Returns each page whole, or empty if it is absent.
Result<std::vector<std::string>> read_pages(PoolAccess& pool, std::span<const std::string> names) {
  std::vector<std::string> pages(names.size());
  std::vector<Lookup> lookups(names.size());
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      lookups[index] = {make_shared_key(names[index]),
                        std::as_writable_bytes(std::span(pages[index]))};
    }
    RACKPOOL_TRY(pool.look_up_pages(lookups, page_cache::PageAccess::probe));
    for (std::size_t index = 0; index < names.size(); ++index) {
      const std::size_t size = lookups[index].result ? lookups[index].result->size : 0;
      has_grown |= size > pages[index].size();
      pages[index].resize(size);
    }
  }
  return pages;
}

}  // namespace

std::string RackList::make_page_name(Incarnation incarnation, std::string_view part) const {
  return concatenate(name_, "/", static_cast<std::uint64_t>(incarnation), "/", part);
}

void RackList::set_entries(std::span<const std::string> entries) {
  std::size_t total_bytes = 0;
  for (const std::string& entry : entries) total_bytes += sizeof(EntrySize) + entry.size();
  chunks_.assign(entries.empty() ? 0 : std::bit_ceil(total_bytes / kAverageChunkBytes + 1), {});
  for (const std::string& entry : entries) {
    const auto size = std::bit_cast<std::array<char, sizeof(EntrySize)>>(EntrySize(entry.size()));
    chunks_[std::hash<std::string>()(entry) % chunks_.size()]
        .append(size.data(), size.size())
        .append(entry);
  }
  std::erase(chunks_, "");
  std::string head;
  for (const std::string& chunk : chunks_) {
    head += registry::compute_digest(to_bytes(chunk)).to_hex().substr(0, kChunkIdLength);
  }
  if (std::exchange(head_, head) != head && std::exchange(is_published_, false)) head_slot_ ^= 1;
}

Result<std::optional<LoadLock>> RackList::try_acquire_marker(Incarnation incarnation) const {
  const std::string name = make_page_name(incarnation, "marker");
  std::optional<LoadLock> marker;
  RACKPOOL_TRY(pool_.run_once([&](Session& session) {
    return page_cache::try_acquire_marker(session, make_shared_key(name)).map([&](auto acquired) {
      marker = std::move(acquired);
    });
  }));
  return marker;
}

Result<bool> RackList::is_marker_held(Incarnation incarnation) const {
  return try_acquire_marker(incarnation).map([](const auto& marker) { return !marker; });
}

// A fence releases the marker, and so does a takeover in a full lock table.
Status RackList::update_marker(Incarnation incarnation) {
  RACKPOOL_ASSIGN(is_held, is_marker_held(incarnation));
  if (is_held) return {};
  marker_.reset();
  return try_acquire_marker(incarnation).map([&](auto marker) { marker_ = std::move(marker); });
}

Status RackList::publish_entries() {
  if (chunks_.empty()) marker_.reset();
  if (chunks_.empty() && published_names_.empty()) return {};
  RACKPOOL_ASSIGN(incarnation, pool_.get_incarnation());
  if (uses_marker_ && !chunks_.empty()) RACKPOOL_TRY(update_marker(incarnation));
  // The head is last, so that a reader who finds it also finds its chunks.
  std::vector<std::string> names;
  for (std::size_t offset = 0; offset < head_.size(); offset += kChunkIdLength) {
    names.push_back(make_page_name(incarnation, head_.substr(offset, kChunkIdLength)));
  }
  if (!names.empty()) names.push_back(make_page_name(incarnation, std::to_string(head_slot_)));
  std::vector<Key> keys(names.size());
  std::ranges::transform(names, keys.begin(), make_shared_key);
  RACKPOOL_ASSIGN(present_count, pool_.protect_pages(keys, protection_duration_, Duration{}));
  if (is_published_ && present_count == keys.size()) return {};

  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    RACKPOOL_TRY(pool_.insert_page(keys[index], to_bytes(chunks_[index])));
  }
  if (!keys.empty()) RACKPOOL_TRY(pool_.replace_page(keys.back(), to_bytes(head_)));
  std::set<std::string> current_names(names.begin(), names.end());
  for (const std::string& name : published_names_) {
    if (!current_names.contains(name)) RACKPOOL_TRY(pool_.erase_page(make_shared_key(name)));
  }
  published_names_ = std::move(current_names);
  is_published_ = true;
  RACKPOOL_ASSIGN(stored_count, pool_.protect_pages(keys, protection_duration_, Duration{}));
  if (stored_count == keys.size()) return {};
  return make_error(ErrorCode::full, "the pool has no space for the node's list of images");
}

Result<std::optional<std::string>> RackList::read_chunks(Incarnation incarnation) const {
  // The writer inserts one head and then erases the other, so one of three lookups finds a head.
  const std::array head_names{make_page_name(incarnation, "0"), make_page_name(incarnation, "1"),
                              make_page_name(incarnation, "0")};
  RACKPOOL_ASSIGN(heads, read_pages(pool_, head_names));
  const std::string head = std::ranges::max(heads);
  if (uses_marker_ && head.empty()) {
    RACKPOOL_ASSIGN(has_entries, is_marker_held(incarnation));
    if (has_entries) return std::nullopt;
  }
  std::vector<std::string> names;
  for (std::size_t offset = 0; offset < head.size(); offset += kChunkIdLength) {
    names.push_back(make_page_name(incarnation, head.substr(offset, kChunkIdLength)));
  }
  RACKPOOL_ASSIGN(chunks, read_pages(pool_, names));
  std::string bytes;
  for (const std::string& chunk : chunks) {
    if (chunk.empty()) return std::nullopt;
    bytes += chunk;
  }
  return bytes;
}

Result<std::vector<NodeId>> RackList::read_entries(
    const std::function<void(NodeId, std::string_view)>& visit, Duration timeout) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<NodeId> omitted_node_ids;
  RACKPOOL_ASSIGN(nodes, pool_.list_attached_nodes());
  for (const auto& [node_id, incarnation] : nodes) {
    if (node_id == pool_.get_node_id()) continue;
    std::optional<std::string> bytes;
    for (int attempt = 0; !bytes; ++attempt) {
      if (attempt >= kMaxReadAttemptCount) {
        if (std::chrono::steady_clock::now() >= deadline) break;
        sleep_unless_stopped(kPollInterval, {});
      }
      RACKPOOL_ASSIGN(chunks, read_chunks(incarnation));
      bytes = std::move(chunks);
    }
    if (!bytes) omitted_node_ids.push_back(node_id);
    for (std::size_t offset = 0; bytes && offset + sizeof(EntrySize) <= bytes->size();) {
      EntrySize size = 0;
      std::memcpy(&size, bytes->data() + offset, sizeof size);
      visit(node_id, std::string_view(*bytes).substr(offset + sizeof size, size));
      offset += sizeof size + size;
    }
  }
  return omitted_node_ids;
}

}  // namespace rackpool::image
