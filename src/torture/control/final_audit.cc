#include "torture/control/final_audit.h"

#include <fmt/format.h>

#include <thread>

#include "base/errors.h"
#include "rackpool/page_cache.h"
#include "torture/checks/history_checker.h"
#include "torture/load/bulk_load.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

class PoolAudit {
 public:
  PoolAudit(const Workload& workload, const HistoryWriter& history, Node& node,
            Inspector& inspector)
      : workload_(workload), history_(history), session_(node, history, 0), inspector_(inspector) {}

  Status run() {
    if (!session_.reopen(kMaxCallDuration)) {
      return make_error(ErrorCode::unavailable, "the auditing node cannot open a session");
    }
    RACKPOOL_TRY(visit_keys([&](std::uint32_t key) { return read_key(key); }));
    RACKPOOL_TRY(wait_for_pool([](const PoolStatus& status) {
      return std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
        return node.state != NodeState::live || node.page_bytes == 0;
      });
    }));
    RACKPOOL_TRY(check_consistency(present_keys_.size()));

    for (const std::uint32_t key : present_keys_) RACKPOOL_TRY(erase_key(key));
    const auto is_empty = [](const PoolStatus& status) {
      return status.free_bytes == status.capacity_bytes && status.pending_reclaim_bytes == 0;
    };
    RACKPOOL_ASSIGN(status, wait_for_pool(is_empty));
    record_audit(
        history_, Check::leak, 1,
        is_empty(status)
            ? ""
            : fmt::format("{} of {} bytes are free and {} wait for reclamation", status.free_bytes,
                          status.capacity_bytes, status.pending_reclaim_bytes));
    return check_consistency(0);
  }

 private:
  Status visit_keys(const std::function<Status(std::uint32_t)>& visit) {
    for (std::uint32_t key = 0; key < workload_.load.key_count; ++key) RACKPOOL_TRY(visit(key));
    if (!workload_.load.has_bulk_load()) return {};
    for (std::uint32_t rank = 0; rank < workload_.load.bulk_key_count; ++rank) {
      RACKPOOL_TRY(visit(kFirstBulkKey + rank));
    }
    return {};
  }

  // A damaged value is erased at once, so that the consistency check must find no problem.
  Status read_key(std::uint32_t key) {
    constexpr std::size_t kMaxBulkOutputBytes = 512;
    const KeyName name(key);
    const MutableBytes output = session_.prepare_output(
        key < kFirstBulkKey ? workload_.max_value_bytes : kMaxBulkOutputBytes);
    Record call = session_.begin_call(RecordKind::read, key);
    session_.complete_read(call, session_.get_session().get(name.get_key(), output), output);
    if (is_recorded_key(key) || !is_answer(call.outcome)) history_.append(call);
    if (call.outcome == Outcome::corrupt) return erase_key(key);
    if (call.outcome != Outcome::not_found) present_keys_.push_back(key);
    return check_unfenced();
  }

  Status erase_key(std::uint32_t key) {
    if (is_recorded_key(key)) {
      session_.erase_value(key);
      return check_unfenced();
    }
    return session_.get_session().erase(KeyName(key).get_key());
  }

  [[nodiscard]] Status check_unfenced() const {
    if (session_.is_usable()) return {};
    return make_error(ErrorCode::fenced, "the auditing node was fenced");
  }

  // Evicts all pages until `is_done`. Returns the last status, also after the timeout.
  Result<PoolStatus> wait_for_pool(const std::function<bool(const PoolStatus&)>& is_done) {
    const Timestamp deadline = get_timestamp() + kMaxCallDuration.count();
    for (;;) {
      RACKPOOL_TRY(page_cache::evict_all_pages(session_.get_session()));
      // A node's byte counts are up to 0.5 s old.
      std::this_thread::sleep_for(600ms);
      session_.record_progress();
      RACKPOOL_ASSIGN(status, inspector_.get_status());
      if ((is_done(status) && status.unrecovered_segment_count == 0) ||
          get_timestamp() > deadline) {
        return status;
      }
    }
  }

  Status check_consistency(std::uint64_t expected_value_count) {
    RACKPOOL_ASSIGN(report, inspector_.check());
    const bool is_consistent = report.problem_count == 0 && report.tentative_count == 0 &&
                               report.page_count == 0 && report.value_count == expected_value_count;
    record_audit(
        history_, Check::pool_consistency, report.value_count + 1,
        is_consistent
            ? ""
            : fmt::format("{} values for {} present keys, {} pages, {} tentative slots, {} "
                          "problems\n  {}",
                          report.value_count, expected_value_count, report.page_count,
                          report.tentative_count, report.problem_count,
                          fmt::join(report.problems, "\n  ")));
    return {};
  }

  const Workload& workload_;
  const HistoryWriter& history_;
  RecordingSession session_;
  Inspector& inspector_;
  std::vector<std::uint32_t> present_keys_;
};

}  // namespace

void record_audit(const HistoryWriter& history, Check check, std::uint64_t case_count,
                  std::string_view failure) {
  if (!failure.empty()) {
    fmt::print(stderr, "Audit at {} failed: {}\n", format_timestamp(get_timestamp()), failure);
  }
  history.append_event({.value = case_count,
                        .kind = RecordKind::audit,
                        .outcome = failure.empty() ? Outcome::ok : Outcome::undocumented_error,
                        .variant = static_cast<std::uint8_t>(check)});
}

Status audit_pool(const Workload& workload, const HistoryWriter& history) {
  RACKPOOL_ASSIGN(inspector, Inspector::open(workload.location));
  RACKPOOL_ASSIGN(node, Node::join({.location = workload.location}));
  return PoolAudit(workload, history, node, inspector).run();
}

}  // namespace rackpool::torture
