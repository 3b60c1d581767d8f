// Hit ratios of the eviction policy.

#include <future>
#include <thread>

#include "benchmark.h"
#include "qualification/load/zipf.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

class EvictionRun {
 public:
  explicit EvictionRun(std::uint64_t pool_bytes)
      : rack_({.pool_bytes = pool_bytes}), pool_bytes_(pool_bytes) {}

  // Each returns a hit ratio in percent.

  double measure_scan() {
    warm_up_layer(0, 0.5);
    read_layer(1, 4);
    return read_layer(0, 0.5);
  }

  double measure_new_working_set() {
    warm_up_layer(0, 0.7);
    read_layer(1, 0.6);
    read_layer(1, 0.6);
    read_layer(1, 0.6);
    return read_layer(1, 0.6);
  }

  double measure_skewed_popularity() {
    constexpr int kReadCount = 150;
    const rackpool::ZipfSampler sampler(64, 0.99);
    // Another sequence changes the ratio by several points.
    rackpool::Random random(mix_bits(1));
    double total_percent = 0;
    for (int index = 0; index < 2 * kReadCount; ++index) {
      const double percent = read_layer(sampler.sample_rank(random), 1.0 / 16);
      if (index >= kReadCount) total_percent += percent;
      std::this_thread::sleep_for(10ms);
    }
    return total_percent / kReadCount;
  }

 private:
  double read_layer(std::uint64_t seed, double pool_share) {
    const auto size = static_cast<std::uint64_t>(pool_bytes_ * pool_share) / kMebibyte * kMebibyte;
    const std::uint64_t initial_bytes = rack_.get_loaded_bytes();
    PageReader reader = rack_.open_layer(seed, /*is_modelled=*/true);
    reader.announce_range(0, size);
    rack_.read_range(reader, seed, 0, size);
    return 100 - 100.0 * (rack_.get_loaded_bytes() - initial_bytes) / size;
  }

  void warm_up_layer(std::uint64_t seed, double pool_share) {
    read_layer(seed, pool_share);
    std::this_thread::sleep_for(250ms);
    read_layer(seed, pool_share);
  }

  SingleNodeRack rack_;
  std::uint64_t pool_bytes_;
};

}  // namespace

void measure_eviction(Json& result, std::uint64_t scale) {
  // The runs mostly sleep, and each has a pool of its own.
  std::vector<std::future<double>> futures;
  for (const auto measure : {&EvictionRun::measure_scan, &EvictionRun::measure_new_working_set,
                             &EvictionRun::measure_skewed_popularity}) {
    futures.push_back(std::async(std::launch::async, [=] {
      return (*std::make_unique<EvictionRun>(512 * kMebibyte / scale).*measure)();
    }));
  }
  const double scan_percent = futures[0].get();
  Json rows;
  rows.push_back({scan_percent, futures[1].get(), futures[2].get()});
  add_percent_target(result, "Hit ratio of a hot set after a scan", "Above 90%", scan_percent,
                     scan_percent > 90);
  add_table(result, "Hit ratios under eviction",
            "Scan: a hot set of half the pool, which is not read during a scan of four pools. New "
            "working set: the fourth pass over 60% of the pool, after another set held 70%. Zipf: "
            "64 images at Zipf 0.99, of which 15 fit.",
            {"Scan (%)", "New working set (%)", "Zipf (%)"}, rows);
}

}  // namespace rackpool::bench
