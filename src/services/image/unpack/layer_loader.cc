#include "services/image/unpack/layer_loader.h"

#include <atomic>
#include <cstring>

#include "core/base/errors.h"
#include "services/image/decode/gzip_decoder.h"
#include "services/image/unpack/archive_reader.h"
#include "services/registry/raw_file.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kInputBlockBytes = 512 << 10;
constexpr std::size_t kOutputBlockBytes = 1 << 20;
constexpr std::size_t kSpeculationBlockBytes = 4 << 20;
// Also the number of speculations in progress.
constexpr std::size_t kInputQueueLength = 10;
constexpr std::size_t kOutputQueueLength = 6;
constexpr std::uint64_t kEmptyTarBytes = 1024;
constexpr registry::ByteRange kWholeRange{0, UINT64_MAX};

// Passes a sequence of blocks to a hasher, on a thread of its own.
class HashStage {
 public:
  // It skips the bytes outside `range`.
  HashStage(std::size_t queue_length, registry::Hasher& hasher, registry::ByteRange range)
      : blocks_(queue_length), hasher_(hasher), range_(range) {}
  ~HashStage() { blocks_.close(); }

  [[nodiscard]] Status start() {
    return start_thread(thread_, [this] {
      while (const auto block = blocks_.pop()) {
        const std::uint64_t offset = std::min<std::uint64_t>(range_.offset, block->size);
        const std::uint64_t size = std::min(range_.length, block->size - offset);
        hasher_.update(block->get_bytes().subspan(offset, size));
        range_ = {range_.offset - offset, range_.length - size};
      }
    });
  }

  void add_block(Block block) { blocks_.push(std::move(block)); }
  [[nodiscard]] std::size_t get_backlog() { return blocks_.get_size(); }

  void finish() {
    blocks_.close();
    thread_.join();
  }

 private:
  Channel<Block> blocks_;
  registry::Hasher& hasher_;
  // Relative to the next block.
  registry::ByteRange range_;
  std::jthread thread_;
};

// A worker's speculation on one input block. The worker and the decompression stage race to claim
// it, so that on a busy machine the stage inflates the block itself instead of waiting.
class SpeculationTask {
 public:
  SpeculationTask() = default;
  SpeculationTask(WorkerPool& workers, const Block& input, BufferPool& buffers)
      : state_(std::make_shared<State>()) {
    // The task may outlive the load, so it owns no buffer unless it wins the claim.
    done_ = workers.submit_task([state = state_, bytes = input.get_bytes(), &buffers] {
      if (!state->is_claimed.test_and_set()) state->result = inflate_speculatively(bytes, buffers);
    });
  }
  SpeculationTask(SpeculationTask&&) = default;
  ~SpeculationTask() { static_cast<void>(take_result()); }

  std::optional<Speculation> take_result() {
    const auto state = std::move(state_);
    if (!state || !state->is_claimed.test_and_set()) return std::nullopt;
    done_.wait();
    return std::exchange(state->result, std::nullopt);
  }

 private:
  struct State {
    std::atomic_flag is_claimed;
    std::optional<Speculation> result;
  };
  std::shared_ptr<State> state_;
  // After an error, `result` is empty and the decompression stage inflates the block.
  std::future<Status> done_;
};

// A speculation inflates its block twice. So only as many blocks get one as keep the stages after
// the decompression busy. See journal/decisions/parallel-ranges.md.
class SpeculationRate {
 public:
  // `backlog` is the number of blocks that wait for the slowest later stage.
  [[nodiscard]] bool should_speculate(std::size_t backlog) {
    if (backlog == 0) rate_ = std::min(rate_ + 1, kFullRate);
    if (backlog > kOutputQueueLength / 2) rate_ = std::max(rate_ - 1, 0);
    credit_ += rate_;
    if (credit_ < kFullRate) return false;
    credit_ -= kFullRate;
    return true;
  }

 private:
  static constexpr int kFullRate = 32;
  int rate_ = kFullRate;
  int credit_ = 0;
};

struct InputItem {
  Block block;
  SpeculationTask speculation;
};

class LayerLoader {
 public:
  LayerLoader(const LayerLoadRequest& request, WorkerPool& workers)
      : request_(request),
        workers_(workers),
        writer_(request.table_descriptor),
        cutter_(
            workers, request.store_pages, request.batch_limits, [this] { return check_memory(); },
            std::bind_front(&LayerLoader::find_span, this)) {}

  Status load() {
    RACKPOOL_TRY(blob_hash_.start());
    RACKPOOL_TRY(stream_hash_.start());
    {
      const std::jthread decompressor = start_stage(&LayerLoader::decompress_blob, output_);
      const std::jthread downloader = start_stage(&LayerLoader::download_blob, input_);
      run_stage(&LayerLoader::read_stream, output_);
    }
    RACKPOOL_TRY(request_.on_verified_blob ? download_status_ : status_);
    blob_hash_.finish();
    stream_hash_.finish();
    if (const auto digest = blob_hasher_.finish_content(); digest != served_digest_) {
      return make_error(ErrorCode::corrupt,
                        concatenate("digest mismatch: the bytes have digest ", digest.to_string()));
    }
    if (request_.on_verified_blob) request_.on_verified_blob();
    RACKPOOL_TRY(status_);
    // A file system image, such as EROFS, begins with the zeros that end an empty archive.
    if (!claims_tar_archive() && listing_.entries.empty() && summary_.stream_bytes > kEmptyTarBytes)
      return make_media_type_error();
    summary_.diff_id = request_.blob.raw_file
                           ? Digest::parse(request_.blob.digest.to_string()).value()
                           : stream_hasher_.finish();
    return write_table();
  }

 private:
  using Stage = Status (LayerLoader::*)();

  template <typename T>
  std::jthread start_stage(Stage stage, Channel<T>& channel) {
    std::jthread thread;
    const Status status = start_thread(thread, [=, this, &channel] { run_stage(stage, channel); });
    if (!status) end_stage(status, channel);
    return thread;
  }

  // A tar archive is accepted under any media type, because some tools misstate it. Other bytes
  // count as damage only if the type claims such an archive.
  [[nodiscard]] bool claims_tar_archive() const {
    return request_.blob.media_type.empty() ||
           registry::is_tar_layer_type(request_.blob.media_type);
  }

  [[nodiscard]] tl::unexpected<Error> make_media_type_error() const {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the media type ", registry::quote_text(request_.blob.media_type),
                                  " is not supported; a layer must be an unencrypted tar archive, "
                                  "optionally compressed with gzip or zstd"));
  }

  template <typename T>
  void run_stage(Stage stage, Channel<T>& channel) {
    Status status = catch_exceptions(std::bind_front(stage, this));
    if (stage != &LayerLoader::download_blob && has_error(status, ErrorCode::corrupt) &&
        !claims_tar_archive()) {
      status = make_media_type_error();
    }
    end_stage(status, channel);
  }

  // Keeps the first error, which is the cause of the others, and stops all stages after it.
  template <typename T>
  void end_stage(const Status& status, Channel<T>& channel) {
    if constexpr (std::is_same_v<T, InputItem>) download_status_ = status;
    if (!status) {
      if (const std::lock_guard lock(mutex_); status_) status_ = status;
      if (!request_.on_verified_blob) stop_source_.request_stop();
      input_.close();
      output_.close();
    }
    channel.close();
  }

  Status download_blob() {
    Block block = input_buffers_.allocate_block();
    const auto append_bytes = [&](Bytes bytes) -> Status {
      while (!bytes.empty()) {
        const std::size_t size = std::min(bytes.size(), kInputBlockBytes - block.size);
        std::memcpy(block.data.get() + block.size, bytes.data(), size);
        block.size += size;
        bytes = bytes.subspan(size);
        if (block.size == kInputBlockBytes) {
          RACKPOOL_TRY(push_input(std::exchange(block, input_buffers_.allocate_block())));
        }
      }
      return {};
    };
    RACKPOOL_TRY(request_.stream_blob(append_bytes, stop_source_.get_token()));
    return block.size == 0 ? Status{} : push_input(block);
  }

  Status push_input(const Block& block) {
    if (summary_.blob_bytes == 0) summary_.compression = detect_compression(block.get_bytes());
    summary_.blob_bytes += block.size;
    blob_hash_.add_block(block);
    // An empty queue means that the download is the slower stage.
    const bool should_speculate = request_.inflate_in_parallel &&
                                  summary_.compression == Compression::gzip && !input_.is_empty() &&
                                  speculation_rate_.should_speculate(
                                      std::max(output_.get_size(), stream_hash_.get_backlog()));
    const bool is_accepted = input_.push(
        {block, should_speculate ? SpeculationTask(workers_, block, speculation_buffers_)
                                 : SpeculationTask()});
    return is_accepted || request_.on_verified_blob ? Status{} : make_error(ErrorCode::unavailable);
  }

  Status decompress_blob() {
    while (auto item = input_.pop()) {
      if (!decoder_) decoder_ = create_decoder(summary_.compression, make_decoder_options());
      if (auto speculation = item->speculation.take_result()) {
        RACKPOOL_TRY(static_cast<GzipDecoder&>(*decoder_).decode_with_speculation(
            item->block.get_bytes(), std::move(*speculation)));
      } else {
        RACKPOOL_TRY(decoder_->decode(item->block.get_bytes()));
      }
    }
    return decoder_ ? decoder_->finish() : Status{};
  }

  DecoderOptions make_decoder_options() {
    return {.buffers = &output_buffers_,
            .on_output = [this](const Block& block) { return push_output(block); },
            .on_checkpoint =
                [this](const CheckpointRecord& checkpoint, Bytes window) {
                  std::unique_lock lock(mutex_);
                  checkpoints_.push_back(checkpoint);
                  lock.unlock();
                  return writer_.append_records(LayerSection::windows, window);
                },
            .checkpoint_interval_bytes = request_.checkpoint_interval_bytes};
  }

  // A zstd layer usually is one frame, and so one span.
  SpanIndex find_span(std::uint64_t stream_offset) {
    if (summary_.compression == Compression::zstd) return std::nullopt;
    const std::lock_guard lock(mutex_);
    return std::ranges::upper_bound(checkpoints_, stream_offset, {},
                                    &CheckpointRecord::stream_offset) -
           checkpoints_.begin();
  }

  Status push_output(const Block& block) {
    summary_.stream_bytes += block.size;
    RACKPOOL_TRY(check_limit("the uncompressed size", summary_.stream_bytes,
                             request_.limits.max_layer_bytes));
    window_bytes_ = std::min(decoder_->get_window_bytes(), summary_.stream_bytes);
    stream_hash_.add_block(block);
    return output_.push(block) ? Status{} : make_error(ErrorCode::unavailable);
  }

  Status read_stream() {
    Status memory_status;
    const auto read_block = [&] {
      memory_status = memory_status.and_then([&] { return check_memory(); });
      return memory_status ? output_.pop() : std::nullopt;
    };
    Status status = read_archive(read_block, cutter_, request_.limits, listing_);
    RACKPOOL_TRY(memory_status);
    RACKPOOL_TRY(status);
    RACKPOOL_TRY(check_memory());
    return cutter_.finish();
  }

  Status check_memory() const {
    if (!request_.check_memory) return {};
    return request_.check_memory({.listing_bytes = std::span(listing_.entries).size_bytes() +
                                                   std::span(listing_.xattrs).size_bytes() +
                                                   listing_.strings.bytes.size(),
                                  .page_record_bytes = cutter_.get_table_bytes(),
                                  .decoder_window_bytes = window_bytes_});
  }

  Status write_table() {
    RACKPOOL_TRY(writer_.append_records(LayerSection::checkpoints, checkpoints_));
    RACKPOOL_TRY(writer_.append_records(LayerSection::summary, std::array{summary_}));
    RACKPOOL_TRY(writer_.append_records(LayerSection::entries, listing_.entries));
    RACKPOOL_TRY(writer_.append_records(LayerSection::xattrs, listing_.xattrs));
    RACKPOOL_TRY(writer_.append_records(LayerSection::strings, listing_.strings.bytes));
    RACKPOOL_TRY(cutter_.write_sections(writer_));
    return writer_.finish();
  }

  const LayerLoadRequest& request_;
  WorkerPool& workers_;
  BufferPool input_buffers_{kInputBlockBytes};
  BufferPool output_buffers_{kOutputBlockBytes};
  BufferPool speculation_buffers_{kSpeculationBlockBytes};
  Channel<InputItem> input_{kInputQueueLength};
  Channel<Block> output_{kOutputQueueLength};
  const registry::ContentDigest served_digest_ = registry::get_served_blob(request_.blob).digest;
  registry::Hasher blob_hasher_{served_digest_};
  registry::Hasher stream_hasher_;
  HashStage blob_hash_{
      kInputQueueLength, blob_hasher_,
      request_.blob.raw_file ? registry::get_served_range(request_.blob) : kWholeRange};
  HashStage stream_hash_{kOutputQueueLength, stream_hasher_,
                         request_.blob.raw_file ? registry::ByteRange() : kWholeRange};

  std::mutex mutex_;
  Status status_;
  std::stop_source stop_source_;

  // Of the download stage.
  SpeculationRate speculation_rate_;
  Status download_status_;
  // The download stage writes `compression` and `blob_bytes`. The decompression stage writes
  // `stream_bytes`, the windows and, under `mutex_`, `checkpoints_`.
  LayerSummary summary_;
  std::vector<CheckpointRecord> checkpoints_;
  std::unique_ptr<Decoder> decoder_;
  std::atomic<std::uint64_t> window_bytes_{0};
  TableWriter writer_;
  PageCutter cutter_;
  ArchiveListing listing_;
};

}  // namespace

Status load_layer(const LayerLoadRequest& request, WorkerPool& workers) {
  RACKPOOL_TRY(check_limit("the blob size", request.blob.size, request.limits.max_layer_bytes));
  return LayerLoader(request, workers).load();
}

}  // namespace rackpool::image
