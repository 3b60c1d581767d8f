// The options, requests and results of the image store.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "core/base/duration_histogram.h"
#include "core/base/placement_hint.h"
#include "core/base/runtime.h"
#include "rackpool/node.h"
#include "services/image/format/file_tree.h"
#include "services/image/format/limits.h"
#include "services/image/read_ahead/miss_counters.h"
#include "services/image/start_index/signer_keys.h"
#include "services/registry/client.h"
#include "services/support/clock.h"

namespace rackpool::image {

// A file in StoreOptions::directory. It exists once the store has had work that must go on after a
// restart, although no request arrives: a pin, or a denial to publish.
inline constexpr const char* kResumeMarkerName = "resume";

struct StoreOptions {
  // Holds the tables of pulled images and each tenant's latest credentials for them. The store
  // creates it, accessible to its owner only.
  std::filesystem::path directory;
  // How long a read waits without progress for a failing registry or an unreachable pool.
  Duration retry_timeout = std::chrono::seconds(120);
  // Measures `retry_timeout`, and must be the source of Chain::read's `arrival_time`.
  Clock* refetch_clock = &get_system_clock();
  // How long another node's load may make no progress before this node takes it over.
  Duration stall_timeout = std::chrono::seconds(10);
  // Whether this node also takes over a load that makes progress, if it would be much faster. Tests
  // that count downloads turn it off, because on busy cores any node can be the slower one.
  bool replaces_slow_loader = true;
  // How often the pages of open chains are protected from eviction. The store's background work
  // runs ten times as often.
  Duration protection_interval = std::chrono::seconds(10);
  // How many bytes of one tenant's pages may be protected in the whole rack. Zero: the pool's
  // tenant quota. Pass the same value on every node.
  std::uint64_t protected_quota_bytes = 0;
  // Uncompressed bytes between checkpoints, which is the unit of a refetch.
  std::uint64_t checkpoint_interval_bytes = 8 << 20;
  // How many copies of a layer's pages a pool of several devices keeps: 1 or 2.
  std::uint32_t page_copy_count = 1;
  // Whether idle cores inflate a gzip layer ahead of its stream. With fewer than 8 cores the
  // doubled work gains nothing. See journal/decisions/parallel-inflate.md.
  bool inflate_in_parallel = std::thread::hardware_concurrency() >= 8;
  ImageLimits limits;
  // Whose start indexes pulls use.
  SignerKeys signer_keys;
  // How many bytes of tables `directory` may hold. Zero: half of its file system.
  std::uint64_t table_budget_bytes = 0;
  // Whether this node maps the layer with that LayerTree::get_identity from pinned pages, which are
  // neither evicted nor refetched. If it is set, chains are opened without their tree tables.
  std::function<bool(const Digest&)> is_layer_mapped;
  // Times the expiry of leases. It must outlive the store.
  Clock* clock = &get_system_clock();

  // A span is fetched again as a whole, so its pages share a device.
  [[nodiscard]] PlacementHint make_placement_hint(std::uint64_t layer_hash,
                                                  std::optional<std::size_t> span) const {
    return span && page_copy_count == 1 ? PlacementHint(layer_hash / 2 + *span) : std::nullopt;
  }
};

enum class LayerState {
  waiting,  // Queued, or being loaded by another node or another pull.
  loading,
  loaded,  // Loaded by this pull.
  cached,  // Found in the pool.
};

struct LayerProgress {
  registry::ContentDigest digest;
  std::uint64_t total_bytes = 0;
  std::uint64_t fetched_bytes = 0;
  LayerState state = LayerState::waiting;
};

// Who holds an ImageLease. The first four lease one image, and a pull names one of the first three.
// The others lease a chain.
enum class Owner {
  // `rackpool pull` and `run`: until Store::remove_image, or until the tag names another version.
  tag,
  // `rackpool mount`: until Store::remove_image.
  mount_command,
  // containerd: until Store::release_snapshotter_image.
  snapshotter,
  // `rackpool prefetch --pin`: until Store::unpin_image, or until another version of the tag is
  // pinned.
  pin,
  // A tree of the mount server: until it is unmounted.
  tree,
  // containerd's snapshots above the chain: until the last is removed.
  snapshot,
  // The containers of a tree: until the idle timeout after the last. It is not stored.
  container,
  // A running call or an open Chain: while its guard exists. It is not stored.
  process,
};

struct PullRequest {
  std::string tenant;
  registry::Reference reference;
  registry::Keychain keychain;
  // Called on the pulling thread about ten times a second, and once at the end. Optional.
  std::function<void(std::span<const LayerProgress>)> on_progress;
  // Ends the pull with `unavailable`.
  std::stop_token stop_token;
  Owner owner = Owner::tag;
  // The absolute path of the config.json that `keychain` came from, if any. Refetches read it
  // again.
  std::filesystem::path auth_file;
  // Whether a mount follows. The loaded pages then displace those of idle images, and a layer that
  // the tenant has pulled on this node before is not loaded again, even if the pool has lost it.
  bool is_for_start = false;
  // Whether no pull precedes the image's starts, as for containerd's sandbox image. Its credentials
  // then outlast the tenant's other pulls, as ImageRecord::retained_credentials.
  bool retains_credentials = false;
};

struct ImageLayer {
  registry::Descriptor blob;
  // Computed from the layer's bytes, and equal to the image's claim. With `claimed_diff_id`, it is
  // a provisional id instead (fill/provisional_layer.h).
  Digest diff_id;
  // Names the chain from the bottom layer up to this one.
  Digest chain_id;
  // The number of layers below this one.
  std::size_t index = 0;
  // The layer's file contents. Zero in some migrated records.
  std::uint64_t size_bytes = 0;
  std::uint64_t page_count = 0;
  // Whether the rack has downloaded the blob from this image's own repository.
  bool has_origin = false;
  // EndpointSet::name_suffix of the servers to which `has_origin` applies.
  std::string origin_endpoints;
  // The name of its table, unless that is the one which all users of the blob share.
  std::string table_name;
  // Set if the layer is provisional.
  std::optional<Digest> claimed_diff_id;
  // Whether the layer is provisional, and has not been found to equal the layer that it claims.
  bool is_unverified = false;

  // Whether the layer is provisional or rebuilt, and so says nothing about its blob.
  [[nodiscard]] bool is_from_start_index() const { return claimed_diff_id || !table_name.empty(); }
};

struct Image {
  registry::Reference reference;
  // Of the index or manifest that `reference` names.
  registry::ContentDigest resolved_digest;
  Digest manifest_digest;
  registry::ContentDigest config_digest;
  // As in registry::ResolvedImage.
  bool is_checkpoint = false;
  // Bottom layer first.
  std::vector<ImageLayer> layers;
  // Names the chain of all layers, as the registry's manifest lists them. It does not depend on
  // `layers`. For an image without layers, the digest of no bytes.
  Digest chain_id;
  // The chain to open for a container: `chain_id`, or a provisional chain after a lazy start. Then
  // `layers` and `chain_id` may be mere claims, which only this chain's tenant may rely on.
  Digest tree_chain_id;
  registry::RuntimeConfig runtime_config;
  // The file contents of all layers.
  std::uint64_t size_bytes = 0;
  std::uint64_t page_count = 0;
  // Pages that this pull loaded but that did not fit in the pool.
  std::uint64_t uncached_page_count = 0;
  // As ResolvedImage::documents if the pull has gone without the registry, and otherwise empty.
  std::vector<registry::Document> outage_documents;
  // Keeps the image's tables mapped, and the image in the store even if its tag moves.
  std::shared_ptr<const void> hold;
  // As Chain::get_tree.
  std::shared_ptr<const FileTree> tree;
};

// One version of a reference, with one of its owners.
struct ImageVersion {
  registry::Reference reference;
  Digest manifest_digest;
  Digest chain_id;
  Owner owner = Owner::tag;
};

struct ImageUsage {
  std::string tenant;
  registry::Reference reference;
  Digest manifest_digest;
  std::uint64_t compressed_bytes = 0;
  // File contents of all layers.
  std::uint64_t size_bytes = 0;
  // The part of `size_bytes` that the pool holds now.
  std::uint64_t resident_bytes = 0;
  // The part of `resident_bytes` that needs no space of its own, because it repeats a page of this
  // image or of an earlier image in the list. The sum over the list is the total saving.
  std::uint64_t shared_bytes = 0;
  // What further copies of its layers, one for each further node, would hold of `resident_bytes`.
  // Copies that an earlier image in the list has counted are omitted.
  std::uint64_t copy_bytes = 0;
  // The part of `size_bytes` that has started from an index and is not verified yet. None of it
  // counts as resident.
  std::uint64_t unverified_bytes = 0;
  bool is_mounted = false;
  // The nodes that have pulled the image, in increasing order.
  std::vector<NodeId> node_ids;
  // The latest ImageRecord::last_use_time of those nodes.
  std::chrono::sys_seconds last_use_time;
};

// A layer counts once, however many of the tenant's images and nodes have it.
struct TenantImageUsage {
  std::uint64_t image_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t resident_bytes = 0;
};

enum class ListScope { node, rack };

struct FillCounters {
  // Totals of start indexes, by their outcome.
  std::uint64_t confirmed_index_count = 0;
  std::uint64_t rejected_index_count = 0;
  std::uint64_t ignored_index_count = 0;
  // Fetches for reads of pages that a fill had not brought yet.
  std::uint64_t miss_count = 0;
  std::uint64_t rebuilt_layer_count = 0;
  // The current values.
  std::uint64_t running_count = 0;
  std::uint64_t missing_bytes = 0;
};

// Totals since the store was opened.
struct StoreCounters {
  std::uint64_t pull_count = 0;
  std::uint64_t failed_pull_count = 0;
  // References that were resolved without the registry.
  std::uint64_t outage_pull_count = 0;
  std::uint64_t layer_hit_count = 0;
  std::uint64_t layer_load_count = 0;
  std::uint64_t refetch_count = 0;
  // Pages that were loaded but did not fit in the pool.
  std::uint64_t uncached_page_count = 0;
  // Copies of tables, on disk or in the pool, that did not match their checksum.
  std::uint64_t damaged_table_count = 0;
  // Of the pulls that succeeded.
  DurationCounts pull_durations;
  // The current values.
  std::uint64_t protected_bytes = 0;
  std::uint64_t pinned_image_count = 0;
  // Of the layer tables that refetches keep in memory.
  std::uint64_t refetch_table_bytes = 0;
  MissCounters misses;
  FillCounters fills;
};

// Totals of one tenant on this node.
struct TenantCounters {
  std::string tenant;
  std::uint64_t start_count = 0;
  // Of layers and start indexes, refetches included.
  std::uint64_t registry_bytes = 0;
};

struct StoredTrace {
  // Empty if the pool has none. The tenant can have written them.
  std::string bytes;
  // Whether it was recorded for another image of the same repository.
  bool is_inherited = false;
};

}  // namespace rackpool::image
