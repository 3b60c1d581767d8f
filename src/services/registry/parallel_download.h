// Downloading one large blob over several connections, because object stores limit each one.
//
// Invariants:
// 1. The sink receives each byte once, in order, on the calling thread.
// 2. Only a request of the calling thread can fail the download, and it has the client's usual
//    retries and mirrors. A part has one attempt, and the calling thread fetches what it lacks.
// 3. Parts go only to an endpoint that has answered a range of this blob with status 206.
// 4. All downloads of a client together have at most ClientOptions::max_part_count buffers. A
//    download never waits for one.
//
// See journal/decisions/parallel-ranges.md.
#pragma once

#include <memory>
#include <mutex>

#include "services/registry/download.h"
#include "services/registry/host_policy.h"

namespace rackpool::registry {

// How a ParallelDownloader reaches one blob.
struct BlobAccess {
  std::uint64_t blob_size = 0;
  // Runs on the calling thread, with retries and mirrors.
  std::function<Status(BlobDownload&)> fetch_with_retries;
  // Makes one attempt. Called on several threads at once.
  std::function<Attempt<void>(const Endpoint&, BlobDownload&, const std::stop_token&)> fetch_once;
  // Optional. Receives the endpoints of the parts.
  EndpointSelection* selection = nullptr;
};

// Thread-safe.
class ParallelDownloader {
 public:
  ParallelDownloader(const ClientOptions& options, std::atomic<std::uint64_t>& received_bytes)
      : options_(options), received_bytes_(received_bytes) {}

  [[nodiscard]] bool is_large_blob(std::uint64_t blob_size) const {
    return options_.max_part_count > 0 && blob_size > 2 * options_.part_bytes;
  }

  [[nodiscard]] Status stream_blob(const BlobAccess& access, const BlobSink& sink,
                                   const std::stop_token& stop_token);

 private:
  struct PartBuffers;
  class Transfer;

  const ClientOptions& options_;
  std::atomic<std::uint64_t>& received_bytes_;
  std::mutex mutex_;
  // Each running download owns it, so an idle client has no buffers. Guarded by `mutex_`.
  std::weak_ptr<PartBuffers> buffers_;
};

}  // namespace rackpool::registry
