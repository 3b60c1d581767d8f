// A validated workload file. docs/replay.md describes the format.
#pragma once

#include <istream>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::replay {

struct Layer {
  std::string id;
  std::uint64_t bytes = 0;
  std::uint64_t seed = 0;
};

struct LayerRead {
  std::uint32_t layer_index = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct Start {
  Duration time{};
  std::uint32_t node_index = 0;
  std::vector<LayerRead> reads;
};

struct IndexLoad {
  Duration time{};
  // At most the workload's duration.
  Duration end_time{};
  std::uint32_t first_node = 0;
  std::uint32_t last_node = 0;
  std::uint32_t tenant_index = 0;
  std::uint64_t key_count = 0;
  double zipf = 0;
  std::uint32_t min_value_bytes = 0;
  std::uint32_t max_value_bytes = 0;
  double lookups_per_s = 0;
  double updates_per_s = 0;
  double erases_per_s = 0;
  std::uint64_t seed = 0;

  [[nodiscard]] std::uint32_t get_node_count() const { return last_node - first_node + 1; }
  [[nodiscard]] bool includes_node(std::uint32_t node_index) const {
    return first_node <= node_index && node_index <= last_node;
  }
};

// The keys of one tenant, over all of its index loads.
struct Tenant {
  std::string name;
  std::uint64_t key_count = 0;
  // Ranks below this are inserted before the clock starts.
  std::uint64_t initial_key_count = 0;
  std::uint32_t max_value_bytes = 0;
};

enum class FaultKind { kill, restart, pause, resume, cut, heal, delay };

struct Fault {
  Duration time{};
  std::uint32_t node_index = 0;
  FaultKind kind = FaultKind::kill;
  Duration delay{};
  // How many starts precede this event in the file.
  std::size_t preceding_start_count = 0;
};

struct DeviceFault {
  Duration time{};
  std::uint32_t device_id = 0;
  // As in `rackpool fault`.
  std::string kind;
};

// Events are in time order, and none is later than `duration`.
struct Workload {
  std::uint32_t node_count = 0;
  std::uint64_t pool_bytes = 0;
  Duration duration{};
  std::vector<Layer> layers;
  std::vector<Tenant> tenants;
  std::vector<Start> starts;
  std::vector<IndexLoad> index_loads;
  std::vector<Fault> faults;
  std::vector<DeviceFault> device_faults;
  // One for each distinct field name that the parser ignored.
  std::vector<std::string> warnings;
};

// Fails with `invalid_argument` and a message that names the line and the field.
[[nodiscard]] Result<Workload> parse_workload(std::istream& input);

// A range of a layer.
struct Extent {
  std::uint32_t layer_index = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// Returns the disjoint ranges that cover the reads of `starts`, in order, after rounding each read
// out to a multiple of 1 MiB or to the end of its layer.
[[nodiscard]] std::vector<Extent> get_read_extents(const Workload& workload,
                                                   std::span<const Start* const> starts);

}  // namespace rackpool::replay
