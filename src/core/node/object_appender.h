// Gives a session's writes their versions and their blocks, and counts discarded blocks as garbage.
#pragma once

#include "core/base/placeholder.h"
#include "core/base/placement_hint.h"
#include "core/index/index_writer.h"
#include "core/index/object_writer.h"
#include "core/node/allocator.h"
#include "rackpool/session.h"

namespace rackpool {

static_assert(add_placeholder_bit(kMaxValueExpiry) == kMaxExpiry);

class BulkCall;
struct TenantAccount;

// A validated write on its way to the index.
struct Publish {
  Commit commit;
  ObjectHeader header{};
  Bytes value;
  ExpiryTime expiry;
  // Of a value's tenant.
  TenantAccount* account;
  // Where its result goes, in a batch.
  Write* write;
};

// Consecutive publishes of one tenant that share an allocation.
struct PublishRun {
  std::span<Publish> publishes;
  // The sum of their blocks, and the largest of them.
  std::uint64_t bytes;
  std::uint64_t max_block_bytes;
};

struct PageRequest {
  // As in PageWrite.
  PlacementHint hint;
  bool keeps_two_copies;
  // As in AllocationRequest.
  bool may_wait;
  bool will_be_repeated;
  // If it is null, a run has one page.
  BulkCall* bulk_call;
};

// One thread uses it at a time.
class ObjectAppender {
 public:
  // `next_sequence` is the node's first version sequence number that no session has reserved.
  ObjectAppender(Port& port, const Layout& layout, Heap& heap, Allocator& allocator,
                 SignalBoard& signals, std::atomic<std::uint64_t>& next_sequence);

  // Sets `publish.commit`, except for the offset of its object, and `publish.header`. Each part is
  // built in place: a copy would reload its fields with wider loads, which stalls.
  [[gnu::always_inline]] void prepare_publish(Publish& publish, ObjectKind kind, const Key& key,
                                              KeyHasher& hasher, Bytes value,
                                              const std::optional<Version>& expected,
                                              ExpiryTime expiry = {}) {
    Commit& commit = publish.commit;
    new (&commit.probe) Probe(layout_, kind, key, hasher.hash_key(key));
    ObjectHeader& header = publish.header;
    header.set_fields(key, value.size(), port_.get_incarnation(), !expected);
    publish.expiry = std::min(expiry, max_expiry_);
    if (expiry != ExpiryTime::never) header.set_expiry(publish.expiry);
    header.sequence = take_sequence_number();
    RACKPOOL_EVENT(publish_prepared, header.sequence);
    prefault_value(value);
    publish.value = value;
    commit.object = Slot(commit.probe.tag, {}, get_size_class(header.get_object_bytes()));
    commit.expected = expected;
    commit.outcome = Commit::Outcome::retry;
  }

  // Without it, an expiry with kPlaceholderBit is a distant time.
  void enable_placeholders() { max_expiry_ = kMaxExpiry; }

  // Returns the longest run at the start of `publishes`, which is not empty.
  [[nodiscard]] PublishRun find_run(std::span<Publish> publishes) const;
  // Allocates the blocks and writes the objects. `wait_duration` sums the waits for space of all
  // appends that share one timeout.
  [[nodiscard]] Status append_values(const PublishRun& run, bool may_wait, Duration& wait_duration);
  // The same for a run at the start of `pages`, whose size it returns.
  [[nodiscard]] Result<std::size_t> append_pages(std::span<Publish> pages,
                                                 const PageRequest& page_request);

  // Each commit of an appended object goes through it, or follows its `send_deferred_lines`.
  [[nodiscard]] Appender& get_appender() { return appender_; }
  // As Appender::begin_commit.
  void begin_commit() { appender_.begin_commit(); }
  // Notes the block that an attempt at `commit` has unlinked, if any.
  void discard_unlinked(const Commit& commit) { discard_block(commit.unlinked, false); }
  // Notes the object of `commit`, which has ended with another `outcome` than `committed`.
  void discard_object(const Commit& commit, Commit::Outcome outcome);
  // Counts the noted blocks as garbage, and declares that no appended object will be linked later.
  void end_commits() {
    if (!discarded_.empty()) report_discarded();
    appender_.end_commits();
  }

 private:
  // A page fault on a mapped file can take seconds, which inside an append would get the node
  // fenced.
  static void prefault_value(Bytes value) {
    constexpr std::size_t kMinPageBytes = 4096;
    const volatile std::byte* const bytes = value.data();
    for (std::size_t position = 0; position < value.size();
         position +=
         kMinPageBytes - std::bit_cast<std::uintptr_t>(bytes + position) % kMinPageBytes) {
      [[maybe_unused]] const std::byte loaded = bytes[position];
    }
  }
  std::uint64_t take_sequence_number() {
    constexpr std::uint64_t kReservationSize = 1 << 16;
    if (RACKPOOL_MUTANT(reuse_version)) return 1;
    if (next_sequence_ == end_sequence_) {
      next_sequence_ = node_sequence_.fetch_add(kReservationSize);
      end_sequence_ = next_sequence_ + kReservationSize;
    }
    return next_sequence_++;
  }
  void write_objects(std::span<Publish> publishes, PoolOffset offset);
  // `request` is that of the first of `pages`.
  Result<std::size_t> append_page_run(std::span<Publish> pages, const AllocationRequest& request,
                                      BulkCall& bulk_call);
  Status append_objects(std::span<Publish> publishes, const AllocationRequest& request,
                        Duration& wait_duration);
  void discard_block(Slot slot, bool is_refused) {
    if (!slot.is_in_bounds(layout_)) return;
    RACKPOOL_EVENT(block_discarded, to_integer(slot.get_offset()), slot.get_block_bytes());
    discarded_.emplace_back(slot.get_offset(), slot.get_block_bytes(), slot.get_kind(), is_refused);
  }
  void report_discarded();

  Port& port_;
  const Layout& layout_;
  Heap& heap_;
  Allocator& allocator_;
  SignalBoard& signals_;
  std::atomic<std::uint64_t>& node_sequence_;
  const std::uint64_t lease_tick_count_;
  Appender appender_;
  ObjectWriter objects_;
  ExpiryTime max_expiry_ = kMaxValueExpiry;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t end_sequence_ = 0;
  // Blocks that were unlinked, or will never be linked.
  std::vector<Appender::Discarded> discarded_;
};

}  // namespace rackpool
