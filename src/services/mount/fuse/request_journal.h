// The FUSE requests that a server has taken from the kernel and not yet answered, in shared memory
// that outlives the server. The kernel neither repeats nor fails such a request when its server
// dies, so the next server must answer it.
//
// Invariants:
// 1. read(2) delivers each request directly into a receive buffer of the journal, so a request is
//    in the journal from the moment that the kernel counts it as delivered.
// 2. A request leaves a buffer only after its reply, or after it was copied to another buffer.
// 3. Answering a request twice is harmless: requests change nothing, and the kernel refuses a
//    second reply with ENOENT.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::mount {

inline constexpr std::size_t kMaxReadBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxWorkerCount = 16;
inline constexpr std::size_t kMaxDeferredRequestCount = 32768;

// A view of one buffer of the journal.
class RequestBuffer {
 public:
  explicit RequestBuffer(MutableBytes bytes) : bytes_(bytes) {}

  // Returns no bytes if the buffer holds no request.
  [[nodiscard]] MutableBytes get_request() const;
  // Reads the next request. Returns false, with errno set, if there is none.
  [[nodiscard]] bool receive_request(const FileDescriptor& device) const;
  void store_request(Bytes request) const;
  void clear() const;
  // Makes the pages that requests use resident. A page fault inside read(2) fails once SIGKILL is
  // pending, and the kernel then ends the request with EIO.
  void prefault() const;

 private:
  // The first field of fuse_in_header.
  [[nodiscard]] std::atomic_ref<std::uint32_t> get_length() const;

  MutableBytes bytes_;
};

// Thread-safe.
class RequestJournal {
 public:
  [[nodiscard]] static Result<FileDescriptor> create_file();
  // Fails with `corrupt` if `file` has another version's layout.
  [[nodiscard]] static Result<std::unique_ptr<RequestJournal>> open(const FileDescriptor& file);
  RequestJournal(const RequestJournal&) = delete;
  ~RequestJournal();

  // Holds the INIT request for the life of the mount.
  [[nodiscard]] RequestBuffer get_init_buffer() const;
  [[nodiscard]] RequestBuffer get_worker_buffer(std::size_t worker_index) const;

  // Copies a READ request to a buffer of its own. Returns nullopt if all are in use.
  [[nodiscard]] std::optional<RequestBuffer> store_deferred_request(Bytes request);
  void release_deferred_request(RequestBuffer buffer);
  // Returns every buffer that an earlier server used for deferred requests. Call it once, before
  // the other two, and release each buffer.
  [[nodiscard]] std::vector<RequestBuffer> adopt_deferred_requests() const;

  // Returns a number for a layer or a tree, at least `minimum`, that this mount has never used.
  [[nodiscard]] std::uint64_t allocate_number(std::uint64_t minimum);

 private:
  struct Layout;
  explicit RequestJournal(Layout* layout) : layout_(layout) {}

  Layout* layout_;
  std::mutex mutex_;
  std::vector<RequestBuffer> free_buffers_;
};

}  // namespace rackpool::mount
