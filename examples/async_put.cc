// Submits puts one at a time. They share round trips, and each is saved when its completion
// arrives.

#include <rackpool/node.h>

#include <vector>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  for (std::uint64_t number = 0; number < 1000; ++number) {
    // `put_async` copies the key and the value.
    const std::string name = "square-" + std::to_string(number);
    const std::string value = std::to_string(number * number);
    session.put_async({.key = {"example", name}, .value = rackpool::to_bytes(value)}, number);
  }

  std::vector<rackpool::PutCompletion> completions(session.get_pending_put_count());
  const std::size_t count = session.wait_for_completions(completions);
  for (const rackpool::PutCompletion& completion : completions) {
    if (completion.result) continue;
    std::cerr << "put " << completion.tag << ": " << completion.result.error().describe() << '\n';
    return 1;
  }
  std::cout << "saved " << count << " values\n";
}
