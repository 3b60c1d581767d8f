// Reads and writes Settings as TOML.

#include <toml++/toml.h>

#include <algorithm>

#include "core/base/errors.h"
#include "services/daemon/settings.h"
#include "services/registry/reference.h"
#include "services/registry/text.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::daemon {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHostsKey = "registry.hosts";
constexpr std::string_view kSignerKeysKey = "images.signer_keys";
// toml++ recurses once for each dot of a key, and does not limit that depth.
constexpr std::ptrdiff_t kMaxDotCount = 8192;

class SettingsReader {
 public:
  explicit SettingsReader(const fs::path& path) : path_(fs::absolute(path)) {}

  Result<Settings> read_settings(const toml::table& document) {
    RACKPOOL_TRY(read_table(document, "", list_setting_fields(settings_)));
    return std::move(settings_);
  }

 private:
  tl::unexpected<Error> make_key_error(const toml::node& node, std::string_view key,
                                       std::string_view problem) const {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate(path_.native(), ":", node.source().begin.line, ": ", key, ": ", problem));
  }

  Status read_scalar(const toml::node& node, const SettingField& field) const {
    std::string text;
    if (node.is_string()) {
      text = node.ref<std::string>();
    } else if (node.is_integer()) {
      text = std::to_string(node.ref<std::int64_t>());
    } else if (node.is_boolean()) {
      text = node.ref<bool>() ? "true" : "false";
    } else {
      return make_key_error(node, field.key, "expected a string, an integer or a boolean");
    }
    const Status status = field.assign_text(text, path_.parent_path());
    return status ? status : make_key_error(node, field.key, status.error().message);
  }

  Status read_field(const toml::node& node, const SettingField& field) const {
    if (!node.is_array() || !std::holds_alternative<std::vector<std::string>*>(field.target)) {
      return read_scalar(node, field);
    }
    for (const toml::node& element : *node.as_array()) RACKPOOL_TRY(read_scalar(element, field));
    return {};
  }

  Status read_hosts(const toml::table& hosts) {
    for (const auto& [host, node] : hosts) {
      if (!node.is_table()) return make_key_error(node, host, "expected a table");
      auto& options = settings_.registry.hosts[registry::normalize_registry(host)];
      RACKPOOL_TRY(read_table(*node.as_table(), "", list_host_fields(options)));
    }
    return {};
  }

  // A value is a PEM text, or the path of a file with one. The node parses the keys.
  Status read_signer_keys(const toml::table& keys) {
    for (const auto& [prefix, node] : keys) {
      const std::string key = concatenate(kSignerKeysKey, ".", registry::quote_text(prefix));
      if (!node.is_string())
        return make_key_error(node, key, "expected \"HOST/REPOSITORY_PREFIX\" = \"PUBLIC_PEM\"");
      const std::string& value = node.ref<std::string>();
      const Result<std::string> pem = value.find("-----BEGIN ") != std::string::npos
                                          ? value
                                          : registry::read_text_file(path_.parent_path() / value);
      if (!pem) return make_key_error(node, key, pem.error().message);
      // The rack directory must get no copy of a private key.
      if (pem->find("-----BEGIN PUBLIC KEY-----") == std::string::npos ||
          pem->find("PRIVATE KEY") != std::string::npos)
        return make_key_error(node, key,
                              "expected only public keys, as `openssl pkey -pubout` writes them");
      settings_.signer_keys_by_prefix[std::string(prefix)] = *pem;
    }
    return {};
  }

  Status read_table(const toml::table& table, const std::string& prefix,
                    const std::vector<SettingField>& fields) {
    for (const auto& [name, node] : table) {
      const std::string key = prefix + std::string(name);
      const auto field = std::ranges::find(fields, key, &SettingField::key);
      if (field != fields.end()) {
        RACKPOOL_TRY(read_field(node, *field));
        settings_.explicit_keys.insert(key);
      } else if (node.is_table() && key == kHostsKey) {
        RACKPOOL_TRY(read_hosts(*node.as_table()));
      } else if (node.is_table() && key == kSignerKeysKey) {
        RACKPOOL_TRY(read_signer_keys(*node.as_table()));
      } else if (node.is_table() && prefix.empty()) {
        RACKPOOL_TRY(read_table(*node.as_table(), key + ".", fields));
      } else {
        return make_key_error(node, key, "unknown setting");
      }
    }
    return {};
  }

  fs::path path_;
  Settings settings_;
};

toml::table& get_subtable(toml::table& table, std::string_view name) {
  return *table.emplace<toml::table>(name).first->second.as_table();
}

void write_field(toml::table& table, std::string_view name, const SettingField& field) {
  if (const auto* list = std::get_if<std::vector<std::string>*>(&field.target)) {
    toml::array array;
    array.insert(array.end(), (*list)->begin(), (*list)->end());
    table.insert(name, std::move(array));
  } else {
    table.insert(name, field.format_value());
  }
}

}  // namespace

Result<Settings> load_settings(const fs::path& path) {
  const Result<std::string> text = read_file(path);
  if (!text) return make_error(ErrorCode::invalid_argument, text.error().message);
  if (std::ranges::count(*text, '.') > kMaxDotCount) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(path.native(), " exceeds the limit of ", kMaxDotCount, " dots"));
  }
  try {
    return SettingsReader(path).read_settings(toml::parse(*text));
  } catch (const toml::parse_error& error) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate(path.native(), ":", error.source().begin.line, ": ", error.description()));
  }
}

Status save_settings(const fs::path& path, Settings settings) {
  toml::table document;
  for (const SettingField& field : list_setting_fields(settings)) {
    const std::size_t dot = field.key.find('.');
    write_field(get_subtable(document, field.key.substr(0, dot)), field.key.substr(dot + 1), field);
  }
  for (const auto& [prefix, pem] : settings.signer_keys_by_prefix)
    get_subtable(get_subtable(document, "images"), "signer_keys").insert(prefix, pem);
  toml::table& hosts = get_subtable(get_subtable(document, "registry"), "hosts");
  for (auto& [host, options] : settings.registry.hosts) {
    for (const SettingField& field : list_host_fields(options)) {
      write_field(get_subtable(hosts, host), field.key, field);
    }
  }
  return update_file(path, concatenate(document, "\n"));
}

}  // namespace rackpool::daemon
