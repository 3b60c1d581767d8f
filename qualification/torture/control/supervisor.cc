#include "qualification/torture/control/supervisor.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>

#include "core/base/errors.h"
#include "tools/rack/process.h"

namespace rackpool::torture {

Result<Supervisor> Supervisor::create(const std::filesystem::path& history_directory,
                                      std::uint32_t first_node, std::uint32_t node_count) {
  Supervisor supervisor;
  supervisor.history_directory_ = history_directory;
  RACKPOOL_TRY(HistoryWriter::open(history_directory / kRecoveryNoticeFile));
  for (std::uint32_t node = first_node; node < first_node + node_count; ++node) {
    RACKPOOL_ASSIGN(history, HistoryWriter::open(get_node_history_path(history_directory, node)));
    supervisor.slots_.emplace(node, Slot{std::move(history)});
  }
  return supervisor;
}

Supervisor::~Supervisor() {
  for (const auto& [node, slot] : slots_) send_signal(node, SIGKILL);
}

std::vector<std::uint32_t> Supervisor::list_nodes() const {
  std::vector<std::uint32_t> nodes;
  nodes.reserve(slots_.size());
  for (const auto& [node, slot] : slots_) nodes.push_back(node);
  return nodes;
}

bool Supervisor::is_running(std::uint32_t node) const { return !!slots_.at(node).process; }

bool Supervisor::has_running_node() const {
  return std::ranges::any_of(slots_, [](const auto& entry) { return !!entry.second.process; });
}

Status Supervisor::start_node(std::uint32_t node) {
  const auto log_path = get_node_history_path(history_directory_, node).replace_extension("log");
  const FileDescriptor log(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log) return make_system_error(concatenate("open ", log_path));
  // Unlike the program's path, this one stays valid if the program is replaced during the run.
  RACKPOOL_ASSIGN(process, ChildProcess::spawn({"/proc/self/exe", "torture", "node", "--history",
                                                history_directory_, "--id", std::to_string(node)},
                                               {.output_descriptor = log.get(),
                                                .error_descriptor = log.get(),
                                                .has_own_process_group = true,
                                                .blocked_signal = get_command_signal()}));
  Slot& slot = slots_.at(node);
  slot.process = std::move(process);
  slot.is_kill_requested = slot.is_leave_requested = false;
  return {};
}

void Supervisor::send_signal(std::uint32_t node, int signal) {
  Slot& slot = slots_.at(node);
  if (signal == SIGKILL) slot.is_kill_requested = true;
  rack::signal_child(slot.process, signal);
}

void Supervisor::send_command(std::uint32_t node, NodeCommand command) {
  Slot& slot = slots_.at(node);
  if (command == NodeCommand::leave) slot.is_leave_requested = true;
  if (slot.process) slot.process.send_signal(get_command_signal(), static_cast<int>(command));
}

void Supervisor::reap_node(std::uint32_t node) {
  Slot& slot = slots_.at(node);
  const std::optional<int> status = slot.process ? slot.process.try_reap() : std::nullopt;
  if (!status) return;
  const bool is_requested = WIFSIGNALED(*status)
                                ? slot.is_kill_requested && WTERMSIG(*status) == SIGKILL
                                : slot.is_leave_requested && WEXITSTATUS(*status) == 0;
  slot.history.append_event({.value = static_cast<std::uint64_t>(*status),
                             .node = static_cast<std::uint16_t>(node),
                             .kind = RecordKind::process_exited,
                             .outcome = is_requested ? Outcome::ok : Outcome::undocumented_error});
}

void Supervisor::reap_all_nodes() {
  for (const auto& [node, slot] : slots_) reap_node(node);
}

}  // namespace rackpool::torture
