// Deleting the records and the tables that a store no longer needs.
#pragma once

#include "services/image/open_chain_table.h"

namespace rackpool::image {

// Thread-safe.
class GarbageCollector {
 public:
  GarbageCollector(Context& context, const OpenChainTable& chains)
      : context_(context), chains_(chains) {}

  // Deletes the obsolete records that no chain needs, and the tables that no record needs.
  void delete_unused_files();
  // Tells the next deletion that a pull may have left tables without a record.
  void report_failed_pull() { has_unused_tables_ = true; }

 private:
  using Clock = std::chrono::steady_clock;

  Context& context_;
  const OpenChainTable& chains_;
  // The chains that were open before a restart have at least until then to reopen.
  const TimePoint reopen_deadline_ = Clock::now() + context_.options.retry_timeout;
  std::mutex deletion_mutex_;
  std::atomic<bool> has_unused_tables_{true};
};

}  // namespace rackpool::image
