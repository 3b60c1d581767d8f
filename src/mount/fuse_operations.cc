#include "mount/fuse_operations.h"

#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>

#include "base/errors.h"
#include "base/units.h"

namespace rackpool::mount {
namespace {

// Trees are immutable and inode numbers are never reused, so the kernel's caches never expire.
constexpr double kCacheTimeoutSeconds = 1e9;
// A read of this size takes longer than waking another worker.
constexpr std::size_t kLongReadBytes = 128 << 10;
// "." and "..".
constexpr off_t kDotEntryCount = 2;

FileSystem& get_file_system(fuse_req_t request) {
  return *static_cast<FileSystem*>(::fuse_req_userdata(request));
}

// An inode of an attached tree.
struct Inode {
  std::shared_ptr<const Tree> tree;
  image::InodeNumber number = 0;

  [[nodiscard]] const image::FileTree& get_files() const { return tree->chain.get_tree(); }
};

// Replies and returns nullopt if the inode's tree is not attached.
std::optional<Inode> find_inode(fuse_req_t request, fuse_ino_t inode_number) {
  auto tree = get_file_system(request).trees.find_tree(inode_number);
  if (!tree) {
    ::fuse_reply_err(request, ESTALE);
    return std::nullopt;
  }
  const auto number = static_cast<image::InodeNumber>(inode_number - tree->first_inode_number);
  return Inode{std::move(tree), number};
}

// The bytes are valid until the thread's next call.
std::span<char> get_reply_buffer(std::size_t size) {
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxReadBytes);
  return {buffer.get(), std::min(size, kMaxReadBytes)};
}

fuse_entry_param build_entry(const Tree& tree, image::InodeNumber number) {
  const image::Attributes attributes = tree.chain.get_tree().get_attributes(number);
  fuse_entry_param entry{.ino = tree.first_inode_number + number,
                         .attr_timeout = kCacheTimeoutSeconds,
                         .entry_timeout = kCacheTimeoutSeconds};
  struct stat& status = entry.attr;
  status.st_ino = entry.ino;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = makedev(attributes.device_major, attributes.device_minor);
  status.st_size = attributes.size;
  status.st_blksize = 4096;
  status.st_blocks = (attributes.size + 4095) / 4096 * 8;
  status.st_mtim = {attributes.modification_time_ns / 1'000'000'000,
                    attributes.modification_time_ns % 1'000'000'000};
  status.st_atim = status.st_ctim = status.st_mtim;
  return entry;
}

void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  // Everything else is off. FUSE_CAP_AUTO_INVAL_DATA would check attributes before each read.
  // With FUSE_CAP_ASYNC_DIO, TenantExecutor could not distinguish a direct read from read-ahead.
  connection->want =
      connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_READDIRPLUS |
                             FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_POSIX_ACL);
  // libfuse derives the largest read from this.
  connection->max_write = kMaxReadBytes;
  // The kernel holds back all read-ahead above this count, and deferred requests are part of it.
  connection->max_background = kMaxDeferredRequestCount / 2;
  connection->congestion_threshold = connection->max_background;
}

void look_up_tree(fuse_req_t request, std::string_view name) {
  const std::uint64_t number = parse_integer<std::uint64_t>(name).value_or(0);
  const auto tree = get_file_system(request).trees.find_tree(number);
  if (!tree || tree->get_name() != name) {
    ::fuse_reply_err(request, ENOENT);  // Not cached: a later tree may get this name.
    return;
  }
  const fuse_entry_param entry = build_entry(*tree, image::kRootInode);
  ::fuse_reply_entry(request, &entry);
}

void handle_lookup(fuse_req_t request, fuse_ino_t parent_number, const char* name) {
  if (parent_number == FUSE_ROOT_ID) return look_up_tree(request, name);
  const auto parent = find_inode(request, parent_number);
  if (!parent) return;
  if (std::string_view(name).size() > image::kMaxNameBytes) {
    ::fuse_reply_err(request, ENAMETOOLONG);
    return;
  }
  const auto child = parent->get_files().find_child(parent->number, name);
  // The kernel caches an entry with inode number 0 as a negative entry.
  const fuse_entry_param entry = child ? build_entry(*parent->tree, *child)
                                       : fuse_entry_param{.entry_timeout = kCacheTimeoutSeconds};
  ::fuse_reply_entry(request, &entry);
}

void handle_getattr(fuse_req_t request, fuse_ino_t inode_number, fuse_file_info* /*file*/) {
  if (inode_number == FUSE_ROOT_ID) {
    struct stat status{};
    status.st_ino = FUSE_ROOT_ID;
    status.st_mode = S_IFDIR | S_IRUSR | S_IXUSR;
    status.st_nlink = 1;
    status.st_uid = ::geteuid();
    status.st_gid = ::getegid();
    ::fuse_reply_attr(request, &status, kCacheTimeoutSeconds);
  } else if (const auto inode = find_inode(request, inode_number)) {
    const fuse_entry_param entry = build_entry(*inode->tree, inode->number);
    ::fuse_reply_attr(request, &entry.attr, kCacheTimeoutSeconds);
  }
}

void handle_readlink(fuse_req_t request, fuse_ino_t inode_number) {
  if (const auto inode = find_inode(request, inode_number)) {
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): a zero byte follows the target.
    ::fuse_reply_readlink(request, inode->get_files().get_link_target(inode->number).data());
  }
}

// After ENOSYS the kernel opens and closes without a request, and keeps its caches across opens.
void handle_open(fuse_req_t request, fuse_ino_t /*inode_number*/, fuse_file_info* /*file*/) {
  ::fuse_reply_err(request, ENOSYS);
}

void reply_with_data(fuse_req_t request, std::span<const char> data) {
  get_file_system(request).read_bytes.fetch_add(data.size(), std::memory_order_relaxed);
  ::fuse_reply_buf(request, data.data(), data.size());
}

void read_blocking(fuse_req_t request, const Inode& file, std::size_t size, off_t offset,
                   TimePoint arrival_time) {
  const auto buffer = get_reply_buffer(size);
  const auto byte_count =
      file.tree->chain.read(file.number, offset, std::as_writable_bytes(buffer), arrival_time);
  if (byte_count) return reply_with_data(request, buffer.first(*byte_count));
  ++get_file_system(request).failed_read_count;
  spdlog::error("read of {} bytes at offset {} of inode {} in tree {} failed: {}", size, offset,
                file.number, file.tree->get_name(), byte_count.error().describe());
  ::fuse_reply_err(request, EIO);
}

void handle_read(fuse_req_t request, fuse_ino_t inode_number, std::size_t size, off_t offset,
                 fuse_file_info* /*file*/) {
  auto file = find_inode(request, inode_number);
  if (!file) return;
  const auto buffer = get_reply_buffer(size);
  // The kernel takes a short reply for the end of the file.
  RACKPOOL_ASSERT(buffer.size() == size);
  FileSystem& file_system = get_file_system(request);
  if (offset == 0) file_system.read_ahead.record_read(*file->tree, file->number);
  if (size >= kLongReadBytes) file_system.channel->request_worker();
  if (const auto byte_count =
          file->tree->chain.read_cached(file->number, offset, std::as_writable_bytes(buffer))) {
    return reply_with_data(request, buffer.first(*byte_count));
  }
  ++file_system.deferred_read_count;
  const TimePoint arrival_time = std::chrono::steady_clock::now();
  file_system.channel->defer_request(file->tree->tenant, [=](bool is_dropped) {
    if (!is_dropped) return read_blocking(request, *file, size, offset, arrival_time);
    ::fuse_reply_err(request, EIO);
  });
}

// An entry's position is its index after the dot entries, so a listing continues across a restart.
image::DirectoryEntry get_directory_entry(const Inode& directory, off_t position) {
  if (position == 0) return {".", directory.number};
  if (position == 1) return {"..", directory.get_files().get_parent(directory.number)};
  return directory.get_files().get_child(directory.number, position - kDotEntryCount);
}

template <bool kHasAttributes>
void handle_readdir(fuse_req_t request, fuse_ino_t inode_number, std::size_t size, off_t position,
                    fuse_file_info* /*file*/) {
  if (inode_number == FUSE_ROOT_ID) {
    ::fuse_reply_buf(request, nullptr, 0);  // The kernel would cache a listing of the trees.
    return;
  }
  const auto directory = find_inode(request, inode_number);
  if (!directory) return;
  const auto buffer = get_reply_buffer(size);
  auto rest = buffer;
  const off_t end = kDotEntryCount + directory->get_files().get_child_count(directory->number);
  for (; position >= 0 && position < end; ++position) {
    const auto [name_view, number] = get_directory_entry(*directory, position);
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): a zero byte follows the name.
    const char* const name = name_view.data();
    const fuse_entry_param entry = build_entry(*directory->tree, number);
    const std::size_t entry_bytes =
        kHasAttributes ? ::fuse_add_direntry_plus(request, rest.data(), rest.size(), name, &entry,
                                                  position + 1)
                       : ::fuse_add_direntry(request, rest.data(), rest.size(), name, &entry.attr,
                                             position + 1);
    if (entry_bytes > rest.size()) break;
    rest = rest.subspan(entry_bytes);
  }
  ::fuse_reply_buf(request, buffer.data(), buffer.size() - rest.size());
}

// A `capacity` of 0 asks for the size only.
void reply_with_xattr(fuse_req_t request, const std::string& text, std::size_t capacity) {
  if (capacity == 0) {
    ::fuse_reply_xattr(request, text.size());
  } else if (text.size() > capacity) {
    ::fuse_reply_err(request, ERANGE);
  } else {
    ::fuse_reply_buf(request, text.data(), text.size());
  }
}

void handle_getxattr(fuse_req_t request, fuse_ino_t inode_number, const char* name,
                     std::size_t capacity) {
  if (inode_number != FUSE_ROOT_ID) {
    const auto inode = find_inode(request, inode_number);
    if (!inode) return;
    for (const auto& xattr : inode->get_files().get_extended_attributes(inode->number)) {
      if (xattr.name == name) return reply_with_xattr(request, std::string(xattr.value), capacity);
    }
  }
  ::fuse_reply_err(request, ENODATA);
}

void handle_listxattr(fuse_req_t request, fuse_ino_t inode_number, std::size_t capacity) {
  std::string names;
  if (inode_number != FUSE_ROOT_ID) {
    const auto inode = find_inode(request, inode_number);
    if (!inode) return;
    for (const auto& xattr : inode->get_files().get_extended_attributes(inode->number)) {
      names.append(xattr.name).push_back('\0');
    }
  }
  reply_with_xattr(request, names, capacity);
}

}  // namespace

const fuse_lowlevel_ops& get_fuse_operations() {
  static constexpr fuse_lowlevel_ops kOperations{.init = handle_init,
                                                 .lookup = handle_lookup,
                                                 .getattr = handle_getattr,
                                                 .readlink = handle_readlink,
                                                 .open = handle_open,
                                                 .read = handle_read,
                                                 .opendir = handle_open,
                                                 .readdir = handle_readdir<false>,
                                                 .getxattr = handle_getxattr,
                                                 .listxattr = handle_listxattr,
                                                 .readdirplus = handle_readdir<true>};
  return kOperations;
}

}  // namespace rackpool::mount
