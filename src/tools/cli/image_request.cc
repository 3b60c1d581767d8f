#include "tools/cli/image_request.h"

#include <fmt/format.h>

#include <iostream>

#include "core/base/units.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

// Rewrites one line on a terminal, and otherwise prints a line a second.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(bool is_terminal) : is_terminal_(is_terminal) {}

  void show_progress(const daemon::Message& progress) {
    const std::uint64_t done_bytes = progress.at("done_bytes");
    const std::uint64_t total_bytes = progress.at("total_bytes");
    line_ = fmt::format("{} of {} layers, {} of {} ({}), {} downloaded",
                        progress.at("done_layer_count").get<std::size_t>(),
                        progress.at("layer_count").get<std::size_t>(), format_size(done_bytes),
                        format_size(total_bytes), format_percentage(done_bytes, total_bytes),
                        format_size(progress.at("fetched_bytes")));
    if (is_terminal_) {
      std::cerr << kEraseLine << line_;
    } else if (Clock::now() - last_print_time_ >= std::chrono::seconds(1)) {
      last_print_time_ = Clock::now();
      std::cerr << std::exchange(line_, {}) + '\n';
    }
  }

  void finish_display(bool keeps_last_line) {
    if (line_.empty()) return;
    if (is_terminal_) std::cerr << kEraseLine;
    if (keeps_last_line) std::cerr << line_ + '\n';
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::string_view kEraseLine = "\r\x1b[K";

  bool is_terminal_;
  std::string line_;
  Clock::time_point last_print_time_ = Clock::now();
};

// Returns the path under which the node can read the file later, or none for a pipe and for the
// names of this process's own descriptors. A symbolic link is kept, because a rotation may change
// it.
std::string get_persistent_path(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return "";
  std::string absolute_path = std::filesystem::absolute(path, error);
  for (const char* prefix : {"/proc/", "/dev/fd/", "/dev/stdin"}) {
    if (absolute_path.starts_with(prefix)) return "";
  }
  return absolute_path;
}

}  // namespace

void ImageRequest::add_options(CLI::App& parser, std::vector<std::string>* images) {
  const std::string syntax = "[REGISTRY/]PATH[:TAG][@DIGEST]";
  (images ? parser.add_option("IMAGE", *images, syntax)
          : parser.add_option("IMAGE", image_, syntax))
      ->required();
  parser.add_option("--auth-file", auth_file_, "Registry credentials, as in Docker's config.json")
      ->type_name("FILE");
  parser.add_flag("-q,--quiet", is_quiet_, "Show no progress");
}

Result<registry::Keychain> ImageRequest::load_keychain(const registry::Reference& reference) const {
  if (auth_file_.empty()) return registry::Keychain();
  auto keychain = registry::Keychain::load(auth_file_, reference.repository.registry);
  // Exit code 3 is for a missing image.
  if (has_error(keychain, ErrorCode::not_found))
    keychain.error().code = ErrorCode::invalid_argument;
  return keychain;
}

Result<PulledImage> ImageRequest::send_request(const GlobalOptions& options,
                                               ImageAction action) const {
  RACKPOOL_ASSIGN(reference, parse_reference());
  RACKPOOL_ASSIGN(keychain, load_keychain(reference));
  const bool is_mount = action == ImageAction::mount || action == ImageAction::mount_for_container;
  const char* load_operation = action == ImageAction::pull ? "pull" : "prefetch";
  const daemon::Message request{{"operation", is_mount ? "mount" : load_operation},
                                {"tenant", options.tenant},
                                {"image", image_},
                                {"keychain", keychain.serialize()},
                                {"auth_file", get_persistent_path(auth_file_)},
                                {"pins_image", action == ImageAction::pin},
                                {"is_for_container", action == ImageAction::mount_for_container}};
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  ProgressDisplay display(is_terminal);
  daemon::ProgressCallback on_progress;
  if (!is_quiet_ && (is_terminal || !is_mount)) {
    on_progress = std::bind_front(&ProgressDisplay::show_progress, &display);
  }
  RACKPOOL_ASSIGN(client,
                  daemon::Client::connect_to_node({options.rack_directory}, options.node_id));
  auto reply = client.send_request(request, on_progress);
  display.finish_display(/*keeps_last_line=*/reply && !is_mount);
  RACKPOOL_ASSIGN(result, std::move(reply));
  if (!is_mount && result.at("uncached_page_count") != 0) {
    std::cerr << "rackpool: " << result.at("uncached_page_count")
              << " pages were not stored, because the pool is full or out of reach; they will be "
                 "fetched when they are read\n";
  }
  return PulledImage{.reference = result.at("image"),
                     .digest = result.at("digest"),
                     .runtime_config = {.entrypoint = result.at("entrypoint"),
                                        .command = result.at("command"),
                                        .environment = result.at("environment"),
                                        .working_directory = result.at("working_directory"),
                                        .user = result.at("user")},
                     .root_directory = result.value("root", ""),
                     .lower_names = result.value("lower_names", std::vector<std::string>()),
                     .connection = std::move(client)};
}

}  // namespace rackpool::cli
