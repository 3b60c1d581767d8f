#include "services/hosts/fence_agent.h"

#include <strings.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <set>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "services/support/process.h"

namespace rackpool::hosts {
namespace {

// Returns the part of `entry` before `separator` in lower case, or nothing if it is malformed.
std::string parse_key(const std::string& entry, char separator) {
  std::string key = entry.substr(0, entry.find(separator));
  if (key == entry || key.find(' ') != std::string::npos ||
      std::ranges::any_of(entry, [](unsigned char byte) { return byte < ' '; })) {
    return {};
  }
  for (char& letter : key) letter = static_cast<char>(std::tolower(letter));
  return key;
}

Result<std::string> find_plug(const FenceAgent& agent, const std::string& host_name) {
  if (agent.host_map.empty()) return host_name;
  for (const std::string& entry : agent.host_map) {
    if (::strcasecmp(parse_key(entry, ':').c_str(), host_name.c_str()) == 0)
      return entry.substr(host_name.size() + 1);
  }
  // As a plug, the name could select another machine.
  return make_error(ErrorCode::not_found, "pool.fence_host_map has no entry for " + host_name);
}

// Newer agents read `plug`, older ones `port`, and some only `nodename`.
Result<std::string> format_input(const FenceAgent& agent, const std::string& host_name) {
  RACKPOOL_ASSIGN(plug, find_plug(agent, host_name));
  std::string input;
  for (const std::string& parameter : agent.parameters) input += parameter + '\n';
  return concatenate(input, "action=off\nnodename=", host_name, "\nport=", plug, "\nplug=", plug,
                     "\n");
}

}  // namespace

Status FenceAgent::validate_settings() const {
  const auto fail = [](const auto&... parts) {
    return make_error(ErrorCode::invalid_argument, concatenate("pool.fence_", parts...));
  };
  if (!command.empty() && (::access(command.c_str(), X_OK) != 0 || !is_regular_file(command)))
    return fail("command: ", command, " is not the path of a program; it takes no arguments");
  if (timeout < std::chrono::milliseconds(1)) return fail("timeout must be at least 1ms");
  // A fixed target would power one host off, and have another one declared dead.
  const std::set<std::string> reserved_keys{"action", "option", "nodename", "plug", "port"};
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    // The entry may hold a password, so the error does not quote it.
    const std::string key = parse_key(parameters[index], '=');
    if (key.empty()) return fail("parameters: entry ", index + 1, " is not one line NAME=VALUE");
    if (reserved_keys.contains(key))
      return fail("parameters: RackPool sets '", key, "' itself; see pool.fence_host_map");
  }
  std::set<std::string> names;
  std::set<std::string> plugs;
  for (const std::string& entry : host_map) {
    const std::string name = parse_key(entry, ':');
    if (name.empty() || name.size() + 1 == entry.size() || entry.find(';') != std::string::npos)
      return fail("host_map: '", entry, "' is not one HOST:PLUG");
    if (!names.insert(name).second) return fail("host_map: host '", name, "' appears twice");
    if (const std::string plug = entry.substr(name.size() + 1); !plugs.insert(plug).second)
      return fail("host_map: plug '", plug, "' appears twice");
  }
  return {};
}

Status FenceAgent::power_off(const std::string& host_name,
                             const std::stop_token& stop_token) const {
  RACKPOOL_ASSIGN(input, format_input(*this, host_name));
  const FileDescriptor input_file(::memfd_create("fence-agent-input", MFD_CLOEXEC));
  if (::pwrite(input_file.get(), input.data(), input.size(), 0) != std::ssize(input))
    return make_system_error("cannot write the fence agent's input");
  const auto start_time = std::chrono::steady_clock::now();
  RACKPOOL_ASSIGN(
      pid, spawn_process({"setpriv", "--pdeathsig=ALRM", "timeout", "--signal=KILL",
                          std::to_string(std::chrono::duration<double>(timeout).count()), command},
                         {.input_descriptor = input_file.get()}));
  {
    // `timeout` handles this signal as the end of its duration.
    const std::stop_callback stop(stop_token, [child = pid] { ::kill(child, SIGALRM); });
    siginfo_t information;
    TEMP_FAILURE_RETRY(::waitid(P_PID, pid, &information, WEXITED | WNOWAIT));
  }
  int status = 0;
  if (::waitpid(pid, &status, 0) != pid) return make_system_error("cannot await the fence agent");
  if (status == 0) return {};
  if (std::chrono::steady_clock::now() - start_time >= timeout) {
    return make_error(ErrorCode::timeout,
                      concatenate(command, " ran for longer than ", format_duration(timeout)));
  }
  return make_error(ErrorCode::io_error,
                    WIFEXITED(status) ? concatenate(command, " exited with ", WEXITSTATUS(status))
                                      : concatenate(command, " got signal ", WTERMSIG(status)));
}

}  // namespace rackpool::hosts
