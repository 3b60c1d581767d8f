// rackpool status, top and check, which read the pool and need no live node, and rackpool metrics.

#include <sys/ioctl.h>

#include <iostream>
#include <thread>

#include "core/base/units.h"
#include "core/pool/file_scan.h"
#include "core/pool/stored_pool.h"
#include "services/daemon/client.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/status_report.h"

namespace rackpool::cli {
namespace {

// A pool process keeps serving a file whose file system has become read-only.
Status check_pool_disk(const std::filesystem::path& path) {
  return FileScan::check_file_system(path).and_then([&] { return check_pool_storage(path); });
}

class StatusCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--json", prints_json_, "Print JSON");
    settings_.add_options(parser, daemon::kInspectScope);
  }

  Result<int> run_command(const GlobalOptions& options) override {
    const daemon::RackLayout rack{options.rack_directory};
    Result<Inspector> inspector = settings_.open_inspector(options);
    const Result<PoolStatus> status = inspector.and_then(&Inspector::get_verified_status);
    // The devices explain why a pool is unavailable.
    const std::optional<device::DeviceSetStatus> devices = settings_.query_devices(options);
    if (prints_json_ && (status || devices)) {
      std::cout << format_status_json(rack, status ? &*status : nullptr, devices);
    } else {
      if (status) {
        const IndexUsage index = inspector->estimate_index_usage().value_or(IndexUsage{});
        std::cout << format_pool_summary(*status) << format_growth_advice(*status, index) << '\n';
      }
      if (devices) std::cout << format_device_table(rack, *devices) << '\n';
      if (status) std::cout << format_node_table(rack, status->nodes);
    }
    if (!status) return tl::unexpected(status.error());
    if (const Status storage = check_pool_disk(rack.directory / "pool"); !storage)
      std::cerr << "rackpool: warning: " << storage.error().message << '\n';
    return 0;
  }

 private:
  SettingsOptions settings_;
  bool prints_json_ = false;
};

// Turns the page counts of `current` into the increases since `previous`.
void subtract_page_counts(std::vector<NodeStatus>& current,
                          const std::vector<NodeStatus>& previous) {
  for (NodeStatus& node : current) {
    const auto earlier = std::ranges::lower_bound(previous, node.id, {}, &NodeStatus::id);
    if (earlier == previous.end() || earlier->incarnation != node.incarnation) continue;
    node.page_hit_count -= std::min(node.page_hit_count, earlier->page_hit_count);
    node.page_miss_count -= std::min(node.page_miss_count, earlier->page_miss_count);
  }
}

// On a terminal, replaces the screen's contents and shows only as many nodes as fit.
void print_top_frame(const daemon::RackLayout& rack, PoolStatus status) {
  constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";
  // Lag within two epochs is normal, and sorting by it would only shuffle the rows.
  std::ranges::sort(status.nodes, {}, [](const NodeStatus& node) {
    const std::int64_t lag_epochs = node.lag_epochs > 2 ? node.lag_epochs : 0;
    return std::tuple(node.state != NodeState::fenced, -lag_epochs, node.id);
  });
  const std::string summary = format_pool_summary(status) + '\n';
  std::span<const NodeStatus> nodes = status.nodes;
  winsize window{};
  if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_row > 0) {
    const auto row_count = window.ws_row - std::ranges::count(summary, '\n') - 3;
    nodes = nodes.first(std::clamp<std::ptrdiff_t>(row_count, 0, std::ssize(nodes)));
    std::cout << kClearScreen;
  }
  std::cout << summary << format_node_table(rack, nodes) << '\n' << std::flush;
}

class TopCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    add_duration_option(parser, "--interval", interval_, "Time between updates (default: 1s)");
    add_number_option(parser, "--count", frame_count_, "Exit after this many updates");
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer("Fenced and lagging nodes come first. Hit ratios cover the last interval.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    std::vector<NodeStatus> previous_nodes;
    for (std::uint64_t frame = 0; frame < frame_count_ && std::cout; ++frame) {
      if (frame > 0) std::this_thread::sleep_for(interval_);
      RACKPOOL_ASSIGN(inspector, settings_.open_inspector(options));
      RACKPOOL_ASSIGN(status, inspector.get_verified_status());
      subtract_page_counts(status.nodes, std::exchange(previous_nodes, status.nodes));
      print_top_frame({options.rack_directory}, std::move(status));
    }
    return 0;
  }

 private:
  SettingsOptions settings_;
  Duration interval_ = std::chrono::seconds(1);
  std::uint64_t frame_count_ = std::numeric_limits<std::uint64_t>::max();
};

class CheckCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    settings_.add_options(parser, daemon::kInspectScope);
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(inspector, settings_.open_inspector(options));
    RACKPOOL_TRY(check_pool_disk(options.rack_directory / "pool"));
    RACKPOOL_ASSIGN(report, inspector.check());
    std::cout << "Values: " << report.value_count << ", pages: " << report.page_count
              << ", referenced: " << format_size(report.referenced_bytes)
              << ", inserts in progress: " << report.tentative_count << '\n';
    for (const std::string& problem : report.problems) std::cout << problem << '\n';
    if (report.problem_count > 0) {
      return make_error(
          ErrorCode::corrupt,
          concatenate("the pool is inconsistent; problems found: ", report.problem_count));
    }
    std::cout << "The pool is consistent\n";
    return 0;
  }

 private:
  SettingsOptions settings_;
};

class MetricsCommand : public Command {
 public:
  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(result, daemon::call_node({options.rack_directory}, options.node_id,
                                              {{"operation", "metrics"}}));
    std::cout << result.at("text").get_ref<const std::string&>();
    return 0;
  }
};

const CommandRegistration<StatusCommand> status_registration("status", CommandGroup::rack,
                                                             "Show the nodes and the pool");
const CommandRegistration<TopCommand> top_registration("top", CommandGroup::rack,
                                                       "Show the nodes and the pool continuously");
const CommandRegistration<CheckCommand> check_registration(
    "check", CommandGroup::rack, "Verify the index, the objects and segment ownership");
const CommandRegistration<MetricsCommand> metrics_registration("metrics", CommandGroup::rack,
                                                               "Print a node's Prometheus metrics");

}  // namespace
}  // namespace rackpool::cli
