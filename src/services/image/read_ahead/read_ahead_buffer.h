// Verified pages that were loaded together with a miss, and that no program has requested yet. They
// stay out of the kernel's cache, so a wrong prediction costs no container memory and enters no
// trace.
#pragma once

#include <array>
#include <list>
#include <unordered_map>

#include "services/image/format/file_tree.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image {

// Each kind has its own space, so that a long file does not displace the small ones.
enum class PredictionKind : std::uint8_t { rest_of_file, neighbour, small_file };

// Thread-safe.
class ReadAheadBuffer {
 public:
  // By PredictionKind. The oldest page of a kind makes room for a new one.
  static constexpr std::array<std::size_t, 3> kCapacityBytes{16 << 20, 48 << 20, 320 << 20};

  // `bytes` has `page.size` elements.
  void add_page(const PageRecord& page, PredictionKind kind, std::unique_ptr<std::byte[]> bytes);
  [[nodiscard]] bool has_page(const Digest& digest) const;
  // Fills the output of `slice` and returns true, if the buffer has its page. It removes a page
  // that it has thus passed on to its end.
  [[nodiscard]] bool take_slice(const PageSlice& slice);
  // Returns the bytes that it has freed.
  std::size_t remove_pages_added_before(TimePoint time);
  [[nodiscard]] std::size_t get_used_bytes() const;
  [[nodiscard]] std::size_t get_used_bytes(PredictionKind kind) const;

 private:
  struct Entry {
    PageRecord page;
    PredictionKind kind;
    TimePoint add_time;
    std::unique_ptr<std::byte[]> bytes;
  };
  struct Queue {
    // Oldest first.
    std::list<Entry> entries;
    std::size_t used_bytes = 0;
  };

  // The caller holds `mutex_`.
  void remove_entry(std::list<Entry>::iterator entry);

  mutable std::mutex mutex_;
  std::array<Queue, kCapacityBytes.size()> queues_;
  std::unordered_map<Digest, std::list<Entry>::iterator, DigestHash> entries_;
};

}  // namespace rackpool::image
