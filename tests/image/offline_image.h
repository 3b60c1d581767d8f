// Loads and merges layers without a pool or a registry.
#pragma once

#include <sys/mman.h>

#include <deque>
#include <map>
#include <mutex>

#include "core/base/errors.h"
#include "image/merged_tree.h"
#include "services/image/erofs/tree_builder.h"
#include "services/image/unpack/layer_loader.h"
#include "services/image/unpack/span_reader.h"

namespace rackpool::image::testing {

inline std::string_view to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

struct OfflineImage {
  // Loads `blob` as the top layer. The blob must have `expected_digest`, by default its own.
  Status add_layer(std::string_view blob, std::optional<Digest> expected_digest = {}) {
    const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
    const auto store_pages = [&](std::span<const CutPage> batch) {
      const std::lock_guard lock(mutex);
      for (const CutPage& page : batch) pages.try_emplace(page.digest, to_text(page.bytes));
      return Status{};
    };
    RACKPOOL_TRY(load_layer(
        {.blob = {expected_digest.value_or(registry::compute_digest(to_bytes(blob))), blob.size()},
         .stream_blob = [&](const auto& sink, const auto&) { return sink(to_bytes(blob)); },
         .store_pages = store_pages,
         .table_descriptor = file.get(),
         .checkpoint_interval_bytes = checkpoint_interval_bytes,
         .inflate_in_parallel = inflate_in_parallel,
         .limits = limits},
        workers));
    RACKPOOL_ASSIGN(reader, TableReader::open(file.get()));
    RACKPOOL_ASSIGN(bytes, reader->read_table());
    layer_files.push_back(bytes);
    RACKPOOL_ASSIGN(table, LayerTable::parse(bytes.get_bytes()));
    layers.push_back(table);
    return {};
  }

  // Builds `tree` and `merged`.
  Status merge_layers() {
    TreeBuilder builder(limits);
    tree = {};
    for (const LayerTable& layer : layers) {
      const FileDescriptor file(::memfd_create("tree", MFD_CLOEXEC));
      RACKPOOL_TRY(builder.add_layer(layer));
      RACKPOOL_TRY(builder.write_table(tree.layers.size(), file.get()));
      RACKPOOL_ASSIGN(parsed, TableReader::open(file.get()).and_then(LayerTree::open));
      tree.layers.push_back(parsed);
    }
    merged.emplace(tree);
    // Nothing hides a file of the top layer, so its recorded path leads to it.
    RACKPOOL_ASSIGN(files, tree.layers.back().read_files());
    for (const FileRecord& file : files) {
      const auto found = merged->find_file(tree.layers.back().get_path(file));
      RACKPOOL_ASSERT(found && (S_ISDIR((*found)->mode) ||  // The path is too long.
                                (*found)->image_offset / erofs::kBlockBytes == file.first_block));
    }
    return {};
  }

  std::string read_image(std::uint32_t layer_index, std::uint64_t offset, std::size_t size) const {
    std::string bytes(size, '?');
    std::vector<PageSlice> slices;
    RACKPOOL_ASSERT(
        tree.plan_read({layer_index, offset, std::as_writable_bytes(std::span(bytes))}, slices));
    for (const PageSlice& slice : slices) {
      pages.at(slice.page.digest)
          .copy(reinterpret_cast<char*>(slice.output.data()), slice.output.size(), slice.offset);
    }
    return bytes;
  }

  std::string read_file(const MergedFile* file, std::uint64_t offset = 0,
                        std::uint64_t max_size = UINT32_MAX) const {
    return read_image(file->layer_index, file->image_offset + offset,
                      std::min(max_size, file->size - offset));
  }

  // Refetches every span of the top layer from `blob`, and returns how many bytes it requested.
  // Fails unless that recovers each page with a location exactly once.
  Result<std::uint64_t> refetch_spans(std::string_view blob) const {
    const SpanReader reader(layers.back());
    std::uint64_t requested_bytes = 0;
    const auto read_range = [&](registry::ByteRange range, const registry::BlobSink& sink) {
      requested_bytes += range.length;
      return sink(to_bytes(blob.substr(range.offset, range.length)));
    };
    std::vector<std::vector<std::size_t>> spans_by_page(layers.back().shared.pages.size());
    for (std::size_t span = 0; span < reader.get_span_count(); ++span) {
      RACKPOOL_TRY(reader.read_span(span, read_range, [&](std::uint32_t index, Bytes) {
        spans_by_page[index].push_back(span);
        return Status{};
      }));
    }
    for (std::uint32_t index = 0; index < spans_by_page.size(); ++index) {
      const auto span = reader.find_span(index);
      if (spans_by_page[index] != (span ? std::vector{*span} : std::vector<std::size_t>{})) {
        return make_error(ErrorCode::not_found,
                          concatenate("page ", index, " is in the wrong span"));
      }
    }
    return requested_bytes;
  }

  ImageLimits limits;
  std::uint64_t checkpoint_interval_bytes = 1 << 20;
  bool inflate_in_parallel = true;
  WorkerPool workers{4};

  std::mutex mutex;
  std::map<Digest, std::string> pages;
  std::vector<TableBytes> layer_files;
  std::vector<LayerTable> layers;
  FileTree tree;
  std::optional<MergedTree> merged;
};

}  // namespace rackpool::image::testing
