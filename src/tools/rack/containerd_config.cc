#include "tools/rack/containerd_config.h"

#include <glob.h>
#include <sys/un.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>
#include <sstream>

#include "core/base/errors.h"
#include "services/daemon/settings.h"
#include "services/registry/text.h"
#include "services/support/files.h"
#include "tools/rack/containerd_registries.h"
#include "tools/rack/node_id.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::ProcessLayout;

constexpr const char* kSnapshotterName = "rackpool";

// A JSON string is also a YAML string, and has no line break that would end a comment.
std::string quote_string(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Returns the table at `path`, which is created if necessary.
toml::table& ensure_table(toml::table& root, std::initializer_list<const char*> path) {
  toml::table* table = &root;
  for (const char* name : path) {
    if (!(*table)[name].is_table()) table->insert_or_assign(name, toml::table());
    table = (*table)[name].as_table();
  }
  return *table;
}

Result<toml::table> parse_config_file(const fs::path& path) {
  RACKPOOL_ASSIGN(text, registry::read_text_file(path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate(path.native(), ":", error.source().begin.line, ": ", error.description()));
  }
}

// containerd 2 ignores the CRI snapshotter of a version 2 file, and silently uses overlayfs.
Result<toml::table> load_base_config(const fs::path& path, ContainerdVersion version) {
  const int format_version = version.major_number == 1 ? 2 : 3;
  toml::table config;
  if (!path.empty()) {
    RACKPOOL_ASSIGN(parsed, parse_config_file(path));
    config = std::move(parsed);
  }
  if (config.empty()) config.insert("version", format_version);
  const int actual_version = config["version"].value_or(1);
  if (std::min(actual_version, 3) == format_version) return config;
  return make_error(
      ErrorCode::invalid_argument,
      concatenate(path.native(), " has version ", actual_version, ", but containerd ",
                  version.major_number, " needs version ", format_version,
                  " for RackPool; 'containerd config ",
                  version.major_number == 1 ? "default" : "migrate", "' prints such a file"));
}

// The proxy forwards pulls to `socket_path`, so containerd must listen there.
Status set_grpc_address(toml::table& config, const fs::path& socket_path) {
  const fs::path default_path = snapshotter::Options().containerd_socket;
  const auto address = config["grpc"]["address"].value<std::string>();
  if (address && fs::weakly_canonical(*address) != fs::weakly_canonical(socket_path)) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("containerd's grpc.address is ", *address,
                    ", but the node's snapshotter.containerd_socket is ", socket_path.native()));
  }
  if (socket_path != default_path) {
    ensure_table(config, {"grpc"}).insert("address", socket_path.native());
  }
  return {};
}

void add_proxy_plugin(toml::table& config, const ProcessLayout& node, ContainerdVersion version) {
  toml::table plugin{{"type", "snapshot"}, {"address", node.get_snapshotter_socket().native()}};
  if (version >= ContainerdVersion{1, 7}) {
    ensure_table(plugin, {"exports"}).insert("root", node.get_snapshots_directory().native());
  }
  // Without it, containerd copies the whole image for each pod in a user namespace.
  if (version.major_number >= 2) plugin.insert("capabilities", toml::array{"remap-ids"});
  if (version >= ContainerdVersion{2, 1}) {
    ensure_table(plugin, {"exports"}).insert("enable_remote_snapshot_annotations", "true");
  }
  ensure_table(config, {"proxy_plugins"}).insert_or_assign(kSnapshotterName, std::move(plugin));
}

// The transfer service unpacks only for the snapshotters in this list. A list replaces the default
// one, which has overlayfs.
void add_unpack_entry(toml::table& config) {
  const auto make_entry = [](const char* snapshotter) {
    return toml::table{{"platform", "linux"}, {"snapshotter", snapshotter}, {"differ", "walking"}};
  };
  toml::table& transfer = ensure_table(config, {"plugins", "io.containerd.transfer.v1.local"});
  if (!transfer["unpack_config"].is_array_of_tables()) {
    transfer.insert_or_assign("unpack_config", toml::array{make_entry("overlayfs")});
  }
  toml::array& entries = *transfer["unpack_config"].as_array();
  if (std::none_of(entries.begin(), entries.end(), [](const toml::node& entry) {
        return entry.at_path("snapshotter") == kSnapshotterName;
      })) {
    entries.push_back(make_entry(kSnapshotterName));
  }
}

void select_cri_snapshotter(toml::table& config, ContainerdVersion version) {
  toml::table& cri =
      version.major_number == 1
          ? ensure_table(config, {"plugins", "io.containerd.grpc.v1.cri", "containerd"})
          : ensure_table(config, {"plugins", "io.containerd.cri.v1.images"});
  cri.insert_or_assign("snapshotter", kSnapshotterName);
  // From 2.1 on, `false` makes CRI bypass the transfer service, which runs the image verifiers.
  // The plugin's export enable_remote_snapshot_annotations requests the same labels there.
  cri.insert_or_assign("disable_snapshot_annotations", version >= ContainerdVersion{2, 1});
}

// containerd unpacks an image for such a runtime from blobs that it has not downloaded.
Status check_runtime_snapshotters(const toml::table& config, const fs::path& path) {
  for (const char* plugin : {"io.containerd.grpc.v1.cri", "io.containerd.cri.v1.runtime"}) {
    const toml::table* runtimes = config["plugins"][plugin]["containerd"]["runtimes"].as_table();
    if (runtimes == nullptr) continue;
    for (const auto& [name, runtime] : *runtimes) {
      const std::string snapshotter = runtime.at_path("snapshotter").value_or("");
      if (snapshotter.empty() || snapshotter == kSnapshotterName) continue;
      return make_error(
          ErrorCode::invalid_argument,
          concatenate(path.native(), ": the runtime ", registry::quote_text(name.str()),
                      " has the snapshotter ", registry::quote_text(snapshotter),
                      ", which cannot unpack layers that the pool serves; remove that setting, or "
                      "run this runtime on nodes without RackPool"));
    }
  }
  return {};
}

// Appends the files that `config`, the contents of `path`, imports.
void append_imports(const toml::table& config, const fs::path& path, std::vector<fs::path>& paths) {
  const toml::array* imports = config["imports"].as_array();
  if (imports == nullptr) return;
  for (const toml::node& entry : *imports) {
    const fs::path pattern = path.parent_path() / entry.value_or("");
    glob_t matches{};
    if (::glob(pattern.c_str(), 0, nullptr, &matches) == 0) {
      paths.insert(paths.end(), matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
    }
    ::globfree(&matches);
  }
}

// Returns whether CRI has the settings of `select_cri_snapshotter` after containerd has applied
// `imported`, or nullopt if that file leaves them. In 1.x, an import replaces a plugin's whole
// table.
std::optional<bool> keeps_cri_settings(const toml::table& imported, ContainerdVersion version) {
  const auto plugin =
      imported["plugins"][version.major_number == 1 ? "io.containerd.grpc.v1.cri"
                                                    : "io.containerd.cri.v1.images"];
  if (!plugin) return std::nullopt;
  if (version.major_number == 1) {
    return plugin["containerd"]["snapshotter"] == kSnapshotterName &&
           !plugin["containerd"]["disable_snapshot_annotations"].value_or(true);
  }
  if (version < ContainerdVersion{2, 1} && plugin["disable_snapshot_annotations"].value_or(false))
    return false;
  if (!plugin["snapshotter"]) return std::nullopt;
  return plugin["snapshotter"] == kSnapshotterName;
}

// Follows the imports in containerd's order, which is breadth first.
Status check_imports(const toml::table& config, const fs::path& base_file,
                     ContainerdVersion version, const daemon::Settings& settings) {
  std::vector<fs::path> paths;
  append_imports(config, base_file, paths);
  if (paths.empty()) return {};
  std::set<fs::path> visited_paths{fs::absolute(base_file).lexically_normal()};
  fs::path overriding_path;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const fs::path path = fs::absolute(paths[index]).lexically_normal();
    if (!visited_paths.insert(path).second) continue;
    RACKPOOL_ASSIGN(imported, parse_config_file(path));
    RACKPOOL_TRY(check_runtime_snapshotters(imported, path));
    RACKPOOL_TRY(check_registry_settings(imported, path, settings));
    if (const auto is_kept = keeps_cri_settings(imported, version))
      overriding_path = *is_kept ? fs::path() : path;
    append_imports(imported, path, paths);
  }
  if (overriding_path.empty()) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate(base_file.native(), " imports ", overriding_path.native(),
                                ", whose CRI settings would replace RackPool's; move them into ",
                                base_file.native()));
}

std::string format_header(const ProcessLayout& node, ContainerdVersion version) {
  std::string text = concatenate(
      "/etc/containerd/config.toml for RackPool and containerd ", version.major_number, ".",
      version.minor_number, ".\n\n",
      "Kubernetes needs all of the following settings. The first gives RackPool each pod's\n"
      "pull secret. The others make every start ask the registry, so that revocation works.\n\n"
      "The kubelet's configuration ('rackpool containerd-config --kubelet' prints it):\n\n",
      format_kubelet_config(node),
      "\nThe API server's flag:\n\n--enable-admission-plugins=AlwaysPullImages\n"
      "\nThe admission policy for ephemeral containers:\n\n"
      "kubectl apply --filename /usr/share/rackpool/pull-policy.yml");
  boost::replace_all(text, "\n", "\n# ");
  return "# " + boost::replace_all_copy(text, "# \n", "#\n");
}

}  // namespace

Result<ContainerdVersion> parse_containerd_version(const std::string& text) {
  std::smatch match;
  if (std::regex_search(text, match, std::regex(R"((?:^| )v?([12])\.(\d{1,4})\b)"))) {
    const ContainerdVersion version{static_cast<unsigned>(std::stoi(match[1])),
                                    static_cast<unsigned>(std::stoi(match[2]))};
    if (version >= ContainerdVersion{1, 6}) return version;
  }
  return make_error(ErrorCode::invalid_argument,
                    concatenate("RackPool supports containerd 1.6, 1.7 and 2.x, not ",
                                registry::quote_text(registry::trim_whitespace(text))));
}

Result<ContainerdVersion> query_containerd_version() {
  const std::unique_ptr<FILE, int (*)(FILE*)> output(
      ::popen("containerd --version 2>/dev/null", "re"), ::pclose);
  if (!output) return make_system_error("cannot run containerd");
  RACKPOOL_ASSIGN(text, daemon::read_descriptor(::fileno(output.get()), "containerd", 1024));
  if (!text.empty()) return parse_containerd_version(text);
  return make_error(ErrorCode::not_found,
                    "cannot run 'containerd --version'; add containerd's directory to PATH, or "
                    "give --containerd-version");
}

Result<std::string> format_containerd_config(const daemon::RackLayout& rack, NodeId node_id,
                                             ContainerdVersion version, const fs::path& base_file) {
  const ProcessLayout node = get_stable_node_layout(rack, node_id);
  const std::string socket_path = node.get_snapshotter_socket();
  if (socket_path.size() >= sizeof sockaddr_un::sun_path ||
      socket_path.find_first_of(",:\\") != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("containerd cannot use ", socket_path,
                                  ": the path must be under ", sizeof sockaddr_un::sun_path,
                                  " bytes, without a comma, a colon or a backslash"));
  }
  RACKPOOL_ASSIGN(settings, daemon::load_settings(node.get_settings_file()));
  RACKPOOL_ASSIGN(config, load_base_config(base_file, version));
  RACKPOOL_TRY(check_runtime_snapshotters(config, base_file));
  RACKPOOL_TRY(check_imports(config, base_file, version, settings));
  RACKPOOL_TRY(check_registry_settings(config, base_file, settings));
  RACKPOOL_TRY(check_host_directories(settings));
  RACKPOOL_TRY(check_registry_environment(base_file, node));
  RACKPOOL_TRY(set_grpc_address(config, settings.snapshotter.get_containerd_socket(node_id)));
  add_proxy_plugin(config, node, version);
  select_cri_snapshotter(config, version);
  if (version.major_number >= 2) add_unpack_entry(config);
  std::ostringstream text;
  text << format_header(node, version) << "\n\n"
       << toml::toml_formatter(config, toml::format_flags::none) << '\n';
  return text.str();
}

std::string format_kubelet_config(const ProcessLayout& node) {
  return concatenate(
      "apiVersion: kubelet.config.k8s.io/v1beta1\nkind: KubeletConfiguration\n"
      "imageServiceEndpoint: ",
      quote_string("unix://" + node.get_snapshotter_socket().native()),
      // By default, one cold pull delays the pods of every image that the pool already holds.
      "\nserializeImagePulls: false\n");
}

}  // namespace rackpool::rack
