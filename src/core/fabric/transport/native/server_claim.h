// Admits one pool process at a time to serve a native pool, with loads and stores only. kServerLock
// excludes the processes of one host from each other.
//
// A process stores a new token as its host's claim, and serves if it then sees no other claim. A
// claim has no timeout, because a paused process would resume its stores. It ends when its host
// finds the lock free, or when that host is off.
#pragma once

#include "core/fabric/transport/native/host_table.h"

namespace rackpool::native {

class ServerClaim {
 public:
  // The caller holds kServerLock. Fails with `conflict` while another host has a claim.
  [[nodiscard]] static Result<ServerClaim> acquire(const Host& host, HostTable& table);

  // False after an operator has wrongly fenced this host.
  [[nodiscard]] bool is_held() const;
  void release() const { table_->store_field(index_, &HostRecord::claim, 0); }

 private:
  ServerClaim(HostTable& table, std::size_t index, std::uint64_t token)
      : table_(&table), index_(index), token_(token) {}

  HostTable* table_;
  std::size_t index_;
  std::uint64_t token_;
};

// Ends those claims of `hosts` whose process has run on `host` and is gone.
void end_dead_claims(const Host& host, HostTable& table, std::span<const HostEntry> hosts);

}  // namespace rackpool::native
