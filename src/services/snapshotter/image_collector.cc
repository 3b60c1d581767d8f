#include "services/snapshotter/image_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/parallel.h"
#include "services/image/catalog/image_record.h"

namespace rackpool::snapshotter {
namespace {

// Returns those of `records` that are neither in use nor the only source of a chain in `usage`. Of
// several possible sources, the first one stays.
std::vector<image::RecordPointer> select_unused_records(
    std::vector<image::RecordPointer> records, ChainUsage usage,
    const std::function<bool(const image::ImageRecord&)>& is_in_use) {
  // Returns whether `record` is the first source of any chain.
  const auto provide_chains = [&](const image::ImageRecord& record) {
    std::size_t provided_count = 0;
    for (const image::ImageLayer& layer : record.list_claimed_layers()) {
      provided_count += usage.pool_chain_ids.erase(layer.chain_id) +
                        usage.mounted_trees.erase({record.tenant, layer.chain_id});
    }
    return provided_count != 0;
  };
  std::erase_if(records, [&](const image::RecordPointer& record) {
    if (!is_in_use(*record)) return false;
    provide_chains(*record);
    return true;
  });
  std::erase_if(records,
                [&](const image::RecordPointer& record) { return provide_chains(*record); });
  return records;
}

}  // namespace

void ImageCollector::request_collection() {
  const std::lock_guard lock(mutex_);
  is_requested_ = true;
  requested_.notify_one();
}

void ImageCollector::run_collections(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    const bool was_requested =
        clock_.wait_until(requested_, lock, stop_token, clock_.get_time() + interval_,
                          [this] { return is_requested_; });
    is_requested_ = false;
    lock.unlock();
    if (stop_token.stop_requested()) return;
    // After a failed allocation, the next comparison repeats the work.
    std::ignore = catch_exceptions([&] {
      release_unused_images(stop_token);
      if (!was_requested) snapshots_.checkpoint_if_idle();
    });
  }
}

void ImageCollector::release_unused_images(const std::stop_token& stop_token) {
  puller_.begin_collection();
  auto records = backend_.store->list_leased_images(image::Owner::snapshotter);
  if (records.empty()) return;
  tagger_.delete_temporary_names(stop_token);
  const auto digests = containerd_.list_image_digests(stop_token);
  if (!digests)
    spdlog::debug("cannot list containerd's images: {}", digests.error().error_message());
  const ChainUsage usage = snapshots_.get_chain_usage();
  const auto is_in_use = [&](const image::ImageRecord& record) {
    if (digests) {
      const auto entry = digests->find(record.config_digest.value_or(record.manifest_digest));
      return entry != digests->end() && !puller_.is_image_removed(record, entry->second);
    }
    if (puller_.is_image_removed(record, WallTime::min())) return false;
    // Without an answer, only an image that has no snapshot is certainly absent.
    return record.layers.empty() ||
           usage.layer_chain_ids.contains(record.list_claimed_layers()[0].chain_id);
  };
  const auto unused_records = select_unused_records(records, usage, is_in_use);
  // A release ends the authorisations of all the tenant's references with that manifest.
  std::set<TenantImage> kept_images;
  for (const image::RecordPointer& record : records) {
    if (std::ranges::count(unused_records, record) != 0) continue;
    kept_images.emplace(record->tenant, record->manifest_digest);
    if (is_in_use(*record)) {
      // The next comparison repeats it after an error.
      std::ignore = puller_.confirm_pulls(*record);
    } else {
      puller_.mark_image_removed(*record);
    }
  }
  for (const image::RecordPointer& record : unused_records) {
    const TenantImage image(record->tenant, record->manifest_digest);
    if (kept_images.contains(image) || !puller_.release_image(image)) continue;
    // An idle tree would keep the record and its secret.
    for (const image::ImageLayer& layer : record->layers)
      backend_.mount_server->cancel_idle_timeout({record->tenant, layer.chain_id});
    for (const registry::Digest& tree_id :
         backend_.store->list_confirmed_trees(record->tenant, record->get_claimed_chain_id()))
      backend_.mount_server->cancel_idle_timeout({record->tenant, tree_id});
  }
}

}  // namespace rackpool::snapshotter
