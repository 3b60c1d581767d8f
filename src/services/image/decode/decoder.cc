#include "services/image/decode/decoder.h"

#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "services/image/decode/gzip_decoder.h"

namespace rackpool::image {
namespace {

class PlainDecoder final : public Decoder {
 public:
  explicit PlainDecoder(DecoderOptions options) : Decoder(std::move(options)) {}

  Status decode(Bytes input) override {
    if (is_checkpoint_due()) RACKPOOL_TRY(report_checkpoint(blob_offset_ * 8));
    while (!input.empty()) {
      const MutableBytes output = reserve_output();
      const std::size_t size = std::min(input.size(), output.size());
      std::memcpy(output.data(), input.data(), size);
      input = input.subspan(size);
      blob_offset_ += size;
      RACKPOOL_TRY(commit_output(size));
    }
    return {};
  }

 private:
  bool is_complete() const override { return true; }
};

// Frames are independent, so a checkpoint is the start of a frame. The library refuses a frame
// whose window exceeds 128 MiB, which bounds the memory.
class ZstdDecoder final : public Decoder {
 public:
  explicit ZstdDecoder(DecoderOptions options) : Decoder(std::move(options)) {
    if (!context_) throw std::bad_alloc();
  }

  Status decode(Bytes input) override {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    bool has_pending_output = false;
    while (source.pos < source.size || has_pending_output) {
      if (is_between_frames_ && is_checkpoint_due()) {
        RACKPOOL_TRY(report_checkpoint((blob_offset_ + source.pos) * 8));
      }
      const MutableBytes output = reserve_output();
      ZSTD_outBuffer target{output.data(), output.size(), 0};
      const std::size_t result = ZSTD_decompressStream(context_.get(), &target, &source);
      if (ZSTD_isError(result) != 0) {
        return make_error(ErrorCode::corrupt,
                          concatenate("invalid zstd data after blob offset ", blob_offset_, ": ",
                                      ZSTD_getErrorName(result)));
      }
      is_between_frames_ = result == 0;
      has_pending_output = !is_between_frames_ && target.pos == target.size;
      RACKPOOL_TRY(commit_output(target.pos));
    }
    blob_offset_ += input.size();
    return {};
  }

  std::uint64_t get_window_bytes() const override { return ZSTD_sizeof_DCtx(context_.get()); }

 private:
  bool is_complete() const override { return is_between_frames_; }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  bool is_between_frames_ = true;
};

}  // namespace

Compression detect_compression(Bytes prefix) {
  std::uint32_t magic = 0;
  if (prefix.size() < sizeof magic) return Compression::none;
  std::memcpy(&magic, prefix.data(), sizeof magic);
  if ((magic & 0xffffff) == kGzipMagic) return Compression::gzip;
  const bool is_skippable = (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
  return magic == ZSTD_MAGICNUMBER || is_skippable ? Compression::zstd : Compression::none;
}

Decoder::Decoder(DecoderOptions options)
    : blob_offset_(options.start.blob_bit_offset / 8),
      options_(std::move(options)),
      stream_offset_(options_.start.stream_offset),
      checkpoint_stream_offset_(stream_offset_) {}

Status Decoder::flush_output() {
  if (output_.size == 0) return {};
  return options_.on_output(std::exchange(output_, {}));
}

Status Decoder::finish() {
  if (!is_complete()) {
    return make_error(ErrorCode::corrupt,
                      concatenate("the compressed data is truncated at offset ", blob_offset_));
  }
  return flush_output();
}

MutableBytes Decoder::reserve_output() {
  if (!output_.data) output_ = options_.buffers->allocate_block();
  return {output_.data.get() + output_.size, options_.buffers->get_buffer_bytes() - output_.size};
}

Status Decoder::commit_output(std::size_t size) {
  output_.size += size;
  stream_offset_ += size;
  return output_.size == options_.buffers->get_buffer_bytes() ? flush_output() : Status{};
}

Status Decoder::append_output(Block block) {
  RACKPOOL_TRY(flush_output());
  stream_offset_ += block.size;
  return options_.on_output(std::move(block));
}

bool Decoder::is_checkpoint_due() const {
  return options_.on_checkpoint && stream_offset_ > checkpoint_stream_offset_ &&
         stream_offset_ - checkpoint_stream_offset_ >= options_.checkpoint_interval_bytes;
}

Status Decoder::report_checkpoint(std::uint64_t blob_bit_offset, Bytes window) {
  checkpoint_stream_offset_ = stream_offset_;
  return options_.on_checkpoint({blob_bit_offset, stream_offset_}, window);
}

std::unique_ptr<Decoder> create_decoder(Compression compression, DecoderOptions options) {
  if (compression == Compression::gzip) return std::make_unique<GzipDecoder>(options);
  if (compression == Compression::zstd) return std::make_unique<ZstdDecoder>(std::move(options));
  return std::make_unique<PlainDecoder>(std::move(options));
}

}  // namespace rackpool::image
