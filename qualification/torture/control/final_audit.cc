#include "qualification/torture/control/final_audit.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/pool_resize.h"
#include "qualification/torture/checks/history_checker.h"
#include "qualification/torture/load/bulk_load.h"
#include "rackpool/page_cache.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

// Over a network, one thread would take ten minutes for a million keys.
constexpr std::uint8_t kShardCount = 16;

[[nodiscard]] Status open_audit_session(RecordingSession& session) {
  if (session.reopen(kMaxCallDuration)) return {};
  return make_error(ErrorCode::unavailable, "the auditing node cannot open a session");
}

// Reads, and later erases, every key whose index is `shard` modulo kShardCount.
class KeyAudit {
 public:
  KeyAudit(const Workload& workload, const HistoryWriter& history, Node& node, std::uint8_t shard,
           std::stop_token stop)
      : workload_(workload),
        history_(history),
        session_(node, history, shard + 1),
        shard_(shard),
        stop_(std::move(stop)) {}

  [[nodiscard]] Status open_session() { return open_audit_session(session_); }

  [[nodiscard]] Status read_keys(std::vector<std::uint32_t>& present_keys) {
    const auto read_range = [&](std::uint32_t first, std::uint32_t count) -> Status {
      for (std::uint32_t index = shard_; index < count && !stop_.stop_requested();
           index += kShardCount) {
        RACKPOOL_TRY(read_key(first + index, present_keys));
      }
      return {};
    };
    RACKPOOL_TRY(read_range(0, workload_.load.key_count + kGroupCount * kGroupSize));
    return read_range(kFirstBulkKey,
                      workload_.load.has_bulk_load() ? workload_.load.bulk_key_count : 0);
  }

  [[nodiscard]] Status erase_keys(std::span<const std::uint32_t> keys) {
    for (std::size_t index = 0; index < keys.size() && !stop_.stop_requested(); ++index) {
      RACKPOOL_TRY(erase_key(keys[index]));
    }
    return {};
  }

 private:
  // A damaged value is erased at once, or by the repair if its header is damaged. The consistency
  // check must then find no problem.
  Status read_key(std::uint32_t key, std::vector<std::uint32_t>& present_keys) {
    constexpr std::size_t kMaxBulkOutputBytes = 512;
    const KeyName name(key);
    const MutableBytes output = session_.prepare_output(
        key < kFirstBulkKey ? workload_.max_value_bytes : kMaxBulkOutputBytes);
    Record call = session_.begin_call(RecordKind::read, key);
    session_.complete_read(call, session_.get_session().get(name.get_key(), output), output);
    call.kind = get_read_kind(key, call.outcome);
    if (is_recorded_key(key) || !is_answer(call.outcome) || call.outcome == Outcome::corrupt)
      history_.append(call);
    if (call.outcome == Outcome::corrupt) return erase_key(key);
    if (call.outcome != Outcome::not_found) present_keys.push_back(key);
    return check_unfenced();
  }

  Status erase_key(std::uint32_t key) {
    if (is_recorded_key(key)) {
      session_.erase_value(key);
      return check_unfenced();
    }
    const Status status = session_.get_session().erase(KeyName(key).get_key());
    return has_error(status, ErrorCode::corrupt) ? Status{} : status;
  }

  [[nodiscard]] Status check_unfenced() const {
    if (session_.is_usable()) return {};
    return make_error(ErrorCode::fenced, "the auditing node was fenced");
  }

  const Workload& workload_;
  const HistoryWriter& history_;
  RecordingSession session_;
  std::uint8_t shard_;
  std::stop_token stop_;
};

class PoolAudit {
 public:
  PoolAudit(const Workload& workload, const HistoryWriter& history, Node& node,
            Inspector& inspector, std::function<Status()> check_running)
      : workload_(workload),
        history_(history),
        node_(node),
        session_(node, history, 0),
        inspector_(inspector),
        check_running_(std::move(check_running)) {}

  Status run_audit() {
    RACKPOOL_TRY(open_audit_session(session_));
    std::array<std::vector<std::uint32_t>, kShardCount> present_keys;
    RACKPOOL_TRY(run_shards(
        [&](KeyAudit& audit, std::uint8_t shard) { return audit.read_keys(present_keys[shard]); }));
    RACKPOOL_TRY(detail::Access::erase_damaged_slots(session_.get_session()));
    RACKPOOL_TRY(wait_for_pool([](const PoolStatus& status) {
      return std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
        return node.state != NodeState::live || node.page_bytes == 0;
      });
    }));
    std::uint64_t present_count = 0;
    for (const auto& keys : present_keys) present_count += keys.size();
    RACKPOOL_TRY(check_consistency(present_count));

    RACKPOOL_TRY(run_shards([&](KeyAudit& audit, std::uint8_t shard) {
      return audit.erase_keys(present_keys[shard]);
    }));
    const std::uint64_t index_bytes = get_index_segment_bytes(session_.get_session());
    const auto is_empty = [index_bytes](const PoolStatus& status) {
      return status.free_segment_bytes + index_bytes == status.capacity_bytes;
    };
    RACKPOOL_ASSIGN(status, wait_for_pool(is_empty));
    record_audit(history_, Check::leak, 1,
                 is_empty(status)
                     ? ""
                     : fmt::format("{} of {} bytes are free and {} wait for reclamation",
                                   status.free_segment_bytes, status.capacity_bytes,
                                   status.pending_reclaim_bytes));
    return check_consistency(0);
  }

 private:
  Status run_shards(const std::function<Status(KeyAudit&, std::uint8_t)>& run_shard) {
    std::stop_source stop;
    std::vector<std::future<Status>> results;
    results.reserve(kShardCount);
    for (std::uint8_t shard = 0; shard < kShardCount; ++shard) {
      results.push_back(std::async(std::launch::async, [&, shard] {
        KeyAudit audit(workload_, history_, node_, shard, stop.get_token());
        return audit.open_session().and_then([&] { return run_shard(audit, shard); });
      }));
    }
    Status status;
    for (std::future<Status>& result : results) {
      while (status && result.wait_for(100ms) != std::future_status::ready) {
        session_.record_progress();
        status = check_running_();
      }
      if (status) status = result.get();
    }
    stop.request_stop();
    return status;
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
  Node& node_;
  RecordingSession session_;
  Inspector& inspector_;
  std::function<Status()> check_running_;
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

Status audit_pool(const Workload& workload, const HistoryWriter& history,
                  std::function<Status()> check_running) {
  RACKPOOL_ASSIGN(inspector, Inspector::open(workload.location));
  RACKPOOL_ASSIGN(node, Node::join({.location = workload.location}));
  return PoolAudit(workload, history, node, inspector, std::move(check_running)).run_audit();
}

}  // namespace rackpool::torture
