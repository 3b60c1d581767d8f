// Keeping the layers of open chains in the pool, within each tenant's rack-wide quota.
//
// Each node publishes the layers that its tenants have open. From the lists of all nodes, each one
// computes the same assignment: which node protects the pages of a tenant's layer, how many of them
// fit in that tenant's quota, and which node restores the layer's tables and proof after their
// eviction. Nodes whose lists are out of date repeat or omit that work for one interval, which
// costs only time. No lock is held, so the number of tenants and images is not limited by any
// table.
#pragma once

#include <atomic>
#include <map>

#include "services/image/chain_state.h"
#include "services/image/storage/rack_list.h"

namespace rackpool::image {

// Each step renews the protection of this fraction of the pages.
inline constexpr std::uint32_t kStepsPerInterval = 10;

// Only `get_protected_bytes` and the static methods are thread-safe.
class Protector {
 public:
  explicit Protector(Context& context);

  // Takes all open chains, and keeps none of them open.
  void set_chains(std::span<const std::shared_ptr<detail::ChainState>> chains);
  // Call it kStepsPerInterval times in each protection interval.
  [[nodiscard]] Status run_step();
  [[nodiscard]] std::uint64_t get_protected_bytes() const { return protected_bytes_; }

  // Fails with `full` if `records`, which are one tenant's, exceed its quota together with the
  // layers that other nodes have published as its pins.
  [[nodiscard]] static Status check_pin_quota(Context& context,
                                              std::span<const RecordPointer> records);
  // Ranks the pages with those of pinned images, for a few intervals. Returns how many are present.
  [[nodiscard]] static Result<std::size_t> retain_pages(Context& context,
                                                        std::span<const Key> keys);

 private:
  // An entry of the rack's list. It holds hashes, so it names no tenant or image.
  struct LayerUse {
    std::uint64_t tenant = 0;
    std::uint64_t blob = 0;
    // Of the tenant, the repository, the blob and the chain.
    std::uint64_t id = 0;
    std::uint64_t size_bytes = 0;
    std::uint16_t is_idle = 0;
    std::uint16_t is_pinned = 0;
    // A node without the layer's table can do nothing for it.
    std::uint32_t lacks_table = 0;
  };
  struct OpenedLayer {
    RecordPointer record;
    const ImageLayer* layer = nullptr;
    LayerUse use;
    Digest identity;
    // The layer table, or null.
    TablePointer table;
    // This node's assignment.
    std::uint64_t protected_bytes = 0;
    bool restores_metadata = false;
    // Whether no step has worked on the layer yet.
    bool is_new = true;
  };

  [[nodiscard]] Status assign_layers();
  // Protects one page in `stride`.
  [[nodiscard]] Status protect_pages(const OpenedLayer& opened, std::size_t stride);
  [[nodiscard]] Status restore_metadata(const OpenedLayer& opened);
  [[nodiscard]] Result<std::size_t> protect_keys(std::span<const Key> keys, const LayerUse& use);

  Context& context_;
  RackList uses_;
  // By LayerUse::id.
  std::map<std::uint64_t, OpenedLayer> layers_;
  bool is_assignment_due_ = false;
  std::uint64_t step_count_ = 0;
  std::atomic<std::uint64_t> protected_bytes_{0};
};

}  // namespace rackpool::image
