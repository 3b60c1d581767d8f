#include "services/image/fill/fill_table.h"

#include "core/base/checked_optional.h"
#include "core/base/parallel.h"
#include "services/image/fill/provisional_layer.h"
#include "services/image/fill/rebuilt_layer.h"

namespace rackpool::image {
namespace {

// Fewer bytes of layers arrive sooner than an index does.
constexpr std::uint64_t kMinIndexedBytes = 1 << 20;
// Each has up to 100 threads. A tenant's further starts load their layers first.
constexpr std::size_t kMaxTenantFillCount = 16;
constexpr std::size_t kMaxExcludedIndexCount = 4096;

// Returns those of `absent_indexes` for which an index is worth its round trips.
std::vector<std::size_t> select_indexed_layers(const ImageRecord& record,
                                               std::vector<std::size_t> absent_indexes) {
  std::map<registry::ContentDigest, std::size_t> blob_counts;
  for (const ImageLayer& layer : record.layers) ++blob_counts[layer.blob.digest];
  std::erase_if(absent_indexes, [&](std::size_t index) {
    const registry::Descriptor& blob = record.layers[index].blob;
    return blob.has_other_location() || blob_counts[blob.digest] > 1;
  });
  std::uint64_t blob_bytes = 0;
  for (const std::size_t index : absent_indexes) blob_bytes += record.layers[index].blob.size;
  if (blob_bytes < kMinIndexedBytes) absent_indexes.clear();
  return absent_indexes;
}

}  // namespace

FillTable::~FillTable() {
  context_.stop_source.request_stop();
  entries_.clear();
}

Result<std::shared_ptr<const void>> FillTable::plan_layers(ImageRecord& record, bool is_for_start,
                                                           bool may_be_provisional,
                                                           IndexDownloads& downloads,
                                                           const std::stop_token& stop_token) {
  if (!context_.options.signer_keys.has_key_for(record.reference.repository)) return nullptr;
  std::vector<std::string> rebuilt_names;
  rebuilt_names.reserve(record.layers.size());
  for (const ImageLayer& layer : record.layers)
    rebuilt_names.push_back(make_rebuilt_table_name(record, layer));
  auto result = std::make_shared<std::pair<std::shared_ptr<const void>, Plan>>(
      context_.tables.hold_tables(rebuilt_names, record.tenant), Plan());

  RACKPOOL_ASSIGN(absent_indexes, find_absent_layers(context_, record, is_for_start, stop_token));
  const std::vector<std::size_t> indexes = select_indexed_layers(record, absent_indexes);
  if (indexes.empty()) return result;
  if (!may_be_provisional) {
    RACKPOOL_TRY(rebuild_layers(record, is_for_start, downloads, stop_token));
    return result;
  }
  const std::string key =
      make_name("start", {record.tenant, record.reference.repository.to_string(),
                          record.manifest_digest.to_hex(), record.keychain.serialize()});
  RACKPOOL_ASSIGN(plan, start_calls_.run_call(key, {stop_token}, [&] {
    return plan_start(record, indexes, downloads, stop_token);
  }));
  if (!plan.fill) return result;
  const ImageRecord& planned = *plan.fill->get_record();
  record.start_index_digest = planned.start_index_digest;
  record.start_index_statement = planned.start_index_statement;
  record.start_index_signature = planned.start_index_signature;
  for (const ImageLayer& layer : planned.layers) {
    if (layer.is_unverified) record.layers[layer.index] = layer;
  }
  compute_chain_ids(record.layers);
  result->second = std::move(plan);
  return result;
}

FillTable::Plan FillTable::find_running_fill(const ImageRecord& record) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    const ImageRecord& other = *entry.fill->get_record();
    if (other.tenant == record.tenant && other.manifest_digest == record.manifest_digest &&
        other.reference.repository == record.reference.repository &&
        entry.fill->get_verdict() == Fill::Verdict::pending &&
        has_trusted_index(other, context_.options.signer_keys)) {
      return {entry.fill, context_.catalog.get_leases().acquire_guard({key.first, key.second})};
    }
  }
  return {};
}

Result<FillTable::Plan> FillTable::plan_start(const ImageRecord& record,
                                              std::span<const std::size_t> layer_indexes,
                                              IndexDownloads& downloads,
                                              const std::stop_token& stop_token) {
  if (Plan plan = find_running_fill(record); plan.fill) return plan;
  const auto is_running_for_tenant = [&](const auto& entry) {
    return entry.first.first == record.tenant &&
           entry.second.fill->get_verdict() == Fill::Verdict::pending;
  };
  if (const std::lock_guard lock(mutex_); std::ranges::count_if(entries_, is_running_for_tenant) >=
                                          std::ptrdiff_t{kMaxTenantFillCount}) {
    return Plan();
  }
  const auto image = open_index(record, layer_indexes, stop_token);
  if (!image) return Plan();
  downloads.fetched_bytes += image->fetched_bytes;

  const auto planned = std::make_shared<ImageRecord>(record);
  planned->start_index_digest = image->index.statement.digest;
  planned->start_index_statement = encode_statement(image->index.statement);
  planned->start_index_signature = image->index.statement.signature;
  for (const auto& [layer_index, table] : image->tables) {
    const auto layer = make_provisional_layer(*planned, record.layers[layer_index], table.table);
    if (!layer) {
      report_ignored_index(context_, record, layer.error().describe());
      return Plan();
    }
    planned->layers[layer_index] = *layer;
  }
  compute_chain_ids(planned->layers);
  Plan plan{.chain_guard =
                context_.catalog.guard_chain(record.tenant, get_chain_id(planned->layers))};
  // It holds the tables.
  auto fill =
      std::make_shared<Fill>(context_, grants_, page_buffer_, memory_budget_, planned, image);
  for (const auto& [layer_index, table] : image->tables) {
    RACKPOOL_TRY(context_.tables.create_table(
        make_layer_table_name(planned->layers[layer_index]),
        [bytes = table.bytes.get_bytes()](int file) { return write_at_offset(file, 0, bytes); }));
  }
  plan.fill = add_fill(std::move(fill));
  // The tenant's own trace, if it has one, is of a later start.
  if (!image->index.trace.empty()) {
    const std::string name = make_trace_name(record.get_claimed_chain_id());
    RACKPOOL_TRY(context_.pool.insert_page({record.tenant, name}, to_bytes(image->index.trace)));
  }
  return plan;
}

// The lock also makes the pull wait for a fill of the image, instead of downloading it again.
Status FillTable::rebuild_layers(ImageRecord& record, bool is_for_start, IndexDownloads& downloads,
                                 const std::stop_token& stop_token) {
  std::vector<std::size_t> indexes;
  const auto is_loaded = [&]() -> Result<bool> {
    RACKPOOL_ASSIGN(absent_indexes, find_absent_layers(context_, record, is_for_start, stop_token));
    indexes = select_indexed_layers(record, absent_indexes);
    return indexes.empty();
  };
  const auto load = [&](const std::function<void()>& report_progress) -> Status {
    const DigestSet earlier_pages = list_earlier_pages(context_, record);
    const auto image = earlier_pages.empty() ? nullptr : open_index(record, indexes, stop_token);
    if (!image) return {};
    PageFetcher fetcher(context_, page_buffer_, std::make_shared<ImageRecord>(record), image);
    const auto rebuildable_indexes =
        fetcher.reuse_pages(earlier_pages).value_or(std::set<std::size_t>());
    const Status status = rebuild_absent_layers(context_, record, fetcher, indexes,
                                                rebuildable_indexes, {report_progress, stop_token});
    downloads.fetched_bytes += image->fetched_bytes + fetcher.get_fetched_bytes();
    RACKPOOL_TRY(check_not_stopped(stop_token));
    if (!status) report_ignored_index(context_, record, status.error().describe());
    RACKPOOL_TRY(is_loaded());
    for (const std::size_t index : rebuildable_indexes) {
      if (record.layers[index].is_from_start_index())
        downloads.rebuilt_blobs.insert(record.layers[index].blob.digest);
    }
    return {};
  };
  return context_.pool.run_single_flight({.name = make_fill_lock_name(record),
                                          .is_loaded = is_loaded,
                                          .load = load,
                                          .stall_timeout = context_.options.stall_timeout,
                                          .stop_token = stop_token});
}

std::shared_ptr<const IndexedImage> FillTable::open_index(
    const ImageRecord& record, std::span<const std::size_t> layer_indexes,
    const std::stop_token& stop_token) {
  const auto is_excluded = [&](const Digest& digest) {
    if (is_index_rejected(context_, record, digest)) return true;
    const std::lock_guard lock(mutex_);
    return std::ranges::count(excluded_indexes_, digest) != 0;
  };
  return open_indexed_image(context_,
                            {record, layer_indexes, memory_budget_, is_excluded, stop_token});
}

void FillTable::exclude_index(const ImageRecord& record) {
  const std::lock_guard lock(mutex_);
  add_excluded_index(record);
}

void FillTable::add_excluded_index(const ImageRecord& record) {
  const Digest& digest = get_checked(record.start_index_digest);
  if (std::ranges::count(excluded_indexes_, digest) == 0) excluded_indexes_.push_back(digest);
  if (excluded_indexes_.size() > kMaxExcludedIndexCount) excluded_indexes_.pop_front();
}

void FillTable::retry_repository_fills(const ImageRecord& record) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    if (key.first == record.tenant &&
        entry.fill->get_record()->reference.repository == record.reference.repository) {
      entry.fill->retry_now();
    }
  }
}

Status FillTable::finish_pull(const ImageRecord& record) {
  retry_repository_fills(record);
  if (!record.is_provisional()) {
    if (context_.options.signer_keys.has_key_for(record.reference.repository))
      publish_latest_layers(context_, record);
    return {};
  }
  const auto fill = obtain_fill(std::make_shared<ImageRecord>(record));
  RACKPOOL_TRY(fill->resolve_records());
  return fill->check_not_rejected();
}

std::shared_ptr<Fill> FillTable::obtain_fill(const RecordPointer& record) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find({record->tenant, get_chain_id(record->layers)});
  if (entry != entries_.end()) return entry->second.fill;
  lock.unlock();
  return add_fill(
      std::make_shared<Fill>(context_, grants_, page_buffer_, memory_budget_, record, nullptr));
}

std::shared_ptr<Fill> FillTable::add_fill(std::shared_ptr<Fill> fill) {
  const ImageRecord& record = *fill->get_record();
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[{record.tenant, get_chain_id(record.layers)}];
  if (!entry.fill) entry.fill = std::move(fill);
  start_fill_thread(entry);
  return entry.fill;
}

void FillTable::start_fill_thread(Entry& entry) {
  if (entry.thread.valid()) return;
  std::ignore = catch_exceptions(
      [&] { entry.thread = std::async(std::launch::async, &Fill::run_fill, entry.fill); });
}

void FillTable::maintain_fills() {
  for (const RecordPointer& record : context_.catalog.list_unverified_records())
    std::ignore = obtain_fill(record)->resolve_records();
  // Their destructors wait for the threads, without the mutex.
  std::vector<Entry> ended_entries;
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](auto& element) {
    const auto& [tenant, chain_id] = element.first;
    Entry& entry = entries_.at(element.first);
    if (entry.fill->get_verdict() == Fill::Verdict::rejected)
      add_excluded_index(*entry.fill->get_record());
    // A pull adds its record before it releases its guard.
    if (context_.catalog.get_leases().has_chain_lease(tenant, chain_id) ||
        context_.catalog.find_record(tenant, chain_id)) {
      start_fill_thread(entry);
      return false;
    }
    entry.fill->request_stop();
    ended_entries.push_back(std::move(entry));
    return true;
  });
  if (entries_.empty()) page_buffer_.erase_pages();
}

void FillTable::poll_rejections() {
  std::vector<std::shared_ptr<Fill>> fills;
  std::unique_lock lock(mutex_);
  fills.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) fills.push_back(entry.fill);
  lock.unlock();
  for (const auto& fill : fills) fill->poll_rejection();
}

FillTable::Totals FillTable::sum_fills() const {
  Totals totals;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    if (entry.fill->get_verdict() != Fill::Verdict::pending) continue;
    ++totals.running_count;
    totals.missing_bytes += entry.fill->get_missing_bytes();
  }
  return totals;
}

}  // namespace rackpool::image
