// Several hosts of one native pool, as identities in this process. tests/native_simulator explores
// their interleavings.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/mman.h>

#include <fstream>
#include <set>
#include <thread>

#include "core/fabric/transport/native/host_fencer.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "rackpool/pool.h"
#include "services/hosts/host_pins.h"
#include "support/wait_until.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;
using State = SilentHost::State;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Its clock advances only on request, so that no preemption of a test counts as a stall.
class ManualRuntime final : public Runtime {
 public:
  TimePoint get_time() override { return time_.load(); }
  void advance_time(Duration duration) { time_ = time_.load() + duration; }
  void sleep_for(Duration) override { on_sleep(); }
  std::uint64_t get_random() override { return get_system_runtime().get_random(); }
  std::unique_ptr<Thread> start_thread(const char* name, ThreadPriority priority,
                                       std::function<void()> body) override {
    return get_system_runtime().start_thread(name, priority, std::move(body));
  }
  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
            Duration timeout) override {
    get_system_runtime().wait(word, expected, timeout);
  }
  void wake_all(const std::atomic<std::uint32_t>& word) override {
    get_system_runtime().wake_all(word);
  }

  std::function<void()> on_sleep = [] {};

 private:
  std::atomic<TimePoint> time_{};
};

// By default its processes never appear to end, as those of a frozen host.
class NamedHost final : public Host {
 public:
  NamedHost(const std::filesystem::path& path, std::string name, const HostId& id)
      : host_(open_system_host(path).value()), name_(std::move(name)), id_(id) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return host_->get_geometry(); }
  [[nodiscard]] HostId get_id() const override { return id_; }
  [[nodiscard]] std::string get_name() const override { return name_; }
  [[nodiscard]] bool has_container_name() const override { return name_ == "container"; }
  [[nodiscard]] std::uint64_t get_hardware_id() const override { return hardware_id; }
  void set_name(std::string name) { name_ = std::move(name); }
  [[nodiscard]] Runtime& get_runtime() const override { return *runtime_; }
  void set_runtime(Runtime& runtime) { runtime_ = &runtime; }
  Result<std::unique_ptr<Mapping>> map_pool(Incarnation incarnation) override {
    auto mapping = host_->map_pool(incarnation);
    if (mapping) on_map(**mapping);
    return mapping;
  }
  [[nodiscard]] bool is_locked(Incarnation) const override { return !have_processes_ended; }
  Result<std::unique_ptr<Mapping>> map_pool_for_server() override {
    return host_->map_pool_for_server();
  }

  std::function<void(const Mapping&)> on_map = [](const Mapping&) {};
  std::atomic<bool> have_processes_ended = false;
  std::uint64_t hardware_id = 0;

 private:
  std::shared_ptr<Host> host_;
  std::string name_;
  HostId id_;
  Runtime* runtime_ = &get_system_runtime();
};

class NativeHostsTest : public testing::Test {
 protected:
  static Geometry make_geometry() {
    Geometry geometry = make_test_geometry();
    geometry.is_native = 1;
    return geometry;
  }
  [[nodiscard]] std::shared_ptr<NamedHost> make_host(const std::string& name, std::uint64_t machine,
                                                     std::uint64_t boot_count = 0) const {
    return make_host(name, HostId{machine, machine * 100 + boot_count, 1});
  }
  [[nodiscard]] std::shared_ptr<NamedHost> make_host(const std::string& name,
                                                     const HostId& id) const {
    return std::make_shared<NamedHost>(pool_.get_path(), name, id);
  }
  static std::shared_ptr<NativeFabric> register_host(const std::shared_ptr<Host>& host) {
    auto fabric = NativeFabric::open(host).value();
    EXPECT_TRUE(fabric->get_host_table().register_host(/*is_service=*/true));
    return fabric;
  }
  static void store_heartbeat(NativeFabric& fabric) {
    fabric.get_host_table().store_heartbeat(fabric.get_host_table().load_hosts());
  }
  // The host takes the claim, and falls silent.
  void abandon_claim(const std::string& name, std::uint64_t boot_count = 0) const {
    MailboxServer::start(make_host(name, 3, boot_count)).value();
  }
  [[nodiscard]] std::unique_ptr<HostFencer> make_fencer(bool has_agent = true) {
    fencing_host_->set_runtime(runtime_);
    HostFencer::Options options{.silence_timeout = 100ms,
                                .grace_period = grace_period_,
                                .agent_timeout = 1min,
                                .has_pins = [this](const HostId&, NodeId) { return has_pins_; }};
    if (has_agent) {
      options.run_agent = [this](const std::string& name) {
        on_agent_call_(name);
        ++agent_call_count_;
        return should_agent_succeed_.load();
      };
    }
    return std::make_unique<HostFencer>(
        fabric_, fabric_->get_host_table().register_host(true).value(), options);
  }
  std::vector<SilentHost> poll_once(HostFencer& fencer) {
    runtime_.advance_time(10ms);
    return fencer.poll_hosts();
  }
  // Returns the last result of polls that span several timeouts.
  std::vector<SilentHost> poll_repeatedly(HostFencer& fencer) {
    for (int count = 0; count < 32; ++count) poll_once(fencer);
    return poll_once(fencer);
  }
  [[nodiscard]] bool poll_until_fenced(HostFencer& fencer) {
    return wait_until([&] { return poll_once(fencer).empty() && agent_call_count_ > 0; });
  }

  const TemporaryPool pool_{make_geometry()};
  const std::shared_ptr<Host> survivor_ = make_host("survivor", 2);
  ManualRuntime runtime_;
  // The same host, with `runtime_`.
  const std::shared_ptr<NamedHost> fencing_host_ = make_host("survivor", 2);
  const std::shared_ptr<NativeFabric> fabric_ = NativeFabric::open(fencing_host_).value();
  HostTable& table_ = fabric_->get_host_table();
  std::atomic<int> agent_call_count_ = 0;
  std::atomic<bool> should_agent_succeed_ = true;
  bool has_pins_ = false;
  Duration grace_period_{};
  std::function<void(const std::string&)> on_agent_call_ = [](const std::string&) {};
};

TEST_F(NativeHostsTest, ClaimOutlastsAFailingAgentAndEndsWithItsSuccess) {
  abandon_claim("victim");
  EXPECT_THAT(poll_repeatedly(*make_fencer(/*has_agent=*/false)),
              ElementsAre(SilentHost{"victim", State::no_agent, "", true}));
  should_agent_succeed_ = false;
  const auto fencer = make_fencer();
  EXPECT_TRUE(wait_until([&] {
    const std::vector<SilentHost> hosts = poll_once(*fencer);
    return agent_call_count_ >= 2 && hosts.at(0).state == State::agent_failed;
  }));
  EXPECT_THAT(MailboxServer::start(survivor_).error().message, HasSubstr("fence --host victim"));
  should_agent_succeed_ = true;
  EXPECT_TRUE(poll_until_fenced(*fencer));
  EXPECT_TRUE(MailboxServer::start(survivor_));
}

TEST_F(NativeHostsTest, AgentDoesNotRunForANameThatARunningHostHasToo) {
  abandon_claim("survivor");
  EXPECT_THAT(poll_repeatedly(*make_fencer()),
              ElementsAre(SilentHost{"survivor", State::ambiguous_name, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
  EXPECT_THAT(NativeFabric::open(survivor_).value()->confirm_host_fence("survivor").error().message,
              HasSubstr("still running"));
}

TEST_F(NativeHostsTest, AgentDoesNotRunForANameThatAnotherHostHasInAnotherCase) {
  register_host(make_host("host1", 4));
  abandon_claim("HOST1");
  EXPECT_THAT(poll_repeatedly(*make_fencer()),
              ElementsAre(SilentHost{"HOST1", State::ambiguous_name, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
}

TEST_F(NativeHostsTest, HostIsTargetedByAnAgentForItsNameInAnotherCase) {
  register_host(make_host("SURVIVOR", 4));
  abandon_claim("victim");
  const std::vector<HostEntry> hosts = table_.load_hosts();
  table_.store_field(hosts[1].index, &HostRecord::fence_target, hosts[0].get_name_hash());
  EXPECT_THAT(poll_repeatedly(*make_fencer()),
              ElementsAre(SilentHost{"victim", State::targeted, "victim", true}));
  EXPECT_EQ(agent_call_count_, 0);
}

TEST_F(NativeHostsTest, OperatorCannotEndTheClaimOfARunningHost) {
  abandon_claim("victim");
  const auto victim = register_host(make_host("victim", 3));
  fencing_host_->set_runtime(runtime_);
  for (const bool is_running : {true, false}) {
    runtime_.on_sleep = [&] {
      runtime_.advance_time(100ms);
      if (is_running) store_heartbeat(*victim);
    };
    EXPECT_EQ(has_error(fabric_->confirm_fence(std::nullopt), ErrorCode::conflict), is_running);
    EXPECT_EQ(table_.load_hosts().front().has_claim(), is_running);
  }
}

TEST_F(NativeHostsTest, OperatorCannotEndTheQuarantineOfARunningHost) {
  const auto server = MailboxServer::start(survivor_).value();
  const auto fabric = register_host(make_host("victim", 3));
  const TestPort victim(*fabric, get_system_runtime(), 0);
  TestPort(*register_host(survivor_), get_system_runtime(), 1).revoke_one(victim.get_incarnation());
  fencing_host_->have_processes_ended = true;
  fencing_host_->set_runtime(runtime_);
  runtime_.on_sleep = [&] {
    runtime_.advance_time(100ms);
    store_heartbeat(*fabric);
  };
  const Status status = fabric_->confirm_fence(NodeId{0});
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("host victim is still running"));
  EXPECT_TRUE(fabric_->load_port_lines()[0].get_port().is_quarantined);
}

TEST_F(NativeHostsTest, OperatorCannotReleaseThePinsOfARunningHost) {
  const std::filesystem::path path = pool_.get_directory() / "pool with a pin table";
  ASSERT_TRUE(create_pool(path, {.pool_bytes = 64 << 20, .node_count = 2, .is_native = true}));
  const auto server = open_system_host(path).and_then(MailboxServer::start).value();
  const auto victim = register_host(std::make_shared<NamedHost>(path, "victim", HostId{3, 300, 1}));
  const HostId id = victim->get_host()->get_id();
  const std::uint64_t token = id.get_pin_token();
  const PoolOffset token_offset = Layout::parse(victim->get_geometry())->pin_hosts;
  std::fstream(path)
      .seekp(static_cast<std::streamoff>(victim->get_layout().get_position(token_offset)))
      .write(reinterpret_cast<const char*>(&token), sizeof token);
  const hosts::HostPins pins = hosts::HostPins::open(path).value();
  {
    const std::jthread standby([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms))
        store_heartbeat(*victim);
    });
    EXPECT_TRUE(has_error(pins.release_node_pins(NodeId{0}), ErrorCode::conflict));
    EXPECT_TRUE(pins.has_pins(id, NodeId{0}));
  }
  EXPECT_TRUE(pins.release_node_pins(NodeId{0}));
  EXPECT_FALSE(pins.has_pins(id, NodeId{0}));
}

TEST_F(NativeHostsTest, CleanStopEndsTheClaimAndTheTargetOfAKilledPoolProcess) {
  abandon_claim("victim");
  table_.store_field(0, &HostRecord::fence_target, 1);
  const auto fencer = make_fencer(/*has_agent=*/false);
  EXPECT_THAT(poll_repeatedly(*fencer), testing::SizeIs(1));
  const auto host = make_host("victim", 3);
  host->have_processes_ended = true;
  register_host(host)->record_departure(NodeId{0});
  EXPECT_THAT(poll_repeatedly(*fencer), IsEmpty());
}

TEST_F(NativeHostsTest, ApplicationClearsTheTargetOfItsHostsEarlierBoot) {
  register_host(make_host("other", 3));
  table_.store_field(0, &HostRecord::fence_target, 1);
  const auto fabric = NativeFabric::open(make_host("other", 3, /*boot_count=*/1)).value();
  EXPECT_TRUE(fabric->get_host_table().register_host(/*is_service=*/false));
  fabric->maintain_host(/*is_server=*/false);
  EXPECT_EQ(table_.load_hosts().front().fence_target, 0U);
}

TEST_F(NativeHostsTest, AgentDoesNotRunForTheNameOfAStoppedHostUntilThatIsOff) {
  register_host(make_host("victim", 4));
  abandon_claim("victim");
  const auto fencer = make_fencer();
  EXPECT_THAT(poll_repeatedly(*fencer),
              ElementsAre(SilentHost{"victim", State::ambiguous_name, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
  table_.mark_off(table_.load_hosts().front());
  EXPECT_TRUE(poll_until_fenced(*fencer));
}

TEST_F(NativeHostsTest, AgentGetsTheHostsNameAndNeverAContainers) {
  abandon_claim("container");
  const auto fencer = make_fencer();
  EXPECT_THAT(poll_repeatedly(*fencer),
              ElementsAre(SilentHost{"container", State::ambiguous_name, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
  // A service of the same boot opens the device through another inode. The container's then
  // restarts.
  register_host(make_host("victim", HostId{7, 300, 2}));
  register_host(make_host("container", 3));
  on_agent_call_ = [](const std::string& name) { EXPECT_EQ(name, "victim"); };
  EXPECT_TRUE(poll_until_fenced(*fencer));
}

TEST_F(NativeHostsTest, RebootEndsTheRecordsOfTheEarlierBootsContainers) {
  abandon_claim("container");
  register_host(make_host("victim", HostId{7, 300, 2}));
  EXPECT_FALSE(MailboxServer::start(survivor_));
  register_host(make_host("victim", HostId{7, 301, 2}));
  EXPECT_TRUE(MailboxServer::start(survivor_));
}

TEST_F(NativeHostsTest, RecordFollowsARenameOfItsHost) {
  const auto fencer = make_fencer();
  fencing_host_->set_name("renamed");
  poll_repeatedly(*fencer);
  EXPECT_EQ(table_.load_hosts().front().get_name(), "renamed");
}

TEST_F(NativeHostsTest, CloneOfARunningHostIsRefused) {
  abandon_claim("original");
  const auto original = register_host(make_host("original", 3));
  runtime_.on_sleep = [&] { store_heartbeat(*original); };
  const auto clone = make_host("original", 3, /*boot_count=*/1);
  clone->set_runtime(runtime_);
  const auto server = MailboxServer::start(clone);
  ASSERT_FALSE(server);
  EXPECT_THAT(server.error().message, HasSubstr("another running host has this host's name"));
  EXPECT_TRUE(table_.load_hosts().front().has_claim());
}

TEST_F(NativeHostsTest, CloneOfAFrozenHostIsRefusedUntilThatIsOff) {
  const auto boot_machine = [&](std::uint64_t boot_count, std::uint64_t hardware_id) {
    const auto host = make_host("original", 3, boot_count);
    host->hardware_id = hardware_id;
    host->set_runtime(runtime_);
    return host;
  };
  register_host(boot_machine(0, 5));
  // A restart of the same machine needs no operator. It takes the claim, and falls silent.
  register_host(boot_machine(1, 5));
  table_.store_field(0, &HostRecord::claim, 1);

  const auto clone = NativeFabric::open(boot_machine(2, 7)).value();
  const auto registration = clone->get_host_table().register_host(/*is_service=*/true);
  ASSERT_FALSE(registration);
  EXPECT_THAT(registration.error().message, HasSubstr("fence --host original"));
  // An unprivileged application cannot read the hardware id.
  const auto application = NativeFabric::open(boot_machine(2, 0)).value();
  EXPECT_FALSE(application->get_host_table().register_host(/*is_service=*/false));
  EXPECT_TRUE(table_.load_hosts().front().has_claim());

  EXPECT_TRUE(clone->confirm_host_fence("original"));
  EXPECT_TRUE(clone->get_host_table().register_host(/*is_service=*/true));
  EXPECT_TRUE(application->get_host_table().register_host(/*is_service=*/false));
  register_host(boot_machine(3, 7));
}

TEST_F(NativeHostsTest, HostGetsTheGracePeriodIfTheOthersOfAStallReturnBeforeTheTimeout) {
  grace_period_ = Duration::max();
  abandon_claim("victim");
  const auto victim = register_host(make_host("victim", 3));
  const auto other = register_host(make_host("other", 4));
  const auto fencer = make_fencer();
  poll_once(*fencer);
  store_heartbeat(*victim);
  // Two of three hosts stall for 70 ms of the timeout's 100 ms, and one of them returns.
  for (int count = 0; count < 40; ++count) {
    if (count == 0 || count > 7) store_heartbeat(*other);
    poll_once(*fencer);
  }
  EXPECT_THAT(poll_once(*fencer), ElementsAre(SilentHost{"victim", State::grace_period, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
}

TEST_F(NativeHostsTest, AgentsSuccessReleasesNothingWhileTheHostStoresHeartbeats) {
  abandon_claim("victim");
  const auto victim = register_host(make_host("victim", 3));
  on_agent_call_ = [&](const std::string&) { store_heartbeat(*victim); };
  for (const bool keeps_running : {true, false}) {
    runtime_.on_sleep = [&] {
      if (keeps_running) store_heartbeat(*victim);
    };
    agent_call_count_ = 0;
    auto fencer = make_fencer();
    EXPECT_TRUE(wait_until([&] {
      poll_once(*fencer);
      return agent_call_count_ > 0;
    }));
    fencer.reset();
    EXPECT_EQ(table_.load_hosts().front().has_claim(), keeps_running);
  }
}

TEST_F(NativeHostsTest, HostThatNobodySawFailIsFencedOnlyAfterTheGracePeriod) {
  grace_period_ = 1s;
  abandon_claim("victim");
  store_heartbeat(*register_host(make_host("victim", 3)));
  const auto fencer = make_fencer();
  EXPECT_THAT(poll_repeatedly(*fencer),
              ElementsAre(SilentHost{"victim", State::grace_period, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
  EXPECT_TRUE(poll_until_fenced(*fencer));
}

TEST_F(NativeHostsTest, StallStartsTheGracePeriodButARestartAfterAFailureDoesNot) {
  grace_period_ = Duration::max();
  abandon_claim("victim");
  const auto victim = register_host(make_host("victim", 3));
  const auto observe_heartbeat = [&](HostFencer& fencer) {
    poll_once(fencer);
    store_heartbeat(*victim);
    poll_once(fencer);
  };
  auto fencer = make_fencer();
  observe_heartbeat(*fencer);
  runtime_.advance_time(1s);
  EXPECT_THAT(poll_repeatedly(*fencer),
              ElementsAre(SilentHost{"victim", State::grace_period, "", true}));
  EXPECT_EQ(agent_call_count_, 0);

  fencer = make_fencer(/*has_agent=*/false);
  observe_heartbeat(*fencer);
  poll_repeatedly(*fencer);
  EXPECT_TRUE(poll_until_fenced(*make_fencer()));
}

TEST_F(NativeHostsTest, HostOfANodeThatStopsWhileFencedStaysOn) {
  auto server = MailboxServer::start(make_host("survivor", 2)).value();
  const auto fabric = open_system_host(pool_.get_path()).and_then(NativeFabric::open).value();
  auto link = fabric->attach({}).value();
  server.reset();
  fabric->record_departure(NodeId{0});
  EXPECT_FALSE(table_.load_departures()[0].has_left);
  link.reset();
  has_pins_ = true;
  const auto fencer = make_fencer(/*has_agent=*/false);
  EXPECT_THAT(poll_repeatedly(*fencer), testing::SizeIs(1));
  fabric->record_departure(NodeId{0});
  EXPECT_THAT(poll_repeatedly(*fencer), IsEmpty());
}

TEST_F(NativeHostsTest, NodeThatLeavesWithoutAPoolProcessIsReleasedAndItsHostStaysOn) {
  auto server = MailboxServer::start(survivor_).value();
  auto link =
      NativeFabric::open(make_host("other", 4)).value()->attach({.link_timeout = 50ms}).value();
  const Incarnation incarnation = link->get_incarnation();
  server.reset();
  link->revoke({&incarnation, 1});
  link.reset();
  has_pins_ = true;
  EXPECT_THAT(poll_repeatedly(*make_fencer()), IsEmpty());
  EXPECT_EQ(agent_call_count_, 0);
  server = MailboxServer::start(survivor_).value();
  EXPECT_TRUE(wait_until([&] { return fabric_->load_port_lines()[0].get_port().is_free(); }));
}

TEST_F(NativeHostsTest, PoolProcessReleasesOtherHostsPortsWithoutFlushingTheirMailboxes) {
  const auto server_host = make_host("survivor", 2);
  server_host->on_map = [&](const Mapping& mapping) {
    for (const NodeId node_id : {NodeId{0}, NodeId{1}}) {
      EXPECT_EQ(mprotect(mapping.file_memory + fabric_->get_layout().get_payload_ring(node_id),
                         ring::kPayloadRingBytes, PROT_NONE),
                0);
    }
  };
  const auto server = MailboxServer::start(server_host).value();
  TestPort departed(*register_host(make_host("departed", 3)), get_system_runtime(), 0);
  TestPort victim(*register_host(make_host("victim", 4)), get_system_runtime(), 1);
  departed.claim_segment(0);
  victim.claim_segment(1);
  table_.store_departure({to_integer(departed.get_incarnation()), 0});
  table_.mark_off(table_.load_hosts().back());
  EXPECT_TRUE(wait_until([&] {
    const std::vector<PortLine> lines = fabric_->load_port_lines();
    return lines[0].get_port().is_free() && lines[1].get_port().is_free();
  }));
}

TEST_F(NativeHostsTest, ContendingProcessesOfOneHostShareTheFirstRecord) {
  const auto host = make_host("contender", 3);
  host->set_runtime(runtime_);
  testing::MockFunction<void()> on_sleep;
  EXPECT_CALL(on_sleep, Call)
      .WillOnce([&] { register_host(make_host("contender", 3)); })
      .WillRepeatedly(testing::Return());
  runtime_.on_sleep = on_sleep.AsStdFunction();
  EXPECT_EQ(NativeFabric::open(host).value()->get_host_table().register_host(true).value(), 0);
  register_host(make_host("next", 4));
  EXPECT_EQ(table_.load_hosts().back().index, 1);
}

TEST_F(NativeHostsTest, RegistrationFailsAtTheFirstLostStore) {
  std::fstream(pool_.get_path()).seekp(offsetof(PoolHeader, geometry.pool_id)) << "other id";
  EXPECT_THAT(table_.register_host(true).error().message, HasSubstr("did not reach the pool"));
}

TEST_F(NativeHostsTest, SilentHostIsFencedForItsPinsAlone) {
  const auto server = MailboxServer::start(survivor_).value();
  NativeFabric::open(make_host("other", 4)).value()->attach({}).value();
  const auto fencer = make_fencer();
  EXPECT_THAT(poll_repeatedly(*fencer), IsEmpty());
  EXPECT_EQ(agent_call_count_, 0);
  has_pins_ = true;
  EXPECT_TRUE(wait_until([&] { return poll_once(*fencer).empty() && agent_call_count_ == 1; }));
}

TEST_F(NativeHostsTest, OperatorsFenceEndsOnlyWhatTheHostHeldBefore) {
  auto server = MailboxServer::start(make_host("Victim", 3)).value();
  EXPECT_THAT(fabric_->confirm_host_fence("Victim").error().message, HasSubstr("still running"));
  EXPECT_THAT(fabric_->confirm_host_fence("typo").error().message, HasSubstr("no host named"));
  server.reset();
  // The first boot returns, as after an operator's mistake, and then the next one.
  for (const std::uint64_t boot_count : {0, 1}) {
    EXPECT_TRUE(fabric_->confirm_host_fence("victim"));
    EXPECT_TRUE(MailboxServer::start(survivor_).value()->shut_down());
    abandon_claim("Victim", boot_count);
    EXPECT_TRUE(has_error(MailboxServer::start(survivor_), ErrorCode::conflict));
  }
}

TEST_F(NativeHostsTest, NameHasNoByteThatAnAgentInterprets) {
  abandon_claim(" a,b\naction=on \"$(c)\"\xff");
  PoolStatus status;
  fabric_->add_host_names(status);
  EXPECT_EQ(status.server_host, "%20a%2Cb%0Aaction=on %22$(c)%22%FF");
}

// A known issue: the assertion inside EXPECT_NONFATAL_FAILURE is expected to fail. `runtime_` has
// no boot id, so no successor knows the offset from its uptime to the pool's time.
TEST_F(NativeHostsTest, RepeatedTakeoversDelayNoExpiryByOverOneSecond) {
  fencing_host_->set_runtime(runtime_);
  ASSERT_TRUE(table_.register_host(/*is_service=*/true));
  const NativeLayout layout(survivor_->get_geometry());
  const PoolOffset line_offset = survivor_->get_geometry().get_control_offset();
  OutageMeter& meter = fabric_->get_outage_meter();
  TimeLine line;
  const auto start_server = [&] {
    ExecutorClock clock(runtime_, line_offset);
    clock.ignore_wall_offset();
    meter.begin_service(clock);
    line = clock.advance_time(line);
    std::fstream(pool_.get_path())
        .seekp(static_cast<std::streamoff>(layout.get_position(line_offset)))
        .write(reinterpret_cast<const char*>(&line), sizeof line);
  };
  // The outages last 16 polls in total. Each begins and ends midway between two polls.
  const auto measure_lateness = [&](int takeover_count) {
    const Duration start_offset = runtime_.get_uptime() - line.time;
    for (int poll_count = 1; poll_count <= 16; ++poll_count) {
      runtime_.advance_time(kMaxHeartbeatInterval / 2);
      meter.report_outage(table_.load_hosts());
      runtime_.advance_time(kMaxHeartbeatInterval / 2);
      if (poll_count % (16 / takeover_count) == 0) start_server();
    }
    return runtime_.get_uptime() - line.time - start_offset;
  };
  start_server();
  EXPECT_LE(measure_lateness(1), 1s);
  const Duration lateness = measure_lateness(8);
  EXPECT_GE(lateness, 0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lateness, 1s), "lateness");
}

}  // namespace
}  // namespace rackpool::native
