// What the commands that pull an image have in common.
#pragma once

#include "services/daemon/client.h"
#include "services/registry/keychain.h"
#include "services/registry/manifest.h"
#include "tools/cli/command.h"

namespace rackpool::cli {

struct PulledImage {
  // The expanded reference and the manifest's digest.
  std::string reference;
  std::string digest;
  registry::RuntimeConfig runtime_config;
  // The read-only root, if the image was mounted.
  std::filesystem::path root_directory;
  // TreeMounts::lower_names.
  std::vector<std::string> lower_names;
  // After `mount_for_container`, the node keeps the tree attached until this is reset.
  std::optional<daemon::Client> connection;
};

enum class ImageAction {
  pull,
  // Also fetches the pages that were evicted.
  prefetch,
  // Also keeps the image in the pool until `rackpool unpin`.
  pin,
  // Mounts the image until `rackpool remove`.
  mount,
  // Mounts the image until its last container has been gone for a while.
  mount_for_container,
};

// The arguments IMAGE, --auth-file and --quiet.
class ImageRequest {
 public:
  // With `images`, IMAGE may be repeated, and `set_image` selects the one for the next request.
  void add_options(CLI::App& parser, std::vector<std::string>* images = nullptr);
  void set_image(std::string image) { image_ = std::move(image); }

  [[nodiscard]] Result<registry::Reference> parse_reference() const {
    return registry::Reference::parse(image_);
  }
  [[nodiscard]] Result<registry::Keychain> load_keychain(
      const registry::Reference& reference) const;
  [[nodiscard]] bool is_quiet() const { return is_quiet_; }

  // Has the node perform `action`. Shows the pull's progress if standard error is a terminal, and
  // for `pull` and `prefetch` also if it is not.
  [[nodiscard]] Result<PulledImage> send_request(const GlobalOptions& options,
                                                 ImageAction action) const;

 private:
  std::string image_;
  std::string auth_file_;
  bool is_quiet_ = false;
};

}  // namespace rackpool::cli
