#include "core/fabric/pool_file/formatting_claim.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <fstream>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/geometry.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kGatePosition = 4096 - kLineBytes;
constexpr std::uint64_t kCandidatePosition = kGatePosition - kLineBytes;
constexpr std::uint64_t kContenderPosition = kCandidatePosition - kLineBytes;
constexpr std::uint64_t kOwnerPosition = kContenderPosition - kLineBytes;

// Far longer than a caller takes from finding the device empty to its first store.
constexpr Duration kContentionDelay = std::chrono::milliseconds(500);

}  // namespace

// Equal tokens imply the same inode in the same kernel, and thus the same lock.
Result<FormattingClaim> FormattingClaim::open(const std::filesystem::path& path,
                                              const DaxDevice& device, int descriptor) {
  struct stat status = {};
  std::string boot_id;
  if (TEMP_FAILURE_RETRY(flock(descriptor, LOCK_EX)) != 0 || fstat(descriptor, &status) != 0 ||
      !(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id)) {
    return make_system_error("cannot lock the DAX device or read the boot id");
  }
  const std::string identity = concatenate(boot_id, " ", status.st_dev, " ", status.st_ino);
  FormattingClaim claim(device, XXH3_64bits(identity.data(), identity.size()) | 1);
  claim.exchange_recorded_token(path);
  return claim;
}

// The record's lock proves that its writer is gone. A token is inherited only while it owns the
// claim, so hosts whose disks were cloned at any other time do not share one.
void FormattingClaim::exchange_recorded_token(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path directory = kHostStateDirectory;
  create_directories(directory, error);
  const auto record_path = (directory / canonical(path, error).filename()).concat(".formatter");
  record_ = ProcessLocalDescriptor::open(record_path, O_RDWR | O_CREAT | O_SYNC);
  if (TEMP_FAILURE_RETRY(flock(record_.get(), LOCK_EX)) != 0) return;
  if (std::uint64_t token = 0; read(record_.get(), &token, sizeof token) == sizeof token &&
                               token != 0 && has_word(kOwnerPosition, token)) {
    host_token_ = token;
  }
  std::ignore = pwrite(record_.get(), &host_token_, sizeof host_token_, 0);
}

// The fast path of Lamport's mutual exclusion is safe under any timing, but callers that overlap in
// it may all lose. So only the last of the contenders that start together enters it.
bool FormattingClaim::try_acquire() const {
  if (!store_word(kContenderPosition, host_token_)) return false;
  get_system_runtime().sleep_for(kContentionDelay);
  return has_word(kContenderPosition, host_token_) && store_word(kCandidatePosition, host_token_) &&
         has_word(kGatePosition, 0) && store_word(kGatePosition, host_token_) &&
         has_word(kCandidatePosition, host_token_) && store_word(kOwnerPosition, host_token_);
}

bool FormattingClaim::is_held() const { return has_word(kOwnerPosition, host_token_); }

void FormattingClaim::release() const { std::ignore = store_word(kOwnerPosition, 0); }

bool FormattingClaim::store_word(std::uint64_t position, std::uint64_t word) const {
  return device_.write_bytes(position, std::as_bytes(std::span(&word, 1)));
}

bool FormattingClaim::has_word(std::uint64_t position, std::uint64_t expected) const {
  std::uint64_t word = 0;
  return device_.read_bytes(position, std::as_writable_bytes(std::span(&word, 1))) &&
         word == expected;
}

}  // namespace rackpool
