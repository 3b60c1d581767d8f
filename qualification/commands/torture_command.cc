// `rackpool torture`: qualifies a rack under load and faults.

#include <fstream>
#include <iostream>
#include <random>

#include "core/node/access.h"
#include "qualification/torture/torture.h"
#include "tools/cli/command.h"
#include "tools/cli/forwarded_commands.h"

namespace rackpool::cli {
namespace {

using torture::FaultKind;
using torture::kInjectedFaultKindCount;

class TortureCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    options_.faults.seed = std::random_device{}();
    parser.require_subcommand(0, 1);
    add_run_options(parser, "Keep the history in this new directory");
    add_pool_options(parser);
    add_report_option(parser);

    record_parser_ = parser.add_subcommand("record", "Run this machine's part of a rack");
    add_run_options(*record_parser_, "The new directory for this machine's history");
    record_parser_->get_option("--history")->required();
    record_parser_->get_option("--nodes")->default_str("0");
    record_parser_->get_option("--faults")->default_str("none");
    add_number_option(*record_parser_, "--first-node", options_.first_node,
                      "The id of the first node");
    record_parser_->add_flag(
        "--reference", is_reference_,
        "Observe fences and audit the pool; one machine does, from first to last");
    record_parser_->fallthrough();

    check_parser_ = parser.add_subcommand("check", "Merge and check the histories of a run");
    check_parser_->add_option("DIRECTORY", history_directories_, "The history of each machine")
        ->required();
    check_parser_->add_option("--external-faults", external_faults_path_,
                              "Lines of START END FIRST_NODE LAST_NODE [outage]");
    add_report_option(*check_parser_);

    node_parser_ = parser.add_subcommand("node")->group("");
    node_parser_->add_option("--history", options_.history_directory)->required();
    node_parser_->add_option("--id", options_.first_node)->required();
  }

  Result<int> run_command(const GlobalOptions& global_options) override {
    if (node_parser_->parsed()) {
      RACKPOOL_TRY(
          torture::run_node_process(options_.history_directory, NodeId{options_.first_node}));
      return 0;
    }
    if (check_parser_->parsed()) {
      return print_report(torture::check_histories(history_directories_, external_faults_path_));
    }
    if (options_.load.cache_bytes != 0) {
      RACKPOOL_TRY(validate_cache_bytes("--cache-size", options_.load.cache_bytes));
    }
    const bool is_recording = record_parser_->parsed();
    if (!options_.history_directory.empty()) {
      options_.history_directory = std::filesystem::absolute(options_.history_directory);
    }
    if (!location_.address.empty() || is_recording) {
      location_.rack_directory = global_options.rack_directory;
      options_.location = location_;
    }
    if (options_.device_count > 1 && transport_option_->count() == 0) transport_ = "tcp";
    if (transport_ == "tcp") options_.transport = daemon::Transport::tcp;
    if (transport_ == "native") options_.transport = daemon::Transport::native;
    if (fault_names_.empty()) fault_names_ = {is_recording ? "none" : "all"};
    RACKPOOL_TRY(select_faults(is_recording));
    if (is_recording) {
      if (record_parser_->count("--nodes") == 0) options_.node_count = 0;
      RACKPOOL_TRY(torture::record_history(options_, is_reference_));
      return 0;
    }
    options_.pool.cache_mode =
        cache_mode_ == "fast" || transport_ == "native" ? CacheMode::fast : CacheMode::adversarial;
    std::cerr << "Running " << options_.node_count << " nodes with --seed " << options_.faults.seed
              << '\n';
    return print_report(torture::run_torture(options_));
  }

 private:
  void add_run_options(CLI::App& parser, const std::string& history_description) {
    torture::LoadOptions& load = options_.load;
    const auto add_number = [&](const char* name, auto& target, auto min, auto max,
                                const char* description) {
      add_number_option(parser, name, target, description)
          ->check(CLI::Range(min, max).description(""))
          ->capture_default_str();
    };
    add_number("--nodes", options_.node_count, 0U, kMaxNodeCount, "Node processes on this machine");
    add_duration_option(parser, "--duration", options_.duration, "How long the faults go on");
    add_number("--operations-per-s", load.operations_per_s, 1.0, 1e9,
               "Recorded calls of every kind, in the whole rack");
    add_number("--threads", load.threads_per_node, 1U, 128U, "Threads per node that make them");
    add_number("--keys", load.key_count, 1U, 1U << 20, "Keys that they use");
    add_number("--bulk-lookups-per-s", load.bulk_lookups_per_s, 0.0, 1e10,
               "Further batched lookups, with a sampled history");
    add_number("--bulk-updates-per-s", load.bulk_updates_per_s, 0.0, 1e9,
               "Further updates, with a sampled history");
    add_number("--bulk-keys", load.bulk_key_count, 1U, 1U << 30, "Keys that those use");
    add_size_option(parser, "--cache-size", load.cache_bytes,
                    "Each node's private cache (default: 256MiB on some, 1MiB on the others)");
    parser.add_option("--faults", fault_names_, "all, none, or some of: " + list_fault_names())
        ->delimiter(',')
        ->type_name("KIND,...")
        ->default_str("all");
    add_number("--faults-per-s", options_.faults.faults_per_s, 0.0, 1e3,
               "Faults on single nodes; 0 is 0.6 * sqrt(nodes)");
    add_number_option(parser, "--seed", options_.faults.seed,
                      "Selects the faults (default: random)");
    parser.add_option("--history", options_.history_directory, history_description)
        ->type_name("DIRECTORY");
    parser
        .add_option("--pool-address", location_.address,
                    "Use this pool process; it holds no values")
        ->type_name("HOST:PORT");
    parser.add_option("--credentials", location_.credentials_directory, "Its TLS credentials")
        ->type_name("DIRECTORY");
  }

  void add_pool_options(CLI::App& parser) {
    PoolOptions& pool = options_.pool;
    const std::array pool_options{
        add_size_option(parser, "--pool-size", pool.pool_bytes,
                        "Default: small enough for constant reuse"),
        add_size_option(parser, "--segment-size", pool.segment_bytes, "Default: suits the pool"),
        add_duration_option(parser, "--renew-deadline", pool.renew_deadline,
                            "How long a node may lag before it is fenced"),
        add_number_option(parser, "--devices", options_.device_count,
                          "Devices of the pool, over TCP")
            ->check(CLI::Range(1U, daemon::kMaxDeviceCount).description(""))
            ->capture_default_str(),
        parser.add_flag("--resize", options_.is_resized,
                        "Grow the node count, the pool and its index during the run"),
        transport_option_ =
            parser.add_option("--transport", transport_, "How nodes reach the pool")
                ->check(CLI::IsMember({"file", "tcp", "native"}))
                ->capture_default_str(),
        parser.add_option("--cache-mode", cache_mode_, "The nodes' simulated caches")
            ->check(CLI::IsMember({"adversarial", "fast"}))
            ->capture_default_str()};
    for (CLI::Option* option : pool_options) option->excludes("--pool-address");
  }

  void add_report_option(CLI::App& parser) {
    parser.add_option("--report", report_path_, "Also write the result as JSON")->type_name("FILE");
  }

  static std::string list_fault_names() {
    std::string names;
    for (std::size_t kind = 0; kind < kInjectedFaultKindCount; ++kind) {
      names += concatenate(kind == 0 ? "" : ", ", to_string(static_cast<FaultKind>(kind)));
    }
    return names;
  }

  // "all" stands for the kinds that this run can inject.
  Status select_faults(bool is_recording) {
    const auto is_possible = [&](FaultKind kind) {
      if (is_recording) return kind <= FaultKind::leave;
      if (kind == FaultKind::executor) return options_.has_own_executor();
      if (kind == FaultKind::device) return options_.has_own_replicas();
      return kind != FaultKind::pool_restart || options_.has_own_pool_process();
    };
    for (const std::string& name : fault_names_) {
      torture::FaultKindSet kinds;
      for (std::size_t kind = 0; kind < kInjectedFaultKindCount; ++kind) {
        kinds[kind] = (name == "all" && is_possible(static_cast<FaultKind>(kind))) ||
                      name == to_string(static_cast<FaultKind>(kind));
      }
      if (kinds.none() && name != "none") {
        return make_error(
            ErrorCode::invalid_argument,
            concatenate("unknown fault '", name, "'; expected all, none, ", list_fault_names()));
      }
      options_.faults.kinds |= kinds;
    }
    return {};
  }

  [[nodiscard]] Result<int> print_report(const Result<torture::Report>& report) const {
    if (!report) return tl::unexpected(report.error());
    std::cout << format_table(*report);
    if (!report_path_.empty() &&
        !(std::ofstream(report_path_) << format_json(*report) << std::flush)) {
      return make_system_error("write " + report_path_.string());
    }
    return report->has_passed() ? 0 : 1;
  }

  torture::RunOptions options_;
  PoolLocation location_;
  std::vector<std::string> fault_names_;
  std::string transport_ = "file";
  CLI::Option* transport_option_ = nullptr;
  std::string cache_mode_ = "adversarial";
  bool is_reference_ = false;
  std::filesystem::path report_path_;
  std::vector<std::filesystem::path> history_directories_;
  std::filesystem::path external_faults_path_;
  CLI::App* record_parser_ = nullptr;
  CLI::App* check_parser_ = nullptr;
  CLI::App* node_parser_ = nullptr;
};

const CommandRegistration<TortureCommand> registration("torture", CommandGroup::testing,
                                                       kTortureDescription);

}  // namespace
}  // namespace rackpool::cli
