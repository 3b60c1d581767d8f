#include "services/registry/hosts_directory.h"

#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <map>

#include "core/base/errors.h"
#include "services/registry/reference.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

namespace fs = std::filesystem;

// toml++ recurses once for each dot of a key, and does not limit that depth.
constexpr std::ptrdiff_t kMaxDotCount = 8192;

// No message quotes a value, because a URL or a header may contain a password.
tl::unexpected<Error> make_key_error(const toml::node& node, std::string_view key,
                                     std::string_view expected_form) {
  return make_error(ErrorCode::invalid_argument,
                    concatenate(node.source().begin.line, ": ", key, " must be ", expected_form));
}

// Returns the elements of an array, or else the one node.
std::vector<const toml::node*> list_items(const toml::node* node) {
  if (node == nullptr) return {};
  if (!node->is_array()) return {node};
  std::vector<const toml::node*> items;
  for (const toml::node& item : *node->as_array()) items.push_back(&item);
  return items;
}

Result<std::vector<std::string>> read_strings(const toml::node* node, std::string_view key) {
  std::vector<std::string> strings;
  for (const toml::node* item : list_items(node)) {
    if (!item->is_string()) return make_key_error(*item, key, "a string or an array of strings");
    strings.emplace_back(item->value_or(""));
  }
  return strings;
}

template <typename T>
Result<std::optional<T>> read_value(const toml::table& table, std::string_view key) {
  const toml::node* node = table.get(key);
  if (node == nullptr) return std::nullopt;
  if (node->is<T>()) return node->value<T>();
  return make_key_error(*node, key, std::is_same_v<T, bool> ? "true or false" : "a string");
}

// containerd appends "/v2" to a path that does not end with it, unless `override_path` is set.
std::string complete_url(std::string url, bool overrides_path) {
  if (url.empty()) return url;
  if (url.find("://") == std::string::npos) url = "https://" + url;
  const std::size_t path_start = std::min(url.find('/', url.find("://") + 3), url.size());
  std::string path = fs::path(url.substr(path_start)).lexically_normal();
  if (path.ends_with('/')) path.pop_back();
  if (!overrides_path && !path.ends_with("/v2")) path += "/v2";
  return url.substr(0, path_start) + path;
}

Status read_capabilities(const toml::node* node, HostEntry& entry) {
  RACKPOOL_ASSIGN(names, read_strings(node, "capabilities"));
  if (names.empty()) return {};
  entry.can_pull = entry.can_resolve = false;
  for (const std::string& name : names) {
    const std::string capability = to_lower(name);
    if (capability == "pull") {
      entry.can_pull = true;
    } else if (capability == "resolve") {
      entry.can_resolve = true;
    } else if (capability != "push" && capability != "referrers") {
      return make_key_error(*node, "capabilities", "among pull, resolve, push and referrers");
    }
  }
  return {};
}

Status read_tls_files(const toml::table& table, const fs::path& directory, HostEntry& entry) {
  RACKPOOL_ASSIGN(ca_files, read_strings(table.get("ca"), "ca"));
  for (const std::string& file : ca_files) entry.ca_files.push_back(directory / file);
  for (const toml::node* item : list_items(table.get("client"))) {
    RACKPOOL_ASSIGN(files, read_strings(item, "client"));
    if (item->is_array() && files.size() != 2)
      return make_key_error(*item, "client", "a file, or an array of files or of pairs of files");
    const bool has_key_file = files.size() == 2 && !files[1].empty();
    entry.client_certificates.push_back(
        {directory / files[0], has_key_file ? directory / files[1] : fs::path()});
  }
  return {};
}

Status read_headers(const toml::node* node, HostEntry& entry) {
  if (node == nullptr) return {};
  if (!node->is_table()) return make_key_error(*node, "header", "a table");
  const auto is_name_byte = [](char byte) { return byte > ' ' && byte <= '~' && byte != ':'; };
  const auto is_control_byte = [](unsigned char byte) { return byte < ' ' && byte != '\t'; };
  for (const auto& [name, value_node] : *node->as_table()) {
    const std::string key = "header " + quote_text(name.str());
    RACKPOOL_ASSIGN(values, read_strings(&value_node, key));
    for (const std::string& value : values) {
      if (name.empty() || !std::ranges::all_of(name.str(), is_name_byte) ||
          std::ranges::any_of(value, is_control_byte)) {
        return make_key_error(value_node, key, "a valid HTTP header, without control characters");
      }
      // Go's HTTP client takes Host from the URL.
      if (to_lower(name.str()) != "host")
        entry.headers.push_back(concatenate(name.str(), ": ", value));
    }
  }
  return {};
}

// As in containerd, unknown keys are ignored.
Result<HostEntry> read_entry(const toml::table& table, std::string url, const fs::path& directory) {
  RACKPOOL_ASSIGN(overrides_path, read_value<bool>(table, "override_path"));
  RACKPOOL_ASSIGN(skips_verification, read_value<bool>(table, "skip_verify"));
  RACKPOOL_ASSIGN(dial_timeout, read_value<std::string>(table, "dial_timeout"));
  HostEntry entry{.url = complete_url(std::move(url), overrides_path.value_or(false)),
                  .skips_verification = skips_verification};
  const std::string scheme = to_lower(entry.url.substr(0, entry.url.find("://")));
  if (!entry.url.empty() && ((scheme != "http" && scheme != "https") ||
                             entry.url.find_first_of("@?# ") != std::string::npos)) {
    return make_key_error(table, "the address", "[http://|https://]HOST[:PORT][/PATH]");
  }
  if (dial_timeout && !dial_timeout->empty()) {
    entry.dial_timeout = parse_go_duration(*dial_timeout);
    if (!entry.dial_timeout)
      return make_key_error(*table.get("dial_timeout"), "dial_timeout",
                            "a duration, such as 1m30s");
  }
  RACKPOOL_TRY(read_capabilities(table.get("capabilities"), entry));
  RACKPOOL_TRY(read_tls_files(table, directory, entry));
  RACKPOOL_TRY(read_headers(table.get("header"), entry));
  return entry;
}

// An error message begins with the line number.
Result<std::vector<HostEntry>> parse_hosts_file(const std::string& text,
                                                const fs::path& directory) try {
  if (std::ranges::count(text, '.') > kMaxDotCount)
    return make_error(ErrorCode::invalid_argument,
                      concatenate("1: the file has over ", kMaxDotCount, " dots"));
  const toml::table document = toml::parse(text);
  std::multimap<toml::source_position, HostEntry> mirrors_by_position;
  if (const toml::node* hosts = document.get("host")) {
    if (!hosts->is_table()) return make_key_error(*hosts, "host", "a table");
    for (const auto& [url, table] : *hosts->as_table()) {
      if (!table.is_table() || url.empty())
        return make_key_error(table, "each host", "a table with an address as its name");
      RACKPOOL_ASSIGN(entry, read_entry(*table.as_table(), std::string(url.str()), directory));
      mirrors_by_position.emplace(url.source().begin, std::move(entry));
    }
  }
  std::vector<HostEntry> entries;
  for (auto& [position, entry] : mirrors_by_position) entries.push_back(std::move(entry));
  RACKPOOL_ASSIGN(server, read_value<std::string>(document, "server"));
  RACKPOOL_ASSIGN(server_entry, read_entry(document, server.value_or(""), directory));
  entries.push_back(std::move(server_entry));
  return entries;
} catch (const toml::parse_error& error) {
  return make_error(ErrorCode::invalid_argument,
                    concatenate(error.source().begin.line, ": this is not valid TOML"));
}

HostEntry list_certificate_files(const fs::path& directory) {
  HostEntry entry;
  std::error_code error;
  std::error_code ignored;
  for (fs::directory_iterator file(directory, error); !error && file != end(file);
       file.increment(error)) {
    if (file->is_directory(ignored)) continue;
    if (file->path().extension() == ".crt") entry.ca_files.push_back(*file);
    if (file->path().extension() != ".cert") continue;
    const fs::path key_file = fs::path(*file).replace_extension(".key");
    entry.client_certificates.push_back(
        {*file, fs::exists(key_file, ignored) ? key_file : fs::path()});
  }
  std::ranges::sort(entry.client_certificates, {}, &ClientCertificate::certificate_file);
  return entry;
}

}  // namespace

std::vector<fs::path> split_search_path(std::string_view search_path) {
  std::vector<std::string> parts;
  boost::split(parts, search_path, [](char byte) { return byte == ':'; });
  std::erase(parts, "");
  return {parts.begin(), parts.end()};
}

fs::path find_host_directory(std::string_view search_path, const std::string& host) {
  std::vector<std::string> names;
  for (const std::string& name : {host, normalize_port(host), get_tls_alias(host)}) {
    if (const std::size_t colon = name.rfind(':'); colon != std::string::npos)
      names.push_back(concatenate(name.substr(0, colon), "_", name.substr(colon + 1), "_"));
    names.push_back(name);
  }
  names.emplace_back(kDefaultHostName);
  std::error_code ignored;
  for (const fs::path& root : split_search_path(search_path)) {
    if (!fs::exists(root, ignored)) continue;
    for (const std::string& name : names) {
      if (fs::is_directory(root / name, ignored)) return root / name;
    }
  }
  return {};
}

Result<std::vector<HostEntry>> load_host_entries(const fs::path& directory) {
  if (directory.empty()) return std::vector<HostEntry>(1);
  const fs::path path = directory / "hosts.toml";
  if (std::error_code ignored; !fs::exists(path, ignored) || fs::is_empty(path, ignored))
    return std::vector{list_certificate_files(directory)};
  RACKPOOL_ASSIGN(text, read_text_file(path));
  return parse_hosts_file(text, directory).map_error([&](const Error& error) {
    return Error{error.code, concatenate(path.native(), ":", error.message)};
  });
}

std::optional<Duration> parse_go_duration(std::string_view text) {
  static const std::map<std::string_view, double> unit_nanoseconds{
      {"ns", 1}, {"us", 1e3}, {"µs", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}};
  if (text == "0") return Duration{};
  double total_ns = 0;
  do {
    double count = 0;
    const auto [end, error] =
        std::from_chars(text.begin(), text.end(), count, std::chars_format::fixed);
    text.remove_prefix(end - text.begin());
    const auto unit = unit_nanoseconds.find(text.substr(0, text.find_first_of("0123456789.")));
    if (error != std::errc() || count < 0 || unit == unit_nanoseconds.end()) return std::nullopt;
    total_ns += count * unit->second;
    text.remove_prefix(unit->first.size());
  } while (!text.empty());
  if (!(total_ns < 9e18)) return std::nullopt;
  return Duration(static_cast<Duration::rep>(total_ns));
}

}  // namespace rackpool::registry
