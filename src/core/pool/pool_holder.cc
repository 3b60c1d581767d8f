#include "core/pool/pool_holder.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/fabric/pool_file/session_record.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "core/pool/pool_counters.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* kHolderName = "pool-holder";
constexpr Duration kPollInterval = 100ms;
constexpr Duration kExitTimeout = 5s;

// Shared locks of the snapshot directory, which need no free space. A caller holds kRequestLock
// until the newest holder has attempted a save and taken kResponseLock, after kFailureLock if the
// attempt failed. The holder releases both once the request has ended.
constexpr off_t kRequestLock = 0;
constexpr off_t kResponseLock = 1;
constexpr off_t kFailureLock = 2;
// Each holder locks one byte from here on, of that directory or, for a file on a disk, of the one
// that contains its path. A newer holder's byte is higher.
constexpr off_t kHolderLocks = 3;
constexpr off_t kUnboundedLength = 0;

bool try_set_lock(int descriptor, short type, off_t start, off_t length = 1) {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return fcntl(descriptor, F_OFD_SETLK, &range) == 0;
}

bool is_locked(int descriptor, off_t start, off_t length = 1) {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return fcntl(descriptor, F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

bool has_holder(int descriptor) { return is_locked(descriptor, kHolderLocks, kUnboundedLength); }

// Lets the writer continue, and returns the position of the holder's byte.
off_t register_holder(int descriptor, const FileDescriptor& socket) {
  off_t position = kHolderLocks;
  while (is_locked(descriptor, position, kUnboundedLength)) ++position;
  try_set_lock(descriptor, F_RDLCK, position);
  send(socket.get(), "", 1, MSG_NOSIGNAL);
  return position;
}

void wait_for_message(const ProcessLocalDescriptor& socket) {
  char byte = 0;
  TEMP_FAILURE_RETRY(recv(socket.get(), &byte, 1, 0));
}

bool wait_for_stop_signal(Duration timeout) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  const timespec interval{.tv_nsec = timeout / 1ns};
  return sigtimedwait(&signals, nullptr, &interval) > 0;
}

class MemoryPoolHolder {
 public:
  explicit MemoryPoolHolder(SnapshotWriter writer) : writer_(std::move(writer)) {}

  // `socket` becomes readable at the writer's end.
  void hold_pool(FileDescriptor& socket) {
    cache_session_state();
    const off_t position = register_holder(directory_, socket);
    const auto has_successor = [&] {
      return is_locked(directory_, position + 1, kUnboundedLength);
    };
    while (!wait_until_readable(socket, kPollInterval)) {
      if (writer_.is_directory_deleted()) return;
      cache_session_state();
      if (!has_successor()) respond_to_request();
    }
    bool is_stopping = false;
    for (bool has_attempted = false; !has_successor() && writer_.needs_snapshot();) {
      socket = {};
      cache_session_state();
      respond_to_request();
      if (!has_attempted && (is_stopping || writer_.is_file_deleted()) && !file_.has_writer() &&
          !is_pool_in_use(file_)) {
        has_attempted = true;
        if (try_save_pool() || !writer_.is_file_deleted()) return;
      }
      if (wait_for_stop_signal(kPollInterval)) {
        is_stopping = true;
        has_attempted = false;
      }
    }
  }

 private:
  void respond_to_request() {
    if (!is_locked(directory_, kRequestLock)) {
      if (std::exchange(has_responded_, false)) try_set_lock(directory_, F_UNLCK, kResponseLock, 2);
    } else if (!std::exchange(has_responded_, true)) {
      wait_for_unused_executor(file_);
      if (!try_save_pool()) try_set_lock(directory_, F_RDLCK, kFailureLock);
      try_set_lock(directory_, F_RDLCK, kResponseLock);
    }
  }

  // logind deletes the session record with the pool file. The cached generation never decreases.
  void cache_session_state() {
    const Result<Superblock> superblock = read_superblock(file_);
    if (!superblock) return;
    // The writer may begin the next generation and be killed between two calls.
    if (!superblock->is_in_use() && superblock->generation >= session_state_.generation)
      session_state_ = {.generation = superblock->generation + 1};
    const Result<SessionState> state =
        SessionRecord::load_state(get_session_user(*superblock), superblock->instance_id);
    if (state && state->generation >= session_state_.generation) session_state_ = *state;
  }

  // An older copy may have overwritten the file. It gets no record, so its verification fails.
  [[nodiscard]] Status restore_session_record() const {
    RACKPOOL_ASSIGN(superblock, read_superblock(file_));
    RACKPOOL_ASSIGN(
        generation_record,
        load_generation_record(get_record_user(file_.get_descriptor()), superblock.instance_id));
    if (superblock.generation != session_state_.generation ||
        superblock.generation < generation_record.generation)
      return {};
    RACKPOOL_ASSIGN(record,
                    SessionRecord::open(get_session_user(superblock), superblock.instance_id));
    if (record->get_state().generation == 0) record->get_state() = session_state_;
    return {};
  }

  [[nodiscard]] Status end_abandoned_session() const {
    RACKPOOL_ASSIGN(is_abandoned, is_session_abandoned(file_));
    if (!is_abandoned) return {};
    RACKPOOL_TRY(restore_session_record());
    // A description of its own, whose writer lock ends with this call.
    RACKPOOL_ASSIGN(
        file, PoolFile::open_unverified(concatenate("/proc/self/fd/", file_.get_descriptor())));
    RACKPOOL_ASSIGN(session, WriteSession::begin(file, raise_tokens_of_stopped_file));
    return session->end();
  }

  // Does nothing while the pool is in use.
  [[nodiscard]] Status save_pool() const {
    RACKPOOL_TRY(end_abandoned_session());
    if (file_.has_writer() || is_pool_in_use(file_)) return {};
    // A stale file must not replace the snapshot.
    RACKPOOL_TRY(file_.verify_state());
    return writer_.save_snapshot();
  }

  // Returns false if a later attempt may succeed.
  [[nodiscard]] bool try_save_pool() const {
    const Status status = save_pool();
    return status || has_error(status, ErrorCode::corrupt);
  }

  const SnapshotWriter writer_;
  const PoolFile& file_ = writer_.get_file();
  const int directory_ = writer_.get_directory().descriptor.get();
  SessionState session_state_;
  bool has_responded_ = false;
};

void hold_memory_pool(const fs::path& path, FileDescriptor& socket) {
  std::optional<SnapshotWriter> writer = SnapshotWriter::open(path).value_or(std::nullopt);
  if (!writer) return;
  // Keeps the holder's lock until the pool file is closed.
  const FileDescriptor directory(dup(writer->get_directory().descriptor.get()));
  MemoryPoolHolder(std::move(*writer)).hold_pool(socket);
}

// Linux reports a failed write-back to each description that was open at the time. After the
// synchronisation, no page of the killed writer is left that could fail.
void hold_disk_pool(const fs::path& path, FileDescriptor& socket) {
  const Result<PoolFile> file = PoolFile::open_unverified(path);
  if (!file) return;
  const auto directory = ProcessLocalDescriptor::open(path.parent_path(), O_RDONLY | O_DIRECTORY);
  register_holder(directory.get(), socket);
  while (!wait_until_readable(socket, 1h)) {
  }
  const Result<Superblock> superblock = read_superblock(*file);
  if (!superblock || !superblock->is_in_use()) return;
  // Both calls record their errors for the pool's stop.
  [[maybe_unused]] const Status status =
      file->check_write_errors().and_then([&] { return file->synchronise(); });
}

// The holder keeps no terminal, process group or output of its writer.
void reset_process_state(std::span<char*> arguments, int socket) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  setsid();
  dup2(socket, STDIN_FILENO);
  const int null_device = open("/dev/null", O_WRONLY);
  dup2(null_device, STDOUT_FILENO);
  dup2(null_device, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  // A signal for the writer's name or arguments must not reach this process.
  prctl(PR_SET_NAME, kHolderName);
  for (const char* text = kHolderName; char* const argument : arguments)
    std::strncpy(argument, std::exchange(text, ""), std::strlen(argument));
}

ProcessLocalDescriptor fork_holder(const fs::path& path, std::span<char*> arguments,
                                   void (*hold_pool)(const fs::path&, FileDescriptor&)) {
  std::array sockets{-1, -1};
  auto socket = ProcessLocalDescriptor::create([&] {
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data());
    return sockets[0];
  });
  if (FileDescriptor peer_socket(sockets[1]); socket) {
    const pid_t child_id = fork();
    if (child_id == 0 && fork() == 0) {
      reset_process_state(arguments, peer_socket.get());
      FileDescriptor input(STDIN_FILENO);
      const Status status = catch_exceptions([&] { hold_pool(path, input); });
      _exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    if (child_id == 0) _exit(EXIT_SUCCESS);
    if (child_id > 0) TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));
  }
  wait_for_message(socket);
  return socket;
}

}  // namespace

// Nothing but a reboot deletes root's pool.
PoolHolder PoolHolder::start_for_memory_pool(const fs::path& path, std::span<char*> arguments) {
  const bool is_needed =
      SnapshotWriter::open(path)
          .map([](const auto& writer) { return writer && writer->get_directory().user_id != 0; })
          .value_or(false);
  return is_needed ? PoolHolder(fork_holder(path, arguments, hold_memory_pool)) : PoolHolder();
}

PoolHolder PoolHolder::start_for_disk_pool(const fs::path& path, std::span<char*> arguments) {
  const bool is_needed =
      PoolFile::open_unverified(path)
          .map([](const PoolFile& file) { return !file.is_device() && !file.is_in_memory(); })
          .value_or(false);
  return is_needed ? PoolHolder(fork_holder(path, arguments, hold_disk_pool)) : PoolHolder();
}

PoolHolder::~PoolHolder() {
  if (socket_ && shutdown(socket_.get(), SHUT_WR) == 0) wait_for_message(socket_);
}

Status save_held_pool(const fs::path& snapshot_directory) {
  const auto directory = ProcessLocalDescriptor::open(snapshot_directory, O_RDONLY | O_DIRECTORY);
  const auto wait_for_response_lock = [&](bool is_held) {
    Backoff backoff(get_system_runtime(), 1ms, 10ms);
    while (has_holder(directory.get()) && is_locked(directory.get(), kResponseLock) != is_held)
      backoff.sleep();
  };
  if (!directory) return {};
  wait_for_response_lock(/*is_held=*/false);
  if (!try_set_lock(directory.get(), F_RDLCK, kRequestLock))
    return has_holder(directory.get()) ? make_system_error("cannot reach pool-holder") : Status{};
  wait_for_response_lock(/*is_held=*/true);
  if (!is_locked(directory.get(), kFailureLock)) return {};
  std::error_code error;
  return make_error(
      ErrorCode::io_error,
      concatenate("the pool's file was deleted, and its values stay only in the ", "process ",
                  kHolderName, ", which cannot save them in ", snapshot_directory, ", where ",
                  format_size(fs::space(snapshot_directory, error).available),
                  " are available; free some space, and repeat the command"));
}

void wait_for_memory_holders(const ProcessLocalDescriptor& snapshot_directory) {
  const TimePoint deadline = get_system_runtime().get_time() + kExitTimeout;
  Backoff backoff(get_system_runtime(), 1ms, 10ms);
  while (has_holder(snapshot_directory.get()) && get_system_runtime().get_time() < deadline)
    backoff.sleep();
}

bool has_disk_holder(const fs::path& directory) {
  return has_holder(ProcessLocalDescriptor::open(directory, O_RDONLY | O_DIRECTORY).get());
}

}  // namespace rackpool
