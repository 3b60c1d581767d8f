// Decides whether the history of one key is linearizable, by the search of Wing and Gong with
// Lowe's memoisation. The sequential model is a register that holds a value id or kNoValue.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace rackpool::simulation {

// Identifies the bytes of one write. No two writes have the same id.
using ValueId = std::uint32_t;
inline constexpr ValueId kNoValue = 0;

// Orders the invocations and responses of one run.
using LogicalTime = std::uint64_t;
inline constexpr LogicalTime kNever = std::numeric_limits<LogicalTime>::max();

// A condition on the register at the operation's linearization point.
struct Precondition {
  enum class Kind { any, equals, differs, is_damaged, is_damaged_or_absent };
  Kind kind = Kind::any;
  ValueId value = kNoValue;

  friend bool operator==(const Precondition&, const Precondition&) = default;
};

// Every operation is a precondition and an optional write. A read of 7 is {equals 7}; an erase
// that found a value is {differs from kNoValue, write kNoValue}; a conflict is {differs}.
struct RegisterOperation {
  LogicalTime invoked = 0;
  LogicalTime returned = kNever;
  Precondition precondition;
  std::optional<ValueId> written;
  // Whether the operation took effect once or never, instead of exactly once.
  bool is_optional = false;
};

[[nodiscard]] std::string describe_operation(const RegisterOperation& operation);

// Returns nullopt if `operations` are linearizable from an empty register, and otherwise a
// description of the operations around the point that no order gets past. `is_damaged` is indexed
// by value id, and is as long as the highest id requires.
[[nodiscard]] std::optional<std::string> find_linearizability_violation(
    std::vector<RegisterOperation> operations, const std::vector<bool>& is_damaged);

}  // namespace rackpool::simulation
