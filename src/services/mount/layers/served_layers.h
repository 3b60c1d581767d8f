// The layers that the FUSE mount serves, and the trees that use them.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <string>

#include "services/image/store.h"
#include "services/mount/layers/inode_relocation.h"
#include "services/support/retry_timeout.h"

namespace rackpool::mount {

// One tenant's attached chain.
struct Tree {
  std::uint64_t number = 0;
  std::string tenant;
  image::Chain chain;
  // For each layer of the chain, its ServedLayer::number, or 0 if it is not mounted.
  std::vector<std::uint64_t> layer_numbers;
};

struct LayerUser {
  std::shared_ptr<const Tree> tree;
  std::uint32_t layer_index = 0;

  [[nodiscard]] const image::LayerTree& get_layer_tree() const {
    return tree->chain.get_tree().layers[layer_index];
  }
};

// One EROFS image. All trees of the node that have a layer with its identity share it.
struct ServedLayer {
  // The name of the image's file and of its mount, and the file's inode number. Never reused.
  std::uint64_t number = 0;
  // Never empty. Any of them can read the image.
  std::vector<LayerUser> users;
  // For each file, whether its first block was requested. Only choose_read_ahead uses it.
  std::shared_ptr<std::vector<std::atomic<bool>>> is_file_requested;
  std::shared_ptr<EntryRelocator> relocator = std::make_shared<EntryRelocator>();

  // Prefers a user whose chain has loaded its tables.
  [[nodiscard]] const LayerUser& get_any_user() const;
  [[nodiscard]] const image::LayerTree& get_tree() const { return get_any_user().get_layer_tree(); }
  // Returns null if that tree does not use the layer.
  [[nodiscard]] const LayerUser* find_user(std::uint64_t tree_number) const;
};

// Thread-safe. A change replaces a ServedLayer, so that readers need no lock to use one.
class ServedLayers {
 public:
  // `retry_timeout` is StoreOptions::retry_timeout.
  explicit ServedLayers(Duration retry_timeout = {}) : retry_timeout_(retry_timeout) {}

  [[nodiscard]] Duration get_retry_timeout() const { return retry_timeout_; }

  void add_tree(const std::shared_ptr<const Tree>& tree);
  // The layers that no other tree uses are then no longer served.
  void remove_tree(const Tree& tree);

  // Returns null if no layer has this number.
  [[nodiscard]] std::shared_ptr<const ServedLayer> find_layer(std::uint64_t number) const;
  // Returns 0 if no layer has this identity.
  [[nodiscard]] std::uint64_t find_number(const image::Digest& identity) const;

  // A layer is expected while a tree that has it is being restored. The calls are counted.
  void begin_restore(std::uint64_t number);
  void end_restore(std::uint64_t number);
  [[nodiscard]] bool is_layer_expected(std::uint64_t number) const;
  // As find_layer, but it waits while the layer is expected, up to the retry timeout.
  [[nodiscard]] std::shared_ptr<const ServedLayer> wait_for_layer(std::uint64_t number);
  [[nodiscard]] bool has_waiting_read(std::uint64_t number) const;
  // Ends the calls of `wait_for_layer` for this layer, and their immediate repeats.
  void fail_waiting_reads(std::uint64_t number);

 private:
  struct ExpectedLayer {
    explicit ExpectedLayer(Duration retry_timeout) : timeout(retry_timeout) {}

    std::size_t restore_count = 0;
    std::size_t waiting_read_count = 0;
    // The calls of `fail_waiting_reads`.
    std::uint64_t failure_count = 0;
    image::RetryTimeout timeout;
  };

  const Duration retry_timeout_;
  mutable std::shared_mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<const ServedLayer>> layers_;
  std::map<image::Digest, std::uint64_t> numbers_;
  std::map<std::uint64_t, std::shared_ptr<ExpectedLayer>> expected_layers_;
  std::condition_variable_any layers_changed_;
};

}  // namespace rackpool::mount
