#include "tools/cli/settings_options.h"

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/node/access.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/kept_pool.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"

namespace rackpool::cli {
namespace {

// Applications wait for the next pool process of a stopped TCP rack, but a command ends by itself.
template <typename Handle>
Result<Handle> open_pool(const SettingsOptions& settings_options, const GlobalOptions& options,
                         Result<Handle> (*open)(const PoolLocation&),
                         Result<Handle> (*open_file)(const std::filesystem::path&)) {
  RACKPOOL_ASSIGN(settings, settings_options.load_settings());
  const daemon::RackLayout rack{options.rack_directory};
  const bool is_stopped = settings.pool_address.empty() && rack::is_stopped_rack(rack) &&
                          rack::read_pool_address(rack) == "";
  if (is_stopped && rack::has_device_memory(rack)) {
    return make_error(ErrorCode::unavailable,
                      concatenate("the rack in ", rack.directory.native(),
                                  " is down, and only running devices can serve its pool; start "
                                  "them with 'rackpool up' or 'rackpool pool'"));
  }
  Result<Handle> handle =
      is_stopped ? open_file(rack.directory / "pool")
                 : open({rack.directory, settings.pool_address, settings.credentials_directory});
  if (!has_error(handle, ErrorCode::not_found)) return handle;
  return make_error(ErrorCode::unavailable,
                    concatenate("no rack is up in ", options.rack_directory.native(), " (",
                                handle.error().describe(), ")"));
}

// Whether no process of the rack will stop its pool later. A killed pool process has a successor.
bool is_rack_offline(const daemon::RackLayout& rack) {
  const auto is_running = [&](NodeId node_id) {
    return rack::find_process_id(rack.get_node(node_id)).has_value();
  };
  return rack::is_stopped_rack(rack) ||
         (rack::has_rack_files(rack) && !rack::has_pool_process(rack) &&
          std::ranges::none_of(rack::list_local_nodes(rack), is_running));
}

}  // namespace

void SettingsOptions::add_options(CLI::App& parser, daemon::SettingScope scope) {
  parser.add_option("--config", settings_file_, "TOML settings, which flags override")
      ->type_name("FILE");
  daemon::Settings settings;
  for (const daemon::SettingField& field : daemon::list_setting_fields(settings)) {
    if ((field.scopes & scope) == 0) continue;
    const auto store_text = [this, key = field.key](const std::string& text) {
      text_by_key_[key] = text;
    };
    if (std::holds_alternative<bool*>(field.target)) {
      parser.add_flag_callback(field.flag, [=] { store_text("true"); }, field.description);
      continue;
    }
    parser.add_option_function<std::string>(field.flag, store_text, field.description)
        ->type_name(field.get_type_name());
  }
}

Result<daemon::Settings> SettingsOptions::load_settings() const {
  RACKPOOL_ASSIGN(settings, settings_file_.empty() ? daemon::Settings()
                                                   : daemon::load_settings(settings_file_));
  for (const daemon::SettingField& field : daemon::list_setting_fields(settings)) {
    const auto text = text_by_key_.find(field.key);
    if (text == text_by_key_.end()) continue;
    settings.explicit_keys.insert(field.key);
    // A flag replaces the file's list.
    if (auto* const list = std::get_if<std::vector<std::string>*>(&field.target)) (*list)->clear();
    if (const Status status = field.assign_text(text->second, std::filesystem::current_path());
        !status) {
      return make_error(status.error().code, concatenate(field.flag, ": ", status.error().message));
    }
  }
  if (settings.is_standby && !settings.explicit_keys.contains("pool.transport"))
    settings.transport = daemon::Transport::native;
  RACKPOOL_TRY(daemon::validate_settings(settings));
  return std::move(settings);
}

Result<Inspector> SettingsOptions::open_inspector(const GlobalOptions& options) const {
  return open_pool<Inspector>(*this, options, Inspector::open, detail::Access::inspect_pool_file);
}

std::optional<device::DeviceSetStatus> SettingsOptions::query_devices(
    const GlobalOptions& options) const {
  const Result<daemon::Settings> settings = load_settings();
  if (!settings) return std::nullopt;
  return device::query_devices(
      {options.rack_directory, settings->pool_address, settings->credentials_directory});
}

Result<InterruptibleNode> SettingsOptions::join_rack(const GlobalOptions& options) const {
  return InterruptibleNode::join([&] {
    std::optional<Node> node;
    const Status status = rack::join_with_retained_snapshot({options.rack_directory}, [&] {
      return open_pool<Node>(
                 *this, options,
                 [](const PoolLocation& location) { return Node::join({.location = location}); },
                 detail::Access::join_pool_file)
          .map([&](Node joined_node) { node = std::move(joined_node); });
    });
    return status.map([&] { return std::move(get_checked(node)); });
  });
}

Status SettingsOptions::modify_pool(const GlobalOptions& options,
                                    const std::function<Status(Node&)>& write_values) const {
  RACKPOOL_ASSIGN(settings, load_settings());
  {
    RACKPOOL_ASSIGN(node, join_rack(options));
    RACKPOOL_TRY(write_values(node));
  }
  const daemon::RackLayout rack{options.rack_directory};
  return settings.pool_address.empty() && is_rack_offline(rack) ? rack::persist_unused_pool(rack)
                                                                : Status{};
}

}  // namespace rackpool::cli
