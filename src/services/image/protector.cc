#include "services/image/protector.h"

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/base/units.h"
#include "core/page_cache/page_pins.h"

namespace rackpool::image {
namespace {

// Protection outlasts the interval, so that another node can take a layer over without a gap.
constexpr int kProtectedIntervalCount = 3;
// A running container counts as having used its pages this many steps ago. That ranks them above
// the images of finished containers, and below an image that is being loaded or read.
constexpr int kRunningUseAgeSteps = 2;
// A step checks the metadata of about this many layers at most.
constexpr std::size_t kMaxLayersPerStep = 256;

std::uint64_t hash_parts(std::initializer_list<std::string_view> parts) {
  return std::hash<std::string>()(make_name("use", parts));
}

RackList open_use_list(Context& context) {
  return {context.pool, make_name("layer-uses", {}),
          kProtectedIntervalCount * context.options.protection_interval};
}

// A migrated record may have only the compressed size.
std::uint64_t get_layer_bytes(const ImageLayer& layer) {
  return layer.page_count != 0 ? layer.size_bytes : layer.blob.size;
}

}  // namespace

Protector::Protector(Context& context) : context_(context), uses_(open_use_list(context)) {}

Status Protector::check_pin_quota(Context& context, std::span<const RecordPointer> records) {
  std::map<std::uint64_t, std::uint64_t> sizes_by_blob;
  for (const RecordPointer& record : records) {
    for (const ImageLayer& layer : record->layers)
      sizes_by_blob[hash_parts({layer.blob.digest.to_hex()})] = get_layer_bytes(layer);
  }
  const std::uint64_t tenant = hash_parts({records.front()->tenant});
  RACKPOOL_TRY(open_use_list(context).read_entries([&](NodeId, std::string_view entry) {
    LayerUse use;
    std::memcpy(&use, entry.data(), std::min(entry.size(), sizeof use));
    if (use.tenant == tenant && use.is_pinned != 0) sizes_by_blob[use.blob] = use.size_bytes;
  }));
  std::uint64_t pinned_bytes = 0;
  for (const auto& [blob, size_bytes] : sizes_by_blob) pinned_bytes += size_bytes;
  const std::uint64_t quota_bytes = context.get_protected_quota_bytes();
  if (quota_bytes == 0 || pinned_bytes <= quota_bytes) return {};
  return make_error(ErrorCode::full,
                    concatenate("the tenant's pinned images would have ", format_size(pinned_bytes),
                                ", which exceeds its quota of ", format_size(quota_bytes)));
}

Result<std::size_t> Protector::retain_pages(Context& context, std::span<const Key> keys) {
  std::size_t present_count = 0;
  RACKPOOL_TRY(context.pool.run_once([&](Session& session) {
    return page_cache::retain_pages(session, keys,
                                    kProtectedIntervalCount * context.options.protection_interval)
        .map([&](std::size_t count) { present_count = count; });
  }));
  return present_count;
}

Status Protector::run_step() {
  if (is_assignment_due_) {
    std::vector<std::string> entries;
    entries.reserve(layers_.size());
    for (const auto& [id, opened] : layers_) {
      entries.emplace_back(reinterpret_cast<const char*>(&opened.use), sizeof(LayerUse));
    }
    uses_.set_entries(entries);
  }
  // On a full pool the other nodes do not see this one, and repeat its work.
  std::ignore = uses_.publish_entries();
  if (++step_count_ % kStepsPerInterval == 0 || is_assignment_due_) RACKPOOL_TRY(assign_layers());
  // Tenants with the same layer share its pages.
  std::set<std::array<std::uint64_t, 4>> protected_layers;
  std::uint64_t protected_bytes = 0;
  const std::size_t metadata_period = layers_.size() / kMaxLayersPerStep + 1;
  for (auto& [id, opened] : layers_) {
    const bool is_mapped =
        context_.options.is_layer_mapped && context_.options.is_layer_mapped(opened.identity);
    const bool is_new = !is_mapped && std::exchange(opened.is_new, false);
    if (is_new || (id + step_count_) % metadata_period == 0) {
      // This also copies the table to the node's disk, for refetches after its eviction.
      if ((!opened.table || opened.table->is_damaged()) && !is_mapped) {
        const auto found = find_layer_table(context_, *opened.layer).value_or(std::nullopt);
        opened.table = found ? found->file : nullptr;
      }
      if ((opened.table || is_mapped) && opened.restores_metadata)
        std::ignore = restore_metadata(opened);
    }
    is_assignment_due_ |= std::exchange(opened.use.lacks_table, !opened.table) != !opened.table;
    if (!opened.table) continue;
    protected_bytes += opened.protected_bytes;
    if (protected_layers
            .insert(
                {opened.use.blob, opened.protected_bytes, opened.use.is_idle, opened.use.is_pinned})
            .second) {
      RACKPOOL_TRY(protect_pages(opened, is_new ? 1 : kStepsPerInterval));
    }
  }
  protected_bytes_ = protected_bytes;
  return {};
}

void Protector::set_chains(std::span<const std::shared_ptr<detail::ChainState>> chains) {
  auto previous_layers = std::exchange(layers_, {});
  for (const auto& chain : chains) {
    // After its verification, a provisional chain keeps the verified tables and proofs in the pool.
    RecordPointer record = chain->get_record();
    if (record->is_provisional()) {
      const auto verified =
          context_.catalog.find_record(record->tenant, chain->get_claimed_chain_id());
      if (verified) record = verified;
    }
    const bool is_pinned = context_.catalog.get_leases().has_lease(
        record->tenant, chain->get_claimed_chain_id(), Owner::pin);
    const std::uint64_t seed =
        hash_parts({record->tenant, record->reference.repository.to_string()});
    for (const ImageLayer& layer : std::span(record->layers).first(chain->get_layers().size())) {
      const std::uint64_t blob = hash_parts({layer.blob.digest.to_hex()});
      const std::uint64_t id = mix_bits(mix_bits(seed ^ blob) ^ DigestHash()(layer.chain_id));
      const bool is_repeated = layers_.contains(id);
      layers_.insert(previous_layers.extract(id));
      OpenedLayer& opened = layers_[id];
      if (!opened.record) {
        opened = {record,
                  &layer,
                  {hash_parts({record->tenant}), blob, id, get_layer_bytes(layer)},
                  chain->get_tree().layers[layer.index].get_identity()};
      }
      opened.use.is_idle = chain->is_idle() && (!is_repeated || opened.use.is_idle != 0);
      opened.is_new |= is_pinned && opened.use.is_pinned == 0;
      opened.use.is_pinned = is_pinned || (is_repeated && opened.use.is_pinned != 0);
    }
  }
  is_assignment_due_ = true;
}

Status Protector::assign_layers() {
  std::vector<std::pair<LayerUse, NodeId>> uses;
  std::set<std::uint64_t> tenants;
  for (auto& [id, opened] : layers_) {
    uses.emplace_back(opened.use, context_.pool.get_node_id());
    tenants.insert(opened.use.tenant);
  }
  const auto add_use = [&](NodeId node_id, std::string_view entry) {
    LayerUse use;
    std::memcpy(&use, entry.data(), std::min(entry.size(), sizeof use));
    if (tenants.contains(use.tenant)) uses.emplace_back(use, node_id);
  };
  if (!layers_.empty()) RACKPOOL_TRY(uses_.read_entries(add_use));
  // The quota goes to pinned layers first, and then to running ones. The hash spreads the layers
  // over their nodes.
  std::ranges::sort(uses, {}, [](const auto& entry) {
    const auto& [use, node_id] = entry;
    return std::tuple(use.tenant, use.lacks_table, use.is_pinned == 0, use.is_idle, use.blob,
                      mix_bits(use.blob + static_cast<std::uint32_t>(node_id)), use.id);
  });
  std::map<std::uint64_t, std::uint64_t> used_bytes_by_tenant;
  std::set<std::pair<std::uint64_t, std::uint64_t>> assigned_blobs;
  std::set<std::uint64_t> assigned_ids;
  const std::uint64_t quota_bytes = context_.get_protected_quota_bytes();
  for (const auto& [use, node_id] : uses) {
    std::uint64_t size_bytes =
        assigned_blobs.emplace(use.tenant, use.blob).second ? use.size_bytes : 0;
    std::uint64_t& used_bytes = used_bytes_by_tenant[use.tenant];
    if (quota_bytes != 0) size_bytes = std::min(size_bytes, quota_bytes - used_bytes);
    used_bytes += size_bytes;
    const bool restores_metadata = assigned_ids.insert(use.id).second;
    if (node_id != context_.pool.get_node_id()) continue;
    layers_.at(use.id).protected_bytes = size_bytes;
    layers_.at(use.id).restores_metadata = restores_metadata;
  }
  is_assignment_due_ = false;
  return {};
}

// Protection covers a page's whole segment, so every step reaches nearly all of a layer's segments.
Status Protector::protect_pages(const OpenedLayer& opened, std::size_t stride) {
  const std::uint64_t page_count =
      opened.table->get_sections().count_records<PageRecord>(LayerSection::pages);
  const std::size_t end =
      opened.use.size_bytes == 0 ? 0 : page_count * opened.protected_bytes / opened.use.size_bytes;
  std::vector<Digest> digests;
  for (std::size_t index = (opened.use.blob + step_count_) % stride; index < end; index += stride) {
    const auto page = opened.table->read_record<PageRecord>(LayerSection::pages, index);
    // A later step replaces the damaged table.
    if (!page) break;
    digests.push_back(page->digest);
  }
  std::vector<Key> keys(digests.size());
  std::ranges::transform(digests, keys.begin(), make_content_key);
  RACKPOOL_ASSIGN(present_count, protect_keys(keys, opened.use));
  if (opened.use.is_pinned != 0 && present_count < keys.size()) ++context_.lost_pin_count;
  return {};
}

// Without its tables and its proof, a node that is new to the layer would download it again.
Status Protector::restore_metadata(const OpenedLayer& opened) {
  for (const std::string& name : list_table_names({opened.layer, 1})) {
    RACKPOOL_ASSIGN(page_names, context_.tables.list_page_names(name));
    std::vector<Key> keys(page_names.size());
    std::ranges::transform(page_names, keys.begin(), make_shared_key);
    RACKPOOL_ASSIGN(present_count, protect_keys(keys, opened.use));
    if (!keys.empty() && present_count == keys.size()) continue;
    RACKPOOL_ASSIGN(table, context_.tables.find_table(name));
    if (table) RACKPOOL_TRY(context_.tables.publish_table(name, table));
  }
  if (opened.layer->is_from_start_index()) return {};
  const LayerProofs proofs(
      context_.pool, *opened.record,
      context_.client.describe_endpoints(opened.record->reference.repository.registry));
  RACKPOOL_ASSIGN(proven_layers, proofs.find_proofs({opened.layer, 1}));
  const std::optional<ImageLayer>& proven_layer = proven_layers[0];
  if (proven_layer && (proven_layer->has_origin || !proofs.has_origin(*opened.layer))) return {};
  RACKPOOL_ASSIGN(table, find_layer_table(context_, *opened.layer));
  if (!table) return {};
  RACKPOOL_ASSIGN(verified_layer, verify_layer(*opened.layer, table->table));
  return proofs.publish_proof(verified_layer);
}

Result<std::size_t> Protector::protect_keys(std::span<const Key> keys, const LayerUse& use) {
  if (use.is_pinned != 0) return retain_pages(context_, keys);
  const Duration interval = context_.options.protection_interval;
  std::optional<Duration> use_age;
  if (use.is_idle == 0) use_age = kRunningUseAgeSteps * interval / kStepsPerInterval;
  return context_.pool.protect_pages(keys, kProtectedIntervalCount * interval, use_age);
}

}  // namespace rackpool::image
