#include "simulator/rack/healthy_phase.h"

#include <map>

#include "core/heap/segment_state.h"
#include "core/index/key_buckets.h"
#include "core/index/object_format.h"
#include "core/layout/cleaning_reserve.h"
#include "core/layout/tenant_format.h"
#include "core/page_cache/page_pins.h"
#include "core/quota/tenant_usage.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {
namespace {

class HealthyPhase {
 public:
  HealthyPhase(World& world, Rack& rack)
      : world_(world), rack_(rack), geometry_(world.pool.get_geometry()) {}

  void run() {
    wait_for_renewals();
    wait_for_levels();
    if (world_.configuration.format.has_pins) release_all_pins();
    if (world_.random.draw_percent(20)) stall_machine();
    for (std::uint32_t id = 0; id < rack_.get_node_count(); ++id) {
      run_client(NodeId{id}, [&](Client& client) { read_everything(client, id); });
    }
    world_.values.check_linearizability();
    wait_for_segments("sealing", "is idle but writable",
                      [](const Permission& permission) { return !permission.is_writable; });
    world_.check_consistency();
    // A value whose header is damaged counts until a node notices that.
    if (!world_.configuration.has_damage()) wait_for_exact_counts();
    run_client(draw_node(), [&](Client& client) { put_into_garbage(client); });

    run_client(draw_node(), [&](Client& client) { erase_everything(client); });
    wait_for_empty_pool();
    read_cold_source();
    if (world_.random.draw_percent(10)) take_over_stalled_load();
    for (std::uint32_t id = 0; id < std::min(rack_.get_node_count(), 5U); ++id) {
      run_client(NodeId{id}, [&](Client& client) {
        require_condition(client.put_value(0, 16) && client.get_value(0) && client.erase_value(0),
                          "write");
      });
    }
    run_client(draw_node(), [&](Client& client) { erase_everything(client); });
    wait_for_empty_pool();
    const KeyIndex first_key = world_.values.get_key_count();
    run_client(draw_node(), [&](Client& client) {
      allocate_everything(client.get_session());
      fill_pool(client);
    });
    const std::uint32_t reader_count = rack_.get_node_count() / 16 + 1;
    std::vector<const Task*> readers;
    readers.reserve(reader_count);
    for (std::uint32_t reader = 0; reader < reader_count; ++reader) {
      readers.push_back(&start_client(draw_node(), [&, reader](Client& client) {
        for (KeyIndex key = first_key + reader; key < world_.values.get_key_count();
             key += reader_count)
          require_condition(client.get_value(key), "read from a full pool");
      }));
    }
    for (const Task* reader : readers) world_.scheduler.join_task(*reader);
    world_.values.check_linearizability();
  }

 private:
  NodeId draw_node() { return NodeId(world_.random.draw_below(rack_.get_node_count())); }
  [[nodiscard]] std::uint64_t load_word(PoolOffset offset) const {
    return world_.pool.get_device().get_word(offset);
  }

  void release_all_pins() {
    world_.pins.check_bytes();
    world_.pins.mappings.clear();
    for (std::uint32_t id = 0; id < rack_.get_node_count(); ++id) {
      run_client(NodeId{id}, [&](Client& client) {
        require_condition(page_cache::release_pins(client.get_session(), std::nullopt).has_value(),
                          "release its pins");
      });
    }
  }

  void require_condition(bool has_succeeded, const char* operation) {
    if (has_succeeded) return;
    world_.recorder.report_violation("liveness", "a healthy node failed to ", operation);
  }

  void run_client(NodeId id, const std::function<void(Client&)>& body) {
    world_.scheduler.join_task(start_client(id, body));
  }

  const Task& start_client(NodeId id, const std::function<void(Client&)>& body) {
    return rack_.start_application_task(
        rack_.get_process(id), "operator", [this, body](Node& node) {
          Client client(world_, node);
          require_condition(client.ensure_session(world_.configuration.pool.lease_duration),
                            "open a session");
          body(client);
        });
  }

  // A fence that was justified before the faults ended may still be carried out. None is pending
  // once the grace period has passed several times with every node attached.
  void wait_for_renewals() {
    std::vector<std::uint64_t> ports(rack_.get_node_count());
    std::uint64_t stable_epoch = 0;
    const auto is_stable = [&] {
      for (std::uint32_t id = 0; id < ports.size(); ++id) {
        const PortWord port = world_.pool.get_device().load_port(NodeId{id});
        if (std::exchange(ports[id], port.encode()) != port.encode() ||
            !world_.fences.is_attached(port.incarnation) ||
            rack_.get_process(NodeId{id}).node == nullptr) {
          stable_epoch = load_word(world_.layout.epoch);
        }
      }
      return load_word(world_.layout.safe_epoch) > stable_epoch + 2;
    };
    world_.wait_until(is_stable, "liveness", [] { return "the grace period does not advance"; });
  }

  // Only a `grow_index` that succeeds waits until every node inserts into the new level. Each agent
  // loads the level's state once in 8 epochs.
  void wait_for_levels() {
    world_.wait_until([this] { return !world_.get_levels().get_state().is_pending; }, "liveness",
                      [] { return "a level of the index stays pending"; });
    if (!world_.configuration.has_growth) return;
    const std::uint64_t adoption_epoch = load_word(world_.layout.epoch) + 8 + 1;
    world_.wait_until([&] { return load_word(world_.layout.safe_epoch) > adoption_epoch; },
                      "liveness", [] { return "the grace period does not advance"; });
  }

  // Nodes that share a machine stop and resume together. That is no fault of any of them, so the
  // deadline checker accepts no fence.
  void stall_machine() {
    RACKPOOL_COUNT_CASE("false_fence.machine_stall");
    const PoolOptions& pool = world_.configuration.pool;
    const std::uint32_t node_count = rack_.get_node_count();
    for (std::uint32_t id = 0; id < node_count; ++id)
      rack_.get_process(NodeId{id}).process.is_paused = true;
    const Duration duration = pool.renew_deadline * 5 / 4;
    world_.deadlines.begin_machine_stall(world_.scheduler.get_time() + duration +
                                         3 * pool.tick_interval);
    world_.scheduler.sleep_for(duration);
    for (std::uint32_t id = 0; id < node_count; ++id) {
      world_.scheduler.resume_process(rack_.get_process(NodeId{id}).process);
      world_.scheduler.sleep_for(world_.random.draw_duration(3 * pool.tick_interval / node_count));
    }
    wait_for_renewals();
  }

  // In a large rack, the nodes partition the keys and locks.
  void read_everything(Client& client, std::uint32_t id) {
    const WorkloadOptions& workload = world_.configuration.workload;
    const std::uint32_t stride = (rack_.get_node_count() + 1) / 2;
    for (KeyIndex key = id % stride; key < workload.key_count; key += stride) client.get_value(key);
    client.read_group();
    for (std::uint32_t lock = id; lock < workload.lock_count; lock += rack_.get_node_count()) {
      require_condition(client.run_under_lock(lock, Duration::zero(), [] {}),
                        "acquire a free lock");
    }
    require_condition(client.read_pages(id % workload.page_source_count, false), "read a page");
  }

  void erase_everything(Client& client) {
    for (KeyIndex key = 0; key < world_.values.get_key_count(); ++key) client.erase_value(key);
    if (world_.configuration.has_damage())
      require_condition(client.repair_index(), "repair the index");
    require_condition(page_cache::evict_all_pages(client.get_session()).has_value(),
                      "evict the pages");
  }

  // Every node reads the same new source at once.
  void read_cold_source() {
    const std::uint32_t index = world_.configuration.workload.page_source_count;
    world_.pages.add_source("", "cold", world_.configuration.tuning.page_bytes);
    for (std::uint32_t id = 0; id < rack_.get_node_count(); ++id) {
      start_client(NodeId{id}, [this, index](Client& client) {
        require_condition(client.read_pages(index, false), "read a page");
      });
    }
    rack_.wait_for_application_tasks();
    const std::uint64_t load_count = world_.pages.get_source(index).load_count;
    if (load_count == 1) return;
    world_.recorder.report_violation("single_flight", "a healthy rack loaded one page ", load_count,
                                     " times");
  }

  // A waiter gets a load lock once its holder stops reporting progress, and not before.
  void take_over_stalled_load() {
    const Key key{"a", "stalled"};
    const Duration tick = world_.configuration.pool.tick_interval;
    run_client(draw_node(), [&](Client& holder) {
      auto lock = page_cache::acquire_load_lock(holder.get_session(), key, {});
      require_condition(lock && *lock, "acquire a free load lock");
      const Task& waiter_task = start_client(draw_node(), [&](Client& waiter) {
        const LoadLockOptions options{.timeout = 16 * tick, .stall_timeout = 3 * tick};
        require_condition(
            page_cache::acquire_load_lock(waiter.get_session(), key, options).has_value(),
            "take over a stalled load");
      });
      for (int count = 0; count < 6; ++count) {
        world_.scheduler.sleep_for(tick);
        (*lock)->report_progress();
      }
      if (waiter_task.is_finished) {
        world_.recorder.report_violation("single_flight",
                                         "a load that made progress was taken over");
      }
      world_.scheduler.join_task(waiter_task);
    });
  }

  void wait_for_segments(const char* checker, const char* message,
                         const std::function<bool(const Permission&)>& is_expected) {
    std::uint32_t segment = 0;
    const auto are_all_expected = [&] {
      for (segment = 0; segment < geometry_.segment_count; ++segment) {
        const PoolOffset word = geometry_.get_permission_offset(SegmentId{segment});
        const Permission permission = Permission::decode(load_word(word));
        if (world_.get_levels().has_segment(SegmentId{segment})
                ? permission != make_index_permission(geometry_)
                : !is_expected(permission))
          return false;
      }
      return true;
    };
    world_.wait_until(are_all_expected, checker,
                      [&] { return concatenate("segment ", segment, " ", message); });
  }

  void wait_for_empty_pool() {
    wait_for_segments("leak", "is not free although the pool is empty",
                      [](const Permission& permission) { return permission == Permission{}; });
    const Layout& layout = world_.layout;
    std::vector<BucketArray> tables{layout.locks, layout.load_locks};
    for (std::uint64_t bucket = 0; bucket < world_.get_levels().get_total_bucket_count();)
      bucket += tables.emplace_back(layout.levels->get_extent(bucket)).bucket_count;
    for (const BucketArray& table : tables) {
      for (PoolOffset slot = table.offset; slot < table.get_end_offset();
           slot = slot + kWordBytes) {
        const auto is_free = [&] { return load_word(slot) == table.get_empty_word(slot); };
        if (is_free()) continue;
        const Incarnation holder{load_word(slot) & kIncarnationMask};
        if (table.offset < layout.index.offset && world_.fences.is_revoked(holder)) {
          run_client(draw_node(),
                     [&](Client& client) { acquire_all_locks(client.get_session(), table); });
        }
        world_.wait_until(is_free, "leak", [&] {
          return concatenate("the slot at ", format_hex(to_integer(slot)), " still holds ",
                             format_hex(load_word(slot)));
        });
      }
    }
    for (std::uint64_t index = 1; index < layout.get_transaction_count(); ++index) {
      world_.wait_until(
          [&] { return load_word(layout.transactions + index * kTransactionBytes) >> 61 == 0; },
          "leak", [&] { return concatenate("transaction descriptor ", index, " is not free"); });
    }
    RACKPOOL_COUNT_CASE("leak.empty_pool");
    wait_for_exact_counts();
  }

  // Returns the usage of each tenant that has values.
  [[nodiscard]] std::map<TenantId, TenantUsage> count_linked_values() const {
    const Layout& layout = world_.layout;
    std::map<TenantId, TenantUsage> usages;
    for (const PoolOffset offset : world_.list_index_slots()) {
      const Slot slot(load_word(offset));
      if (!holds_value(layout, slot)) continue;
      const std::byte* const object = world_.pool.get_device().get_address(slot.get_offset());
      const Key key = ObjectHeader::decode(object).get_key(object);
      usages[tenant_format::make_tenant_id(hash_tenant(layout, key.tenant))] +=
          TenantUsage::from_slot(layout, slot);
    }
    return usages;
  }

  // Returns the entries of the tenant table that are not zero.
  [[nodiscard]] std::map<TenantId, TenantUsage> read_tenant_table() const {
    const Layout& layout = world_.layout;
    std::map<TenantId, TenantUsage> usages;
    for (std::uint64_t index = 0; index < layout.tenant_bucket_count * kTenantsPerBucket; ++index) {
      PoolOffset offset = layout.tenants + index * kLineBytes;
      const auto tenant = tenant_format::decode_id(offset, load_word(offset));
      TenantUsage usage;
      bool is_intact = tenant.has_value();
      for (const auto field : TenantUsage::kFields) {
        offset = offset + kWordBytes;
        const auto count = tenant_format::decode_count(offset, load_word(offset));
        is_intact &= count.has_value();
        usage.*field = count.value_or(-1);
      }
      // No node uses such an entry: the next one that loads its bucket requests a recount.
      if (!is_intact && world_.configuration.has_damage()) continue;
      if (usage != TenantUsage{}) usages[tenant.value_or(TenantId::none)] += usage;
    }
    return usages;
  }

  void wait_for_exact_counts() {
    const auto format_usages = [](const std::map<TenantId, TenantUsage>& usages) {
      std::string text;
      for (const auto& [tenant, usage] : usages) {
        text += format_hex(to_integer(tenant));
        for (const auto field : TenantUsage::kFields) text += concatenate(" ", usage.*field);
        text += "; ";
      }
      return text;
    };
    world_.wait_until([&] { return read_tenant_table() == count_linked_values(); }, "quota",
                      [&] {
                        return concatenate("the tenant table has ",
                                           format_usages(read_tenant_table()), "but the index has ",
                                           format_usages(count_linked_values()));
                      });
    RACKPOOL_COUNT_CASE("quota.exact_counts");
  }

  // Only an acquirer erases the word of a revoked holder. This holds one lock for each word of
  // `table` at the same time, and then releases them.
  void acquire_all_locks(Session& session, const BucketArray& table) {
    RACKPOOL_COUNT_CASE("leak.full_lock_table");
    const std::uint64_t word_count = table.bucket_count * kWordsPerLine;
    std::vector<Lock> locks;
    std::vector<LoadLock> load_locks;
    for (std::uint64_t index = 0; locks.size() + load_locks.size() < word_count; ++index) {
      if (index == kMaxNameCount) {
        world_.recorder.report_violation("leak", "only ", locks.size() + load_locks.size(), " of ",
                                         word_count, " lock words can be acquired");
      }
      const std::string name = std::to_string(index);
      const Key key{"leak", name};
      if (table.offset == world_.layout.locks.offset) {
        if (auto lock = session.acquire_lock(key, Duration::zero()))
          locks.push_back(std::move(*lock));
      } else if (auto lock = page_cache::acquire_load_lock(session, key, {.timeout = {}})) {
        load_locks.push_back(std::move(**lock));
      }
    }
  }

  // Values may take every segment but the share that is reserved for pages.
  [[nodiscard]] std::uint64_t count_value_segments() const {
    return geometry_.segment_count - count_reserved_segments(geometry_.segment_count) -
           world_.get_levels().get_segment_count();
  }

  // Each draft has the size of a segment and a tenant of its own, so that no quota applies.
  void allocate_everything(Session& session) {
    std::vector<Draft> drafts;
    while (drafts.size() < count_value_segments()) {
      const std::string tenant = std::to_string(drafts.size());
      Result<Draft> draft = session.allocate({tenant, "k"}, get_segment_value_bytes());
      if (!draft) {
        world_.recorder.report_violation("leak", "an empty pool of ", geometry_.segment_count,
                                         " segments refused draft ", drafts.size(), ": ",
                                         draft.error().describe());
      }
      drafts.push_back(std::move(*draft));
    }
  }

  [[nodiscard]] std::size_t get_segment_value_bytes() const {
    return geometry_.get_segment_bytes() - 2 * kLineBytes;
  }

  // Returns a name for which the index has a free slot.
  [[nodiscard]] std::optional<std::string> find_insertable_name(const std::string& tenant) const {
    for (std::uint64_t index = 0; index < kMaxNameCount; ++index) {
      std::string name = std::to_string(index);
      KeyBuckets buckets(world_.layout, Probe(world_.layout, ObjectKind::value, {tenant, name}));
      for (std::size_t position = 0; position < buckets.get_words().size(); ++position) {
        if (Slot(load_word(buckets.get_slot_offset(position))).is_empty()) return name;
      }
    }
    return std::nullopt;
  }

  // No history of faults may leave a pool that refuses a put although it has a segment's worth of
  // garbage. Cleaning leaves up to two fillers in each segment.
  void put_into_garbage(Client& client) {
    std::uint64_t used_bytes = count_value_segments() * 2 * kSealBytes;
    for (const PoolOffset offset : world_.list_index_slots()) {
      const Slot slot(load_word(offset));
      if (slot.is_committed() && slot.get_kind() == ObjectKind::value)
        used_bytes += slot.get_block_bytes();
    }
    const std::optional<std::string> name = find_insertable_name("garbage");
    if (!name || used_bytes > (count_value_segments() - 1) * geometry_.get_segment_bytes()) return;
    RACKPOOL_COUNT_CASE("liveness.put_into_garbage");
    require_condition(client.put_value(world_.values.add_key("garbage", *name), 16),
                      "put a value into a pool with a segment of garbage");
  }

  // Saves one value in each segment that values may take, each for a tenant of its own.
  void fill_pool(Client& client) {
    for (std::uint64_t index = 0; index < count_value_segments(); ++index) {
      const std::string tenant = std::to_string(index);
      const std::optional<std::string> name = find_insertable_name(tenant);
      if (!name) return append_without_slots(client.get_session(), index);
      if (!client.put_value(world_.values.add_key(tenant, *name), get_segment_value_bytes())) {
        world_.recorder.report_violation("leak", "an empty pool of ", geometry_.segment_count,
                                         " segments refused value ", index);
      }
    }
    RACKPOOL_COUNT_CASE("leak.full_pool");
  }

  // For an index with fewer slots than the pool has segments. An atomic publish holds the blocks
  // of all its writes before it finds that their conditions fail.
  void append_without_slots(Session& session, std::uint64_t saved_count) {
    const std::vector<std::byte> value(get_segment_value_bytes());
    std::vector<std::string> tenants(
        std::min<std::uint64_t>(count_value_segments() - saved_count, kMaxAtomicWriteCount));
    std::vector<Write> writes;
    for (std::string& tenant : tenants) {
      tenant = std::to_string(saved_count + writes.size());
      writes.push_back({{tenant, "k"}, value, Version{1, 1}});
    }
    const Status status = session.put_atomic(writes);
    if (has_error(status, ErrorCode::conflict)) return;
    world_.recorder.report_violation(
        "leak", "a pool with ", saved_count, " values did not hold ", writes.size(),
        " more blocks: ", status ? "no conflict" : status.error().describe());
  }

  // How many names a search for a free slot tries.
  static constexpr std::uint64_t kMaxNameCount = 1000;

  World& world_;
  Rack& rack_;
  const Geometry& geometry_;
};

}  // namespace

void run_healthy_phase(World& world, Rack& rack) {
  RACKPOOL_TRACE(world.recorder, "the healthy phase begins");
  HealthyPhase(world, rack).run();
}

}  // namespace rackpool::simulation
