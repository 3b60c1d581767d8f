#include "services/container/container_streams.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <csignal>
#include <cstring>

#include "core/base/errors.h"
#include "core/base/parallel.h"

namespace rackpool::mount {
namespace {

// The capacity of a pipe.
constexpr std::size_t kBufferBytes = 64 << 10;
constexpr auto kForegroundPollInterval = std::chrono::milliseconds(100);

// Whether standard input is the controlling terminal, and another job is in its foreground.
bool is_in_background() {
  const pid_t foreground_group = ::tcgetpgrp(STDIN_FILENO);
  return foreground_group > 0 && foreground_group != ::getpgrp();
}

bool are_output_streams_one_file() {
  struct stat output = {};
  struct stat error = {};
  return ::fstat(STDOUT_FILENO, &output) == 0 && ::fstat(STDERR_FILENO, &error) == 0 &&
         output.st_dev == error.st_dev && output.st_ino == error.st_ino;
}

// Another process may have made a standard stream non-blocking.
void wait_for_event(int descriptor, short event) {
  pollfd entry{.fd = descriptor, .events = event};
  ::poll(&entry, 1, -1);
}

// Returns false, and sets errno, if a write fails.
bool write_fully(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::write(descriptor, bytes.data(), bytes.size()));
    if (count >= 0) {
      bytes.remove_prefix(count);
    } else if (errno == EAGAIN) {
      wait_for_event(descriptor, POLLOUT);
    } else {
      return false;
    }
  }
  return true;
}

// Copies until `source` ends or fails. Returns false if a write fails. errno is 0 after the end of
// `source`, and otherwise that of the failure.
bool copy_stream(int source, int target) {
  std::array<char, kBufferBytes> buffer;
  while (true) {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(source, buffer.data(), buffer.size()));
    if (count > 0) {
      if (!write_fully(target, std::string_view(buffer.data(), count))) return false;
    } else if (count < 0 && errno == EAGAIN) {
      wait_for_event(source, POLLIN);
    } else {
      if (count == 0) errno = 0;
      return true;
    }
  }
}

FileDescriptor open_terminal_slave(int master) {
  return FileDescriptor(::ioctl(master, TIOCGPTPEER, O_NOCTTY | O_CLOEXEC));
}

Status start_detached_thread(auto body) {
  std::jthread thread;
  RACKPOOL_TRY(start_thread(thread, std::move(body)));
  thread.detach();
  return {};
}

// With SIGTTIN blocked, a read from the background fails with EIO and stops no process.
Status copy_input(int target) {
  const bool is_terminal = ::isatty(STDIN_FILENO) != 0;
  while (true) {
    if (!copy_stream(STDIN_FILENO, target)) return {};
    // nohup leaves a write-only descriptor, and a service manager may pass a listening socket.
    if (errno == 0 || errno == EBADF || errno == ENOTCONN) return {};
    if (!is_terminal) return make_system_error("cannot read the container's standard input");
    // After a hangup, the process has no controlling terminal.
    if (errno != EIO || ::tcgetpgrp(STDIN_FILENO) <= 0) return {};
    std::this_thread::sleep_for(kForegroundPollInterval);
  }
}

}  // namespace

winsize get_terminal_size() {
  winsize size{};
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::ioctl(stream, TIOCGWINSZ, &size) == 0) break;
  }
  return size;
}

Result<pid_t> ContainerStreams::spawn_runc(const std::vector<std::string>& arguments,
                                           SpawnOptions options) {
  RACKPOOL_ASSIGN(output, open_output_pipe(STDOUT_FILENO));
  // One pipe keeps the order of the container's writes.
  RACKPOOL_ASSIGN(error, are_output_streams_one_file() ? Result<FileDescriptor>()
                                                       : open_output_pipe(STDERR_FILENO));
  RACKPOOL_ASSIGN(input, has_terminal_ ? Result<FileDescriptor>() : open_input_pipe());
  if (has_terminal_) {
    sockaddr_un address{.sun_family = AF_UNIX};
    std::string_view(kConsoleSocketName).copy(address.sun_path, sizeof address.sun_path - 1);
    console_ = FileDescriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::bind(console_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
        ::listen(console_.get(), 1) != 0) {
      return make_system_error(concatenate("listen on ", kConsoleSocketName));
    }
  }
  options.input_descriptor = input.get();
  options.output_descriptor = output.get();
  options.error_descriptor = error ? error.get() : output.get();
  return spawn_process(arguments, options);
}

Result<FileDescriptor> ContainerStreams::open_input_pipe() {
  RACKPOOL_ASSIGN(pipe, create_pipe());
  RACKPOOL_TRY(start_input_thread(std::move(pipe.writer)));
  return std::move(pipe.reader);
}

Result<FileDescriptor> ContainerStreams::open_output_pipe(int stream) {
  RACKPOOL_ASSIGN(pipe, create_pipe());
  RACKPOOL_TRY(start_output_thread(std::move(pipe.reader), stream));
  return std::move(pipe.writer);
}

// The status is set before the container sees the end of its input.
Status ContainerStreams::start_input_thread(FileDescriptor target) {
  std::promise<Status> promise;
  input_status_ = promise.get_future();
  return start_detached_thread([writer = std::move(target), result = std::move(promise)]() mutable {
    result.set_value(copy_input(writer.get()));
    // A terminal cannot be closed in one direction. The first of these ends a partial line.
    if (::isatty(writer.get()) != 0) write_fully(writer.get(), "\x04\x04");
  });
}

// After a failure, the container's writes fail too: its pipe has no reader, or its terminal is hung
// up. The end of a pipeline, such as `head`, is no error of this process.
Status ContainerStreams::start_output_thread(FileDescriptor source, int stream) {
  std::promise<Status> promise;
  output_statuses_.push_back(promise.get_future());
  return start_detached_thread(
      [reader = std::move(source), stream, result = std::move(promise)]() mutable {
        Status status;
        const bool is_complete = copy_stream(reader.get(), stream);
        if (!is_complete && errno != EPIPE) {
          status = make_system_error(concatenate("cannot write the container's standard ",
                                                 stream == STDOUT_FILENO ? "output" : "error"));
        }
        if (!is_complete && ::isatty(reader.get()) != 0)
          ::ioctl(open_terminal_slave(reader.get()).get(), TIOCVHANGUP);
        reader = {};
        result.set_value(std::move(status));
        ::kill(::getpid(), SIGCHLD);
      });
}

Status ContainerStreams::receive_terminal() {
  if (!std::exchange(is_console_connected_, true)) {
    console_ = FileDescriptor(::accept4(console_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    return console_ ? Status{} : make_system_error(concatenate("accept on ", kConsoleSocketName));
  }
  const FileDescriptor connection = std::move(console_);
  char byte = 0;
  iovec payload{&byte, sizeof byte};
  int number = -1;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof number)> control{};
  msghdr header{.msg_iov = &payload,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  // If runc has failed, it reports why.
  if (::recvmsg(connection.get(), &header, MSG_CMSG_CLOEXEC) == 0) return {};
  std::memcpy(&number, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof number);
  if (number <= STDERR_FILENO)
    return make_error(ErrorCode::io_error, "cannot receive the container's terminal from runc");
  terminal_master_ = FileDescriptor(number);
  terminal_slave_ = open_terminal_slave(number);
  if (!terminal_slave_) return make_system_error("cannot open the container's terminal");
  // This process's terminal adds the carriage returns, so that a file or a pipe gets none.
  termios attributes{};
  ::tcgetattr(number, &attributes);
  attributes.c_oflag &= ~ONLCR;
  ::tcsetattr(number, TCSANOW, &attributes);
  update_terminal();
  FileDescriptor reader(::fcntl(number, F_DUPFD_CLOEXEC, 0));
  FileDescriptor writer(::fcntl(number, F_DUPFD_CLOEXEC, 0));
  if (!reader || !writer) return make_system_error("cannot duplicate the container's terminal");
  RACKPOOL_TRY(start_output_thread(std::move(reader), STDOUT_FILENO));
  return start_input_thread(std::move(writer));
}

void ContainerStreams::update_terminal() {
  if (!terminal_master_) return;
  if (const winsize size = get_terminal_size();
      size.ws_row != terminal_size_.ws_row || size.ws_col != terminal_size_.ws_col) {
    terminal_size_ = size;
    ::ioctl(terminal_master_.get(), TIOCSWINSZ, &size);
  }
  termios attributes{};
  if (saved_attributes_ || is_in_background() || ::tcgetattr(STDIN_FILENO, &attributes) != 0)
    return;
  saved_attributes_ = attributes;
  ::cfmakeraw(&attributes);
  attributes.c_oflag |= OPOST;
  ::tcsetattr(STDIN_FILENO, TCSANOW, &attributes);
}

void ContainerStreams::restore_terminal() {
  if (saved_attributes_ && !is_in_background())
    ::tcsetattr(STDIN_FILENO, TCSANOW, &*saved_attributes_);
  saved_attributes_.reset();
}

std::optional<Status> ContainerStreams::get_output_status() const {
  Status status;
  for (const std::shared_future<Status>& result : output_statuses_) {
    if (result.wait_for(Duration::zero()) != std::future_status::ready) return std::nullopt;
    if (status) status = result.get();
  }
  if (status && input_status_.valid() &&
      input_status_.wait_for(Duration::zero()) == std::future_status::ready) {
    return input_status_.get();
  }
  return status;
}

}  // namespace rackpool::mount
