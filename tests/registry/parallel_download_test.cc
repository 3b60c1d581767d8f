// Large blobs over several connections. Time stands still, so no part counts as slow by itself.
#include <future>

#include "registry/client_fixture.h"
#include "support/manual_clock.h"
#include "support/wait_until.h"

namespace rackpool::registry::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPartBytes = 20'000;
constexpr std::size_t kPartCount = 15;
constexpr unsigned kMaxPartCount = 4;

std::size_t get_part_index(const MockRequest& request) {
  const std::string range = request.get_header("range");
  return range.empty() ? 0 : std::stoul(range.substr(range.find('=') + 1)) / kPartBytes;
}

class ParallelDownloadTest : public ClientFixture {
 protected:
  ParallelDownloadTest() {
    options_.clock = &clock_;
    options_.retry_delay = {};
    options_.part_bytes = kPartBytes;
    options_.max_part_count = kMaxPartCount;
  }

  // Succeeds only if the client delivers exactly `blob_`. `on_bytes` precedes each delivery.
  Status stream_blob(const MockServer& server, const BlobSink& on_bytes = {},
                     const std::stop_token& stop_token = {}) {
    std::string bytes;
    const BlobSink sink = [&, thread_id = std::this_thread::get_id()](Bytes part) -> Status {
      EXPECT_EQ(std::this_thread::get_id(), thread_id);
      if (on_bytes) RACKPOOL_TRY(on_bytes(part));
      bytes.append(reinterpret_cast<const char*>(part.data()), part.size());
      return {};
    };
    RACKPOOL_TRY(get_client().stream_blob({server.get_host(), "team/app"}, keychain_, descriptor_,
                                          sink, stop_token, true, &selection_));
    EXPECT_TRUE(bytes == blob_);
    return {};
  }

  std::future<Status> start_download(const MockServer& server, const BlobSink& on_bytes = {}) {
    // The first call constructs the client, which both threads use.
    get_client();
    return std::async(std::launch::async, [&, on_bytes] { return stream_blob(server, on_bytes); });
  }

  std::uint64_t get_received_bytes() { return get_client().get_counters().blob_bytes; }

  ManualClock clock_;
  EndpointSelection selection_;
};

TEST_F(ParallelDownloadTest, FetchesLaterPartsDuringTheFirstAndEachByteOnce) {
  MockServer server(get_blob_handler());
  const auto wait_for_parts = [&](Bytes) {
    EXPECT_TRUE(wait_until([&] { return get_received_bytes() > kMaxPartCount * kPartBytes; }));
    return Status{};
  };
  EXPECT_THAT(stream_blob(server, wait_for_parts), IsOk());
  EXPECT_EQ(server.list_requests().size(), kPartCount);
  EXPECT_EQ(get_received_bytes(), blob_.size());
}

TEST_F(ParallelDownloadTest, RequestsNoMoreThanItsBuffersAheadOfTheSink) {
  std::atomic<std::size_t> delivered_bytes = 0;
  MockServer server([&](const MockRequest& request) {
    EXPECT_LE(get_part_index(request), delivered_bytes / kPartBytes + kMaxPartCount);
    return serve_blob(request, blob_);
  });
  EXPECT_THAT(stream_blob(server,
                          [&](Bytes bytes) {
                            delivered_bytes += bytes.size();
                            return Status{};
                          }),
              IsOk());
}

TEST_F(ParallelDownloadTest, DownloadWithoutBuffersDoesNotWaitForAnother) {
  MockServer server(get_blob_handler());
  MockServer other_server(get_blob_handler());
  const auto download_other_blob = [&](Bytes) {
    return other_server.list_requests().empty() ? stream_blob(other_server) : Status{};
  };
  EXPECT_THAT(stream_blob(server, download_other_blob), IsOk());
  // They have 1, 8 and 6 parts.
  EXPECT_EQ(other_server.list_requests().size(), 3);
}

TEST_F(ParallelDownloadTest, SettingOfZeroMakesOneRequestWithoutARange) {
  options_.max_part_count = 0;
  MockServer server(get_blob_handler());
  EXPECT_THAT(stream_blob(server), IsOk());
  ASSERT_EQ(server.list_requests().size(), 1);
  EXPECT_EQ(server.list_requests()[0].get_header("range"), "");
}

TEST_F(ParallelDownloadTest, RegistryThatIgnoresRangesSendsTheBlobOnce) {
  MockServer server([&](const MockRequest&) { return MockResponse{.body = blob_}; });
  EXPECT_THAT(stream_blob(server), IsOk());
  EXPECT_EQ(server.list_requests().size(), 1);
}

TEST_F(ParallelDownloadTest, RegistryThatRefusesRangesGetsARequestWithoutOne) {
  for (const int status : {400, 416, 501}) {
    MockServer server([&](const MockRequest& request) {
      return request.headers.contains("range") ? MockResponse{status} : serve_blob(request, blob_);
    });
    EXPECT_THAT(stream_blob(server), IsOk());
    EXPECT_EQ(server.list_requests().size(), 2);
  }
}

TEST_F(ParallelDownloadTest, RegistryThatStopsServingRangesSendsTheRestInOneResponse) {
  MockServer server([&](const MockRequest& request) {
    return get_part_index(request) == 0 ? serve_blob(request, blob_) : MockResponse{.body = blob_};
  });
  EXPECT_THAT(stream_blob(server), IsOk());
  EXPECT_EQ(get_received_bytes(), kPartBytes + blob_.size());
}

TEST_F(ParallelDownloadTest, ResumesEveryInterruptedPart) {
  MockServer server([&](const MockRequest& request) {
    MockResponse response = serve_blob(request, blob_);
    response.sent_byte_count = 7'000;
    return response;
  });
  EXPECT_THAT(stream_blob(server), IsOk());
  EXPECT_EQ(get_received_bytes(), blob_.size());
}

TEST_F(ParallelDownloadTest, RateLimitEndsTheParallelRequestsAndItsDelayIsObeyed) {
  const TimePoint retry_time = clock_.get_time() + 3s;
  MockServer server([&](const MockRequest& request) {
    return get_part_index(request) == 0 || clock_.get_time() >= retry_time
               ? serve_blob(request, blob_)
               : MockResponse{429, "", {"Retry-After: 3"}};
  });
  auto result = start_download(server);
  EXPECT_TRUE(clock_.wait_for_waiters());
  EXPECT_EQ(server.list_requests().size(), 1 + kMaxPartCount);
  clock_.advance_time(3s);
  EXPECT_THAT(result.get(), IsOk());
  EXPECT_EQ(server.list_requests().back().get_header("range"), "bytes=100000-299999");
}

TEST_F(ParallelDownloadTest, RenewsTokensAndSignedUrlsThatExpire) {
  MockServer storage([&, request_count = 0](const MockRequest& request) mutable {
    EXPECT_EQ(request.get_header("authorization"), "");
    return ++request_count % 6 == 0 ? MockResponse{403} : serve_blob(request, blob_);
  });
  std::atomic<int> token_number = 0;
  MockServer token_server([&](const MockRequest&) {
    return MockResponse{.body = concatenate(R"({"token": ")", token_number.load(), "\"}")};
  });
  MockServer server([&, request_count = 0](const MockRequest& request) mutable -> MockResponse {
    if (request.get_header("authorization") != concatenate("Bearer ", token_number.load())) {
      return {
          401, "", {"WWW-Authenticate: Bearer realm=\"http://" + token_server.get_host() + '"'}};
    }
    if (++request_count == 3) ++token_number;
    return {307, "", {"Location: http://" + storage.get_host() + "/blob"}};
  });
  EXPECT_THAT(stream_blob(server), IsOk());
  EXPECT_EQ(get_received_bytes(), blob_.size());
}

TEST_F(ParallelDownloadTest, ReplacesAStalledPartBeforeTheStallTimeout) {
  options_.stall_timeout = 1000h;
  MockServer server([&, has_stalled = false](const MockRequest& request) mutable {
    MockResponse response = serve_blob(request, blob_);
    if (get_part_index(request) == 2 && !std::exchange(has_stalled, true)) {
      response.sent_byte_count = 5'000;
      response.stalls = true;
    }
    return response;
  });
  std::atomic<std::size_t> delivered_bytes = 0;
  auto result = start_download(server, [&](Bytes bytes) {
    delivered_bytes += bytes.size();
    return Status{};
  });
  EXPECT_TRUE(wait_until(
      [&] { return get_received_bytes() == 5 * kPartBytes + 5'000 && delivered_bytes == 45'000; }));
  while (result.wait_for(10ms) != std::future_status::ready) clock_.advance_time(1s);
  EXPECT_THAT(result.get(), IsOk());
  EXPECT_THAT(server.list_requests(), ::testing::Contains(::testing::Truly([](const auto& request) {
                return request.get_header("range") == "bytes=45000-59999";
              })));
}

TEST_F(ParallelDownloadTest, PartsGoOnlyToTheEndpointThatHasTheBlob) {
  MockServer mirror([](const MockRequest&) { return MockResponse{404}; });
  MockServer server(get_blob_handler());
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(stream_blob(server), IsOk());
  EXPECT_EQ(mirror.list_requests().size(), 1);
  EXPECT_THAT(selection_.supplier_indexes, ::testing::ElementsAre(1));
}

TEST_F(ParallelDownloadTest, ContinuesAtTheRegistryAfterAMirrorFails) {
  MockServer mirror([&](const MockRequest& request) {
    return get_part_index(request) < 3 ? serve_blob(request, blob_) : MockResponse{503};
  });
  MockServer server(get_blob_handler());
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(stream_blob(server), IsOk());
  EXPECT_THAT(selection_.supplier_indexes, ::testing::ElementsAre(0, 1));
}

TEST_F(ParallelDownloadTest, ReportsADenialDuringTheDownload) {
  MockServer server([&](const MockRequest& request) {
    return get_part_index(request) < 7 ? serve_blob(request, blob_) : MockResponse{403};
  });
  EXPECT_THAT(stream_blob(server), FailsWith(ErrorCode::access_denied, "403"));
}

TEST_F(ParallelDownloadTest, StopRequestAndErrorOfTheSinkEndStalledParts) {
  MockServer server([&](const MockRequest& request) {
    MockResponse response = serve_blob(request, blob_);
    if (get_part_index(request) > 0) response.before_chunk = [] { return false; };
    return response;
  });
  EXPECT_THAT(stream_blob(server, [](Bytes) -> Status { return make_error(ErrorCode::full); }),
              FailsWith(ErrorCode::full));
  std::stop_source stop_source;
  std::size_t delivered_bytes = 0;
  const auto stop_after_first_part = [&](Bytes bytes) {
    delivered_bytes += bytes.size();
    if (delivered_bytes == kPartBytes) stop_source.request_stop();
    return Status{};
  };
  EXPECT_THAT(stream_blob(server, stop_after_first_part, stop_source.get_token()),
              FailsWith(ErrorCode::io_error, "cancelled"));
}

}  // namespace
}  // namespace rackpool::registry::testing
