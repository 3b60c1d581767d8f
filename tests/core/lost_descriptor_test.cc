// A lost page of the transaction table tears no atomic publish and hides no value.
#include <fstream>

#include "core/fabric/pool_file/pool_file.h"
#include "core/index/batch_validator.h"
#include "core/node/access.h"
#include "core/node/scan_amender.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using namespace transaction_format;

class LostDescriptorTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.application_count = 0, .index_capacity = 4096, .renew_deadline = 10s});
    node_ = join_node(0);
    writer_ = get_or_throw(node_->open_session());
    reader_ = get_or_throw(node_->open_session());
    member_ = &detail::Access::get_state(*writer_).get_member();
    member_->port.register_thread();
  }

  void publish_group() {
    std::array<Write, 2> writes{{{{"t", "a"}, {}}, {{"t", "b"}, {}}}};
    ASSERT_THAT(writer_->put_atomic(writes), IsOk());
  }

  void zero_range(PoolOffset begin, PoolOffset end) const {
    const std::uint64_t position = PoolFileLayout(member_->layout.geometry).get_position(begin);
    std::fstream(directory_ / "pool").seekp(static_cast<std::streamoff>(position))
        << std::string(end - begin, '\0');
  }

  // Returns the status word's offset of the only pending transaction.
  [[nodiscard]] PoolOffset find_pending_descriptor() const {
    for (std::uint64_t index = 1; index < get_descriptor_count(member_->layout); ++index) {
      const PoolOffset offset = get_status_offset(member_->layout, index);
      if (decode_status(member_->port.load_word(offset)).state == State::pending) return offset;
    }
    throw std::runtime_error("no descriptor is pending");
  }

  std::optional<Node> node_;
  std::optional<Session> writer_;
  std::optional<Session> reader_;
  Member* member_ = nullptr;
};

TEST_F(LostDescriptorTest, AmenderFailsAfterTheLossOfAnyPageOfClaimableDescriptors) {
  const Layout& layout = member_->layout;
  const PoolOffset table_end =
      get_status_offset(layout, 1 + get_claimable_descriptor_count(layout));
  for (PoolOffset begin = get_control_offset(layout, 0); begin < table_end;) {
    const PoolOffset end{round_up(to_integer(begin) + 1, kDevicePageBytes)};
    ScanAmender amender(*reader_, "",
                        [](Key, std::optional<Bytes>, ExpiryTime) { return Status(); });
    ASSERT_THAT(amender.start(), IsOk());
    publish_group();
    zero_range(std::exchange(begin, end), std::min(end, layout.pin_planes));
    EXPECT_THAT(amender.finish(), FailsWith(ErrorCode::unavailable)) << to_integer(end);
  }
  ScanAmender amender(*reader_, "", [](Key, std::optional<Bytes>, ExpiryTime) { return Status(); });
  ASSERT_THAT(amender.start(), IsOk());
  publish_group();
  EXPECT_THAT(amender.finish(), IsOk());
}

TEST_F(LostDescriptorTest, MarkerWhoseEntryLostItsSecondPageIsCorrupt) {
  publish_group();
  Lookup lookup{{"t", "a"}};
  FoundObject found{};
  ASSERT_THAT(
      detail::Access::get_state(*reader_).look_up(ObjectKind::value, {&lookup, 1}, {&found, 1}),
      IsOk());
  const std::uint64_t word = found.slot.get_word();
  WordOperation change{WordOperation::Kind::compare_exchange, member_->layout.index.offset, word,
                       word};
  while (member_->port.load_word(change.offset) != word) change.offset = change.offset + kWordBytes;
  Transaction transaction(member_->port, member_->layout, member_->runtime);
  ASSERT_TRUE(transaction.claim_descriptor(Epoch{}));
  ASSERT_TRUE(transaction.place_markers({&change, 1}));
  const PoolOffset entry = find_pending_descriptor() + kLineBytes;
  zero_range(entry + offsetof(EntryWords, old_word), entry + sizeof(EntryWords));
  EXPECT_THAT(reader_->get_string(lookup.key), FailsWith(ErrorCode::corrupt));
}

TEST_F(LostDescriptorTest, ClaimAfterALossRepeatsNoSerialNumber) {
  std::array<std::uint64_t, 2> serials{};
  for (std::uint64_t& serial : serials) {
    Transaction transaction(member_->port, member_->layout, member_->runtime);
    ASSERT_TRUE(transaction.claim_descriptor(Epoch{}));
    const PoolOffset offset = find_pending_descriptor();
    serial = decode_status(member_->port.load_word(offset)).serial;
    zero_range(offset, offset + kTransactionBytes);
  }
  EXPECT_NE(serials[0], serials[1]);
}

TEST_F(LostDescriptorTest, LostCommitCountValidatesNoPassThatOverlapsACommit) {
  const TransactionTable table(member_->port, member_->layout);
  const auto is_accepted = [&](ChangeCounts earlier_counts) {
    TransactionTrace pass{};
    pass.digest = 1;
    pass.counts = table.load_counts();
    return is_pass_valid(pass, earlier_counts);
  };
  const ChangeCounts initial_counts = table.load_counts();
  publish_group();
  const ChangeCounts cached_counts = table.load_counts();
  ASSERT_TRUE(is_accepted(cached_counts));
  zero_range(table.get_counts_offset(), table.get_counts_offset() + sizeof(ChangeCounts));
  EXPECT_FALSE(is_accepted(initial_counts));
  publish_group();
  EXPECT_FALSE(is_accepted(cached_counts));
  EXPECT_FALSE(is_accepted(table.load_counts()));
  table.repair_counts(member_->runtime.get_random());
  EXPECT_FALSE(is_accepted(cached_counts));
  EXPECT_TRUE(is_accepted(table.load_counts()));
}

}  // namespace
}  // namespace rackpool::test
