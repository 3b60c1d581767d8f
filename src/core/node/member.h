// One incarnation of a node: its port and every layer on top of it. Sessions and locks share its
// ownership, so that they outlive a fence and keep failing.
#pragma once

#include <memory>

#include "core/index/damage_reporter.h"
#include "core/index/insert_plan.h"
#include "core/index/stamp_table.h"
#include "core/locks/load_monitor.h"
#include "core/locks/lock_queue.h"
#include "core/locks/lock_recovery.h"
#include "core/locks/lock_table.h"
#include "core/membership/fence_log.h"
#include "core/membership/membership.h"
#include "core/membership/node_claims.h"
#include "core/membership/pool_clock.h"
#include "core/membership/signal_board.h"
#include "core/node/allocator.h"
#include "core/node/audit_job.h"
#include "core/node/cleaning_job.h"
#include "core/node/expiry_job.h"
#include "core/node/index_growth.h"
#include "core/node/recovery_job.h"
#include "core/node/sealing_job.h"
#include "core/node/section_byte_budget.h"
#include "core/node/tuning.h"
#include "core/quota/tenant_accounts.h"
#include "core/quota/tenant_recount.h"
#include "rackpool/node.h"

namespace rackpool {

struct MemberSettings {
  JoinOptions options;
  Tuning tuning;
  std::shared_ptr<SharedCounters> counters;
  NodeClaim claim;
};

// The parts of a Member whose initialisation grows with `cache_bytes`. They precede the attach,
// because the lease runs from there, and nothing renews it before `Member::start`.
struct MemberResources {
  MemberResources(const Fabric& fabric, const Layout& layout, Runtime& runtime,
                  const JoinOptions& options);

  Fabric::PortFactory create_port;
  StampTable stamps;
};

struct Member {
  // The calling thread has just attached the port.
  Member(Attachment attachment, MemberResources resources, const Layout& layout, Runtime& runtime,
         const MemberSettings& settings);

  // Connects the jobs and starts their threads. The agent thread calls `on_detached` once, and
  // `on_fence_logged` whenever `report_logged_fences` has something to report.
  void start(std::function<void(const char* reason)> on_detached,
             std::function<void()> on_fence_logged);
  // Reports the new entries of the fence log as events. One thread calls it at a time.
  void report_logged_fences();
  // Closes its segments and revokes this incarnation, so that the others need neither wait for its
  // lease nor recover it, and stops.
  void leave();
  // Detaches and waits for the threads. It must be called before destruction if `start` was.
  void stop();

  [[nodiscard]] NodeId get_id() const { return get_node_id(port.get_incarnation()); }
  [[nodiscard]] tl::unexpected<Error> make_fenced_error() const {
    return rackpool::make_fenced_error(port);
  }
  [[nodiscard]] Status check_attached() {
    if (port.is_attached()) [[likely]] {
      return {};
    }
    return make_fenced_error();
  }
  // Returns once each node that is not fenced has polled the signals and the pool's size since the
  // call. The caller has no open read section.
  [[nodiscard]] Status wait_for_polls();
  [[nodiscard]] SpaceEstimate estimate_space() { return {layout, segments, runtime.get_random()}; }
  void report_event(NodeEvent::Kind kind, Incarnation incarnation, std::string reason) const;

  const Tuning tuning;
  const std::function<void(const NodeEvent&)> on_event;
  const std::shared_ptr<SharedCounters> counters;
  // Set before `start`. Empty for a node without one.
  std::filesystem::path rack_directory;
  Runtime& runtime;
  const std::unique_ptr<Port> owned_port;
  Port& port = *owned_port;
  const Layout layout;
  const DamageReporter damage;
  Membership membership;
  SectionByteBudget section_byte_budget{layout.parameters.renew_deadline};
  SignalBoard signals;
  PoolClock clock{port, layout, runtime, signals};
  SegmentTable segments;
  Heap heap;
  PageUsage page_usage;
  TenantTable tenants{port, layout};
  TenantAccounts tenant_accounts;
  // The audit job's thread only.
  TenantRecount tenant_recount;
  // Set by an import before its first write.
  std::optional<InsertPlan> insert_plan;
  StampTable stamps;
  LockTable locks;
  LockRecovery lock_recovery{port, layout, membership};
  LockTable load_locks;
  LoadMonitor load_monitor{port, layout, runtime};
  LockQueue lock_queue;
  Allocator allocator;
  CleaningJob cleaning;
  SealingJob sealing;
  AuditJob audit;
  RecoveryJob recovery;
  ExpiryJob expiry{*this};
  // The first version sequence number that no session has reserved.
  std::atomic<std::uint64_t> next_sequence{1};
  // Of all ByteReservations.
  std::atomic<std::size_t> reserved_section_bytes{0};
  // The calls of `grow_index` in progress, whose segments the heap does not know.
  std::atomic<std::uint32_t> grower_count{0};

 private:
  // Executes the agent's `renewal`, in one round trip with the signals and the statistics.
  void execute_renewal(std::span<WordOperation> renewal);
  void handle_recount_word(RecountWord word);
  void handle_fences(std::span<const ExpiredLease> leases);

  // A node either reads the fence log or writes it.
  const bool logs_fences_;
  FenceLog fence_log_;
  // Agent thread only.
  LevelAgent level_agent_{port, layout, membership};
  std::vector<WordOperation> renewal_operations_;
  TimePoint statistics_time_{};
  // The recount word for which the agent has last woken the audit job.
  std::optional<std::uint64_t> handled_recount_word_;
};

}  // namespace rackpool
