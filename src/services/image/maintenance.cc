#include "services/image/maintenance.h"

#include <malloc.h>

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/waiting.h"

namespace rackpool::image {
namespace {

using Clock = std::chrono::steady_clock;

}  // namespace

Maintenance::Maintenance(Context& context, Refetcher& refetcher)
    : context_(context),
      refetcher_(refetcher),
      reopen_deadline_(Clock::now() + context.options.retry_timeout),
      images_(context.pool, make_name("images", {}), context.options.protection_interval,
              /*uses_marker=*/true) {
  thread_ = std::jthread([this] { run_steps(context_.stop_source.get_token()); });
}

Maintenance::~Maintenance() { context_.stop_source.request_stop(); }

Maintenance::ChainPointer Maintenance::find_chain(std::string_view tenant,
                                                  const Digest& chain_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = chains_.find({std::string(tenant), chain_id});
  return found == chains_.end() ? nullptr : found->second.lock();
}

bool Maintenance::is_chain_open(std::string_view tenant, const Digest& chain_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = chains_.find({std::string(tenant), chain_id});
  return found != chains_.end() && !found->second.expired();
}

Maintenance::ChainPointer Maintenance::add_chain(const ChainPointer& chain) {
  const std::lock_guard lock(mutex_);
  auto& entry = chains_[{chain->get_tenant(), chain->get_chain_id()}];
  if (ChainPointer existing = entry.lock()) return existing;
  entry = chain;
  ++change_count_;
  return chain;
}

std::vector<Maintenance::ChainPointer> Maintenance::list_chains() {
  std::vector<ChainPointer> chains;
  const std::lock_guard lock(mutex_);
  change_count_ += std::erase_if(chains_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [key, entry] : chains_) {
    if (ChainPointer chain = entry.lock()) chains.push_back(std::move(chain));
  }
  return chains;
}

void Maintenance::update_protector() {
  const std::uint64_t change_count = change_count_;
  const std::vector<ChainPointer> chains = list_chains();
  std::vector<bool> idle_flags(chains.size());
  std::transform(chains.begin(), chains.end(), idle_flags.begin(),
                 std::mem_fn(&detail::ChainState::is_idle));
  const std::pair state(change_count, std::move(idle_flags));
  if (std::exchange(protector_state_, state) != state) protector_.set_chains(chains);
}

void Maintenance::run_steps(const std::stop_token& stop_token) {
  std::uint64_t load_count = 0;
  while (true) {
    sleep_unless_stopped(context_.options.protection_interval / kStepsPerInterval, stop_token);
    if (stop_token.stop_requested()) return;
    delete_unused_files();
    context_.catalog.sync_records();
    refetcher_.close_idle_sources();
    update_protector();
    // The next step repeats whatever fails. A fenced node does not wait for its rejoin here.
    if (context_.pool.run_once(&Session::check_attached)) {
      std::ignore = protector_.run_step();
      std::ignore = publish_images();
    }
    // A load leaves freed memory in the arenas of many threads.
    const std::uint64_t count = context_.layer_load_count + context_.catalog.get_change_count();
    if (std::exchange(load_count, count) != count) ::malloc_trim(0);
  }
}

Result<std::vector<ListedImage>> Maintenance::list_images(
    ListScope scope, std::vector<NodeId>* omitted_node_ids) const {
  std::vector<ListedImage> images;
  for (const RecordPointer& record : context_.catalog.list_records()) {
    if (record->is_removed) continue;
    images.push_back({record, context_.pool.get_node_id(),
                      is_chain_open(record->tenant, get_chain_id(record->layers))});
  }
  if (scope == ListScope::node) return images;
  // The caller can ask another node instead of waiting for a rejoin.
  RACKPOOL_TRY(context_.pool.run_once(&Session::check_attached));
  const auto add_image = [&](NodeId node_id, std::string_view entry) {
    if (auto image = decode_listed_image(node_id, entry)) images.push_back(std::move(*image));
  };
  // A node restores an evicted list in its next step.
  const Duration timeout = 2 * context_.options.protection_interval / kStepsPerInterval;
  RACKPOOL_ASSIGN(node_ids, images_.read_entries(add_image, timeout));
  if (omitted_node_ids != nullptr) *omitted_node_ids = std::move(node_ids);
  return images;
}

Status Maintenance::publish_images() {
  std::ignore = list_chains();
  const std::lock_guard lock(publish_mutex_);
  const std::uint64_t change_count = change_count_ + context_.catalog.get_change_count();
  if (std::exchange(published_change_count_, change_count) != change_count) {
    RACKPOOL_ASSIGN(images, list_images(ListScope::node));
    std::vector<std::string> entries(images.size());
    std::ranges::transform(images, entries.begin(), encode_listed_image);
    images_.set_entries(entries);
  }
  return images_.publish_entries();
}

void Maintenance::delete_unused_files() {
  const std::lock_guard lock(deletion_mutex_);
  const bool has_deleted = context_.catalog.delete_obsolete_records(
      std::bind_front(&Maintenance::is_chain_open, this),
      /*includes_inherited=*/Clock::now() >= reopen_deadline_);
  if (!has_unused_tables_.exchange(false) && !has_deleted) return;
  const auto list_used_names = [&] {
    std::set<std::string> names;
    for (const RecordPointer& record : context_.catalog.list_records()) {
      for (std::string& name : list_table_names(record->layers)) names.insert(std::move(name));
    }
    return names;
  };
  if (!context_.tables.delete_unused_tables(list_used_names)) has_unused_tables_ = true;
  ::malloc_trim(0);
}

}  // namespace rackpool::image
