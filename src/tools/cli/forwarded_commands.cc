#include "tools/cli/forwarded_commands.h"

#include "tools/cli/command.h"

namespace rackpool::cli {
namespace {

const struct ForwardedCommandRegistration {
  ForwardedCommandRegistration() {
    get_command_entries().push_back({"optimize", CommandGroup::images, kOptimizeDescription});
    get_command_entries().push_back({"replay", CommandGroup::testing, kReplayDescription});
    get_command_entries().push_back({"torture", CommandGroup::testing, kTortureDescription});
  }
} registration;

}  // namespace
}  // namespace rackpool::cli
