// rackpool images and remove, which address every node on this machine unless --node is given.

#include <fmt/format.h>

#include <atomic>
#include <iostream>
#include <thread>

#include "base/units.h"
#include "cli/command.h"
#include "cli/table.h"
#include "daemon/client.h"
#include "rack/rack_files.h"
#include "registry/reference.h"

namespace rackpool::cli {
namespace {

using daemon::Message;

// Each paused node occupies a thread until its timeout.
constexpr std::size_t kMaxThreadCount = 32;
// "sha256:" and twelve digits.
constexpr std::size_t kShortDigestLength = 19;

struct NodeReply {
  NodeId node_id;
  Result<Message> result;
};

// Sends `request` to the node that --node names, or else to each node that has ever had an image.
Result<std::vector<NodeReply>> call_image_nodes(const GlobalOptions& options,
                                                const Message& request) {
  const daemon::RackLayout rack{options.rack_directory};
  if (options.has_explicit_node || !rack::has_rack_files(rack)) {
    RACKPOOL_TRY(daemon::check_node_exists(rack, options.node_id));
  }
  std::vector<NodeReply> replies;
  for (const NodeId node_id : rack::list_local_nodes(rack)) {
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

// Returns one entry for each tenant, reference and digest, with the list of nodes that have it.
Message merge_image_lists(const std::vector<NodeReply>& replies) {
  std::map<std::array<std::string, 3>, Message> images;
  for (const NodeReply& reply : replies) {
    for (const Message& image : *reply.result) {
      Message& merged =
          images.try_emplace({image.at("tenant"), image.at("image"), image.at("digest")}, image)
              .first->second;
      merged["nodes"].push_back(reply.node_id);
      if (image.at("is_mounted")) merged["is_mounted"] = true;
      // Each node knows only the sharing among its own images.
      merged["shared_bytes"] = std::max(merged["shared_bytes"], image.at("shared_bytes"));
    }
  }
  Message list = Message::array();
  for (auto& [key, image] : images) list.push_back(std::move(image));
  return list;
}

void print_image_table(const Message& images) {
  std::vector<TableRow> rows{
      {"TENANT", "IMAGE", "DIGEST", "SIZE", "RESIDENT", "SHARED", "NODES", "MOUNTED"}};
  std::uint64_t total_shared_bytes = 0;
  std::uint64_t copy_bytes = 0;
  for (const Message& image : images) {
    const std::uint64_t size_bytes = image.at("size_bytes");
    const std::uint64_t shared_bytes = image.at("shared_bytes");
    const std::size_t node_count = image.at("nodes").size();
    total_shared_bytes += shared_bytes;
    copy_bytes += size_bytes * (node_count - 1);
    rows.push_back({escape_text(image.at("tenant").get<std::string>()), image.at("image"),
                    image.at("digest").get<std::string>().substr(0, kShortDigestLength),
                    format_size(size_bytes),
                    format_percentage(image.at("resident_bytes"), size_bytes),
                    format_size(shared_bytes), std::to_string(node_count),
                    image.at("is_mounted") ? "yes" : "no"});
  }
  std::cout << format_table(rows);
  if (images.empty()) return;
  std::cout << fmt::format(
      "\nSaved by sharing: {} of identical pages, {} of copies on other nodes\n",
      format_size(total_shared_bytes), format_size(copy_bytes));
}

class ImagesCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--all-tenants", lists_all_tenants_, "List the images of every tenant");
    parser.add_flag("--json", prints_json_, "Print JSON");
    parser.footer("Without --node, lists the images of every node on this machine.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    Message request{{"operation", "list_images"}};
    if (!lists_all_tenants_) request["tenant"] = options.tenant;
    RACKPOOL_ASSIGN(replies, call_image_nodes(options, request));
    for (const NodeReply& reply : replies) {
      if (reply.result) continue;
      if (options.has_explicit_node) return tl::unexpected(reply.result.error());
      std::cerr << "rackpool: the list omits a node: " << reply.result.error().describe() << '\n';
    }
    std::erase_if(replies, [](const NodeReply& reply) { return !reply.result; });
    const Message images = merge_image_lists(replies);
    if (prints_json_) {
      std::cout << images.dump(2, ' ', false, Message::error_handler_t::replace) << '\n';
    } else {
      print_image_table(images);
    }
    return 0;
  }

 private:
  bool lists_all_tenants_ = false;
  bool prints_json_ = false;
};

class RemoveCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("IMAGE", image_, "As listed by 'rackpool images'")->required();
    parser.footer(
        "Without --node, removes the image from every node on this machine. Running containers\n"
        "keep working. The image's pages stay in the pool until their space is needed.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(reference, registry::Reference::parse(image_));
    const Message request{
        {"operation", "remove_image"}, {"tenant", options.tenant}, {"image", image_}};
    RACKPOOL_ASSIGN(replies, call_image_nodes(options, request));
    std::erase_if(replies,
                  [](auto& reply) { return has_error(reply.result, ErrorCode::not_found); });
    for (NodeReply& reply : replies) RACKPOOL_TRY(reply.result);
    if (!replies.empty()) return 0;
    return make_error(ErrorCode::not_found,
                      concatenate("image ", reference.to_string(), " not found for tenant '",
                                  escape_text(options.tenant), "'"));
  }

 private:
  std::string image_;
};

const CommandRegistration<ImagesCommand> images_registration(
    "images", CommandGroup::images, "List images, with their resident and shared bytes");
const CommandRegistration<RemoveCommand> remove_registration("remove", CommandGroup::images,
                                                             "Unmount an image and forget it");

}  // namespace
}  // namespace rackpool::cli
