#include "services/device/replica_header.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::device {

Result<ReplicaHeader> read_header(const FileDescriptor& file) {
  ReplicaHeader header;
  const ssize_t size = ::pread(file.get(), &header, sizeof header, 0);
  if (size < 0) return make_system_error("cannot read the header of a replica");
  if (size == sizeof header && header.magic == ReplicaHeader::kMagic) return header;
  return make_error(ErrorCode::corrupt, "the header of a replica is damaged");
}

// The header is read again after the record, because a running device stores into it first.
Result<ReplicaAge> read_replica_age(const FileDescriptor& file) {
  const Result<ReplicaHeader> header = read_header(file);
  if (has_error(header, ErrorCode::corrupt)) return ReplicaAge::outdated;
  RACKPOOL_TRY(header);
  RACKPOOL_ASSIGN(state,
                  SessionRecord::load_state(get_record_user(file.get()), header->instance_id));
  if (state.generation == 0) return ReplicaAge::unrecorded;
  RACKPOOL_ASSIGN(latest_header, read_header(file));
  return latest_header.change_count >= state.round_count ? ReplicaAge::current
                                                         : ReplicaAge::outdated;
}

Result<std::unique_ptr<SessionRecord>> open_session_record(const FileDescriptor& file) {
  RACKPOOL_ASSIGN(header, read_header(file));
  RACKPOOL_ASSIGN(record, SessionRecord::open(get_record_user(file.get()), header.instance_id));
  SessionState& state = record->get_state();
  state.round_count = std::max(state.round_count, header.change_count);
  state.generation = 1;
  return std::move(record);
}

}  // namespace rackpool::device
