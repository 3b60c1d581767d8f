// Loads two ranges of one version of a value, although the value is replaced in between.

#include <rackpool/node.h>

#include "exit_on_error.h"

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session reader = exit_on_error(node.open_session());
  rackpool::Session writer = exit_on_error(node.open_session());

  const rackpool::Key key{.tenant = "example", .name = "document"};
  exit_on_error(writer.put(key, rackpool::to_bytes("old head ... old tail")));

  std::string head(8, '\0');
  std::string tail(8, '\0');
  {
    // An open section delays the reuse of memory in the whole rack. Do no I/O inside it.
    rackpool::ReadSection section = reader.begin_read();
    const rackpool::Result<rackpool::ObjectView> view = section.find(key);
    if (!view) exit_on_error<void>(tl::unexpected(view.error()));

    exit_on_error(view->load(0, std::as_writable_bytes(std::span(head))));
    exit_on_error(writer.put(key, rackpool::to_bytes("new head ... new tail")));
    exit_on_error(
        view->load(view->get_size() - tail.size(), std::as_writable_bytes(std::span(tail))));
  }
  std::cout << head << ", " << tail << '\n' << exit_on_error(reader.get_string(key)) << '\n';
}
