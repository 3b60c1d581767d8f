// Compares the TCP back end with memcached and with a plain TCP stream, on loopback.
#include <sys/mount.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "systems.h"

namespace rackpool::tcp_benchmark {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;
using StepFactory = std::function<Step(std::size_t client_index)>;

constexpr std::size_t kRepeatCount = 3;
// One thread's rate varies by a factor of 2 with the host cores that it and its server run on. Each
// run starts new threads, so many short runs sample many placements.
constexpr std::size_t kOneThreadRepeatCount = 15;
constexpr std::size_t kTargetBatchSize = 16;

struct Options {
  std::filesystem::path output;
  std::filesystem::path samples_file;
  bool is_quick = false;
  std::vector<std::string> parts{"lookups", "reads"};
  std::vector<std::size_t> batch_sizes{1, 4, 16, 64, 256};
  std::size_t value_bytes = Settings{}.value_bytes;
  std::size_t read_bytes = Settings{}.read_bytes;
  std::uint32_t device_count = 1;

  [[nodiscard]] bool has_part(std::string_view name) const {
    return std::ranges::find(parts, name) != parts.end();
  }
};

// Servers get the first quarter of the cores, and clients the third.
Settings make_settings(const Options& options) {
  const bool is_quick = options.is_quick;
  const std::uint64_t content_bytes = std::uint64_t{is_quick ? 128U : 1024U} << 20;
  const std::uint64_t key_count =
      std::min<std::uint64_t>(is_quick ? 50'000 : 500'000, content_bytes / 4 / options.value_bytes);
  Settings settings{.key_count = options.has_part("lookups") ? key_count : 1000,
                    .value_bytes = options.value_bytes,
                    .read_bytes = options.read_bytes,
                    .content_bytes = options.has_part("reads") ? content_bytes : 0,
                    .run_duration = is_quick ? 150ms : 600ms,
                    .device_count = options.device_count};
  cpu_set_t usable;
  sched_getaffinity(0, sizeof usable, &usable);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &usable)) cores.push_back(core);
  }
  settings.cores_per_side = std::max<int>(cores.size() / 4, 1);
  for (int index = 0; index < settings.cores_per_side; ++index) {
    CPU_SET(cores[index], &settings.server_cores);
    CPU_SET(cores[cores.size() / 2 + index], &settings.client_cores);
  }
  return settings;
}

double round_to_hundredths(double value) { return std::round(value * 100) / 100; }

// One system's rates in ascending order.
struct Rates {
  std::vector<double> values;

  [[nodiscard]] double get_median() const { return values[values.size() / 2]; }
  [[nodiscard]] std::string format_range() const {
    return concatenate(round_to_hundredths(get_median()), " (", round_to_hundredths(values.front()),
                       " to ", round_to_hundredths(values.back()), ")");
  }
};

struct Comparison {
  Rates peer;
  Rates rackpool;

  [[nodiscard]] double get_ratio() const {
    return round_to_hundredths(rackpool.get_median() / peer.get_median());
  }
  [[nodiscard]] Json make_row(std::size_t first_column) const {
    return {first_column, peer.values.size(), peer.format_range(), rackpool.format_range(),
            get_ratio()};
  }
  [[nodiscard]] Json make_target(const std::string& name, const char* target, double minimum_ratio,
                                 const char* unit) const {
    return {{"name", name},
            {"target", target},
            {"measured", concatenate(get_ratio(), "x: ", rackpool.format_range(), " against ",
                                     peer.format_range(), " ", unit)},
            {"is_met", get_ratio() >= minimum_ratio},
            {"value", rackpool.get_median()},
            {"unit", unit}};
  }
};

// Times the peer and RackPool alternately. Rates are divided by `unit`, and
// appended to the two arrays of `samples`. The result covers all of those.
Comparison compare_systems(const Settings& settings, std::size_t client_count, double unit,
                           const std::array<StepFactory, 2>& factories, Json& samples) {
  const bool is_one_thread = client_count == 1;
  const std::size_t repeat_count = is_one_thread ? kOneThreadRepeatCount : kRepeatCount;
  const Duration duration = settings.run_duration / (is_one_thread ? 3 : 1);
  std::array<Rates, 2> rates;
  for (std::size_t repeat = 0; repeat < repeat_count; ++repeat) {
    for (std::size_t system = 0; system < factories.size(); ++system) {
      std::vector<Step> steps(client_count);
      for (std::size_t index = 0; index < client_count; ++index)
        steps[index] = factories[system](index);
      // Untimed, because slow start would take a larger share of a peer's short run.
      if (is_one_thread) measure_rate(settings, steps, duration / 10);
      samples[system].push_back(measure_rate(settings, steps, duration) / unit);
    }
  }
  for (std::size_t system = 0; system < rates.size(); ++system) {
    std::ranges::sort(samples[system].get_to(rates[system].values));
  }
  return {rates[0], rates[1]};
}

class Benchmark {
 public:
  Benchmark(const Options& options, Json& samples)
      : samples_(samples), settings_(make_settings(options)) {}

  void compare_lookups(Json& report, std::span<const std::size_t> batch_sizes) {
    const Memcached memcached(settings_);
    Json rows;
    for (const std::size_t batch_size : batch_sizes) {
      const Comparison comparison = compare_systems(
          settings_, client_count_, 1e6,
          {[&](std::size_t) { return memcached.make_lookup_step(batch_size); },
           [&](std::size_t index) { return rack_.make_lookup_step(index, batch_size); }},
          samples_[concatenate("lookups of ", batch_size, " x ", settings_.value_bytes)]);
      rows.push_back(comparison.make_row(batch_size));
      std::cout << "lookups " << rows.back() << '\n';
      if (batch_size < kTargetBatchSize) continue;
      report["targets"].push_back(comparison.make_target(
          concatenate("Lookups over TCP, batches of ", batch_size), "1x memcached", 1, "M/s"));
    }
    add_table(report, "Lookups over TCP, M/s", "Batch size", "memcached", rows,
              concatenate(settings_.key_count, " uniform keys, ", settings_.value_bytes,
                          "-byte values, ", client_count_, " client threads."));
  }

  void compare_reads(Json& report) {
    PlainStream stream(settings_);
    Json rows;
    for (const std::size_t client_count : {std::size_t{1}, client_count_}) {
      const Comparison comparison = compare_systems(
          settings_, client_count, 1e9,
          {[&](std::size_t) { return stream.make_read_step(); },
           [&](std::size_t index) { return rack_.make_read_step(index); }},
          samples_[concatenate("reads of ", client_count, " x ", settings_.read_bytes)]);
      rows.push_back(comparison.make_row(client_count));
      std::cout << "reads " << rows.back() << '\n';
      report["targets"].push_back(
          comparison.make_target(concatenate("Page reads over TCP, ", client_count,
                                             client_count == 1 ? " thread" : " threads"),
                                 "0.7x plain TCP streams", 0.7, "GB/s"));
    }
    add_table(report, "Page reads over TCP, GB/s", "Client threads", "Plain streams", rows,
              concatenate("Reads of ", settings_.read_bytes >> 10,
                          " KiB at random offsets, against one stream per thread."));
  }

 private:
  void add_table(Json& report, const char* title, const char* first_column, const char* peer,
                 const Json& rows, const std::string& note) const {
    report["tables"].push_back(
        {{"title", title},
         {"note", concatenate(note, " Loopback, ", settings_.cores_per_side,
                              " cores on each side, every byte checked. Median and range of all "
                              "runs, which alternate. Only RackPool uses TLS.")},
         {"columns", {first_column, "Runs", peer, "RackPool", "Ratio"}},
         {"rows", rows}});
  }

  Json& samples_;
  const Settings settings_;
  // Enough to keep the cores of both sides busy.
  const std::size_t client_count_ = 3 * static_cast<std::size_t>(settings_.cores_per_side);
  TcpRack rack_{settings_, client_count_};
};

}  // namespace
}  // namespace rackpool::tcp_benchmark

int main(int argc, char** argv) {
  using namespace rackpool::tcp_benchmark;
  Options options;
  CLI::App parser("Compares the TCP back end with memcached and a plain TCP stream.");
  parser.add_option("--output", options.output, "The JSON file to write")->required();
  parser.add_option("--samples", options.samples_file,
                    "Add every run to this JSON file, and report the medians of all runs in it");
  parser.add_flag("--quick", options.is_quick, "Use less data and shorter runs");
  parser.add_option("--parts", options.parts, "The comparisons to run")
      ->check(CLI::IsMember({"lookups", "reads"}));
  parser.add_option("--batch-sizes", options.batch_sizes, "The keys in one lookup request")
      ->check(CLI::Range(1, 4096));
  parser.add_option("--value-bytes", options.value_bytes, "The size of each value")
      ->check(CLI::IsMember({8, 64, 256, 1024, 4096, 16384, 65536}));
  parser.add_option("--read-bytes", options.read_bytes, "The size of each page read")
      ->check(CLI::IsMember({4096, 16384, 131072, 1048576, 8388608}));
  parser.add_option("--devices", options.device_count, "The devices of the pool")
      ->check(CLI::Range(1, 64));
  CLI11_PARSE(parser, argc, argv);
  // With a private mount namespace, the pools' tmpfs mounts end with this process however it ends.
  if (unshare(CLONE_NEWNS) == 0) mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr);
  try {
    Json samples;
    if (std::ifstream file(options.samples_file); file) file >> samples;
    Benchmark benchmark(options, samples);
    Json report;
    if (options.has_part("lookups")) benchmark.compare_lookups(report, options.batch_sizes);
    std::ofstream(options.output) << report.dump(2) << '\n';
    if (options.has_part("reads")) benchmark.compare_reads(report);
    std::ofstream(options.output) << report.dump(2) << '\n';
    if (!options.samples_file.empty()) std::ofstream(options.samples_file) << samples << '\n';
  } catch (const std::exception& error) {
    std::cerr << "tcp_benchmark: " << error.what() << '\n';
    return 1;
  }
}
