#include "services/image/refetch/refetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/base/errors.h"
#include "core/base/parallel.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

// A waiting read looks for its page, and at its sources, at least this often.
constexpr Duration kPollInterval = 50ms;
constexpr std::size_t kMaxFetchesPerSource = 16;
// A fetch is slow if it makes no progress for kStallInterval, or takes that long plus
// kDurationPerMebibyte of its span.
constexpr Duration kStallInterval = 1s;
constexpr Duration kDurationPerMebibyte = 100ms;
// A source is asked again at once after its first failure. The delay then doubles.
constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 3s;

Duration get_retry_delay(std::uint64_t failure_count) {
  if (failure_count < 2) return {};
  return std::min(kFirstRetryDelay * (1 << std::min<std::uint64_t>(failure_count - 2, 16)),
                  kMaxRetryDelay);
}

// Wrong bytes may be an error page with status 200.
bool is_transient(const Error& error) {
  return error.code == ErrorCode::io_error || error.code == ErrorCode::unavailable ||
         error.code == ErrorCode::full || error.code == ErrorCode::corrupt;
}

}  // namespace

void Refetcher::Fetch::record_progress(TimePoint time) {
  // The estimate of another node's progress time can decrease.
  const Duration interval = time - progress_time.exchange(time);
  if (std::chrono::abs(interval) <= kStallInterval)
    transfer_duration = transfer_duration.load() + interval;
}

Refetcher::~Refetcher() {
  context_.stop_source.request_stop();
  threads_.clear();
}

Status Refetcher::read_page(const Request& request) {
  if (!is_range_inside(request.offset, request.output.size(), request.expected.size)) {
    return make_error(ErrorCode::corrupt, concatenate("a read exceeds page ", request.page_index));
  }
  // A fetch writes to `read.bytes` at any time, so that cannot be the caller's output.
  Read read{request, clock_.get_time()};
  std::unique_lock lock(mutex_);
  if (reads_.empty()) pauses_.skip_idle_period(clock_.get_time());
  const auto entry = reads_.emplace(request.expected.digest, &read);
  Result<bool> is_served = false;
  while (is_served == false && !read.bytes) {
    const std::uint64_t ended_count = ended_fetch_count_;
    lock.unlock();
    is_served = check_not_stopped(request.stop_token).and_then([&] {
      return catch_exceptions([&] { return advance_read(read); });
    });
    lock.lock();
    clock_.wait_until(fetch_ended_, lock, request.stop_token, clock_.get_time() + kPollInterval,
                      [&] { return is_served != false || ended_fetch_count_ != ended_count; });
    pauses_.record_poll(clock_.get_time());
  }
  reads_.erase(entry);
  if (!read.bytes) return is_served.map([](bool) {});
  std::ranges::copy(*read.bytes, request.output.begin());
  return {};
}

Result<bool> Refetcher::advance_read(Read& read) {
  const Request& request = read.request;
  Lookup lookup{make_content_key(request.expected.digest), request.output, request.offset};
  RACKPOOL_TRY(context_.pool.look_up_pages({&lookup, 1}, page_cache::PageAccess::probe));
  if (is_page_hit(lookup)) return true;
  read.is_absent_from_pool |= !has_error(lookup.result, ErrorCode::unavailable);

  FetchState best_state = FetchState::refused;
  Error best_error{ErrorCode::not_found, "the image has been removed"};
  std::shared_ptr<Source> best_source;
  // As many further sources are asked as have been late, so that thousands take only seconds.
  std::size_t late_count = 0;
  std::size_t on_time_count = 0;
  bool has_failure = false;
  for (const std::string& tenant : request.list_tenants()) {
    for (const LayerSource& origin :
         list_layer_sources(context_.catalog, tenant, request.diff_id)) {
      Result<Candidate> prepared = prepare_candidate(request, origin);
      if (!prepared && !best_source) best_error = prepared.error();
      if (!prepared) continue;
      Candidate& candidate = *prepared;
      candidate.is_fallback = late_count != 0;
      candidate.follows_failure = has_failure;
      if (candidate.fetcher &&
          candidate.fetcher->read_local_page(request.page_index, request.offset, request.output)) {
        return true;
      }
      Error error{ErrorCode::io_error, origin.get_name() + " does not respond"};
      const FetchState state = advance_candidate(read, candidate, error);
      if (state == FetchState::on_time && ++on_time_count >= late_count) return false;
      if (state == FetchState::failing || state == FetchState::slow) ++late_count;
      has_failure |= state == FetchState::failing;
      if (state >= best_state) {
        std::tie(best_state, best_error, best_source) = std::tie(state, error, candidate.source);
      }
    }
  }
  if (best_state >= FetchState::slow) return false;
  const std::lock_guard lock(mutex_);
  const TimePoint now = clock_.get_time();
  if (best_state == FetchState::refused ? must_wait_for_pool(read, now)
                                        : !has_read_expired(read, *best_source, now)) {
    return false;
  }
  if (best_state == FetchState::failing) best_source->timeout.record_expiry(now);
  if (!read.is_absent_from_pool) pool_timeout_.record_expiry(now);
  return tl::unexpected(best_error);
}

bool Refetcher::must_wait_for_pool(const Read& read, TimePoint now) {
  const TimePoint arrival_time = read.request.arrival_time;
  pauses_.record_poll(now);
  return !read.is_absent_from_pool &&
         !pool_timeout_.has_expired(arrival_time, pauses_.sum_pauses_since(arrival_time), now);
}

bool Refetcher::has_read_expired(const Read& read, const Source& source, TimePoint now) {
  if (must_wait_for_pool(read, now)) return false;
  const TimePoint arrival_time = read.request.arrival_time;
  // A wait behind reads that the source has served is no outage.
  const Duration queue_duration =
      std::max(std::min(source.delivery_time.load(), read.start_time), arrival_time) - arrival_time;
  return source.timeout.has_expired(arrival_time,
                                    queue_duration + read.timeout_extension +
                                        pauses_.sum_pauses_since(arrival_time + queue_duration),
                                    now);
}

Result<Refetcher::Candidate> Refetcher::prepare_candidate(const Request& request,
                                                          const LayerSource& origin) {
  Candidate candidate{origin};
  {
    const std::lock_guard lock(mutex_);
    auto& source = sources_[{origin.record->tenant, origin.get_name()}];
    auto& fetcher = fetchers_[make_layer_table_name(*origin.layer)];
    source.use_time = fetcher.use_time = clock_.get_time();
    if (!source.value) source.value = std::make_shared<Source>(context_.options.retry_timeout);
    candidate.source = source.value;
    candidate.fetcher = fetcher.value;
  }
  if (!candidate.fetcher) {
    // After an error, such as a full disk, `load_table` looks for the table again and has retries.
    const TablePointer file =
        context_.tables.find_table(make_layer_table_name(*origin.layer)).value_or(nullptr);
    if (!file || find_wrong_checksum(*origin.layer)) return candidate;
    const Result<TableCharge> charge = charge_table(origin.record->tenant, file->get_size());
    if (!charge) return candidate;
    const auto table = find_layer_table(context_, *origin.layer).value_or(std::nullopt);
    if (!table) return candidate;
    candidate.fetcher = add_fetcher(*origin.layer, *table, *charge);
  }
  const auto pages = candidate.fetcher->get_pages();
  if (request.page_index >= pages.size() ||
      pages[request.page_index].digest != request.expected.digest ||
      pages[request.page_index].size != request.expected.size) {
    return make_error(
        ErrorCode::corrupt,
        concatenate("the tree and the layer table disagree on page ", request.page_index));
  }
  candidate.span_index = candidate.fetcher->get_reader().find_span(request.page_index).value_or(0);
  return candidate;
}

Result<Refetcher::TableCharge> Refetcher::charge_table(const std::string& tenant,
                                                       std::uint64_t size) {
  auto charge = std::make_shared<MemoryBudget::Charge>(table_budget_, tenant);
  const std::lock_guard lock(mutex_);
  // The budget never refuses a small table, so it alone would not limit their total.
  while (sum_table_bytes() + size > max_table_bytes_ && close_unused_fetcher()) {
  }
  while (true) {
    // A table above the budget is admitted as its tenant's only large one.
    const Status status = charge->set_charge(std::min(size, max_table_bytes_));
    if (status || !close_unused_fetcher()) return status.map([&] { return charge; });
  }
}

std::uint64_t Refetcher::sum_table_bytes() const {
  std::uint64_t table_bytes = 0;
  for (const auto& [name, fetcher] : fetchers_)
    table_bytes += fetcher.value ? fetcher.value->get_table_bytes() : 0;
  return table_bytes;
}

std::uint64_t Refetcher::get_table_bytes() {
  const std::lock_guard lock(mutex_);
  return sum_table_bytes();
}

bool Refetcher::close_unused_fetcher() {
  // An ended thread holds its fetcher until it is joined.
  join_ended_threads();
  auto unused = std::views::values(fetchers_) | std::views::filter([](const auto& fetcher) {
                  return fetcher.value.use_count() == 1;
                });
  const auto oldest = std::ranges::min_element(unused, {}, &CacheEntry<SpanFetcher>::use_time);
  if (oldest == unused.end()) return false;
  (*oldest).value.reset();
  return true;
}

std::shared_ptr<SpanFetcher> Refetcher::add_fetcher(const ImageLayer& layer, OpenLayer table,
                                                    TableCharge table_charge) {
  // The deleter owns the charge.
  const std::shared_ptr<SpanFetcher> fetcher(
      new SpanFetcher(context_, page_buffer_, std::move(table)),
      [charge = std::move(table_charge)](const SpanFetcher* unused) { delete unused; });
  const std::lock_guard lock(mutex_);
  auto& entry = fetchers_[make_layer_table_name(layer)];
  if (!entry.value) entry = {fetcher, clock_.get_time()};
  return entry.value;
}

Refetcher::FetchState Refetcher::advance_candidate(Read& read, const Candidate& candidate,
                                                   Error& error) {
  const Request& request = read.request;
  const std::size_t credentials_hash = candidate.origin.hash_credentials();
  const std::lock_guard lock(mutex_);
  const TimePoint now = clock_.get_time();
  Source& source = *candidate.source;
  if (std::exchange(source.credentials_hash, credentials_hash) != credentials_hash) {
    source.failures.clear();
  }
  const bool is_fetching = source.fetches.contains(candidate.span_index);
  bool has_failed_since_arrival = false;
  for (const std::size_t span_index : {kWholeBlob, candidate.span_index}) {
    if (!source.failures.contains(span_index)) continue;
    const Failure& failure = source.failures[span_index];
    error = failure.error;
    has_failed_since_arrival |= failure.time >= request.arrival_time;
    // Only a transient failure is worth a second attempt for the same read.
    const bool is_final = failure.time >= request.arrival_time &&
                          (!is_transient(error) || has_read_expired(read, source, now));
    if (!is_fetching && (is_final || now < failure.time + get_retry_delay(failure.count))) {
      return is_transient(error) ? FetchState::failing : FetchState::refused;
    }
  }
  if (!is_fetching) {
    // While the source is failing, one fetch at a time finds out whether it has recovered.
    const bool is_failing = source.failures.contains(kWholeBlob);
    if (source.fetches.size() < (is_failing ? 1 : kMaxFetchesPerSource)) {
      start_fetch(candidate, request.page_index);
    }
  }
  if (source.fetches.empty()) return FetchState::failing;
  // A read for which there is no free fetch depends on the progress of another.
  const auto entry = source.fetches.find(candidate.span_index);
  const Fetch& fetch = (entry != source.fetches.end() ? entry : source.fetches.begin())->second;
  const Duration transfer_duration = std::min<Duration>(
      fetch.transfer_duration, fetch.progress_time.load() - request.arrival_time);
  TransferTime& transfer_time = read.transfer_times[&source];
  transfer_time.record_sample(
      {fetch.number, std::max(transfer_duration, Duration{}), fetch.delivered_bytes});
  // The sources transfer concurrently, so their times do not add up.
  read.timeout_extension = std::max(read.timeout_extension, transfer_time.get_total());
  const bool has_stalled = now - fetch.progress_time.load() > kStallInterval;
  source.is_degraded |= has_stalled || now > fetch.due_time;
  // Of many failing sources, one has always just begun its next attempt, which is no progress.
  if (has_stalled || (has_failed_since_arrival && !fetch.has_bytes)) return FetchState::failing;
  return source.is_degraded ? FetchState::slow : FetchState::on_time;
}

void Refetcher::start_fetch(const Candidate& candidate, std::uint32_t page_index) try {
  const ImageRecord& record = *candidate.origin.record;
  RequestAdmission::Ticket ticket =
      admission_.try_admit(record.reference.repository.registry,
                           candidate.origin.layer->blob.digest.to_hex(), record.tenant);
  if (!ticket) return;
  join_ended_threads();
  const std::uint64_t size =
      candidate.fetcher ? candidate.fetcher->get_reader().get_span_bytes(candidate.span_index)
                        : candidate.origin.layer->blob.size;
  Fetch& fetch = candidate.source->fetches[candidate.span_index];
  fetch.number = ++started_fetch_count_;
  fetch.due_time = clock_.get_time() + kStallInterval + (size >> 20) * kDurationPerMebibyte;
  fetch.progress_time = clock_.get_time();
  fetch.is_retry = !candidate.source->failures.empty();
  // No other repository waits for a failing source, and no other registry for a slow one. No read
  // waits twice for such a source.
  fetch.uses_registry_lock = !fetch.is_retry && !candidate.follows_failure;
  fetch.uses_blob_lock = !candidate.source->is_degraded && !candidate.is_fallback;
  fetch.ticket = std::move(ticket);
  threads_.push_back(std::async(std::launch::async, [this, candidate, page_index, &fetch] {
    if (candidate.fetcher) return fetch_span(candidate, page_index, fetch);
    finish_fetch(candidate, catch_exceptions([&] { return load_table(candidate, fetch); }));
  }));
} catch (const std::system_error&) {
  // The process is at its thread limit. The read tries again at its next poll.
  candidate.source->fetches.erase(candidate.span_index);
}

void Refetcher::fetch_span(const Candidate& candidate, std::uint32_t page_index, Fetch& fetch) {
  const LayerSource& origin = candidate.origin;
  const std::stop_token stop_token = context_.stop_source.get_token();
  const auto fetch_range = [&](registry::EndpointSelection* selection, registry::ByteRange range,
                               const registry::BlobSink& sink) {
    // An attempt with other credentials continues after the bytes that the sink has.
    const auto forward_bytes = [&](Bytes bytes) {
      fetch.delivered_bytes += bytes.size();
      fetch.record_bytes(clock_.get_time());
      range = {range.offset + bytes.size(), range.length - bytes.size()};
      return sink(bytes);
    };
    return origin.try_credentials(
        context_.client, candidate.source->needs_helper, [&](const registry::Keychain& keychain) {
          return context_.report_blob_status(
              *origin.record, *selection,
              context_.client.stream_blob_range(
                  origin.record->reference.repository, keychain, origin.layer->blob, range,
                  context_.count_registry_bytes(*origin.record, forward_bytes), stop_token,
                  /*retries_mirrors=*/false, selection));
        });
  };
  // During an outage, nodes take the load lock in turn, which must not count as progress.
  const auto record_progress = [&](Duration stall_duration) {
    if (!fetch.is_retry) fetch.record_progress(clock_.get_time() - stall_duration);
  };
  // A wait for another repository must not make this source late, or reads would use other
  // tenants'.
  const auto extend_due_time = [&](Duration wait_duration) {
    const std::lock_guard lock(mutex_);
    fetch.due_time += wait_duration;
    fetch.progress_time = clock_.get_time();
  };
  // Serving can last for as long as the image runs, so it does not count as a fetch.
  bool is_serving = false;
  const auto begin_serving = [&] {
    is_serving = true;
    finish_fetch(candidate, {});
  };
  const auto record_and_deliver = [&](const Digest& digest, Bytes page) {
    candidate.source->delivery_time = clock_.get_time();
    deliver_page(digest, page);
  };
  const auto fetch_page = [&](registry::EndpointSelection& selection) {
    const Status result = candidate.fetcher->fetch_page(
        {.source_name = origin.get_name(),
         .blob_name = origin.layer->blob.digest.to_string(),
         .registry = fetch.uses_registry_lock ? origin.record->reference.repository.registry : "",
         .uses_blob_lock = fetch.uses_blob_lock,
         .tenant = origin.record->tenant,
         .fetch_range = std::bind_front(fetch_range, &selection),
         .page_index = page_index,
         .on_page = record_and_deliver,
         .on_wait = record_progress,
         .on_holder_progress = [&] { fetch.record_bytes(clock_.get_time()); },
         .on_shared_lock_wait = extend_due_time,
         .on_serve = begin_serving,
         .stop_token = stop_token});
    // Once serving has begun, `fetch` no longer exists, so the call must not be repeated.
    return is_serving ? Status{} : result;
  };
  Status status =
      catch_exceptions([&] { return registry::run_with_endpoint_fallback(fetch_page); });
  if (has_error(status, ErrorCode::corrupt) && suspect_table(candidate))
    status.error().code = ErrorCode::unavailable;
  if (!is_serving) finish_fetch(candidate, status);
}

bool Refetcher::suspect_table(const Candidate& candidate) {
  const std::string& name = candidate.origin.layer->table_name;
  if (name.empty()) return false;
  const std::lock_guard lock(mutex_);
  const SuspectTable& table =
      suspect_tables_.try_emplace(name, candidate.fetcher->get_table_checksum()).first->second;
  std::shared_ptr<SpanFetcher>& fetcher = fetchers_[name].value;
  if (!table.is_replaced) fetcher.reset();
  return fetcher != candidate.fetcher;
}

std::optional<std::uint64_t> Refetcher::find_wrong_checksum(const ImageLayer& layer) {
  const std::lock_guard lock(mutex_);
  const auto entry = suspect_tables_.find(layer.table_name);
  if (entry == suspect_tables_.end() || entry->second.is_replaced) return std::nullopt;
  return entry->second.checksum;
}

Status Refetcher::load_table(const Candidate& candidate, Fetch& fetch) {
  const LayerSource& origin = candidate.origin;
  // The size of a table on the disk is known before it is read.
  const TablePointer file = context_.tables.find_on_disk(make_layer_table_name(*origin.layer));
  Result<TableCharge> charge = charge_table(origin.record->tenant, file ? file->get_size() : 0);
  RACKPOOL_TRY(charge);
  const std::optional<std::uint64_t> wrong_checksum = find_wrong_checksum(*origin.layer);
  const auto keep_table = [&](const OpenLayer& table) -> Status {
    if (!file) charge = charge_table(origin.record->tenant, table.bytes.size);
    RACKPOOL_TRY(charge);
    if (wrong_checksum) {
      const std::lock_guard lock(mutex_);
      suspect_tables_[origin.layer->table_name].is_replaced = true;
      fetchers_[origin.layer->table_name].value.reset();
    }
    std::ignore = add_fetcher(*origin.layer, table, *charge);
    return {};
  };
  return origin.try_credentials(
      context_.client, candidate.source->needs_helper, [&](const registry::Keychain& keychain) {
        ImageRecord record = *origin.record;
        record.keychain = keychain;
        return LayerProvider(context_, record, {}, /*is_for_start=*/false,
                             /*retries_mirrors=*/false)
            .open_layer(
                *origin.layer, [&] { fetch.record_bytes(clock_.get_time()); },
                /*may_use_memory=*/true, wrong_checksum)
            .and_then(keep_table);
      });
}

void Refetcher::deliver_page(const Digest& digest, Bytes page) {
  const std::lock_guard lock(mutex_);
  for (auto [entry, end] = reads_.equal_range(digest); entry != end; ++entry) {
    const Request& request = entry->second->request;
    if (page.size() != request.expected.size) continue;
    const Bytes bytes = page.subspan(request.offset, request.output.size());
    entry->second->bytes.emplace(bytes.begin(), bytes.end());
  }
}

void Refetcher::finish_fetch(const Candidate& candidate, const Status& status) {
  const std::lock_guard lock(mutex_);
  Source& source = *candidate.source;
  source.is_degraded = !status || clock_.get_time() > source.fetches[candidate.span_index].due_time;
  source.fetches.erase(candidate.span_index);
  if (status) {
    source.failures.erase(kWholeBlob);
    source.failures.erase(candidate.span_index);
  } else {
    Failure& failure =
        source.failures[has_error(status, ErrorCode::corrupt) ? candidate.span_index : kWholeBlob];
    failure = {status.error(), clock_.get_time(), failure.count + 1};
    if (std::has_single_bit(++source.total_failure_count) &&
        !context_.stop_source.stop_requested()) {
      spdlog::warn("refetch from {} for tenant {:?} failed ({} failures so far): {:?}",
                   candidate.origin.get_name(), candidate.origin.record->tenant,
                   source.total_failure_count, status.error().describe());
    }
  }
  ++ended_fetch_count_;
  fetch_ended_.notify_all();
}

void Refetcher::close_idle_sources() {
  const auto is_idle = [now = clock_.get_time()](const auto& entry) {
    return entry.second.value.use_count() <= 1 && now - entry.second.use_time > kSpillTimeout;
  };
  const std::lock_guard lock(mutex_);
  join_ended_threads();
  std::erase_if(sources_, is_idle);
  std::erase_if(fetchers_, is_idle);
  std::erase_if(suspect_tables_,
                [&](const auto& entry) { return !fetchers_.contains(entry.first); });
  if (fetchers_.empty()) page_buffer_.erase_pages();
}

void Refetcher::join_ended_threads() {
  std::erase_if(threads_, [](const auto& thread) {
    return thread.wait_for(0s) == std::future_status::ready;
  });
}

}  // namespace rackpool::image
