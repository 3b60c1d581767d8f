// This node's entries in the rack's list of images.
#pragma once

#include "services/image/image_listing.h"
#include "services/image/open_chain_table.h"
#include "services/image/storage/rack_list.h"

namespace rackpool::image {

// Thread-safe.
class ImageListPublisher {
 public:
  ImageListPublisher(Context& context, OpenChainTable& chains);

  [[nodiscard]] Result<std::vector<ListedImage>> list_images(
      ListScope scope, std::vector<NodeId>* omitted_node_ids = nullptr) const;
  [[nodiscard]] Status publish_images();

 private:
  Context& context_;
  OpenChainTable& chains_;
  std::mutex publish_mutex_;
  RackList images_;
  // The entries of `images_`, by record and ListedImage::is_mounted.
  std::map<std::pair<RecordPointer, bool>, std::string> encoded_images_;
  std::optional<std::uint64_t> published_change_count_;
};

}  // namespace rackpool::image
