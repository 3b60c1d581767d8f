#include "tools/rack/systemd_unit.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "core/base/errors.h"
#include "services/support/process.h"

namespace rackpool::rack {
namespace {

// A unit runs one process, so its record under a former `node.id` is stale.
void remove_stale_unit_records(const daemon::ProcessLayout& layout, const char* unit_name) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(layout.directory.parent_path(), error), end;
       entry != end; entry.increment(error)) {
    const daemon::ProcessLayout sibling{entry->path()};
    if (sibling.directory.filename() != layout.directory.filename() &&
        std::filesystem::read_symlink(sibling.get_unit_link(), error) == unit_name) {
      remove_unit_record(sibling);
    }
  }
}

}  // namespace

void record_unit(const daemon::ProcessLayout& layout) {
  const char* name = std::getenv("RACKPOOL_UNIT");
  if (name != nullptr) remove_stale_unit_records(layout, name);
  std::error_code error;
  if (name != nullptr && std::filesystem::read_symlink(layout.get_unit_link(), error) == name)
    return;
  remove_unit_record(layout);
  // A full disk must not prevent the start.
  if (name != nullptr) std::filesystem::create_symlink(name, layout.get_unit_link(), error);
}

void remove_unit_record(const daemon::ProcessLayout& layout) {
  ::unlink(layout.get_unit_link().c_str());
}

bool has_unit(const daemon::ProcessLayout& layout) {
  std::error_code error;
  return std::filesystem::is_symlink(layout.get_unit_link(), error);
}

Status enqueue_unit_job(const daemon::ProcessLayout& layout, const std::string& verb) {
  std::error_code error;
  const std::string name = std::filesystem::read_symlink(layout.get_unit_link(), error);
  ::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit code.
  const Status status =
      run_process({"systemctl", "--no-block", "--job-mode=ignore-dependencies", verb, "--", name});
  if (status) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("cannot ", verb, " the unit ", name, ": ", status.error().message));
}

}  // namespace rackpool::rack
