#include "services/container/runtime_spec.h"

#include <iomanip>
#include <map>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "services/container/container_streams.h"
#include "services/container/container_user.h"

namespace rackpool::mount {
namespace {

using Json = nlohmann::json;

// As under Docker and Kubernetes, noNewPrivileges is off: an image's setuid programs and file
// capabilities work, within the bounding set.
//
// The seccomp filter refuses the calls that need no capability and whose state no namespace
// separates. For example, the host and all containers would share the keyring of uid 0.
constexpr const char* kDefaultSpec = R"({
  "ociVersion": "1.0.2",
  "mounts": [
    {"destination": "/proc", "type": "proc", "source": "proc",
     "options": ["nosuid", "noexec", "nodev"]},
    {"destination": "/dev", "type": "tmpfs", "source": "tmpfs",
     "options": ["nosuid", "strictatime", "mode=755", "size=65536k"]},
    {"destination": "/dev/pts", "type": "devpts", "source": "devpts",
     "options": ["nosuid", "noexec", "newinstance", "ptmxmode=0666", "mode=0620", "gid=5"]},
    {"destination": "/dev/shm", "type": "tmpfs", "source": "shm",
     "options": ["nosuid", "noexec", "nodev", "mode=1777", "size=65536k"]},
    {"destination": "/dev/mqueue", "type": "mqueue", "source": "mqueue",
     "options": ["nosuid", "noexec", "nodev"]},
    {"destination": "/sys", "type": "sysfs", "source": "sysfs",
     "options": ["nosuid", "noexec", "nodev", "ro"]}
  ],
  "linux": {
    "namespaces": [{"type": "pid"}, {"type": "ipc"}, {"type": "uts"}, {"type": "mount"}],
    "resources": {"devices": [{"allow": false, "access": "rwm"}]},
    "maskedPaths": [
      "/proc/acpi", "/proc/asound", "/proc/kcore", "/proc/keys", "/proc/latency_stats",
      "/proc/timer_list", "/proc/timer_stats", "/proc/sched_debug", "/proc/scsi",
      "/sys/firmware", "/sys/devices/virtual/powercap"
    ],
    "seccomp": {
      "defaultAction": "SCMP_ACT_ALLOW",
      "architectures": ["SCMP_ARCH_X86_64", "SCMP_ARCH_X86"],
      "syscalls": [{"action": "SCMP_ACT_ERRNO", "names": [
        "add_key", "keyctl", "request_key", "syslog", "bpf", "perf_event_open", "userfaultfd",
        "io_uring_setup"
      ]}]
    },
    "readonlyPaths": ["/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"]
  }
})";

constexpr std::array kCapabilities = {
    "CAP_AUDIT_WRITE", "CAP_CHOWN",   "CAP_DAC_OVERRIDE",     "CAP_FOWNER",    "CAP_FSETID",
    "CAP_KILL",        "CAP_MKNOD",   "CAP_NET_BIND_SERVICE", "CAP_NET_RAW",   "CAP_SETFCAP",
    "CAP_SETGID",      "CAP_SETPCAP", "CAP_SETUID",           "CAP_SYS_CHROOT"};

Result<Json> build_environment(const ContainerOptions& options) {
  std::map<std::string, std::string> entries_by_name = {
      {"PATH", "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}};
  if (options.has_terminal) entries_by_name["TERM"] = "TERM=xterm";
  for (const std::string& entry : options.environment) {
    const std::size_t equals_index = entry.find('=');
    if (equals_index == 0 || equals_index == std::string::npos) {
      return make_error(
          ErrorCode::invalid_argument,
          concatenate("environment entry ", std::quoted(entry), " is not NAME=VALUE"));
    }
    entries_by_name[entry.substr(0, equals_index)] = entry;
  }
  Json environment = Json::array();
  for (const auto& [name, entry] : entries_by_name) environment.push_back(entry);
  return environment;
}

void add_volume(const Volume& volume, Json& spec) {
  spec["mounts"].push_back({{"destination", volume.container_path},
                            {"type", "bind"},
                            {"source", volume.host_path},
                            {"options", {"bind", volume.is_read_only ? "ro" : "rw"}}});
}

}  // namespace

std::vector<Volume> list_volumes(const ContainerOptions& options) {
  std::vector<Volume> volumes = options.volumes;
  // A mount hides the earlier mounts under its path.
  std::ranges::stable_sort(volumes, {}, [](const Volume& volume) {
    // With a trailing separator, all spellings of a path have the same number of components.
    return std::ranges::distance(
        (std::filesystem::path("/") / volume.container_path / "").lexically_normal());
  });
  for (const char* path : {"/etc/hosts", "/etc/resolv.conf"}) {
    if (std::error_code error; options.has_host_network && std::filesystem::exists(path, error))
      volumes.insert(volumes.begin(), {path, path, true});
  }
  return volumes;
}

Result<std::string> build_runtime_spec(const ContainerOptions& options,
                                       const std::filesystem::path& bundle_path) {
  if (options.arguments.empty() || options.arguments.front().empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "the image has no entrypoint and no command, or the program's name is empty; "
                      "give a command after --");
  }
  RACKPOOL_ASSIGN(user, resolve_container_user(bundle_path / kBundleRootName, options.user));
  RACKPOOL_ASSIGN(environment, build_environment(options));

  Json spec = Json::parse(kDefaultSpec);
  spec["root"]["path"] = kBundleRootName;
  spec["hostname"] = bundle_path.filename();
  Json& process = spec["process"];
  process["terminal"] = options.has_terminal;
  if (options.has_terminal) {
    const winsize size = get_terminal_size();
    process["consoleSize"] = {{"height", size.ws_row}, {"width", size.ws_col}};
  }
  process["args"] = options.arguments;
  process["env"] = std::move(environment);
  process["cwd"] = (std::filesystem::path("/") / options.working_directory).lexically_normal();
  process["user"] = {{"uid", user.user_id},
                     {"gid", user.group_id},
                     {"additionalGids", user.supplementary_group_ids}};
  for (const char* set_name : {"bounding", "effective", "permitted"}) {
    process["capabilities"][set_name] = kCapabilities;
  }
  if (!options.has_host_network) spec["linux"]["namespaces"].push_back({{"type", "network"}});
  for (const Volume& volume : list_volumes(options)) add_volume(volume, spec);
  try {
    return spec.dump();
  } catch (const Json::type_error&) {
    return make_error(ErrorCode::invalid_argument,
                      "the command, environment and working directory must be valid UTF-8");
  }
}

}  // namespace rackpool::mount
