// Divides a resource, such as connections or bytes, among tenants without fixed shares: a tenant
// may hold as much as then remains free. One tenant thus gets at most half, and a newcomer finds
// room.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace rackpool::gateway {

// All three are thread-safe, except that one thread uses a Charge at a time.
struct SharedLimit {
  const std::uint64_t limit;
  std::atomic<std::uint64_t> used{0};
};

struct TenantShare {
  SharedLimit& total;
  std::atomic<std::uint64_t> used{0};

  [[nodiscard]] bool is_exceeded() const { return used.load() + total.used.load() > total.limit; }
};

// An amount that counts towards a share, which must outlive it.
class Charge {
 public:
  Charge() = default;
  explicit Charge(TenantShare& share) : share_(&share) {}
  Charge(Charge&& other) noexcept
      : share_(other.share_), amount_(std::exchange(other.amount_, 0)) {}
  Charge& operator=(Charge other) noexcept {
    std::swap(share_, other.share_);
    std::swap(amount_, other.amount_);
    return *this;
  }
  ~Charge() { set_amount(0); }

  [[nodiscard]] std::uint64_t get_amount() const { return amount_; }
  // It may exceed the share.
  void set_amount(std::uint64_t amount) {
    if (amount == amount_) return;
    const std::uint64_t change = amount - std::exchange(amount_, amount);
    share_->used += change;
    share_->total.used += change;
  }
  // Fails without effect if an increase would exceed the share.
  [[nodiscard]] bool try_set_amount(std::uint64_t amount) {
    const std::uint64_t previous = amount_;
    set_amount(amount);
    if (amount <= previous || !share_->is_exceeded()) return true;
    set_amount(previous);
    return false;
  }

 private:
  TenantShare* share_ = nullptr;
  std::uint64_t amount_ = 0;
};

}  // namespace rackpool::gateway
