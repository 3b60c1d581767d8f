// The scenario of the tests of lost pages before the segments.
#include <thread>

#include "scenario.h"

using namespace rackpool;
using namespace std::chrono_literals;

namespace {

// Prints "ready", and waits while the test loses the writer's port word. Then prints the error of
// the rejoin, or else the result of a put that expects a version from before the loss.
void put_after_loss(const Arguments&) {
  constexpr Key kKey{"default", "contended"};
  Application writer;
  const Version stale_version = require_value(writer.session.put(kKey, {}));
  print_line("ready");
  wait_for_end_of_input();
  while (writer.session.check_attached()) std::this_thread::sleep_for(1ms);
  Result<Session> session = writer.node.open_session(10s);
  if (!session) return print_result(session);
  require_value(session->put(kKey, {}));
  print_result(session->put(kKey, {}, stale_version));
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words, {{"put_after_loss", put_after_loss}});
}
