// Feeds arbitrary bytes to a connection of the pool process. Whatever they are, the pool process
// must not crash, must bound its output, and must leave another node's segment unchanged.
#include <unistd.h>

#include <algorithm>

#include "core/base/errors.h"
#include "core/fabric/link.h"
#include "services/pool_process/client_session.h"

namespace rackpool::tcp {
namespace {

const Geometry kGeometry{
    .pool_id = 1, .port_count = 2, .segment_count = 2, .segment_shift = 10, .control_bytes = 256};

PoolService& get_service() {
  static const std::unique_ptr<PoolService> service = [] {
    const auto path =
        std::filesystem::temp_directory_path() / concatenate("frame-fuzzer-", getpid());
    RACKPOOL_ASSERT(create_pool_file(path, kGeometry));
    auto opened = PoolService::open(path).value();
    std::filesystem::remove(path);
    return opened;
  }();
  return *service;
}

// Resets the pool, and returns a bystander that owns segment 0.
Incarnation reset_pool(PoolService& service) {
  const Device& device = service.get_device();
  // The last word of the port lines is the port canary, which stays.
  std::byte* const permissions = device.get_address(kGeometry.get_permission_offset(SegmentId{0}));
  std::fill(device.get_address(PoolOffset{0}), permissions - sizeof(PortLine::unused),
            std::byte{0});
  std::fill(permissions, device.get_address(kGeometry.get_end_offset()), std::byte{0});
  const Incarnation bystander = service.attach(NodeId{1}, 0, Incarnation::none).value();
  device.get_word(kGeometry.get_permission_offset(SegmentId{0}))
      .store(Permission{bystander, true}.encode());
  return bystander;
}

// Delivers `input` in pieces of at most `piece_bytes`, until the session stops reading.
void deliver_bytes(ClientSession& session, Bytes input, std::size_t piece_bytes) {
  using Action = ClientSession::Action;
  for (Action action = Action::receive; action == Action::receive && !input.empty();) {
    const MutableBytes space = session.reserve_input();
    RACKPOOL_ASSERT(space.size() <= 4 * kMaxDataBytes);
    const std::size_t size = std::min({input.size(), space.size(), piece_bytes});
    std::copy_n(input.begin(), size, space.begin());
    input = input.subspan(size);
    session.commit_input(size);
    do {
      action = session.process_requests();
      RACKPOOL_ASSERT(session.get_output().get_size() <= 2 * kMaxDataBytes);
      session.get_output().truncate(0);
    } while (action == Action::resume);
  }
}

// The first byte selects the size of the pieces, and whether a valid attach precedes the input.
void run_connection(Bytes input) {
  if (input.empty()) return;
  PoolService& service = get_service();
  const Incarnation bystander = reset_pool(service);
  const auto selector = std::to_integer<std::size_t>(input.front());
  ClientSession session(service);
  if (selector % 2 == 0) {
    deliver_bytes(session, get_wire_bytes(FrameHeader{FrameType::open, 0, sizeof(OpenRequest)}),
                  SIZE_MAX);
    deliver_bytes(session, get_wire_bytes(OpenRequest{.role = OpenRequest::Role::attach}),
                  SIZE_MAX);
    RACKPOOL_ASSERT(session.is_open());
  }
  deliver_bytes(session, input.subspan(1), selector < 128 ? selector + 1 : SIZE_MAX);

  // A connection may legitimately revoke the bystander, or join it.
  const Device& device = service.get_device();
  if (selector % 2 != 0 || !device.is_attached(bystander)) return;
  RACKPOOL_ASSERT(std::all_of(device.get_address(kGeometry.get_segment_offset(SegmentId{0})),
                              device.get_address(kGeometry.get_segment_offset(SegmentId{1})),
                              [](std::byte value) { return value == std::byte{0}; }));
}

}  // namespace
}  // namespace rackpool::tcp

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rackpool::tcp::run_connection(std::as_bytes(std::span(data, size)));
  return 0;
}
