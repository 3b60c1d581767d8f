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
    numbers_[files.layers[index].get_identity()] = number;
  }
  layers_changed_.notify_all();
}

void ServedLayers::remove_tree(const Tree& tree) {
  const image::FileTree& files = tree.chain.get_tree();
  const std::scoped_lock lock(mutex_);
  for (const std::uint32_t index : files.list_mounted_layers()) {
    const std::uint64_t number = tree.layer_numbers[index];
    ServedLayer layer = *layers_.at(number);
    std::erase_if(layer.users, [&](const LayerUser& user) { return user.tree.get() == &tree; });
    if (layer.users.empty()) {
      layers_.erase(number);
      const auto entry = numbers_.find(files.layers[index].get_identity());
      if (entry != numbers_.end() && entry->second == number) numbers_.erase(entry);
    } else {
      layers_[number] = std::make_shared<const ServedLayer>(std::move(layer));
    }
  }
}

std::shared_ptr<const ServedLayer> ServedLayers::find_layer(std::uint64_t number) const {
  const std::shared_lock lock(mutex_);
  const auto entry = layers_.find(number);
  return entry == layers_.end() ? nullptr : entry->second;
}

void ServedLayers::begin_restore(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<ExpectedLayer>& layer = expected_layers_[number];
  if (!layer) layer = std::make_shared<ExpectedLayer>(retry_timeout_);
  ++layer->restore_count;
}

void ServedLayers::end_restore(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  if (--expected_layers_.at(number)->restore_count == 0) expected_layers_.erase(number);
  layers_changed_.notify_all();
}

bool ServedLayers::is_layer_expected(std::uint64_t number) const {
  const std::shared_lock lock(mutex_);
  return expected_layers_.contains(number);
}

std::shared_ptr<const ServedLayer> ServedLayers::wait_for_layer(std::uint64_t number) {
  const TimePoint arrival_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  if (expected_layers_.contains(number)) {
    const std::shared_ptr<ExpectedLayer> layer = expected_layers_.at(number);
    const auto has_wait_ended = [&, failure_count = layer->failure_count] {
      return layers_.contains(number) || layer->restore_count == 0 ||
             layer->failure_count != failure_count;
    };
    if (!layer->timeout.has_expired(arrival_time, {}, arrival_time)) {
      ++layer->waiting_read_count;
      layers_changed_.wait_until(lock, add_saturating(arrival_time, retry_timeout_),
                                 has_wait_ended);
      --layer->waiting_read_count;
    }
    if (!layers_.contains(number)) layer->timeout.record_expiry(std::chrono::steady_clock::now());
  }
  return layers_.contains(number) ? layers_.at(number) : nullptr;
}

bool ServedLayers::has_waiting_read(std::uint64_t number) const {
  const std::shared_lock lock(mutex_);
  return expected_layers_.contains(number) && expected_layers_.at(number)->waiting_read_count != 0;
}

void ServedLayers::fail_waiting_reads(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  ExpectedLayer& layer = *expected_layers_.at(number);
  // Another tree with the layer may still be restored.
  if (layer.restore_count == 1) ++layer.failure_count;
  layers_changed_.notify_all();
}

std::uint64_t ServedLayers::find_number(const image::Digest& identity) const {
  const std::shared_lock lock(mutex_);
  const auto entry = numbers_.find(identity);
  return entry == numbers_.end() ? 0 : entry->second;
}

}  // namespace rackpool::mount
