#include "services/image/fill/fill.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "core/base/checked_optional.h"
#include "core/base/hash.h"
#include "core/base/parallel.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "services/image/fill/provisional_layer.h"
#include "services/image/fill/rebuilt_layer.h"
#include "services/image/pull/tree_provider.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

// Reads fetch their spans instead once the pack has made no progress for this long.
constexpr Duration kPackStallTimeout = 1s;
constexpr std::size_t kMaxMissFetchCount = 32;
constexpr std::size_t kMaxRebuildCount = 4;
// A read polls for its page, which any node may supply, at this share of its wait so far.
constexpr int kPollIntervalDivisor = 16;
constexpr Duration kMinPollInterval = 500us;
constexpr Duration kMaxPollInterval = 50ms;
constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 3s;
// Repeating a wrong password could lock the account.
constexpr Duration kMaxDenialRetryDelay = 30s;
constexpr std::int64_t kMaxDownloadDelayFactor = 60;

Duration get_retry_delay(std::uint64_t failure_count, const Status& status) {
  return std::min(
      kFirstRetryDelay * (1 << std::min<std::uint64_t>(failure_count - 1, 16)),
      has_error(status, ErrorCode::access_denied) ? kMaxDenialRetryDelay : kMaxRetryDelay);
}

void sleep_until_poll(TimePoint start_time, const std::stop_token& stop_token) {
  const Duration wait_duration = std::chrono::steady_clock::now() - start_time;
  sleep_unless_stopped(
      std::clamp(wait_duration / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval),
      stop_token);
}

bool is_denial(const Status& status) {
  return has_error(status, ErrorCode::access_denied) || has_error(status, ErrorCode::not_found);
}

// An unreachable pool answers each lookup with a miss. This tells such a miss from an absent page.
class PoolAttachment {
 public:
  explicit PoolAttachment(PoolAccess& pool) : pool_(pool), incarnation_(find_incarnation()) {}

  // Whether the node has been attached since the construction. It never waits for a rejoin.
  [[nodiscard]] bool is_uninterrupted() const {
    return incarnation_ && incarnation_ == find_incarnation();
  }

 private:
  [[nodiscard]] std::optional<Incarnation> find_incarnation() const {
    std::optional<Incarnation> incarnation;
    std::ignore = pool_.run_once([&](Session& session) {
      return session.check_attached().map([&] { incarnation = session.get_incarnation(); });
    });
    return incarnation;
  }

  PoolAccess& pool_;
  const std::optional<Incarnation> incarnation_;
};

// The kinds of the pages that record a verdict. kInvalidMark says that the image's layers cannot be
// loaded. After a mere mismatch of the tables, the pool has the layers, and each node compares them
// itself, which keeps its tenant's records.
constexpr std::string_view kInvalidMark = "invalid";
constexpr std::string_view kRejectedMark = "rejected";

bool has_mark(Context& context, std::string_view kind, const ImageRecord& record,
              const Digest& index_digest) {
  const std::string name = make_index_name(kind, record, index_digest);
  return context.pool.probe_page(make_shared_key(name), 0, {}).value_or(false);
}

Result<bool> insert_mark(Context& context, std::string_view kind, const ImageRecord& record) {
  const std::string name = make_index_name(kind, record, get_checked(record.start_index_digest));
  return context.pool.insert_page(make_shared_key(name), to_bytes("1"));
}

}  // namespace

std::string make_fill_lock_name(const ImageRecord& record) {
  return make_name("fill", {record.tenant, record.reference.repository.to_string(),
                            record.get_claimed_chain_id().to_hex()});
}

Status rebuild_absent_layers(Context& context, const ImageRecord& record, PageFetcher& fetcher,
                             std::span<const std::size_t> absent_indexes,
                             const std::set<std::size_t>& rebuildable_indexes,
                             const FetchControl& control) {
  std::vector<std::size_t> rebuilt_indexes;
  std::ranges::copy_if(absent_indexes, std::back_inserter(rebuilt_indexes),
                       [&](std::size_t index) { return rebuildable_indexes.contains(index); });
  const auto fetch_and_rebuild = [&](const FetchControl& own_control) -> Status {
    RACKPOOL_TRY(fetcher.fetch_missing_pages(rebuilt_indexes, own_control));
    return run_in_parallel(rebuilt_indexes.size(), kMaxRebuildCount, [&](std::size_t step) {
      return rebuild_layer(context, record, record.layers[rebuilt_indexes[step]], fetcher,
                           own_control);
    });
  };
  return run_with_stall_timeout(context.options.stall_timeout, control, fetch_and_rebuild);
}

bool is_index_rejected(Context& context, const ImageRecord& record, const Digest& index_digest) {
  return has_mark(context, kRejectedMark, record, index_digest) ||
         has_mark(context, kInvalidMark, record, index_digest);
}

Fill::Fill(Context& context, OutageGrants& grants, PageBuffer& page_buffer,
           MemoryBudget& memory_budget, RecordPointer record,
           std::shared_ptr<const IndexedImage> image)
    : context_(context),
      grants_(grants),
      page_buffer_(page_buffer),
      memory_budget_(memory_budget),
      record_(std::move(record)),
      claimed_record_(*record_) {
  claimed_record_.layers = record_->list_claimed_layers();
  claimed_record_.start_index_digest.reset();
  std::vector<std::string> names = list_table_names(claimed_record_.layers);
  for (const ImageLayer& layer : claimed_record_.layers) {
    names.insert(names.end(), {make_rebuilt_table_name(*record_, layer),
                               make_layer_table_name(record_->layers[layer.index])});
  }
  names.push_back(make_index_copy_name(get_checked(record_->start_index_digest)));
  table_hold_ = context_.tables.hold_tables(names, record_->tenant);
  if (!image) return;
  fetcher_ = std::make_shared<PageFetcher>(context_, page_buffer_, record_, std::move(image));
  // Until the tenant's earlier pages have been found, a read could fetch one of those.
  pack_deadline_ = std::chrono::steady_clock::now() + context_.options.stall_timeout;
}

std::shared_ptr<PageFetcher> Fill::get_fetcher() const {
  const std::lock_guard lock(mutex_);
  return fetcher_;
}

// A tree whose table was lost is built again from the real layer, which a wrong index differs from.
std::shared_ptr<PageFetcher> Fill::find_fetcher(const PageSlice& slice) const {
  auto fetcher = get_fetcher();
  if (!fetcher) return nullptr;
  const auto pages = fetcher->get_image().tables.at(slice.layer_index).table.shared.pages;
  const bool has_page =
      slice.page_index < pages.size() && pages[slice.page_index].digest == slice.page.digest;
  return has_page ? fetcher : nullptr;
}

Status Fill::check_not_rejected() const {
  const std::lock_guard lock(mutex_);
  return verdict_ == Verdict::rejected ? status_ : Status{};
}

std::uint64_t Fill::get_missing_bytes() const {
  const auto fetcher = get_fetcher();
  return fetcher ? fetcher->get_receipts().get_missing_bytes() : 0;
}

void Fill::run_fill() {
  const std::stop_token stop_token = stop_source_.get_token();
  for (std::uint64_t failure_count = 0;
       verdict_ == Verdict::pending && !stop_token.stop_requested();) {
    const TimePoint attempt_time = clock_.get_time();
    bool is_invalid = false;
    bool had_pool = true;
    const Status status = catch_exceptions([&] {
      const PoolAttachment attachment(context_.pool);
      update_access_hash();
      if (failure_count > 0) adopt_verified_layers();
      // A damaged spool or an error page looks like an invalid layer. So the attempt after such an
      // error has no spool, and blames the image only for blobs that match their digests.
      const auto fetcher = is_image_suspect_ ? nullptr : prepare_fetcher();
      const auto layers = load_layers(fetcher.get());
      had_pool = attachment.is_uninterrupted();
      is_invalid = is_invalid_image(layers.map([](auto&) {}));
      return layers.and_then(std::bind_front(&Fill::compare_layers, this));
    });
    std::ignore = catch_exceptions([&] { record_if_denied(status); });
    if (status || stop_token.stop_requested()) break;
    // A pool that has lost memory fails with `corrupt` too, and then also refuses the mark.
    if (std::exchange(is_image_suspect_, is_invalid) && is_invalid &&
        !has_error(insert_mark(context_, kInvalidMark, *record_), ErrorCode::corrupt)) {
      reject_index(status.error().describe());
      break;
    }
    if (std::has_single_bit(++failure_count)) {
      spdlog::warn("the fill of {} for tenant {:?} failed ({} failures so far): {:?}",
                   record_->reference.to_string(), record_->tenant, failure_count,
                   status.error().describe());
    }
    // An attempt that fails at its end has downloaded the whole image.
    const Duration download_duration = std::max(progress_time_.load(), attempt_time) - attempt_time;
    // A registry can repeat wrong bytes for ever, so they do not extend the timeout of reads.
    if (is_invalid) progress_time_ = TimePoint::min();
    const Duration delay =
        get_retry_delay(failure_count, status) +
        download_duration * std::min<std::int64_t>(failure_count - 1, kMaxDownloadDelayFactor);
    std::unique_lock lock(mutex_);
    status_ = status;
    had_pool_ = had_pool;
    clock_.wait_until(retry_requested_, lock, stop_token, clock_.get_time() + delay,
                      [&] { return status_.has_value(); });
  }
  if (verdict_ == Verdict::pending && is_rejected_elsewhere_)
    reject_index("another node has found that the layers differ from the index or the image");
  if (verdict_ == Verdict::confirmed) {
    end_phase("other layers and verification");
    spdlog::info("filled and verified {} for tenant {:?} ({})", record_->reference.to_string(),
                 record_->tenant, fmt::join(phase_durations_, ", "));
  }
  // After an error, the store's maintenance repeats it.
  if (resolve_records() || verdict_ != Verdict::confirmed) release_fetcher();
}

void Fill::release_fetcher() {
  stop_source_.request_stop();
  std::unique_lock lock(mutex_);
  // Their destructors wait for the threads, which take the mutex.
  const auto fetches = std::exchange(fetches_, {});
  fetcher_.reset();
  lock.unlock();
}

void Fill::end_phase(std::string_view name) {
  const TimePoint now = std::chrono::steady_clock::now();
  phase_durations_.push_back(
      concatenate(name, ' ', format_duration(now - std::exchange(phase_start_time_, now))));
}

void Fill::poll_rejection() {
  if (verdict_ != Verdict::pending) return;
  std::unique_lock lock(mutex_);
  const bool is_failing = !status_;
  lock.unlock();
  const Digest& index_digest = get_checked(record_->start_index_digest);
  if (is_failing ? !is_index_rejected(context_, *record_, index_digest)
                 : !has_mark(context_, kInvalidMark, *record_, index_digest)) {
    return;
  }
  is_rejected_elsewhere_ = true;
  request_stop();
}

void Fill::retry_now() {
  const std::lock_guard lock(mutex_);
  clear_failures();
}

void Fill::clear_failures() {
  if (verdict_ != Verdict::pending) return;
  status_ = {};
  for (auto& [group, fetch] : fetches_) fetch.retry_time = {};
  retry_requested_.notify_all();
}

std::optional<ImageLayer> Fill::find_verified_layer(const ImageLayer& layer) const {
  for (const LayerSource& source :
       list_layer_sources(context_.catalog, record_->tenant, get_checked(layer.claimed_diff_id))) {
    const registry::Descriptor& blob = source.layer->blob;
    if (blob.digest == layer.blob.digest && blob.size == layer.blob.size) return *source.layer;
  }
  return std::nullopt;
}

// The explicit `table_name` keeps this repository from getting an origin page for the blob.
void Fill::adopt_verified_layers() {
  for (const ImageLayer& layer : record_->layers) {
    const auto verified = layer.is_unverified ? find_verified_layer(layer) : std::nullopt;
    if (!verified) continue;
    ImageLayer& claimed = claimed_record_.layers[layer.index];
    claimed.table_name = make_layer_table_name(*verified);
    claimed.size_bytes = verified->size_bytes;
    claimed.page_count = verified->page_count;
  }
}

void Fill::retry_with_new_access() {
  if (const std::lock_guard lock(mutex_); !is_denial(status_)) return;
  update_access_hash();
}

void Fill::update_access_hash() {
  const LayerProofs proofs(
      context_.pool, *record_,
      context_.client.describe_endpoints(record_->reference.repository.registry));
  const auto proven_layers = proofs.find_proofs(record_->layers);
  std::size_t hash = find_current_source(context_.catalog, record_, 0).hash_credentials();
  for (const ImageLayer& layer : record_->layers) {
    if (layer.is_unverified &&
        ((proven_layers && (*proven_layers)[layer.index]) || find_verified_layer(layer))) {
      hash = mix_bits(hash + layer.index + 1);
    }
  }
  const std::lock_guard lock(mutex_);
  if (std::exchange(access_hash_, hash) != hash) clear_failures();
}

// Also reuses the tenant's earlier pages and loads the pack. Both are cheap to repeat.
std::shared_ptr<PageFetcher> Fill::prepare_fetcher() {
  std::shared_ptr<PageFetcher> fetcher = get_fetcher();
  if (!fetcher && !record_->is_retired) {
    std::vector<std::size_t> layer_indexes;
    for (const ImageLayer& layer : record_->layers) {
      if (layer.is_unverified) layer_indexes.push_back(layer.index);
    }
    const auto is_other = [&](const Digest& digest) {
      return digest != record_->start_index_digest;
    };
    auto image = open_indexed_image(context_, {claimed_record_, layer_indexes, memory_budget_,
                                               is_other, stop_source_.get_token()});
    if (!image || image->tables.size() != layer_indexes.size()) return nullptr;
    fetcher = std::make_shared<PageFetcher>(context_, page_buffer_, record_, std::move(image));
    const std::lock_guard lock(mutex_);
    fetcher_ = fetcher;
  }
  if (!fetcher) return nullptr;
  report_failure("store the start index", store_index_copy(context_, fetcher->get_image().index));
  rebuilt_layers_.merge(fetcher->reuse_pages(list_earlier_pages(context_, claimed_record_))
                            .value_or(std::set<std::size_t>()));
  phase_durations_.clear();
  load_pack(*fetcher);
  end_phase("start pack");
  return fetcher;
}

// Without the pack, reads fetch their spans.
void Fill::load_pack(PageFetcher& fetcher) {
  const auto renew_deadline = [&](Duration stall_duration) {
    pack_deadline_ = std::chrono::steady_clock::now() + kPackStallTimeout - stall_duration;
    return Status{};
  };
  std::ignore = renew_deadline({});
  const auto fetch_pack = [&](const std::function<void()>& report_progress) {
    const auto on_progress = [&] {
      report_progress();
      record_progress();
      std::ignore = renew_deadline({});
    };
    return run_with_stall_timeout(
        context_.options.stall_timeout, {on_progress, stop_source_.get_token()},
        std::bind_front(&PageFetcher::fetch_pack, &fetcher, rebuilt_layers_));
  };
  // The waiters of a complete pack need not take the lock one after another.
  const std::string name =
      make_index_name("pack", *record_, get_checked(record_->start_index_digest));
  const auto is_loaded = [&] { return context_.pool.probe_page(make_shared_key(name), 0, {}); };
  const auto load = [&](const std::function<void()>& report_progress) -> Status {
    RACKPOOL_TRY(fetch_pack(report_progress));
    return context_.pool.insert_page(make_shared_key(name), to_bytes("1")).map([](bool) {});
  };
  const Status status =
      context_.pool.run_single_flight({.name = name,
                                       .is_loaded = is_loaded,
                                       .load = load,
                                       .stall_timeout = context_.options.stall_timeout,
                                       .stop_token = stop_source_.get_token(),
                                       .on_wait = renew_deadline,
                                       .has_partial_results = true,
                                       .on_holder_progress = [&] { record_progress(); }});
  pack_deadline_ = TimePoint::min();
  report_failure("load the start pack", status);
}

void Fill::record_if_denied(const Status& status) {
  if (has_error(status, ErrorCode::access_denied))
    grants_.record_denial(record_->tenant, record_->reference.repository);
}

void Fill::report_failure(std::string_view action, const Status& status) {
  record_if_denied(status);
  if (status || stop_source_.get_token().stop_requested() ||
      !std::has_single_bit(++step_failure_count_)) {
    return;
  }
  spdlog::warn("cannot {} of {}: {:?}", action, record_->reference.to_string(),
               status.error().describe());
}

Result<std::vector<ImageLayer>> Fill::load_layers(PageFetcher* fetcher) {
  const std::stop_token stop_token = stop_source_.get_token();
  std::vector<std::size_t> absent_indexes;
  const auto is_loaded = [&]() -> Result<bool> {
    claimed_record_.keychain = find_current_source(context_.catalog, record_, 0).record->keychain;
    RACKPOOL_ASSIGN(
        indexes, find_absent_layers(context_, claimed_record_, /*is_for_start=*/true, stop_token));
    absent_indexes = std::move(indexes);
    return absent_indexes.empty();
  };
  std::optional<std::vector<ImageLayer>> layers;
  const auto load = [&](const std::function<void()>& report_progress) -> Status {
    const FetchControl control{[&] { report_progress(), record_progress(); }, stop_token};
    if (fetcher != nullptr) {
      report_failure("rebuild the layers",
                     rebuild_absent_layers(context_, claimed_record_, *fetcher, absent_indexes,
                                           rebuilt_layers_, control));
      end_phase("rebuilt layers");
      RACKPOOL_TRY(is_loaded());
    }
    RACKPOOL_ASSIGN(provided_layers, provide_layers(fetcher, absent_indexes, control));
    // The next start on any node then finds the verified tree too.
    std::ignore = open_tree(context_, claimed_record_, provided_layers, stop_token);
    layers = std::move(provided_layers);
    return {};
  };
  RACKPOOL_TRY(context_.pool.run_single_flight({.name = make_fill_lock_name(*record_),
                                                .is_loaded = is_loaded,
                                                .load = load,
                                                .stall_timeout = context_.options.stall_timeout,
                                                .stop_token = stop_token,
                                                .on_holder_progress = [&] { record_progress(); }}));
  if (layers) return std::move(*layers);
  return provide_layers(/*fetcher=*/nullptr, {}, {[&] { record_progress(); }, stop_token});
}

void Fill::reuse_layer(PageFetcher& fetcher, const registry::ContentDigest& blob_digest) {
  for (const auto& [layer_index, index_table] : fetcher.get_image().tables) {
    const ImageLayer& layer = claimed_record_.layers[layer_index];
    if (layer.blob.digest != blob_digest) continue;
    const auto opened = find_layer_table(context_, layer).value_or(std::nullopt);
    if (!opened) continue;
    DigestSet digests;
    for (const PageRecord& page : opened->table.shared.pages) digests.insert(page.digest);
    // Otherwise reads fetch their spans.
    std::ignore = fetcher.reuse_pages(digests);
  }
}

Result<std::vector<ImageLayer>> Fill::provide_layers(PageFetcher* fetcher,
                                                     std::span<const std::size_t> absent_indexes,
                                                     const FetchControl& control) {
  std::uint64_t fetched_bytes = 0;
  std::set<registry::ContentDigest> reused_blobs;
  const auto report_progress = [&](std::span<const LayerProgress> layers) {
    std::uint64_t total_bytes = 0;
    for (const LayerProgress& layer : layers) total_bytes += layer.fetched_bytes;
    if (std::exchange(fetched_bytes, total_bytes) != total_bytes) control.report_progress();
    const auto is_pending = [](const LayerProgress& layer) {
      return layer.state == LayerState::waiting || layer.state == LayerState::loading;
    };
    if (fetcher == nullptr || std::ranges::none_of(layers, is_pending)) return;
    for (const LayerProgress& layer : layers) {
      if (layer.state == LayerState::cached && reused_blobs.insert(layer.digest).second)
        reuse_layer(*fetcher, layer.digest);
    }
  };
  // After one failure, the other layers do not wait for the same one.
  std::atomic<bool> uses_index{fetcher != nullptr};
  const auto fetch_copy = [&](const ImageLayer& layer, const std::function<void()>& report_to_lock,
                              const std::stop_token& stop_token) -> LayerProvider::BlobCopy {
    if (!uses_index || !fetcher->get_image().tables.contains(layer.index)) return nullptr;
    const auto spool = std::make_shared<BlobSpool>(context_, layer.blob.size);
    const Status status = run_with_stall_timeout(
        context_.options.stall_timeout,
        {[&] { report_to_lock(), control.report_progress(); }, stop_token},
        [&](const FetchControl& own_control) {
          return fetcher->fetch_blob(layer.index, *spool, absent_indexes, own_control);
        });
    if (!stop_token.stop_requested()) report_failure("fetch the spans", status);
    if (!status) uses_index = false;
    if (!status || spool->has_failed()) return nullptr;
    return std::bind_front(&BlobSpool::stream_blob, spool);
  };
  Result<ProvidedLayers> provided;
  const auto attempt = [&](const registry::Keychain& keychain) {
    claimed_record_.keychain = keychain;
    LayerProvider provider(context_, claimed_record_, control.stop_token, /*is_for_start=*/true);
    if (is_image_suspect_) provider.treat_wrong_bytes_as_outage();
    provider.set_copy_fetcher(fetch_copy);
    provider.set_holder_progress_callback(control.report_progress);
    provided = provider.provide_layers(report_progress);
    return provided.map([](const ProvidedLayers&) {});
  };
  std::atomic<bool> needs_helper{false};
  RACKPOOL_TRY(find_current_source(context_.catalog, record_, 0)
                   .try_credentials(context_.client, needs_helper, attempt, control.stop_token));
  return provided.map([](const ProvidedLayers& value) { return value.layers; });
}

Status Fill::compare_layers(const std::vector<ImageLayer>& verified_layers) {
  ImageRecord verified_record = claimed_record_;
  verified_record.layers = verified_layers;
  std::string mismatch;
  for (const ImageLayer& layer : record_->layers) {
    if (!layer.is_unverified) continue;
    RACKPOOL_ASSIGN(opened,
                    open_pulled_layer(context_, verified_record, verified_layers[layer.index],
                                      stop_source_.get_token()));
    if (compute_provisional_id(*record_, opened.table) != layer.diff_id)
      mismatch = "layer " + layer.blob.digest.to_string() + " has other files than it states";
  }
  publish_latest_layers(context_, verified_record);
  std::unique_lock lock(mutex_);
  verified_layers_ = verified_layers;
  lock.unlock();
  if (mismatch.empty()) {
    verdict_ = Verdict::confirmed;
  } else {
    reject_index(mismatch);
  }
  return {};
}

void Fill::reject_index(const std::string& cause) {
  const Digest& index_digest = get_checked(record_->start_index_digest);
  const std::string message = concatenate("the start index ", index_digest.to_string(), " of ",
                                          record_->reference.to_string(), " is rejected: ", cause);
  spdlog::error("killing the containers of tenant {:?}, because {:?}", record_->tenant, message);
  std::ignore = insert_mark(context_, kRejectedMark, *record_);
  ++context_.rejected_index_count;
  const std::lock_guard lock(mutex_);
  status_ = make_error(ErrorCode::corrupt, message);
  verdict_ = Verdict::rejected;
}

Status Fill::resolve_records() {
  const Verdict verdict = verdict_;
  if (verdict == Verdict::pending) return {};
  std::unique_lock lock(mutex_);
  const auto layers = verified_layers_;
  lock.unlock();
  RACKPOOL_TRY(context_.catalog.resolve_provisional_chain(
      record_->tenant, get_chain_id(record_->layers), layers, verdict == Verdict::confirmed));
  if (!is_resolved_.exchange(true) && verdict == Verdict::confirmed)
    ++context_.confirmed_index_count;
  lock.lock();
  table_hold_.reset();
  lock.unlock();
  release_fetcher();
  return {};
}

bool Fill::is_pack_arriving() const {
  return std::chrono::steady_clock::now() < pack_deadline_.load();
}

void Fill::wait_for_pack(const std::stop_token& stop_token) const {
  const TimePoint start_time = std::chrono::steady_clock::now();
  while (is_pack_arriving() && !stop_token.stop_requested())
    sleep_until_poll(start_time, stop_token);
}

bool Fill::may_read_page(const PageSlice& slice) {
  if (const Verdict verdict = verdict_; verdict != Verdict::pending)
    return verdict == Verdict::confirmed;
  const auto fetcher = find_fetcher(slice);
  return fetcher && fetcher->get_receipts().check_supplied({slice.layer_index, slice.page_index});
}

Result<bool> Fill::read_page(const PageSlice& slice, TimePoint arrival_time,
                             const std::function<bool()>& is_needed) {
  const std::stop_token stop_token = context_.stop_source.get_token();
  const PageId page{slice.layer_index, slice.page_index};
  retry_with_new_access();
  PauseHistory pauses;
  pauses.skip_idle_period(clock_.get_time());
  for (const TimePoint start_time = std::chrono::steady_clock::now();;
       sleep_until_poll(start_time, stop_token)) {
    RACKPOOL_TRY(check_not_stopped(stop_token));
    RACKPOOL_TRY(check_not_rejected());
    if (verdict_ == Verdict::confirmed && is_resolved_) return false;
    if (is_needed && !is_needed())
      return make_error(ErrorCode::not_found, "the image has been removed");
    Status status;
    const PoolAttachment attachment(context_.pool);
    const auto fetcher = find_fetcher(slice);
    if (fetcher) {
      RACKPOOL_ASSIGN(is_read, fetcher->read_page(page, slice.offset, slice.output));
      if (is_read) return true;
      status = advance_fetch(fetcher, page);
    } else if (verdict_ == Verdict::confirmed) {
      RACKPOOL_ASSIGN(is_read, context_.pool.probe_page(make_content_key(slice.page.digest),
                                                        slice.offset, slice.output));
      if (is_read) return true;
    }

    const bool may_be_denied = (is_denial(status) || !fetcher) && attachment.is_uninterrupted();
    // A fetch can fail because of the index alone, and the fill then brings the page.
    const std::lock_guard lock(mutex_);
    if (may_be_denied && is_denial(status_)) {
      if (fetcher || had_pool_) return tl::unexpected(status_.error());
      // The next attempt may find the index in the pool.
      clear_failures();
    }
    const TimePoint now = clock_.get_time();
    pauses.record_poll(now);
    const TimePoint wait_start_time = std::max(arrival_time, progress_time_.load());
    if (read_timeout_.has_expired(wait_start_time, pauses.sum_pauses_since(wait_start_time), now)) {
      read_timeout_.record_expiry(now);
      RACKPOOL_TRY(status);
      return make_error(ErrorCode::io_error,
                        record_->reference.repository.to_string() + " does not respond");
    }
  }
}

Status Fill::advance_fetch(const std::shared_ptr<PageFetcher>& fetcher, PageId page) {
  PageReceipts& receipts = fetcher->get_receipts();
  const PageReceipts::Group* const group = receipts.find_span_group(page);
  if (group == nullptr || (!receipts.is_supplied(page) &&
                           receipts.find_pack_group(page) != nullptr && is_pack_arriving())) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  if (!fetcher_) return {};
  GroupFetch& fetch = fetches_[group];
  if (fetch.result.valid()) {
    if (fetch.result.wait_for(0s) != std::future_status::ready) return fetch.status;
    fetch.status = fetch.result.get();
    fetch.has_succeeded |= fetch.status.has_value();
    fetch.failure_count = fetch.status ? 0 : fetch.failure_count + 1;
    if (!fetch.status)
      fetch.retry_time = clock_.get_time() + get_retry_delay(fetch.failure_count, fetch.status);
    // The page may have arrived since the caller's lookup.
    return fetch.status;
  }
  if (clock_.get_time() < fetch.retry_time || running_fetch_count_ == kMaxMissFetchCount)
    return fetch.status;
  // A registry can repeat wrong or incomplete bytes for ever, so a retry extends no timeout.
  const auto report_progress = [this, is_retry = fetch.failure_count != 0] {
    if (!is_retry) record_progress();
  };
  const auto fetch_group = [=, this, is_repeated = fetch.has_succeeded] {
    Status status = catch_exceptions([&] {
      return fetcher->fetch_group(page, is_repeated, {report_progress, stop_source_.get_token()});
    });
    std::ignore = catch_exceptions([&] { record_if_denied(status); });
    const std::lock_guard end_lock(mutex_);
    --running_fetch_count_;
    return status;
  };
  // At the thread limit, the read tries again at its next poll.
  if (catch_exceptions([&] { fetch.result = std::async(std::launch::async, fetch_group); })) {
    ++running_fetch_count_;
    // The registry may accept this request.
    if (is_denial(fetch.status)) fetch.status = {};
  }
  return fetch.status;
}

}  // namespace rackpool::image
