// The images that each tenant has pulled on this node, in memory and on the node's disk. A record
// is a tenant's right to open the image's chains here without asking the registry again.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "image/store.h"

namespace rackpool::image {

struct ImageRecord {
  std::string tenant;
  registry::Reference reference;
  Digest manifest_digest;
  std::vector<ImageLayer> layers;
  registry::Keychain keychain;
  std::string pin;
  // Greater for a later pull.
  std::uint64_t sequence = 0;
  // Removed from the list, but kept because a chain may still need it.
  bool is_removed = false;

  [[nodiscard]] bool matches_reference(const registry::Reference& other) const;
  // Returns the layers of the chain `chain_id`, or nullopt if it is not one of this image's.
  [[nodiscard]] std::optional<std::span<const ImageLayer>> find_chain(const Digest& chain_id) const;
};

using RecordPointer = std::shared_ptr<const ImageRecord>;

// Sets the chain ids of `layers` from their diffIDs.
void compute_chain_ids(std::span<ImageLayer> layers);
[[nodiscard]] Digest get_chain_id(std::span<const ImageLayer> layers);

// Thread-safe.
class Catalog {
 public:
  // Loads the records in `directory`, and deletes the files that a crash has left incomplete.
  explicit Catalog(std::filesystem::path directory);

  // Adds or replaces the record, and gives its credentials to the tenant's other records of the
  // same repository.
  [[nodiscard]] Status add_record(ImageRecord record);
  // Marks the tenant's matching records as removed, and returns whether there was any.
  [[nodiscard]] Result<bool> mark_removed(std::string_view tenant,
                                          const std::function<bool(const ImageRecord&)>& matches);
  // Deletes the removed records for which `is_needed` returns false.
  void delete_removed_records(const std::function<bool(const ImageRecord&)>& is_needed);

  // Returns the tenant's most recently pulled image with this chain, or null.
  [[nodiscard]] RecordPointer find_record(std::string_view tenant, const Digest& chain_id) const;
  // Returns all records, earliest pull first.
  [[nodiscard]] std::vector<RecordPointer> list_records() const;

  // Makes the changes so far durable. A pull does not wait for that, because a container does not
  // survive a power loss either.
  void sync_records();

 private:
  [[nodiscard]] Status store_record(const std::string& name, ImageRecord record);

  const std::filesystem::path directory_;
  // Makes sync_records wait for a call that has taken over its records.
  std::mutex sync_mutex_;
  mutable std::mutex mutex_;
  // By file name.
  std::map<std::string, RecordPointer> records_;
  std::set<std::string> unsynced_names_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace rackpool::image
