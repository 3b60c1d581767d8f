#include "services/image/fill/provisional_layer.h"

#include "core/base/checked_optional.h"
#include "services/image/pull/layer_proofs.h"
#include "services/image/start_index/statement.h"

namespace rackpool::image {

std::string make_index_name(std::string_view kind, const ImageRecord& record,
                            const Digest& index_digest) {
  return make_name(kind,
                   {record.tenant, record.reference.repository.to_string(), index_digest.to_hex()});
}

bool has_trusted_index(const ImageRecord& record, const SignerKeys& keys) {
  return verify_statement(record.start_index_statement, record.start_index_signature, keys,
                          record.reference.repository, record.manifest_digest)
      .has_value();
}

// Extents and checkpoints are omitted: they say where a page is, and its digest checks the result.
Digest compute_provisional_id(const ImageRecord& record, const LayerTable& table) {
  registry::Hasher hasher;
  const auto add_records = [&](const auto& records) {
    const Bytes bytes = std::as_bytes(std::span(records));
    hasher.update(std::as_bytes(std::span<const std::size_t, 1>({bytes.size()})));
    hasher.update(bytes);
  };
  add_records(make_index_name("provisional", record, get_checked(record.start_index_digest)));
  add_records(table.summary.diff_id.bytes);
  add_records(table.entries);
  add_records(table.shared.xattrs);
  add_records(table.shared.strings);
  add_records(table.shared.pages);
  Digest id = hasher.finish();
  // The inverted byte keeps any layer from having the result as its diffID.
  id.bytes[0] = ~id.bytes[0];
  return id;
}

std::vector<Digest> list_confirmed_trees(Context& context, std::string_view tenant,
                                         const Digest& chain_id) {
  std::vector<Digest> provisional_ids;
  for (const RecordPointer& record : context.catalog.find_provisional_records(chain_id)) {
    const Digest provisional_id = get_chain_id(record->layers);
    if (record->tenant == tenant && !record->has_unverified_layer() &&
        record->get_claimed_chain_id() == chain_id &&
        context.catalog.get_leases().has_lease(tenant, provisional_id, Owner::tree)) {
      provisional_ids.push_back(provisional_id);
    }
  }
  return provisional_ids;
}

std::optional<Digest> find_confirmed_tree(Context& context, std::string_view tenant,
                                          const Digest& chain_id) {
  if (context.options.is_layer_mapped) return std::nullopt;
  const std::vector<Digest> provisional_ids = list_confirmed_trees(context, tenant, chain_id);
  return provisional_ids.empty() ? std::nullopt : std::optional(provisional_ids.front());
}

Result<ImageLayer> make_provisional_layer(const ImageRecord& record, const ImageLayer& layer,
                                          const LayerTable& table) {
  RACKPOOL_ASSIGN(provisional, verify_layer(layer, table));
  provisional.claimed_diff_id = layer.diff_id;
  provisional.diff_id = compute_provisional_id(record, table);
  provisional.is_unverified = true;
  provisional.table_name = make_name("provisional", {provisional.diff_id.to_hex()});
  return std::move(provisional);
}

}  // namespace rackpool::image
