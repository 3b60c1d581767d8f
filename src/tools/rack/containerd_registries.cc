#include "tools/rack/containerd_registries.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "services/registry/hosts_directory.h"
#include "services/registry/keychain.h"
#include "services/registry/text.h"
#include "tools/rack/process.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using registry::normalize_registry;
using registry::quote_text;
using Node = toml::node_view<const toml::node>;

// containerd's default of `image_pull_progress_timeout`.
constexpr Duration kDefaultProgressTimeout = 5min;
// The last attempt of a pull waits this many times `registry.stall_timeout` for the headers.
constexpr int kHeaderTimeoutFactor = 16;

tl::unexpected<Error> refuse_setting(const fs::path& path, std::string_view name,
                                     std::string_view remedy) {
  return make_error(ErrorCode::invalid_argument,
                    concatenate(path.native(), ": the node would ignore ", name, "; ", remedy));
}

const toml::table& get_table(Node node) {
  static const toml::table empty_table;
  return node.is_table() ? *node.as_table() : empty_table;
}

class RegistrySettingsChecker {
 public:
  RegistrySettingsChecker(const fs::path& path, const daemon::Settings& settings)
      : path_(path), settings_(settings) {}

  [[nodiscard]] Status check_plugin(Node plugin) const {
    const Node registry = plugin["registry"];
    RACKPOOL_TRY(check_config_path(registry["config_path"].value_or("")));
    for (const auto& [host, mirror] : get_table(registry["mirrors"])) {
      if (const toml::array* endpoints = Node(mirror)["endpoint"].as_array()) {
        for (const toml::node& endpoint : *endpoints)
          RACKPOOL_TRY(check_mirror(host.str(), endpoint.value_or("")));
      }
    }
    for (const auto& [host, config] : get_table(registry["configs"])) {
      const std::string name = "registry.configs." + quote_text(host.str());
      RACKPOOL_TRY(check_credentials(host.str(), Node(config)["auth"], name + ".auth"));
      RACKPOOL_TRY(check_tls(host.str(), Node(config)["tls"], name + ".tls."));
    }
    for (const auto& [url, auth] : get_table(registry["auths"])) {
      const std::string host = normalize_registry(url.str());
      RACKPOOL_TRY(check_credentials(host, Node(auth), "registry.auths for " + quote_text(host)));
    }
    if (!get_table(registry["headers"]).empty())
      return refuse_setting(path_, "registry.headers", "move them to [header] in hosts.toml");
    if (plugin["ignore_descriptor_urls"].value_or(false)) {
      return refuse_setting(path_, "ignore_descriptor_urls",
                            "remove it; fall_back_to_registry = false excludes a layer's urls");
    }
    const Duration timeout =
        registry::parse_go_duration(plugin["image_pull_progress_timeout"].value_or(""))
            .value_or(0s);
    if (timeout <=
        std::max(kDefaultProgressTimeout, kHeaderTimeoutFactor * settings_.registry.stall_timeout))
      return {};
    return refuse_setting(
        path_, "image_pull_progress_timeout",
        concatenate("set the node's registry.stall_timeout to at least ",
                    std::chrono::ceil<std::chrono::seconds>(timeout / kHeaderTimeoutFactor).count(),
                    "s"));
  }

 private:
  [[nodiscard]] registry::HostOptions get_host_options(std::string_view host) const {
    for (const auto& [name, options] : settings_.registry.hosts) {
      if (normalize_registry(name) == normalize_registry(host)) return options;
    }
    return {};
  }

  [[nodiscard]] Status check_config_path(const std::string& config_path) const {
    const auto list_roots = [](std::string_view search_path) {
      std::set<fs::path> roots;
      std::error_code ignored;
      for (const fs::path& root : registry::split_search_path(search_path))
        roots.insert(fs::weakly_canonical(root, ignored) / "");
      return roots;
    };
    if (std::ranges::includes(list_roots(settings_.registry.certificates_directory.native()),
                              list_roots(config_path)))
      return {};
    return refuse_setting(
        path_, "registry.config_path",
        "set the node's registry.certificates_directory to " + quote_text(config_path));
  }

  // `host` may be "*", for all registries.
  [[nodiscard]] Status check_mirror(std::string_view host, const std::string& endpoint) const {
    const std::string name = "registry.mirrors." + quote_text(host);
    const std::string registry_name =
        host == "*" ? std::string(registry::kDefaultHostName) : normalize_registry(host);
    const std::string mirror_name = normalize_registry(endpoint);
    const bool is_plain = endpoint.starts_with("http://");
    std::vector<std::string> addresses = get_host_options(registry_name).mirrors;
    const bool is_in_settings = !addresses.empty();
    if (!is_in_settings) {
      RACKPOOL_ASSIGN(entries,
                      registry::load_host_entries(registry::find_host_directory(
                          settings_.registry.certificates_directory.native(), registry_name)));
      for (const registry::HostEntry& entry : entries) addresses.push_back(entry.url);
    }
    const bool is_listed = std::ranges::count(addresses, mirror_name, normalize_registry) != 0;
    if (!is_listed && mirror_name != registry_name) {
      return refuse_setting(
          path_, name,
          concatenate("add its server ", quote_text(mirror_name.substr(mirror_name.find('@') + 1)),
                      " to /etc/containerd/certs.d/", registry_name,
                      "/hosts.toml, or to the node's mirrors"));
    }
    const bool is_loopback = mirror_name.starts_with("127.") || mirror_name.starts_with("[::1]") ||
                             mirror_name.substr(0, mirror_name.find(':')) == "localhost";
    if (!is_plain || is_loopback || (is_listed && !is_in_settings) ||
        get_host_options(mirror_name).allow_plain_http)
      return {};
    return refuse_setting(path_, "the http:// endpoint of " + name,
                          concatenate("set allow_plain_http in the node's [registry.hosts.",
                                      quote_text(mirror_name), "]"));
  }

  [[nodiscard]] Status check_credentials(std::string_view host, Node auth,
                                         const std::string& name) const {
    const auto is_set = [&](const char* key) { return !auth[key].value_or(std::string()).empty(); };
    if (std::ranges::none_of(std::array{"username", "auth", "identitytoken"}, is_set)) return {};
    const fs::path& auth_file = settings_.snapshotter.auth_file;
    if (!auth_file.empty()) {
      RACKPOOL_ASSIGN(keychain, registry::Keychain::load_auths(auth_file));
      if (!keychain.get_credentials(host).is_anonymous() ||
          registry::Keychain::uses_helper(auth_file, host))
        return {};
    }
    return refuse_setting(path_, name,
                          "put these credentials in a Docker config.json, and name that in the "
                          "node's snapshotter.auth_file");
  }

  [[nodiscard]] Status check_tls(std::string_view host, Node tls, const std::string& prefix) const {
    if (tls["insecure_skip_verify"].value_or(false)) {
      return refuse_setting(path_, prefix + "insecure_skip_verify",
                            "it always verifies certificates, so give it the host's ca_file");
    }
    const registry::HostOptions options = get_host_options(host);
    for (const auto& [key, own_key, own_file] :
         {std::tuple("ca_file", "ca_file", options.ca_file),
          std::tuple("cert_file", "client_certificate_file", options.client_certificate_file),
          std::tuple("key_file", "client_key_file", options.client_key_file)}) {
      const std::string file = tls[key].value_or("");
      if (file.empty() || !own_file.empty()) continue;
      return refuse_setting(path_, prefix + key,
                            concatenate("set ", own_key, " = ", quote_text(file),
                                        " in the node's [registry.hosts.", quote_text(host), "]"));
    }
    return {};
  }

  const fs::path& path_;
  const daemon::Settings& settings_;
};

// Returns the null-terminated strings of a file in /proc, or none if it is unreadable.
std::vector<std::string> read_strings(const fs::path& path) {
  std::ifstream file(path);
  std::vector<std::string> strings;
  for (std::string text; std::getline(file, text, '\0');) strings.push_back(text);
  return strings;
}

bool is_containerd_of(const fs::path& process_directory, const fs::path& config_file) {
  const std::vector<std::string> arguments = read_strings(process_directory / "cmdline");
  if (arguments.empty() || fs::path(arguments[0]).filename() != "containerd") return false;
  fs::path used_file = "/etc/containerd/config.toml";
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    const std::size_t equals_sign = argument.find('=');
    const std::string option = argument.substr(0, equals_sign);
    if (option != "--config" && option != "-config" && option != "-c") continue;
    if (equals_sign != std::string::npos) {
      used_file = argument.substr(equals_sign + 1);
    } else if (index + 1 < arguments.size()) {
      used_file = arguments[index + 1];
    }
  }
  std::error_code ignored;
  return fs::equivalent(process_directory / "cwd" / used_file, config_file, ignored);
}

// The lower-case form of a proxy variable applies if the upper-case one is empty.
std::string find_variable(const std::vector<std::string>& environment, const std::string& name) {
  for (const std::string& spelling :
       {name, name.ends_with("_PROXY") ? registry::to_lower(name) : name}) {
    for (const std::string& entry : environment) {
      if (entry.starts_with(spelling + "=") && entry.size() > name.size() + 1)
        return entry.substr(name.size() + 1);
    }
  }
  return {};
}

}  // namespace

Status check_host_directories(const daemon::Settings& settings) {
  for (const fs::path& root :
       registry::split_search_path(settings.registry.certificates_directory.native())) {
    std::error_code ignored;
    for (const fs::path& directory : fs::directory_iterator(root, ignored)) {
      RACKPOOL_ASSIGN(entries, registry::load_host_entries(directory));
      for (const registry::HostEntry& entry : entries) {
        if (!entry.can_pull) continue;
        if (entry.skips_verification == true && !entry.url.starts_with("http://")) {
          return refuse_setting(directory / "hosts.toml", "skip_verify",
                                "it always verifies certificates, so set ca instead");
        }
        if (entry.client_certificates.size() > 1)
          return refuse_setting(directory, "the second client certificate of a host", "keep one");
      }
    }
  }
  return {};
}

Status check_registry_settings(const toml::table& config, const fs::path& path,
                               const daemon::Settings& settings) {
  // containerd also migrates an import of version 1, which names the plugin "cri".
  for (const char* plugin : {"cri", "io.containerd.grpc.v1.cri", "io.containerd.cri.v1.images"})
    RACKPOOL_TRY(RegistrySettingsChecker(path, settings).check_plugin(config["plugins"][plugin]));
  return {};
}

Status check_registry_environment(const fs::path& config_file, const daemon::ProcessLayout& node) {
  const std::optional<pid_t> node_pid = find_process_id(node);
  if (config_file.empty() || !node_pid) return {};
  const std::vector<std::string> node_environment =
      read_strings(concatenate("/proc/", *node_pid, "/environ"));
  for (const fs::path& process_directory : fs::directory_iterator("/proc")) {
    if (!is_containerd_of(process_directory, config_file)) continue;
    const std::vector<std::string> environment = read_strings(process_directory / "environ");
    for (const char* name :
         {"HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY", "SSL_CERT_FILE", "SSL_CERT_DIR"}) {
      // No message quotes a value, which may contain a password.
      const std::string value = find_variable(environment, name);
      if (value.empty() || value == find_variable(node_environment, name)) continue;
      return refuse_setting(process_directory / "environ",
                            concatenate("containerd's variable ", name),
                            "restart the node with the same value, as with 'systemctl edit'");
    }
  }
  return {};
}

}  // namespace rackpool::rack
