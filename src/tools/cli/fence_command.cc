// rackpool fence.

#include <strings.h>

#include <algorithm>
#include <iostream>
#include <thread>

#include "core/base/errors.h"
#include "rackpool/pool.h"
#include "tools/cli/command.h"
#include "tools/rack/node_pins.h"

namespace rackpool::cli {
namespace {

Status release_node_pins(Inspector& inspector, const GlobalOptions& options) {
  RACKPOOL_ASSIGN(status, inspector.get_status());
  const auto entry = std::ranges::find(status.nodes, options.node_id, &NodeStatus::id);
  if (entry == status.nodes.end() || entry->pinned_bytes == 0) return {};
  return rack::release_node_pins({options.rack_directory}, options.node_id);
}

// The pool process ends the host's quarantines and pins, and a standby may have to start first.
Status wait_for_host_release(Inspector& inspector, const std::string& host_name) {
  const auto is_held = [&](const NodeStatus& node) {
    return ::strcasecmp(node.host.c_str(), host_name.c_str()) == 0 &&
           (!node.is_revoked || node.is_quarantined || node.pinned_bytes != 0);
  };
  for (const auto start_time = std::chrono::steady_clock::now();;) {
    RACKPOOL_ASSIGN(status, inspector.get_status());
    if (std::ranges::none_of(status.nodes, is_held)) return {};
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed > status.options.lease_duration * (status.server_host.empty() ? 1 : 3)) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  std::cout << "Host " << host_name << " is recorded as off. Its quarantines and pins end as soon "
            << "as a pool process serves the pool\n";
  return {};
}

class FenceCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("--host", host_name_, "End every quarantine, pin and claim of this host")
        ->type_name("NAME");
    parser.add_flag("--pool-process", is_pool_process_,
                    "The host is that of the pool process, which may then start on any host");
    parser.footer(
        "First power the host off, or unbind it from the device. If it can still write to the "
        "pool, this command lets it destroy other nodes' data.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if (int{options.has_explicit_node} + int{is_pool_process_} + int{!host_name_.empty()} != 1) {
      return make_error(ErrorCode::invalid_argument,
                        "fence needs --host, or else either --node or --pool-process");
    }
    RACKPOOL_ASSIGN(inspector, Inspector::open({.rack_directory = options.rack_directory}));
    if (!host_name_.empty()) {
      RACKPOOL_TRY(inspector.confirm_host_fence(host_name_));
      RACKPOOL_TRY(wait_for_host_release(inspector, host_name_));
      return 0;
    }
    RACKPOOL_TRY(
        inspector.confirm_fence(is_pool_process_ ? std::nullopt : std::optional(options.node_id)));
    if (!is_pool_process_) RACKPOOL_TRY(release_node_pins(inspector, options));
    return 0;
  }

 private:
  std::string host_name_;
  bool is_pool_process_ = false;
};

const CommandRegistration<FenceCommand> fence_registration(
    "fence", CommandGroup::rack, "Confirm that a failed host is cut off from a native pool");

}  // namespace
}  // namespace rackpool::cli
