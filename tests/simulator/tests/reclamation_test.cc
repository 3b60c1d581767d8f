// Audits, cleaning and waits for space, in the situations that about one random seed in 100,000
// reaches.
#include <gtest/gtest.h>

#include "core/index/transaction_table.h"
#include "core/membership/backup_scan.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/campaign.h"
#include "simulator/engine/hooks.h"
#include "simulator/rack/rack.h"
#include "simulator/rack/workload.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 4;
constexpr std::uint32_t kSegmentCount = 12;
constexpr std::uint64_t kSegmentBytes = 4096;
// One such value fills a segment.
constexpr std::size_t kLargeValueBytes = 3700;
constexpr std::size_t kExtentBytes = 8 * 1024;
// Each call then pauses for 0.6 to 1.3 s.
constexpr LinkOptions kCongestedLinks{.is_remote = true, .queueing_delay = 30ms};

// Three running nodes, of which node 0 ticks.
class Scenario {
 public:
  explicit Scenario(World& world) : world_(world), rack_(world, [](Rack&, NodeProcess&) {}) {
    create_keys(world);
    for (std::uint32_t id = 0; id < 3; ++id) {
      rack_.start_node(NodeId{id});
      sleep_for(200ms);
    }
  }

  const Task& start_client(std::uint32_t id, const std::function<void(Client&, Member&)>& body) {
    return rack_.start_application_task(
        rack_.get_process(NodeId{id}), "client", [this, body](Node& node) {
          Client client(world_, node);
          require_condition(client.ensure_session(1s), "the node has no session");
          body(client, detail::Access::get_state(client.get_session()).get_member());
        });
  }
  void run_client(std::uint32_t id, const std::function<void(Client&, Member&)>& body) {
    world_.scheduler.join_task(start_client(id, body));
  }
  void sleep_for(Duration duration) { world_.scheduler.sleep_for(duration); }
  [[nodiscard]] Duration get_time() const { return world_.scheduler.get_time(); }
  void set_clock_rate(std::uint32_t id, int percent) {
    rack_.get_process(NodeId{id}).runtime.set_clock_rate(percent);
  }
  void delay_link(std::uint32_t id, Duration delay) {
    RACKPOOL_ASSERT(world_.pool.inject_fault(NodeId{id}, LinkFault::delay, delay));
  }
  [[nodiscard]] const Device& get_device() const { return world_.pool.get_device(); }
  void request_leave(std::uint32_t id) { rack_.request_leave(NodeId{id}); }
  void pause_node(std::uint32_t id) { rack_.get_process(NodeId{id}).process.is_paused = true; }
  void resume_node(std::uint32_t id) {
    world_.scheduler.resume_process(rack_.get_process(NodeId{id}).process);
  }

  void require_condition(bool holds, const char* message) {
    if (!holds) world_.recorder.report_violation("scenario", message);
  }
  [[nodiscard]] std::vector<Segment> list_used_segments() const {
    std::vector<Segment> segments;
    for (std::uint32_t id = 0; id < world_.layout.geometry.segment_count; ++id) {
      const PoolOffset offset = world_.layout.geometry.get_permission_offset(SegmentId{id});
      if (const std::uint64_t word = world_.pool.get_device().get_word(offset); word != 0)
        segments.push_back({SegmentId{id}, Permission::decode(word)});
    }
    return segments;
  }

 private:
  World& world_;
  Rack rack_;
};

// `mutant` may be null.
std::vector<FailedCase> list_failures(const char* mutant, LinkOptions links,
                                      void (*script)(Scenario&), std::uint32_t node_count,
                                      std::uint32_t segment_count, std::uint64_t seed_count) {
  const auto run_seed = [&](std::uint64_t seed) {
    if (mutant != nullptr) set_mutant_enabled(mutant, true);
    const Configuration configuration{
        .seed = seed,
        .pool = {.pool_bytes = segment_count * kSegmentBytes,
                 .node_count = node_count,
                 .application_count = 0,
                 .index_capacity = 64,
                 .lock_capacity = 8,
                 .segment_bytes = kSegmentBytes,
                 .tenant_quota_percent = 100,
                 .lease_duration = 2s,
                 .tick_interval = 10ms},
        .tuning = {.page_bytes = 1024},
        .cache_bytes = 16384,
        .links = links,
        .schedule = {.round_trip = 20us},
        .workload = {.key_count = kSegmentCount, .max_value_bytes = kLargeValueBytes}};
    const auto run_scenario = [script](World& world) {
      Scenario scenario(world);
      script(scenario);
    };
    return run_script(configuration, nullptr, run_scenario).violation;
  };
  return run_campaign({.case_count = seed_count}, run_seed).failures;
}

void expect_no_violation(LinkOptions links, void (*script)(Scenario&),
                         std::uint32_t node_count = 40, std::uint32_t segment_count = kSegmentCount,
                         std::uint64_t seed_count = kSeedCount) {
  for (const FailedCase& failure :
       list_failures(nullptr, links, script, node_count, segment_count, seed_count)) {
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  }
}

// The script must pass, and fail with `mutant`.
void expect_detection(const char* mutant, LinkOptions links, void (*script)(Scenario&),
                      std::uint32_t node_count = 40, std::uint32_t segment_count = kSegmentCount) {
  constexpr std::uint64_t kDetectionSeedCount = 16;
  expect_no_violation(links, script, node_count, segment_count, kDetectionSeedCount);
  EXPECT_FALSE(
      list_failures(mutant, links, script, node_count, segment_count, kDetectionSeedCount).empty());
}

// The link's estimate of the delay rises with each call.
void saturate_pacer(Client& client) {
  for (int count = 0; count < 12; ++count) client.get_value(0);
}

void complete_audit(IndexAudit& audit) {
  while (!audit.scan_next_part()) continue;
  std::ignore = audit.finish_audit();
}

TEST(Audit, DoesNotWaitForSegmentsThatAWaitingAtomicPublishHoldsOpen) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      // A free segment with a damaged summary is usable only after an audit.
      for (std::uint32_t id = 1; id < kSegmentCount; ++id) {
        member.port.fetch_add(
            member.segments.get_word_offset(SegmentId{id}, offsetof(SegmentWords, summary)), 1);
      }
      const Duration start_time = scenario.get_time();
      client.put_atomic(std::array<KeyIndex, 2>{0, 1}, 3000, 0);
      scenario.require_condition(client.get_value(1), "the atomic publish was refused");
      scenario.require_condition(scenario.get_time() - start_time < 1s, "it waited for over 1 s");
    });
  });
}

TEST(Audit, DoesNotDelayATakeoverOnACongestedLink) {
  expect_no_violation(kCongestedLinks, [](Scenario& scenario) {
    scenario.run_client(0, [](Client& client, Member& member) {
      saturate_pacer(client);
      member.audit.request_work(PendingRecoveryWork::unknown);
    });
    scenario.sleep_for(10ms);
    scenario.run_client(1, [&](Client& client, Member& member) {
      client.put_value(0, 100);
      member.port.detach();
    });
    scenario.sleep_for(200ms);
    scenario.require_condition(
        get_node_id(scenario.list_used_segments().at(0).permission.owner) != NodeId{1},
        "node 1 still owns its segment 200 ms after its detachment");
  });
}

// The outcome depends on the other nodes' takeover delays, so it takes many seeds.
TEST(Ticker, IsReplacedBeforeItsOwnSectionGetsItFenced) {
  const auto script = [](Scenario& scenario) {
    scenario.request_leave(2);
    scenario.run_client(0, [&](Client& client, Member& member) {
      scenario.require_condition(member.membership.is_ticker(), "node 0 does not tick");
      const ReadSection section = client.get_session().begin_read();
      scenario.sleep_for(1200ms);
      scenario.require_condition(member.port.is_attached() && !member.membership.is_ticker(),
                                 "node 0 is fenced, or still ticks");
      scenario.run_client(1, [&](Client&, Member& other) {
        scenario.require_condition(other.membership.is_ticker(), "node 1 does not tick");
      });
    });
  };
  expect_no_violation({.is_remote = true}, script, 40, kSegmentCount, /*seed_count=*/32);
}

TEST(Ticker, ResumesItsRateIfNoOtherNodeTakesOver) {
  expect_no_violation({.is_remote = true}, [](Scenario& scenario) {
    for (const std::uint32_t id : {1, 2}) scenario.request_leave(id);
    scenario.run_client(0, [&](Client& client, Member& member) {
      const ReadSection section = client.get_session().begin_read();
      scenario.sleep_for(1200ms);
      const Epoch epoch = member.membership.get_sections().get_node_epoch();
      scenario.sleep_for(100ms);
      scenario.require_condition(member.membership.get_sections().get_node_epoch() >= epoch + 9,
                                 "node 0 ticked fewer than 9 times in 10 intervals");
    });
  });
}

TEST(Audit, TakesOverSegmentsWhileItsLeavingNodeWaitsForTheCleaner) {
  expect_no_violation(kCongestedLinks, [](Scenario& scenario) {
    scenario.run_client(0, [](Client& client, Member& member) {
      saturate_pacer(client);
      member.cleaning.request_space({});
    });
    scenario.sleep_for(10ms);
    scenario.request_leave(0);
    scenario.sleep_for(50ms);
    scenario.run_client(1, [&](Client& client, Member& member) {
      client.put_value(0, 100);
      member.port.detach();
    });
    scenario.sleep_for(200ms);
    scenario.require_condition(
        get_node_id(scenario.list_used_segments().at(0).permission.owner) != NodeId{1},
        "node 1 still owns its segment 200 ms after its detachment");
  });
}

TEST(Audit, KeepsUpWithFailuresInQuickSuccession) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client&, Member& member) {
      for (std::uint32_t id = 0; id < kSegmentCount; ++id) {
        member.segments.request_audit({{Segment{SegmentId{id}}}});
        scenario.sleep_for(20ms);
        const auto unscanned_count = std::ranges::count_if(
            scenario.list_used_segments(),
            [](const Segment& segment) { return has_label(segment.permission, kUnscannedLabel); });
        scenario.require_condition(unscanned_count <= 2, "over 2 segments wait for an audit");
      }
    });
  });
}

TEST(Audit, CorrectsASegmentWhoseGenerationIsDamagedDuringTheScan) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      for (const KeyIndex key : {0, 1}) client.put_value(key, 500);
      client.erase_value(0);
      scenario.sleep_for(300ms);
      const std::vector<Segment> segments = scenario.list_used_segments();
      member.segments.reset_garbage(segments);

      IndexAudit audit(member.port, member.layout, member.segments,
                       member.membership.get_sections(), member.damage);
      const SegmentId id = segments.at(0).id;
      const std::uint64_t generation = member.segments.load_state(id).get_summary().generation;
      member.port.fetch_add(member.segments.get_word_offset(id, offsetof(SegmentWords, summary)),
                            std::uint64_t{1} << 63);
      scenario.require_condition(
          member.segments.load_state(id).get_summary().generation != generation,
          "the stray store missed the generation");
      complete_audit(audit);
      client.erase_value(1);
    });
    scenario.sleep_for(1s);
    scenario.require_condition(scenario.list_used_segments().empty(), "the segment is not free");
  });
}

TEST(Audit, CorrectsTheUnsealedTailOfAPausedNode) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(1, [](Client& client, Member&) { client.put_value(0, 500); });
    scenario.pause_node(1);
    scenario.run_client(2, [](Client& client, Member& member) {
      client.erase_value(0);
      member.port.detach();
    });
    scenario.sleep_for(600ms);
    scenario.resume_node(1);
    scenario.sleep_for(1s);
    scenario.require_condition(scenario.list_used_segments().empty(), "the segment is not free");
  });
}

TEST(Audit, CountsABlockThatIsUnlinkedDuringItOnce) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      for (const KeyIndex key : {0, 1, 2}) client.put_value(key, 500);
      scenario.sleep_for(300ms);
      IndexAudit audit(member.port, member.layout, member.segments,
                       member.membership.get_sections(), member.damage);
      client.erase_value(0);
      scenario.sleep_for(100ms);
      const SegmentId id = scenario.list_used_segments().at(0).id;
      const std::uint64_t live_bytes = member.segments.load_state(id).get_live_bytes();
      complete_audit(audit);
      scenario.require_condition(member.segments.load_state(id).get_live_bytes() == live_bytes,
                                 "the audit changed a correct count");
    });
  });
}

TEST(Audit, CountsABlockThatALiveNodeHasYetToReportOnce) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      for (const KeyIndex key : {0, 1, 2}) client.put_value(key, 500);
      scenario.sleep_for(300ms);
      const SegmentId id = scenario.list_used_segments().at(0).id;
      const std::uint64_t live_bytes = member.segments.load_state(id).get_live_bytes();
      client.erase_value(0);
      member.audit.request_work(PendingRecoveryWork::unknown);
      scenario.sleep_for(1s);
      scenario.require_condition(
          member.segments.load_state(id).get_live_bytes() == live_bytes / 3 * 2,
          "the live bytes are not those of two values");
    });
  });
}

TEST(Cleaning, RetriesADueSegmentThatFoundNoDestination) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      client.put_value(0, kLargeValueBytes);
      client.put_value(1, 16);
      const SegmentId id = scenario.list_used_segments().at(0).id;
      SegmentSample sample = member.segments.load_sample(0);
      std::vector<Segment> claimed;
      while (const auto segment = member.segments.open_segment(sample, kPageLabel, 64, true))
        claimed.push_back(*segment);
      client.erase_value(0);
      scenario.sleep_for(500ms);
      scenario.require_condition(member.segments.load_state(id).is_due(kSegmentBytes),
                                 "the segment is not due");
      for (const Segment& segment : claimed) member.segments.free_segment(segment);
      scenario.sleep_for(3s);
      scenario.require_condition(member.segments.load_state(id).is_free() && client.get_value(1),
                                 "the segment was not cleaned");
    });
  });
}

TEST(Cleaning, AbandonedAttemptCountsMovedValuesAlthoughItsSampleIsFromAnEarlierUse) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      const auto fill_segment = [&](std::initializer_list<KeyIndex> keys) {
        for (const KeyIndex key : keys) client.put_value(key, kLargeValueBytes / 2);
        scenario.sleep_for(500ms);
        return member.segments.load_state(scenario.list_used_segments().back().id);
      };
      SegmentState victim = fill_segment({0, 1});
      DestinationClaims claims;
      SegmentCleaner cleaner(member.port, member.layout, member.runtime, member.segments,
                             member.membership.get_sections(), member.damage, claims);
      // The destination then has room for one more value, and no other segment is free.
      const auto retired = cleaner.clean_segment(fill_segment({2}), [] { return true; }).retired;
      SegmentSample sample = member.segments.load_sample(0);
      while (member.segments.open_segment(sample, kPageLabel, 64, true)) continue;

      victim.words.summary ^= std::bit_cast<std::uint64_t>(SegmentSummary{.generation = 1});
      const SegmentCleaner::Outcome outcome = cleaner.clean_segment(victim, [] { return true; });
      scenario.require_condition(retired && outcome.needs_destination && outcome.removed_bytes != 0,
                                 "the attempt was not abandoned after one move");
      scenario.require_condition(member.segments.load_state(victim.id).garbage_bytes ==
                                     victim.garbage_bytes + outcome.removed_bytes,
                                 "the moved value does not count as garbage");
    });
  });
}

TEST(Cleaning, EvictsPagesIfTheSparsestVictimFindsNoDestination) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      // Two values fill a segment.
      const KeyIndex key_count = kSegmentCount / 2;
      for (KeyIndex key = 0; key < key_count; ++key) client.put_value(key, kLargeValueBytes / 2);
      scenario.sleep_for(500ms);
      const SegmentId victim = scenario.list_used_segments().at(0).id;
      SegmentSample sample = member.segments.load_sample(0);
      while (auto segment = member.segments.open_segment(sample, kPageLabel, 64, true)) {
        const PoolOffset offset = member.layout.get_segment_offset(segment->id);
        const FillerLine line = make_filler_line(offset, kSegmentBytes);
        member.port.store_and_flush({{LineWrite{offset, std::as_bytes(std::span(line))}}});
        member.port.barrier();
        Permission sealed = segment->permission;
        sealed.sealed_bytes = kSegmentBytes;
        member.segments.change_permission(*segment, sealed);
        member.segments.close_segments({&*segment, 1});
      }
      // The count now claims that the victim is empty.
      std::ignore = member.segments.add_garbage({{Garbage{victim, kSegmentBytes, 0}}});
      scenario.require_condition(client.put_value(key_count, kLargeValueBytes),
                                 "the value was refused although pages could be evicted");
    });
  });
}

TEST(Cleaning, PausesOnceForManyDueSegmentsOnACongestedLink) {
  expect_no_violation(kCongestedLinks, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      const std::vector<std::byte> page(kLargeValueBytes);
      for (int index = 0; index < 8; ++index)
        std::ignore =
            page_cache::insert_page(client.get_session(), {"a", std::to_string(index)}, page);
      saturate_pacer(client);
      scenario.require_condition(scenario.list_used_segments().size() == 8, "a page is missing");
      // As a waiting allocation does.
      scenario.start_client(0, [&](Client&, Member& member) {
        for (; !scenario.list_used_segments().empty(); scenario.sleep_for(100ms))
          member.cleaning.request_space({.is_for_values = true, .is_waiting = true});
      });
      const Duration start_time = scenario.get_time();
      std::ignore = page_cache::evict_all_pages(client.get_session());
      scenario.sleep_for(std::min<Duration>(2500ms, start_time + 4500ms - scenario.get_time()));
    });
    scenario.require_condition(scenario.list_used_segments().empty(), "a segment is not free");
  });
}

TEST(Allocation, CountsPausesTowardsItsTimeoutOnACongestedLink) {
  expect_no_violation(kCongestedLinks, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      Duration start_time{};
      for (KeyIndex key = 0; client.put_value(key, kLargeValueBytes); ++key)
        start_time = scenario.get_time();
      scenario.require_condition(scenario.get_time() - start_time < 3s,
                                 "a full pool took over 3 s to refuse a value");
    });
  });
}

TEST(Allocation, KeepsItsTimeoutWhenAnotherSessionTakesEachSegment) {
  expect_no_violation({}, [](Scenario& scenario) {
    bool is_refused = false;
    const Task& allocation = scenario.start_client(0, [&](Client&, Member& member) {
      // This heap never gets a segment, so its appender loses each race.
      Heap empty_heap(member.port, member.layout, member.segments, member.membership.get_sections(),
                      [] {});
      Appender appender(empty_heap);
      const AllocationRequest request{ObjectKind::value, kSegmentBytes, true};
      Duration wait_duration{};
      is_refused = has_error(member.allocator.append(
                                 appender, request, [](PoolOffset) {}, wait_duration),
                             ErrorCode::full);
    });
    // Long grace periods make the allocation wait for most of the time.
    const Task& reader = scenario.start_client(1, [&](Client& client, Member&) {
      while (!allocation.is_finished) {
        const ReadSection section = client.get_session().begin_read();
        scenario.sleep_for(500ms);
      }
    });
    scenario.run_client(0, [&](Client& client, Member& member) {
      for (; !allocation.is_finished; scenario.sleep_for(1ms)) {
        if (member.heap.has_capacity(ObjectKind::value, kSegmentBytes))
          client.put_value(0, kLargeValueBytes);
        scenario.require_condition(scenario.get_time() < 14s,
                                   "the allocation still waits after seven leases");
      }
    });
    while (!reader.is_finished) scenario.sleep_for(100ms);
    scenario.require_condition(is_refused, "the allocation did not fail with `full`");
  });
}

TEST(Allocation, DoesNotRepeatAnOldRefusalAfterItsClockHasStopped) {
  expect_no_violation({}, [](Scenario& scenario) {
    scenario.run_client(1, [&](Client& client, Member&) {
      KeyIndex key = 0;
      while (client.put_value(key, kLargeValueBytes)) ++key;
      scenario.set_clock_rate(1, 0);
      scenario.sleep_for(3s);
      scenario.set_clock_rate(1, 100);
      scenario.run_client(0, [](Client& eraser, Member&) { eraser.erase_value(0); });
      scenario.require_condition(client.put_value(key, kLargeValueBytes),
                                 "the value was refused after an erase");
    });
  });
}

TEST(Allocation, KeepsAnIdleSegmentOpenForTheRenewDeadlineInALargeMappedRack) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      const auto get_segment = [&] { return scenario.list_used_segments().at(0); };
      client.put_value(2, 100);
      scenario.sleep_for(100ms);
      scenario.require_condition(get_segment().permission.sealed_bytes != 0,
                                 "the value is unsealed after 100 ms");
      scenario.sleep_for(800ms);
      scenario.require_condition(!get_segment().is_closed(), "the segment is closed after 0.9 s");
      scenario.sleep_for(400ms);
      scenario.require_condition(get_segment().is_closed(), "the segment is open after 1.3 s");
    });
  };
  expect_no_violation({}, script, /*node_count=*/100, /*segment_count=*/200);
}

TEST(Allocation, KeepsAnIdleSegmentOpenInALargeRemoteRack) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& writer) {
      const auto is_open = [&] { return !scenario.list_used_segments().at(0).is_closed(); };
      for (std::uint64_t sealed_bytes = 0; const KeyIndex key : {0, 1}) {
        client.put_value(key + 2, 100);
        scenario.sleep_for(100ms);
        const Permission permission = scenario.list_used_segments().at(0).permission;
        scenario.require_condition(
            std::exchange(sealed_bytes, permission.sealed_bytes) < permission.sealed_bytes,
            "the value is unsealed after 100 ms");
        scenario.require_condition(!writer.heap.needs_sealing(),
                                   "the sealing thread keeps waking for an idle segment");
        scenario.sleep_for(4s);
      }
      scenario.require_condition(is_open(), "the segment was closed within the longest pause");
      scenario.sleep_for(3s);
      scenario.require_condition(!is_open(), "the idle segment stays open");

      client.put_value(1, 100);
      scenario.run_client(
          1, [](Client&, Member& member) { member.signals.raise_once_per_tick(Signal::pressure); });
      scenario.sleep_for(200ms);
      scenario.require_condition(!is_open(), "the segment stays open under pressure");
    });
  };
  expect_no_violation({.is_remote = true}, script, /*node_count=*/100, /*segment_count=*/200);
}

TEST(Regression, AnOpenSegmentThatIsMarkedIsEvictedDespiteFurtherPages) {
  expect_detection("ignore_eviction_mark", {}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      Session& session = client.get_session();
      std::ignore = page_cache::insert_page(session, {"a", "first"}, {});
      const SegmentId id = scenario.list_used_segments().at(0).id;
      member.port.fetch_add(member.layout.get_usage_offset(id), kMarkedBit);
      for (int index = 0; index < 8; ++index, scenario.sleep_for(25ms))
        std::ignore = page_cache::insert_page(session, {"a", std::to_string(index)}, {});
      scenario.require_condition(!page_cache::contains_page(session, {"a", "first"}).value(),
                                 "the marked segment's page is present after 200 ms");
    });
  });
}

TEST(Regression, WritersThatClaimSegmentsAtOnceLeaveTheReserve) {
  const auto script = [](Scenario& scenario) {
    std::vector<const Task*> tasks;
    for (const std::uint32_t id : {0, 1, 2}) {
      tasks.push_back(&scenario.start_client(
          id, [id](Client& client, Member&) { client.put_value(id, kLargeValueBytes); }));
    }
    while (!std::ranges::all_of(tasks, &Task::is_finished)) scenario.sleep_for(100ms);
    scenario.require_condition(scenario.list_used_segments().size() <= 2,
                               "values have taken a reserved segment");
  };
  expect_detection("skip_reserve_recheck", {}, script, /*node_count=*/40, kMinSegmentCount);
}

TEST(Regression, AllWritesOfABatchShareOneTimeout) {
  expect_detection("restart_batch_timeout", {}, [](Scenario& scenario) {
    const Duration start_time = scenario.get_time();
    const Task& writer = scenario.start_client(0, [&](Client& client, Member&) {
      const std::vector<std::byte> value(kLargeValueBytes);
      std::vector<Write> writes(400, {{"tenant", "key"}, value});
      scenario.require_condition(
          has_error(client.get_session().put_batch(writes), ErrorCode::full) &&
              scenario.get_time() - start_time < 12s,
          "the batch was not refused within six leases");
    });
    // Long grace periods make each few writes wait, but none for its whole timeout.
    scenario.run_client(1, [&](Client& client, Member&) {
      while (!writer.is_finished) {
        const ReadSection section = client.get_session().begin_read();
        scenario.sleep_for(500ms);
      }
    });
  });
}

TEST(Regression, APageInsertRetriesOutsideAnyReadSection) {
  expect_detection("insert_page_inside_section", {}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      // Only an insert outside a section waits for the eviction of earlier pages.
      const std::vector<std::byte> page(kLargeValueBytes);
      for (std::uint32_t index = 0; index < 3 * kSegmentCount; ++index) {
        scenario.require_condition(
            page_cache::insert_page(client.get_session(), {"a", std::to_string(index)}, page)
                .has_value(),
            "a page was refused");
      }
    });
  });
}

// A ticker that has just joined counts epochs, so random runs rarely need a backup scan.
TEST(Regression, ABackupScanFencesInTimeWhileTheClockOfTheTickerIsSlow) {
  expect_detection("skip_backup_scan", {}, [](Scenario& scenario) {
    scenario.set_clock_rate(0, 40);
    scenario.sleep_for(100ms);
    scenario.pause_node(2);
    scenario.sleep_for(2s);
    scenario.require_condition(
        scenario.get_device().load_port(NodeId{2}).state != PortState::attached,
        "node 2 is still attached after lease_duration");
  });
}

TEST(Regression, ABackupScanFollowsAnExpiryWithinHalfOfTheSlack) {
  expect_detection("skip_backup_scan", {}, [](Scenario& scenario) {
    scenario.run_client(1, [&](Client&, Member& member) {
      const LeaseTiming timing(member.layout.parameters, /*has_network_latency=*/false);
      BackupScanTimer timer(member.port, member.layout, timing, member.runtime);
      const auto try_claim_scan = [&](Duration time) {
        return timer.try_claim_scan(/*safe_epoch=*/Epoch{10}, /*deadline_epoch=*/Epoch{11},
                                    member.port.load_word(member.layout.backup_scan_count),
                                    TimePoint{} + time);
      };
      scenario.require_condition(!try_claim_scan(0ms), "a scan is due at once");
      scenario.require_condition(try_claim_scan(member.layout.parameters.renew_deadline / 2),
                                 "no scan is due half a deadline after an expiry");
    });
  });
}

TEST(Regression, ARejoinDoesNotRestartTheWholeDelayOfABackupScan) {
  expect_detection("restart_backup_scan_delay", {}, [](Scenario& scenario) {
    scenario.run_client(1, [&](Client&, Member& member) {
      const LeaseTiming timing(member.layout.parameters, /*has_network_latency=*/false);
      BackupScanTimer timer(member.port, member.layout, timing, member.runtime);
      const auto try_claim_scan = [&](std::uint64_t safe_epoch, Duration time) {
        return timer.try_claim_scan(Epoch{safe_epoch}, /*deadline_epoch=*/Epoch{100},
                                    member.port.load_word(member.layout.backup_scan_count),
                                    TimePoint{} + time);
      };
      std::ignore = try_claim_scan(10, 0ms);
      std::ignore = try_claim_scan(11, 100ms);
      scenario.require_condition(try_claim_scan(11, 250ms),
                                 "no scan is due 150 ms after the safe epoch rose");
    });
  });
}

TEST(Regression, SomeNodesOfALargeRemoteRackRenewOnEachTick) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(0, [&](Client&, Member& member) {
      const LeaseTiming timing(member.layout.parameters, /*has_network_latency=*/true);
      scenario.require_condition(
          timing.renews_on_each_tick(0.05) && !timing.renews_on_each_tick(0.5),
          "the standby tickers are not between 5 and 50 of 100 nodes");
    });
  };
  expect_detection("skip_standby_tickers", {.is_remote = true}, script, /*node_count=*/100);
}

TEST(Regression, AnAuditRepeatsARollbackThatARecoveryWordHasLost) {
  expect_detection("skip_repeated_rollback", {}, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client&, Member& member) {
      // This incarnation is revoked and recovered. A stray store then names it as an owner.
      Incarnation owner{};
      scenario.run_client(1, [&](Client&, Member& other) {
        owner = other.port.get_incarnation();
        other.port.detach();
      });
      scenario.sleep_for(1s);
      const PoolOffset word = member.layout.recovery_words + kWordBytes;
      member.port.fetch_add(word, -member.port.load_word(word));
      scenario.get_device().get_word(member.layout.geometry.get_permission_offset(SegmentId{0})) =
          Permission{owner, true, kValueLabel}.encode();
      member.audit.request_work(PendingRecoveryWork::segments);
    });
    scenario.sleep_for(1s);
    scenario.require_condition(scenario.list_used_segments().empty(), "the segment is not free");
  });
}

TEST(Regression, AnAuditCorrectsALostCountWhileTheSegmentGrows) {
  expect_detection("load_garbage_after_prefix", {}, [](Scenario& scenario) {
    scenario.delay_link(2, 100ms);
    for (Duration write_delay{}; write_delay < 500ms; write_delay += 50ms) {
      scenario.run_client(0, [&](Client& writer, Member& member) {
        for (const KeyIndex key : {0, 1}) writer.put_value(key, 400);
        writer.erase_value(0);
        scenario.sleep_for(300ms);
        member.segments.reset_garbage(scenario.list_used_segments());
        bool has_started = false;
        const Task& task = scenario.start_client(2, [&](Client&, Member& auditor) {
          has_started = true;
          IndexAudit audit(auditor.port, auditor.layout, auditor.segments,
                           auditor.membership.get_sections(), auditor.damage);
          complete_audit(audit);
        });
        while (!has_started) scenario.sleep_for(1ms);
        scenario.sleep_for(write_delay);
        writer.put_value(2, 800);
        writer.erase_value(2);
        while (!task.is_finished) scenario.sleep_for(10ms);
        writer.erase_value(1);
      });
      scenario.sleep_for(3s);
      scenario.require_condition(scenario.list_used_segments().empty(), "a segment is not free");
    }
  });
}

TEST(Regression, AClockThatWasSlowDoesNotKeepAnIdleSegmentOpen) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(1, [&](Client& client, Member&) {
      client.put_value(2, 100);
      scenario.set_clock_rate(1, 25);
      scenario.sleep_for(600ms);
      scenario.set_clock_rate(1, 100);
      scenario.sleep_for(8s);
      scenario.require_condition(scenario.list_used_segments().at(0).is_closed(),
                                 "the idle segment is open after 8 s");
    });
  };
  expect_detection("sleep_until_closing", {.is_remote = true}, script, /*node_count=*/100,
                   /*segment_count=*/200);
}

TEST(Regression, APageReadPausesOnceForManyExtentsOnACongestedLink) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      std::vector<std::byte> output(8 * kExtentBytes);
      const PageSource source{
          {"a", "source"}, output.size(), [](std::uint64_t, MutableBytes) { return Status(); }};
      saturate_pacer(client);
      const Duration start_time = scenario.get_time();
      std::ignore = page_cache::read(client.get_session(), source, 0, output);
      scenario.require_condition(scenario.get_time() - start_time < 3s, "the read took over 3 s");
    });
  };
  expect_detection("pause_for_each_extent", kCongestedLinks, script, /*node_count=*/40,
                   /*segment_count=*/200);
}

TEST(Regression, AReadAheadDoesNotPauseUnderItsLoadLock) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      std::vector<Duration> load_times;
      PageReader reader({{"a", "source"}, 2 * kExtentBytes, [&](std::uint64_t, MutableBytes) {
                           load_times.push_back(scenario.get_time());
                           return Status();
                         }});
      saturate_pacer(client);
      reader.announce_range(0, 2 * kExtentBytes);
      std::vector<std::byte> output(2 * kExtentBytes);
      std::ignore = reader.read(client.get_session(), 0, output);
      scenario.require_condition(load_times.size() == 2 && load_times[1] - load_times[0] < 300ms,
                                 "the two loads did not begin within 300 ms");
    });
  };
  expect_detection("pause_under_load_lock", kCongestedLinks, script, /*node_count=*/40,
                   /*segment_count=*/200);
}

TEST(Regression, AWaitersFirstPausesAreShortOnACongestedLink) {
  expect_detection("pause_fully_at_each_poll", kCongestedLinks, [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member&) {
      auto lock = page_cache::acquire_load_lock(client.get_session(), {"a", "source"}, {}).value();
      scenario.run_client(1, [&](Client& waiter, Member&) {
        saturate_pacer(waiter);
        std::vector<Duration> poll_times;
        const auto record_poll = [&] {
          poll_times.push_back(scenario.get_time());
          return poll_times.size() == 2;
        };
        std::ignore = page_cache::acquire_load_lock(waiter.get_session(), {"a", "source"},
                                                    {.is_loaded = record_poll});
        scenario.require_condition(poll_times.at(1) - poll_times.at(0) < 600ms,
                                   "the first two polls are 600 ms apart");
      });
    });
  });
}

TEST(TransactionPause, OutlastsTheResumptionByAnEarlierBatch) {
  const auto script = [](Scenario& scenario) {
    scenario.run_client(0, [&](Client& client, Member& member) {
      const TransactionTable table(member.port, member.layout);
      const Epoch epoch = member.membership.get_sections().get_node_epoch();
      table.pause_transactions(epoch);
      table.pause_transactions(epoch + 1);
      table.resume_transactions(epoch);
      const Task& task = scenario.start_client(1, [](Client& writer, Member&) {
        writer.put_atomic(std::array<KeyIndex, 2>{0, 1}, 100, 0);
      });
      scenario.sleep_for(100ms);
      scenario.require_condition(!task.is_finished, "the later pause has ended");
      table.resume_transactions(epoch + 1);
      scenario.sleep_for(100ms);
      scenario.require_condition(task.is_finished && client.get_value(1),
                                 "the pause has not ended");
    });
  };
  expect_no_violation({.is_remote = true}, script, /*node_count=*/100, /*segment_count=*/200);
}

}  // namespace
}  // namespace rackpool::simulation
