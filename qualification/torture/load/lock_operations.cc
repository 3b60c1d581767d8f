#include "qualification/torture/load/lock_operations.h"

#include <thread>

namespace rackpool::torture {

using namespace std::chrono_literals;

void LockOperations::run_contended_lock(const std::function<void()>& critical_section) {
  constexpr std::uint64_t kLockCount = 64;
  Random& random = session_.get_random();
  Duration timeout = random.draw_one_in(2) ? 0ms : random.draw_between(0ms, 10ms);
  // Long enough to outlast a holder that has failed.
  if (random.draw_one_in(1000)) timeout = 2500ms;
  auto held = acquire_lock(LockKind::contended, random.draw_log_uniform(kLockCount), timeout);
  if (!held) return;
  critical_section();
  if (random.draw_one_in(8)) std::this_thread::sleep_for(random.draw_between(0ms, 2ms));
  release_lock(*held);
}

void LockOperations::acquire_sentinel() {
  const Incarnation incarnation = session_.get_session().get_incarnation();
  sentinel_ = acquire_lock(LockKind::sentinel, static_cast<std::uint64_t>(incarnation), 0s);
}

void LockOperations::release_sentinel() {
  if (sentinel_) release_lock(*sentinel_);
  sentinel_.reset();
}

void LockOperations::probe_sentinel(Incarnation incarnation) {
  auto held = acquire_lock(LockKind::sentinel, static_cast<std::uint64_t>(incarnation), 0s);
  if (held) release_lock(*held);
}

std::optional<LockOperations::HeldLock> LockOperations::acquire_lock(LockKind kind,
                                                                     std::uint64_t subject,
                                                                     Duration timeout) {
  // Contended locks have the names of the hottest values, from which they must be separate.
  const KeyName contended_name(kind == LockKind::contended ? subject : 0);
  const std::string sentinel_name = std::to_string(subject);
  const Key name =
      kind == LockKind::contended ? contended_name.get_key() : Key{"torture", sentinel_name};

  Record call = session_.begin_call(RecordKind::lock_acquire, subject);
  call.variant = static_cast<std::uint8_t>(kind);
  session_.record_invocation(call);
  Result<Lock> lock = session_.get_session().acquire_lock(name, timeout);
  if (lock) call.value = lock->get_fencing_token();
  session_.record_call(call, lock);
  if (!lock) return std::nullopt;
  return HeldLock{std::move(*lock), call};
}

void LockOperations::release_lock(HeldLock& held) {
  for (const RecordKind kind : {RecordKind::lock_check, RecordKind::lock_release}) {
    Record call = held.acquisition;
    call.kind = kind;
    call.start = get_timestamp();
    if (kind == RecordKind::lock_release) session_.record_invocation(call);
    session_.record_call(
        call, kind == RecordKind::lock_check ? held.lock.check_held() : held.lock.unlock());
  }
}

}  // namespace rackpool::torture
