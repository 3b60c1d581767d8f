#include "services/image/chain_state.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/image/pull/layer_source.h"
#include "services/image/store.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kPrefetchThreadCount = 8;
constexpr Duration kRepairRetryDelay = std::chrono::milliseconds(250);

// Fetches what the pool lacks of the layer's pages from `index` to `end_index`.
Status prefetch_pages(detail::ChainState& chain, const ImageLayer& layer,
                      std::span<const PageRecord> pages, std::uint32_t index,
                      std::uint32_t end_index, const std::stop_token& stop_token) {
  const auto list_tenants = [&] { return std::vector{chain.get_tenant()}; };
  Clock& clock = *chain.get_context().options.refetch_clock;
  std::vector<std::byte> page;
  while (index < end_index) {
    RACKPOOL_TRY(check_not_stopped(stop_token));
    const std::size_t count =
        std::min<std::size_t>(end_index - index, page_cache::kMaxPageBatchSize);
    RACKPOOL_ASSIGN(is_resident,
                    chain.get_context().pool.find_resident_pages(pages.subspan(index, count)));
    const std::size_t resident_count =
        std::find(is_resident.begin(), is_resident.end(), false) - is_resident.begin();
    index += resident_count;
    if (resident_count == count) continue;
    page.resize(pages[index].size);
    // This also fetches the following pages of the same span.
    RACKPOOL_TRY(chain.get_refetcher().read_page({.list_tenants = list_tenants,
                                                  .diff_id = layer.diff_id,
                                                  .page_index = index,
                                                  .expected = pages[index],
                                                  .output = page,
                                                  .arrival_time = clock.get_time(),
                                                  .stop_token = stop_token}));
    // A read also succeeds from the node's spill file or page buffer.
    RACKPOOL_TRY(chain.get_context().pool.insert_page(make_content_key(pages[index].digest), page));
    ++index;
  }
  return {};
}

}  // namespace

Status Chain::prefetch(const std::stop_token& stop_token) const {
  Context& context = state_->get_context();
  const CombinedStopSource stop_source(context.stop_source.get_token(), stop_token);
  if (is_provisional())
    return make_error(ErrorCode::invalid_argument, "a provisional chain cannot be prefetched");
  std::vector<OpenLayer> opened_layers;
  for (const ImageLayer& layer : state_->get_layers()) {
    RACKPOOL_ASSIGN(
        opened, open_pulled_layer(context, *state_->get_record(), layer, stop_source.get_token()));
    const auto pages = opened.table.shared.pages;
    RACKPOOL_TRY(run_in_parallel(kPrefetchThreadCount, kPrefetchThreadCount, [&](std::size_t part) {
      return prefetch_pages(*state_, layer, pages, pages.size() * part / kPrefetchThreadCount,
                            pages.size() * (part + 1) / kPrefetchThreadCount,
                            stop_source.get_token());
    }));
    opened_layers.push_back(opened);
  }
  // Counted last, because the pool may have evicted earlier pages for later ones.
  std::uint64_t absent_page_count = 0;
  std::uint64_t page_count = 0;
  for (const OpenLayer& opened : opened_layers) {
    RACKPOOL_ASSIGN(is_resident, context.pool.find_resident_pages(opened.table.shared.pages));
    absent_page_count += std::count(is_resident.begin(), is_resident.end(), false);
    page_count += is_resident.size();
  }
  if (absent_page_count == 0) return {};
  return make_error(ErrorCode::full,
                    concatenate("the pool has no space for ", absent_page_count, " of the image's ",
                                page_count, " pages; a read of those needs the registry"));
}

Status Chain::load_tables() const { return state_->load_tables(stop_token_); }

Chain Chain::bind_stop_token(std::stop_token stop_token) const {
  Chain copy = *this;
  copy.stop_token_ = std::move(stop_token);
  return copy;
}

void Chain::set_idle(bool is_idle) const { state_->set_idle(is_idle); }

namespace detail {

ChainState::ChainState(Context& context, Puller& puller, Refetcher& refetcher, RecordPointer record,
                       std::span<const ImageLayer> layers, std::shared_ptr<const FileTree> tree,
                       std::shared_ptr<Fill> fill)
    : context_(context),
      puller_(puller),
      refetcher_(refetcher),
      record_(std::move(record)),
      layers_(layers),
      chain_id_(image::get_chain_id(layers)),
      claimed_chain_id_(record_->is_provisional()
                            ? record_->list_claimed_layers().at(layers.size() - 1).chain_id
                            : chain_id_),
      fill_(std::move(fill)),
      tree_(std::move(tree)) {}

Status ChainState::load_tables(const std::stop_token& stop_token) {
  if (layers_.empty() || get_tree().layers.front().has_table()) return {};
  const CombinedStopSource stop_source(context_.stop_source.get_token(), stop_token);
  RACKPOOL_ASSIGN(tree, puller_.share_tree(*record_, layers_, stop_source.get_token(),
                                           /*needs_tables=*/true));
  if (!std::ranges::equal(tree->layers, tree_->layers, {}, &LayerTree::get_identity,
                          &LayerTree::get_identity)) {
    return make_error(ErrorCode::corrupt, concatenate("the tables of chain ", chain_id_.to_string(),
                                                      " do not match their descriptors"));
  }
  // Only the first of concurrent calls writes `loaded_tree_`.
  if (const FileTree* expected = tree_.get();
      current_tree_.compare_exchange_strong(expected, tree.get()))
    loaded_tree_ = std::move(tree);
  return {};
}

Status ChainState::wait_for_tables(TimePoint arrival_time) {
  while (true) {
    const Status status = load_tables({});
    if (status) return {};
    RACKPOOL_TRY(wait_for_retry(status.error(), arrival_time));
  }
}

Status ChainState::wait_for_retry(const Error& error, TimePoint arrival_time) {
  const std::stop_token stop_token = context_.stop_source.get_token();
  const TimePoint now = std::chrono::steady_clock::now();
  if (is_refusal(error) || stop_token.stop_requested() ||
      repair_timeout_.has_expired(arrival_time, {}, now)) {
    repair_timeout_.record_expiry(now);
    return tl::unexpected(error);
  }
  sleep_unless_stopped(kRepairRetryDelay, stop_token);
  return {};
}

bool ChainState::has_damaged_table() const {
  return std::ranges::any_of(get_tree().layers, [](const LayerTree& layer) {
    return layer.has_table() && layer.get_table()->is_damaged();
  });
}

Status ChainState::repair_tables(TimePoint arrival_time) {
  const std::stop_token stop_token = context_.stop_source.get_token();
  while (true) {
    std::unique_lock lock(repair_mutex_);
    if (!has_damaged_table()) return {};
    // The table store repairs the tables that this chain holds when they are opened again.
    const Result<FileTree> tree = open_tree(context_, *record_, layers_, stop_token);
    if (!has_damaged_table()) return {};
    lock.unlock();
    if (tree) return make_error(ErrorCode::corrupt, "a rebuilt table differs from the damaged one");
    RACKPOOL_TRY(wait_for_retry(tree.error(), arrival_time));
  }
}

}  // namespace detail
}  // namespace rackpool::image
