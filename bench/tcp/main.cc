// Compares the TCP back end with memcached, a plain TCP stream, a Redis cluster, and itself on
// fewer devices, all on loopback.
#include <sys/mount.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/base/cores.h"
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
constexpr std::uint32_t kClusterDeviceCount = 4;

struct Options {
  std::filesystem::path output;
  std::filesystem::path samples_file;
  bool is_quick = false;
  std::vector<std::string> parts{"lookups", "reads"};
  std::vector<std::size_t> batch_sizes{1, 4, 16, 64, 256};
  std::size_t value_bytes = Settings{}.value_bytes;
  std::size_t read_bytes = Settings{}.read_bytes;
  std::uint32_t device_count = 1;
  std::size_t side_core_count = std::max(get_core_count() / 4, 1U);
};

std::vector<int> list_usable_cores() {
  cpu_set_t usable;
  sched_getaffinity(0, sizeof usable, &usable);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &usable)) cores.push_back(core);
  }
  return cores;
}

// Servers get the first cores of the first half, and clients those of the second.
Settings make_settings(const Options& options, bool has_values, bool has_pages) {
  const bool is_quick = options.is_quick;
  const std::uint64_t content_bytes = std::uint64_t{is_quick ? 128U : 1024U} << 20;
  const std::uint64_t key_count =
      std::min<std::uint64_t>(is_quick ? 50'000 : 500'000, content_bytes / 4 / options.value_bytes);
  Settings settings{.key_count = has_values ? key_count : 1000,
                    .value_bytes = options.value_bytes,
                    .read_bytes = options.read_bytes,
                    .content_bytes = has_pages ? content_bytes : 0,
                    .run_duration = is_quick ? 150ms : 600ms,
                    .device_count = options.device_count};
  const std::vector<int> cores = list_usable_cores();
  for (std::size_t index = 0; index < options.side_core_count; ++index) {
    settings.server_cores.push_back(cores[index]);
    settings.client_cores.push_back(cores[cores.size() / 2 + index]);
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
  [[nodiscard]] Json make_target(const std::string& name, const std::string& target,
                                 double minimum_ratio, const char* unit) const {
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

void add_table(Json& report, const std::string& title, const std::array<std::string, 3>& columns,
               const Json& rows, const std::string& note) {
  report["tables"].push_back(
      {{"title", title},
       {"note",
        note + " Loopback, every byte checked. Median and range of all runs, which alternate."},
       {"columns", {columns[0], "Runs", columns[1], columns[2], "Ratio"}},
       {"rows", rows}});
}

std::string describe_keys(const Settings& settings, std::size_t client_count) {
  return concatenate(settings.key_count, " uniform keys, ", settings.value_bytes, "-byte values, ",
                     client_count, " client threads.");
}

std::string describe_sides(const Settings& settings) {
  return concatenate(" Each side has ", settings.server_cores.size(),
                     " cores. Only RackPool uses TLS.");
}

// Enough to keep the cores of both sides busy.
std::size_t count_clients(const Settings& settings) { return 3 * settings.client_cores.size(); }

struct Benchmark {
  // Returns the table's row of `comparison`, and prints it.
  static Json make_row(const std::string& name, const Comparison& comparison,
                       std::size_t first_column) {
    const Json row = comparison.make_row(first_column);
    std::cout << name << ' ' << row << '\n' << std::flush;
    return row;
  }

  void compare_lookups() {
    const Settings settings = make_settings(options, /*has_values=*/true, /*has_pages=*/false);
    const std::size_t client_count = count_clients(settings);
    TcpRack rack(settings, client_count);
    const Memcached memcached(settings);
    Json rows;
    for (const std::size_t batch_size : options.batch_sizes) {
      const Comparison comparison = compare_systems(
          settings, client_count, 1e6,
          {[&](std::size_t) { return memcached.make_lookup_step(batch_size); },
           [&](std::size_t index) {
             return rack.make_batch_step(index, Operation::get, batch_size);
           }},
          samples[concatenate("lookups of ", batch_size, " x ", settings.value_bytes)]);
      rows.push_back(make_row("lookups", comparison, batch_size));
      if (batch_size < kTargetBatchSize) continue;
      report["targets"].push_back(comparison.make_target(
          concatenate("Lookups over TCP, batches of ", batch_size), "1x memcached", 1, "M/s"));
    }
    add_table(report, "Lookups over TCP, M/s", {"Batch size", "memcached", "RackPool"}, rows,
              describe_keys(settings, client_count) + describe_sides(settings));
  }

  void compare_reads() {
    const Settings settings = make_settings(options, /*has_values=*/false, /*has_pages=*/true);
    TcpRack rack(settings, count_clients(settings));
    PlainStream stream(settings);
    Json rows;
    for (const std::size_t client_count : {std::size_t{1}, count_clients(settings)}) {
      const Comparison comparison = compare_systems(
          settings, client_count, 1e9,
          {[&](std::size_t) { return stream.make_read_step(); },
           [&](std::size_t index) { return rack.make_read_step(index); }},
          samples[concatenate("reads of ", client_count, " x ", settings.read_bytes)]);
      rows.push_back(make_row("reads", comparison, client_count));
      report["targets"].push_back(
          comparison.make_target(concatenate("Page reads over TCP, ", client_count,
                                             client_count == 1 ? " thread" : " threads"),
                                 "0.7x plain TCP streams", 0.7, "GB/s"));
    }
    add_table(report, "Page reads over TCP, GB/s", {"Client threads", "Plain streams", "RackPool"},
              rows,
              concatenate("Reads of ", settings.read_bytes >> 10,
                          " KiB at random offsets, against one stream per thread.",
                          describe_sides(settings)));
  }

  using BatchStepFactory = std::function<Step(std::size_t, Operation, std::size_t)>;
  struct BatchPeer {
    std::string name;
    BatchStepFactory make_step;
    double minimum_ratio = 0;
    std::string note;
  };

  void compare_batches(const Settings& settings, std::size_t client_count, const BatchPeer& peer) {
    TcpRack rack(settings, client_count);
    const std::string rack_name = concatenate(settings.device_count, " devices");
    for (const Operation operation : {Operation::put, Operation::get}) {
      const std::string name = concatenate(operation == Operation::get ? "Gets" : "Puts", " on ",
                                           rack_name, " against ", peer.name);
      Json rows;
      for (const std::size_t size : options.batch_sizes) {
        const Comparison comparison = compare_systems(
            settings, client_count, 1e6,
            {[&](std::size_t index) { return peer.make_step(index, operation, size); },
             [&](std::size_t index) { return rack.make_batch_step(index, operation, size); }},
            samples[concatenate(name, ": ", size, " x ", settings.value_bytes)]);
        rows.push_back(make_row(name, comparison, size));
        if (size < kTargetBatchSize) continue;
        report["targets"].push_back(comparison.make_target(concatenate(name, ", batches of ", size),
                                                           concatenate(peer.minimum_ratio, "x"),
                                                           peer.minimum_ratio, "M/s"));
      }
      add_table(report, name + ", M/s", {"Batch size", peer.name, rack_name}, rows,
                describe_keys(settings, client_count) + peer.note);
    }
  }

  void compare_with_redis() {
    Settings settings = make_settings(options, /*has_values=*/true, /*has_pages=*/false);
    if (settings.device_count == 1) settings.device_count = kClusterDeviceCount;
    const RedisCluster redis(settings);
    compare_batches(settings, count_clients(settings),
                    {"a Redis cluster",
                     [&](std::size_t, Operation operation, std::size_t size) {
                       return redis.make_batch_step(operation, size);
                     },
                     2,
                     " Redis has a primary and a replica for each core, and a batch of SETs ends "
                     "with WAIT." +
                         describe_sides(settings)});
  }

  // Each device gets one core, and the clients all but the first `max_device_count`.
  [[nodiscard]] static Settings assign_devices(Settings settings, std::uint32_t device_count,
                                               std::uint32_t max_device_count) {
    const std::vector<int> cores = list_usable_cores();
    if (cores.size() <= max_device_count)
      throw std::runtime_error(concatenate("this part needs over ", max_device_count, " cores"));
    settings.device_count = device_count;
    settings.server_cores.assign(cores.begin(), cores.begin() + device_count);
    settings.client_cores.assign(cores.begin() + max_device_count, cores.end());
    return settings;
  }

  void compare_batch_scaling() {
    const Settings values = make_settings(options, /*has_values=*/true, /*has_pages=*/false);
    const Settings settings = assign_devices(values, 8, 8);
    const std::size_t client_count = settings.client_cores.size();
    TcpRack small_rack(assign_devices(values, 3, 8), client_count);
    compare_batches(settings, client_count,
                    {"3 devices", std::bind_front(&TcpRack::make_batch_step, &small_rack), 2.2,
                     " Each device has one core."});
  }

  void compare_read_scaling() {
    const Settings pages = make_settings(options, /*has_values=*/false, /*has_pages=*/true);
    const Settings settings = assign_devices(pages, 4, 4);
    const std::size_t client_count = settings.client_cores.size();
    TcpRack small_rack(assign_devices(pages, 1, 4), client_count);
    TcpRack rack(settings, client_count);
    const std::string name = "Page reads on 4 devices against one";
    const Comparison comparison =
        compare_systems(settings, client_count, 1e9,
                        {std::bind_front(&TcpRack::make_read_step, &small_rack),
                         std::bind_front(&TcpRack::make_read_step, &rack)},
                        samples[concatenate(name, ": ", settings.read_bytes)]);
    report["targets"].push_back(comparison.make_target(name, "3.2x", 3.2, "GB/s"));
    add_table(report, name + ", GB/s", {"Client threads", "One device", "4 devices"},
              Json::array({make_row(name, comparison, client_count)}), "Each device has one core.");
  }

  const Options& options;
  Json samples;
  Json report;
};

const std::map<std::string, void (Benchmark::*)()> kParts{
    {"lookups", &Benchmark::compare_lookups},
    {"reads", &Benchmark::compare_reads},
    {"redis", &Benchmark::compare_with_redis},
    {"batch-scaling", &Benchmark::compare_batch_scaling},
    {"read-scaling", &Benchmark::compare_read_scaling}};

}  // namespace
}  // namespace rackpool::tcp_benchmark

int main(int argc, char** argv) {
  using namespace rackpool::tcp_benchmark;
  Options options;
  CLI::App parser("Compares the TCP back end with its peers, and with itself on fewer devices.");
  parser.add_option("--output", options.output, "The JSON file to write")->required();
  parser.add_option("--samples", options.samples_file,
                    "Add every run to this JSON file, and report the medians of all runs in it");
  parser.add_flag("--quick", options.is_quick, "Use less data and shorter runs");
  parser
      .add_option(
          "--parts", options.parts,
          "The comparisons to run. Those of several devices are in the default from 16 cores on")
      ->check(CLI::IsMember(kParts));
  parser.add_option("--batch-sizes", options.batch_sizes, "The keys in one lookup request")
      ->check(CLI::Range(1, 4096));
  parser.add_option("--value-bytes", options.value_bytes, "The size of each value")
      ->check(CLI::IsMember({8, 64, 256, 1024, 4096, 16384, 65536}));
  parser.add_option("--read-bytes", options.read_bytes, "The size of each page read")
      ->check(CLI::IsMember({4096, 16384, 131072, 1048576, 8388608}));
  parser.add_option("--devices", options.device_count, "The devices of the pool")
      ->check(CLI::Range(1, 64));
  parser
      .add_option("--side-cores", options.side_core_count,
                  "The cores of the servers, and of the clients")
      ->check(CLI::Range(1U, std::max(rackpool::get_core_count() / 2, 1U)));
  CLI11_PARSE(parser, argc, argv);
  if (parser.count("--parts") == 0 && !options.is_quick && rackpool::get_core_count() >= 16)
    options.parts.insert(options.parts.end(), {"redis", "read-scaling", "batch-scaling"});
  // With a private mount namespace, the pools' tmpfs mounts end with this process however it ends.
  if (unshare(CLONE_NEWNS) == 0) mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr);
  try {
    Benchmark benchmark{options};
    if (std::ifstream file(options.samples_file); file) file >> benchmark.samples;
    for (const std::string& part : options.parts) {
      std::invoke(kParts.at(part), benchmark);
      std::ofstream(options.output) << benchmark.report.dump(2) << '\n';
    }
    if (!options.samples_file.empty())
      std::ofstream(options.samples_file) << benchmark.samples << '\n';
  } catch (const std::exception& error) {
    std::cerr << "tcp_benchmark: " << error.what() << '\n';
    return 1;
  }
}
