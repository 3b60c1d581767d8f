#include "qualification/replay/replay.h"

#include <unistd.h>

#include <fstream>
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/base/units.h"
#include "core/node/access.h"
#include "tools/cli/command.h"
#include "tools/cli/forwarded_commands.h"

namespace rackpool::cli {
namespace {

using Json = nlohmann::ordered_json;

void print_summary(const Json& report) {
  const Json& starts = report["starts"];
  const Json& index = report["index"];
  const auto get_millions = [&](const char* name) { return index[name].get<double>() / 1e6; };
  std::cout << std::fixed << std::setprecision(2) << "starts: " << starts["completed"] << " of "
            << starts["offered"] << " completed, " << starts["dropped"] << " dropped, "
            << starts["failed"] << " failed\n";
  for (const char* name : {"warm", "memcpy_peer", "cold", "during_fault"}) {
    if (!starts.contains(name) || starts[name]["count"] == 0) continue;
    std::cout << "  " << name << ": " << starts[name]["count"] << " starts, p50 "
              << starts[name]["p50_ms"].get<double>() << " ms, p99 "
              << starts[name]["p99_ms"].get<double>() << " ms\n";
  }
  std::cout << "index: " << get_millions("lookups_per_s") << "M of "
            << get_millions("offered_lookups_per_s") << "M lookups/s, "
            << get_millions("updates_per_s") << "M of " << get_millions("offered_updates_per_s")
            << "M updates/s, " << index["refused_count"] << " refused\n"
            << "registry: " << format_size(report["registry_bytes"]) << ", fetch ratio "
            << report["fetch_ratio"].get<double>() << "\nfences: " << report["fence_count"] << ", "
            << report["false_fence_count"] << " false, fenced within "
            << report["max_fence_ms"].get<double>() << " ms, recovered within "
            << report["max_recovery_ms"].get<double>() << " ms\n"
            << "violations: " << report["violation_count"] << ", errors: " << report["error_count"]
            << ", leaked: "
            << (report["leaked_bytes"].is_null() ? "not measured"
                                                 : format_size(report["leaked_bytes"]))
            << '\n';
  for (const Json& message : report["messages"]) {
    std::cerr << "rackpool: " << message.dump(-1, ' ', false, Json::error_handler_t::replace)
              << '\n';
  }
}

class ReplayCommand final : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("workload", workload_path_, "The workload, in JSON Lines")
        ->type_name("FILE")
        ->required();
    parser.add_option("--report", report_path_, "Where to write the JSON report")
        ->type_name("FILE")
        ->required();
    parser.add_option("--transport", transport_, "How nodes reach the pool (default: file)")
        ->check(CLI::IsMember({"file", "native"}));
    add_number_option(parser, "--devices", options_.device_count,
                      "Serve the pool from several devices, by default over TCP")
        ->check(CLI::Range(1, 64).description(""));
    parser.add_option("--cache-mode", cache_mode_, "The simulated cache's mode (default: fast)")
        ->check(CLI::IsMember({"fast", "adversarial"}));
    add_size_option(parser, "--cache-size", options_.cache_bytes,
                    "Each node's private cache, a power of two (default: 1MiB)");
    add_duration_option(parser, "--renew-deadline", options_.renew_deadline,
                        "How long a node may lag before it is fenced (default: 1s)");
    add_duration_option(parser, "--round-trip-latency", options_.round_trip_latency,
                        "The latency profile, for example 750ns (default: off)");
    parser
        .add_option("--update-batch-size", options_.update_batch_size,
                    "The most updates in one call; 1 means single puts (default: 64)")
        ->check(CLI::Range(1U, replay::kMaxUpdateBatchSize));
    parser.add_flag("--memcpy-peer", options_.has_memcpy_peer,
                    "Also time each start's reads and checks by plain memcpy");
  }

  Result<int> run_command(const GlobalOptions& /*global_options*/) override {
    RACKPOOL_TRY(validate_cache_bytes("--cache-size", options_.cache_bytes));
    RACKPOOL_ASSIGN(workload, read_workload());
    RACKPOOL_TRY(check_report_path());
    if (cache_mode_ == "adversarial") options_.cache_mode = CacheMode::adversarial;
    options_.is_native = transport_ == "native";
    options_.maps_devices = transport_ == "file";
    options_.parent_directory = std::filesystem::temp_directory_path();
    RACKPOOL_ASSIGN(report, replay::replay_workload(workload, options_));
    std::ofstream output(report_path_);
    output << report.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
    output.close();
    if (!output) return make_system_error(concatenate("cannot write ", report_path_));
    print_summary(report);
    return report["violation_count"] == 0 ? 0 : get_exit_code(ErrorCode::corrupt);
  }

 private:
  [[nodiscard]] Result<replay::Workload> read_workload() const {
    std::ifstream input(workload_path_);
    if (!input) return make_system_error(concatenate("cannot open ", workload_path_));
    Result<replay::Workload> workload = replay::parse_workload(input);
    if (!workload) {
      return make_error(workload.error().code,
                        concatenate(workload_path_, ": ", workload.error().describe()));
    }
    for (const std::string& warning : workload->warnings) {
      std::cerr << "rackpool: warning: " << workload_path_ << ": " << warning << '\n';
    }
    return workload;
  }

  // Finds a bad path before the run, without changing an existing report.
  [[nodiscard]] Status check_report_path() const {
    std::error_code error;
    if (std::filesystem::equivalent(workload_path_, report_path_, error)) {
      return make_error(ErrorCode::invalid_argument, "--report names the workload file");
    }
    if (std::filesystem::is_directory(report_path_, error)) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("--report names the directory ", report_path_));
    }
    const std::filesystem::path path = std::filesystem::absolute(report_path_);
    const bool exists = std::filesystem::exists(path, error);
    if (::access((exists ? path : path.parent_path()).c_str(), W_OK) == 0) return {};
    return make_system_error(concatenate("cannot write ", report_path_));
  }

  std::string workload_path_;
  std::string report_path_;
  std::string transport_;
  std::string cache_mode_;
  replay::ReplayOptions options_;
};

const CommandRegistration<ReplayCommand> registration("replay", CommandGroup::testing,
                                                      kReplayDescription);

}  // namespace
}  // namespace rackpool::cli
