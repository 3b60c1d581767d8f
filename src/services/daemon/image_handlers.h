#pragma once

#include "services/daemon/control_server.h"
#include "services/daemon/image_services.h"

namespace rackpool::daemon {

// Adds the operations pull, prefetch, mount, list_images, list_image_tenants, publish_images,
// unpin_image and remove_image.
void add_image_handlers(HandlerTable& handlers, LazyImageServices& services);

}  // namespace rackpool::daemon
