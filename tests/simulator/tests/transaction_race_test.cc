// One node settles or recovers a transaction, and its owner acts before each of that node's word
// operations in turn. Random seeds reach these orders too rarely.
#include <gtest/gtest.h>

#include <cstring>

#include "core/fabric/cache/emulated_port.h"
#include "core/index/transaction_table.h"
#include "core/membership/replicated_counter.h"
#include "simulator/engine/hooks.h"

namespace rackpool::simulation {
namespace {

// Control words in private memory. `interruption` runs before the operation with
// `interrupted_index`.
class InterruptedLink final : public Link {
 public:
  InterruptedLink(std::vector<std::uint64_t>& words, Incarnation incarnation)
      : words_(words), incarnation_(incarnation) {}

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }
  void execute(std::span<WordOperation> operations) override {
    for (WordOperation& operation : operations) {
      if (interrupted_index-- == 0) interruption();
      std::uint64_t& word = words_[to_integer(operation.offset) / kWordBytes];
      operation.result = std::exchange(word, operation.apply_to(word));
    }
  }
  void read_lines(std::span<const LineRead> reads) override {
    for (const auto& [offset, bytes] : reads)
      std::memcpy(bytes.data(), &words_[to_integer(offset) / kWordBytes], bytes.size());
  }
  void write_lines(std::span<const LineWrite>) override {}
  void revoke(std::span<const Incarnation>) override {}
  void detach() override {}

  int interrupted_index = -1;
  std::function<void()> interruption;

 private:
  std::vector<std::uint64_t>& words_;
  Incarnation incarnation_;
};

// An owner whose transactions replace one slot, and another node.
class Race {
 public:
  Race() {
    for (const Incarnation incarnation : {kOwner, kOther})
      set_port_state(incarnation, PortState::attached);
    get_word(slot_) = saved_word_;
    place_marker();
  }

  // Both return whether the slot ends with the last committed word.
  bool settle_beside_next_transaction(int interrupted_index) {
    const Slot marker(get_word(slot_));
    run_interrupted(
        interrupted_index, [&] { table_.settle_slot(slot_, marker); },
        [this] {
          commit_marker();
          place_marker();
        });
    commit_marker();
    return get_word(slot_) == saved_word_;
  }
  bool recover_beside_last_commit(int interrupted_index) {
    run_interrupted(
        interrupted_index, [&] { table_.recover_transactions(); },
        [this] {
          // The owner is revoked after the two operations of its commit.
          std::vector<std::uint64_t> committed_words;
          owner_link_->interrupted_index = 2;
          owner_link_->interruption = [&] { committed_words = words_; };
          commit_marker();
          words_ = committed_words;
          set_port_state(kOwner, PortState::revoked);
        });
    table_.recover_transactions();
    return get_word(slot_) == saved_word_;
  }

  // The marker of the next transaction was loaded before, as it is after a wrap of the serial
  // number. Returns whether it resolves to a word that was committed during the call.
  bool resolve_recurring_marker(int interrupted_index) {
    const Slot marker(get_word(slot_) + 1);
    const std::uint64_t earlier_word = saved_word_;
    commit_marker();
    Slot result;
    run_interrupted(
        interrupted_index, [&] { result = table_.resolve_marker(slot_, marker); },
        [this] { place_marker(); });
    EXPECT_EQ(get_word(slot_), marker.get_word());
    return result.get_word() != earlier_word;
  }

  // Every descriptor has then used its last serial number.
  void exhaust_serial_numbers() {
    using namespace transaction_format;
    commit_marker();
    for (std::uint64_t index = 1; index < get_descriptor_count(layout_); ++index) {
      get_word(get_status_offset(layout_, index)) =
          std::bit_cast<std::uint64_t>(StatusFields{0, kMaxSerial, State::free});
    }
  }
  // Returns whether any of many attempts claims a descriptor.
  bool claim_at_epochs(std::uint64_t safe_epoch, std::uint64_t epoch) {
    for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
      get_word(ReplicatedCounter(layout_, layout_.safe_epoch).get_offset(replica)) =
          ReplicatedCounter::encode(replica, safe_epoch);
      get_word(ReplicatedCounter(layout_, layout_.epoch).get_offset(replica)) =
          ReplicatedCounter::encode(replica, epoch);
    }
    for (int attempt = 0; attempt < 100; ++attempt) {
      if (transaction_.claim_descriptor({})) return true;
    }
    return false;
  }

 private:
  static constexpr Incarnation kOwner{kMaxNodeCount};
  static constexpr Incarnation kOther{kMaxNodeCount + 1};

  std::uint64_t& get_word(PoolOffset offset) { return words_[to_integer(offset) / kWordBytes]; }
  void set_port_state(Incarnation incarnation, PortState state) {
    get_word(Geometry::get_port_offset(get_node_id(incarnation))) =
        PortWord{incarnation, state}.encode();
  }
  void place_marker() {
    change_ = {WordOperation::Kind::compare_exchange, slot_, ++last_word_, saved_word_};
    ASSERT_TRUE(transaction_.claim_descriptor({}));
    ASSERT_TRUE(transaction_.place_markers({&change_, 1}));
  }
  void commit_marker() {
    if (transaction_.finish({&change_, 1}, true) == Transaction::Outcome::committed)
      saved_word_ = change_.operand;
  }
  void run_interrupted(int index, const std::function<void()>& call,
                       const std::function<void()>& interruption) {
    other_link_->interrupted_index = index;
    other_link_->interruption = interruption;
    call();
    if (std::exchange(other_link_->interrupted_index, -1) >= 0) interruption();
  }
  EmulatedPort make_port(Link* link) {
    return {std::unique_ptr<Link>(link), layout_.geometry, get_system_runtime(), CacheMode::fast,
            4096};
  }

  const Layout layout_ = *plan_pool({.pool_bytes = 6 * 4096,
                                     .node_count = 2,
                                     .application_count = 0,
                                     .index_capacity = 8,
                                     .lock_capacity = 8,
                                     .segment_bytes = 4096},
                                    1, 1)
                              .and_then(Layout::parse);
  const PoolOffset slot_ = layout_.index.offset;
  std::vector<std::uint64_t> words_ =
      std::vector<std::uint64_t>(to_integer(layout_.data_begin) / kWordBytes);
  // The ports own the links.
  InterruptedLink* owner_link_ = new InterruptedLink(words_, kOwner);
  InterruptedLink* other_link_ = new InterruptedLink(words_, kOther);
  EmulatedPort owner_port_ = make_port(owner_link_);
  EmulatedPort other_port_ = make_port(other_link_);
  Transaction transaction_{owner_port_, layout_, get_system_runtime()};
  TransactionTable table_{other_port_, layout_};
  std::uint64_t saved_word_ = Slot(4, layout_.data_begin, SizeClass{1}).get_word();
  std::uint64_t last_word_ = saved_word_;
  WordOperation change_;
};

// `mutant` may be null.
int count_failures(bool (Race::*run)(int), const char* mutant = nullptr) {
  constexpr int kMaxOperationCount = 100;
  if (mutant != nullptr) set_mutant_enabled(mutant, true);
  int failure_count = 0;
  for (int index = 0; index < kMaxOperationCount; ++index) failure_count += !(Race().*run)(index);
  if (mutant != nullptr) set_mutant_enabled(mutant, false);
  return failure_count;
}

TEST(TransactionRace, SettlingAMarkerLeavesTheNextTransactionIntact) {
  EXPECT_EQ(count_failures(&Race::settle_beside_next_transaction), 0);
  EXPECT_GT(count_failures(&Race::settle_beside_next_transaction, "reuse_serial"), 0);
}

TEST(TransactionRace, RecoveryKeepsACommitJustBeforeTheRevocation) {
  EXPECT_EQ(count_failures(&Race::recover_beside_last_commit), 0);
  EXPECT_GT(count_failures(&Race::recover_beside_last_commit, "skip_status_reload"), 0);
  EXPECT_GT(count_failures(&Race::recover_beside_last_commit, "recover_live_owner"), 0);
}

TEST(TransactionRace, RecurringMarkerDoesNotResolveToAnOverwrittenWord) {
  EXPECT_EQ(count_failures(&Race::resolve_recurring_marker), 0);
}

TEST(TransactionRace, SerialNumberWrapsOnlyAfterAGracePeriod) {
  for (const std::uint64_t epoch : {std::uint64_t{100}, kIncarnationMask, kIncarnationMask + 1}) {
    Race race;
    race.exhaust_serial_numbers();
    EXPECT_FALSE(race.claim_at_epochs(epoch - 2, epoch));
    EXPECT_FALSE(race.claim_at_epochs(epoch, epoch + 50));
    EXPECT_TRUE(race.claim_at_epochs(epoch + 1, epoch + 50));
  }
}

}  // namespace
}  // namespace rackpool::simulation
