#include "tools/rack/existing_pool.h"

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/node/access.h"
#include "tools/rack/device_memory.h"

namespace rackpool::rack {
namespace {

std::string describe_value(const daemon::SettingField& field) {
  if (const auto* size = std::get_if<daemon::SizeTarget>(&field.target)) {
    return format_size(*size->byte_count);
  }
  if (const auto* duration = std::get_if<Duration*>(&field.target))
    return format_duration(**duration);
  return field.format_value();
}

}  // namespace

Status check_pool_matches(const daemon::RackLayout& rack, daemon::Settings settings,
                          const PoolOptions& existing) {
  if (existing.is_native != settings.is_native()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the existing pool was created ",
                                  existing.is_native ? "with" : "without", " --transport native"));
  }
  daemon::Settings actual = settings;
  actual.pool = existing;
  const std::optional<device::SavedPool> saved_pool = find_device_pool(rack);
  const PoolOptions initial =
      load_initial_pool_options(settings.pool_file.empty() ? rack.directory / "pool"
                                                           : settings.pool_file)
          .value_or(saved_pool ? saved_pool->initial_options : existing);
  // A setting may name any size that the pool has had. A migration can have shrunk it.
  const auto accept_earlier_size = [&](auto size, std::uint64_t unit = 1) {
    const auto [lowest, highest] = std::minmax(initial.*size, existing.*size);
    if (const auto value = settings.pool.*size / unit * unit; value >= lowest && value <= highest)
      settings.pool.*size = existing.*size;
  };
  accept_earlier_size(&PoolOptions::pool_bytes, existing.segment_bytes);
  accept_earlier_size(&PoolOptions::node_count);
  accept_earlier_size(&PoolOptions::index_capacity);
  daemon::Settings defaults;
  const auto expected_fields = daemon::list_setting_fields(settings);
  const auto actual_fields = daemon::list_setting_fields(actual);
  const auto default_fields = daemon::list_setting_fields(defaults);
  for (std::size_t index = 0; index < expected_fields.size(); ++index) {
    const daemon::SettingField& field = expected_fields[index];
    const std::string value = field.format_value();
    // Where the default is zero, that value lets RackPool choose.
    const bool is_automatic =
        value.starts_with('0') && value == default_fields[index].format_value();
    if (!settings.explicit_keys.contains(field.key) || is_automatic ||
        value == actual_fields[index].format_value()) {
      continue;
    }
    const bool can_grow =
        field.key == "pool.size" || field.key == "pool.nodes" || field.key == "pool.index_capacity";
    return make_error(
        ErrorCode::invalid_argument,
        concatenate(
            field.flag, " (", field.key, ") is ", describe_value(field),
            ", but the existing pool has ", describe_value(actual_fields[index]),
            can_grow ? ", which only 'rackpool resize' can raise" : ", which is fixed at creation",
            "; omit the setting, or move the values to a new pool with 'rackpool export' "
            "and 'rackpool import'"));
  }
  return {};
}

}  // namespace rackpool::rack
