#include "services/registry/credential_helper.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <functional>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "services/registry/json_document.h"
#include "services/registry/reference.h"
#include "services/registry/text.h"
#include "services/support/process.h"

namespace rackpool::registry {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxOutputBytes = std::size_t{1} << 20;
constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);

struct ProgramResult {
  bool succeeded = false;
  std::string output;
};

// Calls `wait` with short timeouts. Returns false at `deadline`, or after a request on
// `stop_token`.
bool poll_until_ready(const std::function<bool(Duration)>& wait, Clock::time_point deadline,
                      const std::stop_token& stop_token) {
  while (!stop_token.stop_requested() && Clock::now() < deadline) {
    if (wait(std::min<Duration>(deadline - Clock::now(), kStopPollInterval))) return true;
  }
  return false;
}

// Returns nullopt if `poll_until_ready` fails, or after kMaxOutputBytes.
std::optional<std::string> read_until_end(const FileDescriptor& descriptor,
                                          Clock::time_point deadline,
                                          const std::stop_token& stop_token) {
  const auto wait_for_output = [&](Duration timeout) {
    return wait_until_readable(descriptor, timeout);
  };
  std::string output;
  std::array<char, 4096> buffer{};
  while (output.size() <= kMaxOutputBytes &&
         poll_until_ready(wait_for_output, deadline, stop_token)) {
    const ssize_t byte_count = ::read(descriptor.get(), buffer.data(), buffer.size());
    if (byte_count <= 0) return output;
    output.append(buffer.data(), byte_count);
  }
  return std::nullopt;
}

Result<ProgramResult> run_helper_program(const std::string& program, std::string_view input,
                                         Duration timeout, const std::stop_token& stop_token) {
  const FileDescriptor input_file(::memfd_create("credential-helper-input", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  if (!input_file || ::pwrite(input_file.get(), input.data(), input.size(), 0) < 0 ||
      ::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("create the credential helper's streams");
  }
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  auto process = ChildProcess::spawn(
      {program, "get"}, {.input_descriptor = input_file.get(), .output_descriptor = writer.get()});
  if (!process) {
    return make_error(ErrorCode::io_error,
                      "cannot run the credential helper: " + quote_text(process.error().message));
  }
  writer = {};

  const auto deadline = Clock::now() + timeout;
  auto output = read_until_end(reader, deadline, stop_token);
  std::optional<int> wait_status;
  const auto wait_for_exit = [&](Duration interval) {
    wait_status = process->try_reap(interval);
    return wait_status.has_value();
  };
  if (!output || !poll_until_ready(wait_for_exit, deadline, stop_token)) {
    if (stop_token.stop_requested())
      return make_error(ErrorCode::io_error, "the credential helper was cancelled");
    return make_error(ErrorCode::io_error,
                      concatenate("the credential helper ", quote_text(program),
                                  " exceeded its timeout or its output limit of 1 MiB"));
  }
  return ProgramResult{wait_status == 0, std::move(*output)};
}

}  // namespace

Result<std::optional<Credentials>> run_credential_helper(std::string_view helper_name,
                                                         std::string_view registry,
                                                         Duration timeout,
                                                         const std::stop_token& stop_token) {
  if (helper_name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid credential helper name " + quote_text(helper_name));
  }
  const std::string program = concatenate("docker-credential-", helper_name);
  const std::string_view server = registry == kDockerHub ? "https://index.docker.io/v1/" : registry;
  RACKPOOL_ASSIGN(result, run_helper_program(program, server, timeout, stop_token));
  if (!result.succeeded) {
    if (trim_whitespace(result.output) == "credentials not found in native keychain") return {};
    // The output is not quoted, because it may hold a secret.
    return make_error(
        ErrorCode::io_error,
        concatenate("the credential helper ", quote_text(program), " failed for ", server));
  }
  const auto reply = parse_json_object(result.output, "the output of " + quote_text(program));
  if (!reply) return make_error(ErrorCode::io_error, reply.error().message);
  std::string username = get_string_member(*reply, "Username");
  std::string secret = get_string_member(*reply, "Secret");
  if (username.empty() && secret.empty()) return {};
  if (username == "<token>") return Credentials{.identity_token = std::move(secret)};
  return Credentials{.username = std::move(username), .password = std::move(secret)};
}

}  // namespace rackpool::registry
