// Starts, signals and reaps the node processes of this machine.
#pragma once

#include <map>

#include "qualification/torture/history/history_file.h"
#include "qualification/torture/load/node_process.h"
#include "services/support/process.h"

namespace rackpool::torture {

// One thread uses it, and must outlive the node processes: they die with their parent thread.
class Supervisor {
 public:
  // Creates the history files of the nodes from `first_node` on, and starts none.
  [[nodiscard]] static Result<Supervisor> create(const std::filesystem::path& history_directory,
                                                 std::uint32_t first_node,
                                                 std::uint32_t node_count);

  Supervisor(Supervisor&&) = default;
  // Kills every node before it waits for any, so that none lives to fence the others.
  ~Supervisor();

  [[nodiscard]] std::vector<std::uint32_t> list_nodes() const;
  [[nodiscard]] bool is_running(std::uint32_t node) const;
  [[nodiscard]] bool has_running_node() const;

  [[nodiscard]] Status start_node(std::uint32_t node);
  // Both do nothing unless the node is running.
  void send_signal(std::uint32_t node, int signal);
  void send_command(std::uint32_t node, NodeCommand command);

  // Records the end of the node's process, if it has ended.
  void reap_node(std::uint32_t node);
  void reap_all_nodes();

 private:
  Supervisor() = default;

  struct Slot {
    HistoryWriter history;
    ChildProcess process;
    bool is_kill_requested = false;
    bool is_leave_requested = false;
  };

  std::filesystem::path history_directory_;
  std::map<std::uint32_t, Slot> slots_;
};

}  // namespace rackpool::torture
