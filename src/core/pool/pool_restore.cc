#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/pool_mapping.h"
#include "core/layout/node_record.h"
#include "core/membership/control_damage.h"
#include "core/membership/lease_timing.h"
#include "core/membership/replicated_counter.h"
#include "rackpool/pool.h"

namespace rackpool {
namespace {

ReplicaValues load_replicas(const Device& device, const ReplicatedCounter& counter) {
  ReplicatedCounter::Operations loads = counter.make_loads();
  for (WordOperation& load : loads) device.execute(Incarnation::none, load);
  return ReplicatedCounter::decode(loads);
}

void store_replicas(const Device& device, const ReplicatedCounter& counter, std::uint64_t value) {
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    device.get_word(counter.get_offset(replica)) = ReplicatedCounter::encode(replica, value);
  }
}

void reset_counters(const Device& device, const Layout& layout) {
  // ReplicatedCounter::invalidate leaves replica 0 as it was.
  const ReplicatedCounter epoch_counter(layout, layout.epoch);
  const ReplicaValues epochs = load_replicas(device, epoch_counter);
  store_replicas(device, epoch_counter,
                 (epochs.has_majority() ? epochs.get_median() : epochs.values[0]) & kEpochMask / 2);
  store_replicas(device, {layout, layout.safe_epoch}, 0);
  device.get_word(get_damage_log_offset(layout)) = 0;
  // No counter rises by one per nanosecond, so the clock exceeds every token that was issued after
  // this copy was made, also after an earlier restore of it.
  const std::uint64_t time_ns = std::chrono::system_clock::now().time_since_epoch() / Duration(1);
  for (std::uint64_t stripe = 0; stripe < kTokenStripeCount; ++stripe) {
    const ReplicatedCounter counter = make_token_counter(layout, stripe);
    const ReplicaValues tokens = load_replicas(device, counter);
    store_replicas(device, counter,
                   std::max(time_ns, tokens.has_majority() ? tokens.get_median() : 0));
  }
}

}  // namespace

Status restore_pool(const std::filesystem::path& path) {
  RACKPOOL_TRY(migrate_pool(path));
  RACKPOOL_ASSIGN(file, PoolFile::begin_restore(path, get_system_runtime().get_random() | 1));
  RACKPOOL_ASSIGN(layout, Layout::parse(file.get_geometry()));
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file));
  // The state of the links and mailboxes belongs to processes that are gone.
  const PoolFileLayout positions(layout.geometry);
  std::byte* const bytes = mapping->get_file_memory().for_loads;
  std::fill(bytes + positions.fault_states, bytes + positions.address_space, std::byte{0});
  const Device& device = mapping->get_device();
  for (std::uint32_t id = 0; id < layout.geometry.port_count; ++id) {
    const Incarnation incarnation = device.load_port(NodeId{id}).incarnation;
    if (incarnation == Incarnation::none) continue;
    device.get_word(Geometry::get_port_offset(NodeId{id})) =
        PortWord{incarnation, PortState::revoked}.encode();
  }
  reset_counters(device, layout);
  // The copy may lack the extension of a lock whose command is still running.
  get_system_runtime().sleep_for(LeaseTiming(layout.parameters, {}).lock_extension);
  return file.mark_synchronised();
}

}  // namespace rackpool
