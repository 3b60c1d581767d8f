// One node's images: pulling them into the pool and reading their files.
//
// Every call survives a fence of the node: it waits briefly for the rejoin. Pulls and reads then
// continue without the pool, and prefetches and listings fail with `unavailable`.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "services/image/catalog/image_record.h"

namespace rackpool::image {

namespace detail {
class ChainState;
struct StoreState;
}  // namespace detail

// A tenant's open chain of layers. While it or a copy exists, its pages are protected from eviction
// and its tables stay on disk. Copies are cheap, and must not outlive the store. Thread-safe.
class Chain {
 public:
  [[nodiscard]] const std::string& get_tenant() const;
  [[nodiscard]] const Digest& get_chain_id() const;
  // Bottom layer first.
  [[nodiscard]] std::vector<Digest> list_diff_ids() const;
  // Whether a start index has described a layer (fill/provisional_layer.h). The chain id and that
  // layer's diffID are then provisional ids, also after the verification.
  [[nodiscard]] bool is_provisional() const;
  [[nodiscard]] const Digest& get_claimed_chain_id() const;
  // Whether the verification of a provisional chain has not ended yet.
  [[nodiscard]] bool is_filling() const;
  // Fails with `corrupt` if the verification has rejected the index. Reads of its layers fail too.
  [[nodiscard]] Status check_not_rejected() const;
  // Returns once the start pack has arrived or has stalled, or after a request on `stop_token`.
  void wait_for_start_pack(const std::stop_token& stop_token) const;
  // With StoreOptions::is_layer_mapped, its layers may lack their tables until `load_tables`.
  [[nodiscard]] const FileTree& get_tree() const;
  // Opens the tables as a pull does. `read` calls it too. Earlier results of `get_tree` stay valid.
  [[nodiscard]] Status load_tables() const;
  // Returns a copy whose `load_tables` fails once `stop_token` has a request.
  [[nodiscard]] Chain bind_stop_token(std::stop_token stop_token) const;

  // Fetches missing pages from the repositories of the chain's tenant, and then from those of every
  // other tenant that holds the layer, each with that tenant's credentials. A waiting read fails
  // once `is_needed` returns false. The retry timeout counts from `arrival_time`, or from a page
  // that the registry has served between then and this call.
  [[nodiscard]] Status read(const ImageRange& range,
                            TimePoint arrival_time = std::chrono::steady_clock::now(),
                            const std::function<bool()>& is_needed = {}) const;
  // As `read`, but returns false instead of waiting for the registry or for a rejoin, and for any
  // error.
  [[nodiscard]] bool read_cached(const ImageRange& range) const;
  // The same for several ranges in the same round trips. Their chains are of one Store, and their
  // outputs total about 1 MiB at most.
  struct CachedRead {
    const Chain* chain = nullptr;
    ImageRange range;
    bool is_complete = false;
    // Whether it is incomplete because the node has lost the pool.
    bool is_pool_unreachable = false;
  };
  static void read_cached_batch(std::span<CachedRead> reads);
  // The same for reads that programs wait for over a network; see read_ahead/miss_reader.h.
  static void read_cached_misses(std::span<CachedRead> reads);
  // The same for read-ahead over a network. It takes one read section for each section budget of
  // bytes, and adapts that budget. Returns the new budget, or nullopt if no lookup has reached the
  // pool.
  [[nodiscard]] static std::optional<std::size_t> read_cached_bulk(std::span<CachedRead> reads);

  // A trace is an evictable page of the tenant's own, of up to kMaxValueBytes. Loading never waits
  // for a rejoin.
  [[nodiscard]] StoredTrace load_trace() const;
  [[nodiscard]] Status store_trace(std::string_view bytes) const;
  // As in SmallFileProgress.
  void record_replay(std::size_t range_count) const;

  // Fetches every page that the pool lacks. Fails with `full` unless the pool then holds all pages.
  [[nodiscard]] Status prefetch(const std::stop_token& stop_token = {}) const;
  // A chain is idle while no container runs on it. The pages of any other count as being in use,
  // because a container's repeated reads stay in its kernel's cache. A new chain is idle.
  void set_idle(bool is_idle) const;

 private:
  friend class Store;
  using PageLookupFunction = std::function<Status(Session&, std::span<Lookup>)>;
  static void read_cached_pages(std::span<CachedRead> reads, const PageLookupFunction& look_up);
  explicit Chain(std::shared_ptr<detail::ChainState> state) : state_(std::move(state)) {}
  std::shared_ptr<detail::ChainState> state_;
  std::stop_token stop_token_;
};

// Thread-safe. `node` and `client` must outlive it, and no call may be in progress when it is
// destroyed.
class Store {
 public:
  // Needs neither the registry nor the pool.
  [[nodiscard]] static Result<std::unique_ptr<Store>> open(Node& node, registry::Client& client,
                                                           StoreOptions options);
  ~Store();

  // Resolves the reference at the registry, and loads the layers that the pool lacks or that the
  // tenant must prove access to. Also replaces the tenant's credentials for the repository, in open
  // chains too. Earlier versions of the reference that have no other owner are deleted once they
  // are unused. Identical concurrent pulls share their work. A pull for a container returns before
  // the layers are loaded if a trusted start index describes them; see Image::tree_chain_id.
  [[nodiscard]] Result<Image> pull(const PullRequest& request);
  // As RegistryProbe::check_registries. It is meant to be polled.
  [[nodiscard]] Status check_registries();

  // Opens the chain of any layer of an image that `tenant` has pulled on this node, before a
  // restart too, and otherwise fails with `not_found`. A chain that was open before needs neither
  // the registry nor the pool. Cheap if the chain is open already. `stop_token` cancels only the
  // rebuilding of tables that both the disk and the pool have lost.
  [[nodiscard]] Result<Chain> open_chain(std::string_view tenant, const Digest& chain_id,
                                         const std::stop_token& stop_token = {});

  // Lists the images of `tenant`, or all if it is nullopt. Those of another node are as it last
  // published them, which it does within a second of a change. `omitted_node_ids`, unless null,
  // receives the nodes whose lists have no space in the pool.
  [[nodiscard]] Result<std::vector<ImageUsage>> list_images(
      std::optional<std::string_view> tenant, ListScope scope = ListScope::node,
      std::vector<NodeId>* omitted_node_ids = nullptr);
  // Returns the images of the whole rack, summed by tenant.
  [[nodiscard]] Result<std::map<std::string, TenantImageUsage>> list_tenants(
      std::vector<NodeId>* omitted_node_ids = nullptr);
  // Publishes this node's list of images now.
  [[nodiscard]] Status publish_images();

  // Returns the tenant's images on this node. It does not access the pool.
  [[nodiscard]] std::vector<ImageVersion> find_images(std::string_view tenant,
                                                      const registry::Reference& reference) const;
  // Whether the tenant has a record with the chain `chain_id`, as `open_chain` requires.
  [[nodiscard]] bool has_chain(std::string_view tenant, const Digest& chain_id) const;
  // Whether `owner` keeps any image of the tenant whose layers are the chain `chain_id`.
  [[nodiscard]] bool has_owner(std::string_view tenant, const Digest& chain_id, Owner owner) const;
  // These two return the images of all tenants that `owner` keeps, latest pull first. The second
  // returns only those in which any layer has the chain id `chain_id`.
  [[nodiscard]] std::vector<RecordPointer> list_leased_images(Owner owner) const;
  [[nodiscard]] std::vector<RecordPointer> find_leased_images(const Digest& chain_id,
                                                              Owner owner) const;

  // As `find_leased_images`, for the unverified images that claim the chain `chain_id`. A verified
  // record replaces each, so a caller that needs both kinds calls this function first.
  [[nodiscard]] std::vector<RecordPointer> find_unverified_images(const Digest& chain_id,
                                                                  Owner owner) const;
  // Returns the id of a mounted provisional chain of the tenant that equals the chain `chain_id`.
  [[nodiscard]] std::optional<Digest> find_confirmed_tree(std::string_view tenant,
                                                          const Digest& chain_id) const;
  // Returns the ids of all such chains.
  [[nodiscard]] std::vector<Digest> list_confirmed_trees(std::string_view tenant,
                                                         const Digest& chain_id) const;
  // Waits until the tenant's chain has no unverified layer. Fails with `corrupt` if its index is
  // rejected, and with `not_found` if the chain has no record.
  [[nodiscard]] Status wait_until_verified(std::string_view tenant, const Digest& chain_id,
                                           const std::stop_token& stop_token);

  // Removes the image from this node's list, except for Owner::snapshotter. Chains that are open
  // keep working; once the last is closed, the tables and credentials are deleted. Pages stay in
  // the pool until they are evicted.
  [[nodiscard]] Status remove_image(std::string_view tenant, const registry::Reference& reference);

  // Keeps `image`, the result of the tenant's pull without `is_for_start`, in the pool until
  // `unpin_image`: its pages are evicted last, and are reloaded after any loss. It replaces the pin
  // of another version of the tag. Fails with `full` beyond the tenant's quota.
  [[nodiscard]] Status pin_image(std::string_view tenant, const Image& image);
  [[nodiscard]] Status unpin_image(std::string_view tenant, const registry::Reference& reference);

  // As remove_image, for Owner::snapshotter only.
  [[nodiscard]] Status release_snapshotter_image(std::string_view tenant,
                                                 const Digest& manifest_digest);

  // These three are as in Catalog.
  [[nodiscard]] LeaseTable& get_leases() const;
  [[nodiscard]] bool has_damaged_leases() const;
  [[nodiscard]] Status sync_records();
  // Deletes the records that no lease needs any more, with their credentials, and makes all
  // removals so far survive a power loss.
  [[nodiscard]] Status sync_removals();

  [[nodiscard]] const StoreOptions& get_options() const;
  [[nodiscard]] StoreCounters get_counters() const;
  // Counts a container's start, which is also a use of the tenant's images with that top chain.
  void record_start(const std::string& tenant, const Digest& chain_id);
  // Returns the `max_count` most recently active tenants.
  [[nodiscard]] std::vector<TenantCounters> list_tenant_counters(std::size_t max_count) const;

 private:
  explicit Store(std::unique_ptr<detail::StoreState> state);
  std::unique_ptr<detail::StoreState> state_;
};

}  // namespace rackpool::image
