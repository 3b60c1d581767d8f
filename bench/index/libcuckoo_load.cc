// A peer: libcuckoo on coherent memory. The table is sized in advance and holds keys and values
// inline, and an update overwrites the value in place. It has no batch call, so a batch is a loop.
#include <libcuckoo/cuckoohash_map.hh>

#include "workload.h"

namespace rackpool::bench {
namespace {

template <typename Name, typename Value>
class Client {
 public:
  using Table = libcuckoo::cuckoohash_map<Name, Value, NameHash>;

  explicit Client(Table& table) : table_(table) {}

  std::size_t look_up_keys(std::span<const Name> names, Value* values) {
    std::size_t found_count = 0;
    for (const Name& name : names) found_count += table_.find(name, *values++) ? 1 : 0;
    return found_count;
  }

  bool put_values(std::span<const Name> names, const Value* values) {
    for (const Name& name : names) table_.insert_or_assign(name, *values++);
    return true;
  }

  static bool lock_and_unlock(const Name&) { return false; }
  static void set_active(bool) {}

 private:
  Table& table_;
};

}  // namespace

nlohmann::json run_system(const Scenario& scenario, std::span<PhaseState> states) {
  select_sizes(scenario, [&]<typename Name, typename Value>() {
    typename Client<Name, Value>::Table table(scenario.key_count);
    run_peer_threads<Client, Name, Value>(table, scenario, states);
  });
  return nlohmann::json::object();
}

}  // namespace rackpool::bench
