// The client of test_down_with_pool_file.py: an application that sets JoinOptions::node_id.
#include "scenario.h"

namespace {

void get_after_end_of_input(const Arguments& arguments) {
  const rackpool::NodeId node_id{static_cast<std::uint32_t>(arguments.at(0))};
  Application application{require_value(rackpool::Node::join({.node_id = node_id}))};
  print_result(application.session.get_string({"default", "key"}));
  wait_for_end_of_input();
  print_result(application.session.get_string({"default", "key"}));
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words, {{"get_after_end_of_input", get_after_end_of_input}});
}
