#include "services/mount/fuse/request_journal.h"

#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "core/base/errors.h"

namespace rackpool::mount {
namespace {

constexpr std::size_t kMemoryPageBytes = 4096;
// The kernel requires buffer space for a write of the negotiated size, although a read-only mount
// gets none.
constexpr std::size_t kReceiveBufferBytes = kMaxReadBytes + kMemoryPageBytes;
// A header and a name of up to PATH_MAX bytes.
constexpr std::size_t kResidentBufferBytes = 2 * kMemoryPageBytes;
constexpr std::size_t kDeferredBufferBytes = 128;
static_assert(kDeferredBufferBytes >= sizeof(fuse_in_header) + sizeof(fuse_read_in));
// The file has this many bytes beyond its layout. Raise it when the meaning of a request changes,
// so that a server never takes over a mount whose requests it cannot answer.
constexpr std::size_t kJournalVersion = 4;

}  // namespace

// A sparse file: only touched pages use memory.
struct RequestJournal::Layout {
  std::array<std::byte, kReceiveBufferBytes> init_buffer;
  std::array<std::array<std::byte, kReceiveBufferBytes>, kMaxWorkerCount> worker_buffers;
  std::uint64_t next_number;
  // Buffers from this index on have never been used.
  std::uint64_t deferred_buffer_count;
  std::array<std::array<std::byte, kDeferredBufferBytes>, kMaxDeferredRequestCount>
      deferred_buffers;
};

std::atomic_ref<std::uint32_t> RequestBuffer::get_length() const {
  return std::atomic_ref(reinterpret_cast<fuse_in_header*>(bytes_.data())->len);
}

MutableBytes RequestBuffer::get_request() const { return bytes_.first(get_length().load()); }

bool RequestBuffer::receive_request(const FileDescriptor& device) const {
  return ::read(device.get(), bytes_.data(), bytes_.size()) > 0;
}

void RequestBuffer::store_request(Bytes request) const {
  RACKPOOL_ASSERT(request.size() <= bytes_.size());
  std::ranges::copy(request.subspan(sizeof(std::uint32_t)), &bytes_[sizeof(std::uint32_t)]);
  // Orders the copy before the length, so that a SIGKILL leaves no partial request.
  get_length().store(request.size(), std::memory_order_release);
}

void RequestBuffer::clear() const { get_length().store(0, std::memory_order_release); }

void RequestBuffer::prefault() const {
  for (std::size_t offset = 0; offset < kResidentBufferBytes; offset += kMemoryPageBytes) {
    volatile std::byte& byte = bytes_[offset];
    byte = std::byte{byte};
  }
}

Result<FileDescriptor> RequestJournal::create_file() {
  FileDescriptor file(::memfd_create("rackpool-request-journal", MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), sizeof(Layout) + kJournalVersion) != 0) {
    return make_system_error("create the FUSE request journal");
  }
  return file;
}

Result<std::unique_ptr<RequestJournal>> RequestJournal::open(const FileDescriptor& file) {
  if (struct stat status{}; ::fstat(file.get(), &status) != 0 ||
                            std::cmp_not_equal(status.st_size, sizeof(Layout) + kJournalVersion)) {
    return make_error(ErrorCode::corrupt, "the FUSE request journal has another version's layout");
  }
  void* address =
      ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error("map the FUSE request journal");
  return std::unique_ptr<RequestJournal>(new RequestJournal(static_cast<Layout*>(address)));
}

RequestJournal::~RequestJournal() { ::munmap(layout_, sizeof(Layout)); }

RequestBuffer RequestJournal::get_init_buffer() const {
  return RequestBuffer(layout_->init_buffer);
}

RequestBuffer RequestJournal::get_worker_buffer(std::size_t worker_index) const {
  return RequestBuffer(layout_->worker_buffers.at(worker_index));
}

std::optional<RequestBuffer> RequestJournal::store_deferred_request(Bytes request) {
  const std::scoped_lock lock(mutex_);
  if (free_buffers_.empty()) {
    if (layout_->deferred_buffer_count == kMaxDeferredRequestCount) return std::nullopt;
    free_buffers_.emplace_back(layout_->deferred_buffers[layout_->deferred_buffer_count++]);
  }
  const RequestBuffer buffer = free_buffers_.back();
  free_buffers_.pop_back();
  buffer.store_request(request);
  return buffer;
}

void RequestJournal::release_deferred_request(RequestBuffer buffer) {
  buffer.clear();
  const std::scoped_lock lock(mutex_);
  free_buffers_.push_back(buffer);
}

std::vector<RequestBuffer> RequestJournal::adopt_deferred_requests() const {
  const auto used = std::span(layout_->deferred_buffers).first(layout_->deferred_buffer_count);
  return {used.begin(), used.end()};
}

std::uint64_t RequestJournal::allocate_number(std::uint64_t minimum) {
  const std::scoped_lock lock(mutex_);
  layout_->next_number = std::max(minimum, layout_->next_number);
  return layout_->next_number++;
}

}  // namespace rackpool::mount
