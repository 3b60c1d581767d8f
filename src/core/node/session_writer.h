// A session's publishes and erases, for values and pages alike. Each takes the same steps:
//
//   validate -> check the condition -> charge the quota -> append the object -> commit -> count
//
// QuotaWriter, ObjectAppender and Committer do the work. This class orders it for each kind of
// call.
#pragma once

#include <map>

#include "core/node/committer.h"
#include "core/node/expiry_search.h"
#include "core/node/page_write.h"
#include "core/quota/quota_writer.h"

namespace rackpool {

class SectionByteBudget;
struct Member;

// One thread uses it at a time. Every operation registers that thread with the port, and ends with
// `is_attached` unless a successful commit has proved the attachment. None waits for space inside a
// read section.
class SessionWriter {
 public:
  SessionWriter(Member& member, SectionStack& sections);

  // As in Session.
  [[nodiscard]] Result<Version> put_value(const Key& key, Bytes value,
                                          const std::optional<Version>& expected,
                                          ExpiryTime expiry);
  [[nodiscard]] Status erase_value(const Key& key, const std::optional<Version>& expected);
  [[nodiscard]] Status put_batch(std::span<Write> writes);
  [[nodiscard]] Status put_atomic(std::span<Write> writes);
  // As in core/node/batch_calls.h.
  void erase_values(std::span<Write> writes);
  void set_commit_deadline(TimePoint deadline) { index_.set_commit_deadline(deadline); }
  // Erases the value of each of the valid `keys` if that has expired. With `versions`, one for each
  // key, it erases only those, and fails with `conflict` unless this call has erased them all.
  [[nodiscard]] Status erase_expired_values(std::span<const Key> keys,
                                            std::span<const Version> versions = {});
  // Passes a draft to Allocator::add_draft if it is valid and within its tenant's quota. Returns
  // the size of its block.
  [[nodiscard]] Result<std::uint64_t> add_draft(const Key& key, std::size_t value_size);

  // Sets the results of `writes`, which have distinct keys. `bulk_call` is as in PageRequest.
  [[nodiscard]] Status insert_pages(std::span<PageWrite* const> writes,
                                    const PageWriteOptions& options, BulkCall* bulk_call);
  [[nodiscard]] Status erase_page(const Key& key);

  // As in Access.
  void enable_placeholders() {
    objects_.enable_placeholders();
    index_.enable_placeholders();
  }
  // As in Committer.
  void finish_deferred_wait() { committer_.finish_deferred_wait(); }
  [[nodiscard]] KeyReservation& get_reservation() { return committer_.get_reservation(); }

 private:
  // What all writes of one batch share, so that it does not wait in vain for each.
  struct BatchState {
    struct QuotaRefusal {
      std::uint64_t bytes;
      Error error;
    };

    // The sum of the waits for space and for quotas, which have one timeout.
    Duration wait_duration{};
    // Cleared after a refusal for lack of space.
    bool may_wait;
    // A run that is no smaller than its tenant's refused one is refused without a round trip.
    std::map<TenantId, QuotaRefusal> quota_refusals;
  };

  void prepare_value(Publish& publish, const Key& key, KeyHasher& hasher, Bytes value,
                     const std::optional<Version>& expected, ExpiryTime expiry);
  // Both are as in QuotaWriter, but erase the tenant's expired values before they refuse. The first
  // runs outside a commit, and the second inside.
  bool admit_blocks(TenantAccount& account, std::string_view tenant,
                    const QuotaWriter::Charge& charge, Duration& wait_duration);
  bool confirm_insert(const Publish& publish, Duration& wait_duration);
  // As ExpirySearch::run_search. `try_admit` follows a flush of `account`.
  bool erase_until_admitted(TenantAccount& account, std::string_view tenant,
                            const std::function<bool()>& try_admit, Duration& wait_duration);
  // Fails with `full` or `fenced`.
  Status charge_quota(const PublishRun& run, bool may_wait, Duration& wait_duration);
  // Commits `publish` unless an attempt has decided it, and counts or discards its object.
  void complete_value(Publish& publish, Duration& wait_duration);
  // Repeats `commit` for as long as its outcome is `expired`, after erasing that version.
  void retry_after_expiry(Commit& commit, TenantAccount& account);
  // Returns `retry` after a timeout or a fence.
  Commit::Outcome erase_expired_version(const Probe& probe, TenantAccount& account,
                                        const std::optional<Version>& expected = {});
  // Must follow the last commit of the appended objects.
  void end_commits();

  // Performs a non-empty prefix of `writes`, and returns its size.
  std::size_t put_group(std::span<Write> writes, BatchState& batch);
  // Loads the accounts of all tenants of `writes` in one round trip.
  void load_accounts(std::span<const Write> writes);
  // Fails the publishes whose conditions are already false, and returns the others.
  std::span<Publish> remove_conflicts(std::span<Publish> publishes);
  // Charges and appends the first run of a group, which may wait.
  Status append_first_run(const PublishRun& run, BatchState& batch);
  // Charges and appends further runs without waiting. Returns the number of their publishes.
  std::size_t append_further_runs(std::span<Publish> publishes, const BatchState& batch);
  void send_deferred_runs();
  void commit_group(std::span<Publish> publishes, Duration& wait_duration);

  Status check_page(const Key& key, std::size_t page_size) const;
  // Stores or refuses a non-empty prefix of `publishes`, and returns its size. In this and the next
  // function, `writes` starts with the corresponding writes.
  Result<std::size_t> insert_page_prefix(std::span<PageWrite* const> writes,
                                         std::span<Publish> publishes,
                                         const PageWriteOptions& options, BulkCall* bulk_call);
  Status commit_pages(std::span<PageWrite* const> writes, std::span<Publish> publishes);

  Status prepare_atomic(std::span<Write> writes);
  Status charge_atomic(std::span<Publish> publishes, Duration& wait_duration);
  Status publish_atomic(std::span<Publish> publishes);
  // Commits the appended `publishes` in one transaction.
  Commit::Outcome commit_atomic(std::span<Publish> publishes, Duration& wait_duration);

  Status get_commit_status(Commit::Outcome outcome);
  Status get_atomic_status(std::span<const Publish> publishes, Commit::Outcome outcome);

  Port& port_;
  const Layout& layout_;
  SectionStack& sections_;
  Allocator& allocator_;
  PageUsage& page_usage_;
  SharedCounters& counters_;
  Runtime& runtime_;
  SectionByteBudget& byte_budget_;
  std::atomic<std::size_t>& reserved_bytes_;
  IndexWriter index_;
  ObjectAppender objects_;
  Committer committer_;
  QuotaWriter quota_;
  ExpirySearch expiry_search_;
  // Scratch for one call.
  std::vector<Publish> publishes_;
};

}  // namespace rackpool
