// Turns each chained compare-exchange into a plain one or into a load, for the Executor.
#pragma once

#include "core/fabric/operations.h"

namespace rackpool {

// The state of consecutive operations of one `Link::execute` call. A new object skips a chained
// compare-exchange, so a transport may start one anywhere, such as for each frame.
class ExchangeChain {
 public:
  // `execute_plain` receives an operation of any other kind, and sets its result.
  template <typename Function>
  void execute_operation(WordOperation& operation, const Function& execute_plain) {
    using Kind = WordOperation::Kind;
    // The executor denies a chained operation, and so one that a stray store has changed.
    if (operation.kind != Kind::chained_compare_exchange ||
        operation.checksum != operation.compute_checksum()) [[likely]] {
      execute_plain(operation);
      has_succeeded_ =
          operation.kind == Kind::compare_exchange && operation.result == operation.expected;
      return;
    }
    WordOperation plain{has_succeeded_ ? Kind::compare_exchange : Kind::load, operation.offset,
                        operation.operand, operation.expected};
    execute_plain(plain);
    const bool hides_word = !has_succeeded_ && plain.result == operation.expected;
    operation.result = hides_word ? std::uint64_t{operation.expected == 0} : plain.result;
    has_succeeded_ = operation.result == operation.expected;
  }

 private:
  bool has_succeeded_ = false;
};

}  // namespace rackpool
