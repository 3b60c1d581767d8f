#include "tools/cli/image_nodes.h"

#include <atomic>
#include <iostream>
#include <thread>

#include "tools/rack/rack_files.h"
#include "tools/rack/systemd_unit.h"

namespace rackpool::cli {
namespace {

// Each paused node occupies a thread until its timeout.
constexpr std::size_t kMaxThreadCount = 32;

bool is_node_down(const Result<daemon::Message>& reply) {
  return has_error(reply, ErrorCode::unavailable) || has_error(reply, ErrorCode::fenced);
}

RackReply parse_rack_reply(const Status& publication_status, daemon::Message list) {
  RackReply reply{.publication_status = publication_status};
  for (daemon::Message& element : list) {
    if (element.is_number()) {
      reply.omitted_node_ids.push_back(element.get<NodeId>());
    } else {
      reply.entries.push_back(std::move(element));
    }
  }
  return reply;
}

}  // namespace

Result<std::vector<NodeReply>> call_image_nodes(const GlobalOptions& options,
                                                const daemon::Message& request) {
  const daemon::RackLayout rack{options.rack_directory};
  if (options.has_explicit_node || !rack::has_rack_files(rack)) {
    RACKPOOL_TRY(daemon::check_node_exists(rack, options.node_id));
  }
  std::vector<NodeReply> replies;
  for (const NodeId node_id :
       options.has_explicit_node ? rack::list_local_nodes(rack) : rack::list_current_nodes(rack)) {
    if (options.has_explicit_node
            ? node_id == options.node_id
            : std::filesystem::exists(rack.get_node(node_id).get_images_directory())) {
      replies.push_back({node_id});
    }
  }
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(replies.size(), kMaxThreadCount));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < replies.size(); index = next_index++) {
        replies[index].result = daemon::call_node(rack, replies[index].node_id, request);
      }
    });
  }
  threads.clear();
  return replies;
}

Result<daemon::Message> request_list(const GlobalOptions& options, NodeId node_id,
                                     const daemon::Message& request) {
  RACKPOOL_ASSIGN(client, daemon::Client::connect_to_node({options.rack_directory}, node_id));
  RACKPOOL_ASSIGN(list, client.send_request(request));
  for (bool has_ended = list.empty(); !has_ended;) {
    RACKPOOL_ASSIGN(part, client.receive_result_if_ready());
    if (!part) continue;
    list.insert(list.end(), part->begin(), part->end());
    has_ended = part->empty();
  }
  return std::move(list);
}

Status check_complete(const RackReply& reply) {
  for (const NodeId node_id : reply.omitted_node_ids) {
    std::cerr << "rackpool: the images of node " << static_cast<std::uint32_t>(node_id)
              << " are omitted, because values leave no space in the pool for their list\n";
  }
  if (reply.omitted_node_ids.empty()) return reply.publication_status;
  return make_error(
      ErrorCode::full,
      "the list is incomplete; run 'rackpool images --node N' on each omitted node's machine");
}

Result<RackReply> query_rack_images(const GlobalOptions& options, const daemon::Message& request) {
  const daemon::RackLayout rack{options.rack_directory};
  RACKPOOL_ASSIGN(replies, call_image_nodes(options, {{"operation", "publish_images"}}));
  // A node without images is asked last, because it would have to open its store.
  std::vector<NodeId> node_ids = rack::list_local_nodes(rack);
  Status publication_status;
  for (const NodeReply& reply : replies) {
    const bool is_available = reply.result || has_error(reply.result, ErrorCode::full);
    if (!is_available) {
      std::cerr << "rackpool: the list may omit the images of node "
                << static_cast<std::uint32_t>(reply.node_id) << ": "
                << reply.result.error().describe() << '\n';
      if (!is_node_down(reply.result)) publication_status = tl::unexpected(reply.result.error());
    }
    std::erase(node_ids, reply.node_id);
    if (is_available) node_ids.insert(node_ids.begin(), reply.node_id);
  }
  for (const NodeId node_id : node_ids) {
    Result<daemon::Message> reply = request_list(options, node_id, request);
    if (!is_node_down(reply))
      return std::move(reply).map(std::bind_front(parse_rack_reply, publication_status));
  }
  return make_error(ErrorCode::unavailable, "no node on this machine is available");
}

}  // namespace rackpool::cli
