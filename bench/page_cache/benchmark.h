// What the parts of the page cache's benchmark share. Each part throws on an error or a wrong byte.
#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "core/node/access.h"
#include "qualification/replay/private_rack.h"
#include "qualification/replay/shared_state.h"
#include "support/get_or_throw.h"

namespace rackpool::bench {

using Json = nlohmann::ordered_json;
using replay::Clock;

inline constexpr std::uint64_t kKibibyte = 1024;
inline constexpr std::uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr std::size_t kPartBytes = 128 * kKibibyte;

void check_layer_bytes(std::uint64_t seed, std::uint64_t offset, Bytes bytes);

// A pool with one node and one session, whose sources are the layers of `rackpool replay`.
class SingleNodeRack {
 public:
  SingleNodeRack(const PoolOptions& options, const Tuning& tuning = {});

  // With `is_modelled`, loads take as long as those of replay's registry.
  [[nodiscard]] PageReader open_layer(std::uint64_t seed, bool is_modelled = false);
  // Reads the range in parts and checks every byte.
  void read_range(PageReader& reader, std::uint64_t seed, std::uint64_t offset, std::uint64_t size);

  [[nodiscard]] std::uint64_t get_loaded_bytes() const { return registry_.get_registry_bytes(); }
  [[nodiscard]] PoolStatus get_status() const;
  [[nodiscard]] std::uint64_t get_round_trip_count();
  [[nodiscard]] const replay::PrivateRack& get_rack() const { return rack_; }

 private:
  replay::PrivateRack rack_;
  replay::SharedState registry_{{}, 0, false};
  std::optional<Node> node_;
  std::optional<Session> session_;
  alignas(4096) std::array<std::byte, kPartBytes> buffer_;
};

// Each appends its targets and tables to `result`. `scale` divides the sizes.
void measure_warm_reads(Json& result, std::uint64_t scale);
void measure_cold_reads(Json& result, std::uint64_t scale);
void measure_eviction(Json& result, std::uint64_t scale);

// Both also print what they add.
void add_table(Json& result, std::string_view title, std::string_view note,
               const std::vector<std::string>& columns, const Json& rows);
void add_percent_target(Json& result, std::string_view name, std::string_view target,
                        double percent, bool is_met);

}  // namespace rackpool::bench
