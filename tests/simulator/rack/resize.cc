#include "simulator/rack/resize.h"

#include <bit>

#include "core/node/pool_resize.h"

namespace rackpool::simulation {

void start_storage_growth(World& world) {
  world.scheduler.start_task(world.scheduler.create_process("storage"), "grower", [&world] {
    const auto get_word = [&](SizeWord kind) {
      return world.pool.get_device().get_word(get_size_word_offset(world.layout.geometry, kind));
    };
    while (true) {
      world.scheduler.sleep_for(world.random.draw_duration(world.configuration.pool.tick_interval));
      const auto request = std::bit_cast<GrowthRequest>(
          decode_size_word(SizeWord::request, get_word(SizeWord::request).load()).value_or(0));
      if (request.segment_count > world.get_stored_size(SizeWord::segment_count)) {
        RACKPOOL_COUNT_CASE("growth.segments");
        get_word(SizeWord::segment_count)
            .store(encode_size_word(SizeWord::segment_count, request.segment_count));
      }
    }
  });
}

bool has_final_size(const World& world) {
  return !world.configuration.has_resize() ||
         (world.get_stored_size(SizeWord::segment_count) == world.layout.get_segment_count() &&
          world.get_stored_size(SizeWord::node_count) == world.configuration.pool.node_count);
}

void start_resize_command(World& world, Rack& rack, NodeProcess& process) {
  rack.start_application_task(process, "resize", [&world, &process](Node& node) {
    const Configuration& configuration = world.configuration;
    const std::uint64_t segment_bytes = configuration.pool.segment_bytes;
    const std::uint64_t final_segment_count = configuration.pool.pool_bytes / segment_bytes;
    while (!process.is_leaving) {
      const Duration remaining = configuration.duration - world.scheduler.get_time();
      world.scheduler.sleep_for(world.random.draw_duration(std::clamp<Duration>(
          remaining / 2, configuration.pool.tick_interval, configuration.pool.lease_duration)));
      const bool grows_nodes = world.random.draw_percent(50);
      const std::uint64_t segment_count = world.get_stored_size(SizeWord::segment_count);
      const std::uint64_t node_count = world.get_stored_size(SizeWord::node_count);
      if (has_final_size(world)) return;
      const std::uint64_t count =
          grows_nodes ? world.random.draw_between(node_count, configuration.pool.node_count)
                      : world.random.draw_between(segment_count, final_segment_count);
      const Status status = node.open_session({}).and_then([&](Session session) {
        return grows_nodes ? grow_node_count(session, count)
                           : grow_pool_bytes(session, count * segment_bytes);
      });
      // Another node may have grown the pool further meanwhile.
      if (has_error(status, ErrorCode::full) || has_error(status, ErrorCode::io_error))
        world.recorder.report_violation("error_codes", "resize: ", status.error().describe());
    }
  });
}

}  // namespace rackpool::simulation
