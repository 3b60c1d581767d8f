#include "image/maintenance.h"

#include <malloc.h>

#include <algorithm>

#include "base/errors.h"
#include "base/waiting.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

// Lets a container start before the work for its chain competes with it.
constexpr Duration kRoundDelay = 300ms;
constexpr Duration kReopenTimeout = 1h;

}  // namespace

Maintenance::Maintenance(Context& context)
    : context_(context), reopen_deadline_(std::chrono::steady_clock::now() + kReopenTimeout) {
  for (const RecordPointer& record : context.catalog.list_records()) {
    if (record->is_removed) inherited_sequences_.insert(record->sequence);
  }
  chain_due_time_ = std::chrono::steady_clock::now() + context.options.protection_interval;
  thread_ = std::jthread([this] { run_rounds(context_.stop_source.get_token()); });
}

Maintenance::~Maintenance() { context_.stop_source.request_stop(); }

Maintenance::ChainPointer Maintenance::find_chain(std::string_view tenant,
                                                  const Digest& chain_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = chains_.find({std::string(tenant), chain_id});
  return found == chains_.end() ? nullptr : found->second.lock();
}

Maintenance::ChainPointer Maintenance::add_chain(const ChainPointer& chain) {
  request_round();
  const std::lock_guard lock(mutex_);
  chain_due_time_ = {};
  auto& entry = chains_[{chain->get_tenant(), chain->get_chain_id()}];
  if (ChainPointer existing = entry.lock()) return existing;
  entry = chain;
  return chain;
}

std::vector<Maintenance::ChainPointer> Maintenance::list_chains() const {
  std::vector<ChainPointer> chains;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : chains_) {
    if (ChainPointer chain = entry.lock()) chains.push_back(std::move(chain));
  }
  return chains;
}

bool Maintenance::has_open_chain(const ImageRecord& record) const {
  return std::ranges::any_of(list_chains(), [&](const ChainPointer& chain) {
    return chain->get_tenant() == record.tenant && record.find_chain(chain->get_chain_id());
  });
}

void Maintenance::cache_tree(const std::string& name, const OpenTree& tree) {
  const std::lock_guard lock(mutex_);
  cached_trees_.insert_or_assign(name, tree);
}

std::optional<OpenTree> Maintenance::find_cached_tree(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = cached_trees_.find(name);
  return found == cached_trees_.end() ? std::nullopt : std::optional(found->second);
}

void Maintenance::request_round() {
  const std::lock_guard lock(mutex_);
  is_round_requested_ = true;
  round_requested_.notify_one();
}

void Maintenance::run_rounds(const std::stop_token& stop_token) {
  const Duration interval = context_.options.protection_interval;
  while (true) {
    bool is_requested = false;
    {
      std::unique_lock lock(mutex_);
      const auto due_time = chain_due_time_;
      is_requested = round_requested_.wait_until(lock, stop_token, due_time,
                                                 [&] { return is_round_requested_; });
    }
    if (is_requested) sleep_unless_stopped(std::min(kRoundDelay, interval), stop_token);
    if (stop_token.stop_requested()) return;
    bool are_chains_due = false;
    {
      const std::lock_guard lock(mutex_);
      const auto now = std::chrono::steady_clock::now();
      are_chains_due = now >= chain_due_time_;
      if (are_chains_due) chain_due_time_ = now + interval;
      is_round_requested_ = false;
      cached_trees_.clear();
      std::erase_if(chains_, [](const auto& entry) { return entry.second.expired(); });
    }
    if (are_chains_due) maintain_chains(list_chains());
    context_.catalog.sync_records();
    delete_unused_files();
    // A load or a merge leaves freed memory in the arenas of many threads.
    ::malloc_trim(0);
  }
}

void Maintenance::maintain_chains(const std::vector<ChainPointer>& chains) {
  // Every step is an optimisation that the next round repeats, so errors are ignored.
  for (const ChainPointer& chain : chains) {
    static_cast<void>(copy_layer_tables(*chain));
    chain->close_idle_refetchers();
  }
  static_cast<void>(protector_.protect_chains(chains));
}

Status Maintenance::copy_layer_tables(const detail::ChainState& chain) {
  const std::shared_lock deletion_lock(context_.deletion_mutex);
  const RecordPointer record =
      context_.catalog.find_record(chain.get_tenant(), chain.get_chain_id());
  if (!record) return {};
  const auto layers = *record->find_chain(chain.get_chain_id());
  for (const ImageLayer& layer : layers) {
    const std::string name = make_layer_table_name(layer);
    if (!context_.tables.is_on_disk(name)) RACKPOOL_TRY(context_.tables.find_table(name));
  }
  return {};
}

void Maintenance::delete_unused_files() {
  const std::unique_lock deletion_lock(context_.deletion_mutex, std::try_to_lock);
  if (!deletion_lock) return;
  context_.catalog.delete_removed_records([&](const ImageRecord& record) {
    if (has_open_chain(record)) {
      inherited_sequences_.erase(record.sequence);
      return true;
    }
    return inherited_sequences_.contains(record.sequence) &&
           std::chrono::steady_clock::now() < reopen_deadline_;
  });
  std::set<std::string> used_names;
  for (const RecordPointer& record : context_.catalog.list_records()) {
    const std::span layers(record->layers);
    for (std::size_t count = 0; count <= layers.size(); ++count) {
      used_names.insert(make_tree_table_name(layers.first(count)));
    }
    for (const ImageLayer& layer : layers) used_names.insert(make_layer_table_name(layer));
  }
  context_.tables.remove_unused_files(
      [&](const std::string& name) { return used_names.contains(name); });
  const std::lock_guard lock(mutex_);
  std::erase_if(cached_trees_,
                [&](const auto& entry) { return !used_names.contains(entry.first); });
}

}  // namespace rackpool::image
