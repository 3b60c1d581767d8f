#include "tools/cli/status_report.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <nlohmann/json.hpp>
#include <set>

#include "core/base/units.h"
#include "services/daemon/pool_status.h"
#include "services/support/files.h"
#include "tools/cli/table.h"
#include "tools/rack/node_id.h"
#include "tools/rack/process.h"

namespace rackpool::cli {
namespace {

using Json = nlohmann::ordered_json;

Json get_process_id_json(const daemon::ProcessLayout& layout) {
  const std::optional<pid_t> pid = rack::find_process_id(layout);
  return pid ? Json(*pid) : Json();
}

// Only a native pool records the hosts of other machines.
Json get_host_json(const std::string& recorded_host, const daemon::ProcessLayout& layout) {
  if (!recorded_host.empty()) return recorded_host;
  utsname names{};
  const bool is_local = ::access(layout.directory.c_str(), F_OK) == 0 && ::uname(&names) == 0;
  return is_local ? Json(names.nodename) : Json();
}

Json make_node_json(const daemon::RackLayout& rack, const NodeStatus& node) {
  const daemon::ProcessLayout layout = rack.get_node(node.id);
  const bool is_local = ::access(layout.directory.c_str(), F_OK) == 0;
  const Result<std::string> metrics_address = daemon::read_file(layout.get_metrics_address_file());
  const Result<std::string> gateway_address = daemon::read_file(layout.get_gateway_address_file());
  return {{"id", node.id},
          {"state", daemon::get_state_name(node.state)},
          {"host", get_host_json(node.host, layout)},
          {"incarnation", node.incarnation},
          {"pid", get_process_id_json(layout)},
          {"snapshotter_socket",
           is_local ? Json(rack::get_stable_node_layout(rack, node.id).get_snapshotter_socket())
                    : Json()},
          {"metrics_address", metrics_address ? Json(*metrics_address) : Json()},
          {"gateway_address", gateway_address ? Json(*gateway_address) : Json()},
          {"is_revoked", node.is_revoked},
          {"is_quarantined", node.is_quarantined},
          {"quarantined_bytes", node.quarantined_bytes},
          {"pinned_bytes", node.pinned_bytes},
          {"lag_epochs", node.lag_epochs},
          {"owned_bytes", node.owned_bytes},
          {"exposed_bytes", node.exposed_bytes},
          {"value_bytes", node.value_bytes},
          {"page_bytes", node.page_bytes},
          {"pending_reclaim_bytes", node.pending_reclaim_bytes},
          {"page_hit_count", node.page_hit_count},
          {"page_miss_count", node.page_miss_count}};
}

Json make_pool_json(const daemon::RackLayout& rack, const PoolStatus& status) {
  using Milliseconds = std::chrono::duration<double, std::milli>;
  const PoolOptions& options = status.options;
  return {{"id", fmt::format("{:016x}", status.pool_id)},
          {"capacity_bytes", status.capacity_bytes},
          {"free_bytes", status.free_bytes},
          {"pending_reclaim_bytes", status.pending_reclaim_bytes},
          {"free_segment_bytes", status.free_segment_bytes},
          {"unrecovered_segment_count", status.unrecovered_segment_count},
          {"quarantined_bytes", daemon::PoolTotals(status).quarantined_bytes},
          {"pinned_bytes", status.pinned_bytes},
          {"is_native", options.is_native},
          {"epoch", status.epoch},
          {"safe_epoch", status.safe_epoch},
          {"pid", get_process_id_json(rack.get_pool_process())},
          {"host", status.server_host.empty() ? Json() : Json(status.server_host)},
          {"node_count", options.node_count},
          {"index_capacity", options.index_capacity},
          {"segment_bytes", options.segment_bytes},
          {"renew_deadline_ms", Milliseconds(options.renew_deadline).count()},
          {"lease_duration_ms", Milliseconds(options.lease_duration).count()},
          {"tick_interval_ms", Milliseconds(options.tick_interval).count()},
          {"cache_mode", options.cache_mode == CacheMode::fast ? "fast" : "adversarial"}};
}

Json make_devices_json(const daemon::RackLayout& rack,
                       const std::optional<device::DeviceSetStatus>& devices) {
  if (!devices) {
    return Json::array(
        {{{"id", 0}, {"state", "serving"}, {"pid", get_process_id_json(rack.get_pool_process())}}});
  }
  Json list = Json::array();
  for (std::uint32_t id = 0; id < devices->devices.size(); ++id) {
    const device::DeviceStatus& device = devices->devices[id];
    list.push_back(
        {{"id", id},
         {"state", device.get_state_name()},
         {"is_drained", device.is_drained},
         {"pid", get_process_id_json(rack.get_device(id))},
         {"address", device.address},
         {"replica_count", device.replica_count},
         {"has_etcd_member", device.has_etcd_member},
         {"reaches_etcd", device.reaches_etcd},
         {"disk_problem", device.disk_problem.empty() ? Json() : Json(device.disk_problem)}});
  }
  return list;
}

std::string describe_copies(const device::DeviceSetStatus& devices) {
  if (!devices.lost_shards.empty())
    return fmt::format("Shards without any copy: {}", fmt::join(devices.lost_shards, ", "));
  if (devices.is_redundant) return "Every shard has two copies";
  if (devices.has_two_copies)
    return "Every shard has two copies, but a failover lacks etcd, a disk or a third device";
  return devices.is_available ? "Some shards have only one copy" : "Some shards wait for a device";
}

TableRow make_node_row(const daemon::RackLayout& rack, const NodeStatus& node) {
  const std::optional<pid_t> pid = rack::find_process_id(rack.get_node(node.id));
  TableRow row{fmt::to_string(fmt::underlying(node.id)),
               node.is_quarantined ? "quarantined" : daemon::get_state_name(node.state),
               pid ? fmt::to_string(*pid) : "-", fmt::to_string(fmt::underlying(node.incarnation))};
  if (node.state != NodeState::live) return row;
  row.insert(row.end(),
             {fmt::to_string(node.lag_epochs), format_size(node.value_bytes),
              format_size(node.page_bytes), format_size(node.pending_reclaim_bytes),
              format_percentage(node.page_hit_count, node.page_hit_count + node.page_miss_count)});
  return row;
}

std::string describe_grace_period(const PoolStatus& status, const daemon::PoolTotals& totals) {
  std::string text = fmt::format("epoch {}, safe epoch {}", status.epoch, status.safe_epoch);
  if (const auto& node = totals.slowest_node; node && node->lag_epochs > 0) {
    text += fmt::format("; held back most by node {} (lag {}, about {})", fmt::underlying(node->id),
                        node->lag_epochs,
                        format_duration(status.options.tick_interval * node->lag_epochs));
  }
  return text;
}

// With no pool process, no node is live and none gets quarantined.
std::vector<TableRow> describe_hosts(const PoolStatus& status, const daemon::PoolTotals& totals) {
  std::set<std::string> hosts;
  for (const NodeStatus& node : status.nodes) {
    if (node.is_quarantined || node.quarantined_bytes != 0) hosts.insert(node.host);
  }
  if (totals.get_node_count(NodeState::live) == 0 && totals.get_node_count(NodeState::fenced) != 0)
    hosts.insert(status.server_host);
  hosts.erase("");
  std::vector<TableRow> rows{
      {"Pool process:", status.server_host.empty() ? "none" : "on host " + status.server_host}};
  for (const std::string& host : hosts) {
    rows.push_back({"Waiting:", fmt::format("for host {0}; if it has failed, power it off and run "
                                            "'rackpool fence --host {0}'",
                                            host)});
  }
  return rows;
}

}  // namespace

std::string format_pool_summary(const PoolStatus& status) {
  const daemon::PoolTotals totals(status);
  const std::uint64_t used_bytes =
      status.capacity_bytes - std::min(status.free_bytes, status.capacity_bytes);
  const std::string quarantine =
      status.options.is_native
          ? fmt::format(", {} pinned, {} quarantined", format_size(status.pinned_bytes),
                        format_size(totals.quarantined_bytes))
          : "";
  std::vector<TableRow> rows{
      {"Nodes:",
       fmt::format("{} live, {} fenced, {} absent", totals.get_node_count(NodeState::live),
                   totals.get_node_count(NodeState::fenced),
                   totals.get_node_count(NodeState::absent))},
      {"Pool:", fmt::format("{} of {} used ({}), {} awaiting reclamation{}",
                            format_size(used_bytes), format_size(status.capacity_bytes),
                            format_percentage(used_bytes, status.capacity_bytes),
                            format_size(status.pending_reclaim_bytes), quarantine)},
      {"Contents:", fmt::format("{} of values, {} of pages, page hit ratio {}",
                                format_size(totals.value_bytes), format_size(totals.page_bytes),
                                format_percentage(totals.page_hit_count,
                                                  totals.page_hit_count + totals.page_miss_count))},
      {"Leases:", fmt::format("renew deadline {}, lease duration {}",
                              format_duration(status.options.renew_deadline),
                              format_duration(status.options.lease_duration))},
      {"Grace period:", describe_grace_period(status, totals)}};
  if (status.options.is_native)
    std::ranges::move(describe_hosts(status, totals), std::back_inserter(rows));
  return format_table(rows);
}

std::string format_growth_advice(const PoolStatus& status, const IndexUsage& index) {
  std::string text;
  const auto advise = [&](std::uint64_t used, std::uint64_t capacity, std::string_view subject,
                          std::string_view flag) {
    if (used <= capacity / 5 * 4) return;
    text += fmt::format("{} is {} full; grow it with 'rackpool resize {}'\n", subject,
                        format_percentage(used, capacity), flag);
  };
  advise(daemon::PoolTotals(status).value_bytes, status.capacity_bytes, "The pool", "--pool-size");
  advise(index.value_count + index.page_count, status.options.index_capacity, "The index",
         "--index-capacity");
  return text;
}

std::string format_node_table(const daemon::RackLayout& rack, std::span<const NodeStatus> nodes) {
  std::vector<TableRow> rows{
      {"NODE", "STATE", "PID", "INCARNATION", "LAG", "VALUES", "PAGES", "RECLAIM", "HIT RATIO"}};
  for (const NodeStatus& node : nodes) rows.push_back(make_node_row(rack, node));
  return format_table(rows);
}

std::string format_device_table(const daemon::RackLayout& rack,
                                const device::DeviceSetStatus& devices) {
  std::vector<TableRow> rows{{"DEVICE", "STATE", "PID", "ADDRESS", "REPLICAS", "ETCD"}};
  std::string problems;
  for (std::uint32_t id = 0; id < devices.devices.size(); ++id) {
    const device::DeviceStatus& device = devices.devices[id];
    const std::optional<pid_t> pid = rack::find_process_id(rack.get_device(id));
    TableRow& row = rows.emplace_back(TableRow{
        fmt::to_string(id),
        fmt::format("{}{}", device.get_state_name(), device.is_drained ? " (drained)" : ""),
        pid ? fmt::to_string(*pid) : "-", device.address});
    if (!device.has_responded) continue;
    if (!device.disk_problem.empty())
      problems += fmt::format("The disk of device {}: {}\n", id, device.disk_problem);
    const char* const etcd_role = device.has_etcd_member ? "member" : "client";
    row.insert(row.end(), {fmt::to_string(device.replica_count),
                           device.reaches_etcd ? etcd_role : "unreachable"});
  }
  return fmt::format("{}\n{}{}", describe_copies(devices), problems, format_table(rows));
}

std::string format_status_json(const daemon::RackLayout& rack, const PoolStatus* status,
                               const std::optional<device::DeviceSetStatus>& devices) {
  Json document{{"pool", status != nullptr ? make_pool_json(rack, *status) : Json::object()},
                {"devices", make_devices_json(rack, devices)},
                {"nodes", Json::array()}};
  document["pool"]["is_redundant"] = devices && devices->is_redundant;
  document["pool"]["has_two_copies"] = devices && devices->has_two_copies;
  document["pool"]["lost_shards"] = devices ? Json(devices->lost_shards) : Json::array();
  if (status != nullptr) {
    for (const NodeStatus& node : status->nodes)
      document["nodes"].push_back(make_node_json(rack, node));
  }
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace rackpool::cli
