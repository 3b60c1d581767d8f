#include "services/daemon/settings.h"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <array>

#include "core/base/errors.h"
#include "core/base/text_list.h"
#include "core/base/units.h"
#include "core/node/access.h"

namespace rackpool::daemon {
namespace {

namespace fs = std::filesystem;

// The names of each enumeration's values, in order.
constexpr auto get_names(const bool*) { return std::array{"false", "true"}; }
constexpr auto get_names(const CacheMode*) { return std::array{"fast", "adversarial"}; }
constexpr auto get_names(const Transport*) { return std::array{"file", "tcp", "native"}; }
constexpr auto get_names(const LogLevel*) {
  return std::array{"debug", "info", "warning", "error"};
}

template <typename Value>
concept Enumerated = requires(Value* value) { get_names(value); };

template <typename... Functions>
struct Overloads : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloads(Functions...) -> Overloads<Functions...>;

template <Enumerated Value>
Result<Value> parse_name(const std::string& text) {
  constexpr auto kNames = get_names(static_cast<Value*>(nullptr));
  for (std::size_t index = 0; index < kNames.size(); ++index) {
    if (::strcasecmp(kNames[index], text.c_str()) == 0) return static_cast<Value>(index);
  }
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("'{}' is not one of {}", text, fmt::join(kNames, ", ")));
}

template <typename Value>
Status store_result(Value& target, Result<Value> value) {
  return std::move(value).map([&](Value&& parsed) { target = std::move(parsed); });
}

Status check_address(std::string_view key, std::string_view address, std::string_view unset_text) {
  const Result<HostAndPort> parts = parse_address(address);
  if (parts || address == unset_text) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("{}: {}", key, parts.error().message));
}

void add_pool_fields(std::vector<SettingField>& fields, Settings& settings) {
  constexpr unsigned kScopes = kUpScope | kPoolScope;
  PoolOptions& pool = settings.pool;
  fields.insert(
      fields.end(),
      {{"pool.nodes", &pool.node_count, "--nodes", kScopes, "Number of nodes (default: 1)"},
       {"pool.size", SizeTarget{&pool.pool_bytes}, "--pool-size", kScopes,
        "Capacity for values and pages (default: 1GiB)"},
       {"pool.index_capacity", &pool.index_capacity, "--index-capacity", kScopes,
        "Number of values and pages that the index is sized for"},
       {"pool.lock_capacity", &pool.lock_capacity, "--lock-capacity", kScopes,
        "Number of locks that the lock table is sized for"},
       {"pool.applications", &pool.application_count, "--applications", kScopes,
        "Number of node ids reserved for programs that link the library"},
       {"pool.segment_size", SizeTarget{&pool.segment_bytes}, "--segment-size", kScopes,
        "Unit of ownership and write permission; a power of two"},
       {"pool.renew_deadline", &pool.renew_deadline, "--renew-deadline", kScopes,
        "A node that has not renewed its lease for this long is fenced (default: 1s)"},
       {"pool.lease_duration", &pool.lease_duration, "--lease-duration", kScopes,
        "Bound on the time from a failure to its recovery (default: 2s)"},
       {"pool.tick_interval", &pool.tick_interval, "--tick-interval", kScopes,
        "Duration of an epoch"},
       {"pool.incoherence_bound", &pool.incoherence_bound, "--incoherence-bound", kScopes,
        "Number of epochs for which a cached object is trusted"},
       {"pool.cache_mode", &pool.cache_mode, "--cache-mode", kScopes,
        "Behaviour of each node's simulated cache (default: fast)"},
       {"pool.round_trip_latency", &pool.round_trip_latency, "--round-trip-latency", kScopes,
        "Latency profile: the cost of each round trip to the pool, such as 750ns"},
       {"pool.tenant_quota_percent", &pool.tenant_quota_percent, "--tenant-quota-percent", kScopes,
        "Share of the pool for one tenant's values, keys and protected pages; 100: no limit"},
       {"pool.file", &settings.pool_file, "--pool-file", kScopes | kNodeScope,
        "The pool's file or DAX device, which is reused if it exists and which 'down' keeps"}});
}

void add_transport_fields(std::vector<SettingField>& fields, Settings& settings) {
  fields.insert(fields.end(),
                {{"pool.transport", &settings.transport, "--transport", kUpScope | kPoolScope,
                  "How nodes reach the pool (default: file, or tcp for 'pool')"},
                 {"pool.listen", &settings.listen_address, "--listen", kUpScope | kPoolScope,
                  "HOST:PORT on which the pool process listens (default: loopback)"},
                 {"pool.threads", &settings.pool_thread_count, "--pool-threads",
                  kUpScope | kPoolScope, "Number of threads of the pool process"},
                 {"pool.address", &settings.pool_address, "--pool-address",
                  kPoolScope | kNodeScope | kInspectScope,
                  "HOST:PORT of the pool process, or of all devices, separated by commas"},
                 {"pool.credentials", &settings.credentials_directory, "--credentials",
                  kUpScope | kPoolScope | kNodeScope | kInspectScope,
                  "Directory made by 'rackpool credentials'; required beyond loopback"}});
}

void add_device_fields(std::vector<SettingField>& fields, Settings& settings) {
  constexpr unsigned kScopes = kUpScope | kPoolScope;
  fields.insert(
      fields.end(),
      {{"pool.devices", &settings.device_count, "--devices", kScopes,
        "Number of devices; from 3 on, the pool survives any one (default: 1)"},
       {"pool.device_id", &settings.device_id, "--device", kPoolScope,
        "This device's index in --pool-address"},
       {"pool.etcd", &settings.etcd_endpoints, "--etcd", kScopes,
        "URLs of your own etcd, separated by commas (default: private members)"},
       {"pool.etcd_credentials", &settings.etcd_credentials_directory, "--etcd-credentials",
        kScopes, "Directory with ca.pem and client.pem for --etcd"}});
}

Status check_device_fields(const Settings& settings) {
  std::set<std::string> addresses;
  for (const std::string& address : split_list(settings.pool_address)) {
    RACKPOOL_TRY(check_address("pool.address", address, "-"));
    if (addresses.insert(address).second) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("pool.address: '{}' is listed twice", address));
  }
  if (const std::size_t count = std::max<std::size_t>(settings.device_count, addresses.size());
      settings.device_count == 0 || count > kMaxDeviceCount) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("pool.devices: a pool has 1 to {} devices, not {}",
                                  kMaxDeviceCount, settings.device_count == 0 ? 0 : count));
  }
  if (settings.page_copy_count != 1 && settings.page_copy_count != 2) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("images.page_copies is {}, but must be 1 or 2", settings.page_copy_count));
  }
  for (const std::string& url : split_list(settings.etcd_endpoints)) {
    if (url.starts_with("https://") || url.starts_with("http://")) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("pool.etcd: '{}' is not a URL such as https://HOST:2379", url));
  }
  return {};
}

void add_failover_fields(std::vector<SettingField>& fields, Settings& settings) {
  hosts::FenceAgent& agent = settings.fence_agent;
  fields.insert(fields.end(),
                {{"pool.standby", &settings.is_standby, "--standby", kPoolScope,
                  "Wait, and serve a native pool once no other pool process can be serving it"},
                 {"pool.fence_command", &agent.command, "--fence-command", kPoolScope | kNodeScope,
                  "A Pacemaker fence agent, which powers off the silent hosts of a native pool"},
                 {"pool.fence_parameters", &agent.parameters},
                 {"pool.fence_host_map", &agent.host_map},
                 {"pool.fence_timeout", &agent.timeout}});
}

void add_node_fields(std::vector<SettingField>& fields, Settings& settings) {
  constexpr unsigned kScopes = kUpScope | kNodeScope;
  fields.insert(fields.end(),
                {{"node.id", &settings.node_id},
                 {"node.cache_size", SizeTarget{&settings.cache_bytes}, "--cache-size", kScopes,
                  "Capacity of a node's simulated cache; a power of two (default: 1MiB)"},
                 {"node.log_level", &settings.log_level, "--log-level", kScopes,
                  "Least severe level that is logged (default: info)"},
                 {"metrics.listen", &settings.metrics_address, "--metrics-listen", kScopes,
                  "HOST:PORT of the Prometheus endpoint, or 'off' (default: a free loopback port)"},
                 {"metrics.max_tenants", &settings.max_metric_tenant_count},
                 {"images.retry_timeout", &settings.image_retry_timeout, "--retry-timeout", kScopes,
                  "How long an image read waits for a registry before EIO (default: 120s)"},
                 {"images.page_copies", &settings.page_copy_count, "--page-copies", kScopes,
                  "Copies of image pages on several devices: 1 or 2 (default: 1)"},
                 {"images.idle_timeout", &settings.mount_idle_timeout},
                 {"images.fsdax_device", &settings.fsdax_device, "--fsdax-device", kNodeScope,
                  "A block device with the memory of a native pool, which containers then map"},
                 {"snapshotter.containerd_socket", &settings.snapshotter.containerd_socket},
                 {"snapshotter.tenant", &settings.snapshotter.tenant},
                 {"snapshotter.tenant_from_namespace", &settings.snapshotter.tenant_from_namespace},
                 {"snapshotter.auth_file", &settings.snapshotter.auth_file},
                 {"registry.connect_timeout", &settings.registry.connect_timeout},
                 {"registry.stall_timeout", &settings.registry.stall_timeout},
                 {"registry.max_attempts", &settings.registry.max_attempt_count},
                 {"registry.parallel_ranges", &settings.registry.max_part_count},
                 {"registry.outage_grace_period", &settings.registry.outage_grace_period},
                 {"registry.outage_uses_last_tag", &settings.registry.outage_uses_last_tag},
                 {"registry.retry_delay", &settings.registry.retry_delay},
                 {"registry.certificates_directory", &settings.registry.certificates_directory}});
}

void add_gateway_fields(std::vector<SettingField>& fields, gateway::Options& options) {
  fields.insert(fields.end(),
                {{"gateway.listen", &options.addresses, "--gateway-listen", kUpScope | kNodeScope,
                  "HOST:PORT or /SOCKET on which a node serves Redis clients (default: none)"},
                 {"gateway.certificate_file", &options.certificate_file},
                 {"gateway.key_file", &options.key_file},
                 {"gateway.max_connections", &options.max_connection_count},
                 {"gateway.max_buffer_size", SizeTarget{&options.max_buffer_bytes}},
                 {"gateway.threads_per_tenant", &options.max_tenant_thread_count}});
}

Status validate_gateway_options(const gateway::Options& options) {
  for (const std::string& address : options.addresses) {
    if (gateway::is_socket_path(address) || parse_address(address)) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("gateway.listen: '{}' is neither HOST:PORT nor the absolute "
                                  "path of a Unix socket",
                                  address));
  }
  if (options.certificate_file.empty() != options.key_file.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "set both gateway.certificate_file and gateway.key_file, or neither");
  }
  // A tenant gets at most half of each, and must be able to send one value.
  if (options.max_connection_count >= 2 && options.max_buffer_bytes >= 8 * kMaxValueBytes)
    return {};
  return make_error(ErrorCode::invalid_argument,
                    "gateway.max_connections must be at least 2, and gateway.max_buffer_size 8MiB");
}

}  // namespace

std::vector<SettingField> list_setting_fields(Settings& settings) {
  std::vector<SettingField> fields;
  add_pool_fields(fields, settings);
  add_transport_fields(fields, settings);
  add_device_fields(fields, settings);
  add_failover_fields(fields, settings);
  add_node_fields(fields, settings);
  add_gateway_fields(fields, settings.gateway);
  return fields;
}

std::vector<SettingField> list_host_fields(registry::HostOptions& host) {
  return {{"ca_file", &host.ca_file},
          {"client_certificate_file", &host.client_certificate_file},
          {"client_key_file", &host.client_key_file},
          {"allow_plain_http", &host.allow_plain_http},
          {"mirrors", &host.mirrors},
          {"fall_back_to_registry", &host.fall_back_to_registry}};
}

Status SettingField::assign_text(std::string_view text, const fs::path& base_directory) const {
  return std::visit(
      Overloads{[&](SizeTarget size) { return store_result(*size.byte_count, parse_size(text)); },
                [&](Duration* duration) { return store_result(*duration, parse_duration(text)); },
                [&](std::string* string) {
                  return store_result<std::string>(*string, std::string(text));
                },
                [&](fs::path* path) {
                  return store_result<fs::path>(*path,
                                                text.empty() ? fs::path() : base_directory / text);
                },
                [&](std::vector<std::string>* list) {
                  list->emplace_back(text);
                  return Status();
                },
                [&]<typename Value>(Value* value) {
                  if constexpr (Enumerated<Value>) {
                    return store_result(*value, parse_name<Value>(std::string(text)));
                  } else {
                    return store_result(*value, parse_integer<Value>(text));
                  }
                }},
      target);
}

std::string SettingField::get_type_name() const {
  return std::visit(Overloads{[](SizeTarget) -> std::string { return "SIZE"; },
                              [](Duration*) -> std::string { return "DURATION"; },
                              [](std::string*) -> std::string { return "TEXT"; },
                              [](fs::path*) -> std::string { return "PATH"; },
                              []<typename Value>(Value* value) -> std::string {
                                if constexpr (Enumerated<Value>) {
                                  return fmt::to_string(fmt::join(get_names(value), "|"));
                                }
                                return "N";
                              }},
                    target);
}

std::string SettingField::format_value() const {
  return std::visit(
      Overloads{
          [](SizeTarget size) { return fmt::format("{}B", *size.byte_count); },
          [](Duration* duration) { return fmt::format("{}ns", duration->count()); },
          [](fs::path* path) { return path->string(); },
          [](std::vector<std::string>* list) { return fmt::to_string(fmt::join(*list, ",")); },
          []<typename Value>(Value* value) -> std::string {
            if constexpr (Enumerated<Value>) {
              return get_names(value).at(static_cast<std::size_t>(*value));
            } else {
              return fmt::to_string(*value);
            }
          }},
      target);
}

Status validate_settings(const Settings& settings) {
  RACKPOOL_TRY(check_address("pool.listen", settings.listen_address, ""));
  RACKPOOL_TRY(check_device_fields(settings));
  RACKPOOL_TRY(check_address("metrics.listen", settings.metrics_address, kMetricsDisabled));
  RACKPOOL_TRY(validate_gateway_options(settings.gateway));
  RACKPOOL_TRY(settings.fence_agent.validate_settings());
  for (const auto& [host, options] : settings.registry.hosts) {
    // In containerd's settings, these names match other hosts.
    if (host != "_default" && host.find('*') == std::string::npos) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("registry.hosts: '{}' is not HOST or HOST:PORT; wildcard and "
                                  "default tables are not supported",
                                  host));
  }
  if (settings.is_standby && !settings.is_native())
    return make_error(ErrorCode::invalid_argument, "--standby needs --transport native");
  return validate_cache_bytes("node.cache_size", settings.cache_bytes);
}

Result<HostAndPort> parse_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon != std::string_view::npos && colon > 0) {
    if (const auto port = parse_integer<std::uint16_t>(address.substr(colon + 1))) {
      return HostAndPort{std::string(address.substr(0, colon)), *port};
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("'{}' is not an address of the form HOST:PORT", address));
}

}  // namespace rackpool::daemon
