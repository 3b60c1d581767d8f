// The records of the images that were pulled on this node, in memory and on the node's disk.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "services/image/catalog/image_record.h"

namespace rackpool::image {

// Only `list_records` takes time in proportion to the number of records. Thread-safe.
class Catalog {
 public:
  using ChainPredicate = std::function<bool(std::string_view tenant, const Digest& chain_id)>;

  // `client` tells which credentials a record needs, and must outlive the catalog.
  Catalog(std::filesystem::path directory, const registry::Client& client)
      : directory_(std::move(directory)), client_(client) {}

  // Precedes all other calls. Also deletes the files that a crash has left incomplete.
  [[nodiscard]] Status load_records();

  // Returns a new value for ImageRecord::sequence or ImageRecord::credentials_sequence.
  [[nodiscard]] std::uint64_t allocate_sequence();
  // Adds or replaces the record. The tenant's records of its repository all get the credentials of
  // the one with the greatest `credentials_sequence`. While the result exists, the record is not
  // deleted, even if it is obsolete.
  [[nodiscard]] Result<std::shared_ptr<const void>> add_record(ImageRecord record);
  [[nodiscard]] Status mark_removed(const ImageRecord& record);
  // Deletes the obsolete records that no open chain needs, and returns whether there was any. A
  // record is obsolete if it is removed, or if its owner is a tag that has a later version.
  // Those that were obsolete when the catalog was loaded are kept unless `includes_inherited`.
  [[nodiscard]] bool delete_obsolete_records(const ChainPredicate& is_chain_open,
                                             bool includes_inherited);

  // Returns the tenant's records, removed ones too, that have `digest` as their manifest digest or
  // as a layer's diffID or chain id. At most `max_count`, latest pull first.
  [[nodiscard]] std::vector<RecordPointer> find_records(std::string_view tenant,
                                                        const Digest& digest,
                                                        std::size_t max_count = SIZE_MAX) const;
  [[nodiscard]] std::vector<RecordPointer> find_records(std::string_view tenant,
                                                        const registry::Reference& reference) const;
  // Returns the tenant's most recently pulled image with this chain, or null.
  [[nodiscard]] RecordPointer find_record(std::string_view tenant, const Digest& chain_id) const;
  // The result of `find_record`, if any, is not deleted while the returned pointer exists.
  [[nodiscard]] std::shared_ptr<const void> hold_record(std::string_view tenant,
                                                        const Digest& chain_id);
  // Returns the tenant's latest pull with credentials from the registry of `record`, or null.
  [[nodiscard]] RecordPointer find_latest_of_registry(const ImageRecord& record) const;
  // Returns `layer` as the tenant of `record` has last pulled it from the same repository.
  [[nodiscard]] std::optional<ImageLayer> find_pulled_layer(const ImageRecord& record,
                                                            const ImageLayer& layer) const;
  // Returns all records, earliest pull first.
  [[nodiscard]] std::vector<RecordPointer> list_records() const;
  // Increases whenever a record is written or deleted.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  // Makes the changes so far durable. A pull does not wait for that, because a container does not
  // survive a power loss either.
  [[nodiscard]] Status sync_records();

 private:
  struct Entry {
    RecordPointer record;
    std::weak_ptr<const void> hold;

    std::shared_ptr<const void> acquire_hold();
  };
  // A digest of the record, its tenant and its sequence number.
  using IndexKey = std::tuple<Digest, std::string_view, std::uint64_t>;

  // These require `mutex_`.
  [[nodiscard]] std::vector<RecordPointer> search_index(std::string_view tenant,
                                                        const Digest& digest,
                                                        std::size_t max_count = SIZE_MAX) const;
  [[nodiscard]] Status share_credentials(ImageRecord& record);
  // `name` is the file name of `record`.
  [[nodiscard]] Status share_retained_credentials(ImageRecord& record, const std::string& name);
  [[nodiscard]] Status store_record(ImageRecord record);
  // Replaces the entry's record, in memory only. Null removes it.
  void set_record(const std::string& name, const RecordPointer& record);
  [[nodiscard]] bool is_obsolete(const ImageRecord& record) const;
  [[nodiscard]] bool is_needed(const ImageRecord& record,
                               const ChainPredicate& is_chain_open) const;

  const std::filesystem::path directory_;
  const registry::Client& client_;
  std::atomic<std::uint64_t> change_count_{0};
  // Makes sync_records wait for a call that has taken over its records.
  std::mutex sync_mutex_;
  mutable std::mutex mutex_;
  // By file name.
  std::map<std::string, Entry> entries_;
  std::map<IndexKey, RecordPointer, std::greater<>> index_;
  // Together these include the name of every obsolete record.
  std::set<std::string> obsolete_names_;
  std::set<std::string> inherited_names_;
  std::set<std::string> unsynced_names_;
  // After a failed fsync, the next one succeeds without writing, so these need a new file.
  std::set<std::string> unwritten_names_;
  std::uint64_t sync_failure_count_ = 0;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace rackpool::image
