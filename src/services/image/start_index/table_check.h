// The checks that a layer table needs if this rack has not built it from the layer's archive.
#pragma once

#include "services/image/format/layer_table.h"
#include "services/image/format/limits.h"

namespace rackpool::image {

// Fails unless `table` obeys the limits of `read_archive`, and has only entries, attributes and
// page layouts that `read_archive` can produce.
[[nodiscard]] Status check_foreign_table(const LayerTable& table, const ImageLimits& limits);

}  // namespace rackpool::image
