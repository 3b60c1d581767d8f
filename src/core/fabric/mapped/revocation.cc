#include "core/fabric/mapped/revocation.h"

#include <linux/membarrier.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>
#include <vector>

#include "core/base/errors.h"
#include "core/base/waiting.h"

namespace rackpool {
namespace {

// A slot holds an incarnation above a thread id, and is free for every later incarnation. Slots
// only grow, so a stale thread cannot overwrite a successor's, and an incarnation's slots are a
// prefix of the table.
constexpr int kThreadIdBits = 64 - kIncarnationBits;
// The low half of `process_id` names the process of the threads, and the high half that of the
// node. Version 0.2.0 reads and writes only the low half.
constexpr int kNodeProcessShift = 32;
constexpr std::size_t kFirstPageSlotCount = (4096 - offsetof(ThreadTable, slots)) / kWordBytes;

pid_t get_thread_id(std::uint64_t slot) {
  return static_cast<pid_t>(slot & ((std::uint64_t{1} << kThreadIdBits) - 1));
}

// A listing can skip a thread while another one exits, so there are two. Returns false if one
// fails.
bool append_all_threads(pid_t process_id, std::vector<pid_t>& thread_ids) {
  for (int pass = 0; pass < 2; ++pass) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(concatenate("/proc/", process_id, "/task"),
                                                   error);
         entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      thread_ids.push_back(std::stoi(entry->path().filename()));
    }
    if (error && error != std::errc::no_such_file_or_directory) return false;
  }
  return true;
}

}  // namespace

Incarnation get_slot_incarnation(std::uint64_t slot) { return Incarnation{slot >> kThreadIdBits}; }

bool signal_threads(const ThreadTable& table, Incarnation incarnation) {
  std::vector<pid_t> thread_ids;
  for (const auto& slot : table.slots) {
    const std::uint64_t value = slot.load();
    if (get_slot_incarnation(value) != incarnation) break;
    thread_ids.push_back(get_thread_id(value));
  }
  // Loaded after the slots: it is zero if their first page was lost.
  const auto process_id = static_cast<pid_t>(table.process_id.load());
  if (process_id == 0) return false;
  // A later page that was lost looks like the end of the slots in use.
  if (thread_ids.size() >= kFirstPageSlotCount && !append_all_threads(process_id, thread_ids))
    return false;
  return std::ranges::count_if(thread_ids, [&](pid_t thread_id) {
           return tgkill(process_id, thread_id, SIGURG) != 0 && errno != ESRCH;
         }) == 0;
}

bool register_for_membarrier() {
  return syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED, 0, 0) == 0;
}

bool interrupt_running_threads() {
  return syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL_EXPEDITED, 0, 0) == 0;
}

Status prepare_for_revocation(ThreadTable& table, pid_t node_process_id) {
  if (!register_for_membarrier())
    return make_system_error("cannot register for membarrier, which revocation needs");
  table.process_id.store(static_cast<std::uint64_t>(node_process_id) << kNodeProcessShift |
                         getpid());
  return {};
}

bool register_for_revocation(ThreadTable& table, Incarnation incarnation, pid_t thread_id) {
  const std::uint64_t own = to_integer(incarnation) << kThreadIdBits | thread_id;
  for (auto& slot : table.slots) {
    std::uint64_t value = slot.load();
    while (get_slot_incarnation(value) < incarnation) {
      if (slot.compare_exchange_strong(value, own)) return true;
    }
    if (value == own) return true;
    if (get_slot_incarnation(value) > incarnation) return false;
  }
  for (auto& slot : table.slots) {
    std::uint64_t value = slot.load();
    if (get_slot_incarnation(value) == incarnation &&
        tgkill(getpid(), get_thread_id(value), 0) != 0 &&
        slot.compare_exchange_strong(value, own)) {
      return true;
    }
  }
  // A full table makes the revoker signal every thread of the process.
  return true;
}

pid_t get_node_process_id(const ThreadTable& table) {
  const std::uint64_t word = table.process_id.load();
  const std::uint64_t node_process_id = word >> kNodeProcessShift;
  return static_cast<pid_t>(node_process_id != 0 ? node_process_id : word);
}

bool has_process_exited(const ThreadTable& table) {
  const FileDescriptor process = open_process(get_node_process_id(table));
  return process ? wait_until_readable(process, Duration::zero()) : errno == ESRCH;
}

}  // namespace rackpool
