// Sets a tag in containerd, which CRI can only do by resolving it at the registry.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/server_context.h>

#include <string>

namespace rackpool::snapshotter {

// Makes `tag_name` name the image that containerd has as `digest_name`, and waits until CRI reports
// `image_id` for it. The calls inherit the deadline and the cancellation of `context`.
[[nodiscard]] grpc::Status tag_image(const std::shared_ptr<grpc::Channel>& channel,
                                     const grpc::ServerContext& context,
                                     const std::string& digest_name, const std::string& tag_name,
                                     const std::string& image_id);

}  // namespace rackpool::snapshotter
