// The mount namespace in which runc starts a container.
//
// It is no copy of the host's, whose size grows with the node's images and containers. It has only
// the host's mounts that lead to a path which runc needs, and the layers of one image.
#pragma once

#include "services/container/runtime_spec.h"

namespace rackpool::mount {

// Moves this single-threaded process to a new namespace. The tree's layers directory there has
// `options.lower_names`, and `containers_directory` and the volumes are as on the host.
[[nodiscard]] Status enter_container_namespace(const std::filesystem::path& containers_directory,
                                               const ContainerOptions& options);

}  // namespace rackpool::mount
