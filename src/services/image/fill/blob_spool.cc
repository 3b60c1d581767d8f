#include "services/image/fill/blob_spool.h"

#include <unistd.h>

#include "services/image/refetch/span_fetcher.h"

namespace rackpool::image {
namespace {

// A spool lasts for seconds, so it need not leave a tenth of a large disk free.
constexpr std::uint64_t kMaxReservedBytes = std::uint64_t{2} << 30;

}  // namespace

BlobSpool::BlobSpool(Context& context, std::uint64_t blob_bytes)
    : context_(context),
      blob_bytes_(blob_bytes),
      file_(create_unnamed_file(context.options.directory).value_or(FileDescriptor())) {
  if (!has_space_for_spill(file_.get(), context_.spilled_bytes, blob_bytes, kMaxReservedBytes))
    return;
  context_.spilled_bytes += reserved_bytes_ = blob_bytes;
  has_failed_ = false;
}

void BlobSpool::write_bytes(std::uint64_t offset, Bytes bytes) {
  if (has_failed_ || write_at_offset(file_.get(), offset, bytes)) return;
  has_failed_ = true;
  std::ignore = ::ftruncate(file_.get(), 0);
}

Status BlobSpool::stream_blob(const registry::BlobSink& sink) const {
  std::vector<std::byte> buffer(256 << 10);
  for (std::uint64_t offset = 0; offset < blob_bytes_; offset += buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(buffer.size(), blob_bytes_ - offset));
    if (::pread(file_.get(), buffer.data(), buffer.size(), offset) != std::ssize(buffer))
      return make_error(ErrorCode::io_error, concatenate("cannot read the spool at ", offset));
    RACKPOOL_TRY(sink(buffer));
  }
  return {};
}

}  // namespace rackpool::image
