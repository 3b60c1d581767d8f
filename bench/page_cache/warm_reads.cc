// The roofline of a warm start, and warm reads at each page size beside memcpy.

#include <algorithm>
#include <thread>

#include "benchmark.h"
#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/base/hash.h"
#include "qualification/load/zipf.h"
#include "qualification/replay/memcpy_peer.h"

namespace rackpool::bench {
namespace {

constexpr std::uint64_t kSeed = 1;
constexpr double kStartBytes = 384e6;
constexpr std::size_t kSmallReadBytes = 4 * kKibibyte;

using ReadFunction = std::function<void(std::uint64_t offset, std::uint64_t size)>;

// Returns the median of five runs.
double measure_seconds(const std::function<void()>& run) {
  std::array<double, 5> seconds{};
  for (double& sample : seconds) {
    const TimePoint begin_time = Clock::now();
    run();
    sample = replay::to_seconds(Clock::now() - begin_time);
  }
  std::ranges::sort(seconds);
  return seconds[seconds.size() / 2];
}

// Returns the milliseconds for 384 MB in sequence.
double measure_sequential_reads(std::uint64_t layer_bytes, const ReadFunction& read) {
  return 1e3 * kStartBytes / layer_bytes * measure_seconds([&] {
           for (std::uint64_t offset = 0; offset < layer_bytes; offset += kPartBytes) {
             read(offset, kPartBytes);
           }
         });
}

// Returns the microseconds for one small read at a random, unaligned offset.
double measure_random_reads(std::uint64_t layer_bytes, const ReadFunction& read) {
  constexpr int kReadCount = 10000;
  rackpool::Random random(1);
  return 1e6 / kReadCount * measure_seconds([&] {
           for (int index = 0; index < kReadCount; ++index) {
             read(random.draw_between(0, layer_bytes - kSmallReadBytes), kSmallReadBytes);
           }
         });
}

void measure_roofline(Json& result, const replay::MemcpyPeer& peer, std::uint64_t layer_bytes) {
  alignas(4096) static thread_local std::array<std::byte, kPartBytes> buffer;
  const auto copy_part = [&](std::uint64_t offset, std::uint64_t) {
    peer.copy_bytes(0, offset, buffer);
  };
  Json rows;
  const auto add_row = [&](std::string_view name, double milliseconds) {
    rows.push_back({name, kStartBytes / milliseconds / 1e6, milliseconds});
  };
  add_row("`memcpy` from memory, one core", measure_sequential_reads(layer_bytes, copy_part));
  copy_part(0, kPartBytes);
  add_row("The check of every byte, in cache",
          measure_sequential_reads(layer_bytes,
                                   [](auto, auto) { check_layer_bytes(kSeed, 0, buffer); }));
  add_row("XXH3 of each 4 KiB, in cache", measure_sequential_reads(layer_bytes, [](auto, auto) {
            for (std::size_t position = 0; position < kPartBytes; position += 4096) {
              static_cast<void>(hash_bytes({&buffer[position], 4096}));
            }
          }));
  const std::uint32_t core_count = get_core_count();
  const double seconds = measure_seconds([&] {
    std::vector<std::jthread> threads;
    threads.reserve(core_count);
    for (std::uint32_t core = 0; core < core_count; ++core) {
      threads.emplace_back([&, core] {
        const std::uint64_t part_count = layer_bytes / kPartBytes;
        for (std::uint64_t part = 0; part < part_count; ++part) {
          copy_part((part + part_count * core / core_count) % part_count * kPartBytes, kPartBytes);
        }
      });
    }
  });
  add_row(concatenate("`memcpy` from memory, ", core_count, " cores together"),
          1e3 * seconds * kStartBytes / (layer_bytes * core_count));
  add_table(result, "Roofline of a warm start",
            "A start is one thread that copies, verifies checksums and checks, so the sum of the "
            "first three times is its cost if they do not overlap. The last rate limits the number "
            "of starts each second. The modelled registry limits a cold start to 312 ms.",
            {"Step", "GB/s", "ms for 384 MB"}, rows);
}

double count_round_trips_per_byte() {
  constexpr std::uint64_t kLayerBytes = 16 * kMebibyte;
  // Only the latency profile counts operations.
  SingleNodeRack rack({.pool_bytes = 4 * kLayerBytes, .round_trip_latency = Duration(1)}, {});
  PageReader cold_reader = rack.open_layer(kSeed);
  rack.read_range(cold_reader, kSeed, 0, kLayerBytes);
  PageReader reader = rack.open_layer(kSeed);
  const std::uint64_t initial_count = rack.get_round_trip_count();
  rack.read_range(reader, kSeed, 0, kLayerBytes);
  return static_cast<double>(rack.get_round_trip_count() - initial_count) / kLayerBytes;
}

}  // namespace

void measure_warm_reads(Json& result, std::uint64_t scale) {
  const std::uint64_t layer_bytes = 1024 * kMebibyte / scale;
  const PoolOptions options{.pool_bytes = 2 * layer_bytes};
  const replay::Workload workload{.layers = {{"", layer_bytes, kSeed}},
                                  .starts = {{.reads = {{0, 0, layer_bytes}}}}};
  const SingleNodeRack peer_rack({.pool_bytes = 16 * kMebibyte}, {});
  const replay::MemcpyPeer peer(workload,
                                get_or_throw(peer_rack.get_rack().create_memory_file(layer_bytes)));
  measure_roofline(result, peer, layer_bytes);

  alignas(4096) std::array<std::byte, kPartBytes> buffer;
  const ReadFunction read_from_peer = [&](std::uint64_t offset, std::uint64_t size) {
    peer.copy_bytes(0, offset, {buffer.data(), size});
    check_layer_bytes(kSeed, offset, {buffer.data(), size});
  };
  Json rows;
  for (const std::size_t page_kibibytes : {16, 64, 128, 256, 512}) {
    const std::size_t page_bytes = page_kibibytes * kKibibyte;
    SingleNodeRack rack(options,
                        {.page_bytes = page_bytes, .extent_page_count = kMebibyte / page_bytes});
    PageReader reader = rack.open_layer(kSeed);
    reader.announce_range(0, layer_bytes);
    rack.read_range(reader, kSeed, 0, layer_bytes);
    reader = rack.open_layer(kSeed);
    const ReadFunction read_from_pool = [&](std::uint64_t offset, std::uint64_t size) {
      rack.read_range(reader, kSeed, offset, size);
    };
    const PoolStatus status = rack.get_status();
    const double overhead_percent =
        100.0 * (status.capacity_bytes - status.free_segment_bytes) / layer_bytes - 100;
    rows.push_back({page_kibibytes, measure_sequential_reads(layer_bytes, read_from_pool),
                    measure_sequential_reads(layer_bytes, read_from_peer),
                    measure_random_reads(layer_bytes, read_from_pool),
                    measure_random_reads(layer_bytes, read_from_peer), overhead_percent,
                    1024 * kMebibyte / page_bytes});
    if (page_bytes == Tuning().page_bytes) {
      add_percent_target(result, "Overhead of pages", "At most 10%", overhead_percent,
                         overhead_percent <= 10);
    }
  }
  add_table(result, "Warm reads by page size",
            "One thread, every byte checked, medians of five. Sequential reads are 128 KiB each; "
            "random reads are 4 KiB and unaligned. The default page is 128 KiB.",
            {"Page (KiB)", "384 MB (ms)", "`memcpy` (ms)", "Random read (µs)", "`memcpy` (µs)",
             "Segment overhead (%)", "Index slots per GiB"},
            rows);
  result["round_trips_per_read_byte"] = count_round_trips_per_byte();
}

}  // namespace rackpool::bench
