// Reading a chain's images, and storing its trace.
#include <algorithm>

#include "core/base/errors.h"
#include "core/page_cache/page_batch.h"
#include "services/image/chain_state.h"
#include "services/image/store.h"

namespace rackpool::image {
namespace {

// The pages of one read.
struct ReadPlan {
  std::vector<PageSlice> slices;
  // One for each slice.
  std::vector<Lookup> lookups;

  void add_lookups() {
    lookups.reserve(slices.size());
    for (const PageSlice& slice : slices)
      lookups.push_back({make_content_key(slice.page.digest), slice.output, slice.offset});
  }
};

Result<ReadPlan> plan_read(const FileTree& tree, const ImageRange& range) {
  ReadPlan plan;
  RACKPOOL_TRY(tree.plan_read(range, plan.slices));
  plan.add_lookups();
  return plan;
}

Result<ReadPlan> repair_and_plan_read(detail::ChainState& chain, const ImageRange& range,
                                      TimePoint arrival_time) {
  const FileTree& tree = chain.get_tree();
  if (tree.layers.at(range.layer_index).get_table()->is_damaged())
    RACKPOOL_TRY(chain.repair_tables(arrival_time));
  Result<ReadPlan> plan = plan_read(tree, range);
  // A hard link reads the table of a lower layer too. Each table fails at most once.
  for (std::size_t count = 0; !plan && count <= range.layer_index; ++count) {
    RACKPOOL_TRY(chain.repair_tables(arrival_time));
    plan = plan_read(tree, range);
  }
  return plan;
}

// Whether a start index names the page of `slice`, so that its digest proves no access.
bool is_page_unverified(const detail::ChainState& chain, const PageSlice& slice) {
  return chain.get_layers()[slice.layer_index].is_unverified;
}

// Serves the unverified pages of `plan` through the chain's fill, and removes them from `plan`.
Status read_unverified_pages(const detail::ChainState& chain, ReadPlan& plan,
                             TimePoint arrival_time, const std::function<bool()>& is_needed) {
  if (chain.get_fill() == nullptr) return {};
  ReadPlan rest;
  for (const PageSlice& slice : plan.slices) {
    if (is_page_unverified(chain, slice)) {
      RACKPOOL_ASSIGN(is_read, chain.get_fill()->read_page(slice, arrival_time, is_needed));
      if (is_read) continue;
    }
    rest.slices.push_back(slice);
  }
  plan = std::move(rest);
  plan.add_lookups();
  return {};
}

// Appends the slices of `range`. Returns false, without any, unless the chain's tenant may read
// them all from the pool.
bool plan_cached_read(const detail::ChainState& chain, const ImageRange& range,
                      std::vector<PageSlice>& slices) {
  const auto is_withheld = [&](const PageSlice& slice) {
    return chain.get_fill() != nullptr && is_page_unverified(chain, slice) &&
           !chain.get_fill()->may_read_page(slice);
  };
  const std::size_t first_index = slices.size();
  if (chain.get_tree().plan_read(range, slices) &&
      std::ranges::none_of(std::span(slices).subspan(first_index), is_withheld)) {
    return true;
  }
  slices.resize(first_index);
  return false;
}

Status look_up_batches(Session& session, std::span<Lookup> lookups) {
  while (!lookups.empty()) {
    const auto batch = lookups.first(std::min(lookups.size(), page_cache::kMaxLargeBatchSize));
    RACKPOOL_TRY(page_cache::look_up_large_batch(session, batch, page_cache::PageAccess::read));
    lookups = lookups.subspan(batch.size());
  }
  return {};
}

// Returns the names of the chain's trace, and of the latest trace in its repository.
std::array<std::string, 2> list_trace_names(const detail::ChainState& chain) {
  return {make_trace_name(chain.get_claimed_chain_id()),
          make_name("latest-trace", {chain.get_record()->reference.repository.to_string()})};
}

}  // namespace

const Digest& Chain::get_chain_id() const { return state_->get_chain_id(); }

const std::string& Chain::get_tenant() const { return state_->get_tenant(); }

std::vector<Digest> Chain::list_diff_ids() const {
  std::vector<Digest> diff_ids;
  for (const ImageLayer& layer : state_->get_layers()) diff_ids.push_back(layer.diff_id);
  return diff_ids;
}

bool Chain::is_provisional() const {
  return state_->get_claimed_chain_id() != state_->get_chain_id();
}

const Digest& Chain::get_claimed_chain_id() const { return state_->get_claimed_chain_id(); }

bool Chain::is_filling() const {
  return state_->get_fill() != nullptr &&
         state_->get_fill()->get_verdict() == Fill::Verdict::pending;
}

Status Chain::check_not_rejected() const {
  return state_->get_fill() == nullptr ? Status{} : state_->get_fill()->check_not_rejected();
}

void Chain::wait_for_start_pack(const std::stop_token& stop_token) const {
  if (state_->get_fill() != nullptr) state_->get_fill()->wait_for_pack(stop_token);
}

const FileTree& Chain::get_tree() const { return state_->get_tree(); }

Status Chain::read(const ImageRange& range, TimePoint arrival_time,
                   const std::function<bool()>& is_needed) const {
  Context& context = state_->get_context();
  RACKPOOL_TRY(state_->wait_for_tables(arrival_time));
  RACKPOOL_ASSIGN(plan, repair_and_plan_read(*state_, range, arrival_time));
  RACKPOOL_TRY(read_unverified_pages(*state_, plan, arrival_time, is_needed));
  RACKPOOL_TRY(context.pool.look_up_pages(plan.lookups, page_cache::PageAccess::read));
  for (std::size_t index = 0; index < plan.slices.size(); ++index) {
    if (is_page_hit(plan.lookups[index])) continue;
    const PageSlice& slice = plan.slices[index];
    // A provisional layer that gets here is confirmed, and so has the sources of the real one.
    const ImageLayer& layer = state_->get_layers()[slice.layer_index];
    const Digest diff_id = layer.claimed_diff_id.value_or(layer.diff_id);
    const auto list_tenants = [&] {
      if (is_needed && !is_needed()) return std::vector<std::string>();
      return list_layer_holders(context.catalog, diff_id, get_tenant());
    };
    RACKPOOL_TRY(
        state_->get_refetcher().read_page({.list_tenants = list_tenants,
                                           .diff_id = diff_id,
                                           .page_index = slice.page_index,
                                           .expected = slice.page,
                                           .offset = slice.offset,
                                           .output = slice.output,
                                           .arrival_time = arrival_time,
                                           .stop_token = context.stop_source.get_token()}));
  }
  return {};
}

bool Chain::read_cached(const ImageRange& range) const {
  CachedRead read{this, range};
  read_cached_batch({&read, 1});
  return read.is_complete;
}

void Chain::read_cached_batch(std::span<CachedRead> reads) {
  read_cached_pages(reads, look_up_batches);
}

void Chain::read_cached_misses(std::span<CachedRead> reads) {
  std::vector<Miss> misses;
  // For each of `misses`.
  std::vector<CachedRead*> miss_reads;
  for (CachedRead& read : reads) {
    detail::ChainState& chain = *read.chain->state_;
    Miss miss{&chain.get_tree(), &chain.get_read_ahead_policy(), read.range};
    if (!read.chain->is_filling()) miss.small_files = &chain.get_small_file_progress();
    read.is_complete = plan_cached_read(chain, read.range, miss.slices);
    if (miss.slices.empty()) continue;
    misses.push_back(std::move(miss));
    miss_reads.push_back(&read);
  }
  reads.front().chain->state_->get_context().miss_reader.answer_misses(misses);
  std::vector<CachedRead> remaining_reads;
  for (std::size_t index = 0; index < misses.size(); ++index) {
    if (!misses[index].is_answered) remaining_reads.push_back(*miss_reads[index]);
  }
  read_cached_batch(remaining_reads);
  for (std::size_t index = 0, next_index = 0; index < misses.size(); ++index) {
    if (!misses[index].is_answered) *miss_reads[index] = remaining_reads[next_index++];
  }
}

std::optional<std::size_t> Chain::read_cached_bulk(std::span<CachedRead> reads) {
  std::optional<std::size_t> byte_budget;
  read_cached_pages(reads, [&](Session& session, std::span<Lookup> lookups) {
    return page_cache::read_pages_in_bulk(session, lookups).map([&](std::size_t bytes) {
      byte_budget = bytes;
    });
  });
  return byte_budget;
}

void Chain::read_cached_pages(std::span<CachedRead> reads, const PageLookupFunction& look_up) {
  ReadPlan plan;
  // For each slice.
  std::vector<CachedRead*> slice_reads;
  for (CachedRead& read : reads) {
    read.is_complete = plan_cached_read(*read.chain->state_, read.range, plan.slices);
    slice_reads.resize(plan.slices.size(), &read);
  }
  // Metadata is served while the node is fenced too.
  if (plan.slices.empty()) return;
  plan.add_lookups();
  const Status status = reads.front().chain->state_->get_context().pool.run_once(
      [&](Session& session) { return look_up(session, plan.lookups); });
  for (std::size_t index = 0; index < slice_reads.size(); ++index) {
    slice_reads[index]->is_complete &= status && is_page_hit(plan.lookups[index]);
    slice_reads[index]->is_pool_unreachable = !status;
  }
}

StoredTrace Chain::load_trace() const {
  StoredTrace trace;
  const auto buffer = std::make_unique_for_overwrite<std::array<char, kMaxValueBytes>>();
  for (const std::string& name : list_trace_names(*state_)) {
    const auto read_page = [&](Session& session) {
      return page_cache::read_page(session, {state_->get_tenant(), name}, 0,
                                   std::as_writable_bytes(std::span(*buffer)))
          .map([&](std::size_t size) { trace.bytes.assign(buffer->data(), size); });
    };
    if (state_->get_context().pool.run_once(read_page)) break;
    trace.is_inherited = true;
  }
  return trace;
}

void Chain::record_replay(std::size_t range_count) const {
  state_->get_small_file_progress().record_replay(range_count);
}

Status Chain::store_trace(std::string_view bytes) const {
  for (const std::string& name : list_trace_names(*state_)) {
    RACKPOOL_TRY(
        state_->get_context().pool.replace_page({state_->get_tenant(), name}, to_bytes(bytes)));
  }
  return {};
}

}  // namespace rackpool::image
