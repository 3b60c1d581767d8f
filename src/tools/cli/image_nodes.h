// Requests about images that involve several nodes.
#pragma once

#include "services/daemon/client.h"
#include "tools/cli/command.h"

namespace rackpool::cli {

struct NodeReply {
  NodeId node_id;
  Result<daemon::Message> result;
};

// Sends `request` to the node that --node names, or else to each node on this machine that has ever
// had an image.
[[nodiscard]] Result<std::vector<NodeReply>> call_image_nodes(const GlobalOptions& options,
                                                              const daemon::Message& request);

// Sends `request`, and joins the arrays with which the node replies, up to an empty one.
[[nodiscard]] Result<daemon::Message> request_list(const GlobalOptions& options, NodeId node_id,
                                                   const daemon::Message& request);

struct RackReply {
  daemon::Message entries = daemon::Message::array();
  // The nodes whose lists of images have no space in the pool.
  std::vector<NodeId> omitted_node_ids;
  // The error of a live node that could not publish its list for another reason.
  Status publication_status;
};

// Fails unless `reply` covers every live node. Names each omitted node on standard error.
[[nodiscard]] Status check_complete(const RackReply& reply);

// Has the nodes on this machine publish their images, and requests a list from one that is
// available. Names each node whose images may be out of date on standard error.
[[nodiscard]] Result<RackReply> query_rack_images(const GlobalOptions& options,
                                                  const daemon::Message& request);

}  // namespace rackpool::cli
