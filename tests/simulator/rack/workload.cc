#include "simulator/rack/workload.h"

#include <set>

#include "core/index/slot.h"

namespace rackpool::simulation {
namespace {

class Workload {
 public:
  Workload(World& world, Node& node)
      : world_(world),
        pool_(world.configuration.pool),
        options_(world.configuration.workload),
        random_(world.random.draw_bits()),
        client_(world, node) {}

  void wait_for_burst() {
    const Duration period = options_.burst_period;
    const Duration jitter = random_.draw_duration(4 * world_.configuration.schedule.round_trip);
    world_.scheduler.sleep_for(options_.are_bursts_aligned
                                   ? period - world_.scheduler.get_time() % period + jitter
                                   : random_.draw_duration(2 * period));
    burst_hash_ = mix_bits(world_.scheduler.get_time() / period);
  }

  void run_burst() {
    for (std::uint32_t index = 0; index < options_.burst_size; ++index) {
      if (!client_.ensure_session(pool_.renew_deadline / 4)) return;
      if (world_.configuration.format.has_pins && random_.draw_percent(30)) {
        client_.change_pins(draw_index(options_.page_source_count));
      } else {
        run_operation(options_.operations.draw_kind(random_));
      }
    }
  }

 private:
  std::uint32_t draw_index(std::uint32_t count) {
    if (!options_.are_bursts_aligned || random_.draw_percent(40)) return random_.draw_below(count);
    // The linearizability search is exponential in the number of concurrent writers of one key.
    return (burst_hash_ + random_.draw_below(pool_.node_count / 24 + 1)) % count;
  }
  KeyIndex draw_key() { return draw_index(options_.key_count); }
  std::vector<KeyIndex> draw_keys(std::size_t max_count) {
    std::vector<KeyIndex> keys(random_.draw_between(1, max_count));
    for (KeyIndex& key : keys) key = draw_key();
    return keys;
  }
  std::size_t draw_size() {
    const std::size_t maximum = options_.max_value_bytes;
    if (options_.has_uniform_sizes) return maximum - random_.draw_below(8);
    return random_.draw_logarithmic(1, maximum + 1) - 1;
  }
  Duration draw_duration(Duration maximum) {
    return random_.draw_logarithmic(world_.configuration.schedule.round_trip, maximum);
  }

  void run_lock_operation() {
    const std::uint32_t lock_index = draw_index(options_.lock_count);
    const Duration timeout =
        random_.draw_percent(40) ? Duration::zero() : draw_duration(pool_.renew_deadline);
    client_.run_under_lock(lock_index, timeout, [&] {
      if (random_.draw_percent(30)) run_operation(OperationKind::conditional_put);
      world_.scheduler.sleep_for(draw_duration(options_.max_lock_hold));
    });
  }

  void run_group_operation() {
    // The linearizability search is exponential in the number of concurrent writers of one key.
    if (random_.draw_below(3 + pool_.node_count / 4) == 0) {
      options_.has_token_group ? client_.move_token() : client_.publish_group();
    } else if (random_.draw_percent(25)) {
      client_.scan_values(/*is_amended=*/random_.draw_percent(75));
    } else {
      client_.read_group();
    }
  }

  void run_atomic_put() {
    std::vector<KeyIndex> keys;
    for (const KeyIndex key : draw_keys(4)) {
      if (std::ranges::count(keys, key) == 0) keys.push_back(key);
    }
    const bool is_conditional = random_.draw_percent(40);
    if (is_conditional) {
      for (const KeyIndex key : keys) client_.get_value(key);
    }
    client_.put_atomic(keys, draw_size(), is_conditional ? 70 : 0);
  }

  void run_operation(OperationKind kind) {
    const KeyIndex key = draw_key();
    switch (kind) {
      case OperationKind::get:
        client_.get_value(key);
        break;
      case OperationKind::get_batch:
        client_.get_batch(draw_keys(random_.draw_percent(10) ? 40 : 5));
        break;
      case OperationKind::read_views: {
        const Duration hold_duration =
            draw_duration(pool_.renew_deadline / (world_.configuration.has_deadlines() ? 4 : 2));
        const ReadSection section = client_.get_session().begin_read();
        client_.read_views(draw_keys(3), hold_duration);
        // Neither a full pool nor a held lock may make a call wait inside a section.
        if (random_.draw_percent(20))
          client_.put_value(key, draw_size(), {}, /*may_time_out=*/true);
        if (random_.draw_percent(5)) client_.run_under_lock(0, Duration::max(), [] {});
        break;
      }
      case OperationKind::put:
        client_.put_value(key, draw_size());
        break;
      case OperationKind::conditional_put:
        client_.put_conditionally(key, draw_size());
        break;
      case OperationKind::publish_draft:
        client_.publish_draft(key, draw_size());
        break;
      case OperationKind::erase:
        client_.erase_value(key);
        break;
      case OperationKind::lock:
        run_lock_operation();
        break;
      case OperationKind::read_pages:
        client_.read_pages(draw_index(options_.page_source_count), true);
        break;
      case OperationKind::stream_pages:
        client_.stream_pages(draw_index(options_.page_source_count));
        break;
      case OperationKind::change_pages:
        client_.change_pages(draw_index(options_.page_source_count));
        break;
      case OperationKind::check_pool:
        world_.check_consistency();
        break;
      case OperationKind::put_batch: {
        const std::size_t size = draw_size();
        client_.put_batch(draw_keys(3), size);
        break;
      }
      case OperationKind::put_atomic:
        run_atomic_put();
        break;
      case OperationKind::atomic_group:
        run_group_operation();
        break;
      case OperationKind::reopen_session:
      case OperationKind::count:
        client_.close_session();
        break;
    }
  }

  World& world_;
  const PoolOptions& pool_;
  const WorkloadOptions& options_;
  Random random_;
  Client client_;
  std::uint64_t burst_hash_ = 0;
};

}  // namespace

void create_keys(World& world) {
  const WorkloadOptions& options = world.configuration.workload;
  // The three keys of a group differ only in their tenant, or in where the tenant ends.
  std::string name;
  std::set<std::uint32_t> tags;
  for (std::uint32_t index = 0; index < options.key_count + kGroupKeyCount; ++index) {
    if (index % 3 == 0) {
      name =
          std::string(world.random.draw_below(options.max_name_bytes), 'k') + std::to_string(index);
    }
    const char* tenant = std::array{"a", "b", "ab"}[index % 3];
    std::string full_name = index % 3 == 2 ? name : "b" + name;
    // An object whose key is unreadable stands for every key with its fingerprint, as
    // docs/promises.md says. The model has one key per object, so runs with damage avoid that.
    while (world.configuration.has_damage() &&
           !tags.insert(Probe(world.layout, ObjectKind::value, {tenant, full_name}).tag).second) {
      full_name += "+";
    }
    world.values.add_key(tenant, full_name);
  }
  for (std::uint32_t index = 0; index < options.page_source_count; ++index) {
    const std::array<std::string, 3> tenants{"", "a", "b"};
    const std::size_t size =
        world.random.draw_logarithmic(64, 12 * world.configuration.tuning.page_bytes);
    world.pages.add_source(tenants[index % 3], "source-" + std::to_string(index / 3), size);
  }
}

// Nodes often request it at the same time, and shortly before the aligned bursts of clients.
void run_growth(World& world, Node& node, const std::function<bool()>& should_stop) {
  const Configuration& configuration = world.configuration;
  Random random(world.random.draw_bits());
  Client client(world, node);
  const Duration period = configuration.duration / 5;
  const auto wait_for_turn = [&] {
    const Duration end = (world.scheduler.get_time() / period + 1) * period +
                         random.draw_duration(random.draw_percent(50) ? period / 100 : period);
    while (world.scheduler.get_time() < end && !should_stop()) {
      world.scheduler.sleep_for(
          std::min(end - world.scheduler.get_time(), configuration.pool.tick_interval));
    }
  };
  for (wait_for_turn(); !should_stop(); wait_for_turn()) {
    const std::uint64_t capacity = world.get_levels().get_capacity();
    const std::uint64_t addend =
        random.draw_from<std::uint64_t>({0, 1, capacity, 3 * capacity, 4 * capacity, 300});
    if (client.ensure_session(period)) client.grow_index(capacity + addend);
  }
}

void run_workload(World& world, Node& node, const std::function<bool()>& should_stop) {
  Workload workload(world, node);
  for (workload.wait_for_burst(); !should_stop(); workload.wait_for_burst()) workload.run_burst();
}

}  // namespace rackpool::simulation
