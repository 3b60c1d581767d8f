#include "core/pool/attached_nodes.h"

#include <fstream>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/mapped/revocation.h"
#include "core/fabric/native/redo_log.h"
#include "core/fabric/pool_file/pool_mapping.h"
#include "core/layout/layout.h"
#include "core/locks/grant_canary.h"
#include "core/membership/lease_timing.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// In ascending order of node id. The nodes of a TCP pool hold no lock, and so are not listed.
Result<std::vector<Incarnation>> list_mapped_incarnations(const PoolFile& file) {
  std::vector<Incarnation> incarnations;
  std::vector<std::uint64_t> words(file.get_geometry().port_count * kWordsPerLine);
  RACKPOOL_TRY(file.read_words(PoolOffset{0}, words));
  for (std::size_t index = 0; index < words.size(); index += kWordsPerLine) {
    const PortWord port = PortWord::decode(words[index]);
    if (port.state == PortState::attached && file.is_incarnation_locked(port.incarnation))
      incarnations.push_back(port.incarnation);
  }
  return incarnations;
}

Status detach_incarnations(const PoolFile& file, std::span<const Incarnation> incarnations) {
  if (incarnations.empty()) return {};
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::port_words));
  for (const Incarnation incarnation : incarnations) mapping->get_device().detach(incarnation);
  return {};
}

Result<bool> has_extended_lock(const PoolFile& file, const Layout& layout) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const std::uint64_t table_bytes = layout.locks.bucket_count * kLineBytes;
  for (std::uint64_t position = 0; position < table_bytes; position += kPartBytes) {
    std::vector<std::uint64_t> grants(std::min(kPartBytes, table_bytes - position) / kWordBytes);
    std::vector<std::uint64_t> extensions(grants.size());
    RACKPOOL_TRY(file.read_words(layout.lock_grants + position, grants));
    RACKPOOL_TRY(file.read_words(layout.lock_grants + table_bytes + position, extensions));
    for (std::size_t index = 0; index < grants.size(); ++index) {
      const PoolOffset offset = layout.lock_grants + position + index * kWordBytes;
      if (strip_canary(offset, grants[index]) != 0 && extensions[index] != 0) return true;
    }
  }
  return false;
}

// Reports no error, because a damaged pool must remain deletable.
void wait_for_extended_locks(const PoolFile& file) {
  if (const Result<Layout> layout = Layout::parse(file.get_geometry());
      layout && has_extended_lock(file, *layout).value_or(true)) {
    get_system_runtime().sleep_for(LeaseTiming(layout->parameters, {}).lock_extension);
  }
}

// For the `file` back end. A node id does not identify a daemon, since an application can join with
// any id.
Result<bool> has_daemon(const PoolFile& file, std::span<const Incarnation> incarnations) {
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::none));
  return std::ranges::any_of(incarnations, [&](Incarnation incarnation) {
    const pid_t process_id =
        get_node_process_id(mapping->get_thread_table(get_node_id(incarnation)));
    std::string process_name;
    std::getline(std::ifstream(concatenate("/proc/", process_id, "/comm")), process_name);
    return process_name == "rackpool-node";
  });
}

// The kernel may release a dead process's locks tens of milliseconds after its exit.
void wait_for_writers(const PoolFile& file) {
  Runtime& runtime = get_system_runtime();
  const TimePoint deadline = runtime.get_time() + 500ms;
  while (file.has_writer() && runtime.get_time() < deadline) runtime.sleep_for(5ms);
}

}  // namespace

Status check_pool_is_unused(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  wait_for_writers(file);
  return file.check_has_no_writer();
}

AttachedNodes::AttachedNodes(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::file_type type = status(path, error).type();
  is_file_missing_ =
      type == std::filesystem::file_type::not_found ||
      (type == std::filesystem::file_type::regular && !PoolFile::has_magic_number(path));
  if (type != std::filesystem::file_type::regular) return;
  if (Result<PoolFile> file = PoolFile::open_unverified(path))
    file_ = std::make_shared<PoolFile>(std::move(*file));
}

Status AttachedNodes::fence_all_nodes() const {
  // The file's nodes fence themselves, and its settings are lost with it.
  if (is_file_missing_) get_system_runtime().sleep_for(2s);
  if (!file_) return {};
  const PoolFile& file = *file_;
  RACKPOOL_ASSIGN(incarnations, list_mapped_incarnations(file));
  RACKPOOL_TRY(detach_incarnations(file, incarnations));
  wait_for_extended_locks(file);
  return {};
}

Status AttachedNodes::fence_remaining_applications() const {
  if (!file_) return {};
  const PoolFile& file = *file_;
  RACKPOOL_ASSIGN(incarnations, list_mapped_incarnations(file));
  Status status;
  if (!incarnations.empty()) {
    if (file.get_geometry().is_native == 0) {
      RACKPOOL_ASSIGN(is_used_by_daemon, has_daemon(file, incarnations));
      if (is_used_by_daemon) return {};
    } else if (file.has_writer()) {
      return {};
    } else if (file.verify_state() && file.verify_checksum()) {
      // The pool process has stored a checksum that covers the port words. This marks the file as
      // in use again, so that a new checksum is stored below.
      status = file.lock_for_pool_process(nullptr);
      if (has_error(status, ErrorCode::conflict)) return {};
      if (status) status = native::RedoLog::flush_to_file(file);
    }
    RACKPOOL_TRY(detach_incarnations(file, incarnations));
    // A fenced application unmaps the file once its sessions are closed, and marks it if that is
    // later.
    wait_for_writers(file);
    if (status) status = file.mark_synchronised_if_unused();
  }
  wait_for_extended_locks(file);
  return status;
}

}  // namespace rackpool
