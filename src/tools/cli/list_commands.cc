// rackpool list and tenants.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>

#include "tools/cli/image_nodes.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/reserved_records.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

// Appends the member `name`. JSON cannot hold bytes that are not UTF-8: for such a `text`, `name`
// is null and `name`_hex has the bytes.
void append_json_text(std::string_view name, std::string_view text, std::string& output) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte != '"' && byte != '\\'; };
  if (std::ranges::all_of(text, is_plain)) {
    fmt::format_to(std::back_inserter(output), R"("{}": "{}")", name, text);
    return;
  }
  using nlohmann::json;
  const std::string quoted = json(text).dump(-1, ' ', false, json::error_handler_t::ignore);
  const bool is_utf8 = quoted == json(text).dump(-1, ' ', false, json::error_handler_t::replace);
  output += is_utf8 ? fmt::format(R"("{}": {})", name, quoted)
                    : fmt::format(R"("{0}": null, "{0}_hex": "{1:02x}")", name,
                                  fmt::join(to_bytes(text), ""));
}

class ListCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("--prefix", prefix_, "Only keys that start with this")->type_name("TEXT");
    parser.add_flag("--json", prints_json_, "Print JSON, with each value's size");
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer("The keys are in no particular order.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(node, settings_.join_rack(options));
    if (prints_json_) std::cout << '[';
    RACKPOOL_TRY(run_parallel_sessions(
        node, [&](SessionThread& thread) { return list_part(thread, options.tenant); }));
    if (prints_json_) std::cout << "\n]\n";
    return 0;
  }

 private:
  static constexpr std::size_t kBufferBytes = 64 << 10;

  Status list_part(SessionThread& thread, std::string_view tenant) {
    std::string buffer;
    Status status =
        thread.scan_part({.tenant = tenant, .prefix = prefix_}, [&](const ScanEntry& entry) {
          append_entry(entry, buffer);
          return buffer.size() < kBufferBytes ? Status() : flush_buffer(buffer);
        });
    RACKPOOL_TRY(flush_buffer(buffer));
    return status;
  }

  void append_entry(const ScanEntry& entry, std::string& buffer) const {
    if (prints_json_) {
      append_json_text("key", entry.key.name, buffer.append(",\n  {"));
      fmt::format_to(std::back_inserter(buffer), R"(, "size_bytes": {}}})", entry.info.size);
    } else {
      buffer.append(escape_text(entry.key.name)).push_back('\n');
    }
  }

  Status flush_buffer(std::string& buffer) {
    if (buffer.empty()) return {};
    const std::scoped_lock lock(output_mutex_);
    const bool skips_comma = prints_json_ && !std::exchange(has_output_, true);
    std::cout << std::string_view(buffer).substr(skips_comma ? 1 : 0);
    buffer.clear();
    return std::cout ? Status() : make_system_error("cannot write to standard output");
  }

  SettingsOptions settings_;
  std::string prefix_;
  bool prints_json_ = false;
  std::mutex output_mutex_;
  bool has_output_ = false;
};

struct TenantUsage {
  std::uint64_t key_count = 0;
  std::uint64_t value_bytes = 0;
  std::uint64_t image_bytes = 0;
};

using UsageByTenant = std::map<std::string, TenantUsage, std::less<>>;

Result<UsageByTenant> count_values(Node& node) {
  UsageByTenant totals;
  std::mutex totals_mutex;
  const auto count_part = [&](SessionThread& thread) -> Status {
    UsageByTenant part;
    RACKPOOL_TRY(thread.scan_part({}, [&](const ScanEntry& entry) {
      auto usage = part.find(entry.key.tenant);
      if (usage == part.end()) usage = part.emplace(entry.key.tenant, TenantUsage()).first;
      ++usage->second.key_count;
      usage->second.value_bytes += entry.info.size;
      return Status();
    }));
    const std::scoped_lock lock(totals_mutex);
    for (const auto& [tenant, usage] : part) {
      totals[tenant].key_count += usage.key_count;
      totals[tenant].value_bytes += usage.value_bytes;
    }
    return {};
  };
  RACKPOOL_TRY(run_parallel_sessions(node, count_part));
  std::erase_if(totals,
                [](const auto& pair) { return ReservedImport::is_reserved_tenant(pair.first); });
  return totals;
}

class TenantsCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--json", prints_json_, "Print JSON");
    parser.footer("The largest tenant comes first.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(node, SettingsOptions().join_rack(options));
    RACKPOOL_ASSIGN(usage_by_tenant, count_values(node));
    RACKPOOL_ASSIGN(image_tenants,
                    query_rack_images(options, {{"operation", "list_image_tenants"}}));
    for (const daemon::Message& entry : image_tenants.entries) {
      usage_by_tenant[entry.at("tenant")].image_bytes = entry.at("resident_bytes");
    }
    Tenants tenants(usage_by_tenant.begin(), usage_by_tenant.end());
    std::ranges::stable_sort(tenants, std::greater(), [](const auto& tenant) {
      return tenant.second.value_bytes + tenant.second.image_bytes;
    });
    std::cout << (prints_json_ ? format_json(tenants) : format_text(tenants));
    return check_complete(image_tenants).map([] { return 0; });
  }

 private:
  using Tenants = std::vector<std::pair<std::string, TenantUsage>>;

  static std::string format_json(const Tenants& tenants) {
    std::string text = "[";
    for (const auto& [tenant, usage] : tenants) {
      append_json_text("tenant", tenant, text.append(text == "[" ? "\n  {" : ",\n  {"));
      text += fmt::format(R"(, "key_count": {}, "value_bytes": {}, "image_bytes": {}}})",
                          usage.key_count, usage.value_bytes, usage.image_bytes);
    }
    return text + "\n]\n";
  }

  static std::string format_text(const Tenants& tenants) {
    std::vector<TableRow> rows = {{"TENANT", "KEYS", "VALUES", "IMAGES"}};
    for (const auto& [tenant, usage] : tenants) {
      rows.push_back({escape_text(tenant), std::to_string(usage.key_count),
                      format_size(usage.value_bytes), format_size(usage.image_bytes)});
    }
    return format_table(rows);
  }

  bool prints_json_ = false;
};

const CommandRegistration<ListCommand> list_registration("list", CommandGroup::data,
                                                         "List a tenant's keys");
const CommandRegistration<TenantsCommand> tenants_registration(
    "tenants", CommandGroup::rack, "Show each tenant's keys, value bytes and image bytes");

}  // namespace
}  // namespace rackpool::cli
