// An image that a tenant has pulled on this node. A record is that tenant's right to open the
// image's chains here without asking the registry again.
#pragma once

#include "services/image/catalog/lease_table.h"

namespace rackpool::image {

// As in PullRequest.
struct PullCredentials {
  registry::Keychain keychain;
  std::filesystem::path auth_file;

  friend bool operator==(const PullCredentials&, const PullCredentials&) = default;
};

struct ImageRecord {
  std::string tenant;
  registry::Reference reference;
  Digest manifest_digest;
  std::vector<ImageLayer> layers;
  // Holds only the credentials of the image's registry and of its mirrors.
  registry::Keychain keychain;
  std::filesystem::path auth_file;
  // Set by a pull with PullRequest::retains_credentials, and replaced only by another one.
  std::optional<PullCredentials> retained_credentials;
  // For whom the pull runs. It is not stored: the leases say who keeps the image.
  Owner owner = Owner::tag;
  // Greater for a pull that resolved its reference later. Unique.
  std::uint64_t sequence = 0;
  // Greater for credentials whose pull began later. It is not stored.
  std::uint64_t credentials_sequence = 0;
  // Absent from a migrated record.
  std::optional<registry::ContentDigest> config_digest;
  // Set if a layer is provisional: StartIndexStatement::digest of the index that describes it.
  std::optional<Digest> start_index_digest;
  // The text and the signature of that statement, so that a restart needs no registry to open the
  // index. Empty if release 0.3.0 wrote the record.
  std::string start_index_statement;
  std::string start_index_signature;
  // Whether the record is provisional and no longer stands for an image, so that only a lease on
  // its chain keeps it. Its `manifest_digest` then merely makes its key unique.
  bool is_retired = false;
  // Of its latest pull or start, within a minute. Zero if an earlier version wrote the record.
  std::chrono::sys_seconds last_use_time;

  [[nodiscard]] bool is_provisional() const { return start_index_digest.has_value(); }
  [[nodiscard]] bool has_unverified_layer() const;
  // Returns `layers` with the diffIDs and chain ids that the image claims, and none provisional.
  [[nodiscard]] std::vector<ImageLayer> list_claimed_layers() const;
  [[nodiscard]] Digest get_claimed_chain_id() const;

  // Returns the layers of the chain `chain_id`, or nullopt if it is not one of this image's.
  [[nodiscard]] std::optional<std::span<const ImageLayer>> find_chain(const Digest& chain_id) const;
  [[nodiscard]] LeaseKey make_lease_key(Owner holder = Owner::tag) const;
  [[nodiscard]] std::uint64_t sum_compressed_bytes() const;
  // Counts a repeated blob once, since listing it again costs its author nothing.
  [[nodiscard]] std::uint64_t sum_distinct_blob_bytes() const;
};

using RecordPointer = std::shared_ptr<const ImageRecord>;

// Sets the chain ids and the indexes of `layers` from their diffIDs and their order.
void compute_chain_ids(std::span<ImageLayer> layers);
[[nodiscard]] Digest get_chain_id(std::span<const ImageLayer> layers);

[[nodiscard]] std::string encode_record(const ImageRecord& record);
// Returns nullopt if `bytes` is malformed or does not match its checksum.
[[nodiscard]] std::optional<ImageRecord> decode_record(std::string_view bytes);

}  // namespace rackpool::image
