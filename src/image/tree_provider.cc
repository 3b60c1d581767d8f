#include "image/tree_provider.h"

#include "base/errors.h"
#include "image/layer_provider.h"
#include "image/tree_builder.h"

namespace rackpool::image {
namespace {

class MergePermit {
 public:
  explicit MergePermit(std::counting_semaphore<>& permits) : permits_(permits) {
    permits.acquire();
  }
  MergePermit(const MergePermit&) = delete;
  ~MergePermit() { permits_.release(); }

 private:
  std::counting_semaphore<>& permits_;
};

Result<std::vector<OpenLayer>> open_layers(Context& context, const ImageRecord& record,
                                           std::span<const ImageLayer> layers,
                                           const std::stop_token& stop_token) {
  LayerProvider provider(context, record, stop_token);
  std::vector<OpenLayer> opened;
  for (const ImageLayer& layer : layers) {
    RACKPOOL_ASSIGN(next, provider.open_layer(layer));
    opened.push_back(next);
  }
  return opened;
}

}  // namespace

std::string make_tree_table_name(const ImageLayer& layer) {
  // The count separates a chain from a single layer whose bytes are the text that its id hashes.
  return make_name("tree", {std::to_string(layer.index + 1), layer.chain_id.to_hex()});
}

Result<OpenTree> open_tree(Context& context, const ImageRecord& record,
                           std::span<const ImageLayer> layers, const std::stop_token& stop_token) {
  const std::string name = make_tree_table_name(layers.empty() ? ImageLayer() : layers.back());
  std::optional<MappedTable> file;
  const auto find_table = [&]() -> Result<bool> {
    RACKPOOL_ASSIGN(found, context.tables.find_table(name));
    file = found;
    return file.has_value();
  };
  const auto build_table = [&](const std::function<void()>& /*report_progress*/) -> Status {
    RACKPOOL_ASSIGN(opened, open_layers(context, record, layers, stop_token));
    std::vector<LayerTable> tables;
    tables.reserve(opened.size());
    for (const OpenLayer& layer : opened) tables.push_back(layer.table);
    RACKPOOL_ASSIGN(created, context.tables.create_table(name, [&](int descriptor) {
      const MergePermit permit(context.merge_permits);
      return build_tree(tables, context.options.limits, descriptor);
    }));
    file = created;
    return context.tables.publish_table(name, created);
  };
  RACKPOOL_ASSIGN(is_found, find_table());
  if (!is_found) {
    // The build may have to download a layer, so the lock is per repository, like a layer's.
    RACKPOOL_TRY(context.pool.run_single_flight(
        {.name = make_name("merge", {record.reference.repository.to_string(), name}),
         .is_loaded = find_table,
         .load = build_table,
         .stall_timeout = context.options.stall_timeout,
         .stop_token = stop_token}));
  }
  RACKPOOL_ASSIGN(tree, FileTree::parse(file->get_bytes()));
  if (tree.get_layer_offsets().size() != layers.size()) {
    return make_error(ErrorCode::corrupt, "a tree table has the wrong number of layers");
  }
  return OpenTree{*file, tree};
}

}  // namespace rackpool::image
