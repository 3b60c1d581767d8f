#include "services/mount/dax/layer_extents.h"

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/image/storage/pool_access.h"
#include "services/mount/dax/chunked_metadata.h"
#include "services/mount/layers/inode_relocation.h"

namespace rackpool::mount {
namespace {

using image::kPageBytes;
using image::make_content_key;
using image::erofs::kBlockBytes;
using page_cache::PagePinner;

// After this long, a node verifies the layer itself instead of waiting for another.
constexpr auto kVerificationWaitTimeout = std::chrono::seconds(5);
// Each page of metadata needs a device-mapper target.
constexpr std::size_t kMetadataPageBytes = 256 << 10;

// The published page is an array of these.
struct Extent {
  page_cache::SealedRange range;
  // Of a page in the range.
  image::Digest digest;
  // The device also has this many bytes after the range, so that the next extent needs no target of
  // its own. They may be unsealed, and no block number refers to them.
  std::uint64_t gap_bytes = 0;
};

class LayerVerifier {
 public:
  LayerVerifier(Session& session, PagePinner& pinner, const image::Chain& chain,
                std::uint32_t layer_index)
      : session_(session), pinner_(pinner), chain_(chain), layer_index_(layer_index) {}

  Result<std::vector<Extent>> verify_layer(std::uint64_t& verified_bytes) {
    RACKPOOL_TRY(chain_.load_tables());
    const image::LayerTree& layer = chain_.get_tree().layers[layer_index_];
    RACKPOOL_ASSIGN(files, layer.read_files());
    for (const image::FileRecord& file : files) RACKPOOL_TRY(add_file(file));
    RACKPOOL_TRY(insert_tails());
    RACKPOOL_TRY(pin_pages(pages_, verified_bytes));
    std::vector<std::uint32_t> data_blocks;
    const std::vector<Extent> data_extents = merge_pages(data_blocks);

    RACKPOOL_ASSIGN(plain_metadata, layer.read_metadata());
    const std::string metadata = build_chunked_metadata(plain_metadata.get_bytes(), data_blocks,
                                                        compute_relocation_offset(layer));
    std::vector<Extent> extents;
    for (std::size_t offset = 0; offset < metadata.size(); offset += kMetadataPageBytes) {
      RACKPOOL_ASSIGN(page, insert_derived_page(metadata.substr(offset, kMetadataPageBytes)));
      extents.push_back(page);
    }
    RACKPOOL_TRY(pin_pages(extents, verified_bytes));
    extents.insert(extents.end(), data_extents.begin(), data_extents.end());
    return extents;
  }

 private:
  static_assert(image::kMaxPackedFileBytes <= kBlockBytes);

  // Consecutive blocks of one of `pages_`.
  struct BlockRun {
    std::size_t page_index = 0;
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  Status add_file(const image::FileRecord& file) {
    const bool has_page_chunks = file.size >= kMinPageChunkedFileBytes;
    // The pool aligns only pages of more than one block.
    const std::uint32_t min_page_bytes = has_page_chunks ? kPageBytes : kBlockBytes + 1;
    std::uint64_t offset = 0;
    while (offset + min_page_bytes <= file.size) {
      RACKPOOL_ASSIGN(page, chain_.get_tree().read_page(file.layer_index,
                                                        file.first_page + offset / kPageBytes));
      const std::uint32_t size =
          std::min<std::uint64_t>(kPageBytes, file.size - offset) / kBlockBytes * kBlockBytes;
      runs_.push_back({pages_.size(), 0, size});
      pages_.push_back({{.size = size}, page.digest});
      offset += size;
    }
    if (offset == file.size) return {};
    const std::size_t tail_bytes = image::erofs::count_blocks(file.size - offset) * kBlockBytes;
    if (tails_.size() + tail_bytes > kPageBytes) RACKPOOL_TRY(insert_tails());
    if (tails_.empty()) {
      tail_page_index_ = pages_.size();
      pages_.emplace_back();
    }
    runs_.push_back({tail_page_index_, tails_.size(), tail_bytes});
    tails_.append(tail_bytes, '\0');
    if (!chain_.read_cached({layer_index_, std::uint64_t{file.first_block} * kBlockBytes + offset,
                             std::as_writable_bytes(std::span(tails_)).last(tail_bytes)})) {
      return make_error(ErrorCode::not_found, "a page is not in the pool");
    }
    return {};
  }

  Status insert_tails() {
    if (tails_.empty()) return {};
    RACKPOOL_ASSIGN(page, insert_derived_page(std::exchange(tails_, {})));
    pages_[tail_page_index_] = page;
    return {};
  }

  Result<Extent> insert_derived_page(std::string bytes) {
    const std::uint32_t size = bytes.size();
    bytes.resize(std::max(size, kBlockBytes + 1));
    const Extent page{{.size = size}, registry::compute_digest(to_bytes(bytes))};
    RACKPOOL_TRY(page_cache::insert_page(session_, make_content_key(page.digest), to_bytes(bytes)));
    return page;
  }

  // Completes the range of each of `pages`, which has only its size.
  Status pin_pages(std::span<Extent> pages, std::uint64_t& verified_bytes) {
    std::vector<std::byte> buffer(kMetadataPageBytes);
    for (Extent& page : pages) {
      RACKPOOL_ASSIGN(range, pinner_.pin_page(make_content_key(page.digest),
                                              std::span(buffer).first(page.range.size)));
      if (range.offset % kBlockBytes != 0) {
        return make_error(ErrorCode::corrupt,
                          concatenate("the page at ", range.offset, " is not aligned"));
      }
      page.range = range;
      verified_bytes += range.size;
    }
    return {};
  }

  // Returns one extent for each segment of `pages_`, and the position in them of each block of the
  // files. No block number refers to the bytes between the pages.
  std::vector<Extent> merge_pages(std::vector<std::uint32_t>& data_blocks) const {
    std::vector<Extent> sorted_pages = pages_;
    std::ranges::sort(sorted_pages, {}, [](const Extent& page) {
      return std::pair(page.range.offset, page.range.size);
    });
    std::vector<Extent> extents;
    for (const Extent& page : sorted_pages) {
      if (!extents.empty() && extents.back().range.segment_index + 1 == page.range.segment_index) {
        Extent& previous = extents.back();
        previous.gap_bytes = page.range.offset - previous.range.offset - previous.range.size;
      }
      if (extents.empty() || extents.back().range.segment_index != page.range.segment_index)
        extents.push_back(page);
      extents.back().range.size = page.range.offset + page.range.size - extents.back().range.offset;
    }
    // By segment: a pool offset minus the corresponding offset in the extents.
    std::map<std::uint32_t, std::uint64_t> distances;
    for (std::uint64_t offset = 0; const Extent& extent : extents) {
      distances[extent.range.segment_index] = extent.range.offset - offset;
      offset += extent.range.size + extent.gap_bytes;
    }
    for (const auto& [page_index, offset, size] : runs_) {
      const page_cache::SealedRange& range = pages_[page_index].range;
      const std::uint64_t start = range.offset + offset - distances[range.segment_index];
      for (std::uint64_t position = start; position < start + size; position += kBlockBytes)
        data_blocks.push_back(position / kBlockBytes);
    }
    return extents;
  }

  Session& session_;
  PagePinner& pinner_;
  const image::Chain& chain_;
  std::uint32_t layer_index_;
  std::vector<Extent> pages_;
  // The blocks of all files, in image order.
  std::vector<BlockRun> runs_;
  // The derived page that is being filled, and its index in `pages_`.
  std::string tails_;
  std::size_t tail_page_index_ = 0;
};

// Fails with `not_found` if the extents are absent or obsolete.
Result<std::vector<Extent>> pin_published_extents(Session& session, PagePinner& pinner, Key key) {
  std::vector<Extent> extents;
  while (true) {
    const MutableBytes output = std::as_writable_bytes(std::span(extents));
    RACKPOOL_ASSIGN(size, page_cache::read_page(session, key, 0, output));
    if (size / sizeof(Extent) == extents.size()) break;
    extents.resize(size / sizeof(Extent));
  }
  std::vector<page_cache::SealedRange> ranges;
  std::vector<Key> witnesses;
  for (const Extent& extent : extents) {
    ranges.push_back(extent.range);
    witnesses.push_back(make_content_key(extent.digest));
  }
  Status status = pinner.pin_ranges(ranges, witnesses);
  // Erasing a successor instead only causes another verification.
  if (has_error(status, ErrorCode::not_found)) std::ignore = page_cache::erase_page(session, key);
  RACKPOOL_TRY(status);
  return extents;
}

}  // namespace

Result<PinnedLayer> pin_layer(Session& session, std::uint64_t host_token, const image::Chain& chain,
                              std::uint32_t layer_index) {
  const image::LayerTree& layer = chain.get_tree().layers[layer_index];
  if (layer.get_image_bytes() > page_cache::get_capacity_bytes(session) / 2) {
    return make_error(ErrorCode::full, concatenate("its ", layer.get_image_bytes(),
                                                   " bytes exceed half of the pool"));
  }
  const std::string name = image::make_name("extents3", {layer.get_identity().to_hex()});
  const Key key = image::make_shared_key(name);
  PagePinner pinner(session, host_token);
  PinnedLayer pinned;
  Result<std::vector<Extent>> extents;
  const auto is_published = [&] {
    extents = pin_published_extents(session, pinner, key);
    return !has_error(extents, ErrorCode::not_found);
  };
  if (!is_published()) {
    const auto lock = page_cache::acquire_load_lock(
        session, key, {.timeout = kVerificationWaitTimeout, .is_loaded = is_published});
    if (!is_published()) {
      extents =
          LayerVerifier(session, pinner, chain, layer_index).verify_layer(pinned.verified_bytes);
      if (extents)
        std::ignore = page_cache::insert_page(session, key, std::as_bytes(std::span(*extents)));
    }
  }
  RACKPOOL_TRY(extents);
  std::vector<DeviceExtent>& targets = pinned.targets;
  for (const Extent& extent : *extents) {
    pinned.ranges.push_back(extent.range);
    if (targets.empty() || targets.back().position + targets.back().size != extent.range.offset)
      targets.push_back({extent.range.offset});
    targets.back().size += extent.range.size + extent.gap_bytes;
  }
  return pinned;
}

}  // namespace rackpool::mount
