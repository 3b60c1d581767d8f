#include "services/mount/dax/block_map.h"

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image {
namespace {

using erofs::kBlockBytes;

class BlockMapBuilder {
 public:
  BlockMapBuilder(Session& session, const Chain& chain, std::uint32_t layer_index)
      : session_(session), chain_(chain), layer_index_(layer_index) {}

  Result<BlockMap> build_map() {
    const FileTree& tree = chain_.get_tree();
    const LayerTree& layer = tree.layers[layer_index_];
    for (const FileRecord& file : layer.get_files()) {
      // The pool aligns only pages of more than one block.
      for (std::uint64_t offset = 0; offset + kBlockBytes < file.size; offset += kPageBytes) {
        const PageRecord* page =
            tree.find_page(file.layer_index, file.first_page + offset / kPageBytes);
        if (page == nullptr) return make_error(ErrorCode::corrupt, "a tree table lacks a page");
        RACKPOOL_TRY(copy_blocks(std::uint64_t{file.first_block} * kBlockBytes + offset));
        const std::uint32_t size =
            std::min<std::uint64_t>(kPageBytes, file.size - offset) / kBlockBytes * kBlockBytes;
        add_extent({map_.pages.size(), 0, size});
        map_.pages.push_back({page->digest, size});
      }
    }
    RACKPOOL_TRY(copy_blocks(layer.get_image_bytes()));
    if (copied_bytes_ != 0) RACKPOOL_TRY(insert_derived_page());
    return std::move(map_);
  }

 private:
  static_assert(kMaxPackedFileBytes <= kBlockBytes);

  void add_extent(const BlockMap::Extent& extent) {
    map_.extents.push_back(extent);
    image_offset_ += extent.size;
  }

  // Adds the image's bytes up to `end_offset` to derived pages.
  Status copy_blocks(std::uint64_t end_offset) {
    while (image_offset_ < end_offset) {
      if (copied_bytes_ == 0) {
        derived_page_index_ = map_.pages.size();
        map_.pages.emplace_back();
      }
      const std::uint32_t size =
          std::min<std::uint64_t>(kPageBytes - copied_bytes_, end_offset - image_offset_);
      if (!chain_.read_cached(
              {layer_index_, image_offset_, std::span(buffer_).subspan(copied_bytes_, size)})) {
        return make_error(ErrorCode::not_found, "a page is not in the pool");
      }
      add_extent({derived_page_index_, copied_bytes_, size});
      copied_bytes_ += size;
      if (copied_bytes_ == kPageBytes) RACKPOOL_TRY(insert_derived_page());
    }
    return {};
  }

  Status insert_derived_page() {
    std::fill(buffer_.begin() + copied_bytes_, buffer_.end(), std::byte{0});
    const Bytes bytes = std::span(buffer_).first(std::max(copied_bytes_, kBlockBytes + 1));
    PageRecord& page = map_.pages[derived_page_index_];
    page = {registry::compute_digest(bytes), std::exchange(copied_bytes_, 0)};
    RACKPOOL_TRY(page_cache::insert_page(session_, make_content_key(page.digest), bytes));
    return {};
  }

  Session& session_;
  const Chain& chain_;
  std::uint32_t layer_index_;
  BlockMap map_;
  // The end of `map_.extents` in the image.
  std::uint64_t image_offset_ = 0;
  // The derived page that is being filled.
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kPageBytes);
  std::size_t derived_page_index_ = 0;
  std::uint32_t copied_bytes_ = 0;
};

}  // namespace

Result<BlockMap> build_block_map(Session& session, const Chain& chain, std::uint32_t layer_index) {
  return BlockMapBuilder(session, chain, layer_index).build_map();
}

}  // namespace rackpool::image
