// Several devices on the `file` back end: pipes, and direct loads from real files.
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "core/base/file_descriptor.h"
#include "core/fabric/shard/wire.h"
#include "core/fabric/transport/local/local_fabric.h"
#include "core/fabric/transport/local/pipe.h"
#include "core/fabric/transport/local/replica_mapper.h"
#include "fabric/contract_suite.h"
#include "services/pool_process/pipe_server.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace rackpool::local {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class MappedFile {
 public:
  MappedFile(const fs::path& path, std::size_t size) : size_(size) {
    fs::create_directories(path.parent_path());
    const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT, 0600));
    fs::resize_file(path, size);
    address_ = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  }
  MappedFile(const MappedFile&) = delete;
  ~MappedFile() { munmap(address_, size_); }

  [[nodiscard]] std::byte* get_address() const { return static_cast<std::byte*>(address_); }

 private:
  std::size_t size_;
  void* address_;
};

// Holds a device's thread in its next change.
struct ChangeGate {
  std::atomic<bool> is_closed{false};
  std::atomic<bool> has_waiter{false};
};

struct FileMemory final : shard::ReplicaMemory {
  FileMemory(const fs::path& path, std::size_t size, ChangeGate& gate)
      : file(path, kReplicaHeaderBytes + size), gate(gate) {}
  std::byte* get_address() override { return file.get_address() + kReplicaHeaderBytes; }
  bool record_progress(std::uint64_t, std::uint64_t) override {
    for (; gate.is_closed; gate.is_closed.wait(true)) gate.has_waiter = true;
    return true;
  }

  MappedFile file;
  ChangeGate& gate;
};

// Three devices in this process, without a controller. Consecutive control lines belong to
// different shards.
class LocalRack {
 public:
  struct Device {
    Device(const DeviceFiles& files, DeviceId id, const ShardMap& map)
        : words_file(files.get_words_path(id), kDeviceWordsBytes),
          pipes(PipeServer::start(files, id).value()),
          shards(id, map, *pipes) {
      pipes->set_shards(shards);
    }
    ~Device() { pipes->stop_serving(); }

    [[nodiscard]] shard::DeviceWords& get_words() const {
      return *reinterpret_cast<shard::DeviceWords*>(words_file.get_address());
    }

    MappedFile words_file;
    std::unique_ptr<PipeServer> pipes;
    shard::ShardServer shards;
  };

  explicit LocalRack(const Geometry& geometry) {
    const PoolOffset control = geometry.get_control_offset();
    map = {.version = 1,
           .geometry = geometry,
           .device_count = 3,
           .ranges = {{geometry.get_permission_offset({}), geometry.get_record_offset({}), 6},
                      {control, control + geometry.control_bytes, 6},
                      {geometry.get_segment_offset({}), geometry.get_end_offset(),
                       geometry.segment_shift + 3}},
           .chains = std::vector<ReplicaChain>(4)};
    for (std::uint32_t id = 0; id < map.device_count; ++id)
      devices.emplace_back(files, DeviceId{id}, map);
    for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
      const ShardId shard{index};
      const auto [head, tail] = map.get_preferred_devices(shard);
      EXPECT_TRUE(map.place_head(shard, add_replica(head, shard, shard::ReplicaOrigin::initial)));
      EXPECT_TRUE(map.add_tail(shard, add_replica(tail, shard, shard::ReplicaOrigin::empty)));
    }
    // A tail refuses the records that arrive before the map, until a tick sends them again.
    for (Device& device : devices) device.shards.adopt_map(map);
    for (Device& device : devices) {
      while (!std::ranges::all_of(device.shards.list_replicas(),
                                  &shard::ReplicaStatus::is_copy_complete)) {
        for (Device& other : devices) other.shards.handle_tick();
        get_system_runtime().sleep_for(1ms);
      }
    }
    for (std::uint32_t index = 0; index < map.get_shard_count(); ++index)
      EXPECT_TRUE(map.complete_tail(ShardId{index}, 2));
    for (Device& device : devices) device.shards.adopt_map(map);
    fabric = open_device_fabric(files, map.device_count).value();
  }

  void stop_devices() {
    for (Device& device : devices) device.pipes->stop_serving();
  }

 private:
  ChainMember add_replica(DeviceId id, ShardId shard, shard::ReplicaOrigin origin) {
    const ChainMember member{id, ReplicaId{get_system_runtime().get_random() | 1}};
    Device& device = devices[to_integer(id)];
    auto memory = std::make_unique<FileMemory>(files.get_replica_path(shard, member),
                                               to_integer(map.geometry.get_end_offset()), gate);
    memory->publisher = {get_replica_words(memory->get_address()), device.get_words(), shard};
    EXPECT_TRUE(device.shards.add_replica(shard, member.replica, origin, std::move(memory)));
    return member;
  }

  TemporaryDirectory directory_;

 public:
  const DeviceFiles files{directory_.get_path()};
  ShardMap map;
  ChangeGate gate;
  std::deque<Device> devices;
  std::shared_ptr<Fabric> fabric;
};

void run_on_local_devices(const Geometry& geometry, const ContractBackend::Body& body) {
  const LocalRack rack(geometry);
  body(*rack.fabric, get_system_runtime());
}

INSTANTIATE_TEST_SUITE_P(MappedDevices, FabricContract,
                         testing::Values(ContractBackend{"pipes", run_on_local_devices}));

class DirectLoadTest : public testing::Test {
 protected:
  void SetUp() override {
    TestPort(*rack_.fabric, get_system_runtime(), 0).fetch_add(offset_, 7);
    ASSERT_EQ(try_load_word(), 7U);
  }
  std::optional<std::uint64_t> try_load_word() {
    WordOperation load{WordOperation::Kind::load, offset_};
    if (reader_.load_words(Incarnation::none, {&load, 1}) == 0) return std::nullopt;
    return load.result;
  }

  LocalRack rack_{make_test_geometry()};
  const PoolOffset offset_ = rack_.map.geometry.get_control_offset();
  const ShardId shard_ = rack_.map.find_extent(offset_).shard;
  const ReplicaChain chain_ = rack_.map.get_chain(shard_);
  shard::DirectReader reader_{std::make_shared<shard::MapCache>(rack_.map),
                              create_replica_mapper(rack_.files, rack_.map).value()};
};

TEST_F(DirectLoadTest, PortLoadsWithoutAnyDevice) {
  rack_.stop_devices();
  EXPECT_EQ(open_inspection_port(*rack_.fabric, get_system_runtime())->load_word(offset_), 7U);
}

TEST_F(DirectLoadTest, ResetOfTheHeadRejectsLoads) {
  ++rack_.devices[to_integer(chain_.head.device)].get_words().reset_count;
  EXPECT_EQ(try_load_word(), std::nullopt);
}

TEST_F(DirectLoadTest, TruncationBehindTheTermWordRejectsLoads) {
  fs::resize_file(rack_.files.get_replica_path(shard_, chain_.tail), kReplicaHeaderBytes);
  EXPECT_EQ(try_load_word(), std::nullopt);
}

TEST_F(DirectLoadTest, OlderCopyInARunningDeviceRejectsLoads) {
  const MappedFile file(rack_.files.get_replica_path(shard_, chain_.tail),
                        kReplicaHeaderBytes + to_integer(rack_.map.geometry.get_end_offset()));
  const std::vector copy(file.get_address(), file.get_address() + kReplicaHeaderBytes +
                                                 to_integer(offset_) + kWordBytes);
  const TestPort writer(*rack_.fabric, get_system_runtime(), 1);
  writer.fetch_add(offset_, 1);
  std::ranges::copy(copy, file.get_address());
  EXPECT_EQ(try_load_word(), std::nullopt);
  writer.fetch_add(offset_ + kWordBytes, 1);
  EXPECT_EQ(try_load_word(), std::nullopt);
}

// Each request adds 1 to one word, so its result is the number of requests that preceded it.
class PipeServerTest : public testing::Test {
 protected:
  static constexpr std::size_t kBulkPipeCount = 200;

  void SetUp() override {
    while (bulk_pipes_.size() < kBulkPipeCount) bulk_pipes_.push_back(&connect_pipe(32 << 10));
  }

  // Returns once the device has accepted the pipe.
  Pipe& connect_pipe(std::size_t ring_bytes) {
    Pipe& pipe = pipes_.emplace_back(rack_.files.get_socket_path(chain_.head.device), ring_bytes);
    send_addition(pipe);
    receive_result(pipe);
    return pipe;
  }

  void send_addition(Pipe& pipe) {
    const auto found = std::ranges::find(pipes_, &pipe, [](Pipe& other) { return &other; });
    const shard::RequestHeader header{.type = shard::RequestType::execute,
                                      .entry_count = 1,
                                      .shard = shard_,
                                      .pool_id = rack_.map.geometry.pool_id,
                                      .term = chain_.term,
                                      .issuer = port_->get_incarnation(),
                                      .sequence = ++request_count_,
                                      .slot = static_cast<std::uint16_t>(found - pipes_.begin())};
    const WordOperation operation{WordOperation::Kind::fetch_add, offset_, 1};
    const shard::ShardOperation addition{to_integer(operation.kind), offset_, 1, 0,
                                         operation.checksum};
    pipe.queue_message(0, shard::get_value_bytes(header), {{shard::get_value_bytes(addition)}});
    pipe.send_queued();
  }

  static std::uint64_t receive_result(Pipe& pipe) {
    std::optional<Message> message;
    while (!(message = pipe.receive_message())) std::this_thread::yield();
    shard::WireReader reader(message->bytes);
    EXPECT_EQ(reader.read_value<shard::ResponseHeader>().status, shard::ResponseStatus::success);
    return reader.read_value<std::uint64_t>();
  }

  // Blocks the device in one request, and queues one on each other bulk pipe.
  void queue_bulk_requests() {
    rack_.gate.is_closed = true;
    for (Pipe* const pipe : bulk_pipes_) send_addition(*pipe);
    EXPECT_TRUE(wait_until([&] { return rack_.gate.has_waiter.load(); }));
  }

  void resume_device() {
    rack_.gate.is_closed = false;
    rack_.gate.is_closed.notify_all();
  }

  LocalRack rack_{make_test_geometry()};
  const TestPort port_{*rack_.fabric, get_system_runtime(), 0};
  const PoolOffset offset_ = rack_.map.geometry.get_control_offset();
  const ShardId shard_ = rack_.map.find_extent(offset_).shard;
  const ReplicaChain chain_ = rack_.map.get_chain(shard_);
  std::deque<Pipe> pipes_;
  std::vector<Pipe*> bulk_pipes_;
  std::uint16_t request_count_ = 0;
};

TEST_F(PipeServerTest, LeaseRequestPrecedesTheQueuedRequestsOfOtherNodes) {
  Pipe& lease_pipe = connect_pipe(Pipe::kMinRingBytes);
  queue_bulk_requests();
  send_addition(lease_pipe);
  resume_device();
  EXPECT_LE(receive_result(lease_pipe) - pipes_.size(), 32U);
  for (Pipe* const pipe : bulk_pipes_) receive_result(*pipe);
}

TEST_F(PipeServerTest, QueuedRequestAdvancesWhenItsThreadIsBoosted) {
  queue_bulk_requests();
  Pipe& pipe = *bulk_pipes_[kBulkPipeCount / 2];
  pipe.set_boosted(true);
  resume_device();
  EXPECT_LE(receive_result(pipe) - pipes_.size(), 32U);
}

// A device's pipe is as urgent as a lease's, and its ring holds the requests of several rounds.
TEST_F(PipeServerTest, UrgentRequestsDoNotStarveBulkRequests) {
  constexpr int kRequestsPerPipe = 2500;
  std::array<Pipe*, 4> urgent_pipes{};
  for (Pipe*& pipe : urgent_pipes) pipe = &connect_pipe(Pipe::kMaxRingBytes);
  queue_bulk_requests();
  for (Pipe* const pipe : urgent_pipes) {
    for (int count = 0; count < kRequestsPerPipe; ++count) send_addition(*pipe);
  }
  resume_device();
  std::uint64_t last_bulk_result = 0;
  for (Pipe* const pipe : bulk_pipes_)
    last_bulk_result = std::max(last_bulk_result, receive_result(*pipe));
  EXPECT_LT(last_bulk_result, request_count_ * 3U / 4);
}

class PipeTest : public testing::Test {
 protected:
  static bool is_readable(const Pipe& pipe) {
    pollfd request{pipe.get_descriptor(), POLLIN};
    return poll(&request, 1, 0) == 1;
  }
  void SetUp() override { server_.handle_socket_event(); }

  TemporaryDirectory directory_;
  const fs::path path_ = directory_.get_path() / "socket";
  ProcessLocalDescriptor listener_ = listen_for_pipes(path_).value();
  std::optional<Pipe> client_{std::in_place, path_, Pipe::kMinRingBytes};
  Pipe server_{ProcessLocalDescriptor::create(
      [this] { return accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); })};
};

TEST_F(PipeTest, EachSideIsWokenUntilALargeMessageHasPassed) {
  const std::vector<std::byte> bytes = make_pattern(1, shard::kMaxMessageBytes);
  client_->queue_message(5, Bytes(bytes).first(9), {{Bytes(bytes).subspan(9)}});
  std::optional<Message> message;
  while (!message) {
    ASSERT_TRUE(server_.stop_polling());
    client_->send_queued();
    ASSERT_TRUE(client_->stop_polling());
    ASSERT_TRUE(is_readable(server_));
    server_.handle_socket_event();
    message = server_.receive_message();
    ASSERT_EQ(is_readable(*client_), client_->get_unsent_bytes() != 0);
    client_->handle_socket_event();
  }
  EXPECT_EQ(message->tag, 5U);
  EXPECT_TRUE(std::ranges::equal(message->bytes, bytes));
}

TEST_F(PipeTest, OversizedMessageFailsThePipe) {
  client_->queue_message(5, make_pattern(1, shard::kMaxMessageBytes + 1));
  client_->send_queued();
  EXPECT_FALSE(server_.receive_message());
  EXPECT_TRUE(server_.has_failed());
}

TEST_F(PipeTest, EndOfTheOtherSideFailsThePipe) {
  client_.reset();
  ASSERT_TRUE(is_readable(server_));
  server_.handle_socket_event();
  EXPECT_TRUE(server_.has_failed());
}

}  // namespace
}  // namespace rackpool::local
