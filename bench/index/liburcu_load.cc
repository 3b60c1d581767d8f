// A peer: liburcu's cds_lfht on coherent memory, in its fastest configuration. It uses the QSBR
// flavour with inlined primitives, a table that is sized in advance, the value inside the node and
// one call_rcu thread per processor. It has no batch call, so a batch is a loop.
#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <urcu-qsbr.h>
// The flavour's header comes first.
#include <urcu/rculfhash.h>

#include <bit>

#include "workload.h"

namespace rackpool::bench {
namespace {

template <typename Name, typename Value>
class Client {
 public:
  explicit Client(cds_lfht* table) : table_(table) {}

  std::size_t look_up_keys(std::span<const Name> names, Value* values) {
    std::size_t found_count = 0;
    for (const Name& name : names) {
      cds_lfht_iter iterator{};
      // A lookup that races with a replacement always finds one of the two entries.
      cds_lfht_lookup(table_, NameHash()(name), match_name, &name, &iterator);
      if (iterator.node != nullptr) values[found_count++] = get_entry(iterator.node)->value;
    }
    return found_count;
  }

  bool put_values(std::span<const Name> names, const Value* values) {
    for (const Name& name : names) {
      auto* entry = new Entry{.name = name, .value = *values++};
      cds_lfht_node* replaced =
          cds_lfht_add_replace(table_, NameHash()(name), match_name, &name, &entry->node);
      if (replaced == nullptr) continue;
      call_rcu(&get_entry(replaced)->reclamation,
               [](rcu_head* head) { delete caa_container_of(head, Entry, reclamation); });
    }
    return true;
  }

  static bool lock_and_unlock(const Name&) { return false; }

  void set_active(bool is_active) {
    if (std::exchange(is_active_, is_active) == is_active) {
      if (is_active) rcu_quiescent_state();
    } else if (is_active) {
      rcu_register_thread();
    } else {
      rcu_unregister_thread();
    }
  }

 private:
  struct Entry {
    cds_lfht_node node;
    Name name;
    rcu_head reclamation;
    Value value;
  };

  static Entry* get_entry(cds_lfht_node* node) { return reinterpret_cast<Entry*>(node); }
  static int match_name(cds_lfht_node* node, const void* name) {
    return get_entry(node)->name == *static_cast<const Name*>(name) ? 1 : 0;
  }

  cds_lfht* table_;
  bool is_active_ = false;
};

}  // namespace

nlohmann::json run_system(const Scenario& scenario, std::span<PhaseState> states) {
  const std::uint64_t bucket_count = std::bit_ceil(scenario.key_count);
  cds_lfht* table = cds_lfht_new(bucket_count, bucket_count, bucket_count, 0, nullptr);
  create_all_cpu_call_rcu_data(0);
  select_sizes(scenario, [&]<typename Name, typename Value>() {
    run_peer_threads<Client, Name, Value>(table, scenario, states);
  });
  return nlohmann::json::object();
}

}  // namespace rackpool::bench
