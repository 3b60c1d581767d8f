// Appends its fencing token to a list, under a rack-wide lock.

#include <rackpool/node.h>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  // Locks and values have separate names, so one key can serve as both.
  const rackpool::Key key{.tenant = "example", .name = "tokens"};
  rackpool::Lock lock = exit_on_error(session.acquire_lock(key, std::chrono::seconds(30)));

  // If this node is fenced, the lock is free and the calls below fail. A system outside the pool
  // gets the same protection by refusing any token below the greatest that it has seen.
  const auto current = session.get_string(key);
  std::string tokens =
      rackpool::has_error(current, rackpool::ErrorCode::not_found) ? "" : exit_on_error(current);
  tokens += std::to_string(lock.get_fencing_token()) + '\n';
  exit_on_error(session.put(key, rackpool::to_bytes(tokens)));

  exit_on_error(lock.unlock());
}
