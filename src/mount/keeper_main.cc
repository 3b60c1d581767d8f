// rackpool-mount-keeper, which only the node daemon starts.

#include <unistd.h>

#include "mount/keeper.h"

int main(int argument_count, char** arguments) {
  if (argument_count == 3 &&
      std::string_view(arguments[1]) == rackpool::mount::kInvalidateArgument) {
    rackpool::mount::send_invalidation(arguments[2]);
    return 0;
  }
  // The keeper must not keep the daemon's working directory busy.
  if (::chdir("/") != 0) return 1;
  rackpool::mount::run_keeper();
  return 0;
}
