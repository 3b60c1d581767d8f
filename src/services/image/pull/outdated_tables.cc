#include "services/image/pull/outdated_tables.h"

#include "services/image/erofs/tree_builder.h"

namespace rackpool::image {

std::vector<std::string> list_outdated_table_names(std::span<const ImageLayer> layers) {
  std::vector<std::string> names;
  for (const ImageLayer& layer : layers) {
    names.push_back(make_name("layer", {layer.blob.digest.to_hex()}));
    names.push_back(
        make_name("erofs-tree", {std::to_string(layer.index), layer.chain_id.to_hex()}));
  }
  return names;
}

Result<std::shared_ptr<const FileTree>> open_outdated_tree(Context& context,
                                                           std::span<const ImageLayer> layers) {
  const std::vector<std::string> names = list_outdated_table_names(layers);
  // The hold also keeps the layer tables mapped for `builder`.
  const auto owner = std::make_shared<std::pair<FileTree, std::shared_ptr<const void>>>(
      FileTree{.is_outdated = true}, context.tables.hold_tables(names));
  TreeBuilder builder(context.options.limits);
  std::size_t added_count = 0;
  const auto provide_tree_table = [&](std::size_t index) -> Result<MappedTable> {
    const std::string& name = names[2 * index + 1];
    if (const auto file = context.tables.find_on_disk(name)) return *file;
    for (; added_count <= index; ++added_count) {
      const auto file = context.tables.find_on_disk(names[2 * added_count]);
      if (!file) return make_error(ErrorCode::not_found);
      RACKPOOL_ASSIGN(table, LayerTable::parse(file->get_bytes()));
      RACKPOOL_TRY(builder.add_layer(table));
    }
    return context.tables.create_table(name,
                                       std::bind_front(&TreeBuilder::write_table, &builder, index));
  };
  for (std::size_t index = 0; index < layers.size(); ++index) {
    RACKPOOL_ASSIGN(layer, provide_tree_table(index).and_then(LayerTree::open));
    owner->first.layers.push_back(layer);
  }
  return std::shared_ptr<const FileTree>(owner, &owner->first);
}

}  // namespace rackpool::image
