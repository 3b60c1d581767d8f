#include "services/image/pull/tree_provider.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/image/erofs/tree_builder.h"
#include "services/image/pull/layer_source.h"

namespace rackpool::image {
namespace {

// A first start waits for the copies of its tables.
constexpr std::size_t kTableThreadCount = 8;
// These threads wait for round trips.
constexpr std::size_t kRemoteTableThreadCount = 24;
// All nodes of a rollout read a tree at once, so a large one is spread over devices.
constexpr std::uint64_t kTreeBytesPerDevice = 2 << 20;
constexpr std::uint64_t kMaxTreeDeviceCount = 12;
constexpr std::uint64_t kMinTrimmedBytes = 64 << 20;
constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(50);

struct TreeOpener {
  // Returns whether every table has been found.
  Result<bool> find_tables() {
    const auto find_table = [&](std::size_t index, const std::string& name) {
      return context.tables.find_table(name).map([&](const TablePointer& table) {
        // Any other table is built again.
        if (table && LayerTree::open(table)) tables[index] = table;
      });
    };
    RACKPOOL_TRY(run_for_tables(list_missing_indexes(), transfer_thread_count, find_table));
    return list_missing_indexes().empty();
  }

  Status build_tables() {
    const std::vector<std::size_t> missing_indexes = list_missing_indexes();
    if (missing_indexes.empty()) return {};
    const std::span needed_layers = layers.first(missing_indexes.back() + 1);
    if (context.pool.get_properties().has_network_latency) copy_layer_tables(needed_layers);
    std::vector<OpenLayer> opened_layers;
    std::uint64_t table_bytes = 0;
    for (const ImageLayer& layer : needed_layers) {
      RACKPOOL_ASSIGN(opened, open_layer(layer));
      // Opening copies a table to the disk, so this cannot wait for the builder's check.
      RACKPOOL_TRY(check_table_bytes(table_bytes += opened.table.get_content_bytes(), limits));
      // The identity and the origin of a provisional layer's tree derive from its provisional id.
      if (layer.claimed_diff_id) opened.table.summary.diff_id = layer.diff_id;
      opened_layers.push_back(opened);
    }
    RACKPOOL_TRY(write_tables(opened_layers));
    std::uint64_t tree_bytes = 0;
    for (const std::size_t index : missing_indexes) tree_bytes += tables[index]->get_size();
    const std::uint64_t device_count =
        std::min(tree_bytes / kTreeBytesPerDevice, kMaxTreeDeviceCount);
    return run_for_tables(missing_indexes, transfer_thread_count,
                          [&](std::size_t index, const std::string& name) {
                            return context.tables.publish_table(name, tables[index], device_count);
                          });
  }

  // Copies tables from the pool to the disk in parallel, until they exceed the image's limit.
  // `open_layer` repeats a copy that has failed, and reports the cause.
  void copy_layer_tables(std::span<const ImageLayer> needed_layers) {
    std::atomic<std::uint64_t> total_bytes = 0;
    const auto copy_table = [&](std::size_t index) -> Status {
      RACKPOOL_TRY(check_table_bytes(total_bytes, limits));
      RACKPOOL_ASSIGN(table,
                      context.tables.find_table(make_layer_table_name(needed_layers[index])));
      if (table) total_bytes += table->get_size();
      return {};
    };
    if (const Status status = run_in_parallel(needed_layers.size(), kTableThreadCount, copy_table);
        !status)
      spdlog::debug("cannot copy a layer table in advance: {}", status.error().describe());
  }

  Result<OpenLayer> open_layer(const ImageLayer& layer) {
    Result<OpenLayer> opened = open_pulled_layer(context, record, layer, stop_token);
    if (opened || !is_refusal(opened.error())) return opened;
    // An unreachable pool may still have the table, so the registry's answer is not final.
    if (!context.pool.run_once(&Session::check_attached)) {
      return make_error(ErrorCode::unavailable,
                        "the pool is unreachable, and " + opened.error().describe());
    }
    // The pool may have become reachable while the registry was asked.
    RACKPOOL_ASSIGN(found, find_layer_table(context, layer));
    return found ? *found : opened;
  }

  // A merge that the memory budget refuses frees its tree, waits, and starts again with twice the
  // charge. No merge waits while it holds memory, so one of them always ends.
  Status write_tables(std::span<const OpenLayer> opened_layers) {
    std::unique_ptr<LoadLimiter::Permit> permit;
    while (!permit) {
      RACKPOOL_TRY(check_not_stopped(stop_token));
      permit = context.merge_limiter.wait_for_permit(record.tenant, stop_token);
    }
    std::uint64_t charged_bytes = 0;
    bool is_refused = false;
    const auto charge_memory = [&](std::uint64_t memory_bytes) -> Status {
      RACKPOOL_TRY(check_not_stopped(stop_token));
      charged_bytes = std::clamp(memory_bytes, charged_bytes, limits.max_merge_memory_bytes);
      Status status = permit->set_charge(charged_bytes);
      is_refused = !status;
      return status;
    };
    while (true) {
      Status status = merge_layers(opened_layers, charge_memory);
      // Otherwise the arena of each thread that has merged keeps the pages of its tree.
      if (charged_bytes > kMinTrimmedBytes) ::malloc_trim(0);
      if (!is_refused) return status;
      for (const std::uint64_t next_bytes = 2 * charged_bytes; is_refused;) {
        sleep_unless_stopped(kMemoryPollInterval, stop_token);
        RACKPOOL_TRY(check_not_stopped(stop_token));
        std::ignore = charge_memory(next_bytes);
      }
    }
  }

  Status merge_layers(std::span<const OpenLayer> opened_layers,
                      const TreeBuilder::MemoryCheck& check_memory) {
    TreeBuilder builder(limits, check_memory);
    for (const OpenLayer& layer : opened_layers) RACKPOOL_TRY(builder.add_layer(layer.table));
    const auto write_table = [&](std::size_t index, const std::string& name) -> Status {
      RACKPOOL_TRY(check_not_stopped(stop_token));
      return context.tables
          .create_table(name, std::bind_front(&TreeBuilder::write_table, &builder, index))
          .map([&](const TablePointer& table) { tables[index] = table; });
    };
    RACKPOOL_TRY(run_for_tables(
        list_missing_indexes(), kTableThreadCount, [&](std::size_t index, const std::string& name) {
          return TreeBuilder::is_merged_layer(index) ? Status{} : write_table(index, name);
        }));
    for (const std::size_t index : list_missing_indexes()) {
      RACKPOOL_TRY(write_table(index, make_tree_table_name(layers[index])));
    }
    return {};
  }

  std::vector<std::size_t> list_missing_indexes() const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < tables.size(); ++index) {
      if (!tables[index]) indexes.push_back(index);
    }
    return indexes;
  }

  // Calls `run_step` in parallel, with each of `indexes` and the name of its table.
  Status run_for_tables(
      std::span<const std::size_t> indexes, std::size_t thread_count,
      const std::function<Status(std::size_t, const std::string&)>& run_step) const {
    return run_in_parallel(indexes.size(), thread_count, [&](std::size_t step) {
      return run_step(indexes[step], make_tree_table_name(layers[indexes[step]]));
    });
  }

  Context& context;
  const ImageRecord& record;
  std::span<const ImageLayer> layers;
  const std::stop_token& stop_token;
  std::vector<TablePointer> tables{layers.size()};
  const std::size_t transfer_thread_count = context.pool.get_properties().has_network_latency
                                                ? kRemoteTableThreadCount
                                                : kTableThreadCount;
  const ImageLimits limits =
      context.options.limits.scale_to_image(record.sum_distinct_blob_bytes());
};

bool has_origins(const FileTree& tree, std::span<const ImageLayer> layers) {
  std::vector<Digest> diff_ids;
  for (const ImageLayer& layer : layers) diff_ids.push_back(layer.diff_id);
  return std::ranges::equal(
      tree.layers, layers, [&](const LayerTree& layer_tree, const ImageLayer& layer) {
        return layer_tree.has_origin(std::span(diff_ids).first(layer.index + 1));
      });
}

Status publish_descriptors(TableStore& tables, const std::string& name, const FileTree& tree) {
  std::vector<TreeDescriptor> descriptors;
  descriptors.reserve(tree.layers.size());
  for (const LayerTree& layer : tree.layers) descriptors.push_back(layer.get_descriptor());
  const auto write_table = [&](int file_descriptor) {
    TableWriter writer(file_descriptor);
    return writer.append_records(0, descriptors).and_then([&] { return writer.finish(); });
  };
  RACKPOOL_ASSIGN(table, tables.create_table(name, write_table));
  return tables.publish_table(name, table);
}

}  // namespace

std::string make_descriptor_table_name(const ImageLayer& top_layer) {
  return make_tree_table_name(top_layer).insert(0, "descriptors-");
}

std::string make_tree_table_name(const ImageLayer& layer) {
  // The index separates a chain from a single layer whose bytes are the text that its id hashes.
  return make_name("erofs2", {std::to_string(layer.index), layer.chain_id.to_hex()});
}

Result<FileTree> open_tree(Context& context, const ImageRecord& record,
                           std::span<const ImageLayer> layers, const std::stop_token& stop_token) {
  TreeOpener opener{context, record, layers, stop_token};
  RACKPOOL_ASSIGN(is_complete, opener.find_tables());
  if (!is_complete) {
    // The build may have to download a layer, so the lock is per repository, like a layer's.
    RACKPOOL_TRY(context.pool.run_single_flight(
        {.name = make_name("merge", {record.reference.repository.to_string(),
                                     make_tree_table_name(layers.back())}),
         .is_loaded = [&] { return opener.find_tables(); },
         .load = [&](const auto& /*report_progress*/) { return opener.build_tables(); },
         .stall_timeout = context.options.stall_timeout,
         .stop_token = stop_token}));
  }
  FileTree tree;
  for (const auto& table : opener.tables) {
    RACKPOOL_ASSIGN(layer, LayerTree::open(table));
    tree.layers.push_back(std::move(layer));
  }
  return tree;
}

Result<FileTree> open_tree_descriptors(Context& context, const ImageRecord& record,
                                       std::span<const ImageLayer> layers,
                                       const std::stop_token& stop_token) {
  const std::string name = make_descriptor_table_name(layers.back());
  RACKPOOL_ASSIGN(table, context.tables.find_table(name));
  if (table) {
    const auto descriptors =
        table->read_section<TreeDescriptor>(0).value_or(std::vector<TreeDescriptor>());
    FileTree tree{std::vector<LayerTree>(descriptors.begin(), descriptors.end())};
    if (has_origins(tree, layers)) {
      // The tables of a chain that FUSE has served are on disk, and its next read needs them.
      if (!context.tables.find_on_disk(make_tree_table_name(layers.back()))) return tree;
      return open_tree(context, record, layers, stop_token);
    }
  }
  RACKPOOL_ASSIGN(tree, open_tree(context, record, layers, stop_token));
  // After a failure, the next call opens the tables too.
  std::ignore = publish_descriptors(context.tables, name, tree);
  return std::move(tree);
}

}  // namespace rackpool::image
