// Cleaning in a pool whose only spare segments are the reserve.
#include <gtest/gtest-spi.h>

#include "core/fabric/transport/native/mailbox_server.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class CleaningReserveTest : public RackFixture {
 protected:
  static constexpr std::uint64_t kLargeSegmentBytes = 2 * kMebibyte;
  // Its block has kSealBytes, so that no sealing adds a filler.
  static constexpr std::size_t kBlockValueBytes = 4000;
  static constexpr std::size_t kValuesPerSegment = kLargeSegmentBytes / kSealBytes;

  // Fills `victim_count` segments with values, and erases every `erase_interval`-th one. Node 1
  // holds all other segments open, except for `free_count`.
  void create_victims(std::size_t segment_count, std::size_t victim_count,
                      std::size_t erase_interval, std::size_t free_count) {
    create_rack({.pool_bytes = segment_count * kLargeSegmentBytes,
                 .segment_bytes = kLargeSegmentBytes,
                 .tenant_quota_percent = 100});
    fill_segments(segment_count, victim_count, erase_interval, free_count);
  }
  void fill_segments(std::size_t segment_count, std::size_t victim_count,
                     std::size_t erase_interval, std::size_t free_count) {
    {
      Node node = join_node(2);
      Session session = get_or_throw(node.open_session());
      // It would close a partly filled segment whenever this thread is delayed between two puts.
      detail::Access::get_member(node)->sealing.stop();
      for (std::size_t index = 0; index < victim_count * kValuesPerSegment; ++index)
        get_or_throw(put_value(session, index));
    }
    for (const std::uint32_t id : {0, 1}) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
    }
    erase_values(victim_count * kValuesPerSegment, erase_interval);
    SegmentTable& table = get_member().segments;
    const std::uint64_t garbage_bytes = kValuesPerSegment / erase_interval * kSealBytes;
    ASSERT_TRUE(wait_until([&] {
      victims_ = table.load_sample(0);
      std::erase_if(victims_, [&](const SegmentState& state) {
        return !state.is_closed() || state.garbage_bytes < garbage_bytes;
      });
      return victims_.size() == victim_count;
    }));
    SegmentSample sample = table.load_sample(0);
    for (std::size_t count = victim_count + free_count; count < segment_count; ++count)
      ASSERT_TRUE(table.open_segment(sample, kValueLabel, kLargeSegmentBytes, true));
  }

  static Result<Version> put_value(Session& session, std::size_t index) {
    return session.put({"tenant", std::to_string(index)},
                       to_bytes(make_value(index, kBlockValueBytes)));
  }
  void erase_values(std::size_t end_index, std::size_t interval) {
    for (std::size_t index = 0; index < end_index; index += interval)
      std::ignore = sessions_[0].erase({"tenant", std::to_string(index)});
  }
  Member& get_member() { return detail::Access::get_state(sessions_[1]).get_member(); }
  std::unique_ptr<SegmentCleaner> make_cleaner() {
    Member& member = get_member();
    return std::make_unique<SegmentCleaner>(member.port, member.layout, member.runtime,
                                            member.segments, member.membership.get_sections(),
                                            member.damage, claims_);
  }

  // Cleans the first victim, and calls `interrupt` after the first batch of slot changes, or after
  // the first batch of copies unless `has_linked_copies`.
  void interrupt_cleaning(bool has_linked_copies, const std::function<void()>& interrupt) {
    cleaner_ = make_cleaner();
    bool is_interrupted = false;
    const auto on_progress = [&] {
      const bool is_sealed = cleaner_->get_destination_bytes() < kLargeSegmentBytes;
      if (cleaner_->has_destination() && is_sealed == has_linked_copies &&
          !std::exchange(is_interrupted, true))
        interrupt();
      return true;
    };
    EXPECT_FALSE(cleaner_->clean_segment(victims_[0], on_progress).retired);
    EXPECT_TRUE(is_interrupted);
  }
  void end_claim() {
    Member& member = get_member();
    const PoolOffset offset =
        member.segments.get_word_offset(victims_[0].id, offsetof(SegmentWords, cleaner));
    std::ignore = member.port.compare_exchange(offset, member.port.load_word(offset), 0);
  }
  // The overwrites exceed the victim's garbage, so they need further cleanings.
  void expect_accepted_puts(std::size_t erase_interval) {
    for (std::size_t index = 1; index < 3 * kValuesPerSegment / erase_interval; ++index) {
      if (index % erase_interval == 0) continue;
      ASSERT_THAT(put_value(sessions_[0], index), IsOk());
    }
    for (std::size_t index = 0; index < kValuesPerSegment; ++index) {
      if (index % erase_interval == 0) continue;
      ASSERT_EQ(get_or_throw(sessions_[0].get_string({"tenant", std::to_string(index)})),
                make_value(index, kBlockValueBytes));
    }
    expect_consistent();
  }

  // Node 1 opens the whole reserve, and is revoked while none of its threads runs.
  void revoke_holder_of_the_reserve(bool is_native) {
    get_or_throw(
        create_pool(directory_ / "pool", {.pool_bytes = kMinSegmentCount * kLargeSegmentBytes,
                                          .node_count = 4,
                                          .segment_bytes = kLargeSegmentBytes,
                                          .tenant_quota_percent = 100,
                                          .renew_deadline = 30s,
                                          .is_native = is_native}));
    if (is_native) {
      server_ = get_or_throw(
          native::open_system_host(directory_ / "pool").and_then(native::MailboxServer::start));
    }
    ASSERT_NO_FATAL_FAILURE(fill_segments(kMinSegmentCount, 2, 4, 0));
    Member& holder = get_member();
    holder.membership.stop();
    holder.recovery.stop();
    holder.audit.stop();
    holder.sealing.stop();
    holder.cleaning.stop();
    Member& fencer = detail::Access::get_state(sessions_[0]).get_member();
    fencer.port.revoke({{holder.port.get_incarnation()}});
    fencer.recovery.request_recovery();
    ASSERT_EQ(get_status().nodes[1].is_quarantined, is_native);
  }
  // Inside a read section, it asks for cleaning but does not wait for it.
  bool try_put() {
    const ReadSection section = sessions_[0].begin_read();
    return put_value(sessions_[0], 1).has_value();
  }

  std::unique_ptr<native::MailboxServer> server_;
  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
  SegmentSample victims_;
  DestinationClaims claims_;
  std::unique_ptr<SegmentCleaner> cleaner_;
};

TEST_F(CleaningReserveTest, SecondCleanerOfANodeLeavesTheLastSpareSegment) {
  ASSERT_NO_FATAL_FAILURE(create_victims(8, 2, 4, 2));
  const std::unique_ptr<SegmentCleaner> first = make_cleaner();
  const std::unique_ptr<SegmentCleaner> second = make_cleaner();
  bool has_run_second = false;
  const auto run_second = [&] {
    if (first->has_destination() && !std::exchange(has_run_second, true)) {
      EXPECT_TRUE(second->clean_segment(victims_[1], [] { return true; }).needs_destination);
    }
    return true;
  };
  EXPECT_TRUE(first->clean_segment(victims_[0], run_second).retired);
  EXPECT_TRUE(has_run_second);
  EXPECT_TRUE(second->clean_segment(victims_[1], [] { return true; }).retired);
}

// The victim has 1/16 of garbage, and its destination is the last spare segment.
TEST_F(CleaningReserveTest, PutsSucceedAfterAnInterruptionOfTheCopying) {
  ASSERT_NO_FATAL_FAILURE(create_victims(8, 1, 16, 1));
  interrupt_cleaning(/*has_linked_copies=*/false, [this] { end_claim(); });
  EXPECT_EQ(get_status().free_segment_bytes, kLargeSegmentBytes);
  expect_accepted_puts(16);
}

TEST_F(CleaningReserveTest, PutsSucceedAfterAnInterruptionOfTheSlotChanges) {
  ASSERT_NO_FATAL_FAILURE(create_victims(8, 1, 16, 1));
  interrupt_cleaning(/*has_linked_copies=*/true, [this] { end_claim(); });
  expect_accepted_puts(16);
}

TEST_F(CleaningReserveTest, RestoreKeepsAnInterruptedCleaningResumable) {
  ASSERT_NO_FATAL_FAILURE(create_victims(8, 1, 16, 1));
  interrupt_cleaning(/*has_linked_copies=*/true, [this] {
    for (Node& node : nodes_) {
      // First, since an agent that saw the detachment would make its supervisor stop the member
      // too.
      detail::Access::get_member(node)->membership.stop();
      detail::Access::get_member(node)->stop();
    }
  });
  cleaner_.reset();
  sessions_.clear();
  nodes_.clear();
  ASSERT_TRUE(wait_until([this] { return restore_pool(directory_ / "pool").has_value(); }));
  const Node node = join_node(0);
  // No writer asks for space, so only the resumption can empty the victim.
  EXPECT_TRUE(wait_until([this] {
    const PoolStatus status = get_status();
    return status.capacity_bytes - status.free_segment_bytes == kLargeSegmentBytes;
  }));
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, kValuesPerSegment / 16 * 15);
}

TEST_F(CleaningReserveTest, VictimWithLinkedCopiesCannotBeReopened) {
  ASSERT_NO_FATAL_FAILURE(create_victims(8, 1, 16, 1));
  interrupt_cleaning(/*has_linked_copies=*/true, [this] {
    end_claim();
    const SegmentState victim = get_member().segments.load_state(victims_[0].id);
    EXPECT_NE(victim.permission, victims_[0].permission);
    EXPECT_TRUE(has_label(victim.permission, kVictimLabel));
  });
}

TEST_F(CleaningReserveTest, PutsSucceedWhileAPausedCleanerHoldsItsDestination) {
  ASSERT_NO_FATAL_FAILURE(create_victims(8, 1, 4, count_reserved_segments(8)));
  interrupt_cleaning(/*has_linked_copies=*/false, [this] { expect_accepted_puts(4); });
}

TEST_F(CleaningReserveTest, PutSucceedsAfterAFenceOfTheReservesHolder) {
  ASSERT_NO_FATAL_FAILURE(revoke_holder_of_the_reserve(/*is_native=*/false));
  EXPECT_TRUE(wait_until([this] { return try_put(); }, 60s));
}

// A known issue.
TEST_F(CleaningReserveTest, PutSucceedsWhileTheReserveIsQuarantined) {
  ASSERT_NO_FATAL_FAILURE(revoke_holder_of_the_reserve(/*is_native=*/true));
  const bool is_saved = wait_until([this] { return try_put(); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_saved), "is_saved");
}

TEST_F(CleaningReserveTest, PutsSucceedAfterErasesInTheSmallestPool) {
  ASSERT_NO_FATAL_FAILURE(create_victims(kMinSegmentCount, 2, 4, 2));
  expect_accepted_puts(4);
}

TEST_F(CleaningReserveTest, PoolWithoutRoomForTheReserveIsRefused) {
  const Status status = create_pool(directory_ / "pool", {.pool_bytes = 6 * kMebibyte});
  ASSERT_THAT(status, FailsWith(ErrorCode::invalid_argument));
  EXPECT_THAT(status.error().message,
              testing::HasSubstr("is 6291456 bytes, but must be at least 8388608 bytes: 4 segments "
                                 "of 2097152 bytes, of which cleaning reserves 2"));
}

}  // namespace
}  // namespace rackpool::test
