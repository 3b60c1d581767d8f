#include "qualification/torture/load/node_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include <thread>

#include "core/base/errors.h"
#include "qualification/torture/load/client.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

// Returns the next command, or nullopt after `timeout`.
std::optional<NodeCommand> receive_command(Duration timeout) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, get_command_signal());
  siginfo_t info{};
  const timespec limit{timeout / 1s, (timeout % 1s).count()};
  if (::sigtimedwait(&signals, &info, &limit) < 0) return std::nullopt;
  return static_cast<NodeCommand>(info.si_value.sival_int);
}

class NodeProcess {
 public:
  NodeProcess(Workload workload, HistoryWriter history, FileDescriptor notice_file, NodeId node_id)
      : workload_(std::move(workload)),
        history_(std::move(history)),
        notice_file_(std::move(notice_file)),
        node_id_(node_id) {}

  Status run() {
    const JoinOptions options{.location = workload_.location,
                              .node_id = node_id_,
                              .cache_bytes = workload_.load.get_cache_bytes(node_id_),
                              .on_event = [this](const NodeEvent& event) { record_event(event); }};
    Result<Node> node = Node::join(options);
    // The link may be cut, or the previous process may still hold the id.
    while (has_error(node, ErrorCode::unavailable) || has_error(node, ErrorCode::conflict)) {
      if (forward_command(50ms) == NodeCommand::leave) return {};
      node = Node::join(options);
    }
    RACKPOOL_TRY(node);

    std::vector<std::jthread> threads;
    const std::uint32_t client_count = workload_.load.get_client_count();
    threads.reserve(client_count);
    for (std::uint32_t index = 0; index < client_count; ++index) {
      threads.emplace_back(
          [&, index] { Client(*node, history_, workload_, requests_, index).run(); });
    }
    while (forward_command(1h) != NodeCommand::leave) {
    }
    // On a congested network the clients' last calls can end long after the command.
    threads.clear();
    record_departure();
    return {};
  }

 private:
  std::optional<NodeCommand> forward_command(Duration timeout) {
    const std::optional<NodeCommand> command = receive_command(timeout);
    if (command) requests_.add_command(*command);
    return command;
  }

  void record_departure() {
    const std::uint64_t fault_id = Random()();
    for (const RecordKind kind : {RecordKind::fault_began, RecordKind::fault_ended}) {
      history_.append_event({.subject = fault_id,
                             .node = static_cast<std::uint16_t>(node_id_),
                             .kind = kind,
                             .outcome = Outcome::unknown,
                             .variant = static_cast<std::uint8_t>(FaultKind::leave)});
    }
  }

  void record_event(const NodeEvent& event) {
    const Timestamp now = get_timestamp();
    Record record{.start = now,
                  .end = now,
                  .incarnation = event.incarnation,
                  .node = static_cast<std::uint16_t>(event.node_id)};
    if (event.kind == NodeEvent::Kind::joined) {
      record.kind = RecordKind::joined;
      history_.append(record);
      const Incarnation predecessor = last_incarnation_.exchange(event.incarnation);
      if (predecessor != Incarnation::none) requests_.add_revoked_incarnation(predecessor);
    } else if (event.kind == NodeEvent::Kind::fenced_peer) {
      const RecoveryNotice notice{now, static_cast<std::uint32_t>(node_id_)};
      std::ignore = ::pwrite(notice_file_.get(), &notice, sizeof(notice), 0);
      record.kind = RecordKind::revoked;
      record.start = kMinTimestamp;
      history_.append(record);
      requests_.add_revoked_incarnation(event.incarnation);
    } else if (event.kind == NodeEvent::Kind::damage_detected) {
      record.kind = RecordKind::checksum_mismatch;
      record.value = event.pool_offset;
      record.expected = event.size;
      record.variant = event.reason.starts_with("the value block") ? 1 : 0;
      history_.append(record);
    }
    fmt::print(stderr, "{} event {} node {} incarnation {}: {}\n", format_timestamp(now),
               kEventNames.at(static_cast<std::size_t>(event.kind)), record.node,
               static_cast<std::uint64_t>(event.incarnation), event.reason);
  }

  static constexpr std::array kEventNames{"joined",    "fenced",        "fenced_peer",
                                          "recovered", "pool_replaced", "damage_detected"};

  Workload workload_;
  HistoryWriter history_;
  FileDescriptor notice_file_;
  NodeId node_id_;
  ClientRequests requests_;
  std::atomic<Incarnation> last_incarnation_ = Incarnation::none;
};

}  // namespace

Status run_node_process(const std::filesystem::path& history_directory, NodeId node_id) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  RACKPOOL_ASSIGN(workload, load_workload(history_directory));
  RACKPOOL_ASSIGN(history, HistoryWriter::open(get_node_history_path(
                               history_directory, static_cast<std::uint32_t>(node_id))));
  const std::filesystem::path notice_path = history_directory / kRecoveryNoticeFile;
  FileDescriptor notice_file(::open(notice_path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!notice_file) return make_system_error("open " + notice_path.string());
  return NodeProcess(std::move(workload), std::move(history), std::move(notice_file), node_id)
      .run();
}

}  // namespace rackpool::torture
