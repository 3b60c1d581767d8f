// A checksum mismatch means a wild store, lost memory or a stale cache line. Code that repairs or
// skips the damage reports it here first, so that a fault of the coherence protocol stays visible.
#pragma once

#include <functional>
#include <string>

#include "core/fabric/port.h"
#include "core/index/slot.h"

namespace rackpool {

// Whether the lines at `offset` had a single copy on a device that has failed. That is no damage.
[[nodiscard, gnu::cold]] bool may_be_lost_page(Port& port, PoolOffset offset);

// Thread-safe.
class DamageReporter {
 public:
  using Handler = std::function<void(PoolOffset offset, std::uint64_t size, std::string message)>;

  DamageReporter(Port& port, Handler handler) : port_(port), handler_(std::move(handler)) {}

  // Reports that the `size` bytes at `offset`, which hold `subject`, failed their validation. Does
  // nothing if the port is detached, because its loads then return all-ones.
  [[gnu::cold]] void report(PoolOffset offset, std::uint64_t size, std::string_view subject) const;
  // Reports the object that `slot` references.
  [[gnu::cold]] void report(Slot slot) const;
  // The same, and returns the error for the reader of that object.
  [[nodiscard, gnu::cold]] tl::unexpected<Error> make_error(Slot slot) const;

 private:
  Port& port_;
  Handler handler_;
};

}  // namespace rackpool
