// The TCP back end: the contract, and the failures of a network.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <fstream>
#include <list>
#include <thread>

#include "core/base/file_descriptor.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/tcp/byte_queue.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/fabric/transport/tcp/frame_pipeline.h"
#include "core/fabric/transport/tcp/protocol.h"
#include "core/fabric/transport/tcp/sparse_lines.h"
#include "core/fabric/transport/tcp/tls_engine.h"
#include "core/membership/lease_timing.h"
#include "core/membership/section_table.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void run_over_tcp(const Geometry& geometry, const ContractBackend::Body& body) {
  const TemporaryPool pool(geometry);
  const std::filesystem::path credentials = pool.get_directory() / "credentials";
  ASSERT_TRUE(create_credentials(credentials));
  const auto server = PoolServer::start({pool.get_path(), "127.0.0.1:0", credentials, 3}).value();
  std::ofstream(pool.get_directory() / "pool.address") << server->get_address() << "\r\n";
  body(*pool.open_pool().value(), get_system_runtime());
}

INSTANTIATE_TEST_SUITE_P(Tcp, FabricContract,
                         testing::Values(ContractBackend{"tls", run_over_tcp}));

// A client that sends whatever bytes the test chooses.
class RawClient {
 public:
  RawClient(const std::string& address, const std::filesystem::path& credentials)
      : socket_(socket(AF_INET, SOCK_STREAM, 0)),
        context_(create_tls_context(credentials, TlsRole::node).value()),
        tls_(*context_, TlsRole::node) {
    const sockaddr_in peer{.sin_family = AF_INET,
                           .sin_port = htons(std::stoi(address.substr(address.find(':') + 1))),
                           .sin_addr = {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer), 0);
    do {
      tls_.continue_handshake(error_);
      send_ciphertext();
    } while (!tls_.is_established() && receive_ciphertext());
  }

  template <WireType... Values>
  void send_values(const Values&... values) {
    ByteQueue plaintext;
    (plaintext.append(get_wire_bytes(values)), ...);
    while (plaintext.get_size() != 0 && !error_) {
      tls_.refill_output(plaintext, error_);
      send_ciphertext();
    }
  }
  Incarnation attach_node(NodeId node_id) {
    send_values(FrameHeader{FrameType::open, 0, sizeof(OpenRequest)},
                OpenRequest{.role = OpenRequest::Role::attach, .node_id = node_id});
    const std::string response = receive_bytes(sizeof(FrameHeader) + sizeof(OpenResponse));
    return read_wire_value<OpenResponse>(to_bytes(response).subspan(sizeof(FrameHeader)))
        .incarnation;
  }
  void wait_for_response() {
    char byte = 0;
    EXPECT_EQ(recv(socket_.get(), &byte, 1, MSG_PEEK), 1);
  }
  // Returns all that the server sends until it closes the connection.
  std::string receive_until_closed() { return receive_bytes(SIZE_MAX); }

 private:
  void send_ciphertext() {
    const Bytes bytes = tls_.get_output().get_bytes();
    send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    tls_.get_output().consume(bytes.size());
  }
  bool receive_ciphertext() {
    const MutableBytes space = tls_.get_input().reserve(4096);
    const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
    if (size > 0) tls_.get_input().commit(size);
    return size > 0;
  }
  std::string receive_bytes(std::size_t min_size) {
    std::string received;
    std::array<char, 4096> buffer;
    while (received.size() < min_size && !error_) {
      const std::size_t size =
          tls_.decrypt_input(std::as_writable_bytes(std::span(buffer)), error_);
      received.append(buffer.data(), size);
      if (size == 0 && !receive_ciphertext()) break;
    }
    return received;
  }

  FileDescriptor socket_;
  std::unique_ptr<asio::ssl::context> context_;
  TlsEngine tls_;
  SystemError error_;
};

TEST(RecordCipherTest, RejectsChangedAndRepeatedRecords) {
  const std::string secret(32, 's');
  RecordCipher sender;
  sender.set_secret(to_bytes(secret));
  ByteQueue sent;
  ASSERT_TRUE(sender.append_records(to_bytes("content"), sent));
  std::vector<std::byte> record(sent.get_bytes().begin(), sent.get_bytes().end());
  const auto count_accepted_copies = [&] {
    RecordCipher receiver;
    receiver.set_secret(to_bytes(secret));
    std::vector<std::byte> buffer(RecordCipher::kMaxRecordBytes);
    int accepted_count = 0;
    for (int copy = 0; copy < 2; ++copy) {
      ByteQueue input;
      input.append(record);
      ByteQueue spare_buffer;
      const auto result = receiver.decrypt_record(input, buffer, spare_buffer);
      if (result && result->content_type != 0) ++accepted_count;
    }
    return accepted_count;
  };
  EXPECT_EQ(count_accepted_copies(), 1);
  for (std::byte& byte : record) {
    byte ^= std::byte{1};
    EXPECT_EQ(count_accepted_copies(), 0);
    byte ^= std::byte{1};
  }
}

Geometry make_large_geometry() {
  Geometry geometry = make_test_geometry();
  geometry.port_count = 1000;
  geometry.segment_shift = 23;
  return geometry;
}

class TcpTest : public testing::Test {
 protected:
  void start_server() { start_server(credentials_); }
  void start_server(const std::filesystem::path& credentials) {
    server_.reset();
    server_ = PoolServer::start({pool_.get_path(), address_, credentials, 2}).value();
    address_ = server_->get_address();
  }
  // Starts a pool process that can be stopped and killed.
  void start_server_process() {
    start_server();
    server_.reset();
    process_.emplace([&] {
      const auto server = PoolServer::start({pool_.get_path(), address_, credentials_, 2});
      while (server) pause();
      return 1;
    });
    while (!connect_fabric()) std::this_thread::sleep_for(1ms);
  }
  Result<std::shared_ptr<Fabric>> connect_fabric() { return connect_fabric(credentials_); }
  Result<std::shared_ptr<Fabric>> connect_fabric(const std::filesystem::path& credentials) {
    return open_fabric({.address = address_, .credentials_directory = credentials});
  }
  std::filesystem::path make_credentials(const char* name) {
    EXPECT_TRUE(create_credentials(pool_.get_directory() / name));
    return pool_.get_directory() / name;
  }

  Geometry geometry_ = make_large_geometry();
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  const std::filesystem::path credentials_ = make_credentials("credentials");
  Runtime& runtime_ = get_system_runtime();
  std::string address_ = "127.0.0.1:0";
  std::unique_ptr<PoolServer> server_;
  std::optional<ChildProcess> process_;
};

TEST_F(TcpTest, TheRecordsOfThePoolProcessAreThoseOfOpenSsl) {
  start_server();
  const auto context = create_tls_context(credentials_, TlsRole::node).value();
  SSL_CTX_set_keylog_callback(context->native_handle(), nullptr);
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> client(
      BIO_new_ssl_connect(context->native_handle()), BIO_free_all);
  BIO_set_conn_hostname(client.get(), address_.c_str());
  constexpr std::size_t kReadBytes = 65536;
  ByteQueue requests;
  requests.append(get_wire_bytes(FrameHeader{FrameType::open, 0, sizeof(OpenRequest)}));
  requests.append(get_wire_bytes(OpenRequest{}));
  requests.append(get_wire_bytes(FrameHeader{FrameType::read_lines, 1, sizeof(PoolRange)}));
  requests.append(
      get_wire_bytes(PoolRange{geometry_.get_segment_offset(SegmentId{0}), kReadBytes}));
  ASSERT_GT(
      BIO_write(client.get(), requests.get_bytes().data(), static_cast<int>(requests.get_size())),
      0);
  std::string responses(2 * sizeof(FrameHeader) + sizeof(OpenResponse) + kReadBytes, 'x');
  for (std::size_t position = 0, size = 0; position < responses.size(); position += size)
    ASSERT_EQ(BIO_read_ex(client.get(), &responses[position], responses.size() - position, &size),
              1);
  EXPECT_EQ(read_wire_value<FrameHeader>(to_bytes(responses)).type, FrameType::success);
  EXPECT_TRUE(responses.ends_with(std::string(kReadBytes, '\0')));
}

TEST_F(TcpTest, QueueingDelayPostponesReadSectionsAndRenewals) {
  start_server();
  const auto fabric = connect_fabric().value();
  const std::unique_ptr<Port> port = fabric->create_port(
      fabric->attach({.node_count = 2000}).value(), runtime_, CacheMode::fast, 16384);
  SectionTable sections(Epoch{1}, *port);
  SectionStack stack(sections, sections.claim_slot());
  const LeaseTiming timing({.node_count = 200, .renew_deadline = 1s, .tick_interval = 50ms},
                           port->has_network_latency());
  EXPECT_EQ(timing.compute_renewal_interval(port->get_renewal_cost()), 50ms);
  const LeaseTiming large_rack_timing(
      {.node_count = 1000, .renew_deadline = 1s, .tick_interval = 100ms},
      port->has_network_latency());
  EXPECT_EQ(large_rack_timing.compute_renewal_interval(port->get_renewal_cost()), 250ms);
  ASSERT_TRUE(fabric->inject_fault(NodeId{0}, LinkFault::delay, 70ms));
  for (int count = 0; count < 12; ++count) EXPECT_EQ(port->load_word(control_), 0);
  EXPECT_EQ(timing.compute_renewal_interval(port->get_renewal_cost()), 250ms);
  EXPECT_EQ(large_rack_timing.compute_renewal_interval(port->get_renewal_cost()), 250ms);

  const TimePoint start = runtime_.get_time();
  const SectionGuard section(stack);
  EXPECT_GE(runtime_.get_time() - start, 2s);
}

TEST_F(TcpTest, PipelinesBatchesThatExceedAFrame) {
  start_server();
  const auto fabric = connect_fabric().value();
  TestPort port(*fabric, runtime_, 0, {.cache_bytes = 4 << 20});
  const PoolOffset offset = port.claim_segment(0);
  const auto bytes = make_pattern(1, 7 << 20);
  port.write_through(offset, bytes);
  EXPECT_TRUE(port.load_fresh_bytes(offset, bytes.size()) == bytes);
  std::vector<WordOperation> batch(20'000, {WordOperation::Kind::fetch_add, control_, 1});
  port.execute(batch);
  for (std::uint64_t index = 0; index < batch.size(); ++index)
    ASSERT_EQ(batch[index].result, index);
}

TEST_F(TcpTest, ReadsSparseAndDenseTables) {
  Geometry geometry = make_test_geometry();
  geometry.control_bytes = 20 << 20;
  const TemporaryPool pool(geometry);
  const auto server = PoolServer::start({pool.get_path(), "127.0.0.1:0", credentials_, 2}).value();
  const auto fabric =
      open_fabric({.address = server->get_address(), .credentials_directory = credentials_})
          .value();
  TestPort port(*fabric, runtime_, 0);
  std::vector<std::uint64_t> expected(geometry.control_bytes / kWordBytes - 3);
  std::vector<WordOperation> additions;
  for (std::uint64_t index = 0; index < expected.size(); index += index < 70'000 ? 1 : 997) {
    expected[index] = index * 0x9e3779b97f4a7c15 | 1;
    additions.push_back({WordOperation::Kind::fetch_add,
                         geometry.get_control_offset() + index * kWordBytes, expected[index]});
  }
  port.execute(additions);
  std::vector<std::uint64_t> words(expected.size());
  port.load_words(geometry.get_control_offset(), words);
  EXPECT_TRUE(words == expected);
  EXPECT_TRUE(port.is_attached());
}

// Of all TCP sockets of this process.
std::uint64_t count_received_bytes() {
  std::uint64_t total_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    // The last word is the kernel's `tcpi_bytes_received`, which glibc's `tcp_info` omits.
    std::array<std::uint64_t, 17> info{};
    socklen_t size = sizeof info;
    if (::getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
      total_bytes += info.back();
  }
  return total_bytes;
}

TEST_F(TcpTest, ReadsManyRangesOfATableSparsely) {
  constexpr std::size_t kRangeCount = 100;
  constexpr std::size_t kRangeWordCount = 2048;
  Geometry geometry = make_test_geometry();
  geometry.control_bytes = 20 << 20;
  const TemporaryPool pool(geometry);
  const auto server = PoolServer::start({pool.get_path(), "127.0.0.1:0", credentials_, 2}).value();
  const auto fabric =
      open_fabric({.address = server->get_address(), .credentials_directory = credentials_})
          .value();
  TestPort port(*fabric, runtime_, 0);
  std::vector<std::uint64_t> expected(kRangeCount * kRangeWordCount);
  std::vector<std::uint64_t> words(expected.size(), 1);
  std::vector<WordOperation> additions;
  std::vector<LineRead> reads;
  for (std::size_t index = 0; index < kRangeCount; ++index) {
    const PoolOffset offset = geometry.get_control_offset() + index * 65536;
    const auto output = std::span(words).subspan(index * kRangeWordCount, kRangeWordCount);
    expected[index * kRangeWordCount + index] = index + 1;
    additions.push_back({WordOperation::Kind::fetch_add, offset + index * kWordBytes, index + 1});
    reads.push_back({offset, std::as_writable_bytes(output)});
  }
  port.execute(additions);
  const std::uint64_t previous_bytes = count_received_bytes();
  port->load_word_ranges(reads);
  EXPECT_TRUE(words == expected);
  EXPECT_LT(count_received_bytes() - previous_bytes, words.size() * kWordBytes / 4);
}

class SparseLinesTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutPositionBits, SparseLinesTest, testing::Bool());

TEST_P(SparseLinesTest, OmitsTheCommonWordAndRejectsAWrongSize) {
  constexpr PoolOffset kOffset{4096};
  std::vector<std::uint64_t> words(800, 1);
  for (std::size_t index = 0; index < words.size() && GetParam(); ++index)
    words[index] ^= get_position_bits(kOffset + index * kWordBytes);
  words[0] = words[799] = 7;
  const Bytes lines = std::as_bytes(std::span(words));
  std::vector<std::byte> space(get_max_sparse_bytes(lines.size()));
  const std::size_t size = encode_sparse_lines(kOffset, lines, space);
  EXPECT_EQ(size, kWordBytes + 1 + 100 + 2 * kWordBytes);

  std::vector<std::uint64_t> decoded(words.size());
  const MutableBytes output = std::as_writable_bytes(std::span(decoded));
  ASSERT_TRUE(decode_sparse_lines(kOffset, std::span(space).first(size), output));
  EXPECT_EQ(decoded, words);
  for (const std::size_t wrong_size : {std::size_t{0}, size - 1, size + kWordBytes}) {
    EXPECT_FALSE(decode_sparse_lines(kOffset, std::span(space).first(wrong_size), output));
  }
}

TEST_F(TcpTest, HoldsAThousandNodes) {
  raise_descriptor_limit();
  start_server();
  const auto fabric = connect_fabric().value();
  std::list<TestPort> ports;
  std::vector<Incarnation> victims;
  for (std::uint32_t id = 0; id < 1000; ++id) {
    ports.emplace_back(*fabric, runtime_, id);
    if (id % 4 == 1) victims.push_back(ports.back().get_incarnation());
  }
  ports.front().revoke(victims);
  for (TestPort& port : ports) port.fetch_add(control_, 1);
  EXPECT_EQ(ports.front().load_word(control_), 750U);
}

TEST_F(TcpTest, MalformedFrameClosesOnlyItsConnection) {
  start_server();
  TestPort bystander(*connect_fabric().value(), runtime_, 0);
  const std::vector<std::function<void(RawClient&)>> senders{
      [](RawClient& client) { client.send_values(FrameHeader{FrameType{77}}); },
      [](RawClient& client) { client.send_values(FrameHeader{FrameType::success}); },
      [](RawClient& client) { client.send_values(FrameHeader{FrameType::write_lines, 1, ~0U}); },
      [](RawClient& client) { client.send_values(FrameHeader{FrameType::revoke, 513, 4104}); },
      [](RawClient& client) { client.send_values(FrameHeader{FrameType::execute, 2, 32}); },
      [](RawClient& client) {
        client.send_values(FrameHeader{FrameType::execute, 1, sizeof(WireOperation)},
                           WireOperation{.kind = 9});
      },
      [](RawClient& client) {
        client.send_values(FrameHeader{FrameType::read_lines, 2, 32}, PoolRange{{}, 64},
                           PoolRange{{}, kAllOnes - 63});
      },
      [](RawClient& client) {
        client.send_values(FrameHeader{FrameType::write_lines, 1, 16}, PoolRange{{}, 64});
      },
      [](RawClient& client) {
        client.send_values(FrameHeader{FrameType::open, 0, sizeof(OpenRequest)}, OpenRequest{});
      },
  };
  for (const auto& send_malformed_frame : senders) {
    RawClient client(address_, credentials_);
    client.attach_node(NodeId{1});
    send_malformed_frame(client);
    EXPECT_EQ(client.receive_until_closed(), "");
    EXPECT_EQ(bystander.load_port_word(1).state, PortState::detached);
  }
  EXPECT_TRUE(bystander.is_attached());
}

TEST_F(TcpTest, RequiresAnOpenRequestOfThisVersion) {
  start_server();
  RawClient unopened(address_, credentials_);
  unopened.send_values(FrameHeader{FrameType::read_lines, 1, 16}, PoolRange{{}, 64});
  EXPECT_EQ(unopened.receive_until_closed(), "");
  RawClient newer(address_, credentials_);
  newer.send_values(FrameHeader{FrameType::open, 0, sizeof(OpenRequest)},
                    OpenRequest{.version = 9});
  EXPECT_THAT(newer.receive_until_closed(), HasSubstr("not version 9"));
}

TEST_F(TcpTest, BytesInFlightNeverLandAfterRevocation) {
  start_server();
  TestPort revoker(*connect_fabric().value(), runtime_, 0);
  RawClient victim(address_, credentials_);
  const Incarnation incarnation = victim.attach_node(NodeId{1});
  victim.send_values(FrameHeader{FrameType::execute, 1, sizeof(WireOperation)});
  revoker.revoke_one(incarnation);
  victim.send_values(ExecuteCodec::encode({WordOperation::Kind::fetch_add, control_, 1}));
  const std::string response = victim.receive_until_closed();
  ASSERT_EQ(response.size(), sizeof(FrameHeader));
  EXPECT_EQ(read_wire_value<FrameHeader>(to_bytes(response)).type, FrameType::detached);
  EXPECT_EQ(revoker.load_word(control_), 0U);
}

// The responses exceed the socket buffers, so the revocation interrupts one of them.
TEST_F(TcpTest, LargeReadsServeNothingThatIsWrittenAfterRevocation) {
  constexpr std::size_t kRequestCount = 200;
  start_server();
  TestPort owner(*connect_fabric().value(), runtime_, 0);
  const PoolOffset offset = owner.claim_segment(0);
  owner.write_through(offset, std::vector(kMaxDataBytes, std::byte{'o'}));
  RawClient victim(address_, credentials_);
  const Incarnation incarnation = victim.attach_node(NodeId{1});
  struct Request {
    FrameHeader header{FrameType::read_lines, 1, sizeof(PoolRange)};
    PoolRange range;
  };
  std::array<Request, kRequestCount> requests;
  requests.fill({.range = {offset, kMaxDataBytes}});
  victim.send_values(requests);
  victim.wait_for_response();
  owner.revoke_one(incarnation);
  owner.write_through(offset, std::vector(kMaxDataBytes, std::byte{'n'}));
  const std::string received = victim.receive_until_closed();
  EXPECT_NE(received.find('o'), std::string::npos);
  EXPECT_EQ(received.find('n'), std::string::npos);
  EXPECT_LT(received.size(), kRequestCount * kMaxDataBytes);
}

// The pool process then sends each range in several parts, which end anywhere in a line.
TEST_F(TcpTest, SlowReaderReceivesEveryByteOfLargeReads) {
  constexpr std::size_t kRequestCount = 100;
  start_server();
  TestPort owner(*connect_fabric().value(), runtime_, 0);
  const PoolOffset offset = owner.claim_segment(0);
  const auto pattern = make_pattern(1, kMaxDataBytes);
  owner.write_through(offset, pattern);
  RawClient reader(address_, credentials_);
  reader.attach_node(NodeId{1});
  ByteQueue expected;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    reader.send_values(FrameHeader{FrameType::read_lines, 1, sizeof(PoolRange)},
                       PoolRange{offset, kMaxDataBytes});
    expected.append(get_wire_bytes(FrameHeader{FrameType::success, 0, kMaxDataBytes}));
    expected.append(pattern);
  }
  // A malformed frame makes the pool process close the connection after the last response.
  reader.send_values(FrameHeader{FrameType::success});
  EXPECT_TRUE(std::ranges::equal(to_bytes(reader.receive_until_closed()), expected.get_bytes()));
}

TEST_F(TcpTest, SilentPoolProcessBlocksNoCallerPastTheTimeout) {
  start_server_process();
  const auto fabric = connect_fabric().value();
  TestPort port(*fabric, runtime_, 0, {.link_timeout = 1s});
  process_->pause_process();
  const TimePoint start = runtime_.get_time();
  {
    std::list<std::jthread> threads;
    for (int index = 0; index < 4; ++index) {
      threads.emplace_back([&] { EXPECT_EQ(port.load_word(control_), kAllOnes); });
    }
  }
  EXPECT_LT(runtime_.get_time() - start, 2s);
  EXPECT_FALSE(port.confirm_round_trips());
  EXPECT_TRUE(has_error(fabric->attach({.node_id = NodeId{1}, .link_timeout = 100ms}),
                        ErrorCode::unavailable));
  process_->resume_process();
  EXPECT_FALSE(port.is_attached()) << "detachment is latched";
}

TEST_F(TcpTest, LeaseThreadsKeepAConnectionOfTheirOwn) {
  start_server();
  TestPort port(*connect_fabric().value(), runtime_, 0);
  port.reserve_lease_channel();
  {
    std::vector<std::unique_ptr<Thread>> threads;
    for (const auto priority :
         {ThreadPriority::lease, ThreadPriority::lease, ThreadPriority::normal}) {
      threads.push_back(runtime_.start_thread("adder", priority, [&] {
        for (int round = 0; round < 200; ++round) port.fetch_add(control_, 1);
      }));
    }
  }
  EXPECT_EQ(port.load_word(control_), 600U);
  port.detach();
  const auto late = runtime_.start_thread("late", ThreadPriority::lease,
                                          [&] { EXPECT_FALSE(port.is_attached()); });
}

TEST_F(TcpTest, KilledPoolProcessRestartsOnItsFile) {
  start_server_process();
  const auto fabric = connect_fabric().value();
  TestPort before(*fabric, runtime_, 0);
  const PoolOffset offset = before.claim_segment(0);
  before.write_through(offset, make_pattern(1, 4096));
  process_.reset();
  EXPECT_TRUE(has_error(fabric->attach({}), ErrorCode::unavailable));
  start_server();
  TestPort after(*fabric, runtime_, 0);
  EXPECT_EQ(after.load_bytes(offset, 4096), make_pattern(1, 4096));
  EXPECT_TRUE(after.load_port_word(0).has_revoked(before.get_incarnation()));
  EXPECT_FALSE(before.is_attached());
}

TEST_F(TcpTest, OrderlyShutdownSurvivesARestartOfTheMachine) {
  const PoolFile file = PoolFile::open(pool_.get_path()).value();
  start_server();
  EXPECT_EQ(read_superblock(file)->state, PoolFileState::in_use);
  EXPECT_TRUE(server_->shut_down());
  EXPECT_EQ(read_superblock(file)->state, PoolFileState::clean);
}

TEST_F(TcpTest, NeverMixesTwoPools) {
  start_server();
  const auto fabric = connect_fabric().value();
  TestPort port(*fabric, runtime_, 0);
  std::filesystem::resize_file(pool_.get_path(), 0);
  EXPECT_FALSE(port.is_attached());
  EXPECT_THAT(fabric->attach({}).error().message, HasSubstr("lost its memory"));

  std::filesystem::remove(pool_.get_path());
  ++geometry_.pool_id;
  ASSERT_TRUE(create_pool_file(pool_.get_path(), geometry_));
  start_server();
  EXPECT_TRUE(has_error(fabric->attach({}), ErrorCode::corrupt));
  EXPECT_TRUE(has_error(fabric->open_inspection_link(), ErrorCode::corrupt));
  EXPECT_EQ(connect_fabric().value()->get_geometry().pool_id, geometry_.pool_id);
}

TEST_F(TcpTest, FileHasOneKindOfWriter) {
  {
    const TestPort mapped(*pool_.open_pool().value(), runtime_, 0);
    EXPECT_TRUE(has_error(PoolServer::start({pool_.get_path(), "127.0.0.1:0", credentials_}),
                          ErrorCode::conflict));
  }
  start_server();
  EXPECT_TRUE(has_error(PoolServer::start({pool_.get_path(), "127.0.0.1:0", credentials_}),
                        ErrorCode::conflict));
  EXPECT_TRUE(has_error(pool_.open_pool().value()->attach({}), ErrorCode::access_denied));
}

TEST_F(TcpTest, RejectsBadAddresses) {
  for (const char* address : {"localhost", ":80", "127.0.0.1:", "127.0.0.1:65536", "[::1]:x"}) {
    EXPECT_THAT(open_fabric({.address = address}).error().message, HasSubstr("not HOST:PORT"));
  }
  EXPECT_THAT(PoolServer::start({pool_.get_path(), "127.0.0.1:0"}).error().message,
              HasSubstr("needs TLS credentials"));
}

TEST_F(TcpTest, AuthenticatesBothSides) {
  using std::filesystem::copy_options;
  const auto own = make_credentials("own");
  const auto other = make_credentials("other");
  EXPECT_TRUE(has_error(create_credentials(own), ErrorCode::conflict));
  start_server(own);
  EXPECT_TRUE(connect_fabric(own));
  EXPECT_FALSE(connect_fabric());
  EXPECT_TRUE(has_error(connect_fabric(own / "missing"), ErrorCode::not_found));
  EXPECT_TRUE(has_error(connect_fabric(other), ErrorCode::access_denied)) << "unknown pool process";

  copy_file(own / kAuthorityFileName, other / kAuthorityFileName, copy_options::overwrite_existing);
  EXPECT_TRUE(has_error(connect_fabric(other), ErrorCode::access_denied)) << "unknown node";

  copy_file(own / kNodeIdentityFileName, other / kPoolIdentityFileName,
            copy_options::overwrite_existing);
  start_server(other);
  EXPECT_TRUE(has_error(connect_fabric(own), ErrorCode::access_denied)) << "a node as the pool";
}

}  // namespace
}  // namespace rackpool::tcp
