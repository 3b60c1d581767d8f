// Stalls, retry delays and slow first bytes, in virtual time. tests/system/test_registry_faults.py
// checks the stall timeout in real time.
#include <gtest/gtest-spi.h>

#include "registry/client_fixture.h"

namespace rackpool::registry::testing {
namespace {

using namespace std::chrono_literals;

// A clock for one client thread, whose sleeps advance it and return at once.
class ClientClock final : public Clock {
 public:
  TimePoint get_time() override {
    return TimePoint(elapsed_time_.fetch_add(delay_.exchange(0)) * 1ms);
  }
  WallTime get_wall_time() override { return {}; }
  bool wait_until(std::condition_variable_any&, std::unique_lock<std::mutex>&,
                  const std::stop_token&, TimePoint deadline,
                  const std::function<bool()>& is_ready) override {
    advance_time(deadline - get_time());
    return is_ready();
  }

  void advance_time(Duration duration) { elapsed_time_ += duration / 1ms; }
  // The client reads the clock once to record the bytes that its sink has just received.
  void advance_after_next_reading(Duration duration) { delay_ = duration / 1ms; }

 private:
  // Both are in milliseconds.
  std::atomic<std::int64_t> elapsed_time_{0};
  std::atomic<std::int64_t> delay_{0};
};

class TimeoutTest : public ClientFixture {
 protected:
  static constexpr std::size_t kPrefixBytes = 120'000;

  TimeoutTest() { options_.clock = &clock_; }

  // Returns the start of the expected response, after which the server stalls.
  MockResponse serve_prefix(const MockRequest& request) {
    MockResponse response = serve_blob(request, blob_);
    response.sent_byte_count = kPrefixBytes;
    response.stalls = true;
    return response;
  }

  // Reads the blob, and lets `stall_timeout` expire after each response of `serve_prefix`.
  Status read_stalling_blob(const std::string& host, bool retries_mirrors = true) {
    std::string bytes;
    const BlobSink sink = [&](Bytes part) {
      bytes.append(reinterpret_cast<const char*>(part.data()), part.size());
      if (bytes.size() == next_stall_offset_)
        clock_.advance_after_next_reading(options_.stall_timeout + 1ms);
      return Status{};
    };
    return get_client()
        .stream_blob({host, "team/app"}, {}, descriptor_, sink, {}, retries_mirrors)
        .map([&] { EXPECT_TRUE(bytes == blob_); });
  }

  MockServer::Handler get_stalling_handler(int stall_count) {
    return [=, this](const MockRequest& request) mutable {
      if (stall_count-- <= 0) return serve_blob(request, blob_);
      next_stall_offset_ += kPrefixBytes;
      return serve_prefix(request);
    };
  }

  // Returns a response that never begins, while `duration` passes.
  MockResponse stay_silent(Duration duration) {
    clock_.advance_time(duration);
    return {.before_chunk = [] { return false; }};
  }

  ClientClock clock_;
  std::atomic<std::size_t> next_stall_offset_{0};
};

TEST_F(TimeoutTest, ObeysRetryAfter) {
  int request_count = 0;
  MockServer server([&](const MockRequest& request) {
    return ++request_count == 1 ? MockResponse{429, "", {"Retry-After: 1"}}
                                : serve_blob(request, blob_);
  });
  EXPECT_THAT(read_blob(server.get_host()), IsOk());
  EXPECT_EQ(clock_.get_time(), TimePoint(1s));
}

TEST_F(TimeoutTest, ResumesAfterStall) {
  MockServer server(get_stalling_handler(1));
  EXPECT_THAT(read_stalling_blob(server.get_host()), IsOk());
  EXPECT_EQ(get_client().get_counters().retry_count, 1);
}

TEST_F(TimeoutTest, DoesNotTakeBlockedSinkForStall) {
  MockServer server(get_blob_handler());
  std::once_flag flag;
  const BlobSink sink = [&](Bytes) {
    std::call_once(flag, [&] { clock_.advance_time(2 * options_.stall_timeout); });
    return Status{};
  };
  EXPECT_THAT(get_client().stream_blob({server.get_host(), "a"}, {}, descriptor_, sink), IsOk());
  EXPECT_EQ(server.list_requests().size(), 1);
}

TEST_F(TimeoutTest, ResumesAtRegistryAfterMirrorStallsWithProgress) {
  MockServer mirror(get_stalling_handler(2));
  MockServer server(get_blob_handler());
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(read_stalling_blob(server.get_host()), IsOk());
  EXPECT_FALSE(server.list_requests().empty());
}

TEST_F(TimeoutTest, ResumesAtStallingMirrorIfRegistryLacksTheBlob) {
  options_.max_attempt_count = 1;
  MockServer mirror(get_stalling_handler(2));
  MockServer server([](const MockRequest&) { return MockResponse{404}; });
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(read_stalling_blob(server.get_host(), /*retries_mirrors=*/false), IsOk());
  EXPECT_EQ(server.list_requests().size(), 1);
}

TEST_F(TimeoutTest, ResumesAtStalledMirrorBeforeRetryingRegistry) {
  MockServer mirror(get_stalling_handler(1));
  MockServer server([](const MockRequest&) { return MockResponse{503}; });
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(read_stalling_blob(server.get_host()), IsOk());
  EXPECT_EQ(server.list_requests().size(), 1);
}

TEST_F(TimeoutTest, ResumesAtMirrorAfterLongTransferIsInterrupted) {
  MockServer mirror([&](const MockRequest& request) {
    if (request.headers.contains("range")) return serve_blob(request, blob_);
    return MockResponse{.body = blob_, .sent_byte_count = 250'000};
  });
  MockServer server(get_blob_handler());
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  const BlobSink sink = [&](Bytes part) {
    clock_.advance_after_next_reading(part.size() * 50ms / 4096);
    return Status{};
  };
  EXPECT_THAT(get_client().stream_blob({server.get_host(), "a"}, {}, descriptor_, sink), IsOk());
  EXPECT_THAT(read_range(server.get_host(), {1, 1}), IsOk());
  EXPECT_TRUE(server.list_requests().empty());
}

TEST_F(TimeoutTest, WaitsLongerForTheFirstByteOfAPullThroughCache) {
  int request_count = 0;
  MockServer cache([&](const MockRequest& request) {
    if (++request_count == 1) return stay_silent(20s);
    clock_.advance_time(20s);
    // libcurl checks the timeout once a second.
    std::this_thread::sleep_for(1200ms);
    return serve_blob(request, blob_);
  });
  EXPECT_THAT(read_blob(cache.get_host()), IsOk());
  EXPECT_EQ(cache.list_requests().size(), 2);
}

TEST_F(TimeoutTest, HeaderTimeoutDoublesUpToItsLimit) {
  MockServer server([&](const MockRequest&) { return stay_silent(1h); });
  for (const bool is_pull : {true, false}) {
    EXPECT_THAT(read_stalling_blob(server.get_host(), /*retries_mirrors=*/is_pull),
                FailsWith(ErrorCode::io_error, is_pull ? "for 240000 ms (after 5 attempts)"
                                                       : "for 60000 ms (after 5 attempts)"));
  }
}

// A known issue: the assertion inside EXPECT_NONFATAL_FAILURE is expected to fail. containerd 1.7
// waits for 5 minutes.
TEST_F(TimeoutTest, SilentRegistryFailsAPullWithinFiveMinutes) {
  int request_count = 0;
  MockServer server([&](const MockRequest& request) {
    const Duration header_timeout = options_.stall_timeout * (1 << request_count++);
    const Duration remaining_time = TimePoint(5min) - clock_.get_time();
    if (header_timeout < remaining_time) return stay_silent(header_timeout + 1ms);
    clock_.advance_time(remaining_time + 1ms);
    // libcurl checks the timeout once a second.
    std::this_thread::sleep_for(1200ms);
    return serve_blob(request, blob_);
  });
  const bool has_waited_longer = read_stalling_blob(server.get_host()).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_waited_longer), "has_waited_longer");
}

}  // namespace
}  // namespace rackpool::registry::testing
