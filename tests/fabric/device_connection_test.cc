// The threads of a link share its TCP connections to a device.
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <set>
#include <thread>

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/fabric/transport/tcp/device_fabric.h"
#include "fabric/contract_suite.h"
#include "services/pool_process/device_server.h"
#include "support/temporary_directory.h"

namespace rackpool::tcp {
namespace {

constexpr std::size_t kThreadCount = 16;
constexpr std::uint64_t kCallCount = 300;

struct HeapMemory final : shard::ReplicaMemory {
  struct alignas(kLineBytes) Line {
    std::array<std::byte, kLineBytes> bytes{};
  };

  explicit HeapMemory(std::size_t size) : lines(size / kLineBytes) {}
  std::byte* get_address() override { return reinterpret_cast<std::byte*>(lines.data()); }

  std::vector<Line> lines;
};

std::set<int> list_listening_sockets() {
  std::set<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int is_listening = 0;
    socklen_t size = sizeof is_listening;
    if (getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &size) == 0 &&
        is_listening != 0) {
      descriptors.insert(descriptor);
    }
  }
  return descriptors;
}

// One device in this process, and an attached link.
class DeviceConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_credentials(directory_.get_path()));
    const std::set<int> previous_sockets = list_listening_sockets();
    server_ = DeviceServer::start({.listen_address = "127.0.0.1:0",
                                   .credentials_directory = directory_.get_path(),
                                   .thread_count = 2})
                  .value();
    for (const int descriptor : list_listening_sockets()) {
      if (!previous_sockets.contains(descriptor)) listener_ = descriptor;
    }
    sockaddr_in address{};
    socklen_t size = sizeof address;
    ASSERT_EQ(getsockname(listener_, reinterpret_cast<sockaddr*>(&address), &size), 0);

    const PoolOffset control = geometry_.get_control_offset();
    ShardMap map{.version = 1,
                 .geometry = geometry_,
                 .device_count = 1,
                 .ranges = {{control, control + geometry_.control_bytes, 6}},
                 .chains = std::vector<ReplicaChain>(4)};
    shard::ShardServer& shards = server_->start_shards(map);
    for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
      const ChainMember head{DeviceId{0}, ReplicaId{index + 1}};
      ASSERT_TRUE(
          shards.add_replica(ShardId{index}, head.replica, shard::ReplicaOrigin::initial,
                             std::make_unique<HeapMemory>(to_integer(geometry_.get_end_offset()))));
      ASSERT_TRUE(map.place_head(ShardId{index}, head));
    }
    shards.adopt_map(map);
    fabric_ = open_device_fabric({concatenate("127.0.0.1:", ntohs(address.sin_port))},
                                 directory_.get_path())
                  .value();
    link_ = fabric_->attach({.node_id = NodeId{0}, .node_count = 2}).value();
  }

  // The listening socket then drops every packet.
  void block_new_connections() const {
    sock_filter drop_packet{.code = BPF_RET | BPF_K};
    const sock_fprog program{1, &drop_packet};
    ASSERT_EQ(setsockopt(listener_, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }

  // Each thread increments its own word, and reads enough lines for the lane of pages.
  void run_concurrent_calls() {
    std::vector<std::jthread> threads(kThreadCount);
    for (std::size_t index = 0; index < kThreadCount; ++index) {
      threads[index] = std::jthread([this, index] {
        std::vector<std::byte> lines(32 << 10);
        for (std::uint64_t count = 0; count < kCallCount; ++count) {
          WordOperation addition{WordOperation::Kind::fetch_add,
                                 geometry_.get_control_offset() + index * kLineBytes, index + 1};
          link_->execute({&addition, 1});
          ASSERT_EQ(addition.result, count * (index + 1));
          if (count % 16 != 0) continue;
          std::ranges::fill(lines, std::byte{1});
          link_->read_lines({{LineRead{geometry_.get_segment_offset(SegmentId{0}), lines}}});
          ASSERT_EQ(std::ranges::count(lines, std::byte{0}), std::ssize(lines));
        }
      });
    }
  }

  const Geometry geometry_ = make_test_geometry();
  TemporaryDirectory directory_;
  std::unique_ptr<DeviceServer> server_;
  int listener_ = -1;
  std::shared_ptr<Fabric> fabric_;
  std::unique_ptr<Link> link_;
};

TEST_F(DeviceConnectionTest, NoCallWaitsForAHandshake) {
  block_new_connections();
  run_concurrent_calls();
}

TEST_F(DeviceConnectionTest, EachCallTakesEffectOnceWhileConnectionsFail) {
  const std::jthread cutter([this](const std::stop_token& stop_token) {
    for (int count = 0; count < 20 && !stop_token.stop_requested(); ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      server_->set_cut(/*drops_incoming=*/true, /*drops_outgoing=*/true);
      server_->set_cut(/*drops_incoming=*/false, /*drops_outgoing=*/false);
    }
  });
  run_concurrent_calls();
}

}  // namespace
}  // namespace rackpool::tcp
