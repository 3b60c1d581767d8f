#include "core/pool/migration/migration.h"

namespace rackpool::migration {

// The caller refuses a released pool by its format version.
Status migrate_released_pool(const std::filesystem::path&, bool) { return {}; }

}  // namespace rackpool::migration
