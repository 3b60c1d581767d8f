// The fast path of Lamport's mutual exclusion. It is safe under any timing, but hosts that overlap
// in it may all lose, so only the last of the contenders that start together enters it.

#include "core/pool/migration/device_claim.h"

#include "core/base/runtime.h"
#include "core/fabric/geometry.h"
#include "core/fabric/pool_file/format_version.h"

namespace rackpool::migration {
namespace {

constexpr std::uint64_t kContenderPosition = kMigrationClaimPosition;
constexpr std::uint64_t kCandidatePosition = kContenderPosition + kLineBytes;
constexpr std::uint64_t kGatePosition = kCandidatePosition + kLineBytes;
constexpr std::uint64_t kOwnerPosition = kGatePosition + kLineBytes;
constexpr Duration kContentionDelay = std::chrono::milliseconds(200);

}  // namespace

Status acquire_device_claim(const Storage& storage, std::uint64_t host_token) {
  Status status;
  const auto has_word = [&](std::uint64_t position, std::uint64_t expected) {
    const Result<std::uint64_t> word = storage.read_object<std::uint64_t>(position);
    if (!word) status = tl::unexpected(word.error());
    return word == expected;
  };
  const auto store_token = [&](std::uint64_t position) {
    return status && (status = storage.write_object(position, host_token));
  };
  if (has_word(kOwnerPosition, host_token)) return {};
  // Otherwise a process of this host was killed after it had closed the gate.
  bool has_closed_gate = has_word(kGatePosition, host_token);
  if (!has_closed_gate && has_word(kGatePosition, 0) && store_token(kContenderPosition)) {
    get_system_runtime().sleep_for(kContentionDelay);
    has_closed_gate = has_word(kContenderPosition, host_token) && store_token(kCandidatePosition) &&
                      has_word(kGatePosition, 0) && store_token(kGatePosition);
  }
  if (has_closed_gate && has_word(kCandidatePosition, host_token) && store_token(kOwnerPosition))
    return {};
  RACKPOOL_TRY(status);
  return make_error(
      ErrorCode::conflict,
      concatenate("another host is migrating it, and continues when it restarts. If that host is "
                  "off for good, zero the ",
                  4 * kLineBytes, " bytes at offset ", kMigrationClaimPosition, " of the device"));
}

Status release_device_claim(const Storage& storage) {
  for (const std::uint64_t position : {kOwnerPosition, kCandidatePosition, kGatePosition})
    RACKPOOL_TRY(storage.write_object(position, std::uint64_t{0}));
  return {};
}

}  // namespace rackpool::migration
