#include <CLI/CLI.hpp>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <thread>

#include "benchmark.h"
#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/node/session_state.h"

namespace rackpool::bench {

void check_layer_bytes(std::uint64_t seed, std::uint64_t offset, Bytes bytes) {
  if (rackpool::matches_pattern(seed, offset, bytes)) return;
  throw std::runtime_error(concatenate("layer ", seed, " has wrong bytes at offset ", offset));
}

SingleNodeRack::SingleNodeRack(const PoolOptions& options, const Tuning& tuning) {
  get_or_throw(rack_.create_rack(std::filesystem::temp_directory_path(), options));
  node_ = get_or_throw(detail::Access::join([this] { return open_fabric(rack_.get_location()); },
                                            get_system_runtime(), {.node_id = NodeId{0}}, tuning));
  session_ = get_or_throw(node_->open_session());
}

PageReader SingleNodeRack::open_layer(std::uint64_t seed, bool is_modelled) {
  const auto load_range = [this, seed, is_modelled](std::uint64_t offset, MutableBytes output) {
    const TimePoint end_time = registry_.request_registry_bytes(output.size());
    rackpool::generate_pattern(seed, offset, output);
    if (is_modelled) std::this_thread::sleep_until(end_time);
    return Status();
  };
  return PageReader({{kSharedNamespace, std::to_string(seed)}, std::uint64_t{1} << 40, load_range});
}

void SingleNodeRack::read_range(PageReader& reader, std::uint64_t seed, std::uint64_t offset,
                                std::uint64_t size) {
  for (const std::uint64_t end = offset + size; offset < end; offset += kPartBytes) {
    const MutableBytes output(buffer_.data(), std::min(kPartBytes, end - offset));
    get_or_throw(reader.read(get_checked(session_), offset, output));
    check_layer_bytes(seed, offset, output);
  }
}

PoolStatus SingleNodeRack::get_status() const {
  return get_or_throw(get_or_throw(Inspector::open(rack_.get_location())).get_status());
}

std::uint64_t SingleNodeRack::get_round_trip_count() {
  return detail::Access::get_state(get_checked(session_))
      .get_member()
      .port.get_counters()
      .round_trip_count;
}

void add_table(Json& result, std::string_view title, std::string_view note,
               const std::vector<std::string>& columns, const Json& rows) {
  result["tables"].push_back(
      {{"title", title}, {"note", note}, {"columns", columns}, {"rows", rows}});
  std::cout << title << ": " << Json(columns) << '\n' << std::setprecision(4);
  for (const Json& row : rows) {
    for (const Json& cell : row) {
      cell.is_number() ? std::cout << '\t' << cell.get<double>() : std::cout << '\t' << cell;
    }
    std::cout << '\n';
  }
}

void add_percent_target(Json& result, std::string_view name, std::string_view target,
                        double percent, bool is_met) {
  result["targets"].push_back(
      {{"name", name},
       {"target", target},
       {"measured", concatenate(std::fixed, std::setprecision(1), percent, "%")},
       {"is_met", is_met},
       {"value", percent},
       {"unit", "%"}});
  std::cout << name << ": " << percent << "%\n";
}

}  // namespace rackpool::bench

int main(int argc, char** argv) {
  namespace bench = rackpool::bench;
  const std::vector<std::pair<std::string, void (*)(bench::Json&, std::uint64_t)>> parts{
      {"warm", bench::measure_warm_reads},
      {"cold", bench::measure_cold_reads},
      {"eviction", bench::measure_eviction}};
  CLI::App parser("Compares page sizes, read-ahead settings and eviction policies.");
  std::string output_path;
  std::string selected_part;
  bool is_quick = false;
  parser.add_option("--output", output_path, "The JSON result")->required();
  parser.add_option("--part", selected_part, "Run one part only")->check(CLI::IsMember(parts));
  parser.add_flag("--quick", is_quick, "Use an eighth of each size");
  CLI11_PARSE(parser, argc, argv);
  bench::Json result;
  try {
    for (const auto& [name, measure] : parts) {
      if (!selected_part.empty() && selected_part != name) continue;
      measure(result, is_quick ? 8 : 1);
      if (!(std::ofstream(output_path) << result << '\n' << std::flush)) {
        throw std::runtime_error("cannot write " + output_path);
      }
    }
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
  return 0;
}
