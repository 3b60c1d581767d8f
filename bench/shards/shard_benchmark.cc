// The processor time that routing and replication cost without a transport. One thread runs a link
// and the replicas of four devices, and passes their messages by function calls.
#include <ctime>
#include <deque>
#include <iostream>

#include "core/base/errors.h"
#include "core/fabric/shard/shard_server.h"
#include "core/fabric/shard/sharded_fabric.h"
#include "core/fabric/shard/wire.h"
#include "core/pool/creation/shard_plan.h"

namespace rackpool::shard {
namespace {

constexpr std::uint32_t kDeviceCount = 4;
constexpr std::uint64_t kPoolBytes = std::uint64_t{256} << 20;
constexpr std::size_t kKeyCount = 30;

class HeapMemory final : public ReplicaMemory {
 public:
  // It touches the shard's memory, as an allocated file would have it.
  HeapMemory(const ShardMap& map, ShardId shard)
      : bytes_(std::make_unique_for_overwrite<std::byte[]>(
            to_integer(map.geometry.get_end_offset()))) {
    for (const PoolRange& range : map.list_ranges(shard))
      std::memset(&bytes_[to_integer(range.offset)], 0, range.size);
  }
  std::byte* get_address() override { return bytes_.get(); }

 private:
  std::unique_ptr<std::byte[]> bytes_;
};

class Devices final : public ResponseBuffer {
 public:
  explicit Devices(const ShardMap& map) {
    for (std::uint32_t id = 0; id < kDeviceCount; ++id)
      servers.emplace_back(DeviceId{id}, map, transports_.emplace_back(*this, DeviceId{id}));
  }

  MutableBytes reserve(std::size_t size) override { return std::span(response_).first(size); }

  void adopt_map(const ShardMap& map) {
    for (ShardServer& server : servers) server.adopt_map(map);
  }
  void send_request(Call& call) {
    request_.assign(call.request.begin(), call.request.end());
    for (const Bytes part : call.payload) request_.insert(request_.end(), part.begin(), part.end());
    calls_.push_back(&call);
    const auto size =
        servers[to_integer(call.device)].handle_request(request_, {0, calls_.size() - 1}, *this);
    if (size) call.set_response(std::span(response_).first(*size));
  }
  void deliver_records() {
    for (; !records_.empty(); records_.pop_front()) {
      const auto& [source, destination, record] = records_.front();
      const auto size = servers[to_integer(destination)].handle_request(record, {}, *this);
      servers[to_integer(source)].handle_peer_response(
          std::span(response_).first(size.value_or(0)));
    }
    calls_.clear();
  }

 private:
  struct Record {
    DeviceId source;
    DeviceId destination;
    std::vector<std::byte> bytes;
  };
  class Transport final : public DeviceTransport {
   public:
    Transport(Devices& devices, DeviceId id) : devices_(devices), id_(id) {}
    void send_response(const ReplyAddress& address, Bytes response) override {
      devices_.calls_[address.tag]->set_response(response);
    }
    void send_peer_request(DeviceId device, ShardId, Bytes request) override {
      devices_.records_.push_back({id_, device, {request.begin(), request.end()}});
    }

   private:
    Devices& devices_;
    DeviceId id_;
  };

  std::deque<Transport> transports_;
  std::vector<std::byte> request_;
  std::vector<std::byte> response_ = std::vector<std::byte>(kMaxMessageBytes);
  std::vector<Call*> calls_;
  std::deque<Record> records_;

 public:
  std::deque<ShardServer> servers;
};

class DirectChannel final : public Channel {
 public:
  explicit DirectChannel(Devices& devices) : devices_(devices) {}
  void start(std::span<Call* const> calls) override {
    for (Call* const call : calls) devices_.send_request(*call);
    devices_.deliver_records();
  }
  void wait(std::span<Call* const>, Duration) override {}
  void cancel(std::span<Call* const>) override {}
  void close() override {}

 private:
  Devices& devices_;
};

// Returns the processor seconds of one call of `operation`, which receives the call's index.
template <typename Operation>
double measure_seconds(std::uint64_t call_count, Operation operation) {
  const std::clock_t start = std::clock();
  for (std::uint64_t index = 0; index < call_count; ++index) operation(index);
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC /
         static_cast<double>(call_count);
}

void run_benchmark() {
  ShardMap map =
      create_shard_map({.pool_bytes = kPoolBytes, .node_count = 1}, kDeviceCount).value();
  const Layout layout = Layout::parse(map.geometry).value();
  Devices devices(map);
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    const ShardId shard{index};
    const auto [head, tail] = map.get_preferred_devices(shard);
    auto memory = std::make_unique<HeapMemory>(map, shard);
    RACKPOOL_ASSERT(fill_initial_memory(map, shard, memory->get_address()));
    RACKPOOL_ASSERT(devices.servers[to_integer(head)].add_replica(
        shard, ReplicaId{1}, ReplicaOrigin::initial, std::move(memory)));
    RACKPOOL_ASSERT(devices.servers[to_integer(tail)].add_replica(
        shard, ReplicaId{2}, ReplicaOrigin::empty, std::make_unique<HeapMemory>(map, shard)));
    RACKPOOL_ASSERT(map.place_head(shard, {head, ReplicaId{1}}));
  }
  devices.adopt_map(map);
  const auto create_channel = [&](std::uint64_t) {
    return std::make_unique<DirectChannel>(devices);
  };
  const std::unique_ptr<Link> link =
      open_sharded_fabric(get_system_runtime(), create_channel, kDeviceCount)
          .value()
          ->attach({})
          .value();

  std::vector<std::byte> block(kMaxDataBytes, std::byte{1});
  const std::uint64_t block_count = kPoolBytes / block.size();
  const auto print_rate = [](const char* name, double bytes_per_second) {
    std::cout << name << ": " << bytes_per_second / 1e9 << " GB/s\n";
  };
  const auto write_block = [&](std::uint64_t index) {
    link->write_lines({{LineWrite{layout.data_begin + index * block.size(), block}}});
  };
  for (std::uint32_t segment = 0; segment < map.geometry.segment_count; ++segment) {
    WordOperation claim{WordOperation::Kind::compare_exchange,
                        map.geometry.get_permission_offset(SegmentId{segment}),
                        Permission{link->get_incarnation(), true}.encode(), 0};
    link->execute({&claim, 1});
  }
  print_rate("write, one copy", kMaxDataBytes / measure_seconds(block_count, write_block));

  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    const ShardId shard{index};
    RACKPOOL_ASSERT(map.add_tail(shard, {map.get_preferred_devices(shard)[1], ReplicaId{2}}));
  }
  print_rate("repair", kPoolBytes / measure_seconds(1, [&](std::uint64_t) {
                         devices.adopt_map(map);
                         devices.deliver_records();
                       }));
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index)
    RACKPOOL_ASSERT(map.complete_tail(ShardId{index}, 2));
  devices.adopt_map(map);

  print_rate("write, two copies", kMaxDataBytes / measure_seconds(block_count, write_block));
  print_rate("read",
             kMaxDataBytes / measure_seconds(block_count, [&](std::uint64_t index) {
               link->read_lines({{LineRead{layout.data_begin + index * block.size(), block}}});
             }));
  const auto choose_bucket = [&](std::uint64_t seed) {
    return layout.index.get_bucket_offset(mix_bits(seed) % layout.index.bucket_count);
  };
  const double lookup_seconds = measure_seconds(50'000, [&](std::uint64_t call) {
    std::array<LineRead, 2 * kKeyCount> reads;
    for (std::size_t index = 0; index < reads.size(); ++index) {
      reads[index] = {choose_bucket(call * reads.size() + index),
                      std::span(block).subspan(index * kLineBytes, kLineBytes)};
    }
    link->read_lines(reads);
  });
  const double commit_seconds = measure_seconds(50'000, [&](std::uint64_t call) {
    std::array<WordOperation, kKeyCount> changes;
    for (std::size_t index = 0; index < changes.size(); ++index)
      changes[index] = {WordOperation::Kind::fetch_add, choose_bucket(call * kKeyCount + index), 1};
    link->execute_by_shard(changes);
  });
  std::cout << "buckets of " << kKeyCount << " keys: " << lookup_seconds * 1e6 << " us\n"
            << "slot changes of " << kKeyCount << " keys: " << commit_seconds * 1e6 << " us\n";
  RACKPOOL_ASSERT(!link->get_loss_flag()->load() && block.back() == std::byte{1});
}

}  // namespace
}  // namespace rackpool::shard

int main() { rackpool::shard::run_benchmark(); }
