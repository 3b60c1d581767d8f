// Measures how much of the pool is in use at the first refusal: at first, after the value sizes
// change, and when another node allocates. Half of the values are erased at random between steps.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "qualification/replay/index_worker.h"
#include "qualification/replay/private_rack.h"
#include "rackpool/node.h"

namespace rackpool::replay {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::uint32_t kNodeCount = 4;
constexpr double kTargetShare = 0.85;

struct Step {
  const char* description;
  std::uint32_t node_index;
  std::uint32_t min_value_bytes;
  std::uint32_t max_value_bytes;
};

constexpr std::array kSteps{
    Step{"Empty pool", 0, 32, 400},
    Step{"Larger values", 0, 2000, 6000},
    Step{"Another node", 1, 2000, 6000},
    Step{"Another node, much larger values", 2, 50000, 300000},
    Step{"Another node, small values again", 3, 100, 1000},
};

class SpaceBenchmark {
 public:
  Status fill_pool(Session& session, const Step& step) {
    for (std::uint64_t rank = next_rank_;; rank = ++next_rank_) {
      const MutableBytes value(buffer_.data(),
                               random_.draw_between(step.min_value_bytes, step.max_value_bytes));
      generate_value(rank, {}, value);
      const Result<Version> version = session.put(make_key(tenant_, rank), value);
      if (has_error(version, ErrorCode::full)) return {};
      RACKPOOL_TRY(Result<Version>(version));
      ranks_.push_back(rank);
    }
  }

  // Returns the total size of the values.
  Result<std::uint64_t> verify_values(Session& session) {
    std::uint64_t total_bytes = 0;
    for (const std::uint64_t& rank : ranks_) {
      RACKPOOL_ASSIGN(info, session.get(make_key(tenant_, rank), buffer_));
      if (!matches_value(rank, {buffer_.data(), info.size})) {
        return make_error(ErrorCode::corrupt, concatenate("key ", rank, " has wrong bytes"));
      }
      total_bytes += info.size;
    }
    return total_bytes;
  }

  Status erase_half(Session& session) {
    std::vector<std::uint64_t> kept_ranks;
    for (const std::uint64_t& rank : ranks_) {
      if (random_.draw_between(0, 1) == 0) {
        kept_ranks.push_back(rank);
      } else {
        RACKPOOL_TRY(session.erase(make_key(tenant_, rank)));
      }
    }
    ranks_ = std::move(kept_ranks);
    return {};
  }

 private:
  const Tenant tenant_{"t"};
  Random random_{1};
  std::uint64_t next_rank_ = 0;
  std::vector<std::uint64_t> ranks_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kMaxValueBytes + kValuePaddingBytes);
};

Result<Json> run_benchmark(std::uint64_t pool_bytes) {
  PrivateRack rack;
  RACKPOOL_TRY(rack.create_rack(
      std::filesystem::temp_directory_path(),
      {.pool_bytes = pool_bytes, .node_count = kNodeCount, .index_capacity = pool_bytes / 128}));
  RACKPOOL_ASSIGN(inspector, Inspector::open(rack.get_location()));
  std::vector<Node> nodes;
  for (std::uint32_t index = 0; index < kNodeCount; ++index) {
    RACKPOOL_ASSIGN(node, Node::join({.location = rack.get_location(), .node_id = NodeId{index}}));
    nodes.push_back(std::move(node));
  }

  SpaceBenchmark benchmark;
  Json rows;
  double min_share = 1;
  for (const Step& step : kSteps) {
    RACKPOOL_ASSIGN(session, nodes[step.node_index].open_session());
    RACKPOOL_TRY(benchmark.erase_half(session));
    const TimePoint begin_time = Clock::now();
    RACKPOOL_TRY(benchmark.fill_pool(session, step));
    const Duration fill_time = Clock::now() - begin_time;
    RACKPOOL_ASSIGN(value_bytes, benchmark.verify_values(session));
    RACKPOOL_ASSIGN(report, inspector.check());
    if (report.problem_count != 0) return make_error(ErrorCode::corrupt, report.problems.front());
    const double share = static_cast<double>(report.referenced_bytes) / pool_bytes;
    min_share = std::min(min_share, share);
    rows.push_back({step.description,
                    concatenate(step.min_value_bytes, " to ", step.max_value_bytes), 100 * share,
                    100.0 * value_bytes / pool_bytes, to_seconds(fill_time)});
    std::cout << rows.back() << '\n';
  }
  const Json target{
      {"name", "Blocks in use at the first refusal"},
      {"target", "85% of the pool, also after sizes change or another node allocates"},
      {"measured", concatenate(std::fixed, std::setprecision(1), 100 * min_share,
                               "% in the worst of ", kSteps.size(), " steps")},
      {"is_met", min_share >= kTargetShare},
      {"value", 100 * min_share},
      {"unit", "%"}};
  const Json table{
      {"title", "Pool use at the first refusal"},
      {"note",
       concatenate("A pool of ", pool_bytes >> 20, " MiB. Before each step, half of all ",
                   "values are erased at random; then one thread puts until it is refused.")},
      {"columns", {"Step", "Value bytes", "Blocks (%)", "Values (%)", "Seconds"}},
      {"rows", rows}};
  return Json{{"targets", Json::array({target})}, {"tables", Json::array({table})}};
}

}  // namespace
}  // namespace rackpool::replay

int main(int argc, char** argv) {
  CLI::App parser("Measures the pool's use at the first refusal.");
  std::string output_path;
  bool is_quick = false;
  parser.add_option("--output", output_path, "The JSON result")->required();
  parser.add_flag("--quick", is_quick, "Use a small pool");
  CLI11_PARSE(parser, argc, argv);
  const auto result = rackpool::replay::run_benchmark(is_quick ? 128 << 20 : 1024 << 20);
  if (!result) {
    std::cerr << result.error().describe() << '\n';
    return 1;
  }
  return std::ofstream(output_path) << *result << '\n' << std::flush ? 0 : 1;
}
