// Builds a value in the pool piece by piece. No node sees any of it before `publish`.

#include <rackpool/node.h>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  constexpr std::size_t kRowCount = 1000;
  constexpr std::size_t kRowBytes = 16;
  rackpool::Draft draft = exit_on_error(
      session.allocate({.tenant = "example", .name = "table"}, kRowCount * kRowBytes));
  for (std::size_t row = 0; row < kRowCount; ++row) {
    // The rest of each row is never stored, and reads as zero.
    exit_on_error(draft.store(row * kRowBytes, rackpool::to_bytes("row " + std::to_string(row))));
  }
  exit_on_error(session.publish(std::move(draft)));
  std::cout << "published " << kRowCount << " rows\n";
}
