#include "qualification/replay/device_rack.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "services/daemon/channel.h"
#include "tools/rack/device_launcher.h"
#include "tools/rack/teardown.h"

namespace rackpool::replay {
namespace {

using daemon::Transport;

void serve_faults(const daemon::RackLayout& rack, const daemon::Settings& settings, int socket) {
  const Status status = rack::start_pool_process(rack, settings, rack::StartMode::detached);
  std::ignore = daemon::send_message(
      socket,
      status ? daemon::Message::object()
             : daemon::Message{{"code", status.error().code}, {"text", status.error().message}});
  while (const auto request = daemon::receive_frame(socket).value_or(std::nullopt)) {
    const std::uint32_t device_id = request->at("device");
    rack::inject_device_fault(rack, request->at("kind").get<std::string>(), {&device_id, 1})
        .or_else([](const Error& error) { std::cerr << "rackpool: " << error.describe() << '\n'; });
  }
  std::ignore = rack::stop_rack(rack);
  ::rmdir(rack.directory.c_str());
}

}  // namespace

DeviceRack::~DeviceRack() {
  socket_ = {};
  if (pid_ > 0) TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

Status DeviceRack::start_devices(const std::filesystem::path& directory, const PoolOptions& options,
                                 std::uint32_t device_count, bool maps_devices) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return make_system_error("cannot create a socket");
  socket_ = FileDescriptor(sockets[0]);
  FileDescriptor child_socket(sockets[1]);
  pid_ = ::fork();
  if (pid_ < 0) return make_system_error("cannot start a process");
  if (pid_ == 0) {
    socket_ = {};
    ::setsid();
    [&]() noexcept {
      serve_faults({directory},
                   {.pool = options,
                    .transport = options.is_native ? Transport::native
                                 : maps_devices    ? Transport::file
                                                   : Transport::tcp,
                    .device_count = device_count,
                    .explicit_keys = {"pool.transport"}},
                   child_socket.get());
    }();
    ::_exit(0);
  }
  child_socket = {};
  RACKPOOL_ASSIGN(reply, daemon::receive_frame(socket_.get()));
  if (!reply || reply->empty()) return {};
  return make_error(reply->at("code").get<ErrorCode>(), reply->at("text").get<std::string>());
}

Status DeviceRack::request_fault(std::string_view kind, std::uint32_t device_id) const {
  return daemon::send_message(socket_.get(), {{"kind", kind}, {"device", device_id}});
}

}  // namespace rackpool::replay
