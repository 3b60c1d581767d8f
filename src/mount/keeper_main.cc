// rackpool-mount-keeper, which only the node daemon starts.

#include <unistd.h>

#include "mount/keeper.h"

int main() {
  // The keeper must not keep the daemon's working directory busy.
  if (::chdir("/") != 0) return 1;
  rackpool::mount::run_keeper();
  return 0;
}
