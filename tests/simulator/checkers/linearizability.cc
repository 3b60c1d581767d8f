#include "simulator/checkers/linearizability.h"

#include <algorithm>
#include <unordered_set>

#include "core/base/errors.h"
#include "simulator/engine/random.h"

namespace rackpool::simulation {
namespace {

// A search that exceeds this is reported as a violation, never as a pass.
constexpr std::size_t kMaxVisitedStates = 4'000'000;

class Search {
 public:
  Search(std::vector<RegisterOperation> operations, const std::vector<bool>& is_damaged)
      : operations_(std::move(operations)),
        is_damaged_(is_damaged),
        is_done_(operations_.size()),
        pending_observer_counts_(is_damaged.size()) {
    std::ranges::stable_sort(operations_, {}, &RegisterOperation::invoked);
    for (std::size_t index = 0; index < operations_.size(); ++index) count_observer(index, 1);
    original_operations_ = operations_;
    merge_unobserved_values();
  }

  // Returns whether the operations that are not done can follow, with `state` in the register.
  bool extend_order(ValueId state) {
    const std::size_t undo_size = order_.size();
    std::vector<std::size_t> candidates = complete_reads(state);
    if (candidates.empty()) return true;
    if (order_.size() >= longest_order_size_) {
      longest_order_size_ = order_.size();
      blocked_operation_ = candidates.front();
    }
    if (visited_.size() < kMaxVisitedStates &&
        visited_.insert(done_hash_ ^ mix_bits(~state)).second) {
      for (auto candidate = candidates.begin(); candidate != candidates.end(); ++candidate) {
        // Of two operations with the same effect, the one that returned first may as well go first.
        const bool is_redundant =
            std::any_of(candidates.begin(), candidate, [&](std::size_t other) {
              return have_same_effect(operations_[other], operations_[*candidate]);
            });
        if (!is_redundant && try_write(*candidate, state)) return true;
      }
      // An optional operation that blocks the others may have had no effect.
      if (operations_[candidates.front()].is_optional) {
        mark_done(candidates.front());
        if (extend_order(state)) return true;
      }
    }
    while (order_.size() > undo_size) undo_last();
    return false;
  }

  [[nodiscard]] std::string describe_failure() const {
    if (visited_.size() >= kMaxVisitedStates) return "the search exceeded kMaxVisitedStates";
    const RegisterOperation& blocked = original_operations_[blocked_operation_];
    std::string text = "no order gets past " + describe_operation(blocked) + "; nearby operations:";
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      const RegisterOperation& operation = original_operations_[index];
      const bool is_before = operation.returned < blocked.invoked && index + 8 < blocked_operation_;
      if (!is_before && (operation.invoked < blocked.returned || index < blocked_operation_ + 4)) {
        text += "\n    " + describe_operation(operation);
      }
    }
    return text;
  }

 private:
  // No operation can distinguish two undamaged values that no precondition names.
  void merge_unobserved_values() {
    std::vector<bool> is_named = is_damaged_;
    is_named[kNoValue] = true;
    for (const RegisterOperation& operation : operations_)
      is_named[operation.precondition.value] = true;
    std::optional<ValueId> merged;
    for (RegisterOperation& operation : operations_) {
      if (!operation.written || is_named[*operation.written]) continue;
      operation.written = merged = merged.value_or(*operation.written);
    }
  }

  static bool have_same_effect(const RegisterOperation& first, const RegisterOperation& second) {
    return first.written == second.written && first.precondition == second.precondition &&
           first.is_optional == second.is_optional;
  }

  [[nodiscard]] bool is_satisfied(const Precondition& precondition, ValueId state) const {
    switch (precondition.kind) {
      case Precondition::Kind::any:
        return true;
      case Precondition::Kind::equals:
        return state == precondition.value;
      case Precondition::Kind::differs:
        return state != precondition.value;
      case Precondition::Kind::is_damaged:
        return is_damaged_[state];
      case Precondition::Kind::is_damaged_or_absent:
        return is_damaged_[state] || state == kNoValue;
    }
    return false;
  }

  // Returns the operations that may come next, the one that returned first at the front.
  [[nodiscard]] std::vector<std::size_t> find_candidates() const {
    std::vector<std::size_t> candidates;
    LogicalTime first_return = kNever;
    for (std::size_t index = first_pending_;
         index < operations_.size() && operations_[index].invoked < first_return; ++index) {
      if (is_done_[index]) continue;
      candidates.push_back(index);
      first_return = std::min(first_return, operations_[index].returned);
    }
    std::ranges::stable_sort(candidates, {},
                             [&](std::size_t index) { return operations_[index].returned; });
    return candidates;
  }

  // A read that is possible now can be ordered now without excluding any order of the others.
  // Returns the remaining candidates.
  std::vector<std::size_t> complete_reads(ValueId state) {
    for (;;) {
      std::vector<std::size_t> candidates = find_candidates();
      const std::size_t previous_size = order_.size();
      for (const std::size_t index : candidates) {
        const RegisterOperation& operation = operations_[index];
        if (!operation.written && is_satisfied(operation.precondition, state)) mark_done(index);
      }
      if (order_.size() == previous_size) return candidates;
    }
  }

  bool try_write(std::size_t index, ValueId state) {
    const RegisterOperation& operation = operations_[index];
    if (!operation.written || !is_satisfied(operation.precondition, state)) return false;
    mark_done(index);
    // A value is written once, so it cannot be overwritten before all its observers are done.
    if ((state == kNoValue || pending_observer_counts_[state] == 0) &&
        extend_order(*operation.written)) {
      return true;
    }
    undo_last();
    return false;
  }

  void count_observer(std::size_t index, int change) {
    const RegisterOperation& operation = operations_[index];
    if (operation.precondition.kind == Precondition::Kind::equals && !operation.is_optional) {
      pending_observer_counts_[operation.precondition.value] += change;
    }
  }

  void mark_done(std::size_t index) {
    is_done_[index] = true;
    order_.push_back(index);
    done_hash_ ^= mix_bits(index + 1);
    count_observer(index, -1);
    while (first_pending_ < operations_.size() && is_done_[first_pending_]) ++first_pending_;
  }

  void undo_last() {
    const std::size_t index = order_.back();
    order_.pop_back();
    is_done_[index] = false;
    done_hash_ ^= mix_bits(index + 1);
    count_observer(index, 1);
    first_pending_ = std::min(first_pending_, index);
  }

  std::vector<RegisterOperation> operations_;
  std::vector<RegisterOperation> original_operations_;
  const std::vector<bool>& is_damaged_;
  std::vector<bool> is_done_;
  std::vector<int> pending_observer_counts_;
  std::vector<std::size_t> order_;
  std::size_t first_pending_ = 0;
  // A hash collision can only prune an order, so it could raise a false alarm but hide nothing.
  std::uint64_t done_hash_ = 0;
  std::unordered_set<std::uint64_t> visited_;
  std::size_t longest_order_size_ = 0;
  std::size_t blocked_operation_ = 0;
};

std::string describe_value(ValueId value) {
  return value == kNoValue ? "no value" : concatenate("value ", value);
}

}  // namespace

std::string describe_operation(const RegisterOperation& operation) {
  std::string text = concatenate("[", operation.invoked, ", ");
  text += operation.returned == kNever ? "never]" : concatenate(operation.returned, "]");
  if (operation.is_optional) text += " possibly";
  const Precondition& precondition = operation.precondition;
  if (precondition.kind == Precondition::Kind::equals) {
    text += " saw " + describe_value(precondition.value);
  } else if (precondition.kind == Precondition::Kind::differs) {
    text += " saw other than " + describe_value(precondition.value);
  } else if (precondition.kind == Precondition::Kind::is_damaged) {
    text += " saw a damaged value";
  } else if (precondition.kind == Precondition::Kind::is_damaged_or_absent) {
    text += " saw a damaged value or a destroyed header";
  }
  if (operation.written) text += " wrote " + describe_value(*operation.written);
  return text;
}

std::optional<std::string> find_linearizability_violation(std::vector<RegisterOperation> operations,
                                                          const std::vector<bool>& is_damaged) {
  Search search(std::move(operations), is_damaged);
  if (search.extend_order(kNoValue)) return std::nullopt;
  return search.describe_failure();
}

}  // namespace rackpool::simulation
