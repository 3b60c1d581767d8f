// A temporary copy of a blob on the node's disk, written in any order. A fill decodes the blob's
// spans in parallel, and the verification then reads it in order without a second download.
#pragma once

#include <atomic>

#include "services/image/catalog/context.h"

namespace rackpool::image {

// Thread-safe. The file has no name, so a crash leaves nothing behind.
class BlobSpool {
 public:
  // Without disk space for `blob_bytes`, the spool is never complete.
  BlobSpool(Context& context, std::uint64_t blob_bytes);
  ~BlobSpool() { context_.spilled_bytes -= reserved_bytes_; }

  // The copy is only a cache, so a failed write is no error.
  void write_bytes(std::uint64_t offset, Bytes bytes);
  // The caller knows whether it has written every range.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] Status stream_blob(const registry::BlobSink& sink) const;

 private:
  Context& context_;
  const std::uint64_t blob_bytes_;
  std::uint64_t reserved_bytes_ = 0;
  FileDescriptor file_;
  std::atomic<bool> has_failed_{true};
};

}  // namespace rackpool::image
