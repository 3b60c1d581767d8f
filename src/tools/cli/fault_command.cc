// rackpool fault.

#include <csignal>

#include "core/base/runtime.h"
#include "core/node/access.h"
#include "services/daemon/client.h"
#include "tools/cli/settings_options.h"
#include "tools/rack/device_launcher.h"
#include "tools/rack/launcher.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/systemd_unit.h"
#include "tools/rack/teardown.h"

namespace rackpool::cli {
namespace {

std::optional<LinkFault> find_link_fault(std::string_view kind) {
  if (kind == "stall") return LinkFault::stall;
  if (kind == "cut") return LinkFault::cut;
  if (kind == "heal") return LinkFault::heal;
  if (kind == "delay") return LinkFault::delay;
  return std::nullopt;
}

class FaultCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("KIND", kind_, "See below")
        ->required()
        ->check(CLI::IsMember({"kill", "restart", "pause", "resume", "stall", "cut", "heal",
                               "delay", "scribble", "erase"}))
        ->option_text("REQUIRED");
    delay_option_ = add_duration_option(parser, "--by", delay_, "delay: added to each round trip");
    add_number_option(parser, "--seed", seed_, "scribble: the random seed");
    add_number_option(parser, "--count", store_count_,
                      "scribble: the number of stores (default: 64)");
    CLI::Option* all = parser.add_flag("--all", targets_all_nodes_, "Apply it to every node");
    CLI::Option* pool =
        parser.add_flag("--pool", targets_pool_, "Apply it to the pool process, or to all devices")
            ->excludes(all);
    device_option_ = add_number_option(parser, "--device", device_id_, "Apply it to one device")
                         ->excludes(all, pool);
    direction_option_ =
        parser
            .add_option("--direction", direction_, "cut of a device: what is lost (default: both)")
            ->check(CLI::IsMember({"in", "out", "both"}));
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer(
        "Kinds:\n"
        "  kill, restart    SIGKILL the process; restart then starts a new one\n"
        "  pause, resume    SIGSTOP or SIGCONT the process\n"
        "  stall            The node's operations wait; none is lost\n"
        "  cut              The node's link is detached, and refuses to attach\n"
        "  delay            Each round trip of the node takes longer\n"
        "  heal             End a stall, a cut and a delay\n"
        "  scribble         The node issues wild stores inside and outside its fault box\n"
        "  erase            Kill the device, and discard its memory\n"
        "The pool process accepts the first four. A device also accepts cut, heal and erase.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_TRY(check_arguments(options));
    const daemon::RackLayout rack{options.rack_directory};
    if (device_option_->count() != 0) {
      RACKPOOL_TRY(rack::check_device_exists(rack, device_id_));
      RACKPOOL_TRY(rack::inject_device_fault(rack, kind_, {&device_id_, 1}, direction_));
    } else if (targets_pool_ && !rack::list_local_devices(rack).empty()) {
      RACKPOOL_TRY(rack::inject_device_fault(rack, kind_, rack::list_local_devices(rack)));
    } else if (const std::optional<LinkFault> fault = find_link_fault(kind_)) {
      RACKPOOL_TRY(inject_link_fault(options, *fault));
    } else if (targets_pool_) {
      RACKPOOL_TRY(inject_pool_fault(rack));
    } else {
      if (!targets_all_nodes_ || !rack::has_rack_files(rack)) {
        RACKPOOL_TRY(daemon::check_node_exists(rack, options.node_id));
      }
      RACKPOOL_TRY(inject_node_fault(rack, targets_all_nodes_ ? rack::list_current_nodes(rack)
                                                              : std::vector{options.node_id}));
    }
    return 0;
  }

 private:
  Status check_arguments(const GlobalOptions& options) const {
    if ((kind_ == "delay") != (delay_option_->count() > 0)) {
      return make_error(ErrorCode::invalid_argument,
                        "the fault 'delay' requires --by DURATION, and no other fault accepts it");
    }
    const bool targets_device = device_option_->count() != 0;
    if (targets_device && (kind_ == "scribble" || kind_ == "stall" || kind_ == "delay")) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("the fault '", kind_, "' does not accept --device"));
    }
    if (kind_ == "erase" && !targets_device)
      return make_error(ErrorCode::invalid_argument, "the fault 'erase' requires --device ID");
    if (direction_option_->count() != 0 && (kind_ != "cut" || !targets_device)) {
      return make_error(ErrorCode::invalid_argument,
                        "only the fault 'cut' with --device accepts --direction");
    }
    if (targets_device && options.has_explicit_node)
      return make_error(ErrorCode::invalid_argument, "--node excludes --device");
    if (targets_pool_ && (kind_ == "scribble" || find_link_fault(kind_))) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("the fault '", kind_, "' does not accept --pool"));
    }
    if (options.has_explicit_node && (targets_pool_ || targets_all_nodes_)) {
      return make_error(ErrorCode::invalid_argument, "--node excludes --all and --pool");
    }
    return {};
  }

  Status inject_link_fault(const GlobalOptions& options, LinkFault fault) const {
    RACKPOOL_ASSIGN(inspector, settings_.open_inspector(options));
    RACKPOOL_ASSIGN(status, inspector.get_status());
    bool has_target = false;
    RACKPOOL_ASSIGN(node_ids, detail::Access::list_node_ids(inspector));
    for (const NodeId id : node_ids) {
      if (!targets_all_nodes_ && id != options.node_id) continue;
      const bool heals_all = fault == LinkFault::heal && targets_all_nodes_;
      if (!heals_all && std::ranges::count(status.nodes, id, &NodeStatus::id) == 0) {
        // The status omits an application that a fault has fenced.
        if (fault != LinkFault::heal) continue;
        RACKPOOL_ASSIGN(is_used, detail::Access::is_node_id_used(inspector, id));
        if (!is_used) continue;
      }
      has_target = true;
      RACKPOOL_TRY(inspector.inject_fault(id, fault, delay_));
    }
    if (has_target) return {};
    return daemon::make_unknown_node_error(options.node_id, status.options.node_count);
  }

  Status inject_pool_fault(const daemon::RackLayout& rack) const {
    if (!std::filesystem::exists(rack.get_pool_process().directory)) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("the rack in ", rack.directory.native(),
                                    " has no pool process on this machine"));
    }
    if (kind_ == "restart") return rack::restart_pool_process(rack);
    RACKPOOL_TRY(signal_processes({rack.get_pool_process()}));
    // A native pool's executor is a child.
    return rack::signal_process_trees(std::array{rack.get_pool_process()},
                                      kind_ == "pause" ? SIGSTOP : SIGCONT);
  }

  Status inject_node_fault(const daemon::RackLayout& rack,
                           const std::vector<NodeId>& node_ids) const {
    if (kind_ == "restart") return rack::restart_nodes(rack, node_ids);
    if (kind_ == "scribble") {
      const daemon::Message request{
          {"operation", "scribble"}, {"seed", seed_}, {"count", store_count_}};
      for (const NodeId id : node_ids) RACKPOOL_TRY(daemon::call_node(rack, id, request));
      return {};
    }
    std::vector<daemon::ProcessLayout> layouts;
    layouts.reserve(node_ids.size());
    for (const NodeId node_id : node_ids) layouts.push_back(rack.get_node(node_id));
    return signal_processes(layouts);
  }

  Status signal_processes(const std::vector<daemon::ProcessLayout>& layouts) const {
    if (kind_ == "kill") return rack::kill_processes(layouts);
    RACKPOOL_TRY(rack::check_any_is_running(layouts, kind_));
    return kind_ == "pause" ? rack::pause_processes(layouts) : rack::resume_processes(layouts);
  }

  std::string kind_;
  Duration delay_{};
  CLI::Option* delay_option_ = nullptr;
  std::uint64_t seed_ = get_system_runtime().get_random();
  std::uint32_t store_count_ = 64;
  bool targets_all_nodes_ = false;
  bool targets_pool_ = false;
  std::uint32_t device_id_ = 0;
  CLI::Option* device_option_ = nullptr;
  std::string direction_ = "both";
  CLI::Option* direction_option_ = nullptr;
  SettingsOptions settings_;
};

const CommandRegistration<FaultCommand> registration(
    "fault", CommandGroup::testing, "Inject a fault into a node or a device, or end one");

}  // namespace
}  // namespace rackpool::cli
