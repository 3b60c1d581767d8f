#include "services/image/maintenance.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "core/base/parallel.h"
#include "core/base/waiting.h"

namespace rackpool::image {

Status Maintenance::start() {
  RACKPOOL_TRY(start_steps(pool_thread_, &Maintenance::run_pool_step));
  return start_steps(disk_thread_, &Maintenance::run_disk_step);
}

// The next step repeats whatever fails.
Status Maintenance::start_steps(std::jthread& thread, void (Maintenance::*run_step)()) {
  return start_thread(thread, [this, run_step, stop_token = context_.stop_source.get_token()] {
    PoolAccess::mark_background_thread();
    while (true) {
      sleep_unless_stopped(context_.options.protection_interval / kStepsPerInterval, stop_token);
      if (stop_token.stop_requested()) return;
      if (const Status status = catch_exceptions([&] { (this->*run_step)(); }); !status) {
        spdlog::warn("the maintenance of images failed: {}", status.error().describe());
      }
    }
  });
}

void Maintenance::run_pool_step() {
  const std::uint64_t pin_change_count = context_.pin_change_count;
  update_protector();
  // A fenced node does not wait for its rejoin here.
  if (context_.pool.run_once(&Session::check_attached)) {
    grants_.publish_denials();
    fills_.poll_rejections();
    if (protector_.run_step()) context_.applied_pin_change_count = pin_change_count;
    std::ignore = publisher_.publish_images();
  }
}

void Maintenance::run_disk_step() {
  fills_.maintain_fills();
  collector_.delete_unused_files();
  // The next use repeats it after an error.
  std::ignore = context_.catalog.write_uses();
  Status status = context_.catalog.sync_records();
  if (status) status = context_.catalog.purge_credentials();
  if (status && ++disk_step_count_ % kStepsPerInterval == 0)
    status = context_.catalog.checkpoint_if_idle();
  if (!status && std::has_single_bit(++sync_failure_count_))
    spdlog::warn("the records will be written again: {}", status.error().describe());
  refetcher_.close_idle_sources();
  // A load leaves freed memory in the arenas of many threads.
  const std::uint64_t count = context_.layer_load_count + context_.catalog.get_change_count();
  const bool has_freed_pages = context_.miss_reader.remove_expired_pages();
  if (std::exchange(trimmed_change_count_, count) != count || has_freed_pages) ::malloc_trim(0);
}

// An update takes time in proportion to all layers of the node and the rack, so a node with many
// chains collects the changes of several steps. A load protects its pages for a whole interval.
void Maintenance::update_protector() {
  constexpr std::size_t kChainsPerStep = 256;
  const std::size_t chain_count = protector_state_.second.size();
  if (++steps_since_update_ <
          std::min<std::size_t>(chain_count / kChainsPerStep, kStepsPerInterval / 2) &&
      context_.applied_pin_change_count == context_.pin_change_count)
    return;
  const std::uint64_t change_count = chains_.count_changes();
  const std::vector<ChainPointer> chains = chains_.list_chains();
  std::vector<bool> idle_flags(chains.size());
  std::transform(chains.begin(), chains.end(), idle_flags.begin(),
                 std::mem_fn(&detail::ChainState::is_idle));
  const std::pair state(change_count, std::move(idle_flags));
  const bool has_closed_chain =
      change_count - protector_state_.first != chains.size() - chain_count;
  const std::uint64_t event_count = context_.confirmed_index_count + context_.pin_change_count;
  const bool has_event = std::exchange(protector_event_count_, event_count) != event_count;
  if (std::exchange(protector_state_, state) == state && !has_event) return;
  protector_.set_chains(chains);
  // Until now, the protector could copy a closed chain's tables to the disk after their deletion.
  // As after a failed pull, no record uses them.
  if (has_closed_chain) collector_.report_failed_pull();
  steps_since_update_ = 0;
}

}  // namespace rackpool::image
