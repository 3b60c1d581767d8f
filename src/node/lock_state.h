// The implementation of Lock. The daemon uses it directly.
#pragma once

#include <memory>
#include <stop_token>

#include "index/lock_table.h"
#include "rackpool/session.h"

namespace rackpool {

struct Member;

// One thread uses it at a time.
struct detail::LockState {
  // As Session::acquire_lock. A request on `stop_token` ends the wait as its timeout would.
  [[nodiscard]] static Result<std::unique_ptr<LockState>> acquire(
      Session& session, Key name, Duration timeout, const std::stop_token& stop_token);

  LockState(std::shared_ptr<Member> member, std::uint64_t name_hash, const LockEntry& entry)
      : member(std::move(member)), name_hash(name_hash), entry(entry) {}
  LockState(const LockState&) = delete;
  ~LockState() {
    if (entry) release();
  }

  [[nodiscard]] Status check_held() const;
  [[nodiscard]] Status unlock();
  // Returns whether the lock was still held.
  bool release();

  std::shared_ptr<Member> member;
  std::uint64_t name_hash;
  std::optional<LockEntry> entry;
  std::uint64_t fencing_token = 0;
};

}  // namespace rackpool
