// Ranges, retries, redirects and mirrors.
#include <sys/resource.h>

#include <future>

#include "registry/client_fixture.h"
#include "services/registry/host_policy.h"

namespace rackpool::registry::testing {
namespace {

using namespace std::chrono_literals;
using TransferTest = ClientFixture;

TEST_F(TransferTest, ReadsRangesOverOneConnection) {
  MockServer server(get_blob_handler());
  std::uint64_t expected_bytes = 0;
  for (const ByteRange range : {ByteRange{0, 1}, {1, 70'000}, {299'999, 1}, {5, 0}, {0, 300'000}}) {
    EXPECT_TRUE(read_range(server.get_host(), range) == blob_.substr(range.offset, range.length));
    expected_bytes += range.length;
  }
  EXPECT_EQ(get_client().get_counters().connection_count, 1);
  EXPECT_EQ(get_client().get_counters().blob_bytes, expected_bytes);
}

TEST_F(TransferTest, NamesTheCauseIfNoSocketCanBeCreated) {
  MockServer server(get_blob_handler());
  ASSERT_THAT(read_blob(MockServer(get_blob_handler()).get_host()), IsOk());
  // The sanitizer needs a descriptor to check each type of a virtual call for the first time.
  const std::string closed_host = MockServer(get_blob_handler()).get_host();
  ASSERT_THAT(read_blob(closed_host), FailsWith(ErrorCode::io_error));
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit zero_limit{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  const auto result = read_blob(server.get_host());
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_THAT(result, FailsWith(ErrorCode::io_error, "Too many open files"));
}

TEST_F(TransferTest, RefusesRangeOutsideBlob) {
  MockServer server(get_blob_handler());
  EXPECT_THAT(read_range(server.get_host(), {299'999, 2}),
              FailsWith(ErrorCode::invalid_argument, "exceeds"));
  EXPECT_THAT(read_range(server.get_host(), {2, ~0ULL}),
              FailsWith(ErrorCode::invalid_argument, "exceeds"));
  EXPECT_TRUE(server.list_requests().empty());
}

TEST_F(TransferTest, ExtractsRangeFromWholeBlobResponse) {
  for (const bool has_content_length : {true, false}) {
    MockServer server([&](const MockRequest&) {
      return MockResponse{.body = blob_, .has_content_length = has_content_length};
    });
    EXPECT_TRUE(read_range(server.get_host(), {123'457, 50'000}) == blob_.substr(123'457, 50'000));
  }
}

TEST_F(TransferTest, AcceptsEarlierRangeAndRefusesLaterRange) {
  MockServer server([&](MockRequest request) {
    request.headers["range"] = "bytes=1000-2999";
    return serve_blob(request, blob_);
  });
  EXPECT_TRUE(read_range(server.get_host(), {1500, 100}) == blob_.substr(1500, 100));
  EXPECT_THAT(read_range(server.get_host(), {999, 100}),
              FailsWith(ErrorCode::corrupt, "Content-Range"));
}

TEST_F(TransferTest, ResumesAfterEachInterruption) {
  MockServer server([&](const MockRequest& request) {
    MockResponse response = serve_blob(request, blob_);
    response.sent_byte_count = 10'000;
    return response;
  });
  EXPECT_THAT(read_blob(server.get_host()), IsOk());
  EXPECT_EQ(get_client().get_counters().blob_bytes, blob_.size());
  EXPECT_EQ(get_client().get_counters().retry_count, 29);
}

TEST_F(TransferTest, ResumesWhenRegistryIgnoresRanges) {
  std::size_t limit = 0;
  MockServer server([&](const MockRequest&) {
    return MockResponse{.body = blob_, .sent_byte_count = limit += 110'000};
  });
  EXPECT_THAT(read_blob(server.get_host()), IsOk());
}

TEST_F(TransferTest, ReportsDiscardedBytesOfBoundedAttemptsAsProgress) {
  std::atomic<int> request_count = 0;
  MockServer server([&](const MockRequest&) {
    ++request_count;
    return MockResponse{.body = blob_, .sent_byte_count = 50'000};
  });
  std::set<int> reporting_requests;
  const auto record_request = [&](Bytes) {
    reporting_requests.insert(request_count);
    return Status();
  };
  EXPECT_FALSE(Client(options_).stream_blob_range({server.get_host(), "team/app"}, keychain_,
                                                  descriptor_, {100'000, 1}, record_request));
  EXPECT_EQ(request_count, options_.max_attempt_count);
  EXPECT_EQ(reporting_requests.size(), options_.max_attempt_count);
}

TEST_F(TransferTest, BoundsAttemptsThatDeliverOneByteEach) {
  MockServer server([&](MockRequest request) {
    const std::string range = request.get_header("range");
    const std::string first = range.empty() ? "0" : range.substr(6, range.find('-') - 6);
    request.headers["range"] = "bytes=" + first + "-" + first;
    return serve_blob(request, blob_);
  });
  EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::corrupt, "after 1000 attempts"));
}

TEST_F(TransferTest, RetriesTransientStatusBoundedTimes) {
  for (const int status : {408, 429, 500, 502, 503, 504}) {
    MockServer server([&](const MockRequest&) { return MockResponse{status}; });
    EXPECT_THAT(read_blob(server.get_host()),
                FailsWith(ErrorCode::io_error, std::to_string(status)));
    EXPECT_EQ(server.list_requests().size(), options_.max_attempt_count);
  }
}

TEST_F(TransferTest, ReportsMissingBlobWithoutRetry) {
  MockServer server([](const MockRequest&) {
    return MockResponse{404, R"({"errors":[{"code":"BLOB_UNKNOWN"}]})"};
  });
  EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::not_found, "BLOB_UNKNOWN"));
  EXPECT_EQ(server.list_requests().size(), 1);
}

TEST_F(TransferTest, RefusesBlobOfWrongSize) {
  for (const std::string& actual : {blob_ + "x", blob_.substr(1)}) {
    for (const bool has_content_length : {true, false}) {
      MockServer server([&](const MockRequest& request) {
        MockResponse response = serve_blob(request, actual);
        response.has_content_length = has_content_length;
        return response;
      });
      EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::corrupt, ""));
    }
  }
}

TEST_F(TransferTest, ReturnsSinkErrorUnchanged) {
  MockServer server(get_blob_handler());
  const Status status =
      get_client().stream_blob({server.get_host(), "a"}, {}, descriptor_,
                               [](Bytes) { return Status(make_error(ErrorCode::full, "sink")); });
  ASSERT_THAT(status, FailsWith(ErrorCode::full, ""));
  EXPECT_EQ(status.error().message, "sink");
  EXPECT_EQ(server.list_requests().size(), 1);
}

TEST_F(TransferTest, StopTokenEndsStalledTransfer) {
  options_.stall_timeout = 1h;
  std::stop_source stop_source;
  MockServer server([&](const MockRequest&) {
    stop_source.request_stop();
    return MockResponse{.body = blob_, .sent_byte_count = 0, .stalls = true};
  });
  EXPECT_THAT(get_client().check_blob_access({server.get_host(), "a"}, {}, descriptor_,
                                             stop_source.get_token()),
              FailsWith(ErrorCode::io_error, "cancelled"));
}

TEST_F(TransferTest, RefusesOversizedHeaders) {
  MockServer server([](const MockRequest&) {
    return MockResponse{.headers = std::vector(100, "X-Padding: " + std::string(10'000, 'x'))};
  });
  EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::io_error, "headers exceed"));
}

TEST_F(TransferTest, ChecksAccessWithOneByteWhereHeadIsRefused) {
  MockServer server([&](const MockRequest& request) {
    return request.method == "GET" ? serve_blob(request, blob_) : MockResponse{405};
  });
  EXPECT_THAT(get_client().check_blob_access({server.get_host(), "a"}, {}, descriptor_), IsOk());
  EXPECT_EQ(get_client().get_counters().blob_bytes, 1);
}

TEST_F(TransferTest, ChecksAccessToEmptyBlobAtRegistry) {
  MockServer server([](const MockRequest&) { return MockResponse{403}; });
  EXPECT_THAT(get_client().check_blob_access({server.get_host(), "a"}, {}, {compute_digest({}), 0}),
              FailsWith(ErrorCode::access_denied, "403"));
}

TEST_F(TransferTest, ServesConcurrentCallers) {
  MockServer server(get_blob_handler());
  get_client();
  std::vector<std::jthread> threads;
  threads.reserve(8);
  for (int index = 0; index < 8; ++index) {
    threads.emplace_back([&] {
      for (int repeat = 0; repeat < 10; ++repeat) EXPECT_THAT(read_blob(server.get_host()), IsOk());
    });
  }
  threads.clear();
  EXPECT_LE(get_client().get_counters().connection_count, 8);
}

TEST_F(TransferTest, BoundsRedirects) {
  MockServer server([](const MockRequest&) { return MockResponse{307, "", {"Location: /again"}}; });
  EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::io_error, "more than 10"));
}

TEST_F(TransferTest, RefusesRedirectToOtherProtocol) {
  MockServer server(
      [](const MockRequest&) { return MockResponse{302, "", {"Location: file:///dev/null"}}; });
  EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::io_error, "not an HTTP URL"));
}

TEST_F(TransferTest, UsesFirstWorkingMirrorForShortName) {
  MockServer failing_mirror([](const MockRequest&) { return MockResponse{503}; });
  MockServer mirror(get_blob_handler());
  options_.hosts["docker.io"] = {
      .mirrors = {failing_mirror.get_host(), "http://" + mirror.get_host() + "/hub"},
      .fall_back_to_registry = false};
  EXPECT_THAT(
      get_client().check_blob_access(Reference::parse("debian")->repository, {}, descriptor_),
      IsOk());
  EXPECT_EQ(failing_mirror.list_requests().size(), 1);
  EXPECT_EQ(mirror.list_requests().at(0).target,
            "/v2/hub/library/debian/blobs/" + descriptor_.digest.to_string() + "?ns=docker.io");
}

TEST_F(TransferTest, ResumesAtRegistryAfterMirrorFails) {
  MockServer mirror([&](const MockRequest& request) {
    if (request.headers.contains("range")) return MockResponse{404};
    return MockResponse{.body = blob_, .sent_byte_count = 1000};
  });
  MockServer server(get_blob_handler());
  options_.hosts[server.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(read_blob(server.get_host()), IsOk());
  EXPECT_EQ(server.list_requests().at(0).get_header("range"), "bytes=1000-299999");
}

TEST_F(TransferTest, UnreadableCaFileOfAMirrorOutranksTheRegistrysRefusal) {
  MockServer mirror(get_blob_handler());
  std::atomic<int> status;
  MockServer server([&](const MockRequest&) { return MockResponse{status}; });
  options_.hosts[server.get_host()].mirrors = {"https://" + mirror.get_host()};
  options_.hosts[mirror.get_host()].ca_file = "/dev/null";
  for (const int refusal : {403, 404}) {
    status = refusal;
    EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::io_error, "/dev/null"));
  }
}

TEST_F(TransferTest, PermanentErrorOfAMirrorOrUrlIsNotRetriedAndHidesNoDenial) {
  MockServer failing([](const MockRequest&) { return MockResponse{400}; });
  MockServer server([](const MockRequest&) { return MockResponse{403}; });
  MockServer mirrored([](const MockRequest&) { return MockResponse{403}; });
  options_.hosts[failing.get_host()] = {};
  options_.hosts[mirrored.get_host()].mirrors = {"http://" + failing.get_host()};
  EXPECT_THAT(read_blob(mirrored.get_host()), FailsWith(ErrorCode::access_denied, "HTTP 403"));
  descriptor_.urls = {"http://" + failing.get_host() + "/blob"};
  EXPECT_THAT(read_blob(server.get_host()),
              ::testing::AllOf(FailsWith(ErrorCode::access_denied, "HTTP 403"),
                               FailsWith(ErrorCode::access_denied, "HTTP 400")));
  EXPECT_EQ(failing.list_requests().size(), 2);
}

// These tests evaluate the policy only, and open no connection.
TEST(HostPolicyTest, PermitsPlainHttpOnLoopbackOrWhereConfigured) {
  const ClientOptions options{.hosts = {{"Plain.example:5000", {.allow_plain_http = true}}}};
  for (const char* host :
       {"127.0.0.1:5000", "127.8.0.1", "localhost:1", "[::1]:5000", "plain.example:5000"}) {
    EXPECT_TRUE(list_endpoints(options, host)->at(0).is_scheme_unknown) << host;
  }
  for (const char* host :
       {"plain.example", "127.0.0.1.example", "localhost.example", "192.0.2.1", "docker.io"}) {
    const Endpoint endpoint = list_endpoints(options, host)->at(0);
    EXPECT_TRUE(endpoint.url.is_tls && !endpoint.is_scheme_unknown) << host;
  }
  EXPECT_EQ(list_endpoints(options, "docker.io")->at(0).url.host, "registry-1.docker.io");
}

TEST(HostPolicyTest, RemoteMirrorWithHttpSchemeNeedsPermission) {
  const ClientOptions options{
      .hosts = {{"registry.example",
                 {.mirrors = {"http://other.example", "http://plain.example:80/prefix",
                              "http://localhost:5000"}}},
                {"plain.example:80", {.allow_plain_http = true}}}};
  const std::vector<Endpoint> endpoints = list_endpoints(options, "registry.example").value();
  EXPECT_THAT(check_url_permitted(options, endpoints[0], endpoints[0].url),
              FailsWith(ErrorCode::io_error, "allow_plain_http for other.example"));
  for (const Endpoint& endpoint : std::span(endpoints).subspan(1)) {
    EXPECT_THAT(check_url_permitted(options, endpoint, endpoint.url), IsOk());
  }
}

TEST(HostPolicyTest, RefusesReferralFromRemoteRegistryToPlainHttp) {
  const ClientOptions options{.hosts = {{"plain.example", {.allow_plain_http = true}}}};
  const Endpoint endpoint = list_endpoints(options, "registry.example")->at(0);
  for (const char* url :
       {"http://registry.example/", "http://storage.example/", "http://127.0.0.1:1/"}) {
    EXPECT_THAT(check_url_permitted(options, endpoint, *Url::parse(url)),
                FailsWith(ErrorCode::io_error, "allow_plain_http"));
  }
  for (const char* url : {"https://storage.example/", "http://plain.example/"}) {
    EXPECT_THAT(check_url_permitted(options, endpoint, *Url::parse(url)), IsOk());
  }
}

}  // namespace
}  // namespace rackpool::registry::testing
