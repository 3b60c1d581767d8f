// Pulls one image into an empty pool and then onto new nodes, and prints the times as JSON.
// Usage: images_pull_timer DIRECTORY REFERENCE POOL_BYTES parallel|serial|roofline
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/errors.h"
#include "image/merged_tree.h"
#include "services/image/decode/decoder.h"
#include "services/image/store.h"
#include "tools/rack/memory_pool.h"

namespace rackpool::image {
namespace {

using nlohmann::json;

constexpr std::uint32_t kWarmNodeCount = 9;

class Stopwatch {
 public:
  // Returns the seconds since the last call or since construction.
  double take_elapsed_seconds() {
    const auto start = std::exchange(start_, std::chrono::steady_clock::now());
    return std::chrono::duration<double>(start_ - start).count();
  }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

std::uint64_t read_private_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "RssAnon:") continue;
  std::uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes << 10;
}

// Times the two serial steps of the largest layer on one core, from memory.
Result<json> measure_roofline(const registry::Reference& reference) {
  registry::Client client;
  RACKPOOL_ASSIGN(image, client.resolve_image(reference, {}));
  const registry::Layer layer =
      std::ranges::max(image.layers, {}, [](const auto& entry) { return entry.blob.size; });
  std::vector<std::byte> blob;
  RACKPOOL_TRY(client.stream_blob(reference.repository, {}, layer.blob, [&](Bytes bytes) {
    blob.insert(blob.end(), bytes.begin(), bytes.end());
    return Status{};
  }));
  BufferPool buffers(1 << 20);
  registry::Hasher hasher;
  double inflate_s = 0;
  double hash_s = 0;
  Stopwatch stopwatch;
  const auto hash_block = [&](const Block& block) {
    inflate_s += stopwatch.take_elapsed_seconds();
    hasher.update(block.get_bytes());
    hash_s += stopwatch.take_elapsed_seconds();
    return Status{};
  };
  const auto decoder = create_decoder(detect_compression(blob), {&buffers, hash_block});
  RACKPOOL_TRY(decoder->decode(blob).and_then([&] { return decoder->finish(); }));
  if (hasher.finish() != layer.diff_id) return make_error(ErrorCode::corrupt, "wrong diffID");
  return json{{"inflate_s", inflate_s}, {"hash_s", hash_s}};
}

// Reads every page of a file that has whole pages, and compares it with its digest.
Status verify_pages(const Chain& chain) {
  const FileTree& tree = chain.get_tree();
  std::vector<std::byte> page(kPageBytes);
  for (const std::uint32_t index : tree.list_mounted_layers()) {
    RACKPOOL_ASSIGN(files, tree.layers[index].read_files());
    for (const FileRecord& file : files) {
      if (file.size <= kMaxPackedFileBytes) continue;
      const std::uint64_t start = std::uint64_t{file.first_block} * erofs::kBlockBytes;
      for (std::uint64_t offset = 0; offset < file.size; offset += kPageBytes) {
        RACKPOOL_ASSIGN(record,
                        tree.read_page(file.layer_index, file.first_page + offset / kPageBytes));
        const MutableBytes output = std::span(page).first(record.size);
        RACKPOOL_TRY(chain.read({index, start + offset, output}));
        if (registry::compute_digest(output) != record.digest) {
          return make_error(ErrorCode::corrupt,
                            concatenate("wrong bytes in ", tree.layers[index].get_path(file)));
        }
      }
    }
  }
  return {};
}

// Node 0 loads the image. Each other node then sees it for the first time.
Status time_node(std::uint32_t index, StoreOptions options, const registry::Reference& reference,
                 json& report) {
  RACKPOOL_ASSIGN(node, Node::join({.location = {options.directory}, .node_id = NodeId{index}}));
  options.directory /= std::to_string(index);
  registry::Client client;
  RACKPOOL_ASSIGN(store, Store::open(node, client, options));
  std::atomic<std::uint64_t> peak_bytes = 0;
  const std::jthread sampler([&](const std::stop_token& stop_token) {
    while (index == 0 && !stop_token.stop_requested()) {
      peak_bytes = std::max(peak_bytes.load(), read_private_bytes());
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  });
  Stopwatch stopwatch;
  const std::clock_t start_clock = std::clock();
  double layers_s = 0;
  const auto record_progress = [&](auto /*layers*/) {
    layers_s += stopwatch.take_elapsed_seconds();
  };
  RACKPOOL_ASSIGN(image, store->pull({"tenant", reference, {}, record_progress}));
  RACKPOOL_ASSIGN(chain, store->open_chain("tenant", image.chain_id));
  const double tree_s = stopwatch.take_elapsed_seconds();
  const json times{{"total_s", layers_s + tree_s},
                   {"tree_s", tree_s},
                   {"processor_s", 1.0 * (std::clock() - start_clock) / CLOCKS_PER_SEC}};
  if (index > 0) {
    report["warm"].push_back(times);
    return index == kWarmNodeCount ? verify_pages(chain) : Status{};
  }
  report["cold"] = times;
  report["peak_private_bytes"] = peak_bytes.load();
  report["inode_count"] = 1 + MergedTree(chain.get_tree()).get_files().size();
  report["page_count"] = image.page_count;
  return {};
}

Result<json> run_benchmark(std::span<char*> arguments) {
  if (arguments.size() != 5) return make_error(ErrorCode::invalid_argument, "expected 4 arguments");
  const std::string_view mode = arguments[4];
  const StoreOptions options{.directory = arguments[1], .inflate_in_parallel = mode == "parallel"};
  RACKPOOL_ASSIGN(reference, registry::Reference::parse(arguments[2]));
  if (mode == "roofline") return measure_roofline(reference);
  RACKPOOL_TRY(rack::create_memory_pool(options.directory, {.pool_bytes = std::stoull(arguments[3]),
                                                            .node_count = 1 + kWarmNodeCount}));
  json report;
  Status status;
  for (std::uint32_t index = 0; status && index <= kWarmNodeCount; ++index) {
    status = time_node(index, options, reference, report);
  }
  RACKPOOL_TRY(rack::remove_memory_pool(options.directory));
  return status.map([&] { return report; });
}

}  // namespace
}  // namespace rackpool::image

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  const auto report = rackpool::image::run_benchmark({arguments, arguments + argument_count});
  if (!report) {
    std::cerr << report.error().describe() << '\n';
    return 1;
  }
  std::cout << *report << '\n';
}
