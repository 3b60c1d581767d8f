#include "services/mount/layers/served_layers.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::mount {

const LayerUser& ServedLayer::get_any_user() const {
  for (const LayerUser& user : users) {
    if (user.get_layer_tree().has_table()) return user;
  }
  return users.front();
}

const LayerUser* ServedLayer::find_user(std::uint64_t tree_number) const {
  const auto user =
      std::ranges::find(users, tree_number, [](const auto& other) { return other.tree->number; });
  return user == users.end() ? nullptr : &*user;
}

void ServedLayers::add_tree(const std::shared_ptr<const Tree>& tree) {
  const image::FileTree& files = tree->chain.get_tree();
  const std::scoped_lock lock(mutex_);
  for (const std::uint32_t index : files.list_mounted_layers()) {
    const std::uint64_t number = tree->layer_numbers[index];
    auto& current = layers_[number];
    ServedLayer layer = current ? *current : ServedLayer{number};
    if (!current) {
      layer.is_file_requested = std::make_shared<std::vector<std::atomic<bool>>>(
          files.layers[index].get_descriptor().file_count);
    }
    layer.users.push_back({tree, index});
    // Any user may answer another's reads.
    RACKPOOL_ASSERT(layer.get_tree().get_identity() == files.layers[index].get_identity());
    current = std::make_shared<const ServedLayer>(std::move(layer));
    if (!tree->is_retired) numbers_[files.layers[index].get_identity()] = number;
  }
  layers_changed_.notify_all();
}

std::vector<std::uint64_t> ServedLayers::remove_tree(const Tree& tree) {
  const image::FileTree& files = tree.chain.get_tree();
  std::vector<std::uint64_t> unused_numbers;
  const std::scoped_lock lock(mutex_);
  for (const std::uint32_t index : files.list_mounted_layers()) {
    const std::uint64_t number = tree.layer_numbers[index];
    ServedLayer layer = *layers_.at(number);
    std::erase_if(layer.users, [&](const LayerUser& user) { return user.tree.get() == &tree; });
    if (layer.users.empty()) {
      unused_numbers.push_back(number);
      layers_.erase(number);
      const auto entry = numbers_.find(files.layers[index].get_identity());
      if (entry != numbers_.end() && entry->second == number) numbers_.erase(entry);
    } else {
      layers_[number] = std::make_shared<const ServedLayer>(std::move(layer));
    }
  }
  return unused_numbers;
}

std::shared_ptr<const ServedLayer> ServedLayers::find_layer(std::uint64_t number) const {
  const std::shared_lock lock(mutex_);
  const auto entry = layers_.find(number);
  return entry == layers_.end() ? nullptr : entry->second;
}

void ServedLayers::begin_restore(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  expected_numbers_.insert(number);
}

void ServedLayers::end_restore(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  expected_numbers_.extract(number);
  layers_changed_.notify_all();
}

bool ServedLayers::is_layer_expected(std::uint64_t number) const {
  const std::shared_lock lock(mutex_);
  return expected_numbers_.contains(number);
}

std::shared_ptr<const ServedLayer> ServedLayers::wait_for_layer(std::uint64_t number) {
  std::shared_lock lock(mutex_);
  layers_changed_.wait(
      lock, [&] { return layers_.contains(number) || !expected_numbers_.contains(number); });
  return layers_.contains(number) ? layers_.at(number) : nullptr;
}

std::uint64_t ServedLayers::find_number(const image::Digest& identity) const {
  const std::shared_lock lock(mutex_);
  const auto entry = numbers_.find(identity);
  return entry == numbers_.end() ? 0 : entry->second;
}

}  // namespace rackpool::mount
