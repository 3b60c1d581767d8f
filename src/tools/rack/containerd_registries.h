// Checks that a node reaches registries as containerd would. Each function fails with
// `invalid_argument`, naming the first setting that the node would ignore and its replacement.
#pragma once

#include <toml++/toml.h>

#include <filesystem>

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Checks every directory under `registry.certificates_directory`.
[[nodiscard]] Status check_host_directories(const daemon::Settings& settings);

// Checks the CRI plugin's settings in `config`, the contents of `path`.
[[nodiscard]] Status check_registry_settings(const toml::table& config,
                                             const std::filesystem::path& path,
                                             const daemon::Settings& settings);

// Compares the proxy and certificate variables of `node` with those of the containerd that runs
// with `config_file`, if both are running.
[[nodiscard]] Status check_registry_environment(const std::filesystem::path& config_file,
                                                const daemon::ProcessLayout& node);

}  // namespace rackpool::rack
