#include "core/base/parallel.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/page_cache/alias_flusher.h"
#include "core/page_cache/page_pins.h"
#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"

#include <fstream>

namespace rackpool::test {
namespace {

using page_cache::PagePinner;
using page_cache::release_pins;
using page_cache::SealedRange;

constexpr std::uint64_t kHost = 1;
constexpr std::uint64_t kOtherHost = 2;
constexpr std::size_t kPageBytes = 64 << 10;
// It is in the second plane of the pin table.
constexpr std::uint32_t kLastNode = 65;
constexpr PoolOptions kOptions{.pool_bytes = 64 * kMebibyte,
                               .node_count = kLastNode + 1,
                               .renew_deadline = 10s,
                               .is_native = true};

class PinTest : public RackFixture {
 protected:
  void SetUp() override {
    ASSERT_THAT(create_pool(directory_ / "pool", kOptions), IsOk());
    const auto host = get_or_throw(native::open_system_host(directory_ / "pool"));
    address_space_position_ = PoolFileLayout(host->get_geometry()).address_space;
    server_ = get_or_throw(native::MailboxServer::start(host));
  }

  static void insert_page(Session& session, std::uint64_t seed, std::size_t size = kPageBytes) {
    std::string page = make_value(seed, size);
    get_or_throw(
        page_cache::insert_page(session, {"t", std::to_string(seed)}, to_mutable_bytes(page)));
  }

  static Result<SealedRange> insert_and_verify(Session& session, std::uint64_t host,
                                               std::uint64_t seed, std::size_t size = kPageBytes) {
    insert_page(session, seed, size);
    std::string output(size, '\0');
    return PagePinner(session, host)
        .pin_page({"t", std::to_string(seed)}, to_mutable_bytes(output));
  }

  static Result<std::uint64_t> insert_and_pin(Session& session, std::uint64_t host,
                                              std::uint64_t seed, std::size_t size = kPageBytes) {
    return insert_and_verify(session, host, seed, size).map([](const SealedRange& range) {
      return range.offset;
    });
  }

  [[nodiscard]] bool has_page_at(std::uint64_t offset, std::uint64_t seed,
                                 std::size_t size = kPageBytes) const {
    std::string bytes(size, '\0');
    std::ifstream(directory_ / "pool")
        .seekg(static_cast<std::streamoff>(address_space_position_ + offset))
        .read(bytes.data(), std::ssize(bytes));
    return bytes == make_value(seed, size);
  }

  static Layout get_layout(Session& session) {
    return detail::Access::get_state(session).get_member().layout;
  }

  void zero_bytes(PoolOffset offset, std::size_t size) const {
    std::fstream(directory_ / "pool")
            .seekp(static_cast<std::streamoff>(address_space_position_ + to_integer(offset)))
        << std::string(size, '\0');
  }

  static void fill_pool_with_values(Session& session) {
    const std::string value = make_value(1, 500'000);
    Result<Version> version;
    for (int index = 0; version; ++index)
      version = session.put({"other", std::to_string(index)}, to_bytes(value));
    EXPECT_THAT(version, FailsWith(ErrorCode::full));
  }

  std::uint64_t address_space_position_ = 0;
  std::unique_ptr<native::MailboxServer> server_;
};

TEST_F(PinTest, LargePagesAreAlignedAndFullPagesNeedNoPadding) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (const std::size_t size : {4097, 100, 8192, 40'000, 65'536, 4096, 1 << 20}) {
    const std::uint64_t offset = get_or_throw(insert_and_pin(session, kHost, size, size));
    EXPECT_TRUE(has_page_at(offset, size, size)) << size;
    EXPECT_TRUE(size <= 4096 || offset % 4096 == 0) << size;
  }
  // A sealing or a segment's end may separate two neighbours, but not all of them.
  for (std::uint64_t seed = 1000; seed < 1100; ++seed) insert_page(session, seed);
  std::vector<std::uint64_t> distances;
  for (std::uint64_t seed = 1000, previous = 0; seed < 1100; ++seed) {
    const std::uint64_t offset = get_or_throw(insert_and_pin(session, kHost, seed));
    distances.push_back(offset - std::exchange(previous, offset));
  }
  EXPECT_THAT(distances, testing::Contains(68 << 10));
  expect_consistent();
}

TEST_F(PinTest, PinOutlivesItsNodeAndOnlyItsHostOrAnOperatorReleasesIt) {
  Node node = join_node(kLastNode);
  Session session = get_or_throw(node.open_session());
  const std::uint64_t offset = get_or_throw(insert_and_pin(session, kHost, 0));
  node.leave();
  EXPECT_EQ(get_status().nodes[kLastNode].quarantined_bytes, 2 * kMebibyte);

  Node successor = join_node(kLastNode);
  session = get_or_throw(successor.open_session());
  EXPECT_TRUE(has_error(insert_and_pin(session, kOtherHost, 0), ErrorCode::conflict));
  ASSERT_THAT(release_pins(session, kOtherHost), IsOk());
  ASSERT_THAT(release_pins(session, kHost, {&offset, 1}), IsOk());
  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
  for (std::uint64_t seed = 1; seed < 2000; ++seed) insert_page(session, seed);
  EXPECT_TRUE(has_page_at(offset, 0));
  EXPECT_TRUE(get_or_throw(page_cache::contains_page(session, {"t", "0"})));
  EXPECT_EQ(get_status().pinned_bytes, 2 * kMebibyte);

  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
  ASSERT_THAT(release_pins(session, std::nullopt), IsOk());
  expect_all_free();
  EXPECT_THAT(insert_and_pin(session, kOtherHost, 0), IsOk());
}

TEST_F(PinTest, PinSurvivesTheLossOfAllItsWords) {
  Node node = join_node(kLastNode);
  Session session = get_or_throw(node.open_session());
  const Layout layout = get_layout(session);
  const std::uint64_t offset = get_or_throw(insert_and_pin(session, kHost, 0));
  zero_bytes(layout.pin_hosts, layout.index.offset - layout.pin_hosts);
  ASSERT_TRUE(has_page_at(offset, 0));
  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
  // A full pool still has free segments, so this overwrites one key until the page's is reused.
  const std::string value = make_value(1, 500'000);
  for (int index = 0; index < 4000 && has_page_at(offset, 0); ++index)
    ASSERT_THAT(session.put({"other", "key"}, to_bytes(value)), IsOk());
  EXPECT_TRUE(has_page_at(offset, 0));
}

TEST_F(PinTest, ReleaseRemovesThePinsOfALostPlane) {
  Node node = join_node(kLastNode);
  Session session = get_or_throw(node.open_session());
  const Layout layout = get_layout(session);
  const std::array offsets{get_or_throw(insert_and_pin(session, kHost, 0))};
  for (std::uint64_t seed = 1; seed < 100; ++seed) insert_page(session, seed);
  zero_bytes(layout.pin_planes, layout.index.offset - layout.pin_planes);
  EXPECT_GT(get_status().pinned_bytes, 2 * kMebibyte);
  EXPECT_THAT(insert_and_pin(session, kOtherHost, 0), FailsWith(ErrorCode::conflict));
  ASSERT_THAT(release_pins(session, kHost, offsets), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 2 * kMebibyte);
  ASSERT_THAT(release_pins(session, kHost), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 0);
}

TEST_F(PinTest, OnlyAHostWithMappingsReplacesALostHostWord) {
  Node node = join_node(kLastNode);
  Session session = get_or_throw(node.open_session());
  const Layout layout = get_layout(session);
  const std::array offsets{get_or_throw(insert_and_pin(session, kHost, 0))};
  zero_bytes(layout.pin_hosts, layout.transactions - layout.pin_hosts);
  EXPECT_THAT(insert_and_pin(session, kOtherHost, 0), FailsWith(ErrorCode::conflict));
  ASSERT_THAT(release_pins(session, kOtherHost), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 2 * kMebibyte);
  ASSERT_THAT(release_pins(session, kHost, offsets), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 2 * kMebibyte);
  ASSERT_THAT(release_pins(session, kHost), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 0);
}

TEST_F(PinTest, PinOfAnUnlinkedPageSurvivesALostPermissionWord) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const Layout layout = get_layout(session);
  const SealedRange range = get_or_throw(insert_and_verify(session, kHost, 0));
  // The next verification unlinks the page, whose first 30,000 bytes stay intact.
  zero_bytes(PoolOffset{range.offset + 30'000}, kWordBytes);
  ASSERT_THAT(insert_and_pin(session, kHost, 0), FailsWith(ErrorCode::not_found));
  node.leave();
  zero_bytes(layout.geometry.get_permission_offset(SegmentId{range.segment_index}), kWordBytes);

  Node successor = join_node(0);
  session = get_or_throw(successor.open_session());
  fill_pool_with_values(session);
  EXPECT_EQ(get_status().pinned_bytes, 2 * kMebibyte);
  EXPECT_TRUE(has_page_at(range.offset, 0, 30'000));
}

TEST_F(PinTest, DamagedPageIsRefusedAndCanBeReplaced) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::uint64_t offset = get_or_throw(insert_and_pin(session, kHost, 0));
  std::fstream(directory_ / "pool")
          .seekp(static_cast<std::streamoff>(address_space_position_ + offset + 30'000))
      << "damage";
  EXPECT_TRUE(has_error(insert_and_pin(session, kHost, 0), ErrorCode::not_found));
  EXPECT_TRUE(has_page_at(get_or_throw(insert_and_pin(session, kHost, 0)), 0));
}

TEST_F(PinTest, PinsLeaveHalfOfThePoolToValues) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::vector<std::uint64_t> offsets;
  Result<std::uint64_t> offset;
  while ((offset = insert_and_pin(session, kHost, offsets.size(), kMebibyte)))
    offsets.push_back(*offset);
  EXPECT_TRUE(has_error(offset, ErrorCode::full));
  ASSERT_THAT(release_pins(session, kHost, offsets), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 32 * kMebibyte);

  std::string value = make_value(0, 60'000);
  for (int index = 0; index < 2000; ++index)
    ASSERT_THAT(session.put({"t", std::to_string(index % 350)}, to_mutable_bytes(value)), IsOk());
  for (std::size_t seed = 0; seed < offsets.size(); ++seed)
    EXPECT_TRUE(has_page_at(offsets[seed], seed, kMebibyte));
}

TEST_F(PinTest, SegmentsThatThreadsPinTogetherCountOnce) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::array<std::string, 12> names;
  std::vector<SealedRange> ranges;
  std::vector<Key> witnesses;
  for (std::size_t seed = 0; seed < names.size(); ++seed) {
    names[seed] = std::to_string(seed);
    ranges.push_back(get_or_throw(insert_and_verify(session, kHost, seed, kMebibyte)));
    witnesses.push_back({"t", names[seed]});
  }
  const auto pin_ranges = [&](std::size_t /*index*/) {
    Session own_session = get_or_throw(node.open_session());
    return PagePinner(own_session, kHost).pin_ranges(ranges, witnesses);
  };
  for (int iteration = 0; iteration < 30; ++iteration) {
    ASSERT_THAT(release_pins(session, kHost), IsOk());
    ASSERT_THAT(run_in_parallel(16, 16, pin_ranges), IsOk());
  }
}

TEST_F(PinTest, VerifiedRangeIsPinnedOnlyInItsGeneration) {
  Node node = join_node(0);
  Node other_node = join_node(1);
  Session session = get_or_throw(node.open_session());
  Session other_session = get_or_throw(other_node.open_session());
  const SealedRange range = get_or_throw(insert_and_verify(session, kHost, 0));
  EXPECT_GT(range.generation, 1U << 25);
  const auto pin_range = [&] {
    return PagePinner(other_session, kOtherHost).pin_ranges({&range, 1}, {{Key{"t", "0"}}});
  };
  ASSERT_THAT(pin_range(), IsOk());
  ASSERT_THAT(release_pins(session, kHost), IsOk());
  EXPECT_EQ(get_status().pinned_bytes, 2 * kMebibyte);

  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
  ASSERT_THAT(release_pins(other_session, kOtherHost), IsOk());
  expect_all_free();
  // The same page at the same offset says nothing about its neighbours.
  ASSERT_EQ(get_or_throw(insert_and_pin(session, kHost, 0)), range.offset);
  EXPECT_TRUE(has_error(pin_range(), ErrorCode::not_found));
}

TEST_F(PinTest, GenerationWithoutItsHighBitsProvesNothing) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const SegmentId segment{get_or_throw(insert_and_verify(session, kHost, 0)).segment_index};
  const Member& member = detail::Access::get_state(session).get_member();
  const PoolOffset high_bits = member.layout.segment_words +
                               to_integer(segment) * sizeof(SegmentWords) +
                               offsetof(SegmentWords, auxiliary);
  std::ignore = member.port.compare_exchange(high_bits, member.port.load_word(high_bits), 0);
  const SealedRange range = get_or_throw(insert_and_verify(session, kHost, 0));
  ASSERT_LT(range.generation, 1U << 25);
  EXPECT_TRUE(has_error(PagePinner(session, kHost).pin_ranges({&range, 1}, {{Key{"t", "0"}}}),
                        ErrorCode::not_found));

  page_cache::AliasFlusher flusher;
  int flush_count = 0;
  const auto count_flush = [&](auto) {
    ++flush_count;
    return Status{};
  };
  for (const int expected_count : {1, 2}) {
    ASSERT_THAT(flusher.flush_ranges(session, {&range, 1}, count_flush), IsOk());
    EXPECT_FALSE(get_or_throw(flusher.flush_sealed_pages(session, kMebibyte, count_flush)));
    EXPECT_EQ(flush_count, expected_count);
  }
}

TEST_F(PinTest, RepeatedAttemptDoesNotExceedTheLimit) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::uint64_t seed = 0;
  while (insert_and_pin(session, kHost, seed, kMebibyte)) ++seed;
  EXPECT_TRUE(has_error(insert_and_pin(session, kHost, seed, kMebibyte), ErrorCode::full));
}

TEST_F(PinTest, SealedPagesAreFlushedOnceAndAgainAfterAFailure) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  page_cache::AliasFlusher flusher;
  std::uint64_t flushed_bytes = 0;
  const auto count_bytes = [&](std::span<const SealedRange> ranges) {
    for (const SealedRange& range : ranges) flushed_bytes += range.size;
    return Status{};
  };
  const auto fail_flush = [](auto) -> Status { return make_error(ErrorCode::io_error); };
  const SealedRange first = get_or_throw(insert_and_verify(session, kHost, 0));
  EXPECT_FALSE(flusher.flush_sealed_pages(session, kMebibyte, fail_flush));
  ASSERT_THAT(flusher.flush_sealed_pages(session, kMebibyte, count_bytes), IsOk());
  // The block of 68 KiB starts inside the first 4 KiB.
  EXPECT_EQ(std::exchange(flushed_bytes, 0), 72 << 10);
  EXPECT_THAT(flusher.flush_ranges(session, {&first, 1}, fail_flush), IsOk());

  const SealedRange second = get_or_throw(insert_and_verify(session, kHost, 1));
  ASSERT_THAT(flusher.flush_ranges(session, std::array{first, second}, count_bytes), IsOk());
  EXPECT_EQ(flushed_bytes, 68 << 10);
}

}  // namespace
}  // namespace rackpool::test
