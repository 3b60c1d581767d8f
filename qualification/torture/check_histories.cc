// Checks the stored histories of the machines of one run.

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "qualification/torture/checks/history_checker.h"
#include "qualification/torture/torture.h"
#include "services/support/files.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

struct MachineHistory {
  std::filesystem::path directory;
  Record header;
  std::vector<Record> samples;
};

Result<MachineHistory> read_machine_history(const std::filesystem::path& directory) {
  RACKPOOL_ASSIGN(records, read_history_file(get_control_history_path(directory)));
  if (records.empty() || records[0].kind != RecordKind::header ||
      records[0].subject > kMaxNodeCount) {
    return make_error(ErrorCode::corrupt, concatenate("the history ", directory, " has no header"));
  }
  MachineHistory machine{directory, records[0]};
  std::ranges::copy_if(records, std::back_inserter(machine.samples),
                       [](const Record& record) { return record.kind == RecordKind::pool_sample; });
  return machine;
}

Result<const MachineHistory*> find_reference(const std::vector<MachineHistory>& machines) {
  const auto is_reference = [](const MachineHistory& machine) {
    return machine.header.variant != 0;
  };
  if (const auto count = std::ranges::count_if(machines, is_reference); count != 1) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("exactly one history must be recorded with --reference, not {}", count));
  }
  const MachineHistory& reference = *std::ranges::find_if(machines, is_reference);
  for (const MachineHistory& machine : machines) {
    if (machine.header.version == reference.header.version) continue;
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the history ", machine.directory, " is of another pool than ",
                                  reference.directory));
  }
  return &reference;
}

// Adds the faults of one line, which is neither blank nor a comment. Returns whether it is valid.
bool add_external_fault(const std::string& line, const Record& header, HistoryChecker& checker) {
  std::istringstream stream(line);
  double start_s = 0;
  double end_s = 0;
  std::uint32_t first_node = 0;
  std::uint32_t last_node = 0;
  if (!(stream >> start_s >> end_s >> first_node >> last_node)) return false;
  std::string kind;
  std::string rest;
  stream >> kind >> rest;
  constexpr double kMaxUnixSeconds = 9e9;
  if (start_s < 0 || end_s < start_s || end_s > kMaxUnixSeconds || last_node < first_node ||
      last_node >= header.subject || (!kind.empty() && kind != "outage") || !rest.empty()) {
    return false;
  }
  const auto to_timestamp = [&](double seconds) {
    return header.start + static_cast<Timestamp>(seconds * 1e9) -
           static_cast<Timestamp>(header.expected);
  };
  Fault fault{.kind = kind.empty() ? FaultKind::external : FaultKind::external_outage};
  fault.injection_start = fault.injection_end = to_timestamp(start_s);
  fault.heal_start = fault.heal_end = to_timestamp(end_s);
  for (std::uint32_t node = first_node; node <= last_node; ++node) {
    fault.node = node;
    checker.add_external_fault(fault);
  }
  if (last_node - first_node + 1 == header.subject) {
    fault.kind = FaultKind::whole_rack;
    checker.add_external_fault(fault);
  }
  return true;
}

Status add_external_faults(const std::filesystem::path& path, const Record& header,
                           HistoryChecker& checker) {
  RACKPOOL_ASSIGN(text, daemon::read_file(path));
  boost::replace_all(text, "\r\n", "\n");
  std::ranges::replace(text, '\r', '\n');
  std::istringstream file(text);
  std::string line;
  for (int line_number = 1; std::getline(file, line); ++line_number) {
    if (line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    line.erase(std::min(line.find('#'), line.size()));
    std::ranges::transform(line, line.begin(), [](unsigned char c) { return std::tolower(c); });
    if (line.find_first_not_of(" \t") == std::string::npos) continue;
    if (add_external_fault(line, header, checker)) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{}:{}: expected START END FIRST_NODE LAST_NODE [outage], with "
                                  "START <= END in Unix seconds and nodes below {}",
                                  path.string(), line_number, header.subject));
  }
  return {};
}

}  // namespace

Result<Report> check_histories(const std::vector<std::filesystem::path>& directories,
                               const std::filesystem::path& external_faults_path) {
  raise_descriptor_limit();
  std::vector<MachineHistory> machines;
  for (const std::filesystem::path& directory : directories) {
    RACKPOOL_ASSIGN(machine, read_machine_history(directory));
    machines.push_back(std::move(machine));
  }
  RACKPOOL_ASSIGN(reference, find_reference(machines));
  HistoryMerger merger(HistoryMerger::Source::complete);
  for (const MachineHistory& machine : machines) {
    const Result<ClockAlignment> alignment =
        &machine == reference ? ClockAlignment()
                              : ClockAlignment::compute(machine.samples, reference->samples);
    if (!alignment) {
      return make_error(alignment.error().code,
                        concatenate("cannot align the clock of the history ", machine.directory,
                                    ": ", alignment.error().message));
    }
    RACKPOOL_TRY(merger.add_directory(machine.directory, *alignment));
  }

  HistoryChecker checker;
  if (!external_faults_path.empty()) {
    RACKPOOL_TRY(add_external_faults(external_faults_path, reference->header, checker));
  }
  const Timestamp end = reference->samples.empty() ? 0 : reference->samples.back().end;
  for (Timestamp limit = reference->header.start; !merger.is_exhausted();) {
    limit = limit < end ? limit + Duration(500ms).count() : kMaxTimestamp;
    RACKPOOL_ASSIGN(slice, merger.read_slice(limit));
    checker.add_slice(slice);
  }
  Report report = checker.finish();
  FaultKindSet injected_kinds;
  for (std::size_t kind = 0; kind < kInjectedFaultKindCount; ++kind) {
    injected_kinds[kind] = report.fault_counts[kind] != 0;
  }
  report.require_faults(injected_kinds, report.external_fault_count != 0);
  // Only a run on one machine has the phase in which all nodes read one source.
  report.get_result(Check::single_load).is_required = false;
  return report;
}

}  // namespace rackpool::torture
