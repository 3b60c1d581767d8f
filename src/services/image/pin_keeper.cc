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
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

}  // namespace

Status PinKeeper::start(Store& store) {
  store_ = &store;
  const std::lock_guard lock(mutex_);
  return context_.catalog.get_leases().list_leases(Owner::pin).empty() ? Status{} : start_threads();
}

Status PinKeeper::start_threads() {
  const auto start_steps = [this](std::jthread& thread, void (PinKeeper::*run_step)()) -> Status {
    if (thread.joinable()) return {};
    return start_thread(thread, [this, run_step, stop_token = context_.stop_source.get_token()] {
      PoolAccess::mark_background_thread();
      while (!stop_token.stop_requested()) {
        // The next step repeats whatever fails.
        std::ignore = catch_exceptions([&] { (this->*run_step)(); });
        sleep_unless_stopped(context_.options.protection_interval / kStepsPerInterval, stop_token);
      }
    });
  };
  RACKPOOL_TRY(start_steps(hold_thread_, &PinKeeper::hold_chains));
  return start_steps(reload_thread_, &PinKeeper::reload_chains);
}

Status PinKeeper::pin_image(std::string_view tenant, const Image& image) {
  RACKPOOL_ASSIGN(chain, store_->open_chain(tenant, image.chain_id));
  std::unique_lock lock(mutex_);
  RACKPOOL_TRY(add_pin(tenant, image));
  chains_.try_emplace({std::string(tenant), image.chain_id}, chain);
  const std::uint64_t change_count = ++context_.pin_change_count;
  lock.unlock();
  RACKPOOL_TRY(context_.catalog.sync_records());
  // The pin is stored, so a node that has lost the pool only applies it later.
  const TimePoint deadline =
      std::chrono::steady_clock::now() + 3 * context_.options.protection_interval;
  while (context_.applied_pin_change_count < change_count &&
         std::chrono::steady_clock::now() < deadline) {
    RACKPOOL_TRY(check_not_stopped(context_.stop_source.get_token()));
    sleep_unless_stopped(kPollInterval, context_.stop_source.get_token());
  }
  return {};
}

Status PinKeeper::add_pin(std::string_view tenant, const Image& image) {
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
  RACKPOOL_TRY(start_threads());
  ImageRecord record = **version;
  record.owner = Owner::pin;
  RACKPOOL_TRY(catalog.add_record(std::move(record)));
  return catalog.release_images(replaced_keys);
}

void PinKeeper::hold_chains() {
  std::unique_lock lock(mutex_);
  std::erase_if(chains_, [&](const auto& entry) {
    return !store_->get_leases().has_lease(entry.first.first, entry.first.second, Owner::pin);
  });
  lock.unlock();
  for (const RecordPointer& record : store_->list_leased_images(Owner::pin)) {
    const std::vector<std::string> names = grants_.list_page_names(*record);
    std::vector<Key> keys(names.size());
    std::ranges::transform(names, keys.begin(), make_shared_key);
    std::ignore = Protector::retain_pages(context_, keys);
    const ChainKey key(record->tenant, get_chain_id(record->layers));
    if (const Result<Chain> chain = store_->open_chain(key.first, key.second)) {
      const std::lock_guard insert_lock(mutex_);
      chains_.try_emplace(key, *chain);
    }
  }
}

void PinKeeper::reload_chains() {
  std::unique_lock lock(mutex_);
  const std::map<ChainKey, Chain> chains = chains_;
  lock.unlock();
  std::erase_if(reload_states_, [&](const auto& entry) { return !chains.contains(entry.first); });
  const Duration interval = context_.options.protection_interval;
  for (const auto& [key, chain] : chains) {
    ReloadState& state = reload_states_[key];
    const std::uint64_t lost_pin_count = context_.lost_pin_count;
    if (state.lost_pin_count == lost_pin_count ||
        std::chrono::steady_clock::now() < state.retry_time)
      continue;
    // A degraded node would download pages that it cannot store.
    if (!context_.pool.run_once(&Session::check_attached)) return;
    const Status status = chain.prefetch();
    if (status) {
      state = {lost_pin_count};
    } else if (!context_.stop_source.stop_requested()) {
      state.retry_delay = std::clamp(2 * state.retry_delay, interval / kStepsPerInterval,
                                     kMaxRetryIntervalCount * interval);
      state.retry_time = std::chrono::steady_clock::now() + state.retry_delay;
      spdlog::warn("cannot reload the pinned chain {} of tenant {:?}: {:?}", key.second.to_string(),
                   key.first, status.error().describe());
    }
  }
}

}  // namespace rackpool::image
