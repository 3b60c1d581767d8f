#include "services/device/device_list.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/rack_directory.h"
#include "core/base/text_list.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/pool/open_fabric.h"
#include "services/device/device_report.h"
#include "services/support/clock.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);

// Makes no round trip. Returns null while `node` is not attached.
std::shared_ptr<const ShardMap> get_shard_map(Node& node) {
  const std::shared_ptr<Member> member = detail::Access::get_member(node);
  return member ? member->port.get_shard_map() : nullptr;
}

Status update_device_list(const std::filesystem::path& path, const ShardMap& map,
                          const std::vector<std::string>& listed_addresses) {
  const std::vector<std::string> addresses = map.extend_addresses(listed_addresses);
  // A join refuses an empty address, which a device replaces in the map once it runs.
  if (count_retired_devices(map) < listed_addresses.size() ||
      std::ranges::count(addresses, "") != 0) {
    return {};
  }
  std::string text;
  for (const std::string& address : addresses) text += address + ",";
  text.back() = '\n';
  if (daemon::read_file(path).value_or("") == text) return {};
  return replace_file(path, text, Durability::power_loss);
}

}  // namespace

std::jthread start_device_list_writer(Node& node, const PoolLocation& location,
                                      std::function<void(const Error&)> on_error) {
  const std::vector<std::string> addresses =
      split_list(resolve_pool_location(location).value_or(PoolLocation{}).address);
  if (addresses.size() < 2) return {};
  return std::jthread(
      [&node, addresses, on_error = std::move(on_error),
       path = location.rack_directory / kDeviceListPath](const std::stop_token& stop) {
        bool has_failed = false;
        while (get_system_clock().sleep_for(kPollInterval, stop)) {
          const Status status = catch_exceptions([&] {
            const std::shared_ptr<const ShardMap> map = get_shard_map(node);
            return map ? update_device_list(path, *map, addresses) : Status{};
          });
          if (!std::exchange(has_failed, !status) && !status) on_error(status.error());
        }
      });
}

}  // namespace rackpool::device
