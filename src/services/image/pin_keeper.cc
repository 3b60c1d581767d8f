#include "services/image/pin_keeper.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/image/protector.h"

namespace rackpool::image {
namespace {

// Of the delay between failing reloads, in protection intervals.
constexpr int kMaxRetryIntervalCount = 6;

}  // namespace

Status PinKeeper::start(Store& store) {
  store_ = &store;
  const std::lock_guard lock(mutex_);
  return context_.catalog.get_leases().list_leases(Owner::pin).empty() ? Status{} : start_keeping();
}

Status PinKeeper::start_keeping() {
  if (thread_.joinable()) return {};
  return start_thread(thread_, [this, stop_token = context_.stop_source.get_token()] {
    PoolAccess::mark_background_thread();
    while (!stop_token.stop_requested()) {
      // The next step repeats whatever fails.
      std::ignore = catch_exceptions([this] { run_step(); });
      sleep_unless_stopped(context_.options.protection_interval / kStepsPerInterval, stop_token);
    }
  });
}

Status PinKeeper::pin_image(std::string_view tenant, const Image& image) {
  const std::lock_guard lock(mutex_);
  Catalog& catalog = context_.catalog;
  const std::vector<RecordPointer> versions = catalog.find_records(tenant, image.reference);
  const auto version =
      std::ranges::find(versions, image.manifest_digest, &ImageRecord::manifest_digest);
  if (version == versions.end() || (*version)->is_provisional())
    return make_error(ErrorCode::conflict, "the image was removed or replaced during its pull");
  std::vector pinned_records{*version};
  std::vector<LeaseKey> replaced_keys;
  for (const RecordPointer& record : store_->list_leased_images(Owner::pin)) {
    if (record->tenant != tenant) continue;
    if (record->reference != image.reference) {
      pinned_records.push_back(record);
    } else if (record->manifest_digest != image.manifest_digest) {
      replaced_keys.push_back(record->make_lease_key(Owner::pin));
    }
  }
  RACKPOOL_TRY(Protector::check_pin_quota(context_, pinned_records));
  if (const auto marker = context_.options.directory / kResumeMarkerName; !std::ofstream(marker))
    return make_system_error(concatenate("cannot create ", marker));
  RACKPOOL_TRY(start_keeping());
  ImageRecord record = **version;
  record.owner = Owner::pin;
  RACKPOOL_TRY(catalog.add_record(std::move(record)));
  RACKPOOL_TRY(catalog.release_images(replaced_keys));
  ++context_.pin_change_count;
  return catalog.sync_records();
}

void PinKeeper::run_step() {
  const Duration interval = context_.options.protection_interval;
  auto previous_images = std::exchange(images_, {});
  for (const RecordPointer& record : store_->list_leased_images(Owner::pin)) {
    const std::pair key(record->tenant, get_chain_id(record->layers));
    images_.insert(previous_images.extract(key));
    KeptImage& image = images_[key];
    const std::vector<std::string> names = grants_.list_page_names(*record);
    std::vector<Key> keys(names.size());
    std::ranges::transform(names, keys.begin(), make_shared_key);
    std::ignore = Protector::retain_pages(context_, keys);
    if (std::chrono::steady_clock::now() < image.retry_time) continue;
    const Status status = reload_image(*record, image);
    image.retry_delay = status ? Duration{}
                               : std::clamp(2 * image.retry_delay, interval / kStepsPerInterval,
                                            kMaxRetryIntervalCount * interval);
    image.retry_time = std::chrono::steady_clock::now() + image.retry_delay;
    if (!status && !context_.stop_source.stop_requested()) {
      spdlog::warn("cannot reload the pinned image {} of tenant {:?}: {:?}",
                   record->reference.to_string(), record->tenant, status.error().describe());
    }
  }
}

Status PinKeeper::reload_image(const ImageRecord& record, KeptImage& image) {
  const std::uint64_t lost_pin_count = context_.lost_pin_count;
  if (image.lost_pin_count == lost_pin_count) return {};
  // A degraded node would download pages that it cannot store.
  RACKPOOL_TRY(context_.pool.run_once(&Session::check_attached));
  if (!image.chain) {
    RACKPOOL_ASSIGN(chain, store_->open_chain(record.tenant, get_chain_id(record.layers)));
    image.chain = std::move(chain);
  }
  RACKPOOL_TRY(image.chain->prefetch());
  image.lost_pin_count = lost_pin_count;
  return {};
}

}  // namespace rackpool::image
