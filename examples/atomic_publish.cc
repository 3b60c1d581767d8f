// Moves 1 from one account to another, 100 times. The two balances always sum to zero, even if
// copies run at the same time or are killed.

#include <rackpool/node.h>

#include <array>

#include "exit_on_error.h"

namespace {

// Returns the balance plus `amount`, with the version that it is based on.
rackpool::VersionedValue add_to_balance(rackpool::Session& session, rackpool::Key key, int amount) {
  const auto result = session.get_versioned(key);
  const rackpool::VersionedValue balance =
      rackpool::has_error(result, rackpool::ErrorCode::not_found)
          ? rackpool::VersionedValue{"0", rackpool::kAbsent}
          : exit_on_error(result);
  return {std::to_string(std::strtoll(balance.value.c_str(), nullptr, 10) + amount),
          balance.version};
}

}  // namespace

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());
  const rackpool::Key payer{.tenant = "example", .name = "payer"};
  const rackpool::Key payee{.tenant = "example", .name = "payee"};

  for (int count = 0; count < 100;) {
    const rackpool::VersionedValue debit = add_to_balance(session, payer, -1);
    const rackpool::VersionedValue credit = add_to_balance(session, payee, 1);
    std::array writes{rackpool::Write{payer, rackpool::to_bytes(debit.value), debit.version},
                      rackpool::Write{payee, rackpool::to_bytes(credit.value), credit.version}};
    const rackpool::Status status = session.put_atomic(writes);
    if (rackpool::has_error(status, rackpool::ErrorCode::conflict)) continue;
    exit_on_error(status);
    ++count;
  }
}
