// Several hosts of one native pool, as identities in this process. tests/native_simulator explores
// their interleavings.
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "core/fabric/native/host_fencer.h"
#include "core/fabric/native/mailbox_server.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "support/wait_until.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;
using State = SilentHost::State;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Its processes never appear to end, as those of a frozen host.
class NamedHost final : public Host {
 public:
  NamedHost(const std::filesystem::path& path, std::string name, const HostId& id)
      : host_(open_system_host(path).value()), name_(std::move(name)), id_(id) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return host_->get_geometry(); }
  [[nodiscard]] HostId get_id() const override { return id_; }
  [[nodiscard]] std::string get_name() const override { return name_; }
  [[nodiscard]] Runtime& get_runtime() const override { return host_->get_runtime(); }
  Result<std::unique_ptr<Mapping>> map_pool(Incarnation incarnation) override {
    return host_->map_pool(incarnation);
  }
  [[nodiscard]] bool is_locked(Incarnation) const override { return true; }
  Result<std::unique_ptr<Mapping>> map_pool_for_server() override {
    return host_->map_pool_for_server();
  }

 private:
  std::shared_ptr<Host> host_;
  std::string name_;
  HostId id_;
};

class NativeHostsTest : public testing::Test {
 protected:
  static Geometry make_geometry() {
    Geometry geometry = make_test_geometry();
    geometry.is_native = 1;
    return geometry;
  }
  [[nodiscard]] std::shared_ptr<Host> make_host(const std::string& name, std::uint64_t machine,
                                                std::uint64_t boot_count = 0) const {
    return std::make_shared<NamedHost>(pool_.get_path(), name,
                                       HostId{machine, machine * 100 + boot_count, 1});
  }
  // The host takes the claim, and falls silent.
  void abandon_claim(const std::string& name, std::uint64_t boot_count = 0) const {
    MailboxServer::start(make_host(name, 3, boot_count)).value();
  }
  [[nodiscard]] std::unique_ptr<HostFencer> make_fencer(bool has_agent = true) {
    HostFencer::Options options{.silence_timeout = 100ms,
                                .agent_timeout = 1min,
                                .has_pins = [this](const HostId&, NodeId) { return has_pins_; }};
    if (has_agent) {
      options.run_agent = [this](const std::string&) {
        ++agent_call_count_;
        return should_agent_succeed_.load();
      };
    }
    return std::make_unique<HostFencer>(
        fabric_, fabric_->get_host_table().register_host(true).value(), options);
  }
  // Returns the last result of polls that span several timeouts.
  static std::vector<SilentHost> poll_repeatedly(HostFencer& fencer) {
    for (int count = 0; count < 32; ++count) {
      std::ignore = fencer.poll_hosts();
      std::this_thread::sleep_for(10ms);
    }
    return fencer.poll_hosts();
  }

  const TemporaryPool pool_{make_geometry()};
  const std::shared_ptr<Host> survivor_ = make_host("survivor", 2);
  const std::shared_ptr<NativeFabric> fabric_ = NativeFabric::open(survivor_).value();
  std::atomic<int> agent_call_count_ = 0;
  std::atomic<bool> should_agent_succeed_ = true;
  bool has_pins_ = false;
};

TEST_F(NativeHostsTest, ClaimOutlastsAFailingAgentAndEndsWithItsSuccess) {
  abandon_claim("victim");
  EXPECT_THAT(poll_repeatedly(*make_fencer(/*has_agent=*/false)),
              ElementsAre(SilentHost{"victim", State::no_agent, "", true}));
  should_agent_succeed_ = false;
  const auto fencer = make_fencer();
  EXPECT_TRUE(wait_until([&] {
    const std::vector<SilentHost> hosts = fencer->poll_hosts();
    return agent_call_count_ >= 2 && hosts.at(0).state == State::agent_failed;
  }));
  EXPECT_THAT(MailboxServer::start(survivor_).error().message, HasSubstr("fence --host victim"));
  should_agent_succeed_ = true;
  EXPECT_TRUE(wait_until([&] { return fencer->poll_hosts().empty(); }));
  EXPECT_TRUE(MailboxServer::start(survivor_));
}

TEST_F(NativeHostsTest, AgentDoesNotRunForANameThatARunningHostHasToo) {
  abandon_claim("survivor");
  EXPECT_THAT(poll_repeatedly(*make_fencer()),
              ElementsAre(SilentHost{"survivor", State::ambiguous_name, "", true}));
  EXPECT_EQ(agent_call_count_, 0);
  EXPECT_THAT(fabric_->confirm_host_fence("survivor").error().message, HasSubstr("still running"));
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

TEST_F(NativeHostsTest, SilentHostIsFencedForItsPinsAlone) {
  const auto server = MailboxServer::start(survivor_).value();
  NativeFabric::open(make_host("other", 4)).value()->attach({}).value();
  const auto fencer = make_fencer();
  EXPECT_THAT(poll_repeatedly(*fencer), IsEmpty());
  EXPECT_EQ(agent_call_count_, 0);
  has_pins_ = true;
  EXPECT_TRUE(wait_until([&] { return fencer->poll_hosts().empty() && agent_call_count_ == 1; }));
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

TEST_F(NativeHostsTest, ClaimOfVersionOneExcludesOtherHostsAndIsThenOverwritten) {
  // The position and the contents that version 0.1 gives its claim.
  const auto position =
      static_cast<std::streamoff>(fabric_->get_layout().host_requests + 4096 + 128);
  const std::shared_ptr<Host> holder = make_host("old", 5);
  const MessageLine line = encode_message(holder->get_id());
  std::fstream(pool_.get_path())
      .seekp(position)
      .write(reinterpret_cast<const char*>(&line), sizeof line);
  EXPECT_THAT(MailboxServer::start(survivor_).error().message, HasSubstr("version 0.1"));
  EXPECT_TRUE(MailboxServer::start(holder).value()->shut_down());
  EXPECT_EQ(fabric_->load_word(position), kAllOnes);
  EXPECT_TRUE(MailboxServer::start(survivor_));
}

}  // namespace
}  // namespace rackpool::native
