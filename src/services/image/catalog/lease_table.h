// Everything that keeps an image on a node (journal/decisions/image-leases.md).
//
// 1. A record exists while a lease names it, or while a lease on a chain needs its layers.
// 2. A tree stays mounted while `rackpool mount`, a snapshot or a container leases its chain.
// 3. A mounted tree keeps its Chain open, which protects the pages from eviction and the tables
//    from deletion. A zero-copy tree also pins the pages.
#pragma once

#include <map>
#include <mutex>

#include "services/image/catalog/types.h"
#include "services/support/database.h"

namespace rackpool::image {

struct LeaseKey {
  std::string tenant;
  Digest chain_id;
  // These two name an image of the tenant. `reference` is empty in a lease on a chain.
  std::string reference;
  Digest manifest_digest;
  Owner holder = Owner::tag;
  // Distinguishes the holders of one kind: the number of a tree, and otherwise zero.
  std::uint64_t holder_id = 0;

  friend auto operator<=>(const LeaseKey&, const LeaseKey&) = default;
};

struct ImageLease {
  LeaseKey key;
  // An expired lease keeps nothing. A stored one has either kExpired or kNoExpiry.
  TimePoint expiry_time = kNoExpiry;
  // The holder's own bytes, such as the layer numbers of a tree.
  std::string holder_data;

  static constexpr TimePoint kExpired = TimePoint::min();
  static constexpr TimePoint kNoExpiry = TimePoint::max();

  friend bool operator==(const ImageLease&, const ImageLease&) = default;
};

// Changes that are committed together.
struct LeaseChanges {
  std::vector<ImageLease> written_leases;
  std::vector<LeaseKey> removed_keys;
};

// The leases in memory, and in the table `leases` unless their holder ends with the process. No
// lookup waits for the disk. Thread-safe, but one thread at a time changes a given lease.
class LeaseTable {
 public:
  static constexpr const char* kSchema = R"(
    CREATE TABLE leases (
      tenant BLOB NOT NULL, chain_id BLOB NOT NULL, holder BLOB NOT NULL,
      holder_id INTEGER NOT NULL, reference BLOB NOT NULL, manifest_digest BLOB NOT NULL,
      is_expired INTEGER NOT NULL, holder_data BLOB NOT NULL, checksum INTEGER NOT NULL,
      PRIMARY KEY (tenant, chain_id, holder, holder_id, reference, manifest_digest)
    ) WITHOUT ROWID)";

  explicit LeaseTable(Clock& clock) : clock_(clock) {}

  // Precedes all other calls. `database` must outlive the table. Returns the number of damaged
  // rows, which it skips and leaves in the database.
  [[nodiscard]] Result<std::size_t> load_leases(Database& database);

  // Commits `changes`, and the statements of `write_other_rows` if it is set, or nothing. A change
  // without an effect writes nothing, so it succeeds on a full disk.
  [[nodiscard]] Status commit_changes(LeaseChanges changes,
                                      const std::function<Status()>& write_other_rows = {});
  [[nodiscard]] Status write_lease(ImageLease lease) {
    return commit_changes({{std::move(lease)}});
  }
  [[nodiscard]] Status remove_lease(LeaseKey key) { return commit_changes({{}, {std::move(key)}}); }
  // Takes a lease of Owner::process, which lasts while the result exists. The result may outlive
  // the table.
  [[nodiscard]] std::shared_ptr<const void> acquire_guard(LeaseKey key);
  // Frees the memory of expired leases that are not stored.
  void erase_expired_leases();

  // Whether `holder` has an unexpired lease on the tenant's chain, or on an image with that chain.
  [[nodiscard]] bool has_lease(std::string_view tenant, const Digest& chain_id, Owner holder) const;
  // Whether any holder has an unexpired lease on the chain itself.
  [[nodiscard]] bool has_chain_lease(std::string_view tenant, const Digest& chain_id) const;
  // Returns every holder's lease on the image or the chain of `key`. This and the next function
  // include the stored leases that have expired.
  [[nodiscard]] std::vector<ImageLease> find_leases(LeaseKey key) const;
  [[nodiscard]] std::vector<ImageLease> list_leases(Owner holder) const;

 private:
  struct Entry {
    ImageLease lease;
    // Of a lease of Owner::process.
    std::weak_ptr<const void> guard;
  };

  [[nodiscard]] bool is_expired(const Entry& entry) const;

  Clock& clock_;
  Database* database_ = nullptr;
  mutable std::mutex mutex_;
  std::map<LeaseKey, Entry> entries_;
};

}  // namespace rackpool::image
