#include "services/mount/layers/id_mapping.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <iomanip>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/units.h"
#include "services/mount/layers/layer_mounts.h"

namespace rackpool::mount {
namespace {

Result<FileDescriptor> create_user_namespace(std::string_view user_lines,
                                             std::string_view group_lines) {
  const pid_t pid = ::syscall(SYS_clone, CLONE_NEWUSER | SIGCHLD, nullptr);
  if (pid < 0) return make_system_error("create a user namespace");
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::_exit(::pause());
  }
  const std::filesystem::path process = concatenate("/proc/", pid);
  Result<FileDescriptor> result = FileDescriptor(::open((process / "ns/user").c_str(), O_RDONLY));
  if (!*result || !(std::ofstream(process / "uid_map") << user_lines << std::flush) ||
      !(std::ofstream(process / "gid_map") << group_lines << std::flush)) {
    result = make_system_error("set the id maps of a user namespace");
  }
  ::kill(pid, SIGKILL);
  ::waitpid(pid, nullptr, 0);
  return result;
}

}  // namespace

Result<IdMap> IdMap::parse(std::string_view text) {
  const auto report_error = [&] {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the id map ", std::quoted(text),
                                  " is not a list of CONTAINER_ID:HOST_ID:COUNT that maps id 0"));
  };
  IdMap map;
  bool maps_root = false;
  std::istringstream ranges{std::string(text)};
  for (std::string range; std::getline(ranges, range, ',');) {
    std::istringstream fields(range);
    std::vector<std::uint32_t> numbers;
    for (std::string field; std::getline(fields, field, ':');) {
      const auto number = parse_integer<std::uint32_t>(field);
      if (!number) return report_error();
      numbers.push_back(*number);
    }
    if (numbers.size() != 3) return report_error();
    map.lines += concatenate(numbers[0], ' ', numbers[1], ' ', numbers[2], '\n');
    if (numbers[0] != 0) continue;
    maps_root = true;
    map.root_host_id = numbers[1];
  }
  if (!maps_root) return report_error();
  return map;
}

Status mount_mapped_layers(const std::string& prefix, std::string_view user_lines,
                           std::string_view group_lines, std::span<const std::string> sources,
                           const FileDescriptor& layer_namespace) {
  RACKPOOL_ASSIGN(user_namespace, create_user_namespace(user_lines, group_lines));
  mount_attr attributes{.attr_set = MOUNT_ATTR_IDMAP | MOUNT_ATTR_RDONLY,
                        .propagation = MS_PRIVATE,
                        .userns_fd = static_cast<std::uint64_t>(user_namespace.get())};
  MountClones clones;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const std::filesystem::path target = get_mapped_path(prefix, index);
    if (is_mount_root(target)) continue;
    RACKPOOL_ASSIGN(clone, clone_mount(sources[index]));
    if (::mount_setattr(clone.get(), "", AT_EMPTY_PATH, &attributes, sizeof attributes) != 0) {
      return make_system_error(concatenate("make an id-mapped mount of ", sources[index]));
    }
    clones[target.filename()] = std::move(clone);
  }
  return attach_named_mounts(std::move(clones), std::filesystem::path(prefix).parent_path(),
                             layer_namespace);
}

}  // namespace rackpool::mount
