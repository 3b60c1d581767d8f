// The options that `run` and `optimize` have for their container.
#pragma once

#include "services/container/runtime_spec.h"
#include "services/registry/manifest.h"
#include "tools/cli/command.h"

namespace rackpool::cli {

class ContainerArguments {
 public:
  void add_options(CLI::App& parser);
  // Resolves the volumes, and fails unless this process can run a container.
  [[nodiscard]] Status check_arguments();
  // Applies the options and `command` to the image's `config`. The result has no tree.
  [[nodiscard]] mount::ContainerOptions build_options(
      registry::RuntimeConfig config, const std::vector<std::string>& command) const;

 private:
  std::optional<std::string> entrypoint_;
  std::optional<std::string> user_;
  std::optional<std::string> working_directory_;
  std::vector<std::string> environment_;
  std::vector<std::string> volume_texts_;
  std::vector<mount::Volume> volumes_;
  bool has_host_network_ = false;
};

}  // namespace rackpool::cli
