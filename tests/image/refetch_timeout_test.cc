// When a read fails, in virtual time. tests/system/test_mount.py checks it in real time.
#include <future>

#include "core/base/errors.h"
#include "image/merged_tree.h"
#include "image/store_fixture.h"
#include "services/image/refetch/transfer_time.h"
#include "services/support/retry_timeout.h"
#include "support/manual_clock.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;
using Read = std::shared_future<Status>;

// Only the test's thread advances the time, and only while every read waits. A response of
// `hold_response` sends a chunk of 4 KiB only when that thread permits it.
class RefetchTimeoutTest : public StoreFixture {
 protected:
  RefetchTimeoutTest() { options_.refetch_clock = &clock_; }
  ~RefetchTimeoutTest() override {
    release_responses();
    while (active_read_count_ != 0) advance_time(1s);
    reads_.clear();
    stores_.clear();
    registry_.set_layer_hook({});
    wait_for([&] { return held_response_count_ == 0; });
  }

  Chain mount_evicted_layer(const TestLayer& layer) {
    start_rack(1);
    Chain chain = mount_image(0, registry_.push_image("app", {layer})).value();
    evict_all_pages();
    return chain;
  }

  // The layer is one span, with the last file at its end.
  static TestLayer make_zstd_layer() {
    TestLayer layer = make_layer("slow", 1);
    layer.entries.push_back(make_file("last", std::string(8192, 'x')));
    layer = TestLayer(layer.entries);
    layer.set_blob(compress_zstd(build_tar(layer.entries)));
    return layer;
  }

  Read start_call(const std::function<Status()>& call) {
    ++active_read_count_;
    return reads_.emplace_back(std::async(std::launch::async, [=, this] {
      Status status = call();
      --active_read_count_;
      return status;
    }));
  }

  static Status read_file(const Chain& chain, const TarEntry& entry, TimePoint arrival_time) {
    const MergedTree tree(chain.get_tree());
    std::string bytes(entry.contents.size(), '\0');
    const auto output = std::as_writable_bytes(std::span(bytes));
    Status status =
        chain.read(tree.find_file(entry.path).value()->get_range(0, output), arrival_time);
    EXPECT_TRUE(!status || bytes == entry.contents);
    return status;
  }

  Read start_read(const Chain& chain, const TarEntry& entry, Duration queue_duration = {}) {
    return start_call(std::bind_front(read_file, chain, entry, clock_.get_time() - queue_duration));
  }

  // Returns once every read has ended, or has polled at the new time.
  void advance_time(Duration duration) {
    const auto are_reads_waiting = [&] { return clock_.get_waiter_count() >= active_read_count_; };
    // A longer step would count as a pause of the process.
    for (Duration step{}; duration > Duration{}; duration -= step) {
      wait_for(are_reads_waiting);
      clock_.advance_time(step = std::min<Duration>(duration, 500ms));
    }
    wait_for(are_reads_waiting);
  }

  void hold_response(MockResponse& response) {
    response.before_chunk = [this] {
      ++held_response_count_;
      wait_for([&] { return are_responses_released_ || is_chunk_permitted_.exchange(false); });
      --held_response_count_;
      return true;
    };
  }
  void release_responses() { are_responses_released_ = true; }

  // Advances the time by `interval` after the client has received each chunk.
  void send_chunks(int count, Duration interval) {
    for (; count > 0 && active_read_count_ != 0; --count) {
      const std::uint64_t received_bytes = client_.get_counters().blob_bytes;
      is_chunk_permitted_ = true;
      wait_for([&] {
        return client_.get_counters().blob_bytes != received_bytes || active_read_count_ == 0;
      });
      advance_time(interval);
    }
  }

  // In the cycle of three responses, the first ends after `get_chunk_count(cycle)` chunks and the
  // others have status 503, which ends the fetch. A count of 0 stands for the whole response.
  void interrupt_fetches(const std::function<int(int)>& get_chunk_count) {
    registry_.set_layer_hook(
        [=, this, index = 0](const MockRequest&, MockResponse& response) mutable {
          if (index++ % 3 != 0 && get_chunk_count(fetch_count_ - 1) != 0) {
            response.status = 503;
            return;
          }
          // The headers share the first chunk.
          if (const int count = get_chunk_count(fetch_count_++); count != 0)
            response.sent_byte_count = (count - 1) << 12;
          hold_response(response);
        });
  }

  // Returns after the cut node has asked the registry, which denies access.
  Read start_denied_read_on_a_cut_link(const Chain& chain) {
    registry_.set_password("app", "rotated");
    inject_fault(0, LinkFault::cut);
    const std::size_t request_count = registry_.count_requests();
    Read read = start_read(chain, layer_.entries.front());
    wait_for([&] { return registry_.count_requests() > request_count; });
    return read;
  }

  static void wait_for(const std::function<bool()>& condition) {
    const TimePoint deadline = get_system_clock().get_time() + 120s;
    for (; !condition(); std::this_thread::sleep_for(200us))
      RACKPOOL_ASSERT(get_system_clock().get_time() < deadline);
  }

  ManualClock clock_;
  const TestLayer layer_ = make_layer("d", 4);
  std::atomic<std::size_t> active_read_count_{0};
  std::atomic<int> held_response_count_{0};
  std::atomic<int> fetch_count_{0};

 private:
  std::vector<Read> reads_;
  std::atomic<bool> is_chunk_permitted_{false};
  std::atomic<bool> are_responses_released_{false};
};

TEST_F(RefetchTimeoutTest, LargeZstdWindowWaitsForTheMemoryBudgetAndOtherLayersDoNot) {
  options_.retry_timeout = 1s;
  options_.limits.max_refetch_memory_bytes = 1 << 20;
  const Chain chain = mount_evicted_layer(layer_);
  TestLayer large_layer({make_file("zeros", std::string(24 << 20, '\0') + "end")});
  // Replaces the window descriptor, which follows the magic number and one byte of flags.
  std::string frame = compress_zstd(build_tar(large_layer.entries));
  frame[5] = (25 - 10) << 3;  // 32 MiB
  large_layer.set_blob(frame);
  const Chain large_chain = mount_image(0, registry_.push_image("large", {large_layer})).value();
  evict_all_pages();
  const Read large_read = start_read(large_chain, large_layer.entries.front());
  // The second fetch follows the failure of the first at once.
  wait_for([&] { return get_store().get_counters().refetch_count >= 2; });
  registry_.take_layer_bytes();
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_GT(registry_.take_layer_bytes(), 1 << 20);
  EXPECT_EQ(active_read_count_, 1);
  while (active_read_count_ != 0) advance_time(1s);
  EXPECT_THAT(large_read.get(), FailsWith(ErrorCode::full, "budget"));
}

TEST_F(RefetchTimeoutTest, BlockedReadsAndTheirRepeatsFailWithinOneTimeout) {
  options_.retry_timeout = 3s;
  const Chain chain = mount_evicted_layer(layer_);
  const TestLayer healthy_layer = make_layer("healthy", 1);
  const Chain healthy_chain =
      mount_image(0, registry_.push_image("healthy", {healthy_layer})).value();
  evict_all_pages();
  registry_.set_layer_hook([](const MockRequest& request, MockResponse& response) {
    if (request.target.starts_with("/v2/app/")) response.before_chunk = [] { return false; };
  });
  std::vector<Read> reads(100);
  for (Read& read : reads) read = start_read(chain, layer_.entries.front());
  EXPECT_THAT(start_read(healthy_chain, healthy_layer.entries.front()).get(), IsOk());
  advance_time(options_.retry_timeout - 50ms);
  EXPECT_EQ(active_read_count_, reads.size());
  advance_time(100ms);
  ASSERT_EQ(active_read_count_, 0);
  for (Read& read : reads) EXPECT_THAT(read.get(), FailsWith(ErrorCode::io_error, "app"));
  for (Read& read : reads) read = start_read(chain, layer_.entries.front());
  for (Read& read : reads) EXPECT_THAT(read.get(), FailsWith(ErrorCode::io_error));
}

// The kernel repeats a failed read at once, while other reads of the page are still expiring.
TEST_F(RefetchTimeoutTest, ReadsOfAStalledResponseAndTheirImmediateRepeatsFailWithinOneTimeout) {
  options_.retry_timeout = 3s;
  const Chain chain = mount_evicted_layer(layer_);
  const TestLayer healthy_layer = make_layer("healthy", 1);
  const Chain healthy_chain =
      mount_image(0, registry_.push_image("healthy", {healthy_layer})).value();
  evict_all_pages();
  registry_.set_layer_hook([](const MockRequest& request, MockResponse& response) {
    if (!request.target.starts_with("/v2/app/")) return;
    response.sent_byte_count = 1;
    response.stalls = true;
  });
  const std::uint64_t received_bytes = client_.get_counters().blob_bytes;
  std::vector<Read> reads(100);
  for (Read& read : reads) {
    read = start_call([&, arrival_time = clock_.get_time()] {
      const TarEntry& entry = layer_.entries.front();
      EXPECT_THAT(read_file(chain, entry, arrival_time), FailsWith(ErrorCode::io_error, "app"));
      return read_file(chain, entry, clock_.get_time());
    });
  }
  wait_for([&] { return client_.get_counters().blob_bytes != received_bytes; });
  for (const TarEntry& entry : healthy_layer.entries)
    EXPECT_THAT(start_read(healthy_chain, entry).get(), IsOk());
  advance_time(options_.retry_timeout - 50ms);
  EXPECT_EQ(active_read_count_, reads.size());
  advance_time(100ms);
  ASSERT_EQ(active_read_count_, 0);
  for (Read& read : reads) EXPECT_THAT(read.get(), FailsWith(ErrorCode::io_error));
}

TEST_F(RefetchTimeoutTest, ShortStallAfterALongTransferFailsNoRead) {
  options_.retry_timeout = 4s;
  const TestLayer layer = make_zstd_layer();
  const Chain chain = mount_evicted_layer(layer);
  registry_.set_layer_hook([this](const MockRequest&, MockResponse& response) {
    if (fetch_count_++ == 0) response.sent_byte_count = 100 << 12;
    hold_response(response);
  });
  const Read read = start_read(chain, layer.entries.back());
  send_chunks(101, 50ms);
  advance_time(1500ms);
  release_responses();
  EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetchTimeoutTest, ShortStallOfARestartedTransferFailsNoRead) {
  options_.retry_timeout = 5s;
  const TestLayer layer = make_zstd_layer();
  const Chain chain = mount_evicted_layer(layer);
  interrupt_fetches([](int index) { return index == 0 ? 81 : 0; });
  const Read read = start_read(chain, layer.entries.back());
  for (int transfer = 0; transfer < 2; ++transfer) {
    send_chunks(81, 50ms);
    advance_time(1500ms);
  }
  release_responses();
  EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetchTimeoutTest, RestartsThatFailAtOneOffsetEndAfterTheTimeout) {
  options_.retry_timeout = 5s;
  const TestLayer layer = make_zstd_layer();
  const Chain chain = mount_evicted_layer(layer);
  interrupt_fetches([](int) { return 40; });
  const Read read = start_read(chain, layer.entries.back());
  send_chunks(40, 50ms);
  while (active_read_count_ != 0 && fetch_count_ <= 5)
    held_response_count_ != 0 ? send_chunks(40, 50ms) : advance_time(5ms);
  // Each lasts for 2 s. The first and the current one do not count towards the timeout.
  ASSERT_LE(fetch_count_, 5);
  EXPECT_THAT(read.get(), FailsWith(ErrorCode::io_error));
}

TEST_F(RefetchTimeoutTest, RepeatedPrefixesFromARegistryThatIgnoresRangesFailNoRead) {
  // The last span begins after about 3 MiB. Each prefix lasts for 5 s.
  constexpr int kPrefixChunkCount = 100;
  options_.retry_timeout = 4s;
  const Chain chain = mount_evicted_layer(layer_);
  // The first fetch fails after two attempts.
  registry_.set_layer_hook([this](const MockRequest&, MockResponse& response) {
    response = {.body = layer_.blob};
    if (fetch_count_++ < 2) response.sent_byte_count = (kPrefixChunkCount - 1) << 12;
    hold_response(response);
  });
  const Read read = start_read(chain, layer_.entries.back());
  send_chunks(3 * kPrefixChunkCount, 50ms);
  release_responses();
  EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetchTimeoutTest, LongWaitBehindServedReadsFailsNoRead) {
  options_.retry_timeout = 60s;
  const Chain chain = mount_evicted_layer(layer_);
  ASSERT_THAT(start_read(chain, layer_.entries.front()).get(), IsOk());
  registry_.set_layer_hook(
      [this](const MockRequest&, MockResponse& response) { hold_response(response); });
  const Read read = start_read(chain, layer_.entries.back(), 2 * options_.retry_timeout);
  // Without a byte for 1 s, a fetch has stalled.
  advance_time(1500ms);
  release_responses();
  EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetchTimeoutTest, DeniedReadWaitsForAnUnreachablePool) {
  start_rack(1);
  const Chain chain = mount_image(0, registry_.push_image("app", {layer_})).value();
  const Read read = start_denied_read_on_a_cut_link(chain);
  advance_time(options_.retry_timeout - 1s);
  inject_fault(0, LinkFault::heal);
  ASSERT_THAT(nodes_[0].open_session(60s), IsOk());
  advance_time(100ms);
  EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetchTimeoutTest, DeniedReadFailsOnceThePoolLacksThePage) {
  const Chain chain = mount_evicted_layer(layer_);
  const Read read = start_denied_read_on_a_cut_link(chain);
  advance_time(1s);
  EXPECT_EQ(active_read_count_, 1);
  inject_fault(0, LinkFault::heal);
  ASSERT_THAT(nodes_[0].open_session(60s), IsOk());
  advance_time(100ms);
  EXPECT_THAT(read.get(), FailsWith(ErrorCode::access_denied));
}

TEST_F(RefetchTimeoutTest, DeniedReadAndItsRepeatWaitOneTimeoutForThePool) {
  start_rack(1);
  const Chain chain = mount_image(0, registry_.push_image("app", {layer_})).value();
  const Read read = start_denied_read_on_a_cut_link(chain);
  advance_time(options_.retry_timeout - 50ms);
  EXPECT_EQ(active_read_count_, 1);
  advance_time(100ms);
  EXPECT_THAT(read.get(), FailsWith(ErrorCode::access_denied));
  EXPECT_THAT(start_read(chain, layer_.entries.front()).get(), FailsWith(ErrorCode::access_denied));
}

TEST_F(RefetchTimeoutTest, ExpiryOfAnotherReadEndsNoWaitForThePool) {
  options_.retry_timeout = 10s;
  const Chain chain = mount_evicted_layer(layer_);
  registry_.set_available(false);
  const Read expired_read = start_read(chain, layer_.entries.front());
  while (active_read_count_ != 0) advance_time(100ms);
  ASSERT_THAT(expired_read.get(), FailsWith(ErrorCode::io_error));
  inject_fault(0, LinkFault::cut);
  start_read(chain, layer_.entries.back());
  advance_time(options_.retry_timeout - 50ms);
  EXPECT_EQ(active_read_count_, 1);
}

TEST(TransferTimeTest, CountsEveryFetchThatReachesFurtherAndNoRepetition) {
  TransferTime time;
  for (const std::uint64_t number : {1, 2, 3}) time.record_sample({number, 10s, 1000 * number});
  EXPECT_EQ(time.get_total(), 30s);
  for (const std::uint64_t number : {4, 5, 6}) {
    time.record_sample({number, 5s, 1500});
    time.record_sample({number, 10s, 3000});
    EXPECT_EQ(time.get_total(), 40s);
  }
}

TEST(RetryTimeoutTest, RepeatStaysExpiredAfterALaterExpiry) {
  constexpr TimePoint kExpiryTime{1h};
  constexpr TimePoint kLaterExpiryTime = kExpiryTime + 600ms;
  RetryTimeout timeout(1h);
  timeout.record_expiry(kExpiryTime);
  timeout.record_expiry(kLaterExpiryTime);
  EXPECT_TRUE(timeout.has_expired(kExpiryTime + 1ms, {}, kLaterExpiryTime));
  EXPECT_FALSE(timeout.has_expired(kLaterExpiryTime - 1ms, {}, kLaterExpiryTime));
}

}  // namespace
}  // namespace rackpool::image::testing
