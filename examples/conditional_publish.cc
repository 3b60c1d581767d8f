// Adds 100 to a counter, one at a time. Copies that run at the same time lose no increment.

#include <rackpool/node.h>

#include <array>

#include "exit_on_error.h"

namespace {

// Fails with `conflict` if another writer came first.
rackpool::Result<rackpool::Version> try_increment(rackpool::Session& session, rackpool::Key key) {
  std::array<char, 21> text{'0'};
  const auto current = session.get(key, std::as_writable_bytes(std::span(text).first(20)));
  const bool is_absent = rackpool::has_error(current, rackpool::ErrorCode::not_found);
  if (!current && !is_absent) return tl::unexpected(current.error());

  const std::string next = std::to_string(std::strtoull(text.data(), nullptr, 10) + 1);
  return session.put(key, rackpool::to_bytes(next),
                     is_absent ? rackpool::kAbsent : current->version);
}

}  // namespace

int main() {
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  for (int count = 0; count < 100;) {
    const auto result = try_increment(session, {.tenant = "example", .name = "counter"});
    if (rackpool::has_error(result, rackpool::ErrorCode::conflict)) continue;
    exit_on_error(result);
    ++count;
  }
}
