// Saves each line of standard input as a value, and carries on after its node is fenced. To see
// that, stop it with Ctrl-Z for a few seconds.

#include <rackpool/node.h>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  for (std::string line; std::getline(std::cin, line);) {
    const rackpool::Key key{.tenant = "example", .name = "last-line"};
    auto result = session.put(key, rackpool::to_bytes(line));
    // After `outcome_unknown` the write may have taken effect. Repeating this one does no harm.
    while (rackpool::has_error(result, rackpool::ErrorCode::fenced) ||
           rackpool::has_error(result, rackpool::ErrorCode::outcome_unknown)) {
      std::cout << "fenced\n";
      // The node rejoins by itself, as a new incarnation. The old session stays fenced.
      session = exit_on_error(node.open_session());
      result = session.put(key, rackpool::to_bytes(line));
    }
    exit_on_error(result);
    std::cout << "saved " << line << '\n' << std::flush;
  }
}
