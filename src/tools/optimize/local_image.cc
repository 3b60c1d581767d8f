#include "tools/optimize/local_image.h"

#include "core/base/parallel.h"
#include "services/image/decode/decoder.h"
#include "services/image/erofs/tree_builder.h"
#include "services/image/unpack/layer_loader.h"

namespace rackpool::optimize {
namespace {

constexpr std::size_t kLayerThreadCount = 4;
// A gzip decoder finds about one checkpoint in each input, so an input is well below a compressed
// span.
constexpr std::size_t kDecoderInputBytes = image::kIndexCheckpointIntervalBytes / 8;
constexpr std::size_t kDecoderOutputBytes = 1 << 20;

}  // namespace

Status LocalImage::Layer::download_stream(registry::Client& client,
                                          const registry::Keychain& keychain,
                                          const registry::Repository& repository,
                                          const registry::Descriptor& blob,
                                          const image::ImageLimits& limits) {
  RACKPOOL_TRY(stream_file.create_file());
  RACKPOOL_TRY(windows_file.create_file());
  image::BufferPool buffers(kDecoderOutputBytes);
  const image::DecoderOptions options{
      .buffers = &buffers,
      .on_output =
          [&](const image::Block& block) {
            return image::check_limit("the uncompressed size", stream_file.get_size() + block.size,
                                      limits.max_layer_bytes)
                .and_then([&] { return stream_file.append_bytes(block.get_bytes()); });
          },
      .on_checkpoint =
          [&](const image::CheckpointRecord& checkpoint, Bytes window) {
            checkpoints.push_back(checkpoint);
            return windows_file.append_bytes(window);
          },
      .checkpoint_interval_bytes = image::kIndexCheckpointIntervalBytes};
  std::unique_ptr<image::Decoder> decoder;
  registry::Hasher hasher(blob.digest);
  // The inputs have a fixed size, so that the checkpoints do not depend on the network.
  std::vector<std::byte> input;
  const auto decode_input = [&] {
    if (!decoder)
      decoder = image::create_decoder(compression = image::detect_compression(input), options);
    hasher.update(input);
    return decoder->decode(input).map([&] { input.clear(); });
  };
  RACKPOOL_TRY(client.stream_blob(repository, keychain, blob, [&](Bytes bytes) -> Status {
    while (!bytes.empty()) {
      const Bytes part = bytes.first(std::min(bytes.size(), kDecoderInputBytes - input.size()));
      input.insert(input.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
      if (input.size() == kDecoderInputBytes) RACKPOOL_TRY(decode_input());
    }
    return {};
  }));
  if (!input.empty()) RACKPOOL_TRY(decode_input());
  if (const auto digest = hasher.finish_content(); digest != blob.digest)
    return make_error(ErrorCode::corrupt,
                      "digest mismatch: the bytes have digest " + digest.to_string());
  if (decoder) RACKPOOL_TRY(decoder->finish());
  RACKPOOL_TRY(stream_file.map_bytes());
  return windows_file.map_bytes();
}

Status LocalImage::Layer::build_table(const registry::Layer& layer,
                                      const image::ImageLimits& limits,
                                      image::WorkerPool& workers) {
  RACKPOOL_TRY(table_file.create_file());
  const Bytes stream = stream_file.get_bytes();
  RACKPOOL_TRY(
      image::load_layer({.blob = {layer.diff_id, stream.size(), layer.blob.media_type},
                         .stream_blob = [&](const registry::BlobSink& sink,
                                            const std::stop_token&) { return sink(stream); },
                         .store_pages = [](std::span<const image::CutPage>) { return Status{}; },
                         .table_descriptor = table_file.get_descriptor(),
                         .checkpoint_interval_bytes = limits.max_layer_bytes,
                         .limits = limits},
                        workers));
  RACKPOOL_TRY(table_file.map_bytes());
  RACKPOOL_ASSIGN(stream_table, image::LayerTable::parse(table_file.get_bytes()));
  if (stream_table.summary.compression != image::Compression::none)
    return make_error(ErrorCode::invalid_argument, "the layer is compressed twice");
  // The table of the blob differs from that of its stream only in these members.
  table = stream_table;
  table.summary.blob_bytes = layer.blob.size;
  table.summary.compression = compression;
  // A zstd decoder also reports the end of the last frame.
  while (!checkpoints.empty() && checkpoints.back().blob_bit_offset / 8 >= layer.blob.size)
    checkpoints.pop_back();
  table.checkpoints = checkpoints;
  table.windows = {reinterpret_cast<const image::Window*>(windows_file.get_bytes().data()),
                   compression == image::Compression::gzip ? checkpoints.size() : 0};
  extents_by_page.assign(table.extents.begin(), table.extents.end());
  std::ranges::sort(extents_by_page, {}, &image::ExtentRecord::page_index);
  return {};
}

void LocalImage::Layer::read_page(std::uint32_t page_index, std::uint32_t offset,
                                  MutableBytes output) const {
  std::ranges::fill(output, std::byte{});
  for (const image::ExtentRecord& extent : std::ranges::equal_range(
           extents_by_page, page_index, {}, &image::ExtentRecord::page_index)) {
    const std::uint64_t start = std::max(offset, extent.page_offset);
    const std::uint64_t end = std::min(offset + output.size(), extent.page_offset + extent.length);
    if (start >= end) continue;
    std::ranges::copy(stream_file.get_bytes().subspan(
                          extent.stream_offset + start - extent.page_offset, end - start),
                      &output[start - offset]);
  }
}

Status LocalImage::load_layers(registry::Client& client, const registry::Keychain& keychain,
                               const registry::ResolvedImage& resolved) {
  std::map<registry::ContentDigest, std::uint64_t> sizes_by_blob;
  for (const registry::Layer& layer : resolved.layers)
    sizes_by_blob[layer.blob.digest] = layer.blob.size;
  std::uint64_t compressed_bytes = 0;
  for (const auto& [digest, size] : sizes_by_blob)
    compressed_bytes += std::min(size, limits_.max_layer_bytes);
  limits_ = limits_.scale_to_image(compressed_bytes);
  layers_.resize(resolved.layers.size());
  image::WorkerPool workers(std::max(std::thread::hardware_concurrency(), 1U));
  RACKPOOL_TRY(run_in_parallel(layers_.size(), kLayerThreadCount, [&](std::size_t index) {
    const registry::Layer& layer = resolved.layers[index];
    return layers_[index]
        .download_stream(client, keychain, resolved.reference.repository, layer.blob, limits_)
        .and_then([&] { return layers_[index].build_table(layer, limits_, workers); })
        .map_error([&](const Error& error) {
          return Error{error.code, concatenate("layer ", layer.blob.digest.to_string(), ": ",
                                               error.describe())};
        });
  }));
  return build_tree();
}

Status LocalImage::build_tree() {
  image::TreeBuilder builder(limits_);
  for (const Layer& layer : layers_) RACKPOOL_TRY(builder.add_layer(layer.table));
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    ScratchFile file;
    RACKPOOL_TRY(file.create_file());
    RACKPOOL_TRY(builder.write_table(index, file.get_descriptor()));
    RACKPOOL_ASSIGN(table, image::TableReader::open(file.get_descriptor()));
    RACKPOOL_ASSIGN(layer_tree, image::LayerTree::open(table));
    tree_.layers.push_back(std::move(layer_tree));
  }
  return {};
}

std::vector<image::LayerInput> LocalImage::list_layers() const {
  std::vector<image::LayerInput> inputs;
  for (const Layer& layer : layers_) {
    const auto read_page = [&layer](std::uint32_t page_index, MutableBytes page) {
      layer.read_page(page_index, 0, page);
      return Status{};
    };
    inputs.push_back({layer.table, read_page, [&layer](const registry::BlobSink& sink) {
                        return sink(layer.stream_file.get_bytes());
                      }});
  }
  return inputs;
}

Status LocalImage::read_range(const image::ImageRange& range,
                              std::vector<image::PackPage>& pages) const {
  std::vector<image::PageSlice> slices;
  RACKPOOL_TRY(tree_.plan_read(range, slices));
  for (const image::PageSlice& slice : slices) {
    layers_[slice.layer_index].read_page(slice.page_index, slice.offset, slice.output);
    pages.push_back({slice.layer_index, slice.page_index});
  }
  return {};
}

}  // namespace rackpool::optimize
