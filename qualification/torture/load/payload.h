// Keys, values and pages whose every byte can be verified without the history or a checksum.
#pragma once

#include <array>
#include <string>

#include "qualification/torture/history/record.h"

namespace rackpool::torture {

inline constexpr std::uint32_t kTenantCount = 4;
// Keys from this index on have short names and belong to the bulk load.
inline constexpr std::uint32_t kFirstBulkKey = std::uint32_t{1} << 24;

// The key with a given index. Every tenant uses the same names, and some pairs of tenant and name
// differ only in where the tenant ends.
class KeyName {
 public:
  KeyName() = default;
  explicit KeyName(std::uint32_t index);

  [[nodiscard]] Key get_key() const;

 private:
  std::uint32_t index_ = 0;
  std::uint32_t rank_ = 0;
  std::string name_;
};

// The first bytes of each value. All the others are a function of it.
struct ValueHeader {
  // Unique, non-zero and below 2^63.
  std::uint64_t id = 0;
  Incarnation writer = Incarnation::none;
  std::uint32_t key = 0;
  std::uint32_t size = 0;
  // The writer never stores the bytes from here on, so they must read as zero.
  std::uint32_t stored_bytes = 0;
  std::uint32_t checksum = 0;
};
inline constexpr std::size_t kMinValueBytes = sizeof(ValueHeader);

// Fills `output` with the value's first `header.stored_bytes` bytes.
void fill_value(ValueHeader header, MutableBytes output);

// Verifies `prefix`, the start of a value of `size` bytes that a read of `key` returned, and sets
// `header`. Returns ok, wrong_bytes or wrong_tenant.
[[nodiscard]] Outcome verify_value(std::uint32_t key, std::size_t size, Bytes prefix,
                                   ValueHeader& header);
// Verifies bytes at `offset`, which is past the header.
[[nodiscard]] bool is_value_range(const ValueHeader& header, std::size_t offset, Bytes bytes);

// An immutable source for the page cache. One in five is in the shared namespace, and each
// namespace uses the same names for different bytes.
class SourceContent {
 public:
  explicit SourceContent(std::uint64_t index);

  [[nodiscard]] Key get_key() const { return {tenant_, name_}; }
  [[nodiscard]] std::uint64_t get_size() const;
  void fill_range(std::uint64_t offset, MutableBytes output) const;
  // Returns ok, wrong_bytes or wrong_tenant.
  [[nodiscard]] Outcome verify_range(std::uint64_t offset, Bytes bytes) const;

 private:
  std::uint64_t index_;
  std::string_view tenant_;
  std::string name_;
};
inline constexpr std::uint64_t kMeanSourceBytes = 1 << 20;
// A source that no client reads until all nodes read it at once, at the end of a run.
inline constexpr std::uint64_t kColdSource = std::uint64_t{1} << 40;

[[nodiscard]] bool is_filled_with(Bytes bytes, std::byte expected);

}  // namespace rackpool::torture
