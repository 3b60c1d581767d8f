// One node of a torture run: a process that joins the rack and runs clients until told to leave.
#pragma once

#include <csignal>
#include <filesystem>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::torture {

// The value of a queued get_command_signal(). The process starts with that signal blocked.
enum class NodeCommand {
  // Runs without pacing for a moment, so that a fault that follows lands inside a call.
  burst,
  scribble,
  block_in_section,
  // Ends the load. The node stays in the rack.
  drain,
  read_cold_source,
  leave,
};
[[nodiscard]] inline int get_command_signal() { return SIGRTMIN + 1; }

// Holds the id of the node that last revoked a peer, and so is probably recovering it.
struct RecoveryNotice {
  std::int64_t time = 0;
  std::uint32_t node = 0;
  std::uint32_t reserved = 0;
};
inline constexpr std::string_view kRecoveryNoticeFile = "recovery-notice";

[[nodiscard]] Status run_node_process(const std::filesystem::path& history_directory,
                                      NodeId node_id);

}  // namespace rackpool::torture
