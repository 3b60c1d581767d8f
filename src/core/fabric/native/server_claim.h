// Admits one host at a time to serve a native pool, with loads and stores only. A file lock
// excludes the processes of one host from each other.
//
// It is the fast path of Lamport's fast mutual exclusion. A claim has no timeout, because a paused
// pool process would resume its stores. It outlasts a killed process, so that only its host can
// start the successor. Hosts that contend at the same moment may all lose.
#pragma once

#include "core/fabric/native/host.h"

namespace rackpool::native {

class ServerClaim {
 public:
  ServerClaim(const Mapping& mapping, const MailboxLayout& layout, const HostId& host)
      : mapping_(mapping), position_(layout.server_claim), host_(host) {}

  // Whether this host holds the claim.
  [[nodiscard]] bool is_held() const { return names_this_host(Register::holder); }
  // These two need a mapping from `map_pool_for_server`.
  [[nodiscard]] bool try_acquire() const {
    if (is_set(Register::holder)) return is_held();
    // Otherwise a killed process of this host had come this far.
    if (!names_this_host(Register::gate)) {
      store_host(Register::candidate, host_);
      if (is_set(Register::gate)) return false;
      store_host(Register::gate, host_);
    }
    if (!names_this_host(Register::candidate) && !RACKPOOL_MUTANT(skip_claim_recheck)) return false;
    store_host(Register::holder, host_);
    return true;
  }
  // Ends the claim of whichever host holds it.
  void release() const {
    store_host(Register::holder, {});
    store_host(Register::gate, {});
  }

 private:
  enum class Register : std::uint64_t { candidate, gate, holder };

  [[nodiscard]] const std::byte* invalidate_register(Register name) const {
    const std::byte* const address = mapping_.for_loads + position_ + to_integer(name) * kLineBytes;
    invalidate_range(address, kLineBytes);
    return address;
  }
  // A line that is partly written names no particular host.
  [[nodiscard]] bool is_set(Register name) const {
    return load_cached_word(invalidate_register(name)) != 0;
  }
  [[nodiscard]] bool names_this_host(Register name) const {
    const std::optional<HostId> host = load_cached_message<HostId>(invalidate_register(name));
    return host && host_.can_confirm(*host);
  }
  void store_host(Register name, const HostId& host) const {
    stream_message(mapping_.for_stores + position_ + to_integer(name) * kLineBytes,
                   encode_message(host));
    fence_stores();
  }

  const Mapping& mapping_;
  std::uint64_t position_;
  HostId host_;
};

}  // namespace rackpool::native
