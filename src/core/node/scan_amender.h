// Makes the result of a scan hold all or none of each atomic publish.
//
// A scan reads each key at another time. Beside it, an amender learns the keys of every atomic
// publish, and reads each such key again after the last one. The scan's entries, overridden by the
// amendments in their order, then hold exactly the publishes that committed before `finish` ended.
// Atomic publishes wait while the amender lags. Once one has waited for most of its timeout, it
// continues, and the amender fails with `unavailable`. See journal/decisions/consistent-export.md.
#pragma once

#include <map>
#include <vector>

#include "rackpool/session.h"

namespace rackpool {

struct Member;
class SectionGuard;
class Slot;
class TransactionFollower;

// Call `start` before the scan, `poll` continually during it, and `finish` after it. In between,
// the amender keeps a read section of `session` open, which protects the objects that name the
// keys. A caller that stalls is therefore fenced, so the visitor must not block.
class ScanAmender {
 public:
  // Receives a key's value, or nullopt if it has none.
  using Visitor = std::function<Status(Key key, std::optional<Bytes> value, ExpiryTime expiry)>;

  // An empty `tenant` selects every tenant.
  ScanAmender(Session& session, std::string_view tenant, Visitor visit);
  ~ScanAmender();

  // Waits while the rack has TransactionFollower::kMaxFollowerCount other amenders.
  [[nodiscard]] Status start();
  // Returns whether it found work. If not, the next call can wait for a millisecond.
  [[nodiscard]] Result<bool> poll();
  // If it skipped damaged keys, it fails with `corrupt` after amending all others.
  [[nodiscard]] Status finish();
  // Ends without a result, as the destructor does.
  void stop();

 private:
  // Adds the keys of new commits to `changed_keys_`, and returns whether there were any commits.
  Result<bool> collect_keys();
  void add_keys(std::span<const Slot> objects);
  // Reads, visits and removes one batch of `changed_keys_`, unless its lookups time out.
  Status amend_keys();
  Status amend_key(const Lookup& lookup);

  Session& session_;
  detail::SessionState& state_;
  Member& member_;
  std::string tenant_;
  Visitor visit_;
  std::unique_ptr<SectionGuard> section_;
  std::unique_ptr<TransactionFollower> follower_;
  // How many keys, and how many bytes of their blocks, `amend_keys` reads at once.
  std::size_t lookup_limit_;
  std::size_t batch_bytes_;
  // The block size of each tenant and name that is to be read again, and their sum.
  std::map<std::pair<std::string, std::string>, std::size_t> changed_keys_;
  std::size_t changed_bytes_ = 0;
  std::uint64_t damaged_count_ = 0;
  std::vector<std::byte> buffer_;
};

// As `Session::get_batch`, but each lookup is independent, so it neither repeats them nor pauses
// atomic publishes. Until `ScanAmender::finish` is called, such a result may replace any earlier
// amendment of its key, since the amender reads the key again after each later atomic publish.
[[nodiscard]] Status look_up_values(Session& session, std::span<Lookup> lookups);

}  // namespace rackpool
