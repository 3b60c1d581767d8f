// Streaming decompression of a layer, from its start or from a checkpoint.
#pragma once

#include <functional>
#include <memory>

#include "rackpool/result.h"
#include "services/image/format/table_format.h"
#include "services/support/buffer_pool.h"

namespace rackpool::image {

// Recognises the compression by its magic number. `prefix` is the whole blob or at least 4 bytes.
[[nodiscard]] Compression detect_compression(Bytes prefix);

struct DecoderOptions {
  // Supplies the output blocks.
  BufferPool* buffers = nullptr;
  // Receives the uncompressed stream.
  std::function<Status(Block)> on_output;
  // If set, receives a checkpoint about every `checkpoint_interval_bytes` of output, where the
  // format permits one. `window` is empty or has kWindowBytes.
  std::function<Status(const CheckpointRecord&, Bytes window)> on_checkpoint;
  std::uint64_t checkpoint_interval_bytes = 0;
  // The checkpoint to resume from. The input then starts at the byte that holds its bit offset.
  CheckpointRecord start;
  Bytes start_window;
};

// Malformed input fails with `corrupt`. Not thread-safe.
class Decoder {
 public:
  virtual ~Decoder() = default;

  // Consumes all of `input`. Output may stay buffered until `flush_output`.
  [[nodiscard]] virtual Status decode(Bytes input) = 0;
  [[nodiscard]] Status flush_output();
  // Flushes the output. Fails if the input has ended inside a gzip member or a zstd frame.
  [[nodiscard]] Status finish();
  // Returns the memory whose size the input chooses.
  [[nodiscard]] virtual std::uint64_t get_window_bytes() const { return 0; }

 protected:
  explicit Decoder(DecoderOptions options);

  [[nodiscard]] virtual bool is_complete() const = 0;

  // Returns space for output, which is never empty.
  [[nodiscard]] MutableBytes reserve_output();
  [[nodiscard]] Status commit_output(std::size_t size);
  // Passes `block` on after the buffered output, without a copy.
  [[nodiscard]] Status append_output(Block block);

  [[nodiscard]] bool is_checkpoint_due() const;
  // Reports a checkpoint at the current end of the output.
  [[nodiscard]] Status report_checkpoint(std::uint64_t blob_bit_offset, Bytes window = {});

  // The offset in the blob of the next input byte.
  std::uint64_t blob_offset_;

 private:
  DecoderOptions options_;
  Block output_;
  std::uint64_t stream_offset_;
  std::uint64_t checkpoint_stream_offset_;
};

[[nodiscard]] std::unique_ptr<Decoder> create_decoder(Compression compression,
                                                      DecoderOptions options);

}  // namespace rackpool::image
