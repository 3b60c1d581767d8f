#include "core/fabric/shard/shard_map.h"

#include <map>

#include "core/base/errors.h"
#include "core/fabric/device.h"
#include "core/fabric/pool_file/pool_file_layout.h"
#include "core/fabric/shard/wire.h"

namespace rackpool {
namespace {

// "RPshard1"
constexpr std::uint64_t kMapMagic = 0x3164'7261'6873'5052;
constexpr std::uint64_t kMaxRangeCount = 64;

struct MapHeader {
  std::uint64_t magic;
  std::uint64_t version;
  std::uint64_t device_count;
  std::uint64_t range_count;
  std::uint64_t shard_count;
  std::uint64_t restore_count;
  Geometry geometry;
  SingleCopyMarks marks;
};

struct EncodedChain {
  std::uint64_t term;
  ReplicaId head_replica;
  ReplicaId tail_replica;
  DeviceId head_device;
  DeviceId tail_device;
  std::uint32_t is_tail_complete;
  std::uint32_t is_lost;
  ReplicaId joiner_replica;
  DeviceId joiner_device;
  std::uint16_t replaces_head;
  std::uint16_t has_lost_pages;
};

// The bytes of the address follow it.
struct EncodedDevice {
  DeviceState state;
  std::uint32_t address_bytes;
};

// The branches, the replaced replicas and a second checksum follow it.
struct LineageHeader {
  std::uint32_t branch_count;
  std::uint32_t replaced_replica_count;
};

// Returns nullopt if a count is out of range.
std::optional<Lineage> read_lineage(shard::WireReader& reader) {
  const auto header = reader.read_value<LineageHeader>();
  if (header.branch_count == 0 || header.branch_count > kMaxBranchCount ||
      header.replaced_replica_count > 2 * kMaxShardCount) {
    return std::nullopt;
  }
  Lineage lineage;
  while (lineage.branches.size() < header.branch_count)
    lineage.branches.push_back(reader.read_value<LineageBranch>());
  while (lineage.replaced_replicas.size() < header.replaced_replica_count)
    lineage.replaced_replicas.push_back(reader.read_value<ReplicaId>());
  return lineage;
}

void append_complete_members(const ReplicaChain& chain, std::vector<ReplicaId>& replicas) {
  for (const ChainMember& member : {chain.head, chain.tail}) {
    if (chain.is_complete_member(member.replica)) replicas.push_back(member.replica);
  }
}

bool has_valid_joiner(const ReplicaChain& chain) {
  const auto is_distinct = [&](const ChainMember& member) {
    return member.device != chain.joiner.device && member.replica != chain.joiner.replica;
  };
  return !chain.joiner.exists() ||
         (chain.is_redundant() && is_distinct(chain.head) && is_distinct(chain.tail));
}

bool is_valid_device(const DeviceEntry& entry) {
  return entry.state <= DeviceState::drained && entry.address.size() <= kMaxDeviceAddressBytes;
}

bool is_valid_chain(const ReplicaChain& chain, std::uint32_t device_count) {
  if (to_integer(std::max({chain.head.device, chain.tail.device, chain.joiner.device})) >=
          device_count ||
      !has_valid_joiner(chain)) {
    return false;
  }
  if (chain.head.exists() != (chain.term != 0)) return false;
  if (!chain.tail.exists()) return !chain.is_tail_complete;
  return chain.head.exists() && chain.head.device != chain.tail.device &&
         chain.head.replica != chain.tail.replica;
}

bool has_valid_ranges(const ShardMap& map) {
  PoolOffset previous_end = map.geometry.get_permission_offset(SegmentId{0});
  return std::ranges::all_of(map.ranges, [&](const StripedRange& range) {
    return std::exchange(previous_end, range.end) <= range.begin && range.begin < range.end &&
           range.end <= map.geometry.get_end_offset() && range.stripe_shift < kOffsetBits &&
           (to_integer(range.begin) | to_integer(range.end) |
            std::uint64_t{1} << range.stripe_shift) %
                   kLineBytes ==
               0;
  });
}

bool has_valid_marks(const ShardMap& map) {
  const auto& [first_word, stride_bytes, page_label] = map.marks;
  return !map.marks.exist() ||
         ((to_integer(first_word) | stride_bytes) % kWordBytes == 0 && stride_bytes <= kLineBytes &&
          is_range_below(first_word,
                         map.geometry.get_segment_capacity() * stride_bytes + kWordBytes,
                         map.geometry.get_end_offset()));
}

// Replaces the chain of `shard` with the result of `change`, which is nullopt if `rule` is broken.
template <typename Change>
Status change_chain(ShardMap& map, ShardId shard, const char* rule, Change change) {
  if (to_integer(shard) >= map.get_shard_count()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("shard ", to_integer(shard), " is out of range: the pool has ",
                                  map.get_shard_count(), " shards"));
  }
  ReplicaChain& chain = map.chains[to_integer(shard)];
  const std::optional<ReplicaChain> next = change(std::as_const(chain));
  if (!next || !is_valid_chain(*next, map.device_count)) {
    return make_error(ErrorCode::conflict, concatenate("shard ", to_integer(shard), " in term ",
                                                       chain.term, ": ", rule));
  }
  const bool has_lost_pages =
      chain.has_lost_pages || (map.marks.exist() && chain.is_tail_complete &&
                               !next->is_tail_complete && next->head.device == chain.head.device);
  chain = *next;
  chain.has_lost_pages = has_lost_pages;
  ++map.version;
  return {};
}

std::optional<ReplicaChain> select_chain(bool is_legal, const ReplicaChain& chain) {
  return is_legal ? std::optional(chain) : std::nullopt;
}

}  // namespace

bool ReplicaChain::has_member_on(DeviceId device) const {
  return !is_lost && std::ranges::any_of(list_members(), [&](const ChainMember& member) {
    return member.exists() && member.device == device;
  });
}

std::vector<DeviceState> ShardMap::list_device_states() const {
  std::vector<DeviceState> states(devices.size());
  std::ranges::transform(devices, states.begin(), &DeviceEntry::state);
  return states;
}

ShardExtent ShardMap::find_extent(PoolOffset offset) const {
  for (const StripedRange& range : ranges) {
    if (offset >= range.end) continue;
    if (offset < range.begin) return {kRootShard, range.begin};
    const std::uint64_t stripe = (offset - range.begin) >> range.stripe_shift;
    return {ShardId{static_cast<std::uint32_t>(1 + stripe % (chains.size() - 1))},
            std::min(range.end, range.begin + ((stripe + 1) << range.stripe_shift))};
  }
  return {kRootShard, PoolOffset{kAllOnes}};
}

std::vector<PoolRange> ShardMap::list_ranges(ShardId shard) const {
  std::vector<PoolRange> result{{PoolOffset{0}, geometry.port_count * kLineBytes}};
  const PoolOffset end = geometry.get_end_offset();
  for (PoolOffset offset{result.front().size}; offset < end;) {
    const ShardExtent extent = find_extent(offset);
    const std::uint64_t size = std::min(extent.end, end) - offset;
    if (extent.shard == shard && result.back().offset + result.back().size == offset) {
      result.back().size += size;
    } else if (extent.shard == shard) {
      result.push_back({offset, size});
    }
    offset = offset + size;
  }
  return result;
}

std::uint64_t ShardMap::get_replica_bytes(ShardId shard) const {
  std::uint64_t bytes = 0;
  for (const PoolRange& range : list_ranges(shard)) bytes += range.size;
  return bytes;
}

std::array<DeviceId, 2> ShardMap::get_preferred_devices(ShardId shard) const {
  // The shards with one head have different tails, which share the load after its failure.
  std::vector<DeviceId> candidates;
  for (std::uint32_t id = 0; id < device_count; ++id) {
    if (devices[id].state == DeviceState::serving) candidates.push_back(DeviceId{id});
  }
  if (candidates.empty()) return {};
  const std::size_t index = to_integer(shard);
  const std::size_t count = candidates.size();
  const std::size_t distance =
      1 + (std::max<std::size_t>(index, 1) - 1) / count % std::max<std::size_t>(count - 1, 1);
  return {candidates[index % count], candidates[(index + distance) % count]};
}

std::vector<std::string> ShardMap::extend_addresses(std::vector<std::string> addresses) const {
  while (addresses.size() < devices.size()) addresses.push_back(devices[addresses.size()].address);
  return addresses;
}

ShardId find_shard(const ShardMap& map, PoolOffset offset) { return map.find_extent(offset).shard; }

std::optional<MarkLocation> find_mark_after_loss(const ShardMap& map, PoolOffset offset) {
  const Geometry& geometry = map.geometry;
  const PoolOffset begin = geometry.get_segment_offset(SegmentId{0});
  if (offset < begin || !map.get_chain(find_shard(map, offset)).has_lost_pages) return std::nullopt;
  const SegmentId segment{static_cast<std::uint32_t>((offset - begin) >> geometry.segment_shift)};
  if (to_integer(segment) >= geometry.get_segment_capacity()) return std::nullopt;
  return MarkLocation{map.marks, geometry.get_permission_offset(segment),
                      map.marks.get_word_offset(segment)};
}

ShardId select_page_shard(const ShardMap& map, std::uint64_t hint) {
  std::map<DeviceId, std::vector<ShardId>> shards_by_device;
  for (std::uint32_t index = 1; index < map.get_shard_count(); ++index) {
    const ReplicaChain& chain = map.chains[index];
    shards_by_device[(chain.tail.exists() ? chain.tail : chain.head).device].push_back(
        ShardId{index});
  }
  const std::size_t count = shards_by_device.size();
  const std::vector<ShardId>& shards =
      std::next(shards_by_device.begin(), static_cast<std::ptrdiff_t>(hint % count))->second;
  return shards[hint / count % shards.size()];
}

bool ShardMap::is_redundant() const {
  return std::ranges::all_of(chains, &ReplicaChain::is_redundant);
}

std::string ShardMap::describe_shard(ShardId shard) const {
  const ReplicaChain& chain = get_chain(shard);
  const std::string name = concatenate("shard ", to_integer(shard));
  if (!chain.head.exists()) return name + " (no device yet)";
  if (!chain.tail.exists())
    return concatenate(name, " (device ", to_integer(chain.head.device), ")");
  return concatenate(name, " (devices ", to_integer(chain.head.device), " and ",
                     to_integer(chain.tail.device), ")");
}

std::vector<ShardId> ShardMap::list_lost_shards() const {
  std::vector<ShardId> shards;
  for (std::uint32_t index = 0; index < chains.size(); ++index) {
    if (chains[index].is_lost) shards.push_back(ShardId{index});
  }
  return shards;
}

std::vector<ReplicaId> ShardMap::list_lost_replicas() const {
  std::vector<ReplicaId> replicas = lineage.replaced_replicas;
  for (const ReplicaChain& chain : chains) {
    if (chain.is_lost) append_complete_members(chain, replicas);
  }
  return replicas;
}

Error ShardMap::make_loss_error() const {
  std::string message = "the pool has lost every copy of";
  const char* separator = " ";
  for (const ShardId shard : list_lost_shards())
    message += std::exchange(separator, ", ") + describe_shard(shard);
  if (!get_chain(kRootShard).is_lost) message += ", and so is read-only";
  return {ErrorCode::corrupt, message};
}

std::vector<std::byte> ShardMap::encode() const {
  std::vector<std::byte> bytes;
  shard::append_value(bytes, MapHeader{kMapMagic, version, device_count, ranges.size(),
                                       chains.size(), restore_count, geometry, marks});
  for (const StripedRange& range : ranges) shard::append_value(bytes, range);
  for (const ReplicaChain& chain : chains) {
    shard::append_value(
        bytes,
        EncodedChain{chain.term, chain.head.replica, chain.tail.replica, chain.head.device,
                     chain.tail.device, chain.is_tail_complete, chain.is_lost, chain.joiner.replica,
                     chain.joiner.device, chain.replaces_head, chain.has_lost_pages});
  }
  for (const auto& [address, state] : devices) {
    shard::append_value(bytes, EncodedDevice{state, static_cast<std::uint32_t>(address.size())});
    shard::append_bytes(bytes, to_bytes(address));
  }
  shard::append_value(bytes, hash_bytes(bytes));
  return bytes;
}

std::vector<std::byte> ShardMap::encode_with_lineage() const {
  std::vector<std::byte> bytes = encode();
  if (lineage.branches.empty()) return bytes;
  shard::append_value(bytes,
                      LineageHeader{static_cast<std::uint32_t>(lineage.branches.size()),
                                    static_cast<std::uint32_t>(lineage.replaced_replicas.size())});
  for (const LineageBranch& branch : lineage.branches) shard::append_value(bytes, branch);
  for (const ReplicaId replica : lineage.replaced_replicas) shard::append_value(bytes, replica);
  shard::append_value(bytes, hash_bytes(bytes));
  return bytes;
}

Result<ShardMap> ShardMap::decode(Bytes bytes) {
  const auto make_map_error = [&](const char* cause) {
    return make_error(ErrorCode::corrupt,
                      concatenate("the shard map of ", bytes.size(), " bytes has ", cause));
  };
  shard::WireReader reader(bytes);
  const auto header = reader.read_value<MapHeader>();
  if (header.magic != kMapMagic) return make_map_error("an unknown format");
  if (header.device_count == 0 || header.device_count > kMaxDeviceCount || header.shard_count < 2 ||
      header.shard_count > kMaxShardCount || header.range_count > kMaxRangeCount) {
    return make_map_error("an invalid number of devices, shards or ranges");
  }
  ShardMap map{header.version, header.geometry, static_cast<std::uint32_t>(header.device_count)};
  map.restore_count = header.restore_count;
  map.marks = header.marks;
  while (map.ranges.size() < header.range_count)
    map.ranges.push_back(reader.read_value<StripedRange>());
  while (map.chains.size() < header.shard_count) {
    const auto chain = reader.read_value<EncodedChain>();
    map.chains.push_back({chain.term,
                          {chain.head_device, chain.head_replica},
                          {chain.tail_device, chain.tail_replica},
                          chain.is_tail_complete != 0,
                          chain.is_lost != 0,
                          {chain.joiner_device, chain.joiner_replica},
                          chain.replaces_head != 0,
                          chain.has_lost_pages != 0});
    if (!is_valid_chain(map.chains.back(), map.device_count))
      return make_map_error("an invalid chain");
  }
  for (DeviceEntry& entry : map.devices) {
    const auto device = reader.read_value<EncodedDevice>();
    const Bytes address = reader.read_bytes(device.address_bytes);
    entry = {{reinterpret_cast<const char*>(address.data()), address.size()}, device.state};
    if (!is_valid_device(entry)) return make_map_error("an invalid device");
  }
  auto checksum = reader.read_value<std::uint64_t>();
  if (!reader.is_complete()) {
    std::optional<Lineage> lineage = read_lineage(reader);
    if (!lineage) return make_map_error("a wrong size or an invalid lineage");
    map.lineage = std::move(*lineage);
    checksum = reader.read_value<std::uint64_t>();
  }
  if (!reader.is_complete() || checksum != hash_bytes(bytes.first(bytes.size() - kWordBytes)))
    return make_map_error("a wrong size or checksum");
  RACKPOOL_TRY(validate_geometry(map.geometry));
  if (!has_valid_ranges(map) || !has_valid_marks(map)) return make_map_error("an invalid range");
  return map;
}

void ShardMap::begin_branch(const ShardMap& previous, std::uint64_t branch_id) {
  if (previous.geometry.pool_id != geometry.pool_id) {
    lineage.replaced_replicas.clear();
    for (const ReplicaChain& chain : previous.chains)
      append_complete_members(chain, lineage.replaced_replicas);
  }
  lineage.branches = previous.get_position().get_branches();
  if (lineage.branches.size() == kMaxBranchCount) lineage.branches.erase(lineage.branches.begin());
  version = previous.version + 1;
  lineage.branches.push_back({branch_id, version});
}

Status ShardMap::place_head(ShardId shard, ChainMember head) {
  return change_chain(
      *this, shard, "only a shard of term 0 takes a first head",
      [&](const ReplicaChain& chain) { return select_chain(chain.term == 0, {1, head}); });
}

Status ShardMap::remove_member(ShardId shard, ReplicaId replica) {
  return change_chain(
      *this, shard, "a member can be removed only if another is complete",
      [&](const ReplicaChain& chain) {
        if (chain.joiner.exists() && replica == chain.joiner.replica)
          return select_chain(true, {chain.term + 1, chain.head, chain.tail, true});
        const ChainMember other = replica == chain.head.replica ? chain.tail : chain.head;
        const bool is_member =
            chain.tail.exists() && (replica == chain.head.replica || replica == chain.tail.replica);
        const bool is_complete =
            chain.is_complete_member(other.replica) || RACKPOOL_MUTANT(promote_incomplete_tail);
        return select_chain(!chain.is_lost && is_member && is_complete, {chain.term + 1, other});
      });
}

Status ShardMap::add_tail(ShardId shard, ChainMember tail) {
  return change_chain(*this, shard, "only a chain of one takes a tail, on another device",
                      [&](const ReplicaChain& chain) {
                        return select_chain(!chain.is_lost && !chain.tail.exists() && tail.exists(),
                                            {chain.term + 1, chain.head, tail});
                      });
}

Status ShardMap::complete_tail(ShardId shard, std::uint64_t term) {
  return change_chain(*this, shard, "the copy is not of this term, or is already recorded",
                      [&](const ReplicaChain& chain) {
                        return select_chain(
                            !chain.is_lost && chain.term == term && !chain.is_tail_complete,
                            {term, chain.head, chain.tail, true});
                      });
}

Status ShardMap::begin_move(ShardId shard, ReplicaId leaving, ChainMember joiner) {
  return change_chain(
      *this, shard, "a move needs two complete members, a third device, and no other move",
      [&](const ReplicaChain& chain) {
        return select_chain(chain.is_redundant() && chain.is_complete_member(leaving) &&
                                !chain.joiner.exists() && joiner.exists(),
                            {chain.term + 1, chain.head, chain.tail, true, false, joiner,
                             leaving == chain.head.replica});
      });
}

Status ShardMap::finish_move(ShardId shard, std::uint64_t term) {
  return change_chain(*this, shard, "the move is not of this term", [&](const ReplicaChain& chain) {
    return select_chain(
        chain.joiner.exists() && chain.term == term,
        {term + 1, chain.replaces_head ? chain.tail : chain.head, chain.joiner, true});
  });
}

Status ShardMap::mark_lost(ShardId shard) {
  return change_chain(
      *this, shard, "it has no head, or is already lost", [](const ReplicaChain& chain) {
        return select_chain(!chain.is_lost && chain.term != 0,
                            {chain.term + 1, chain.head, chain.tail, chain.is_tail_complete, true});
      });
}

Status ShardMap::restore_head(ShardId shard, ReplicaId previous, ChainMember head) {
  const auto restore_chain = [&](const ReplicaChain& chain) {
    return select_chain(
        !chain.is_lost && chain.is_complete_member(previous) && head.replica != previous,
        {chain.term + 1, head});
  };
  RACKPOOL_TRY(change_chain(
      *this, shard,
      "only a complete member of a shard that is not lost can be restored, with a new replica id",
      restore_chain));
  ++restore_count;
  return {};
}

Status ShardMap::add_device(const std::string& address) {
  if (device_count == kMaxDeviceCount || !is_valid_device({address}) ||
      std::ranges::count(devices, address, &DeviceEntry::address) != 0) {
    return make_error(ErrorCode::conflict,
                      concatenate("the pool's ", device_count, " devices cannot take ", address));
  }
  devices.push_back({address});
  ++device_count;
  ++version;
  return {};
}

Status ShardMap::change_device(DeviceId device, const DeviceEntry& entry) {
  const bool has_member = std::ranges::any_of(
      chains, [&](const ReplicaChain& chain) { return chain.has_member_on(device); });
  if (to_integer(device) >= device_count || !is_valid_device(entry) ||
      entry == devices[to_integer(device)] || (entry.state == DeviceState::drained && has_member)) {
    return make_error(ErrorCode::conflict, concatenate("device ", to_integer(device),
                                                       " is unknown, unchanged or not empty"));
  }
  devices[to_integer(device)] = entry;
  ++version;
  return {};
}

}  // namespace rackpool
