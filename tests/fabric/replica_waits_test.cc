// What a replica answers while it copies its shard, while it allocates or releases a segment, and
// after its promotion.
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <thread>

#include "core/fabric/shard/copy_window.h"
#include "core/fabric/shard/record.h"
#include "core/fabric/shard/shard_server.h"
#include "core/pool/creation/shard_plan.h"

namespace rackpool::shard {
namespace {

constexpr ChainMember kHead{DeviceId{0}, ReplicaId{10}};
constexpr ChainMember kTail{DeviceId{1}, ReplicaId{11}};
constexpr ChainMember kJoiner{DeviceId{2}, ReplicaId{12}};
constexpr Incarnation kIssuer{kMaxNodeCount};

struct TestMemory final : ReplicaMemory {
  TestMemory(const ShardMap& map, std::function<void()>& on_system_call)
      : words(to_integer(map.geometry.get_end_offset()) / kWordBytes),
        on_system_call(on_system_call) {}

  std::byte* get_address() override { return reinterpret_cast<std::byte*>(words.data()); }
  bool allocate_range(PoolRange, std::uint64_t) override { return on_system_call(), true; }
  void release_range(PoolRange) override { on_system_call(); }
  void handle_tick() override { on_system_call(); }

  std::vector<std::uint64_t> words;
  std::function<void()>& on_system_call;
};

// Three devices with one shard, whose records are delivered one at a time.
class ReplicaWaitsTest : public testing::Test, DeviceTransport, ResponseBuffer {
 protected:
  void SetUp() override {
    for (const ChainMember& member : {kHead, kTail, kJoiner}) {
      ASSERT_TRUE(servers_.emplace_back(member.device, map_, get_transport())
                      .add_replica(shard_, member.replica,
                                   member == kHead ? ReplicaOrigin::initial : ReplicaOrigin::empty,
                                   std::make_unique<TestMemory>(map_, on_system_call_)));
    }
    ASSERT_TRUE(map_.place_head(shard_, kHead) && map_.add_tail(shard_, kTail));
    publish_map();
  }

  void publish_map() {
    for (ShardServer& server : servers_) server.adopt_map(map_);
  }
  void deliver_record() {
    const auto [device, record] = records_.at(0);
    records_.pop_front();
    if (const auto size = servers_[to_integer(device)].handle_request(record, {}, *this))
      servers_[to_integer(device) - 1].handle_peer_response(Bytes(response_).first(*size));
  }
  void deliver_all_records() {
    while (!records_.empty()) deliver_record();
  }
  void complete_tail() {
    deliver_all_records();
    ASSERT_TRUE(map_.complete_tail(shard_, map_.get_chain(shard_).term));
    publish_map();
  }

  // Returns whether `member` answers at once.
  template <WireValue Entry>
  bool send_request(const ChainMember& member, RequestType type, const Entry& entry,
                    Bytes data = {}) {
    std::vector<std::byte> request;
    append_value(request, RequestHeader{type, 1, shard_, map_.geometry.pool_id,
                                        map_.get_chain(shard_).term, kIssuer, ++sequence_});
    append_value(request, entry);
    append_bytes(request, data);
    return servers_[to_integer(member.device)].handle_request(request, {}, *this) &&
           WireReader(response_).read_value<ResponseHeader>().status == ResponseStatus::success;
  }
  bool is_read_immediate(const ChainMember& member) {
    return send_request(member, RequestType::read_lines, PoolRange{offset_, kLineBytes});
  }
  void claim_segment(SegmentId segment, std::uint8_t label) {
    replace_zero_word(map_.geometry.get_permission_offset(segment),
                      Permission{kIssuer, true, label}.encode());
  }
  void replace_zero_word(PoolOffset offset, std::uint64_t word) {
    const WordOperation exchange{WordOperation::Kind::compare_exchange, offset, word};
    send_request(kHead, RequestType::execute,
                 ShardOperation{static_cast<std::uint64_t>(exchange.kind), offset, word, 0,
                                exchange.compute_checksum()});
  }

  // Expects immediate reads at `source` exactly until it has sent the last record of its copy.
  void check_reads_during_copy(const ChainMember& source) {
    int read_count = 0;
    for (; is_read_immediate(source); ++read_count) {
      ASSERT_FALSE(servers_[to_integer(source.device) + 1].list_replicas().at(0).is_copy_complete);
      deliver_record();
    }
    EXPECT_GT(read_count, 10);
    // The copy's last four records, and that of the last read.
    EXPECT_LE(records_.size(), 5);
  }

  ShardMap map_ = create_shard_map({.pool_bytes = 32 << 20, .segment_bytes = 256 << 10}, 3).value();
  const PoolOffset offset_ = map_.geometry.get_segment_offset(SegmentId{0});
  const ShardId shard_ = map_.find_extent(offset_).shard;
  std::function<void()> on_system_call_ = [] {};
  std::deque<ShardServer> servers_;

 private:
  DeviceTransport& get_transport() { return *this; }
  void send_response(const ReplyAddress&, Bytes) override {}
  void send_peer_request(DeviceId device, ShardId, Bytes request) override {
    records_.emplace_back(device, std::vector(request.begin(), request.end()));
  }
  MutableBytes reserve(std::size_t size) override {
    response_.resize(size);
    return response_;
  }

  std::deque<std::pair<DeviceId, std::vector<std::byte>>> records_;
  std::vector<std::byte> response_;
  std::uint32_t sequence_ = 0;
};

TEST_F(ReplicaWaitsTest, HeadServesReadsDuringARepair) { check_reads_during_copy(kHead); }

TEST_F(ReplicaWaitsTest, TailServesReadsDuringAMove) {
  complete_tail();
  ASSERT_TRUE(map_.begin_move(shard_, kTail.replica, kJoiner));
  publish_map();
  check_reads_during_copy(kTail);
}

TEST_F(ReplicaWaitsTest, PromotedTailReleasesFreeSegmentsBeforeItsRepair) {
  complete_tail();
  ASSERT_TRUE(map_.remove_member(shard_, kHead.replica));
  publish_map();
  int call_count = 0;
  on_system_call_ = [&] { ++call_count; };
  // It checks the record, and releases segment 0.
  servers_[1].handle_tick();
  EXPECT_EQ(call_count, 2);
}

class PromotedTailTest : public ReplicaWaitsTest {
 protected:
  // Returns whether a sole member has accepted the write.
  bool write_line(const ChainMember& member, std::uint64_t index, int fill_value) {
    return send_request(member, RequestType::write_lines,
                        PoolRange{offset_ + index * kLineBytes, kLineBytes},
                        std::vector(kLineBytes, static_cast<std::byte>(fill_value)));
  }
  void change_permission(const Permission& previous, const Permission& next) {
    const WordOperation exchange{WordOperation::Kind::compare_exchange,
                                 map_.geometry.get_permission_offset(SegmentId{0}), next.encode(),
                                 previous.encode()};
    send_request(kHead, RequestType::execute,
                 ShardOperation{static_cast<std::uint64_t>(exchange.kind), exchange.offset,
                                exchange.operand, exchange.expected, exchange.checksum});
  }
  // Line 1 is written only in an earlier use of the segment, and lines 0 and 2 in the current one.
  void write_lines_at_head() {
    const Permission open{kIssuer, true, 1};
    change_permission({}, open);
    write_line(kHead, 1, 1);
    change_permission(open, {});
    change_permission({}, open);
    write_line(kHead, 0, 2);
    write_line(kHead, 2, 2);
  }
  void check_promoted_tail() {
    deliver_all_records();
    ASSERT_TRUE(map_.remove_member(shard_, kHead.replica));
    publish_map();
    EXPECT_TRUE(write_line(kTail, 1, 3));
    EXPECT_TRUE(write_line(kTail, 0, 2));
    EXPECT_FALSE(write_line(kTail, 2, 3));
  }
};

TEST_F(PromotedTailTest, DeniesAnOverwriteOfAReplicatedLine) {
  complete_tail();
  write_lines_at_head();
  check_promoted_tail();
}

TEST_F(PromotedTailTest, DeniesAnOverwriteOfALineThatPrecedesTheEndOfItsCopy) {
  write_lines_at_head();
  complete_tail();
  check_promoted_tail();
}

TEST(CopyWindowTest, MoveFillsALongRoundTripButNoQueue) {
  using namespace std::chrono_literals;
  // Returns the greatest number of unacknowledged records after the start.
  const auto measure_window = [](bool is_move, Duration latency, Duration transfer_duration) {
    CopyWindow window(is_move);
    std::deque<Duration> arrival_times;
    Duration time{};
    Duration link_idle_time{};
    std::size_t max_record_count = 0;
    for (std::uint64_t count = 0; count < 100; ++count) {
      while (!window.is_full()) {
        // The first record has only zeros, which are omitted.
        link_idle_time = std::max(link_idle_time, time) + (count == 0 ? 0ms : transfer_duration);
        arrival_times.push_back(link_idle_time + latency);
        window.add_record(count + arrival_times.size(), time);
      }
      if (count >= 10) max_record_count = std::max(max_record_count, arrival_times.size());
      time = arrival_times.front();
      arrival_times.pop_front();
      window.remove_records(count + 1, time);
    }
    return max_record_count;
  };
  EXPECT_EQ(measure_window(/*is_move=*/true, 100us, 1ms), 1);
  EXPECT_EQ(measure_window(/*is_move=*/true, 2ms, 100us), CopyWindow::kMaxRecordCount);
  EXPECT_EQ(measure_window(/*is_move=*/false, 100us, 1ms), CopyWindow::kMaxRecordCount);
}

// A system call under the replica's mutex would deadlock.
TEST_F(ReplicaWaitsTest, HeartbeatProceedsDuringEachSystemCall) {
  complete_tail();
  int call_count = 0;
  on_system_call_ = [&] {
    ++call_count;
    std::jthread([&] { EXPECT_EQ(servers_[0].list_replicas().size(), 1); }).join();
  };
  // It checks the record, and releases segment 0.
  servers_[0].handle_tick();
  EXPECT_EQ(std::exchange(call_count, 0), 2);
  // An allocation, and then a check of the reserve.
  claim_segment(SegmentId{0}, 0);
  claim_segment(SegmentId{1}, 0);
  EXPECT_EQ(std::exchange(call_count, 0), 2);
  // The first store into a page segment releases it.
  claim_segment(SegmentId{2}, map_.marks.page_label);
  replace_zero_word(map_.marks.get_word_offset(SegmentId{2}), SingleCopyMarks::kMark);
  const std::array<std::byte, kLineBytes> line{};
  send_request(kHead, RequestType::write_lines,
               PoolRange{map_.geometry.get_segment_offset(SegmentId{2}), kLineBytes}, line);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace rackpool::shard
