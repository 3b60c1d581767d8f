#include "services/image/garbage_collector.h"

#include <malloc.h>

#include "services/image/pull/outdated_tables.h"

namespace rackpool::image {

void GarbageCollector::delete_unused_files() {
  const std::lock_guard lock(deletion_mutex_);
  const bool has_deleted = context_.catalog.delete_obsolete_records(
      std::bind_front(&OpenChainTable::is_chain_open, &chains_),
      /*includes_inherited=*/Clock::now() >= reopen_deadline_ &&
          context_.options.are_chains_restored());
  if (!has_unused_tables_.exchange(false) && !has_deleted) return;
  const auto list_used_names = [&] {
    std::set<std::string> names;
    for (const RecordPointer& record : context_.catalog.list_records()) {
      for (std::string& name : list_table_names(record->layers)) names.insert(std::move(name));
      for (const std::string& name : list_outdated_table_names(record->layers)) names.insert(name);
      for (const ImageLayer& layer : record->layers)
        names.insert(make_descriptor_table_name(layer));
    }
    return names;
  };
  if (!context_.tables.delete_unused_tables(list_used_names)) has_unused_tables_ = true;
  ::malloc_trim(0);
}

}  // namespace rackpool::image
