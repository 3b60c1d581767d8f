// Runs a script in a session of node 0 of a scripted rack.
#pragma once

#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {

inline void run_session(const Configuration& configuration,
                        const std::function<void(World&, Session&)>& script) {
  run_rack(configuration, [&](World& world, Rack& rack) {
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      script(world, session);
    });
  });
}

}  // namespace rackpool::simulation
