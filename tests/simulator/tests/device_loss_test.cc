// What a rack's values do when every copy of a shard is lost, and when all devices restart.
#include <gtest/gtest.h>

#include "rackpool/page_cache.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 3;
constexpr std::uint32_t kDeviceCount = 4;
constexpr std::uint32_t kNodeCount = 2;
constexpr int kValueCount = 200;

std::string make_name(int index) { return concatenate("key-", index); }
std::string make_value(int index) { return concatenate(index, std::string(1000, 'v')); }

// A rack whose nodes have each saved half of the values, and whose shards have two copies.
class Scenario {
 public:
  explicit Scenario(World& world) : world_(world), rack_(world, [](Rack&, NodeProcess&) {}) {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) rack_.start_node(NodeId{id});
    world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      run_in_session(NodeId{id}, [&](Session& session) {
        for (int index = static_cast<int>(id); index < kValueCount; index += kNodeCount) {
          require_condition(
              session.put({"tenant", make_name(index)}, to_bytes(make_value(index))).has_value(),
              "a put failed");
        }
      });
    }
  }

  template <typename... Parts>
  void require_condition(bool holds, const Parts&... parts) {
    if (!holds) world_.recorder.report_violation("scenario", parts...);
  }

  template <typename T>
  void require_loss_error(const Result<T>& result, ShardId shard) {
    const std::string description = result ? "success" : result.error().describe();
    require_condition(!result && description.find(concatenate("shard ", to_integer(shard),
                                                              " (devices")) != std::string::npos,
                      "a call returned: ", description);
  }

  void run_on_node(NodeId id, const std::function<void(Node&)>& body) {
    world_.wait_until([&] { return rack_.get_process(id).node != nullptr; }, "scenario",
                      [] { return "a node does not join"; });
    rack_.run_on_node(id, body);
  }

  void run_in_session(NodeId id, const std::function<void(Session&)>& body) {
    run_on_node(id, [&](Node& node) {
      Session session = node.open_session().value();
      body(session);
    });
  }

  // The devices return at once, with their memory or without.
  void restart_devices(std::span<const DeviceId> ids, bool erases_memory) {
    for (const DeviceId id : ids) world_.devices->kill_device(id, /*is_silent=*/false);
    for (const DeviceId id : ids) {
      if (erases_memory) world_.devices->revert_memory(id);
      world_.devices->restart_device(id);
    }
    world_.scheduler.sleep_for(1s);
  }

  void erase_members(ShardId shard) {
    const ReplicaChain chain = world_.devices->get_map().get_chain(shard);
    restart_devices(std::array{chain.head.device, chain.tail.device}, /*erases_memory=*/true);
  }

 private:
  World& world_;
  Rack rack_;
};

void expect_no_violation(const std::function<void(World&, Scenario&)>& script) {
  const auto run_seed = [&](std::uint64_t seed) {
    const Configuration configuration{.seed = seed,
                                      .pool = {.pool_bytes = 64 * 8192,
                                               .node_count = kNodeCount,
                                               .index_capacity = 1024,
                                               .segment_bytes = 8192,
                                               .renew_deadline = 1s,
                                               .lease_duration = 2s,
                                               .tick_interval = 20ms},
                                      .tuning = {.page_bytes = 1024},
                                      .cache_bytes = 4096,
                                      .links = {.is_remote = true},
                                      .schedule = {.round_trip = 100us},
                                      .device_count = kDeviceCount};
    return run_script(configuration, nullptr,
                      [&](World& world) {
                        Scenario scenario(world);
                        script(world, scenario);
                      })
        .violation;
  };
  for (const FailedCase& failure : run_campaign({kSeedCount}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

// Returns a shard that does not have both members on the root's devices.
ShardId choose_data_shard(const ShardMap& map) {
  const auto get_devices = [](const ReplicaChain& chain) {
    return std::set{chain.head.device, chain.tail.device};
  };
  const auto found = std::ranges::find_if(map.chains, [&](const ReplicaChain& chain) {
    return get_devices(chain) != get_devices(map.get_chain(kRootShard));
  });
  return ShardId{static_cast<std::uint32_t>(found - map.chains.begin())};
}

TEST(DeviceLoss, ARestartOfAllDevicesKeepsEveryValue) {
  expect_no_violation([](World&, Scenario& scenario) {
    scenario.restart_devices(std::array{DeviceId{0}, DeviceId{1}, DeviceId{2}, DeviceId{3}},
                             /*erases_memory=*/false);
    scenario.run_in_session(NodeId{1}, [&](Session& session) {
      for (int index = 0; index < kValueCount; ++index) {
        scenario.require_condition(
            session.get_string({"tenant", make_name(index)}) == make_value(index), "value ", index,
            " is lost");
      }
    });
  });
}

TEST(DeviceLoss, ALostShardIsNamedAndTheOtherValuesStayReadable) {
  expect_no_violation([](World& world, Scenario& scenario) {
    const ShardId shard = choose_data_shard(world.devices->get_map());
    scenario.erase_members(shard);
    // The incarnation from before the loss ends at its first access to the shard.
    scenario.run_in_session(NodeId{0}, [&](Session& session) {
      for (int index = 0; index < kValueCount; ++index) {
        const Result<std::string> value = session.get_string({"tenant", make_name(index)});
        if (value != make_value(index)) scenario.require_loss_error(value, shard);
      }
    });
    scenario.run_in_session(NodeId{0}, [&](Session& session) {
      int readable_count = 0;
      for (int index = 0; index < kValueCount; ++index) {
        const std::string name = make_name(index);
        const Key key{"tenant", name};
        const Result<std::string> value = session.get_string(key);
        value == make_value(index) ? void(++readable_count)
                                   : scenario.require_loss_error(value, shard);
        scenario.require_loss_error(session.put(key, to_bytes("new")), shard);
        scenario.require_loss_error(session.erase(key), shard);
      }
      scenario.require_condition(readable_count > 0 && readable_count < kValueCount, readable_count,
                                 " values are readable");
      scenario.require_condition(session.acquire_lock({"tenant", "lock"}, 1s).has_value(),
                                 "a lock failed");
      world.scheduler.sleep_for(5s);
      scenario.require_condition(session.check_attached().has_value(),
                                 "the read-only node is fenced");
    });
    scenario.run_on_node(NodeId{0}, [](Node& node) { node.leave(); });
    scenario.require_condition(
        world.pool.get_device().load_port(NodeId{0}).state == PortState::revoked,
        "the node has not left");
  });
}

TEST(DeviceLoss, ExpiredValuesFailNoReadOfAReadOnlyPool) {
  expect_no_violation([](World& world, Scenario& scenario) {
    std::vector<std::string> names(kValueCount);
    for (int index = 0; index < kValueCount; ++index) names[index] = make_name(index);
    scenario.run_in_session(NodeId{0}, [&](Session& session) {
      const ExpiryTime expiry = session.compute_expiry(20s).value();
      for (const std::string& name : std::span(names).first(50)) {
        scenario.require_condition(
            session.put({"expiring", name}, to_bytes(make_value(0)), {}, expiry).has_value(),
            "a put failed");
      }
    });
    scenario.erase_members(choose_data_shard(world.devices->get_map()));
    const auto count_readable_values = [&](Session& session, std::string_view tenant) {
      std::vector<Lookup> lookups;
      lookups.reserve(names.size());
      for (const std::string& name : names) lookups.push_back({{tenant, name}});
      if (!session.get_batch(lookups)) return std::ptrdiff_t{-1};
      return std::ranges::count_if(lookups,
                                   [](const Lookup& lookup) { return lookup.result.has_value(); });
    };
    // The incarnation from before the loss ends at its first access to the shard.
    scenario.run_in_session(NodeId{0},
                            [&](Session& session) { count_readable_values(session, "tenant"); });
    scenario.run_in_session(NodeId{0}, [&](Session& session) {
      scenario.require_condition(count_readable_values(session, "expiring") > 0,
                                 "no expiring value has survived");
      world.scheduler.sleep_for(21s);
      const std::ptrdiff_t expired_count = count_readable_values(session, "expiring");
      scenario.require_condition(expired_count == 0, "the batch returned ", expired_count);
      std::ptrdiff_t scanned_count = 0;
      const Status status = session.scan({}, [&](const ScanEntry&) { return ++scanned_count > 0; });
      const std::ptrdiff_t readable_count = count_readable_values(session, "tenant");
      scenario.require_condition(
          !status && status.error().code == ErrorCode::corrupt && scanned_count == readable_count,
          "the scan found ", scanned_count, " of ", readable_count, " readable values");
    });
  });
}

TEST(DeviceLoss, PagesAreLoadedAgainAfterALoss) {
  expect_no_violation([](World& world, Scenario& scenario) {
    const auto read_pages = [&](Session& session) {
      std::vector<std::byte> bytes(100'000);
      PageReader reader({.key = {"tenant", "source"},
                         .size = bytes.size(),
                         .load = [](std::uint64_t, MutableBytes output) {
                           std::ranges::fill(output, std::byte{7});
                           return Status();
                         }});
      return reader.read(session, 0, bytes) &&
             std::ranges::count(bytes, std::byte{7}) == std::ssize(bytes);
    };
    scenario.run_in_session(NodeId{0}, [&](Session& session) {
      scenario.require_condition(read_pages(session), "the first read failed");
    });
    scenario.erase_members(choose_data_shard(world.devices->get_map()));
    scenario.run_in_session(NodeId{0}, read_pages);
    scenario.run_in_session(NodeId{0}, [&](Session& session) {
      scenario.require_condition(read_pages(session), "the read after the loss failed");
    });
  });
}

TEST(DeviceLoss, ALostRootIsNamed) {
  expect_no_violation([](World&, Scenario& scenario) {
    scenario.erase_members(kRootShard);
    scenario.run_on_node(NodeId{0}, [&](Node& node) {
      scenario.require_loss_error(node.open_session(), kRootShard);
    });
  });
}

}  // namespace
}  // namespace rackpool::simulation
