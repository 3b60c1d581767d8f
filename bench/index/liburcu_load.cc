// The peer: liburcu's cds_lfht on coherent memory, in its fastest configuration. It uses the QSBR
// flavour with inlined primitives, a table that is sized in advance, the value inside the node and
// one call_rcu thread per processor.
#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <urcu-qsbr.h>
// The flavour's header comes first.
#include <urcu/rculfhash.h>

#include <bit>

#include "base/hash.h"
#include "workload.h"

namespace rackpool::bench {
namespace {

struct Entry {
  cds_lfht_node node;
  std::uint64_t key_id;
  rcu_head reclamation;
  Value value;
};

Entry* get_entry(cds_lfht_node* node) { return reinterpret_cast<Entry*>(node); }

int match_key(cds_lfht_node* node, const void* key_id) {
  return get_entry(node)->key_id == *static_cast<const std::uint64_t*>(key_id) ? 1 : 0;
}

std::uint64_t hash_key(std::uint64_t key_id) { return XXH3_64bits(&key_id, sizeof key_id); }

class Client {
 public:
  explicit Client(cds_lfht* table) : table_(table) {}

  bool look_up_keys(std::span<const std::uint64_t> key_ids, Value* values) {
    for (const std::uint64_t& key_id : key_ids) {
      cds_lfht_iter iterator{};
      cds_lfht_lookup(table_, hash_key(key_id), match_key, &key_id, &iterator);
      // A lookup that races with a replacement always finds one of the two entries.
      if (iterator.node == nullptr) return false;
      *values++ = get_entry(iterator.node)->value;
    }
    return true;
  }

  bool put_value(std::uint64_t key_id, const Value& value) {
    auto* entry = new Entry{.key_id = key_id, .value = value};
    cds_lfht_node* replaced =
        cds_lfht_add_replace(table_, hash_key(key_id), match_key, &key_id, &entry->node);
    if (replaced != nullptr) {
      call_rcu(&get_entry(replaced)->reclamation,
               [](rcu_head* head) { delete caa_container_of(head, Entry, reclamation); });
    }
    return true;
  }

  static bool lock_and_unlock(std::uint64_t) { return false; }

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
  cds_lfht* table_;
  bool is_active_ = false;
};

}  // namespace

nlohmann::json run_liburcu(const Scenario& scenario, std::span<PhaseState> states) {
  const std::uint64_t bucket_count = std::bit_ceil(scenario.key_count);
  cds_lfht* table = cds_lfht_new(bucket_count, bucket_count, bucket_count, 0, nullptr);
  create_all_cpu_call_rcu_data(0);
  std::vector<std::jthread> threads;
  for (std::uint32_t node_index = 0; node_index < scenario.node_count; ++node_index) {
    for (std::uint32_t thread_index = 0; thread_index < scenario.thread_count; ++thread_index) {
      threads.emplace_back([&, node_index, thread_index] {
        Client client(table);
        run_thread(client, scenario, states, node_index, thread_index);
      });
    }
  }
  return nlohmann::json::object();
}

}  // namespace rackpool::bench
