#include "core/pool/attached_nodes.h"

#include <fstream>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "core/fabric/transport/ring/mailbox.h"
#include "core/fabric/transport/ring/redo_log.h"
#include "core/layout/layout.h"
#include "core/locks/grant_canary.h"
#include "core/membership/lease_timing.h"
#include "core/pool/exited_nodes.h"
#include "core/pool/migration/migration.h"
#include "core/pool/pool_counters.h"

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

// The caller is the file's only writer.
Status write_detached_ports(const PoolFile& file) {
  RACKPOOL_ASSIGN(incarnations, list_mapped_incarnations(file));
  for (const Incarnation incarnation : incarnations) {
    const std::uint64_t word = PortWord{incarnation, PortState::detached}.encode();
    RACKPOOL_TRY(file.write_words(Geometry::get_port_offset(get_node_id(incarnation)), {&word, 1}));
  }
  return {};
}

// Asks the file's executor to detach every mapped node. Without an executor, this process becomes
// the file's writer, detaches them with `detach_as_writer`, and keeps the lock.
Status detach_mapped_nodes(const PoolFile& file, const std::function<Status()>& detach_as_writer) {
  constexpr Duration kTimeout = 10s;
  const ring::RingLayout layout(file.get_geometry());
  std::unique_ptr<PoolMapping> mapping;
  Runtime& runtime = get_system_runtime();
  for (const TimePoint deadline = runtime.get_time() + kTimeout; runtime.get_time() < deadline;
       runtime.sleep_for(1ms)) {
    RACKPOOL_ASSIGN(incarnations, list_mapped_incarnations(file));
    if (incarnations.empty()) return {};
    if (file.lock_as_writer()) return detach_as_writer();
    if (!mapping) {
      RACKPOOL_ASSIGN(new_mapping, PoolMapping::create(file, PoolMapping::Access::read_only));
      mapping = std::move(new_mapping);
      if (!mapping->set_writable(layout.shared_requests, ring::RingLayout::kPageBytes, true))
        return make_system_error("cannot map the pool's request lines");
    }
    for (const Incarnation incarnation : incarnations) {
      post_host_request(mapping->get_file_memory(), layout, MemoryModel(file.get_geometry()),
                        runtime,
                        {ring::HostRequest::Kind::detach, get_node_id(incarnation), incarnation});
    }
  }
  return make_error(ErrorCode::unavailable,
                    concatenate("the executor of pool file ", file.get_path(), " does not answer"));
}

// For a file that stays, whose checksum covers the port words.
Status write_detached_ports_in_session(const PoolFile& file) {
  const Result<std::unique_ptr<WriteSession>> session =
      WriteSession::begin(file, raise_tokens_of_stopped_file);
  // A file that is refused stays so, and its nodes must still stop.
  if (session) RACKPOOL_TRY(ring::RedoLog::flush_to_file(file));
  RACKPOOL_TRY(write_detached_ports(file));
  return session ? (*session)->end() : Status{};
}

Result<bool> has_extended_lock(const WordReader& read_words, const Layout& layout) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const std::uint64_t table_bytes = layout.locks.bucket_count * kLineBytes;
  for (std::uint64_t position = 0; position < table_bytes; position += kPartBytes) {
    std::vector<std::uint64_t> grants(std::min(kPartBytes, table_bytes - position) / kWordBytes);
    std::vector<std::uint64_t> extensions(grants.size());
    RACKPOOL_TRY(read_words(layout.lock_grants + position, grants));
    RACKPOOL_TRY(read_words(layout.lock_grants + table_bytes + position, extensions));
    for (std::size_t index = 0; index < grants.size(); ++index) {
      const PoolOffset offset = layout.lock_grants + position + index * kWordBytes;
      if (strip_canary(offset, grants[index]) != 0 && extensions[index] != 0) return true;
    }
  }
  return false;
}

void wait_for_extended_locks(const PoolFile& file) {
  wait_for_extended_locks(file.get_geometry(), std::bind_front(&PoolFile::read_words, &file));
}

// For the `file` back end. A node id does not identify a daemon, since an application can join with
// any id.
bool has_daemon(const PoolFile& file, std::span<const Incarnation> incarnations) {
  return std::ranges::any_of(incarnations, [&](Incarnation incarnation) {
    const PoolOffset offset =
        Geometry::get_port_offset(get_node_id(incarnation)) + offsetof(PortLine, host.machine);
    std::uint64_t process_id = 0;
    std::string process_name;
    if (file.read_words(offset, {&process_id, 1}))
      std::getline(std::ifstream(concatenate("/proc/", process_id, "/comm")), process_name);
    return process_name == "rackpool-node";
  });
}

// A killed process releases its locks when its last thread has exited.
void wait_for_writers(const PoolFile& file) {
  Runtime& runtime = get_system_runtime();
  const TimePoint deadline = runtime.get_time() + 500ms;
  do {
    wait_for_unused_executor(file);
    if (!file.has_writer()) return;
    runtime.sleep_for(5ms);
  } while (runtime.get_time() < deadline);
}

}  // namespace

void wait_for_extended_locks(const Geometry& geometry, const WordReader& read_words) {
  if (const Result<Layout> layout = Layout::parse(geometry);
      layout && has_extended_lock(read_words, *layout).value_or(true)) {
    get_system_runtime().sleep_for(LeaseTiming(layout->parameters, {}).lock_extension);
  }
}

Status check_pool_is_unused(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  wait_for_writers(file);
  RACKPOOL_TRY(file.check_has_no_writer());
  // The nodes of a `file` pool would replace an executor that has just been killed.
  if (file.get_geometry().is_native != 0 || !is_pool_in_use(file)) return {};
  return make_error(ErrorCode::conflict, concatenate("pool file ", path, " is in use by nodes"));
}

AttachedNodes::AttachedNodes(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::file_type type = status(path, error).type();
  is_file_missing_ =
      type == std::filesystem::file_type::not_found ||
      (type == std::filesystem::file_type::regular && !PoolFile::has_magic_number(path));
  if (type != std::filesystem::file_type::regular) return;
  is_released_ = migration::is_released_pool(path);
  if (Result<PoolFile> file = PoolFile::open_unverified(path))
    file_ = std::make_shared<PoolFile>(std::move(*file));
}

Status AttachedNodes::fence_all_nodes() const {
  // The file's nodes fence themselves, and its settings are lost with it.
  if (is_file_missing_ || is_released_) get_system_runtime().sleep_for(2s);
  if (!file_) return {};
  const PoolFile& file = *file_;
  RACKPOOL_TRY(detach_mapped_nodes(file, [&] { return write_detached_ports(file); }));
  wait_for_unused_executor(file);
  wait_for_extended_locks(file);
  return {};
}

Status AttachedNodes::fence_remaining_applications() const {
  if (!file_) return {};
  const PoolFile& file = *file_;
  RACKPOOL_ASSIGN(incarnations, list_mapped_incarnations(file));
  Status status;
  if (!incarnations.empty()) {
    wait_for_next_executor(file);
    if (file.get_geometry().is_native == 0 ? has_daemon(file, incarnations) : file.has_writer())
      return {};
    status = detach_mapped_nodes(file, [&] { return write_detached_ports_in_session(file); });
    wait_for_unused_executor(file);
  }
  wait_for_extended_locks(file);
  return status;
}

}  // namespace rackpool
