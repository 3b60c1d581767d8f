// Measuring the images of a node or of the rack.
#pragma once

#include "services/image/catalog/context.h"

namespace rackpool::image {

// An image on one node.
struct ListedImage {
  RecordPointer record;
  NodeId node_id{};
  bool is_mounted = false;
};

// Returns an entry of the rack's list of images. It holds no credentials.
[[nodiscard]] std::string encode_listed_image(const ListedImage& image);
[[nodiscard]] std::optional<ListedImage> decode_listed_image(NodeId node_id,
                                                             std::string_view entry);

// Returns one element for each tenant, reference and manifest, in that order. Each distinct layer
// is measured once. Above about 64 GiB of layers, resident and shared bytes are estimated from a
// sample.
[[nodiscard]] Result<std::vector<ImageUsage>> measure_images(Context& context,
                                                             std::span<const ListedImage> images);
[[nodiscard]] Result<std::map<std::string, TenantImageUsage>> measure_tenants(
    Context& context, std::span<const ListedImage> images);

}  // namespace rackpool::image
