#include "core/membership/control_damage.h"

#include "core/base/errors.h"
#include "core/membership/lease_scan.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {
namespace {

constexpr Duration kReportDuration = std::chrono::hours(1);

std::uint64_t encode_log_entry(ControlWord word, Epoch epoch) {
  return encode_checked_epoch(kMaxNodeCount + 1 + to_integer(word), epoch);
}

void check_log(Port& port, const Layout& layout, Epoch epoch, std::vector<std::string>& problems) {
  const std::uint64_t entry = port.load_word(get_damage_log_offset(layout));
  const Epoch damage_epoch{entry & kEpochMask};
  const auto max_lag =
      static_cast<std::uint64_t>(kReportDuration / layout.parameters.tick_interval);
  if (count_lag(damage_epoch, epoch) > max_lag) return;
  for (std::uint32_t word = 0; word < to_integer(ControlWord::count); ++word) {
    if (entry != encode_log_entry(ControlWord{word}, damage_epoch)) continue;
    problems.push_back(concatenate("a node found a damaged ", to_string(ControlWord{word}),
                                   " in the last hour, at epoch ", to_integer(damage_epoch),
                                   ", and did not trust it"));
  }
}

}  // namespace

std::string_view to_string(ControlWord word) {
  constexpr std::array kNames{"epoch", "safe_epoch", "fencing token counter", "lock word"};
  return kNames.at(to_integer(word));
}

void record_control_damage(Port& port, const Layout& layout, ControlWord word, Epoch epoch) {
  const PoolOffset offset = get_damage_log_offset(layout);
  // If it fails, another node has just recorded damage.
  std::ignore =
      port.compare_exchange(offset, port.load_word(offset), encode_log_entry(word, epoch));
}

std::vector<std::string> find_control_damage(Port& port, const Layout& layout) {
  std::vector<std::string> problems;
  const auto check_counter = [&](const ReplicatedCounter& counter, ControlWord word) {
    const ReplicaValues replicas =
        counter.load_stable(make_executor(port)).value_or(ReplicaValues{});
    if (!replicas.is_consistent()) {
      problems.push_back(concatenate("the ", to_string(word), " at pool offset ",
                                     to_integer(counter.get_offset(0)), " has a damaged replica"));
    }
    return replicas;
  };
  ReplicatedCounter::Operations safe_loads =
      ReplicatedCounter(layout, layout.safe_epoch).make_loads();
  port.execute(safe_loads);
  const ReplicaValues epochs = check_counter({layout, layout.epoch}, ControlWord::epoch);
  if (!epochs.has_majority()) return {make_lost_epoch_error().value().message};
  const Epoch epoch{epochs.get_median()};
  if (const std::optional<LeaseScan> scan = LeaseScanner(port, layout).scan(epoch, {})) {
    if (Epoch{ReplicatedCounter::decode(safe_loads).get_maximum()} > scan->safe_epoch_limit) {
      problems.emplace_back("a replica of safe_epoch is ahead of a node's lease or of the epoch");
    }
    for (const ExpiredLease& lease : scan->expired) {
      if (lease.cause != ExpiryCause::damaged_record) continue;
      problems.push_back(concatenate("node ", to_integer(get_node_id(lease.incarnation)),
                                     " is not fenced, but ", lease.reason));
    }
  }
  for (std::uint64_t stripe = 0; stripe < kTokenStripeCount; ++stripe) {
    check_counter(make_token_counter(layout, stripe), ControlWord::token_counter);
  }
  check_log(port, layout, epoch, problems);
  return problems;
}

tl::unexpected<Error> make_lost_epoch_error() {
  return make_error(ErrorCode::corrupt,
                    "the pool is stale or has lost its epoch, so it is not served; "
                    "'rackpool restore' accepts its contents as a new pool");
}

}  // namespace rackpool
