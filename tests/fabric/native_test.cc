// The native back end on a shared file, with real processes. This host is coherent, so these tests
// show function only; tests/native_simulator checks the flushes and fences.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <list>
#include <thread>

#include "core/base/file_descriptor.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "fabric/written_lines_scenario.h"
#include "support/wait_until.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Geometry make_native(Geometry geometry) {
  geometry.is_native = 1;
  return geometry;
}

// This machine under the identity of another, whose file locks no other host sees.
class OtherHost final : public Host {
 public:
  OtherHost(const std::filesystem::path& path, const HostId& id)
      : host_(open_system_host(path).value()), id_(id) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return host_->get_geometry(); }
  [[nodiscard]] HostId get_id() const override {
    const std::scoped_lock lock(freeze_mutex);
    return id_;
  }
  [[nodiscard]] std::string get_name() const override { return "other"; }
  [[nodiscard]] Runtime& get_runtime() const override { return host_->get_runtime(); }
  Result<std::unique_ptr<Mapping>> map_pool(Incarnation) override {
    return host_->map_pool(Incarnation::none);
  }
  [[nodiscard]] bool is_locked(Incarnation) const override { return true; }
  Result<std::unique_ptr<Mapping>> map_pool_for_server() override {
    return host_->map_pool_for_server();
  }

  // The host stores no heartbeat while a test holds this.
  mutable std::mutex freeze_mutex;

 private:
  std::shared_ptr<Host> host_;
  HostId id_;
};

class NativeTest : public testing::Test {
 protected:
  // A pool process dies after its parent, and could create a file while `pool_` is being removed.
  void TearDown() override {
    char byte = 0;
    if (server_pipe_) {
      EXPECT_EQ(TEMP_FAILURE_RETRY(read(server_pipe_.get(), &byte, 1)), 0);
    }
  }

  [[nodiscard]] Result<std::unique_ptr<MailboxServer>> start_server() const {
    return open_system_host(pool_.get_path()).and_then(MailboxServer::start);
  }
  [[nodiscard]] std::shared_ptr<OtherHost> make_other_host() const {
    return std::make_shared<OtherHost>(pool_.get_path(), HostId{2, 3, 4});
  }
  // Starts pool processes that are each killed after a random time around `mean_lifetime`. It must
  // be called while this process has one thread.
  [[nodiscard]] std::unique_ptr<ChildProcess> spawn_servers(Duration mean_lifetime) {
    std::array<int, 2> descriptors{-1, -1};
    EXPECT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
    server_pipe_ = FileDescriptor(descriptors[0]);
    const FileDescriptor inherited_end(descriptors[1]);
    return std::make_unique<ChildProcess>([=, this] {
      for (std::uint64_t index = 1;; ++index) {
        ChildProcess([&] {
          const auto server = start_server().value();
          std::this_thread::sleep_for(mean_lifetime * (500 + mix_bits(index) % 1000) / 1000);
          return raise(SIGKILL);
        }).wait_for_exit();
      }
      return 0;
    });
  }

  const Geometry geometry_ = make_native(make_test_geometry());
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  Runtime& runtime_ = get_system_runtime();
  const std::shared_ptr<Fabric> fabric_ = pool_.open_pool().value();
  // Reaches its end when all processes of `spawn_servers` have exited.
  FileDescriptor server_pipe_;
};

TEST_F(NativeTest, KilledPoolProcessLosesAndRepeatsNoOperation) {
  const auto servers = spawn_servers(15ms);
  TestPort port(*fabric_, runtime_, 0);
  const TimePoint end_time = runtime_.get_time() + 2s;
  std::atomic<std::uint64_t> total_count{0};
  std::list<std::jthread> threads;
  for (const std::size_t batch_size : {1, 7, 300}) {
    threads.emplace_back([&, batch_size, own = control_ + (threads.size() + 1) * kLineBytes] {
      std::vector<WordOperation> batch(batch_size, {WordOperation::Kind::fetch_add, own, 1});
      batch.push_back({WordOperation::Kind::fetch_add, control_, 1});
      for (std::uint64_t count = 0; runtime_.get_time() < end_time; ++total_count) {
        port.execute(batch);
        for (std::size_t index = 0; index < batch_size; ++index) {
          ASSERT_EQ(batch[index].result, count++);
        }
        ASSERT_EQ(port.load_word(own), count);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(port.load_word(control_), total_count);
}

TEST_F(NativeTest, SuccessorKnowsExactlyTheWrittenLines) {
  auto server = start_server().value();
  int failover_count = 0;
  check_written_lines_across_failovers(*fabric_, runtime_, [&] {
    // A crash, and then a clean stop with a move to another host.
    const bool is_move = failover_count++ != 0;
    if (is_move) {
      EXPECT_TRUE(server->shut_down());
    }
    server.reset();
    server = (is_move ? MailboxServer::start(make_other_host()) : start_server()).value();
  });
}

TEST_F(NativeTest, SecondPoolProcessIsRefused) {
  auto server = start_server().value();
  EXPECT_TRUE(has_error(start_server(), ErrorCode::conflict));
  EXPECT_TRUE(has_error(fabric_->confirm_fence(std::nullopt), ErrorCode::conflict));
  // To another host, a killed process looks like a paused one.
  server.reset();
  EXPECT_THAT(MailboxServer::start(make_other_host()).error().message, HasSubstr("another host"));
  EXPECT_TRUE(start_server().value()->shut_down());
  EXPECT_TRUE(MailboxServer::start(make_other_host()));
  EXPECT_TRUE(has_error(start_server(), ErrorCode::conflict));
  EXPECT_TRUE(fabric_->confirm_fence(std::nullopt));
  EXPECT_TRUE(start_server());
}

TEST_F(NativeTest, MissingPoolProcessDetachesAfterTheTimeout) {
  auto server = start_server().value();
  TestPort port(*fabric_, runtime_, 0, {.link_timeout = 100ms});
  server.reset();
  EXPECT_EQ(port.fetch_add(control_, 1), kAllOnes);
  EXPECT_FALSE(port.is_attached());
  EXPECT_TRUE(has_error(fabric_->attach({}), ErrorCode::unavailable));
  server = start_server().value();
  EXPECT_TRUE(TestPort(*fabric_, runtime_, 0).is_attached());
}

TEST_F(NativeTest, NewPoolProcessIgnoresThePendingRequestOfAnEndedProcess) {
  auto server = start_server().value();
  TestPort ended_port(*fabric_, runtime_, 0, {.link_timeout = 100ms});
  EXPECT_TRUE(server->shut_down());
  server.reset();
  // After a power loss, the file may have this request without the object that it would commit.
  EXPECT_EQ(ended_port.fetch_add(control_, 1), kAllOnes);
  server = start_server().value();
  EXPECT_EQ(TestPort(*fabric_, runtime_, 1).fetch_add(control_, 0), 0U);
  EXPECT_TRUE(TestPort(*fabric_, runtime_, 0).is_attached());
}

TEST_F(NativeTest, RevokedNodeIsQuarantinedUntilItDetaches) {
  const auto server = start_server().value();
  TestPort victim(*fabric_, runtime_, 0);
  TestPort revoker(*fabric_, runtime_, 1);
  const Permission open{victim.get_incarnation(), true};
  const Permission sealed{victim.get_incarnation(), false};
  const PoolOffset offset = victim.claim_segment(0);
  EXPECT_TRUE(victim.change_permission(1, {}, sealed));

  revoker.revoke_one(victim.get_incarnation());
  EXPECT_FALSE(victim.is_attached());
  EXPECT_EQ(victim.fetch_add(control_, 1), kAllOnes);
  EXPECT_EQ(victim.load_fresh_bytes(offset, 64), std::vector(64, std::byte{0xff}));
  EXPECT_EQ(revoker.load_word(control_), 0U);
  EXPECT_TRUE(revoker.change_permission(1, sealed, {}));
  std::this_thread::sleep_for(200ms);
  EXPECT_TRUE(revoker.load_port_word(0).is_quarantined);
  EXPECT_FALSE(TestPort(*fabric_, runtime_, 2).change_permission(0, open, {}));
  EXPECT_THAT(fabric_->attach({}).error().message, HasSubstr("quarantined"));
  EXPECT_THAT(fabric_->confirm_fence(NodeId{0}).error().message, HasSubstr("process on this host"));

  victim.detach();
  EXPECT_TRUE(wait_until([&] { return !revoker.load_port_word(0).is_quarantined; }));
  EXPECT_TRUE(revoker.change_permission(0, open, {}));
}

TEST_F(NativeTest, OtherHostIsQuarantinedUntilAnOperatorConfirms) {
  const auto server = start_server().value();
  const auto other_host = make_other_host();
  TestPort victim(*NativeFabric::open(other_host).value(), runtime_, 0);
  TestPort revoker(*fabric_, runtime_, 1);
  {
    const std::jthread renewer([&](const std::stop_token& stop_token) {
      for (std::uint64_t lease = 1; !stop_token.stop_requested(); ++lease) {
        victim.store_word(geometry_.get_record_offset(NodeId{0}), lease);
      }
    });
    EXPECT_THAT(fabric_->confirm_fence(NodeId{0}).error().message, HasSubstr("renews its lease"));
  }
  EXPECT_TRUE(has_error(fabric_->attach({}), ErrorCode::conflict));
  revoker.revoke_one(victim.get_incarnation());
  std::this_thread::sleep_for(200ms);
  EXPECT_THAT(fabric_->attach({}).error().message, HasSubstr("rackpool fence --node 0"));
  const std::scoped_lock freeze(other_host->freeze_mutex);
  EXPECT_TRUE(fabric_->confirm_fence(NodeId{0}));
  EXPECT_TRUE(fabric_->attach({}));
}

TEST_F(NativeTest, ChildProcessDoesNotInheritTheLockOfAnIncarnation) {
  const auto host = open_system_host(pool_.get_path()).value();
  const Incarnation incarnation{kMaxNodeCount};
  auto node_mapping = host->map_pool(incarnation).value();
  auto server_mapping = host->map_pool_for_server().value();
  const ChildProcess child([] { return pause(); });
  std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(host->is_locked(incarnation));
  node_mapping.reset();
  server_mapping.reset();
  EXPECT_TRUE(wait_until([&] { return !host->is_locked(incarnation); }));
  EXPECT_TRUE(wait_until([&] { return host->map_pool_for_server().has_value(); }));
}

TEST_F(NativeTest, NodeThatRevokesItselfEndsItsQuarantineWithoutItsDestructor) {
  const auto server = MailboxServer::start(make_other_host()).value();
  TestPort port(*fabric_, runtime_, 0);
  port.revoke_one(port.get_incarnation());
  WordOperation load{.offset = Geometry::get_port_offset(NodeId{0})};
  fabric_->open_inspection_link().value()->execute({&load, 1});
  EXPECT_TRUE(PortWord::decode(load.result).is_free());
}

TEST_F(NativeTest, LinkOfAnEarlierPoolReleasesNoIncarnationOfTheNewOne) {
  auto server = start_server().value();
  auto old_link = fabric_->attach({}).value();
  old_link->detach();
  server.reset();
  Geometry geometry = geometry_;
  ++geometry.pool_id;
  const TemporaryPool new_pool(geometry);
  std::fstream(pool_.get_path()) << std::ifstream(new_pool.get_path()).rdbuf();

  server = start_server().value();
  TestPort port(*pool_.open_pool().value(), runtime_, 0);
  ASSERT_EQ(port.get_incarnation(), old_link->get_incarnation());
  old_link.reset();
  EXPECT_TRUE(port.is_attached());
}

TEST_F(NativeTest, TruncationDetachesNodesAndIsReportedByThePoolProcess) {
  const auto server = start_server().value();
  TestPort port(*fabric_, runtime_, 0);
  const PoolOffset offset = port.claim_segment(0);
  port.write_through(offset, make_pattern(1, 64));
  std::filesystem::resize_file(pool_.get_path(), 0);
  EXPECT_EQ(port.load_fresh_bytes(offset, 64), std::vector(64, std::byte{0xff}));
  EXPECT_FALSE(port.is_attached());
  EXPECT_TRUE(has_error(server->check_pool(), ErrorCode::corrupt));
  EXPECT_TRUE(has_error(fabric_->attach({}), ErrorCode::corrupt));
}

TEST_F(NativeTest, RefusesACharacterDeviceThatIsNoDaxDevice) {
  EXPECT_THAT(create_pool_file("/dev/null", geometry_).error().message, HasSubstr("no DAX device"));
}

void run_on_native_pool(const Geometry& geometry, const ContractBackend::Body& body) {
  const TemporaryPool pool(make_native(geometry));
  const auto server = open_system_host(pool.get_path()).and_then(MailboxServer::start).value();
  body(*pool.open_pool().value(), get_system_runtime());
}

}  // namespace
}  // namespace rackpool::native

namespace rackpool {

INSTANTIATE_TEST_SUITE_P(Native, FabricContract,
                         testing::Values(ContractBackend{"native", native::run_on_native_pool,
                                                         /*is_native=*/true}));

}  // namespace rackpool
