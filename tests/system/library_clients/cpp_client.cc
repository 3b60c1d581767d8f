// Calls into each public header of the C++ library, and saves the key "cpp_client".

#include <rackpool/node.h>
#include <rackpool/page_cache.h>
#include <rackpool/pool.h>

int main() {
  const rackpool::Key key{"default", "cpp_client"};
  rackpool::Node node = rackpool::Node::join().value();
  rackpool::Session session = node.open_session().value();
  const rackpool::Lock lock = session.acquire_lock(key).value();
  if (session.get_string(key).error().describe().empty()) return 1;
  rackpool::Draft draft = session.allocate(key, 5).value();
  if (!draft.store(0, rackpool::to_bytes("saved")) || !session.publish(std::move(draft))) return 2;
  if (rackpool::page_cache::contains_page(session, key).value()) return 3;
  if (rackpool::Inspector::open({}).value().check().value().problem_count != 0) return 4;
  rackpool::ReadSection section = session.begin_read();
  return section.find(key)->get_size() == 5 ? 0 : 5;
}
