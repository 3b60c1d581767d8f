#include "services/device/saved_map.h"

#include "core/base/errors.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLineageMapName = "map-with-lineage";

Result<std::optional<ShardMap>> read_map_file(const fs::path& path) {
  const Result<std::string> text = daemon::read_file(path);
  if (has_error(text, ErrorCode::not_found)) return std::nullopt;
  RACKPOOL_TRY(text);
  Result<ShardMap> map = ShardMap::decode(to_bytes(*text));
  return map ? std::optional(std::move(*map)) : std::nullopt;
}

}  // namespace

// `map` is written last, so it is the newer one only if release 0.3.0 has written it.
Result<std::optional<ShardMap>> read_map(const fs::path& directory) {
  RACKPOOL_ASSIGN(map, read_map_file(directory / kMapName));
  if (!map) return std::nullopt;
  RACKPOOL_ASSIGN(lineage_map, read_map_file(directory / kLineageMapName));
  return lineage_map && lineage_map->version >= map->version ? lineage_map : map;
}

Status write_map(const fs::path& directory, const ShardMap& map,
                 const std::function<Status(const fs::path&, Bytes)>& write_file) {
  RACKPOOL_TRY(write_file(directory / kLineageMapName, map.encode_with_lineage()));
  return write_file(directory / kMapName, map.encode());
}

}  // namespace rackpool::device
