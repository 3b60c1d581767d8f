#include "services/container/container_user.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <iomanip>
#include <optional>
#include <string>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/units.h"

namespace rackpool::mount {
namespace {

// One line of /etc/passwd or /etc/group.
struct Account {
  std::string name;
  std::uint32_t id = 0;
  // The primary group's id in /etc/passwd, and the member names in /etc/group.
  std::string fourth_field;
};

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (std::size_t start = 0; start <= text.size();) {
    const std::size_t end = std::min(text.find(separator, start), text.size());
    parts.push_back(text.substr(start, end - start));
    start = end + 1;
  }
  return parts;
}

// Accepts the range that runc accepts, 0 to 2^31 - 1.
std::optional<std::uint32_t> parse_id(std::string_view text) {
  const auto id = parse_integer<std::uint32_t>(text);
  return id && std::in_range<std::int32_t>(*id) ? std::optional(*id) : std::nullopt;
}

// Returns an O_PATH descriptor of `path` as if `root_directory` were the root, so that no symbolic
// link leads outside it. On a failure it returns none, and errno says why.
FileDescriptor find_in_root(const std::filesystem::path& root_directory, const char* path) {
  const FileDescriptor root(::open(root_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!root) return {};
  const open_how how{.flags = O_PATH | O_CLOEXEC,
                     .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS};
  FileDescriptor file;
  do {  // EAGAIN: a mount or a rename anywhere on the host raced with the resolution of "..".
    file = FileDescriptor(::syscall(SYS_openat2, root.get(), path, &how, sizeof how));
  } while (!file && errno == EAGAIN);
  return file;
}

// Returns an empty text if the image has no such file. It opens no device or FIFO.
Result<std::string> read_image_file(const std::filesystem::path& root, const char* path) {
  const FileDescriptor location = find_in_root(root, path);
  if (!location && (errno == ENOENT || errno == ENOTDIR)) return std::string();
  struct stat status{};
  if (!location || ::fstat(location.get(), &status) != 0) {
    return make_system_error(concatenate("open ", path, " of the image"));
  }
  if (!S_ISREG(status.st_mode) || std::cmp_greater(status.st_size, kMaxAccountFileBytes)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(path, " of the image is not a regular file of at most ",
                                  kMaxAccountFileBytes, " bytes"));
  }
  const FileDescriptor file(
      ::open(concatenate("/proc/self/fd/", location.get()).c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(status.st_size, '\0');
  if (!file || ::read(file.get(), text.data(), text.size()) != status.st_size) {
    return make_system_error(concatenate("read ", path, " of the image"));
  }
  return text;
}

Result<std::vector<Account>> read_accounts(const std::filesystem::path& root, const char* path) {
  RACKPOOL_ASSIGN(text, read_image_file(root, path));
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  std::erase(text, '\r');
  std::vector<Account> accounts;
  std::istringstream lines(std::move(text));
  for (std::string line; std::getline(lines, line);) {
    const auto fields = split_text(line, ':');
    if (fields.size() < 3 || line.starts_with('#')) continue;
    if (const auto id = parse_id(fields[2])) {
      accounts.push_back(
          {std::string(fields[0]), *id, std::string(fields.size() > 3 ? fields[3] : "")});
    }
  }
  return accounts;
}

// Returns the account that `name_or_id` names. An id needs no entry in `accounts`.
Result<Account> find_account(const std::vector<Account>& accounts, std::string_view name_or_id,
                             const char* path) {
  const auto id = parse_id(name_or_id);
  const auto account = std::ranges::find_if(accounts, [&](const Account& candidate) {
    return id ? candidate.id == *id : candidate.name == name_or_id;
  });
  if (account != accounts.end()) return *account;
  if (id) return Account{.id = *id};
  return make_error(
      ErrorCode::invalid_argument,
      concatenate(std::quoted(name_or_id), " is neither an id below 2^31 nor a name in ", path,
                  " of the image"));
}

}  // namespace

Result<ContainerUser> resolve_container_user(const std::filesystem::path& root_directory,
                                             std::string_view user) {
  RACKPOOL_ASSIGN(users, read_accounts(root_directory, "/etc/passwd"));
  RACKPOOL_ASSIGN(groups, read_accounts(root_directory, "/etc/group"));

  const std::size_t colon = std::min(user.find(':'), user.size());
  const std::string_view group = user.substr(std::min(colon + 1, user.size()));
  RACKPOOL_ASSIGN(account,
                  find_account(users, colon == 0 ? "0" : user.substr(0, colon), "/etc/passwd"));
  if (!group.empty()) {
    RACKPOOL_ASSIGN(group_account, find_account(groups, group, "/etc/group"));
    return ContainerUser{account.id, group_account.id, {group_account.id}};
  }
  if (!account.fourth_field.empty() && !parse_id(account.fourth_field)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the gid ", std::quoted(account.fourth_field), " of ",
                                  std::quoted(account.name),
                                  " in /etc/passwd of the image is not an id below 2^31"));
  }
  const std::uint32_t group_id = parse_id(account.fourth_field).value_or(0);
  ContainerUser resolved{account.id, group_id, {group_id}};
  for (const Account& candidate : groups) {
    const auto members = split_text(candidate.fourth_field, ',');
    if (!account.name.empty() && candidate.id != group_id &&
        std::ranges::find(members, account.name) != members.end()) {
      resolved.supplementary_group_ids.push_back(candidate.id);
    }
  }
  return resolved;
}

}  // namespace rackpool::mount
