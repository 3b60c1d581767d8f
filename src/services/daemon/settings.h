// The operator's settings. One table of fields serves the TOML file and the command-line flags.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "rackpool/pool.h"
#include "rackpool/result.h"
#include "services/gateway/options.h"
#include "services/hosts/fence_agent.h"
#include "services/registry/client_options.h"
#include "services/snapshotter/options.h"

namespace rackpool::daemon {

enum class Transport { file, tcp, native };
enum class LogLevel { debug, info, warning, error };

inline constexpr std::string_view kDefaultPoolAddress = "127.0.0.1:7470";
inline constexpr std::string_view kMetricsDisabled = "off";
// Each device has a thread and a connection for every other one.
inline constexpr std::uint32_t kMaxDeviceCount = 64;

// list_setting_fields describes each member.
struct Settings {
  PoolOptions pool{.pool_bytes = std::uint64_t{1} << 30};
  std::filesystem::path pool_file;
  Transport transport = Transport::file;
  std::string listen_address;
  std::uint32_t pool_thread_count = 0;
  std::string pool_address;
  std::filesystem::path credentials_directory;
  std::uint32_t device_count = 1;
  std::uint32_t device_id = 0;
  std::string etcd_endpoints;
  std::filesystem::path etcd_credentials_directory;
  bool is_standby = false;
  hosts::FenceAgent fence_agent;

  std::uint32_t node_id = 0;
  std::uint64_t cache_bytes = std::uint64_t{1} << 20;
  LogLevel log_level = LogLevel::info;
  std::string metrics_address = "127.0.0.1:0";
  // Zero by default, because the metrics endpoint has no authentication and would show their names.
  std::uint32_t max_metric_tenant_count = 0;

  std::uint32_t page_copy_count = 1;
  Duration image_retry_timeout = std::chrono::seconds(120);
  Duration mount_idle_timeout = std::chrono::hours(24);
  // Empty by default: DAX mounts save each node its copy of an image, but need a second view of the
  // pool, and a first start verifies whole layers. See journal/decisions/zero-copy-containers.md.
  std::filesystem::path fsdax_device;
  // The PEM texts of [images.signer_keys], by repository prefix.
  std::map<std::string, std::string> signer_keys_by_prefix;
  registry::ClientOptions registry;
  snapshotter::Options snapshotter;
  gateway::Options gateway;

  // The keys that the file or a flag has set.
  std::set<std::string> explicit_keys;

  [[nodiscard]] bool is_native() const { return transport == Transport::native; }
};

// Which commands have a flag for a field.
enum SettingScope : unsigned { kUpScope = 1, kPoolScope = 2, kNodeScope = 4, kInspectScope = 8 };

struct SizeTarget {
  std::uint64_t* byte_count;
};

// Refers to a member of one Settings object.
struct SettingField {
  // The TOML table and key, for example "pool.size".
  std::string key;
  std::variant<SizeTarget, Duration*, std::uint32_t*, std::uint64_t*, bool*, std::string*,
               std::filesystem::path*, std::vector<std::string>*, CacheMode*, Transport*, LogLevel*>
      target;
  std::string flag;
  unsigned scopes = 0;
  std::string description;

  // Parses and stores `text`. A relative path is resolved against `base_directory`.
  [[nodiscard]] Status assign_text(std::string_view text,
                                   const std::filesystem::path& base_directory) const;
  // Returns the placeholder for --help, for example "SIZE" or "file|tcp".
  [[nodiscard]] std::string get_type_name() const;
  // Returns the text that `assign_text` accepts.
  [[nodiscard]] std::string format_value() const;
};

[[nodiscard]] std::vector<SettingField> list_setting_fields(Settings& settings);
// The fields of one [registry.hosts."HOST"] table.
[[nodiscard]] std::vector<SettingField> list_host_fields(registry::HostOptions& host);

// Checks the settings that neither create_pool nor Node::join checks.
[[nodiscard]] Status validate_settings(const Settings& settings);

// Reads a TOML file. An unknown key is an error.
[[nodiscard]] Result<Settings> load_settings(const std::filesystem::path& path);
[[nodiscard]] Status save_settings(const std::filesystem::path& path, Settings settings);

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};
[[nodiscard]] Result<HostAndPort> parse_address(std::string_view address);

}  // namespace rackpool::daemon
