#include "mount/file_read_ahead.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "mount/keeper.h"
#include "mount/process.h"

namespace rackpool::mount {
namespace {

// How many directly preceding files must have been read.
constexpr int kSequentialFileCount = 3;
constexpr std::uint32_t kMaxReadAheadFileCount = 64;
// Bounds a search through inodes that have no contents.
constexpr std::uint32_t kMaxSearchDistance = 4 * kMaxReadAheadFileCount;

bool has_contents(const Tree& tree, image::InodeNumber inode) {
  const image::Attributes attributes = tree.chain.get_tree().get_attributes(inode);
  return S_ISREG(attributes.mode) && attributes.size > 0;
}

// A directory's entries have consecutive numbers, and those of the next directory follow them.
bool is_sequential(const Tree& tree, image::InodeNumber file) {
  int file_count = 0;
  for (std::uint32_t distance = 1; distance <= std::min(file, kMaxSearchDistance); ++distance) {
    if (!has_contents(tree, file - distance)) continue;
    if (!tree.read_history->is_requested[file - distance].load(std::memory_order_relaxed))
      return false;
    if (++file_count == kSequentialFileCount) return true;
  }
  return false;
}

void build_links(const image::FileTree& files, std::vector<ReadHistory::Link>& links) {
  links.resize(files.get_inode_count());
  for (image::InodeNumber directory = 0; directory < links.size(); ++directory) {
    for (std::uint32_t index = 0; index < files.get_child_count(directory); ++index) {
      links[files.get_child(directory, index).inode] = {directory, index};
    }
  }
}

// Returns a path from the mount's root, without symbolic links.
std::string get_path(const Tree& tree, image::InodeNumber inode) {
  const image::FileTree& files = tree.chain.get_tree();
  ReadHistory& history = *tree.read_history;
  std::call_once(history.links_built, [&] { build_links(files, history.links); });
  std::string path;
  for (; inode != image::kRootInode && path.size() <= image::kMaxPathBytes;
       inode = history.links[inode].directory) {
    const auto [directory, child_index] = history.links[inode];
    path.insert(0, files.get_child(directory, child_index).name).insert(0, "/");
  }
  return tree.get_name() + path;
}

}  // namespace

void FileReadAhead::record_read(const Tree& tree, image::InodeNumber file) {
  auto& is_requested = tree.read_history->is_requested;
  if (is_requested[file].exchange(true) || !is_sequential(tree, file)) return;
  std::string paths;
  std::uint32_t file_count = 0;
  const auto end = std::min<std::size_t>(is_requested.size(), file + kMaxSearchDistance);
  for (auto next = file + 1; next < end && file_count < kMaxReadAheadFileCount; ++next) {
    if (!has_contents(tree, next) || is_requested[next].exchange(true)) continue;
    const std::string path = get_path(tree, next);
    if (paths.size() + path.size() >= kMaxReadAheadMessageBytes) break;
    paths.append(path).push_back('\0');
    ++file_count;
  }
  if (!paths.empty()) request_files(paths);
}

// Read-ahead is optional, so a failure or a full socket only drops the request.
void FileReadAhead::request_files(const std::string& paths) {
  const std::scoped_lock lock(mutex_);
  if (pid_ == 0 || ::waitpid(pid_, nullptr, WNOHANG) != 0) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
    socket_ = FileDescriptor(ends[0]);
    const FileDescriptor child_end(ends[1]);
    pid_ = spawn_process({program_, kReadAheadArgument, mount_point_},
                         {.is_detached = true, .descriptors = {child_end.get()}})
               .value_or(0);
  }
  ::send(socket_.get(), paths.data(), paths.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace rackpool::mount
