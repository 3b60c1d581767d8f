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

const CommandRegistration<PullCommand<ImageAction::pull>> pull_registration(
    "pull", CommandGroup::images, "Load an image into the pool");
const CommandRegistration<PullCommand<ImageAction::prefetch>> prefetch_registration(
    "prefetch", CommandGroup::images,
    "Pull an image, reload its evicted pages, and cache what its starts read");
const CommandRegistration<PullCommand<ImageAction::mount>> mount_registration(
    "mount", CommandGroup::images, "Pull an image, and print the path of its read-only root");

}  // namespace
}  // namespace rackpool::cli
