#include "qualification/replay/private_rack.h"

#include <fcntl.h>

#include <cstdlib>

#include "core/base/errors.h"
#include "tools/rack/memory_pool.h"

namespace rackpool::replay {

PrivateRack::~PrivateRack() {
  pool_process_ = {};
  devices_.reset();
  std::error_code error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, error);
}

Status PrivateRack::create_rack(const std::filesystem::path& parent_directory,
                                const PoolOptions& options, std::uint32_t device_count,
                                bool maps_devices) {
  std::string directory = parent_directory / "rackpool-replay-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_system_error(concatenate("cannot create a directory in ", parent_directory));
  }
  directory_ = directory;
  if (device_count > 1) {
    devices_ = std::make_unique<DeviceRack>();
    return devices_->start_devices(directory_, options, device_count, maps_devices);
  }
  RACKPOOL_ASSIGN(pool_file, create_unnamed_pool(options));
  pool_file_ = std::move(pool_file);
  const std::string target = concatenate("/proc/self/fd/", pool_file_.get());
  if (::symlink(target.c_str(), (directory_ / "pool").c_str()) != 0) {
    return make_system_error(concatenate("cannot create ", directory_ / "pool"));
  }
  return options.is_native ? start_pool_process() : Status{};
}

Status PrivateRack::start_pool_process() {
  const std::vector<std::string> arguments{
      rack::get_sibling_program("rackpool-pool"), "--pool-file",
      concatenate("/proc/", ::getpid(), "/fd/", pool_file_.get())};
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("cannot create a pipe");
  const FileDescriptor output(pipe_ends[0]);
  auto process = ChildProcess::fork([&] {
    ::dup2(pipe_ends[1], STDOUT_FILENO);
    ::execv(arguments[0].c_str(), rack::make_argument_vector(arguments).data());
  });
  ::close(pipe_ends[1]);
  RACKPOOL_TRY(process);
  pool_process_ = std::move(*process);
  // It prints a line once it serves.
  char first_byte = 0;
  if (::read(output.get(), &first_byte, 1) == 1) return {};
  return make_error(ErrorCode::io_error, concatenate(arguments[0], " failed to start"));
}

Result<FileDescriptor> PrivateRack::create_memory_file(std::uint64_t size) const {
  return create_unnamed_pool({.pool_bytes = size + (std::uint64_t{64} << 20)});
}

Result<FileDescriptor> PrivateRack::create_unnamed_pool(const PoolOptions& options) const {
  const std::filesystem::path staging_directory = directory_ / "staging";
  RACKPOOL_TRY(rack::create_memory_pool(staging_directory, options));
  Result<FileDescriptor> file =
      FileDescriptor(::open((staging_directory / "pool").c_str(), O_RDWR | O_CLOEXEC));
  if (!*file) file = make_system_error("cannot open the pool");
  RACKPOOL_TRY(rack::remove_memory_pool(staging_directory));
  return file;
}

}  // namespace rackpool::replay
