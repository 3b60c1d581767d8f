#include "services/mount/tree_restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "services/mount/fuse/keeper.h"
#include "services/mount/layers/mount_table.h"
#include "services/mount/manifest_check.h"

namespace rackpool::mount {
namespace {

// For the tables of all trees together. The node serves no request meanwhile.
constexpr Duration kRebuildTimeout = std::chrono::seconds(3);

bool is_record_unusable(const Status& status) {
  return has_error(status, ErrorCode::not_found) || has_error(status, ErrorCode::corrupt) ||
         has_error(status, ErrorCode::invalid_argument);
}

// Whether a container has the tree as its root or as a volume.
bool is_tree_in_use(const std::filesystem::path& record_path, std::uint64_t tree_number) {
  const TreeRecord record(record_path);
  const std::filesystem::path directory = record_path.parent_path().parent_path();
  const TreeLayout layout{directory, std::to_string(tree_number)};
  return record.has_snapshot() || !record.try_exclude_containers() ||
         list_overlaid_trees(directory).contains(tree_number) || has_bind_mount_of_root(layout);
}

Status restore_tree(image::Store& store, const std::filesystem::path& record_path, bool has_keeper,
                    const std::stop_token& stop_token, std::set<TreeKey>& restored_keys,
                    RestoredTrees& restored) {
  RACKPOOL_ASSIGN(number, parse_integer<std::uint64_t>(record_path.filename().native()));
  const TreeRecord record(record_path);
  // The numbers of version 0.1.0 have no random bits.
  const std::uint64_t sequence_number = number >> kRandomBitCount;
  restored.end_number =
      std::max(restored.end_number, (sequence_number != 0 ? sequence_number : number) + 1);
  RACKPOOL_ASSIGN(entries, record.read_layers());
  for (const LayerEntry& entry : entries) {
    restored.end_number = std::max(restored.end_number, entry.number + 1);
  }
  RACKPOOL_ASSIGN(key, record.read_key());
  const bool has_later_tree = !restored_keys.insert(key).second;
  if (has_later_tree && record.is_current()) {
    return make_error(ErrorCode::corrupt, "its chain has another tree");
  }
  const auto is_mounted = [&](const image::FileTree& files) {
    const auto get_identity = [&](auto index) {
      return files.layers[index].get_identity().to_hex();
    };
    return std::ranges::equal(files.list_mounted_layers(), entries, {}, get_identity,
                              &LayerEntry::identity);
  };
  const bool is_current = record.is_current();
  auto chain = has_keeper ? open_checked_chain(store, key, is_mounted,
                                               is_current ? stop_token : std::stop_token())
                          : open_checked_chain(store, key, {}, stop_token);
  if (!chain) {
    if (!store.has_chain(key.tenant, key.chain_id)) return tl::unexpected(chain.error());
    if (!has_later_tree && (!has_keeper || record.is_current()))
      restored.pending_numbers.emplace(key, number);
    if (has_keeper && is_current &&
        (stop_token.stop_requested() || is_tree_in_use(record_path, number)))
      restored.kept_layers.emplace(number, entries);
    // The code may be that of a registry's response, which says nothing about the record.
    return make_error(ErrorCode::unavailable, chain.error().describe());
  }
  Tree tree{number, key.tenant, std::move(*chain)};
  const image::FileTree& files = tree.chain.get_tree();
  // Without a keeper, every layer is mounted again, as this release mounts it.
  tree.is_retired = has_later_tree || (has_keeper && (!record.is_current() || files.is_outdated));
  // A full disk must not cost the tree's containers their files.
  std::ignore = record.set_is_current(!tree.is_retired);
  if (!is_mounted(files)) {
    restored.unnumbered_trees.push_back(std::move(tree));
    return {};
  }
  tree.layer_numbers.resize(files.layers.size());
  for (auto entry = entries.begin(); const std::uint32_t index : files.list_mounted_layers()) {
    tree.layer_numbers[index] = entry++->number;
  }
  restored.numbered_trees.push_back(std::move(tree));
  return {};
}

// If records give one number to different layers, none of them can be trusted to be the mounted
// one.
void discard_ambiguous_numbers(RestoredTrees& restored) {
  std::map<std::uint64_t, std::set<image::Digest>> identities;
  for (const Tree& tree : restored.numbered_trees) {
    for (const std::uint32_t index : tree.chain.get_tree().list_mounted_layers()) {
      identities[tree.layer_numbers[index]].insert(
          tree.chain.get_tree().layers[index].get_identity());
    }
  }
  for (Tree& tree : std::exchange(restored.numbered_trees, {})) {
    const bool is_ambiguous = std::ranges::any_of(
        tree.layer_numbers, [&](std::uint64_t number) { return identities[number].size() > 1; });
    (is_ambiguous ? restored.unnumbered_trees : restored.numbered_trees).push_back(std::move(tree));
  }
}

}  // namespace

RestoredTrees restore_trees(image::Store& store,
                            const std::filesystem::directory_iterator& records) {
  std::vector<std::filesystem::path> paths(records, {});
  if (paths.empty()) return {};
  // A chain that was attached again after a failed restore has two records. The later one is used.
  std::ranges::sort(paths, std::greater(), [](const std::filesystem::path& path) {
    return parse_integer<std::uint64_t>(path.filename().native()).value_or(0);
  });
  // Without a keeper, the kernel has lost every recorded mount.
  const auto kept_mount = connect_to_keeper(paths[0].parent_path().parent_path());
  const bool has_keeper = !kept_mount || kept_mount->has_value();
  std::stop_source timeout;
  std::jthread timer;
  // At the thread limit, nothing can be downloaded either.
  std::ignore = start_thread(timer, [&](const std::stop_token& stop_token) {
    sleep_unless_stopped(kRebuildTimeout, stop_token);
    timeout.request_stop();
  });
  RestoredTrees restored;
  for (std::set<TreeKey> restored_keys; const std::filesystem::path& path : paths) {
    const Status status =
        restore_tree(store, path, has_keeper, timeout.get_token(), restored_keys, restored);
    if (status) continue;
    spdlog::warn("cannot restore tree {}: {}", path.string(), status.error().describe());
    if (is_record_unusable(status)) TreeRecord(path).remove();
  }
  discard_ambiguous_numbers(restored);
  return restored;
}

}  // namespace rackpool::mount
