// An image whose layers are decompressed in temporary files, with the tables that a rack builds.
#pragma once

#include <deque>

#include "services/image/format/file_tree.h"
#include "services/image/start_index/index_builder.h"
#include "services/support/channel.h"
#include "tools/optimize/scratch_file.h"

namespace rackpool::optimize {

// Its const methods are thread-safe.
class LocalImage {
 public:
  // Downloads and verifies every layer. Call it once.
  [[nodiscard]] Status load_layers(registry::Client& client, const registry::Keychain& keychain,
                                   const registry::ResolvedImage& resolved);

  [[nodiscard]] const image::FileTree& get_tree() const { return tree_; }
  [[nodiscard]] const image::ImageLimits& get_limits() const { return limits_; }
  // The result refers to this object.
  [[nodiscard]] std::vector<image::LayerInput> list_layers() const;
  // Fills the output of `range`, and appends the pages that it has read to `pages`.
  [[nodiscard]] Status read_range(const image::ImageRange& range,
                                  std::vector<image::PackPage>& pages) const;

 private:
  struct Layer {
    [[nodiscard]] Status download_stream(registry::Client& client,
                                         const registry::Keychain& keychain,
                                         const registry::Repository& repository,
                                         const registry::Descriptor& blob,
                                         const image::ImageLimits& limits);
    [[nodiscard]] Status build_table(const registry::Layer& layer, const image::ImageLimits& limits,
                                     image::WorkerPool& workers);
    // Fills `output` with the bytes of the page from `offset` on.
    void read_page(std::uint32_t page_index, std::uint32_t offset, MutableBytes output) const;

    ScratchFile stream_file;
    ScratchFile windows_file;
    ScratchFile table_file;
    image::Compression compression = image::Compression::none;
    std::vector<image::CheckpointRecord> checkpoints;
    // It refers to the members above.
    image::LayerTable table;
    // Sorted by page.
    std::vector<image::ExtentRecord> extents_by_page;
  };

  [[nodiscard]] Status build_tree();

  image::ImageLimits limits_;
  std::deque<Layer> layers_;
  image::FileTree tree_;
};

}  // namespace rackpool::optimize
