#include "simulator/rack/world.h"

#include "core/locks/grant_canary.h"
#include "core/membership/replicated_counter.h"
#include "core/node/access.h"
#include "core/pool/creation/shard_plan.h"
#include "simulator/engine/hooks.h"
#include "simulator/engine/simulated_runtime.h"

namespace rackpool::simulation {
namespace {

Layout plan_layout(const Configuration& configuration, Random& random) {
  const std::uint64_t pool_id = random.draw_bits() | 1;
  PoolOptions options = configuration.pool;
  const std::uint64_t segment_count = options.pool_bytes / options.segment_bytes;
  if (configuration.has_resize()) {
    options.pool_bytes = configuration.initial_segment_count * options.segment_bytes;
    options.node_count = configuration.initial_node_count;
  }
  // The checkers cover the final size. Nodes rely on the size words.
  return plan_pool(options, pool_id, random.draw_bits(), configuration.format)
      .map([&](const Geometry& geometry) { return geometry.with_segment_count(segment_count); })
      .and_then(Layout::parse)
      .value();
}

// The promised 100 ms are of running, so the preemptions of the node are added.
Duration get_sealing_deadline(const Configuration& configuration) {
  return std::chrono::milliseconds(100) + (configuration.has_deadlines()
                                               ? 2 * configuration.schedule.preemption_budget
                                               : Duration{});
}

}  // namespace

World::World(const Configuration& configuration, std::ostream* trace_stream)
    : configuration(configuration),
      random(~configuration.seed),
      recorder(scheduler, trace_stream),
      policy(scheduler, recorder, configuration.schedule, random.draw_bits()),
      layout(plan_layout(configuration, random)),
      pool(scheduler, recorder, layout.geometry, random.draw_bits(), configuration.links),
      fences(scheduler, pool, recorder),
      values(scheduler, pool, recorder, fences),
      locks(recorder, fences),
      pages(recorder, fences, values),
      deadlines(scheduler, pool, recorder, fences, configuration.pool.lease_duration,
                get_sealing_deadline(configuration), configuration.has_deadlines()),
      blocks(scheduler, pool, recorder, layout, fences, values, deadlines) {
  set_mutant_enabled("skip_checksums", !configuration.has_checksums);
  set_mutant_enabled("insert_beside_tentative_insert", !configuration.yields_to_tentative_inserts);
  for (std::size_t index = 0; index < kRarePathNames.size(); ++index)
    set_mutant_enabled(kRarePathNames[index], (configuration.rare_path_mask >> index & 1) != 0);
  set_event_handler([this](std::string_view name, const EventArguments& arguments) {
    RACKPOOL_TRACE(recorder, name, "(", format_hex(arguments[0]), ", ", arguments[1], ")");
    if (name.starts_with("shard_")) return devices->get_checker().handle_event(name, arguments);
    blocks.handle_event(name, arguments);
    if (name == "segment_freed") pins.check_bytes();
    if (name == "load_taken_over") pages.allow_concurrent_loads();
  });

  const Device& device = pool.get_device();
  for (const WordFill& fill : layout.list_initial_fills()) {
    for (std::uint64_t position = 0; position < fill.bytes; position += kWordBytes)
      device.get_word(fill.offset + position).store(fill.get_word(fill.offset + position));
  }
  if (configuration.has_resize()) {
    device.get_word(get_size_word_offset(layout.geometry, SizeWord::segment_count))
        .store(encode_size_word(SizeWord::segment_count, configuration.initial_segment_count));
  }
  for (std::uint64_t bucket = 0; bucket < layout.locks.bucket_count; ++bucket) {
    device.get_word(get_last_word_of_line(layout.lock_grants + bucket * kLineBytes))
        .store(kValidCanary);
  }
  // As in a new pool, no token counter is zero.
  for (std::uint64_t stripe = 0; stripe < kTokenStripeCount; ++stripe)
    add_to_counter(layout.lock_tokens + stripe * kLineBytes, 2);
  // The state of a pool that has been in use for a long time.
  add_to_counter(layout.epoch, configuration.initial_epoch);
  add_to_counter(layout.safe_epoch, configuration.initial_epoch);
  for (std::uint32_t id = 0;
       id < layout.geometry.port_count && configuration.initial_attach_count != 0; ++id) {
    const Incarnation incarnation{configuration.initial_attach_count * kMaxNodeCount + id};
    device.get_word(Geometry::get_port_offset(NodeId{id}))
        .store(PortWord{incarnation, PortState::revoked}.encode());
  }
  // Only a node advances the epoch, so a pool with no used port would have lost its port words.
  if (configuration.initial_epoch != 0 && configuration.initial_attach_count == 0) {
    device.get_word(Geometry::get_port_offset(NodeId{0}))
        .store(PortWord{Incarnation{kMaxNodeCount}, PortState::revoked}.encode());
  }
  if (configuration.device_count == 1) return;
  ShardMap map = plan_shards(layout, configuration.device_count);
  if (!configuration.has_single_copies) map.marks = {};
  devices = std::make_unique<ShardedPool>(scheduler, pool, recorder, std::move(map),
                                          configuration.devices, random.draw_bits());
}

World::~World() { set_event_handler(nullptr); }

bool World::has_urgent_publish(const Call& call) {
  return std::ranges::any_of(atomic_publishes, [&](const AtomicPublish& publish) {
    return std::min(publish.returned, fences.get_revocation_time(publish.incarnation)) >
               call.invoked &&
           publish.end_time.value_or(publish.runtime->get_time()) - publish.start_time >
               configuration.pool.lease_duration * 3 / 4;
  });
}

std::vector<PoolOffset> World::list_index_slots() const {
  const IndexLevels& levels = get_levels();
  std::vector<PoolOffset> slots;
  slots.reserve(levels.get_total_bucket_count() * kWordsPerLine);
  for (std::uint64_t index = 0; index < levels.get_total_bucket_count() * kWordsPerLine; ++index)
    slots.push_back(levels.get_extent(index / kWordsPerLine).offset +
                    index % kWordsPerLine * kWordBytes);
  return slots;
}

void World::check_consistency() {
  SimulatedRuntime runtime(scheduler, *scheduler.get_current_task().process, random.draw_bits());
  const Result<CheckReport> report =
      detail::Access::open_inspector(pool.open_fabric(), runtime).and_then([](Inspector inspector) {
        return inspector.check();
      });
  if (!report) recorder.report_violation("error_codes", "check: ", report.error().describe());
  RACKPOOL_COUNT_CASE("consistency.check");
  if (report->problem_count != 0 && !configuration.has_damage())
    recorder.report_violation("consistency", report->problems.front());
}

void World::wait_until(const std::function<bool()>& condition, const char* checker,
                       const std::function<std::string()>& description) {
  const Duration deadline = scheduler.get_time() + get_timeout();
  while (!condition()) {
    if (scheduler.get_time() > deadline) recorder.report_violation(checker, description());
    scheduler.sleep_for(configuration.pool.tick_interval);
  }
}

std::uint32_t World::get_stored_size(SizeWord kind) const {
  const PoolOffset offset = get_size_word_offset(layout.geometry, kind);
  return decode_size_word(kind, pool.get_device().get_word(offset).load()).value();
}

void World::add_to_counter(PoolOffset offset, std::uint64_t addend) {
  // The encoding is linear.
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    pool.get_device().get_word(ReplicatedCounter(layout, offset).get_offset(replica)) +=
        ReplicatedCounter::encode(replica, addend);
  }
}

}  // namespace rackpool::simulation
