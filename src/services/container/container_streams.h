// Copies between this process's standard streams and a container's pipes or pseudo-terminal.
//
// The container never gets the streams themselves. runc would give their files to the container's
// user, and the container could open an input file for writing through /proc/self/fd. runc's own
// copying is not used either: it ignores write errors, and reads a terminal from the background.
#pragma once

#include <sys/ioctl.h>
#include <termios.h>

#include <future>
#include <optional>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "services/support/process.h"

namespace rackpool::mount {

// The socket in the working directory to which runc sends the pseudo-terminal.
inline constexpr const char* kConsoleSocketName = "console.sock";

// Returns the size of the terminal of a standard stream, or zeros if there is none.
[[nodiscard]] winsize get_terminal_size();

// Its threads are detached, because a read or write of a standard stream can block for ever. The
// caller blocks SIGCHLD, SIGPIPE, SIGTTIN and SIGXFSZ before it calls any method.
class ContainerStreams {
 public:
  explicit ContainerStreams(bool has_terminal) : has_terminal_(has_terminal) {}
  ContainerStreams(const ContainerStreams&) = delete;
  ContainerStreams& operator=(const ContainerStreams&) = delete;
  ~ContainerStreams() { restore_terminal(); }

  // Starts copying, and then starts runc on the container's ends of the pipes.
  [[nodiscard]] Result<pid_t> spawn_runc(const std::vector<std::string>& arguments,
                                         SpawnOptions options);
  // `receive_terminal` is due whenever this is readable. It is negative if none is expected.
  [[nodiscard]] int get_console_descriptor() const { return console_.get(); }
  [[nodiscard]] Status receive_terminal();
  // Passes on the terminal's size, and puts it in raw mode while this process is in the foreground.
  // No signal announces that a running job has moved there.
  void update_terminal();
  void restore_terminal();
  // Lets the terminal's output end. Until this call, the container can open its terminal again.
  void close_terminal_slave() { terminal_slave_ = {}; }
  // Returns nullopt until all output has been copied, and then the first write error other than
  // EPIPE, or else any read error of standard input. This process gets SIGCHLD at the end of each
  // output stream.
  [[nodiscard]] std::optional<Status> get_output_status() const;

 private:
  // Both return the container's end of a new pipe.
  [[nodiscard]] Result<FileDescriptor> open_input_pipe();
  [[nodiscard]] Result<FileDescriptor> open_output_pipe(int stream);
  [[nodiscard]] Status start_input_thread(FileDescriptor target);
  [[nodiscard]] Status start_output_thread(FileDescriptor source, int stream);

  bool has_terminal_;
  // The listening socket, and then runc's connection.
  FileDescriptor console_;
  bool is_console_connected_ = false;
  FileDescriptor terminal_master_;
  // A read of the master fails with EIO while no process has the slave open.
  FileDescriptor terminal_slave_;
  winsize terminal_size_{};
  // Set while standard input is in raw mode.
  std::optional<termios> saved_attributes_;
  std::shared_future<Status> input_status_;
  std::vector<std::shared_future<Status>> output_statuses_;
};

}  // namespace rackpool::mount
