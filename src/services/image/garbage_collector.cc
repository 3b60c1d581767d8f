#include "services/image/garbage_collector.h"

#include <malloc.h>

#include "services/image/fill/provisional_layer.h"
#include "services/image/pull/layer_provider.h"
#include "services/image/pull/tree_provider.h"

namespace rackpool::image {

void GarbageCollector::delete_unused_files() {
  const std::lock_guard lock(deletion_mutex_);
  if (context_.catalog.delete_unleased_records()) has_unused_tables_ = true;
  // An unreadable record may need any table.
  if (context_.catalog.has_unreadable_records() || !has_unused_tables_.exchange(false)) return;
  const auto list_used_names = [&] {
    std::set<std::string> names;
    for (const RecordPointer& record : context_.catalog.list_records()) {
      for (std::string& name : list_table_names(record->layers)) names.insert(std::move(name));
      for (const ImageLayer& layer : record->layers)
        names.insert(make_descriptor_table_name(layer));
      if (record->start_index_digest && record->has_unverified_layer())
        names.insert(make_index_copy_name(*record->start_index_digest));
    }
    return names;
  };
  if (!context_.tables.delete_unused_tables(list_used_names)) has_unused_tables_ = true;
  ::malloc_trim(0);
}

}  // namespace rackpool::image
