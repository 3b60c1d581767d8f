#include "services/mount/tree_table.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::mount {

namespace fs = std::filesystem;

std::vector<std::string> TreeEntry::list_layer_names() const {
  std::vector<std::string> names;
  names.reserve(record.layers.size() + 1);
  for (const LayerEntry& layer : record.layers) names.push_back(std::to_string(layer.number));
  return names;
}

std::vector<std::string> TreeEntry::list_lower_names() const {
  std::vector<std::string> names = list_layer_names();
  names.push_back(layout.get_marker_name());
  return names;
}

void TreeTable::load_trees() {
  std::map<std::uint64_t, std::set<std::string>> identities_by_number;
  for (const image::ImageLease& lease : leases_.list_leases(image::Owner::tree)) {
    const TreeRecord record = TreeRecord::decode_lease(lease);
    TreeEntry& entry = add_tree(record.id);
    entry.record = record;
    entry.is_inherited = true;
    // The number of a migrated tree may have no random bits.
    const std::uint64_t sequence_number = record.id.number >> kRandomBitCount;
    end_number_ =
        std::max(end_number_, (sequence_number != 0 ? sequence_number : record.id.number) + 1);
    for (const LayerEntry& layer : record.layers) {
      end_number_ = std::max(end_number_, layer.number + 1);
      identities_by_number[layer.number].insert(layer.identity);
    }
  }
  for (auto& [id, entry] : entries_) {
    // A server that could not read a record may have given its numbers to other layers. Neither
    // layer can then be trusted to be the mounted one.
    const auto is_ambiguous = [&](const LayerEntry& layer) {
      return identities_by_number[layer.number].size() > 1;
    };
    if (std::ranges::any_of(entry.record.layers, is_ambiguous)) entry.record.layers.clear();
    for (const LayerEntry& layer : entry.record.layers) layers_.begin_restore(layer.number);
  }
}

TreeEntry* TreeTable::find_tree(const TreeId& id) {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

TreeEntry* TreeTable::find_latest_tree(const TreeKey& key) {
  const std::vector<TreeId> ids = list_trees(key);
  return ids.empty() ? nullptr : find_tree(ids.back());
}

std::vector<TreeId> TreeTable::list_trees(const TreeKey& key) const {
  std::vector<TreeId> ids;
  for (auto entry = entries_.lower_bound({key}); entry != entries_.end() && entry->first.key == key;
       ++entry) {
    ids.push_back(entry->first);
  }
  return ids;
}

TreeEntry& TreeTable::add_tree(const TreeId& id) {
  return entries_[id] = {.record = {id}, .layout = {directory_, std::to_string(id.number)}};
}

bool TreeTable::has_recorded_layers(const TreeEntry& entry, const image::FileTree& files) const {
  return std::ranges::equal(files.list_mounted_layers(), entry.record.layers,
                            [&](std::uint32_t index, const LayerEntry& layer) {
                              return files.layers[index].get_identity().to_hex() == layer.identity;
                            });
}

Status TreeTable::number_layers(TreeEntry& entry, const image::FileTree& files,
                                const std::function<std::uint64_t()>& allocate_number) {
  RACKPOOL_ASSERT(entry.state == TreeState::restoring && entry.record.layers.empty());
  TreeRecord record{entry.record.id};
  for (const std::uint32_t index : files.list_mounted_layers()) {
    const image::Digest& identity = files.layers[index].get_identity();
    const std::uint64_t number = layers_.find_number(identity);
    record.layers.push_back({number != 0 ? number : allocate_number(), identity.to_hex()});
  }
  RACKPOOL_TRY(leases_.write_lease(record.encode_lease()));
  entry.record = std::move(record);
  for (const LayerEntry& layer : entry.record.layers) layers_.begin_restore(layer.number);
  return {};
}

void TreeTable::serve_tree(TreeEntry& entry, image::Chain chain) {
  RACKPOOL_ASSERT(entry.state == TreeState::restoring &&
                  has_recorded_layers(entry, chain.get_tree()));
  Tree tree{entry.record.id.number, entry.record.id.key.tenant, std::move(chain)};
  const image::FileTree& files = tree.chain.get_tree();
  tree.layer_numbers.resize(files.layers.size());
  for (auto layer = entry.record.layers.begin();
       const std::uint32_t index : files.list_mounted_layers()) {
    tree.layer_numbers[index] = layer++->number;
  }
  std::vector<bool>& was_layer_cold = entry.was_layer_cold.emplace();
  for (const std::uint64_t number : tree.layer_numbers)
    was_layer_cold.push_back(!entry.is_inherited && !layers_.find_layer(number));
  entry.tree = std::make_shared<const Tree>(std::move(tree));
  entry.state = TreeState::attached;
  layers_.add_tree(entry.tree);
  for (const LayerEntry& layer : entry.record.layers) layers_.end_restore(layer.number);
}

std::vector<std::string> TreeTable::release_layers(TreeEntry& entry) {
  if (entry.state == TreeState::restoring) {
    for (const LayerEntry& layer : entry.record.layers) layers_.end_restore(layer.number);
  } else {
    layers_.remove_tree(*std::exchange(entry.tree, nullptr));
    entry.state = TreeState::restoring;
  }
  std::vector<std::string> paths{fs::path(kRootsName) / entry.layout.name,
                                 fs::path(kLayersName) / entry.layout.get_marker_name()};
  for (const LayerEntry& layer : std::exchange(entry.record.layers, {})) {
    if (!layers_.find_layer(layer.number) && !layers_.is_layer_expected(layer.number))
      paths.push_back(fs::path(kLayersName) / std::to_string(layer.number));
  }
  return paths;
}

Result<std::vector<std::string>> TreeTable::erase_tree(TreeEntry& entry) {
  RACKPOOL_TRY(leases_.remove_lease(entry.record.encode_lease().key));
  std::error_code error;
  // The start tracer can replace its list of paths in the directory meanwhile.
  do {
    fs::remove_all(entry.layout.get_state_directory(), error);
  } while (error == std::errc::directory_not_empty ||
           error == std::errc::no_such_file_or_directory);
  std::vector<std::string> paths = release_layers(entry);
  entries_.erase(TreeId(entry.record.id));
  return paths;
}

}  // namespace rackpool::mount
