#include "core/pool/open_fabric.h"

#include <fstream>

#include "core/base/errors.h"
#include "core/base/rack_directory.h"
#include "core/base/standard_descriptors.h"
#include "core/base/text_list.h"
#include "core/fabric/transport/file/file_fabric.h"
#include "core/fabric/transport/local/local_fabric.h"
#include "core/fabric/transport/native/native_fabric.h"
#include "core/fabric/transport/tcp/device_fabric.h"
#include "core/fabric/transport/tcp/tcp_fabric.h"
#include "core/pool/pool_counters.h"
#include "core/pool/pool_migration.h"

namespace rackpool {
namespace {

// Empty devices at `location.address` can have created a second pool. No map of the recorded pool,
// or of one that replaces it, has fewer devices than the record.
Result<std::shared_ptr<Fabric>> open_remote_devices(const PoolLocation& location) {
  const std::filesystem::path path =
      resolve_rack_directory(location.rack_directory) / kDeviceListPath;
  std::string recorded_list;
  std::getline(std::ifstream(path), recorded_list);
  if (!recorded_list.starts_with(location.address + ","))
    return tcp::open_device_fabric(split_list(location.address), location.credentials_directory);
  const std::vector<std::string> addresses = split_list(recorded_list);
  return tcp::open_device_fabric(
      addresses, location.credentials_directory,
      [&](const ShardMap& map) -> Status {
        if (map.device_count >= addresses.size()) return {};
        return make_error(
            ErrorCode::unavailable,
            concatenate("only a second pool of ", map.device_count,
                        " devices answers, and the pool ", "has moved to later ones of ",
                        recorded_list, "; start those, or give that ",
                        "pool up with 'rackpool down' here or by deleting ", path.native()));
      },
      split_list(location.address).size());
}

}  // namespace

Result<std::shared_ptr<Fabric>> open_local_fabric(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, open_migrated_file(path));
  if (file.get_geometry().is_native == 0) return open_file_fabric(std::move(file));
  return native::open_system_host(path, raise_tokens_of_stopped_file)
      .and_then(native::NativeFabric::open);
}

Result<PoolLocation> resolve_pool_location(const PoolLocation& location) {
  if (!location.address.empty()) return location;
  const std::filesystem::path directory = resolve_rack_directory(location.rack_directory);
  std::ifstream address_file(directory / "pool.address");
  if (!address_file && errno != ENOENT && errno != ENOTDIR)
    return make_system_error(concatenate("cannot open ", directory / "pool.address"));
  if (!address_file) return PoolLocation{directory};

  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::string address;
  for (std::string word; address.empty() && address_file >> word;) {
    address = word.substr(word.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  }
  if (address.empty()) {
    return make_error(ErrorCode::unavailable, concatenate("the pool process of the rack in ",
                                                          directory.native(), " is not running"));
  }
  std::filesystem::path credentials = location.credentials_directory;
  if (std::error_code ignored; credentials.empty() && exists(directory / "credentials", ignored)) {
    credentials = directory / "credentials";
  }
  return PoolLocation{directory, address, credentials};
}

Result<std::shared_ptr<Fabric>> open_fabric(const PoolLocation& location) {
  // For the descriptors of the resolver, OpenSSL and the standard library.
  RACKPOOL_TRY(reserve_standard_descriptors());
  RACKPOOL_ASSIGN(resolved, resolve_pool_location(location));
  if (resolved.address.empty()) return open_local_fabric(resolved.rack_directory / "pool");
  const std::vector<std::string> addresses = split_list(resolved.address);
  if (addresses.size() <= 1)
    return open_tcp_fabric(resolved.address, resolved.credentials_directory);
  const local::DeviceFiles files(resolve_rack_directory(resolved.rack_directory));
  if (!location.address.empty() || ::access(files.get_marker_path().c_str(), F_OK) != 0)
    return open_remote_devices(resolved);
  return local::open_device_fabric(files, addresses.size());
}

}  // namespace rackpool
