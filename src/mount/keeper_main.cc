// rackpool-mount-keeper, which only the node daemon starts.

#include <unistd.h>

#include "mount/keeper.h"

int main(int argument_count, char** arguments) {
  using namespace rackpool::mount;
  // The process must not keep the daemon's working directory busy.
  if (::chdir("/") != 0) return 1;
  const std::string_view mode = argument_count == 3 ? arguments[1] : "";
  if (mode == kInvalidateArgument) {
    send_invalidation(arguments[2]);
  } else if (mode == kReadAheadArgument) {
    run_read_ahead(arguments[2]);
  } else {
    run_keeper();
  }
  return 0;
}
