// rackpool pull, prefetch and mount.

#include <iostream>

#include "tools/cli/image_request.h"

namespace rackpool::cli {
namespace {

template <ImageAction kAction>
class PullCommand : public Command {
 public:
  void add_options(CLI::App& parser) override { request_.add_options(parser); }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(image, request_.send_request(options, kAction));
    if (kAction == ImageAction::mount) {
      std::cout << image.root_directory.native() << '\n';
    } else {
      std::cout << image.reference << ' ' << image.digest << '\n';
    }
    return 0;
  }

 private:
  ImageRequest request_;
};

class PrefetchCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    request_.add_options(parser, &images_);
    parser.add_flag("--pin", pins_images_, "Keep the images in the pool until 'rackpool unpin'");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    for (const std::string& name : images_) RACKPOOL_TRY(registry::Reference::parse(name));
    for (const std::string& name : images_) {
      request_.set_image(name);
      RACKPOOL_ASSIGN(image, request_.send_request(
                                 options, pins_images_ ? ImageAction::pin : ImageAction::prefetch));
      std::cout << image.reference << ' ' << image.digest << '\n' << std::flush;
    }
    return 0;
  }

 private:
  ImageRequest request_;
  std::vector<std::string> images_;
  bool pins_images_ = false;
};

const CommandRegistration<PullCommand<ImageAction::pull>> pull_registration(
    "pull", CommandGroup::images, "Load an image into the pool");
const CommandRegistration<PrefetchCommand> prefetch_registration(
    "prefetch", CommandGroup::images,
    "Pull an image, reload its evicted pages, and cache what its starts read");
const CommandRegistration<PullCommand<ImageAction::mount>> mount_registration(
    "mount", CommandGroup::images, "Pull an image, and print the path of its read-only root");

}  // namespace
}  // namespace rackpool::cli
