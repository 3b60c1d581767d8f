// Times the private cache on the mapped file against memcpy from the same memory.
//
//   cache_microbenchmark DIRECTORY [Google Benchmark flags]
//
// DIRECTORY receives a temporary 2 GiB pool file. Use a tmpfs that is mounted with huge=always.
#include <benchmark/benchmark.h>

#include <cstring>
#include <iostream>
#include <random>

#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/port.h"
#include "core/pool/open_fabric.h"

namespace rackpool {
namespace {

constexpr std::size_t kBatchSize = 16;
constexpr std::uint64_t kDataBytes = std::uint64_t{2} << 30;
const Geometry kGeometry{
    .pool_id = 1, .port_count = 256, .segment_count = 1024, .segment_shift = 21};

enum class Method { memcpy, fast, adversarial };

struct Pool {
  std::shared_ptr<Fabric> fabric;
  std::unique_ptr<PoolMapping> mapping;
};

// Each thread is a node. It loads batches of `batch_size` ranges from random aligned offsets.
void run_loads(benchmark::State& state, const Pool* pool, Method method, std::size_t batch_size) {
  const auto size = static_cast<std::size_t>(state.range(0));
  const std::unique_ptr<Port> owned_port = pool->fabric->create_port(
      pool->fabric->attach({NodeId{static_cast<std::uint32_t>(state.thread_index())}}).value(),
      get_system_runtime(),
      method == Method::adversarial ? CacheMode::adversarial : CacheMode::fast, 1 << 20);
  Port& port = *owned_port;
  port.register_thread();
  const Device& device = pool->mapping->get_device();
  const PoolOffset base = kGeometry.get_segment_offset(SegmentId{0});
  // Page faults of the node's new mapping are not what is measured.
  std::vector<std::byte> output(size * batch_size);
  for (std::uint64_t position = 0; position < kDataBytes; position += 2 << 20) {
    benchmark::DoNotOptimize(port.load_word(base + position));
  }
  std::vector<CachedLoad> loads(batch_size);
  std::mt19937_64 generator(state.thread_index());
  for ([[maybe_unused]] auto iteration : state) {
    for (std::size_t index = 0; index < batch_size; ++index) {
      const PoolOffset offset = base + (generator() & (kDataBytes - 1) & -size);
      loads[index] = {offset, std::span(output).subspan(index * size, size), true};
      for (std::size_t line = 0; method == Method::memcpy && line < std::min(size, 1024UL);
           line += kLineBytes) {
        __builtin_prefetch(device.get_address(offset + line));
      }
    }
    if (method != Method::memcpy) {
      port.load_batch(loads);
    } else {
      for (const CachedLoad& load : loads) {
        std::memcpy(load.output.data(), device.get_address(load.offset), size);
      }
    }
    benchmark::ClobberMemory();
  }
  if (output.back() != std::byte{1}) state.SkipWithError("a load returned wrong bytes");
  state.SetItemsProcessed(state.iterations() * static_cast<std::int64_t>(batch_size));
  state.SetBytesProcessed(state.items_processed() * state.range(0));
}

void register_benchmarks(const Pool& pool) {
  for (const auto& [name, method] : {std::pair("memcpy", Method::memcpy),
                                     {"fast", Method::fast},
                                     {"adversarial", Method::adversarial}}) {
    const std::string suffix = name;
    for (auto* registered :
         {benchmark::RegisterBenchmark(("objects/" + suffix).c_str(), run_loads, &pool, method,
                                       kBatchSize)
              ->Arg(128)
              ->Arg(512),
          benchmark::RegisterBenchmark(("pages/" + suffix).c_str(), run_loads, &pool, method, 1)
              ->Arg(64 << 10)
              ->Arg(1 << 20)}) {
      registered->Threads(1)->Threads(8)->Threads(32)->UseRealTime();
    }
  }
}

}  // namespace
}  // namespace rackpool

int main(int argc, char** argv) {
  using namespace rackpool;
  benchmark::Initialize(&argc, argv);
  const auto path = std::filesystem::path(argc == 2 ? argv[1] : "") / "cache-benchmark-pool";
  const Status status = argc == 2
                            ? create_pool_file(path, kGeometry)
                            : make_error(ErrorCode::invalid_argument, "expected one DIRECTORY");
  if (!status) {
    std::cerr << status.error().describe() << '\n';
    return 1;
  }
  const Pool pool{
      open_local_fabric(path).value(),
      PoolMapping::create(PoolFile::open(path).value(), PoolMapping::Access::read_write).value()};
  std::memset(pool.mapping->get_device().get_address(kGeometry.get_segment_offset(SegmentId{0})), 1,
              kDataBytes);
  register_benchmarks(pool);
  benchmark::RunSpecifiedBenchmarks();
  std::filesystem::remove(path);
}
