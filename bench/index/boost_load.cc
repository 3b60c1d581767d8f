// A peer: Boost's concurrent_flat_map on coherent memory. The table is sized in advance and holds
// keys and values inline, a batch is one bulk visit, and an update overwrites the value in place.
#include <boost/version.hpp>

// Debian 12's own Boost lacks the container.
#if BOOST_VERSION >= 108400

#include <boost/unordered/concurrent_flat_map.hpp>

#include "workload.h"

namespace rackpool::bench {
namespace {

template <typename Name, typename Value>
class Client {
 public:
  using Table = boost::concurrent_flat_map<Name, Value, NameHash>;

  explicit Client(Table& table) : table_(table) {}

  std::size_t look_up_keys(std::span<const Name> names, Value* values) {
    const auto copy_value = [&values](const auto& entry) { *values++ = entry.second; };
    return names.size() == 1 ? table_.cvisit(names[0], copy_value)
                             : table_.cvisit(names.begin(), names.end(), copy_value);
  }

  // A batch only updates keys that exist.
  bool put_values(std::span<const Name> names, const Value* values) {
    if (names.size() == 1) {
      table_.insert_or_assign(names[0], values[0]);
      return true;
    }
    const auto assign_value = [&values](auto& entry) { entry.second = *values++; };
    return table_.visit(names.begin(), names.end(), assign_value) == names.size();
  }

  static bool lock_and_unlock(const Name&) { return false; }
  static void set_active(bool) {}

 private:
  Table& table_;
};

}  // namespace

nlohmann::json run_system(const Scenario& scenario, std::span<PhaseState> states) {
  select_sizes(scenario, [&]<typename Name, typename Value>() {
    typename Client<Name, Value>::Table table;
    table.reserve(scenario.key_count);
    run_peer_threads<Client, Name, Value>(table, scenario, states);
  });
  return nlohmann::json::object();
}

}  // namespace rackpool::bench

#endif
