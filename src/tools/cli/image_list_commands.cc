// rackpool images, remove and unpin.

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <iostream>

#include "core/base/units.h"
#include "services/registry/reference.h"
#include "tools/cli/image_nodes.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

using daemon::Message;

// "sha256:" and twelve digits.
constexpr std::size_t kShortDigestLength = 19;

// Zero is the time of an image that only an earlier version has used.
std::string format_use_time(std::time_t time) {
  return time == 0 ? "unknown" : fmt::format("{:%Y-%m-%dT%H:%MZ}", fmt::gmtime(time));
}

void print_image_table(const Message& images) {
  std::vector<TableRow> rows{
      {"TENANT", "IMAGE", "DIGEST", "SIZE", "RESIDENT", "SHARED", "NODES", "MOUNTED", "LAST USE"}};
  std::uint64_t total_shared_bytes = 0;
  std::uint64_t copy_bytes = 0;
  for (const Message& image : images) {
    const std::uint64_t size_bytes = image.at("size_bytes");
    const std::uint64_t shared_bytes = image.at("shared_bytes");
    const std::size_t node_count = image.at("nodes").size();
    total_shared_bytes += shared_bytes;
    copy_bytes += image.at("copy_bytes").get<std::uint64_t>();
    rows.push_back({escape_text(image.at("tenant").get<std::string>()), image.at("image"),
                    image.at("digest").get<std::string>().substr(0, kShortDigestLength),
                    format_size(size_bytes),
                    image.at("unverified_bytes") != 0
                        ? "filling"
                        : format_percentage(image.at("resident_bytes"), size_bytes),
                    format_size(shared_bytes), std::to_string(node_count),
                    image.at("is_mounted") ? "yes" : "no",
                    format_use_time(image.value("last_use_time", std::time_t{0}))});
  }
  std::cout << format_table(rows);
  if (images.empty()) return;
  std::cout << fmt::format(
      "\nSaved by sharing: {} of identical pages, {} of copies on other nodes\n",
      format_size(total_shared_bytes), format_size(copy_bytes));
}

// Adds the list of one node to `images`.
void merge_images(Message& images, const Message& node_images) {
  images.insert(images.end(), node_images.begin(), node_images.end());
  std::map<std::array<std::string, 3>, Message> images_by_key;
  for (const Message& image : images) {
    const std::array<std::string, 3> key{image.at("tenant"), image.at("image"), image.at("digest")};
    Message& merged = images_by_key.try_emplace(key, image).first->second;
    auto node_ids = merged.at("nodes").get<std::set<NodeId>>();
    node_ids.merge(image.at("nodes").get<std::set<NodeId>>());
    merged["nodes"] = node_ids;
    if (image.at("is_mounted")) merged["is_mounted"] = true;
    merged["last_use_time"] = std::max(merged.value("last_use_time", std::time_t{0}),
                                       image.value("last_use_time", std::time_t{0}));
  }
  images.clear();
  for (auto& [key, image] : images_by_key) images.push_back(std::move(image));
}

class ImagesCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--all-tenants", lists_all_tenants_, "List the images of every tenant");
    parser.add_flag("--json", prints_json_, "Print JSON");
    parser.footer("Without --node, lists the images of every node in the rack.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    Message request{{"operation", "list_images"}, {"is_for_rack", !options.has_explicit_node}};
    if (!lists_all_tenants_) request["tenant"] = options.tenant;
    const auto make_reply = [](Message list) { return RackReply{std::move(list)}; };
    RACKPOOL_ASSIGN(reply, options.has_explicit_node
                               ? request_list(options, options.node_id, request).map(make_reply)
                               : query_rack_images(options, request));
    Message& images = reply.entries;
    // A node on this machine can be asked without the pool.
    request["is_for_rack"] = false;
    std::erase_if(reply.omitted_node_ids, [&](NodeId node_id) {
      const Result<Message> node_images = request_list(options, node_id, request);
      if (node_images) merge_images(images, *node_images);
      return node_images.has_value();
    });
    if (prints_json_) {
      std::cout << images.dump(2, ' ', false, Message::error_handler_t::replace) << '\n';
    } else {
      print_image_table(images);
    }
    return check_complete(reply).map([] { return 0; });
  }

 private:
  bool lists_all_tenants_ = false;
  bool prints_json_ = false;
};

// Fails with `not_found`, and a message that starts with `subject`, if every node does.
Status change_image(const GlobalOptions& options, const char* operation, const std::string& image,
                    const char* subject) {
  RACKPOOL_ASSIGN(reference, registry::Reference::parse(image));
  const Message request{{"operation", operation}, {"tenant", options.tenant}, {"image", image}};
  RACKPOOL_ASSIGN(replies, call_image_nodes(options, request));
  std::erase_if(replies, [](auto& reply) { return has_error(reply.result, ErrorCode::not_found); });
  for (NodeReply& reply : replies) RACKPOOL_TRY(reply.result);
  if (!replies.empty()) return {};
  return make_error(ErrorCode::not_found,
                    concatenate(subject, reference.to_string(), " not found for tenant '",
                                escape_text(options.tenant), "'"));
}

class RemoveCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("IMAGE", image_, "As listed by 'rackpool images'")->required();
    parser.footer(
        "Without --node, removes the image from every node on this machine. Running containers\n"
        "keep working. The image's pages stay in the pool until their space is needed.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    return change_image(options, "remove_image", image_, "image ").map([] { return 0; });
  }

 private:
  std::string image_;
};

class UnpinCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("IMAGE", images_, "As given to 'rackpool prefetch --pin'")->required();
    parser.footer("Without --node, ends the pins of every node on this machine.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    for (const std::string& image : images_)
      RACKPOOL_TRY(change_image(options, "unpin_image", image, "pin of "));
    return 0;
  }

 private:
  std::vector<std::string> images_;
};

const CommandRegistration<ImagesCommand> images_registration(
    "images", CommandGroup::images, "List images, with their resident and shared bytes");
const CommandRegistration<UnpinCommand> unpin_registration(
    "unpin", CommandGroup::images, "Let the pool evict images that were pinned");
const CommandRegistration<RemoveCommand> remove_registration("remove", CommandGroup::images,
                                                             "Unmount an image and forget it");

}  // namespace
}  // namespace rackpool::cli
