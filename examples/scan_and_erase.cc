// Erases each key under "session/" whose value is "expired", and prints its name. A session that is
// renewed meanwhile has another version, and is kept.

#include <rackpool/node.h>

#include <algorithm>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  const auto erase_if_expired = [&session](const rackpool::ScanEntry& entry) {
    if (!std::ranges::equal(entry.value, rackpool::to_bytes("expired"))) return true;
    const rackpool::Status status = session.erase(entry.key, entry.info.version);
    if (!rackpool::has_error(status, rackpool::ErrorCode::conflict) &&
        !rackpool::has_error(status, rackpool::ErrorCode::not_found)) {
      exit_on_error(status);
      std::cout << entry.key.name << '\n';
    }
    return true;
  };
  exit_on_error(session.scan({.tenant = "example", .prefix = "session/", .reads_values = true},
                             erase_if_expired));
}
