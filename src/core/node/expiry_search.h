// Finds the expired values of a tenant that is at its quota. They count until they are erased, and
// the sweep of core/node/expiry_job.h takes long to find a small tenant's in a large index.
#pragma once

#include <functional>
#include <optional>

#include "core/index/value_scanner.h"
#include "core/membership/section_table.h"

namespace rackpool {

struct Member;
struct TenantAccount;

// One thread uses it at a time, outside read sections. Each search continues where the last ended.
class ExpirySearch {
 public:
  struct Request {
    std::string_view tenant;
    TenantAccount& account;
    // Erases the key's value if that has expired. Returns false after a timeout or a fence.
    std::function<bool(const Key&)> erase_key;
    // Returns whether the refused write fits now.
    std::function<bool()> try_admit;
  };

  ExpirySearch(Member& member, SectionStack& sections) : member_(member), sections_(sections) {}
  ExpirySearch(const ExpirySearch&) = delete;

  // Whether a refusal for `account` should search first. It reads only private memory.
  [[nodiscard]] bool is_due(const TenantAccount& account, Duration wait_duration) const;
  // Returns whether `try_admit` has succeeded within one pass over the index and `renew_deadline`.
  // Adds its duration to `wait_duration`.
  [[nodiscard]] bool run_search(const Request& request, Duration& wait_duration);

 private:
  // Returns the next values of the tenant, and adds the number of their buckets to `bucket_count`.
  std::span<const ScanEntry> read_entries(std::uint64_t& bucket_count);
  bool erase_until_admitted(const Request& request, TimePoint deadline);
  // Returns the time until 1 / kQuantileDivisor of `expiries_` have been reached, or `max_pause`.
  Duration compute_pause(Duration max_pause);

  Member& member_;
  SectionStack& sections_;
  ScanOptions options_;
  std::optional<ValueScanner> scanner_;
  // Of the values that the current search has found and that have an expiry time.
  std::vector<ExpiryTime> expiries_;
  // The number of all values that it has found.
  std::size_t value_count_ = 0;
};

}  // namespace rackpool
