#include "simulator/campaign.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <map>

#include "simulator/engine/spin_timer.h"

namespace rackpool::simulation {
namespace {

// Processor time, so that a loaded machine does not matter.
constexpr time_t kSpinTimeoutSeconds = 120;

struct Batch {
  std::uint64_t begin;
  std::uint64_t end;
};

// Written by a child, read by the parent after the child has exited. A child stops at its first
// violation. Case names are literals, so their addresses are valid in both processes.
struct BatchReport {
  // The case that failed, or the end of the batch.
  std::uint64_t case_index = 0;
  std::array<char, 64> checker{};
  std::array<char, 8192> message{};
  std::size_t count_size = 0;
  std::array<std::pair<std::string_view, std::uint64_t>, 512> counts{};
};

struct Child {
  Batch batch;
  std::shared_ptr<BatchReport> report;
};

std::shared_ptr<BatchReport> map_shared_report() {
  void* memory =
      mmap(nullptr, sizeof(BatchReport), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RACKPOOL_ASSERT(memory != MAP_FAILED);
  return {new (memory) BatchReport, [](BatchReport* report) { munmap(report, sizeof *report); }};
}

[[noreturn]] void run_batch(const Batch& batch, const CaseFunction& run_case, BatchReport& report) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit no_core_file{};
  setrlimit(RLIMIT_CORE, &no_core_file);
  for (auto& [name, count] : get_case_counts()) count = 0;
  for (report.case_index = batch.begin; report.case_index < batch.end; ++report.case_index) {
    start_spin_timer(kSpinTimeoutSeconds);
    if (const std::optional<Violation> violation = run_case(report.case_index)) {
      violation->checker.copy(report.checker.data(), report.checker.size() - 1);
      violation->message.copy(report.message.data(), report.message.size() - 1);
      break;
    }
  }
  for (const auto& entry : get_case_counts()) report.counts.at(report.count_size++) = entry;
  _exit(0);
}

Violation describe_exit(int status) {
  if (!WIFSIGNALED(status)) {
    return {"crash", concatenate("the process exited with code ", WEXITSTATUS(status))};
  }
  if (WTERMSIG(status) == SIGVTALRM) return {"liveness", "a thread spun without taking a step"};
  return {"crash", concatenate("the process received ", strsignal(WTERMSIG(status)))};
}

// Adds what `child` found to `result`, and returns the part of its batch that it did not run.
Batch collect_report(const Child& child, int status, CampaignResult& result) {
  const BatchReport& report = *child.report;
  for (const auto& [name, count] : std::span(report.counts).first(report.count_size)) {
    result.case_counts[name] += count;
  }
  std::uint64_t next_index = report.case_index;
  if (status != 0) {
    result.failures.push_back({next_index++, describe_exit(status)});
  } else if (next_index != child.batch.end) {
    result.failures.push_back({next_index++, {report.checker.data(), report.message.data()}});
  }
  result.finished_count += next_index - child.batch.begin;
  return {next_index, child.batch.end};
}

Duration to_duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

CampaignResult run_campaign(const CampaignOptions& options, const CaseFunction& run_case) {
  CampaignResult result;
  std::map<pid_t, Child> children;
  std::deque<Batch> pending{{0, options.case_count}};
  for (;;) {
    std::erase_if(pending, [](const Batch& batch) { return batch.begin >= batch.end; });
    if (!pending.empty() && children.size() < options.job_count &&
        result.failures.size() < options.max_failure_count) {
      Batch& range = pending.front();
      const Child child{{range.begin, std::min(range.begin + options.batch_size, range.end)},
                        map_shared_report()};
      range.begin = child.batch.end;
      child.report->case_index = child.batch.begin;
      const pid_t pid = fork();
      RACKPOOL_ASSERT(pid >= 0);
      if (pid == 0) run_batch(child.batch, run_case, *child.report);
      children.emplace(pid, child);
      continue;
    }
    if (children.empty()) break;
    int status = 0;
    rusage usage{};
    const auto child = children.extract(wait4(-1, &status, 0, &usage));
    RACKPOOL_ASSERT(!child.empty());
    result.processor_time += to_duration(usage.ru_utime) + to_duration(usage.ru_stime);
    pending.push_front(collect_report(child.mapped(), status, result));
    std::erase_if(result.failures, [&](const FailedCase& failure) {
      return !options.is_failure(failure.violation);
    });
  }
  std::ranges::sort(result.failures, {}, &FailedCase::case_index);
  return result;
}

}  // namespace rackpool::simulation
