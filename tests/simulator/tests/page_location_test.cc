// A reader stops at each step of finding or reading a page's location, while the page is evicted
// and another tenant fills the pool with imitations that have its key and valid checksums.
#include <gtest/gtest.h>

#include "core/index/object_format.h"
#include "core/page_cache/page_locations.h"
#include "rackpool/page_cache.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;
using page_cache::PageLocation;

constexpr Key kPageKey{"owner", "page"};
constexpr std::size_t kPageBytes = 1000;
constexpr std::size_t kImitationBytes = 3500;
constexpr std::size_t kSegmentBytes = 4096;
constexpr int kSegmentCount = 8;
constexpr NodeId kWriterNode{0};
constexpr NodeId kReaderNode{1};
// A read section of the writer lengthens the grace period to this.
constexpr Duration kMinGracePeriod = 120ms;

struct Case {
  // The reader stops at this step of its call, which is a read or else `locate_pages`.
  bool stops_in_read = false;
  std::uint64_t step_index = 0;
  Duration stop_duration{};
  // From the start of the eviction to that call.
  Duration call_delay{};
};

std::vector<Case> list_cases() {
  std::vector<Case> cases;
  for (std::uint64_t step_index = 0; step_index < 8; ++step_index) {
    // The eviction begins while the reader is stopped. The second duration exceeds the lease.
    for (const Duration stop_duration : {300ms, 2200ms}) {
      for (const bool stops_in_read : {false, true})
        cases.push_back({stops_in_read, step_index, stop_duration, -10ms});
    }
    // The read begins during the grace period.
    cases.push_back({true, step_index, 300ms, kMinGracePeriod * 2 / 3});
  }
  return cases;
}

// Returns a page for `key` that has a forged object of kPageKey at `target`, if it is stored at the
// start of that segment.
std::vector<std::byte> forge_page(const Layout& layout, Key key, PoolOffset target) {
  const std::vector value(kPageBytes, std::byte{'x'});
  ObjectHeader header = make_header(kPageKey, kPageBytes);
  const std::uint64_t identity =
      header.compute_identity(Probe(layout, ObjectKind::page, kPageKey).hash);
  header.check = ObjectHeader::compute_check(identity, target);
  header.value_checksum = ObjectHeader::compute_checksum(identity, 0, value);
  std::vector<std::byte> page(target - layout.get_segment_offset(layout.get_segment_id(target)) -
                              make_header(key, kImitationBytes).get_value_position());
  for (const Bytes part : {Bytes(std::as_bytes(std::span(&header, 1))), to_bytes(kPageKey.tenant),
                           to_bytes(kPageKey.name), Bytes(value)}) {
    std::ranges::copy(part, std::back_inserter(page));
  }
  page.resize(kImitationBytes);
  return page;
}

class Scenario {
 public:
  Scenario(World& world, const Case& test_case) : world_(world), case_(test_case) {}

  void run() {
    for (const NodeId id : {kWriterNode, kReaderNode}) rack_.start_node(id);
    world_.wait_until(
        [&] {
          return rack_.get_process(kWriterNode).node != nullptr &&
                 rack_.get_process(kReaderNode).node != nullptr &&
                 (!world_.devices || world_.devices->is_settled());
        },
        "scenario", [] { return "the rack does not start"; });
    rack_.run_on_node(kWriterNode, [&](Node& node) {
      Session session = node.open_session().value();
      for (const Key key : {Key{"owner", "first"}, kPageKey})
        require_condition(page_cache::insert_page(session, key, page_).has_value(), "no insert");
    });
    rack_.start_application_task(rack_.get_process(kReaderNode), "reader",
                                 [this](Node& node) { run_reader(node); });
    world_.wait_until([&] { return call_time_.has_value(); }, "scenario",
                      [] { return "the reader does not start"; });
    rack_.start_application_task(rack_.get_process(kWriterNode), "writer",
                                 [this](Node& node) { run_writer(node); });
    std::uint64_t step_count = 0;
    world_.policy.wait_for_step(
        [&](const Task& task, std::uint32_t, bool) {
          return &task == calling_task_ && step_count++ == case_.step_index;
        },
        300ms, case_.stop_duration);
    rack_.wait_for_application_tasks();
  }

 private:
  void require_condition(bool holds, const char* message) {
    if (!holds) world_.recorder.report_violation("scenario", message);
  }
  void sleep_until(Duration time) {
    world_.scheduler.sleep_for(time - world_.scheduler.get_time());
  }

  bool read_page(Session& session, const PageLocation& location, Key key = kPageKey) {
    std::vector<std::byte> output(kPageBytes);
    page_cache::LocatedRead read{key, location, kPageBytes, 0, output};
    const Status status = page_cache::read_located_pages(session, {&read, 1});
    require_condition(status || has_error(status, ErrorCode::fenced), "a read has failed");
    if (output != (read.is_hit ? page_ : std::vector<std::byte>(kPageBytes)))
      world_.recorder.report_violation("tenant_isolation", "a read has returned an imitation");
    return read.is_hit;
  }

  PageLocation locate_page(Session& session) {
    PageLocation location;
    const Status status = page_cache::locate_pages(session, {&kPageKey, 1}, {&location, 1});
    require_condition(status || has_error(status, ErrorCode::fenced), "no location");
    return location;
  }

  void run_reader(Node& node) {
    Session session = node.open_session().value();
    PageLocation location = locate_page(session);
    require_condition(read_page(session, location), "a read of the live page has missed");
    require_condition(!read_page(session, location, {"other", kPageKey.name}),
                      "another tenant has read the page");
    target_ = Slot(location.slot_word).get_offset();
    call_time_ = world_.scheduler.get_time() + 200ms;
    sleep_until(*call_time_);
    calling_task_ = &world_.scheduler.get_current_task();
    if (case_.stops_in_read) {
      read_page(session, location);
    } else {
      location = locate_page(session);
    }
    calling_task_ = nullptr;
    sleep_until(*call_time_ + case_.stop_duration + 300ms);
    require_condition(!read_page(session, location), "a read has found the evicted page");
  }

  void run_writer(Node& node) {
    Session session = node.open_session().value();
    sleep_until(*call_time_ - case_.call_delay);
    {
      Session blocking_session = node.open_session().value();
      const ReadSection section = blocking_session.begin_read();
      require_condition(page_cache::evict_all_pages(session).has_value(), "no eviction");
      world_.scheduler.sleep_for(kMinGracePeriod);
    }
    const PoolOffset permission_offset =
        world_.layout.geometry.get_permission_offset(world_.layout.get_segment_id(target_));
    while (world_.pool.get_device().get_word(permission_offset).load() != 0)
      world_.scheduler.sleep_for(1ms);
    for (int index = 0; index < 4 * kSegmentCount; ++index) {
      const std::string name = std::to_string(index);
      const Key key{"other", name};
      const Result<bool> result =
          page_cache::insert_page(session, key, forge_page(world_.layout, key, target_));
      require_condition(result.has_value(), "no insert of an imitation");
      if (world_.pool.get_device().get_word(permission_offset).load() != 0) return;
    }
  }

  World& world_;
  const Case case_;
  Rack rack_{world_, [](Rack&, NodeProcess&) {}};
  const std::vector<std::byte> page_ = std::vector(kPageBytes, std::byte{'p'});
  PoolOffset target_{};
  std::optional<Duration> call_time_;
  // Set during the call that is stopped.
  const Task* calling_task_ = nullptr;
};

// `mutant` may be null.
std::vector<FailedCase> list_failures(const char* mutant, std::uint32_t device_count = 1) {
  const std::vector<Case> cases = list_cases();
  const auto run_case = [&](std::uint64_t index) {
    if (mutant != nullptr) set_mutant_enabled(mutant, true);
    const Configuration configuration{
        .seed = index,
        .pool = {.pool_bytes = kSegmentCount * kSegmentBytes * (device_count == 1 ? 1 : 8),
                 .node_count = 2,
                 .application_count = 0,
                 .index_capacity = 256,
                 .lock_capacity = 8,
                 .segment_bytes = kSegmentBytes,
                 .renew_deadline = 1s,
                 .lease_duration = 2s,
                 .tick_interval = 10ms},
        .tuning = {.page_bytes = 1024},
        .cache_bytes = 4096,
        .links = {.is_remote = true},
        // Only a non-zero period lets the scenario stop a task.
        .schedule = {.round_trip = 100us, .preemption_period = 1'000'000, .max_preemption = 1ms},
        .device_count = device_count};
    const auto run_scenario = [&](World& world) { Scenario(world, cases[index]).run(); };
    return run_script(configuration, nullptr, run_scenario).violation;
  };
  return run_campaign({.case_count = cases.size()}, run_case).failures;
}

TEST(PageLocation, NoReadReturnsAnImitation) {
  for (const std::uint32_t device_count : {1, 4}) {
    for (const FailedCase& failure : list_failures(nullptr, device_count)) {
      ADD_FAILURE() << device_count << " devices, case " << failure.case_index << ": "
                    << failure.violation.message;
    }
  }
}

TEST(PageLocation, EachMutantReturnsAnImitation) {
  for (const char* mutant :
       {"read_location_of_any_generation", "read_location_in_retired_segment",
        "read_location_outside_section", "locate_generation_outside_section"}) {
    const std::vector<FailedCase> failures = list_failures(mutant);
    EXPECT_FALSE(failures.empty()) << mutant;
    for (const FailedCase& failure : failures)
      EXPECT_EQ(failure.violation.checker, "tenant_isolation") << mutant;
  }
}

}  // namespace
}  // namespace rackpool::simulation
