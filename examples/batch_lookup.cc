// Looks up the keys on the command line in one batch, which costs the round trips of one lookup.

#include <rackpool/node.h>

#include <algorithm>
#include <array>
#include <vector>

#include "exit_on_error.h"

int main(int argc, char** argv) {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  std::vector<std::array<char, 64>> outputs(argc - 1);
  std::vector<rackpool::Lookup> lookups(argc - 1);
  for (std::size_t i = 0; i < lookups.size(); ++i) {
    lookups[i].key = {.tenant = "example", .name = argv[i + 1]};
    lookups[i].output = std::as_writable_bytes(std::span(outputs[i]));
  }
  exit_on_error(session.get_batch(lookups));

  for (std::size_t i = 0; i < lookups.size(); ++i) {
    const rackpool::Result<rackpool::ValueInfo>& result = lookups[i].result;
    std::cout << lookups[i].key.name << ": ";
    if (result) {
      // `size` is the value's full size, which may exceed the output's.
      std::cout << std::string_view(outputs[i].data(), std::min(result->size, outputs[i].size()));
    } else {
      std::cout << rackpool::to_string(result.error().code);
    }
    std::cout << '\n';
  }
}
