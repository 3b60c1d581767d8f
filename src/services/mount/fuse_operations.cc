#include "services/mount/fuse_operations.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/layers/metadata_device.h"
#include "services/mount/prefetch/file_read_ahead.h"

namespace rackpool::mount {
namespace {

using image::erofs::kBlockBytes;

// Images are immutable and inode numbers are never reused, so the kernel's caches never expire.
constexpr double kCacheTimeoutSeconds = 1e9;
// A read of this size takes longer than waking another worker.
constexpr std::size_t kLongReadBytes = 512 << 10;

FileSystem& get_file_system(fuse_req_t request) {
  return *static_cast<FileSystem*>(::fuse_req_userdata(request));
}

std::uint64_t get_layer_number(fuse_ino_t inode_number) {
  return inode_number & ~(kRelocatedFlag | kTwoDeviceFlag);
}

// Replies with `error_number` and returns null if the layer is not served.
std::shared_ptr<const ServedLayer> find_layer(fuse_req_t request, std::uint64_t number,
                                              int error_number) {
  auto layer = get_file_system(request).layers.find_layer(get_layer_number(number));
  if (!layer) ::fuse_reply_err(request, error_number);
  return layer;
}

struct stat build_attributes(fuse_ino_t inode_number, mode_t mode, std::uint64_t size) {
  struct stat status{};
  status.st_ino = inode_number;
  status.st_mode = mode;
  status.st_nlink = 1;
  status.st_size = size;
  return status;
}

// Returns 0 for an image that is not relocated.
std::uint64_t get_relocation_offset(fuse_ino_t inode_number, const ServedLayer& layer) {
  return (inode_number & kRelocatedFlag) != 0 ? compute_relocation_offset(layer.get_tree()) : 0;
}

struct stat build_attributes(fuse_ino_t inode_number, const ServedLayer& layer) {
  return build_attributes(
      inode_number, S_IFREG | S_IRUSR,
      get_relocation_offset(inode_number, layer) + layer.get_tree().get_image_bytes());
}

void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  // Everything else is off. FUSE_CAP_AUTO_INVAL_DATA would check attributes before each read.
  // EROFS reads contents directly, so its read-ahead is asynchronous only with FUSE_CAP_ASYNC_DIO.
  connection->want =
      connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_PARALLEL_DIROPS);
  // libfuse derives the largest read from this.
  connection->max_write = kMaxReadBytes;
  // The kernel holds back all reads above this count, and deferred requests are part of it.
  connection->max_background = kMaxDeferredRequestCount / 2;
  static_assert(ReadExecutor::kMaxReadCount < kMaxDeferredRequestCount / 2);
  connection->congestion_threshold = connection->max_background;
}

void handle_lookup(fuse_req_t request, fuse_ino_t /*parent_number*/, const char* name) {
  const fuse_ino_t inode_number = parse_integer<std::uint64_t>(name).value_or(0);
  const auto layer = find_layer(request, inode_number, ENOENT);
  if (!layer) return;
  const fuse_entry_param entry{.ino = inode_number,
                               .attr = build_attributes(inode_number, *layer),
                               .attr_timeout = kCacheTimeoutSeconds,
                               .entry_timeout = kCacheTimeoutSeconds};
  ::fuse_reply_entry(request, &entry);
}

void handle_getattr(fuse_req_t request, fuse_ino_t inode_number, fuse_file_info* /*file*/) {
  struct stat status = build_attributes(FUSE_ROOT_ID, S_IFDIR | S_IRUSR | S_IXUSR, 0);
  if (inode_number != FUSE_ROOT_ID) {
    const auto layer = find_layer(request, inode_number, ESTALE);
    if (!layer) return;
    status = build_attributes(inode_number, *layer);
  }
  ::fuse_reply_attr(request, &status, kCacheTimeoutSeconds);
}

// After ENOSYS the kernel opens and closes without a request, and keeps its caches across opens.
void handle_open(fuse_req_t request, fuse_ino_t /*inode_number*/, fuse_file_info* /*file*/) {
  ::fuse_reply_err(request, ENOSYS);
}

// The root lists nothing, so that a walk of the rack directory reads no image.
void handle_readdir(fuse_req_t request, fuse_ino_t /*inode_number*/, std::size_t /*size*/,
                    off_t /*position*/, fuse_file_info* /*file*/) {
  ::fuse_reply_buf(request, nullptr, 0);
}

// The bytes are valid until the thread's next call.
MutableBytes get_reply_buffer() {
  struct alignas(kBlockBytes) Buffer : std::array<std::byte, kMaxReadBytes> {};
  thread_local const auto buffer = std::make_unique_for_overwrite<Buffer>();
  return *buffer;
}

// A READ request.
struct LayerRead {
  // Invalid after the reply.
  fuse_req_t request = nullptr;
  std::shared_ptr<const ServedLayer> layer;
  // In the plain image.
  std::uint64_t offset = 0;
  std::size_t size = 0;
  pid_t thread_id = 0;
  bool is_two_device_image = false;
  std::uint64_t relocation_offset = 0;
  TimePoint arrival_time = std::chrono::steady_clock::now();
  // Null while the request is in its worker's own buffer.
  FuseChannel::HeldRequest held_request;

  // Only its handler may call it first.
  const FuseChannel::HeldRequest& hold_request() {
    if (!held_request) held_request = get_file_system(request).channel->hold_request();
    return held_request;
  }

  // Converts `offset` from that of the file `inode_number`. Requires `layer`.
  void remove_relocation(fuse_ino_t inode_number) {
    relocation_offset = get_relocation_offset(inode_number, *layer);
    if (offset >= relocation_offset) offset -= relocation_offset;
  }

  [[nodiscard]] bool is_metadata() const {
    const image::LayerTree& tree = layer->get_tree();
    return tree.has_table() && offset + size <= tree.get_metadata_bytes();
  }

  // `data` is from `tree`. Returns false, without a reply, if its table is damaged.
  [[nodiscard]] bool reply_with_data(const image::LayerTree& tree, MutableBytes data) const {
    const std::size_t metadata_bytes = tree.get_metadata_bytes();
    if (is_two_device_image && offset == 0)
      add_device_table(data, metadata_bytes, relocation_offset);
    if (offset >= metadata_bytes) {
      get_file_system(request).read_bytes.fetch_add(size, std::memory_order_relaxed);
    } else if (relocation_offset != 0 && !layer->relocator->relocate_entries(tree, offset, data)) {
      return false;
    }
    get_file_system(request).read_durations.record_duration(std::chrono::steady_clock::now() -
                                                            arrival_time);
    ::fuse_reply_buf(request, reinterpret_cast<const char*>(data.data()), data.size());
    return true;
  }

  // Returns false, without a reply, unless `cached` has the data.
  [[nodiscard]] bool reply_from_pool(const image::Chain::CachedRead& cached) const {
    return cached.is_complete &&
           reply_with_data(cached.chain->get_tree().layers[cached.range.layer_index],
                           cached.range.output);
  }
};

// Another tenant's container that needs the same page waits for this request, and sends none of
// its own. So the registry of any tenant that holds the layer may answer it.
void read_blocking(FileSystem& file_system, const LayerRead& read, const LayerUser& user) {
  const auto is_served = [&] {
    return file_system.layers.find_layer(read.layer->number) != nullptr;
  };
  const MutableBytes buffer = get_reply_buffer().first(read.size);
  // The second read repairs a table in which the first reply has found damage.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (!user.tree->chain.read({user.layer_index, read.offset, buffer}, read.arrival_time,
                               is_served))
      break;
    if (read.reply_with_data(user.get_layer_tree(), buffer)) return;
  }
  ++file_system.failed_read_count;
  ::fuse_reply_err(read.request, EIO);
}

// Returns the user whose queue a waiting read joins, and whose registry it asks first: the tree of
// the reading container, or else the layer's latest user. Any user gets the same bytes.
const LayerUser& select_user(FileSystem& file_system, const LayerRead& read) {
  const ContainerRoot root = file_system.container_roots.find_root(read.thread_id);
  const LayerUser* const user = read.layer->find_user(root.tree_number);
  return user != nullptr ? *user : read.layer->users.back();
}

// No prediction waits for a registry or a rejoin. The kernel repeats the request if a program needs
// the page.
void fail_read_ahead(FileSystem& file_system, const LayerRead& read, bool is_pool_unreachable) {
  ::fuse_reply_err(read.request, EIO);
  file_system.read_ahead_recovery.record_failure(
      {read.layer->number, static_cast<std::uint32_t>(read.offset / kBlockBytes),
       static_cast<std::uint32_t>(image::erofs::count_blocks(read.size)), is_pool_unreachable});
}

void handle_absent_pages(FileSystem& file_system, LayerRead& read, bool is_pool_unreachable) {
  if (file_system.prefetcher.is_read_ahead(read.thread_id))
    return fail_read_ahead(file_system, read, is_pool_unreachable);
  ++file_system.deferred_read_count;
  const LayerUser* const user = &select_user(file_system, read);
  file_system.channel->defer_request(read.hold_request(), {user->tree->tenant, read.layer->number},
                                     [=, &file_system](bool is_dropped) {
                                       if (!is_dropped)
                                         return read_blocking(file_system, read, *user);
                                       ::fuse_reply_err(read.request, EIO);
                                     });
}

// `read` has no layer yet.
void defer_until_restored(FileSystem& file_system, LayerRead read, fuse_ino_t inode_number) {
  const std::uint64_t number = get_layer_number(inode_number);
  const std::thread::id handler_thread = std::this_thread::get_id();
  auto reply = [=, &file_system](bool is_dropped) mutable {
    // At the thread limit this runs in the handler, for which the restore itself may be waiting.
    if (!is_dropped && std::this_thread::get_id() != handler_thread)
      read.layer = file_system.layers.wait_for_layer(number);
    if (!read.layer) {
      ::fuse_reply_err(read.request, EIO);
      return;
    }
    read.remove_relocation(inode_number);
    read.arrival_time = std::chrono::steady_clock::now();
    read_blocking(file_system, read, select_user(file_system, read));
  };
  file_system.channel->defer_request(read.hold_request(), {"", number}, std::move(reply));
}

// Reads ahead of a program's miss, and records both for the trace of its container.
void observe_miss(FileSystem& file_system, const LayerRead& read) {
  const std::uint32_t first_block = read.offset / kBlockBytes;
  const std::optional<image::FileRecord> file = read.layer->get_tree().find_file(first_block);
  if (!file || file_system.prefetcher.is_read_ahead(read.thread_id)) return;
  if (file_system.read_ahead_recovery.has_absent_ranges()) {
    file_system.read_ahead_recovery.record_miss(select_user(file_system, read).tree->number,
                                                read.layer->number, first_block);
  }
  const LayerUser& any_user = read.layer->users.front();
  std::vector<BlockRange> ranges;
  if (first_block == file->first_block) ranges = choose_read_ahead(*read.layer, *file);
  prefetch_blocks(file_system.prefetcher, *any_user.tree, ranges);

  if (!file_system.tracer.is_recording()) return;
  const ContainerRoot root = file_system.container_roots.find_root(read.thread_id);
  const LayerUser* const user = read.layer->find_user(root.tree_number);
  if (user == nullptr) return;
  const std::uint32_t block_count = image::erofs::count_blocks(read.size);
  ranges.insert(ranges.begin(), {0, first_block, block_count});
  for (BlockRange& range : ranges) range.layer_index = user->layer_index;
  file_system.tracer.record_misses(root, ranges);
}

// Answers `reads`, of at most kMaxReadBytes together, in the round trips of one.
void answer_reads(std::span<LayerRead> reads) {
  FileSystem& file_system = get_file_system(reads.front().request);
  boost::container::small_vector<image::Chain::CachedRead, 1> cached_reads;
  MutableBytes space = get_reply_buffer();
  for (const LayerRead& read : reads) {
    const LayerUser& user = read.layer->get_any_user();
    cached_reads.push_back(
        {&user.tree->chain, {user.layer_index, read.offset, space.first(read.size)}});
    space = space.subspan(read.size);
  }
  if (kMaxReadBytes - space.size() >= kLongReadBytes) file_system.channel->request_worker();
  const auto read_cached = file_system.channel->should_batch_reads()
                               ? image::Chain::read_cached_misses
                               : image::Chain::read_cached_batch;
  read_cached({cached_reads.data(), cached_reads.size()});
  for (std::size_t index = 0; index < reads.size(); ++index) {
    cached_reads[index].is_complete = reads[index].reply_from_pool(cached_reads[index]);
  }
  // A read that cannot be deferred uses the reply buffer, so the misses follow all other replies.
  for (std::size_t index = 0; index < reads.size(); ++index) {
    LayerRead& read = reads[index];
    if (!cached_reads[index].is_complete)
      handle_absent_pages(file_system, read, cached_reads[index].is_pool_unreachable);
    observe_miss(file_system, read);
  }
}

// `read` is held.
void queue_read_ahead(FileSystem& file_system, const LayerRead& read) {
  const LayerUser& user = read.layer->get_any_user();
  file_system.read_ahead_queue.submit_read(
      {&user.tree->chain, user.layer_index, read.offset, read.size,
       [&file_system, read](const image::Chain::CachedRead& cached) {
         if (!read.reply_from_pool(cached))
           fail_read_ahead(file_system, read, cached.is_pool_unreachable);
       }});
}

// The reads that this worker holds while it takes the further requests that are waiting.
struct ReadBatch {
  std::vector<LayerRead> reads;
  std::size_t total_bytes = 0;
};
thread_local ReadBatch read_batch;

void handle_read(fuse_req_t request, fuse_ino_t inode_number, std::size_t size, off_t offset,
                 fuse_file_info* /*file*/) {
  // The kernel would take a short reply for zeros.
  RACKPOOL_ASSERT(size <= kMaxReadBytes);
  const pid_t thread_id = ::fuse_req_ctx(request)->pid;
  FileSystem& file_system = get_file_system(request);
  LayerRead read{request,
                 file_system.layers.find_layer(get_layer_number(inode_number)),
                 static_cast<std::uint64_t>(offset),
                 size,
                 thread_id,
                 (inode_number & kTwoDeviceFlag) != 0};
  if (!read.layer && file_system.layers.is_layer_expected(get_layer_number(inode_number)))
    return defer_until_restored(file_system, read, inode_number);
  // The restore may have ended since the first lookup.
  if (!read.layer) read.layer = find_layer(request, inode_number, ESTALE);
  if (!read.layer) return;
  read.remove_relocation(inode_number);
  if (!file_system.channel->should_batch_reads() || read.is_metadata() || !read.hold_request())
    return answer_reads({&read, 1});
  if (file_system.prefetcher.is_read_ahead(thread_id)) return queue_read_ahead(file_system, read);
  if (read_batch.total_bytes + size > kMaxReadBytes) answer_read_batch();
  read_batch.total_bytes += size;
  read_batch.reads.push_back(std::move(read));
}

}  // namespace

bool answer_read_batch() {
  if (read_batch.reads.empty()) return false;
  FileSystem& file_system = get_file_system(read_batch.reads.front().request);
  ++file_system.read_batch_count;
  // The prefetcher's requests must not wait for this batch's round trips.
  if (file_system.read_ahead_queue.is_active()) file_system.channel->request_worker();
  answer_reads(read_batch.reads);
  read_batch.reads.clear();
  read_batch.total_bytes = 0;
  return true;
}

const fuse_lowlevel_ops& get_fuse_operations() {
  static constexpr fuse_lowlevel_ops kOperations{.init = handle_init,
                                                 .lookup = handle_lookup,
                                                 .getattr = handle_getattr,
                                                 .open = handle_open,
                                                 .read = handle_read,
                                                 .opendir = handle_open,
                                                 .readdir = handle_readdir};
  return kOperations;
}

}  // namespace rackpool::mount
