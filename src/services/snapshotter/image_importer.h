// Gives containerd a pooled image during an outage of its registry, when its own pull would fail.
//
// It takes the steps of that pull through containerd's API: it stores the manifests and the
// configuration, requests a snapshot for each layer, and names the image.
#pragma once

#include "services/snapshotter/containerd_client.h"
#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/image_tagger.h"

namespace rackpool::snapshotter {

// `image` has its documents, and its pull exists, so that the snapshotter provides its layers.
// After a success, CRI knows it as `digest_name`.
[[nodiscard]] RpcResult<void> import_image(const grpc::ServerContext& context,
                                           const ContainerdClient& containerd, ImageTagger& tagger,
                                           const image::Image& image,
                                           const std::string& digest_name);

}  // namespace rackpool::snapshotter
