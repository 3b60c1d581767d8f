// The first page of a replica's file, and the SessionRecord that it names.
#pragma once

#include <memory>
#include <string_view>

#include "core/base/file_descriptor.h"
#include "core/fabric/pool_file/session_record.h"

namespace rackpool::device {

// Of the names in a device's memory and in its snapshot.
inline constexpr std::string_view kReplicaPrefix = "replica-";

// The pool's address space follows its page.
struct ReplicaHeader {
  // "RPREPL01"
  static constexpr std::uint64_t kMagic = 0x31304c5045525052;

  std::uint64_t magic = kMagic;
  std::uint64_t pool_id = 0;
  std::uint64_t shard = 0;
  // Rises with each change, so that the process notices if an older copy overwrites the file.
  std::uint64_t change_count = 0;
  // The position of the last change. `record_number` is stored first, so a crash between the two
  // stores leaves a lower position.
  std::uint64_t term = 0;
  std::uint64_t record_number = 0;
  // Names the SessionRecord. It is the file's first replica id.
  std::uint64_t instance_id = 0;
};

// Fails with `corrupt` if `file` is no replica.
[[nodiscard]] Result<ReplicaHeader> read_header(const FileDescriptor& file);

enum class ReplicaAge { current, outdated, unrecorded };
// Compares `file` with its SessionRecord. A file without a valid header is `outdated`.
[[nodiscard]] Result<ReplicaAge> read_replica_age(const FileDescriptor& file);

// Creates the record if it is missing, and never lowers its count.
[[nodiscard]] Result<std::unique_ptr<SessionRecord>> open_session_record(
    const FileDescriptor& file);

}  // namespace rackpool::device
