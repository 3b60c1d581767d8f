// The records of the images that were pulled on this node, and their leases. Both are in memory and
// in the database kDatabaseName.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "services/image/catalog/image_record.h"
#include "services/image/catalog/lease_table.h"

namespace rackpool::image {

// A tenant has one record for each reference and manifest digest. A change survives a crash of the
// process at once, and a power loss after `sync_records`. No lookup waits for the disk.
// Thread-safe.
class Catalog {
 public:
  static constexpr const char* kDatabaseName = "records.db";

  // `client` tells which credentials a record needs. It and `clock` must outlive the catalog.
  Catalog(std::filesystem::path directory, const registry::Client& client, Clock& clock)
      : directory_(std::move(directory)), client_(client), clock_(clock), leases_(clock) {}

  // Precedes all other calls. It skips an unreadable record or lease, and deletes neither.
  [[nodiscard]] Status load_records();
  [[nodiscard]] bool has_unreadable_records() const { return unreadable_record_count_ != 0; }
  // If so, any record or tree that was loaded may have a lease that the table lacks.
  [[nodiscard]] bool has_damaged_leases() const { return has_damaged_leases_; }

  // Only the catalog adds and removes leases on images. Any caller may change those on chains.
  [[nodiscard]] LeaseTable& get_leases() { return leases_; }

  // Returns a new value for ImageRecord::sequence or ImageRecord::credentials_sequence.
  [[nodiscard]] std::uint64_t allocate_sequence();
  // Adds or replaces the record, with a lease for `record.owner`. The leases of Owner::tag on
  // earlier versions of its reference expire. The tenant's records of its repository all get the
  // credentials of the one with the greatest `credentials_sequence`. Returns a guard of the record.
  // A provisional record that it replaces is retired. A provisional `record` replaces no verified
  // one, and fails with `conflict` instead.
  [[nodiscard]] Result<std::shared_ptr<const void>> add_record(ImageRecord record);
  // Ends the verification of the tenant's provisional chain `chain_id`. Each of its records is
  // retired, and its leases pass to a record with `verified_layers`, or end if that is nullopt.
  // With `is_confirmed`, the provisional layers use the tables of `verified_layers` from now on.
  [[nodiscard]] Status resolve_provisional_chain(
      std::string_view tenant, const Digest& chain_id,
      const std::optional<std::vector<ImageLayer>>& verified_layers, bool is_confirmed);

  // Notes a use of the tenant's images that have exactly the chain `chain_id`, in memory only.
  void record_use(std::string_view tenant, const Digest& chain_id);
  // Writes those uses into the records.
  [[nodiscard]] Status write_uses();

  // Ends leases on images. It deletes an unreadable record whose last lease this ends.
  [[nodiscard]] Status release_images(std::span<const LeaseKey> keys);
  // A record that `find_record` returns after this call is not deleted while the result exists.
  [[nodiscard]] std::shared_ptr<const void> guard_chain(std::string_view tenant,
                                                        const Digest& chain_id);
  // Deletes the records that no lease keeps, and returns whether there was any.
  [[nodiscard]] bool delete_unleased_records();

  // Returns the holders of the stored leases on `record`, whether or not those have expired.
  [[nodiscard]] std::vector<Owner> list_owners(const ImageRecord& record) const;
  // Returns the tenant's records, leased or not, that have `digest` as their manifest digest or as
  // a layer's diffID or chain id. At most `max_count`, latest pull first.
  [[nodiscard]] std::vector<RecordPointer> find_records(std::string_view tenant,
                                                        const Digest& digest,
                                                        std::size_t max_count = SIZE_MAX) const;
  [[nodiscard]] std::vector<RecordPointer> find_records(std::string_view tenant,
                                                        const registry::Reference& reference) const;
  // As `find_records`, for all tenants.
  [[nodiscard]] std::vector<RecordPointer> find_layer_records(const Digest& digest) const;
  // Returns the provisional records of all tenants whose images claim the chain `chain_id`, latest
  // first. No other lookup finds an unverified layer by the diffID that it claims.
  [[nodiscard]] std::vector<RecordPointer> find_provisional_records(const Digest& chain_id) const;
  [[nodiscard]] std::vector<RecordPointer> list_unverified_records() const;
  // Returns the tenant's records of the repository of `record`, as `find_records` does.
  [[nodiscard]] std::vector<RecordPointer> find_repository_records(const ImageRecord& record,
                                                                   std::size_t max_count) const;
  // Returns the tenant's most recently pulled image with this chain, or null.
  [[nodiscard]] RecordPointer find_record(std::string_view tenant, const Digest& chain_id) const;
  // Returns the tenant's latest pull with credentials from the registry of `record`, or null.
  [[nodiscard]] RecordPointer find_latest_of_registry(const ImageRecord& record) const;
  // Returns `layer` as the tenant of `record` has last pulled it from the same repository.
  [[nodiscard]] std::optional<ImageLayer> find_pulled_layer(const ImageRecord& record,
                                                            const ImageLayer& layer) const;
  // Returns all records, earliest pull first.
  [[nodiscard]] std::vector<RecordPointer> list_records() const;
  // Increases whenever a record, or a lease on an image, is written or deleted.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  // Makes all changes so far durable. A pull for Owner::tag does not wait for that, because a
  // container does not survive a power loss either.
  [[nodiscard]] Status sync_records() { return database_->sync_commits(); }
  // Erases from the disk the credentials that no record has any longer, if there are any.
  [[nodiscard]] Status purge_credentials();
  [[nodiscard]] Status checkpoint_if_idle() { return database_->checkpoint_if_idle(); }

 private:
  // The columns that identify a row of `images`: tenant, reference and manifest digest.
  using RecordKey = std::tuple<std::string, std::string, std::string>;
  // A digest of the record, its tenant and its sequence number.
  using IndexKey = std::tuple<Digest, std::string_view, std::uint64_t>;

  struct Transaction {
    // Null deletes the row.
    std::map<RecordKey, std::shared_ptr<ImageRecord>> records;
    LeaseChanges leases;

    // Returns this transaction's version of `record`, which it will write.
    ImageRecord& update_record(const ImageRecord& record);
  };

  [[nodiscard]] static RecordKey make_record_key(const LeaseKey& key);
  [[nodiscard]] Result<ImageRecord> read_record(std::int64_t row_id, const RecordKey& key) const;
  // Requires either mutex. The other functions require `write_mutex_`.
  [[nodiscard]] std::vector<RecordPointer> search_index(std::string_view tenant,
                                                        const Digest& digest,
                                                        std::size_t max_count = SIZE_MAX) const;
  void share_credentials(ImageRecord& record, Transaction& transaction) const;
  void share_retained_credentials(ImageRecord& record, const RecordPointer& previous,
                                  Transaction& transaction) const;
  void expire_earlier_tags(const ImageRecord& record, Transaction& transaction) const;
  // Stores `record`, which is provisional, as a retired record. It leaves the original in place.
  [[nodiscard]] Status add_retired_record(ImageRecord record);
  [[nodiscard]] Status commit_transaction(Transaction transaction);
  void record_use(const ImageRecord& record);
  // Replaces a record in memory only. Null removes it.
  void set_record(const RecordKey& key, const RecordPointer& record);
  // Whether the tenant has a lease on the chain, or on a confirmed provisional tree of it.
  [[nodiscard]] bool is_chain_leased(std::string_view tenant, const Digest& chain_id) const;
  [[nodiscard]] bool is_needed_by_chain(const ImageRecord& record) const;

  const std::filesystem::path directory_;
  const registry::Client& client_;
  Clock& clock_;
  std::unique_ptr<Database> database_;
  LeaseTable leases_;
  bool has_damaged_leases_ = false;
  std::atomic<std::size_t> unreadable_record_count_{0};
  std::atomic<std::uint64_t> change_count_{0};
  // Makes `purge_credentials` wait for a call that has reset the flag below.
  std::mutex purge_mutex_;
  std::atomic<bool> has_deleted_credentials_{false};

  // Orders the writers, which wait for the disk. It precedes `mutex_` in lock order.
  std::mutex write_mutex_;
  // Includes each record that has no unexpired stored lease.
  std::set<RecordKey> deletion_candidates_;

  // Guards the members below. A change of the first two holds `write_mutex_` too.
  mutable std::mutex mutex_;
  // The value is null for an unreadable record.
  std::map<RecordKey, RecordPointer> records_;
  std::map<IndexKey, RecordPointer, std::greater<>> index_;
  std::uint64_t last_sequence_ = 0;
  std::map<RecordKey, std::chrono::sys_seconds> unwritten_uses_;
};

}  // namespace rackpool::image
