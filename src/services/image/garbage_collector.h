// Deleting the records and the tables that a store no longer needs.
#pragma once

#include "services/image/catalog/context.h"

namespace rackpool::image {

// Thread-safe.
class GarbageCollector {
 public:
  explicit GarbageCollector(Context& context) : context_(context) {}

  // Deletes the records that no lease keeps, and the tables that no record needs.
  void delete_unused_files();
  // Tells the next deletion that a pull may have left tables without a record.
  void report_failed_pull() { has_unused_tables_ = true; }

 private:
  Context& context_;
  std::mutex deletion_mutex_;
  std::atomic<bool> has_unused_tables_{true};
};

}  // namespace rackpool::image
