// How a pool of several devices divides its address space into shards, and which replicas hold
// each. One linearizable register, outside this directory, stores the map. It is replaced only by a
// compare-and-swap, with the result of one or more of the transitions below.
//
// Invariants, none of which uses a clock:
// 1. Each shard is linearizable. An ordered batch completes on one shard before it continues on the
//    next.
// 2. The head executes a change, and sends the resulting words and lines to the tail in one gapless
//    stream. It responds, except under 11, only after the tail has acknowledged a later record.
// 3. A read at the tail counts only with a term check at the head, sent after the read began.
// 4. A replica serves only its latest term. Each term's head was a complete member of the previous
//    term, so a term's calls cannot complete once the next has served one.
// 5. A change takes effect once: its result is replicated, and a repeated request returns it.
// 6. A tail joins empty, and is copied through its stream. It serves reads, or succeeds the head,
//    only after it has acknowledged the whole copy.
// 7. The map names replicas, not devices. A restarted device has none of its earlier replica ids.
// 8. A port becomes `revoking` in the root, then `revoked` in all other shards, then in the root.
// 9. A move adds a third member, the joiner, behind the tail, which then acknowledges nothing
//    before the joiner. A stream outlasts a term, so a shard has two complete copies throughout.
// 10. A head with a complete tail omits the lines of the segments that SingleCopyMarks names, and
//    zeroes them. So only their loss differs between the members, and it reads as zeros.
// 11. The source of a copy serves reads at once until it sends the copy's last record. No new
// member
//    can succeed it without that record, which follows every change that those reads have seen.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/fabric/operations.h"
#include "core/fabric/page_placement.h"
#include "core/fabric/shard/lineage.h"
#include "rackpool/result.h"

namespace rackpool {

enum class DeviceId : std::uint32_t {};

inline constexpr std::uint32_t kMaxShardCount = 1024;
inline constexpr std::uint32_t kMaxDeviceCount = 64;
inline constexpr std::size_t kMaxDeviceAddressBytes = 300;

// A range of the address space whose stripes belong to the shards after the root, in rotation.
struct StripedRange {
  PoolOffset begin{};
  PoolOffset end{};
  // log2 of the size of a stripe, which is at least a line.
  std::uint64_t stripe_shift = 0;

  friend bool operator==(const StripedRange&, const StripedRange&) = default;
};

struct ChainMember {
  DeviceId device{};
  ReplicaId replica = ReplicaId::none;

  [[nodiscard]] bool exists() const { return replica != ReplicaId::none; }
  friend bool operator==(const ChainMember&, const ChainMember&) = default;
};

struct ReplicaChain {
  // 0 until the shard has its first head. Calls wait until then.
  std::uint64_t term = 0;
  ChainMember head;
  // It does not exist in a chain of one.
  ChainMember tail;
  bool is_tail_complete = false;
  // No member has the shard's memory any more. That is final, because revocations skip a lost
  // shard. The members stay listed for error messages.
  bool is_lost = false;
  // It exists during a move, and then replaces the head or else the tail.
  ChainMember joiner;
  bool replaces_head = false;
  // Whether a complete tail has ever been lost, and with it the lines that have a single copy.
  bool has_lost_pages = false;

  // Some of them may not exist.
  [[nodiscard]] std::array<ChainMember, 3> list_members() const { return {head, tail, joiner}; }
  [[nodiscard]] bool has_member(ReplicaId replica) const {
    return replica != ReplicaId::none &&
           (replica == head.replica || replica == tail.replica || replica == joiner.replica);
  }
  [[nodiscard]] bool has_member_on(DeviceId device) const;
  [[nodiscard]] bool is_redundant() const { return is_tail_complete && !is_lost; }
  // Whether `replica` has every change that a call has returned.
  [[nodiscard]] bool is_complete_member(ReplicaId replica) const {
    return replica != ReplicaId::none &&
           (replica == head.replica || (is_tail_complete && replica == tail.replica));
  }
  friend bool operator==(const ReplicaChain&, const ReplicaChain&) = default;
};

enum class DeviceState : std::uint32_t {
  serving,
  // Its replicas move to other devices, and it takes no new one.
  draining,
  // It has no replica, and no other device waits for it.
  drained,
};

struct DeviceEntry {
  // For the processes whose settings list fewer devices. It may be empty.
  std::string address;
  DeviceState state = DeviceState::serving;

  friend bool operator==(const DeviceEntry&, const DeviceEntry&) = default;
};

// The part of the address space from some offset to `end`, all of which belongs to `shard`.
struct ShardExtent {
  ShardId shard{};
  PoolOffset end{};
};

// A value. core/pool/creation/shard_plan.h creates the first one.
struct ShardMap {
  // Each transition increments it.
  std::uint64_t version = 0;
  Geometry geometry;
  // `add_device` raises it.
  std::uint32_t device_count = 0;
  // Ascending and disjoint. Every other offset belongs to the root. They never change.
  std::vector<StripedRange> ranges;
  // By ShardId. There are at least two, and their number never changes.
  std::vector<ReplicaChain> chains;
  // How often `restore_head` has succeeded. The root detaches all ports when it rises.
  std::uint64_t restore_count = 0;
  // By DeviceId, with `device_count` entries.
  std::vector<DeviceEntry> devices = std::vector<DeviceEntry>(device_count);
  // They never change.
  SingleCopyMarks marks;
  // Only devices have it.
  Lineage lineage;

  [[nodiscard]] MapPosition get_position() const { return {geometry.pool_id, version, lineage}; }
  [[nodiscard]] std::uint32_t get_shard_count() const { return chains.size(); }
  [[nodiscard]] const ReplicaChain& get_chain(ShardId shard) const {
    return chains[to_integer(shard)];
  }
  [[nodiscard]] DeviceState get_device_state(DeviceId device) const {
    return devices.at(to_integer(device)).state;
  }
  [[nodiscard]] std::vector<DeviceState> list_device_states() const;
  // An offset beyond the pool belongs to the root.
  [[nodiscard]] ShardExtent find_extent(PoolOffset offset) const;
  // Returns the memory that a replica of `shard` uses, in ascending order. It starts with the port
  // lines, of which each shard has its own.
  [[nodiscard]] std::vector<PoolRange> list_ranges(ShardId shard) const;
  [[nodiscard]] std::uint64_t get_replica_bytes(ShardId shard) const;
  // Returns the devices for the head and the tail of `shard` in a pool without failures.
  [[nodiscard]] std::array<DeviceId, 2> get_preferred_devices(ShardId shard) const;
  // Returns `addresses`, followed by those of the devices that it lacks.
  [[nodiscard]] std::vector<std::string> extend_addresses(std::vector<std::string> addresses) const;
  // Whether every shard has two complete members.
  [[nodiscard]] bool is_redundant() const;

  // For example "shard 3 (devices 0 and 1)".
  [[nodiscard]] std::string describe_shard(ShardId shard) const;
  [[nodiscard]] std::vector<ShardId> list_lost_shards() const;
  // Returns the complete members of the lost shards, and of the pool that this one has replaced.
  [[nodiscard]] std::vector<ReplicaId> list_lost_replicas() const;
  // Names all lost shards, of which there is at least one.
  [[nodiscard]] Error make_loss_error() const;

  // Omits `lineage`.
  [[nodiscard]] std::vector<std::byte> encode() const;
  // Appends `lineage` to that encoding, unless it has no branch.
  [[nodiscard]] std::vector<std::byte> encode_with_lineage() const;
  // Accepts both encodings, and fails with `corrupt`. `bytes` is untrusted.
  [[nodiscard]] static Result<ShardMap> decode(Bytes bytes);

  // Makes this map the first of a new branch that continues `previous`, which may be this map. If
  // that is of another pool, this pool replaces it.
  void begin_branch(const ShardMap& previous, std::uint64_t branch_id);

  // The transitions. Each fails with `conflict`, and changes nothing, unless it is legal.

  // Gives a shard of term 0 its first head, whose memory has the words of a new pool.
  [[nodiscard]] Status place_head(ShardId shard, ChainMember head);
  // The failover: the other member, which must be complete, continues alone. It is safe at any
  // time, whether or not `replica` has failed. The removal of the joiner only cancels its move.
  [[nodiscard]] Status remove_member(ShardId shard, ReplicaId replica);
  // Adds an empty replica to a chain of one, on another device. The head then copies the shard.
  // Calls wait for the new tail as for any member, so its device adds the replica first.
  [[nodiscard]] Status add_tail(ShardId shard, ChainMember tail);
  // Records that ShardServer::list_replicas has reported a complete copy in `term`, which stays.
  [[nodiscard]] Status complete_tail(ShardId shard, std::uint64_t term);
  // Starts to replace `leaving`, one of two complete members, with an empty replica on a third
  // device.
  [[nodiscard]] Status begin_move(ShardId shard, ReplicaId leaving, ChainMember joiner);
  // The joiner has reported a complete copy in `term`. It becomes the tail of the member that
  // stays.
  [[nodiscard]] Status finish_move(ShardId shard, std::uint64_t term);
  // For these two, the caller must know that the process of each complete member has ended, for
  // example because its device has restarted. Silence does not prove that.
  [[nodiscard]] Status mark_lost(ShardId shard);
  // `head` has the memory of the complete member `previous`, as it was when that process ended.
  [[nodiscard]] Status restore_head(ShardId shard, ReplicaId previous, ChainMember head);
  // Gives `address` the next device id.
  [[nodiscard]] Status add_device(const std::string& address);
  // `entry` differs from the current one. Only a device without a member can be `drained`.
  [[nodiscard]] Status change_device(DeviceId device, const DeviceEntry& entry);
};

}  // namespace rackpool
