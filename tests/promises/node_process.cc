#include "promises/node_process.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "core/base/errors.h"

namespace rackpool::promises {
namespace {

constexpr int kReplyTimeoutMs = 120'000;

struct Reply {
  std::uint64_t result = 0;
  std::uint32_t is_checkpoint = 0;
  std::uint32_t has_failed = 0;
};

template <typename Message>
bool receive_message(int socket, Message& message) {
  return TEMP_FAILURE_RETRY(::recv(socket, &message, sizeof(message), 0)) == sizeof(message);
}

template <typename Message>
void send_message(int socket, const Message& message) {
  if (::send(socket, &message, sizeof(message), MSG_NOSIGNAL) != sizeof(message)) {
    throw std::runtime_error("the other process has ended");
  }
}

void send_reply(int socket, std::uint64_t result, bool is_checkpoint) {
  std::fflush(stdout);
  send_message(socket, Reply{result, is_checkpoint, testing::Test::HasFailure()});
}

}  // namespace

void NodeContext::reach_checkpoint() const {
  send_reply(socket, 0, /*is_checkpoint=*/true);
  char permission = 0;
  if (!receive_message(socket, permission)) ::_exit(1);
}

void NodeContext::reopen_session() {
  draft.reset();
  session.emplace(get_or_throw(node->open_session(std::chrono::seconds(60))));
}

NodeProcess::NodeProcess(const PoolLocation& location, SharedState& shared) {
  std::array<int, 2> sockets{};
  RACKPOOL_ASSERT(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  std::fflush(stdout);
  pid_ = ::fork();
  RACKPOOL_ASSERT(pid_ >= 0);
  if (pid_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  NodeContext context{child_socket.get(), shared, location};
  serve_requests(context);
}

void NodeProcess::serve_requests(NodeContext& context) {
  for (Request request{}; receive_message(context.socket, request);) {
    std::uint64_t result = 0;
    try {
      result = request.invoke(request.captures.data(), context);
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
    send_reply(context.socket, result, /*is_checkpoint=*/false);
  }
  ::_exit(0);
}

void NodeProcess::send_request(const Request& request) { send_message(socket_.get(), request); }

std::uint64_t NodeProcess::receive_reply(bool is_checkpoint) {
  pollfd readable{.fd = socket_.get(), .events = POLLIN};
  Reply reply;
  const auto id = static_cast<std::uint32_t>(id_);
  if (TEMP_FAILURE_RETRY(::poll(&readable, 1, kReplyTimeoutMs)) != 1 ||
      !receive_message(socket_.get(), reply)) {
    throw std::runtime_error(concatenate("node ", id, " has blocked or crashed"));
  }
  if (reply.has_failed != 0 || (reply.is_checkpoint != 0) != is_checkpoint) {
    throw std::runtime_error(concatenate("an expectation failed in node ", id));
  }
  return reply.result;
}

std::uint64_t NodeProcess::wait_for_result() { return receive_reply(/*is_checkpoint=*/false); }

void NodeProcess::wait_for_checkpoint() { receive_reply(/*is_checkpoint=*/true); }

void NodeProcess::pass_checkpoint() { send_message(socket_.get(), char{1}); }

void NodeProcess::join_rack(NodeId id, std::size_t cache_bytes) {
  id_ = id;
  incarnation_ = Incarnation{run_function([=](NodeContext& context) {
    FenceTime& fence_time = context.shared.fence_times.at(static_cast<std::size_t>(id));
    context.node.emplace(get_or_throw(Node::join({.location = context.location,
                                                  .node_id = id,
                                                  .cache_bytes = cache_bytes,
                                                  .on_event = fence_time.make_event_handler()})));
    context.reopen_session();
    return context.session->get_incarnation();
  })};
}

void NodeProcess::pause_process() const {
  ::kill(pid_, SIGSTOP);
  ::waitpid(pid_, nullptr, WUNTRACED);
}

void NodeProcess::resume_process() const { ::kill(pid_, SIGCONT); }

void NodeProcess::kill_process() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  int status = 0;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL)
      << "node " << static_cast<std::uint32_t>(id_) << " had ended with status " << status;
}

}  // namespace rackpool::promises
