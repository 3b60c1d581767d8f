#include "qualification/replay/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>

#include "core/base/errors.h"

namespace rackpool::replay {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxLineBytes = std::size_t{64} << 20;
constexpr std::uint64_t kMaxNodes = 2000;
constexpr std::uint64_t kMaxLayerBytes = std::uint64_t{1} << 44;
constexpr std::uint64_t kMaxKeyCount = std::uint64_t{1} << 32;
constexpr double kMaxMilliseconds = 7 * 24 * 3600e3;
constexpr double kMaxRate = 1e11;
constexpr std::array<std::string_view, 7> kFaultNames{"kill", "restart", "pause", "resume",
                                                      "cut",  "heal",    "delay"};

// Caught by parse_workload, which adds the line number.
template <typename... Parts>
[[noreturn]] void reject_line(const Parts&... parts) {
  throw std::invalid_argument(concatenate(parts...));
}

// Containers are named by type, because printing them would recurse without a bound.
std::string describe_value(const json& value) {
  if (value.is_structured()) return concatenate("an ", value.type_name(), " of ", value.size());
  return value.dump(-1, ' ', true).substr(0, 80);
}

double parse_number(const json& value, std::string_view name, double maximum) {
  if (value.is_number() && value >= 0 && value <= maximum) return value.get<double>();
  reject_line(name, " must be a number from 0 to ", static_cast<std::uint64_t>(maximum), ", not ",
              describe_value(value));
}

// Accepts integral floating-point notation, such as 8e9.
std::uint64_t parse_integer(const json& value, std::string_view name, std::uint64_t minimum,
                            std::uint64_t maximum) {
  const bool is_integral =
      value.is_number_unsigned() || (value.is_number() && value >= 0 && value < 0x1p63 &&
                                     std::trunc(value.get<double>()) == value.get<double>());
  if (is_integral) {
    const auto integer = value.get<std::uint64_t>();
    if (integer >= minimum && integer <= maximum) return integer;
  }
  reject_line(name, " must be an integer from ", minimum, " to ", maximum, ", not ",
              describe_value(value));
}

const std::string& parse_name(const json& value, std::string_view name) {
  if (value.is_string()) {
    const auto& text = value.get_ref<const std::string&>();
    if (!text.empty() && text.size() <= kMaxTenantBytes) return text;
  }
  reject_line(name, " must be a string of 1 to ", kMaxTenantBytes, " bytes, not ",
              describe_value(value));
}

// Each level costs the parser memory. Its own depth callback takes quadratic time on some inputs.
void check_nesting(std::string_view line) {
  int depth = 0;
  bool is_in_string = false;
  for (std::size_t index = 0; index < line.size(); ++index) {
    const char character = line[index];
    if (character == '\\') ++index;
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    depth += (character == '[' || character == '{') - (character == ']' || character == '}');
    if (depth > 16) reject_line("values are nested more than 16 levels deep");
  }
}

// One line's object. Reading a field removes it, so that the unknown fields remain.
class Record {
 public:
  explicit Record(json object) : object_(std::move(object)) {
    if (!object_.is_object()) reject_line("expected an object, not ", describe_value(object_));
  }

  json take_field(const char* name) {
    const auto field = object_.find(name);
    if (field == object_.end()) reject_line("the field ", name, " is missing");
    json value = std::move(*field);
    object_.erase(field);
    return value;
  }
  json take_array(const char* name) {
    json value = take_field(name);
    if (!value.is_array()) reject_line(name, " must be an array, not ", describe_value(value));
    return value;
  }
  std::string take_name(const char* name) { return parse_name(take_field(name), name); }
  // Keywords are not case-sensitive.
  std::string take_keyword(const char* name) {
    std::string keyword = take_name(name);
    for (char& letter : keyword) letter = std::tolower(static_cast<unsigned char>(letter));
    return keyword;
  }
  std::uint64_t take_integer(const char* name, std::uint64_t minimum, std::uint64_t maximum) {
    return parse_integer(take_field(name), name, minimum, maximum);
  }
  double take_optional_number(const char* name, double maximum) {
    return object_.contains(name) ? parse_number(take_field(name), name, maximum) : 0;
  }
  Duration take_milliseconds(const char* name) {
    return Duration(std::llround(parse_number(take_field(name), name, kMaxMilliseconds) * 1e6));
  }
  std::uint64_t take_seed() {
    if (!object_.contains("seed")) return 0;
    const json seed = take_field("seed");
    return seed.is_number_integer() ? seed.get<std::uint64_t>()
                                    : parse_integer(seed, "seed", 0, UINT64_MAX);
  }
  std::pair<std::uint32_t, std::uint32_t> take_range(const char* name, std::uint32_t maximum) {
    const json range = take_array(name);
    if (range.size() != 2) reject_line(name, " must be [first, last], not ", describe_value(range));
    const std::uint64_t first = parse_integer(range[0], concatenate(name, "[0]"), 0, maximum);
    return {first, parse_integer(range[1], concatenate(name, "[1]"), first, maximum)};
  }

  [[nodiscard]] const json& get_remaining_fields() const { return object_; }

 private:
  json object_;
};

class WorkloadParser {
 public:
  void parse_line(std::string_view line, std::size_t line_number) {
    check_nesting(line);
    Record record(json::parse(line));
    const std::string type = record.take_keyword("type");
    if ((type == "rack") != (workload_.node_count == 0)) {
      reject_line("the first record, and no other, must have the type rack");
    }
    if (type == "rack") {
      parse_rack(record);
    } else if (type == "layer") {
      parse_layer(record);
    } else if (type == "image") {
      parse_image(record);
    } else if (type == "start") {
      parse_start(record);
    } else if (type == "index_load") {
      parse_index_load(record);
    } else if (type == "fault") {
      parse_fault(record);
    } else {
      reject_line("type must be rack, layer, image, start, index_load or fault, not ", json(type));
    }
    for (const auto& field : record.get_remaining_fields().items()) {
      if (unknown_fields_.size() < 20 && unknown_fields_.insert(field.key()).second) {
        workload_.warnings.push_back(concatenate(
            "line ", line_number, ": ignored the unknown field ", describe_value(field.key())));
      }
    }
  }

  Result<Workload> finish_workload() {
    if (workload_.node_count == 0) {
      return make_error(ErrorCode::invalid_argument, "the workload has no record of type rack");
    }
    workload_.duration = std::max(workload_.duration, last_event_time_);
    for (IndexLoad& load : workload_.index_loads) {
      load.end_time = std::min(load.end_time, workload_.duration);
    }
    return std::move(workload_);
  }

 private:
  void parse_rack(Record& record) {
    workload_.node_count = record.take_integer("nodes", 1, kMaxNodes);
    workload_.pool_bytes = record.take_integer("pool_bytes", 1, kMaxLayerBytes);
    workload_.duration = record.take_milliseconds("duration_ms");
  }

  void parse_layer(Record& record) {
    Layer layer{record.take_name("id"), record.take_integer("bytes", 0, kMaxLayerBytes),
                record.take_seed()};
    if (!layer_indexes_.emplace(layer.id, workload_.layers.size()).second) {
      reject_line("layer ", json(layer.id), " is already defined");
    }
    workload_.layers.push_back(std::move(layer));
  }

  void parse_image(Record& record) {
    const auto [image, is_new] = image_layers_.try_emplace(record.take_name("id"));
    if (!is_new) reject_line("image ", json(image->first), " is already defined");
    record.take_name("tenant");
    for (const json& id : record.take_array("layers")) image->second.insert(find_layer(id));
  }

  void parse_start(Record& record) {
    Start start{take_event_time(record), take_node(record)};
    const std::string image_id = record.take_name("image");
    const auto image = image_layers_.find(image_id);
    if (image == image_layers_.end()) reject_line("image ", json(image_id), " is not defined");
    const json reads = record.take_array("reads");
    start.reads.reserve(reads.size());
    for (const json& read : reads) {
      try {
        start.reads.push_back(parse_read(read, image->second));
      } catch (const std::invalid_argument& error) {
        reject_line("reads[", start.reads.size(), "]: ", error.what());
      }
    }
    workload_.starts.push_back(std::move(start));
  }

  [[nodiscard]] LayerRead parse_read(const json& read,
                                     const std::set<std::uint32_t>& image_layers) const {
    if (!read.is_array() || read.size() != 3) {
      reject_line("expected [layer, offset, length], not ", describe_value(read));
    }
    const std::uint32_t layer_index = find_layer(read[0]);
    if (!image_layers.contains(layer_index)) {
      reject_line("the image does not list layer ", describe_value(read[0]));
    }
    const std::uint64_t layer_bytes = workload_.layers[layer_index].bytes;
    const std::uint64_t offset = parse_integer(read[1], "offset", 0, layer_bytes);
    return {layer_index, offset, parse_integer(read[2], "length", 0, layer_bytes - offset)};
  }

  void parse_index_load(Record& record) {
    IndexLoad load{.time = take_event_time(record)};
    load.end_time = load.time + record.take_milliseconds("duration_ms");
    std::tie(load.first_node, load.last_node) =
        record.take_range("nodes", workload_.node_count - 1);
    load.key_count = record.take_integer("key_count", 1, kMaxKeyCount);
    load.zipf = record.take_optional_number("zipf", 100);
    std::tie(load.min_value_bytes, load.max_value_bytes) =
        record.take_range("value_bytes", kMaxValueBytes);
    load.lookups_per_s = record.take_optional_number("lookups_per_s", kMaxRate);
    load.updates_per_s = record.take_optional_number("updates_per_s", kMaxRate);
    load.erases_per_s = record.take_optional_number("erases_per_s", kMaxRate);
    load.seed = record.take_seed();

    const auto [entry, is_new] =
        tenant_indexes_.try_emplace(record.take_name("tenant"), workload_.tenants.size());
    if (is_new) workload_.tenants.push_back({entry->first});
    load.tenant_index = entry->second;
    Tenant& tenant = workload_.tenants[load.tenant_index];
    tenant.key_count = std::max(tenant.key_count, load.key_count);
    tenant.max_value_bytes = std::max(tenant.max_value_bytes, load.max_value_bytes);
    if (load.time == Duration::zero()) tenant.initial_key_count = tenant.key_count;
    workload_.index_loads.push_back(load);
  }

  void parse_device_fault(Record& record) {
    constexpr std::uint64_t kMaxDeviceId = 63;
    DeviceFault fault{take_event_time(record),
                      static_cast<std::uint32_t>(record.take_integer("device", 0, kMaxDeviceId)),
                      record.take_keyword("kind")};
    if (fault.kind != "erase" &&
        (fault.kind == "delay" || std::ranges::count(kFaultNames, fault.kind) == 0)) {
      reject_line("a device's kind must be kill, restart, pause, resume, cut, heal or erase, not ",
                  json(fault.kind));
    }
    workload_.device_faults.push_back(std::move(fault));
  }

  void parse_fault(Record& record) {
    if (record.get_remaining_fields().contains("device") &&
        !record.get_remaining_fields().contains("node")) {
      return parse_device_fault(record);
    }
    Fault fault{take_event_time(record), take_node(record)};
    const std::string kind = record.take_keyword("kind");
    const auto* const name = std::ranges::find(kFaultNames, kind);
    if (name == kFaultNames.end()) {
      reject_line("kind must be kill, restart, pause, resume, cut, heal or delay, not ",
                  json(kind));
    }
    fault.kind = static_cast<FaultKind>(name - kFaultNames.begin());
    if (fault.kind == FaultKind::delay && !record.get_remaining_fields().contains("delay_us")) {
      reject_line("the field delay_us is missing");
    }
    fault.delay = Duration(std::llround(record.take_optional_number("delay_us", 3600e6) * 1e3));
    fault.preceding_start_count = workload_.starts.size();
    workload_.faults.push_back(fault);
  }

  Duration take_event_time(Record& record) {
    const Duration time = record.take_milliseconds("at_ms");
    if (time < last_event_time_) {
      reject_line("events must be in time order, but at_ms ", time.count() / 1e6, " follows ",
                  last_event_time_.count() / 1e6);
    }
    return last_event_time_ = time;
  }

  std::uint32_t take_node(Record& record) const {
    return record.take_integer("node", 0, workload_.node_count - 1);
  }

  [[nodiscard]] std::uint32_t find_layer(const json& id) const {
    const auto layer = layer_indexes_.find(parse_name(id, "a layer id"));
    if (layer == layer_indexes_.end()) reject_line("layer ", id, " is not defined");
    return layer->second;
  }

  Workload workload_;
  Duration last_event_time_{};
  std::map<std::string, std::uint32_t> layer_indexes_;
  std::map<std::string, std::uint32_t> tenant_indexes_;
  std::map<std::string, std::set<std::uint32_t>> image_layers_;
  std::set<std::string> unknown_fields_;
};

}  // namespace

Result<Workload> parse_workload(std::istream& input) {
  WorkloadParser parser;
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxLineBytes + 1);
  for (std::size_t line_number = 1; !input.eof(); ++line_number) {
    input.getline(buffer.get(), kMaxLineBytes + 1);
    if (input.bad()) return make_system_error(concatenate("cannot read line ", line_number));
    try {
      if (input.fail() && !input.eof()) reject_line("longer than ", kMaxLineBytes, " bytes");
      std::string_view line(buffer.get(), input.gcount() - (input.eof() ? 0 : 1));
      if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
      if (line.find_first_not_of(" \t\r") != std::string_view::npos) {
        parser.parse_line(line, line_number);
      }
    } catch (const json::parse_error& error) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("line ", line_number, ": invalid JSON at byte ", error.byte,
                                    "; expected one UTF-8 JSON object on each line"));
    } catch (const std::exception& error) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("line ", line_number, ": ", error.what()));
    }
  }
  return parser.finish_workload();
}

std::vector<Extent> get_read_extents(const Workload& workload,
                                     std::span<const Start* const> starts) {
  constexpr std::uint64_t kMask = (1 << 20) - 1;
  const auto append_extent = [](std::vector<Extent>& extents, const Extent& extent) {
    if (!extents.empty() && extents.back().layer_index == extent.layer_index &&
        extents.back().begin <= extent.begin && extent.begin <= extents.back().end) {
      extents.back().end = std::max(extents.back().end, extent.end);
    } else {
      extents.push_back(extent);
    }
  };
  std::vector<Extent> extents;
  for (const Start* start : starts) {
    for (const LayerRead& read : start->reads) {
      if (read.length == 0) continue;
      const std::uint64_t end = (read.offset + read.length + kMask) & ~kMask;
      append_extent(extents, {read.layer_index, read.offset & ~kMask,
                              std::min(end, workload.layers[read.layer_index].bytes)});
    }
  }
  std::ranges::sort(extents, {}, [](const Extent& extent) {
    return std::pair(extent.layer_index, extent.begin);
  });
  std::vector<Extent> disjoint_extents;
  for (const Extent& extent : extents) append_extent(disjoint_extents, extent);
  return disjoint_extents;
}

}  // namespace rackpool::replay
