// Starting and awaiting other programs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

inline constexpr int kFirstInheritedDescriptor = 3;

struct Pipe {
  FileDescriptor reader;
  FileDescriptor writer;
};

// Both ends are closed by exec.
[[nodiscard]] Result<Pipe> create_pipe();

struct SpawnOptions {
  // Whether the child has a session of its own, and /dev/null as its standard streams.
  bool is_detached = false;
  // The child has these from kFirstInheritedDescriptor on, and no others but its standard streams.
  std::vector<int> descriptors;
  // Each that is not negative replaces a standard stream of the child.
  int input_descriptor = -1;
  int output_descriptor = -1;
  int error_descriptor = -1;
  // Whether the terminal's signals miss a child that is not detached.
  bool has_own_process_group = false;
  // Unless it is 0, the only signal that starts blocked.
  int blocked_signal = 0;
};

// Searches $PATH for `arguments[0]`. The child starts with no signal ignored, and may outlive this
// process.
[[nodiscard]] Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                                          const SpawnOptions& options);

// Opens `program`, so that every later `spawn_process` of that path executes the same file, even
// after a package upgrade has replaced it. Has no effect if `program` is missing. No other thread
// may exist. The child must set its own command name, which Linux may derive from a descriptor.
void pin_program(const std::filesystem::path& program);

// Owns a child. The destructor kills and reaps it.
class ChildProcess {
 public:
  [[nodiscard]] static Result<ChildProcess> spawn(const std::vector<std::string>& arguments,
                                                  const SpawnOptions& options);
  // Calls `run_child` in a copy of this process, which dies with the calling thread. If the call
  // returns, the exit code is 1.
  [[nodiscard]] static Result<ChildProcess> fork(const std::function<void()>& run_child);

  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  ChildProcess& operator=(ChildProcess other) noexcept {
    std::swap(pid_, other.pid_);
    return *this;
  }
  ~ChildProcess();

  // Whether there is a child that has not been reaped. The other methods require one.
  explicit operator bool() const { return pid_ != 0; }
  [[nodiscard]] pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number, int value = 0) const;
  // Reaps the child and returns its wait status, if it ends within `timeout`.
  [[nodiscard]] std::optional<int> try_reap(Duration timeout = {});

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  pid_t pid_ = 0;
};

// Runs a detached child to its end, and fails unless its exit code is 0.
[[nodiscard]] Status run_process(const std::vector<std::string>& arguments,
                                 std::vector<int> descriptors = {});

// Removes files that a container has written. std::filesystem::remove_all would use one descriptor
// for each level of the tree, and would enter mounts.
[[nodiscard]] Status remove_container_files(const std::filesystem::path& path);

// A caller such as `nohup` may have set this.
[[nodiscard]] bool is_signal_ignored(int number);

// Redirects the standard streams to /dev/null, and closes every other descriptor but `kept`.
void close_descriptors_except(std::vector<int> kept);

}  // namespace rackpool
