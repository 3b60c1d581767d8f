// What the clients of the tests of known issues share. Usage of each: PROGRAM SCENARIO [NUMBER...].
// A client joins $RACKPOOL_RACK, prints its results as lines, and exits with 3 if its set-up fails.
#pragma once

#include <rackpool/node.h>
#include <sys/resource.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <string>
#include <vector>

using Arguments = std::vector<std::uint64_t>;

inline void require_condition(bool condition, const std::string& description) {
  if (condition) return;
  std::cerr << "the set-up failed: " << description << '\n';
  _exit(3);
}

template <typename T>
T require_value(rackpool::Result<T> result) {
  if (!result) require_condition(false, result.error().describe());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
void print_line(const T& value) {
  std::cout << value << std::endl;
}

// Prints "ok" or the name of the error code.
template <typename T>
void print_result(const rackpool::Result<T>& result) {
  print_line(result ? "ok" : to_string(result.error().code));
}

inline void wait_for_end_of_input() { std::cin.get(); }

inline void set_limit(int resource, rlim_t value) {
  const rlimit limit{value, value};
  require_condition(setrlimit(resource, &limit) == 0, "setrlimit");
}

inline std::vector<std::string> make_names(std::size_t count) {
  std::vector<std::string> names;
  while (names.size() < count) names.push_back("key-" + std::to_string(names.size()));
  return names;
}

struct Application {
  rackpool::Node node = require_value(rackpool::Node::join());
  rackpool::Session session = require_value(node.open_session());
};

inline void run_scenario(int argument_count, char** words,
                         const std::map<std::string, void (*)(const Arguments&)>& scenarios) {
  set_limit(RLIMIT_CORE, 0);
  Arguments arguments;
  for (int index = 2; index < argument_count; ++index)
    arguments.push_back(std::stoull(words[index]));
  scenarios.at(words[1])(arguments);
}
