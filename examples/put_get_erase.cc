// Joins a running rack as a node of its own, then writes, reads and erases a value.

#include <rackpool/node.h>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  const rackpool::Key key{.tenant = "example", .name = "greeting"};
  // Once `put` returns, every node sees the value, and it survives the death of this one.
  exit_on_error(session.put(key, rackpool::to_bytes("hello, rack")));
  std::cout << exit_on_error(session.get_string(key)) << '\n';

  exit_on_error(session.erase(key));
  if (rackpool::has_error(session.get_string(key), rackpool::ErrorCode::not_found)) {
    std::cout << "erased\n";
  }
}
