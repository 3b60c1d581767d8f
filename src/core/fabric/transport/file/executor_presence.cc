#include "core/fabric/transport/file/executor_presence.h"

#include <vector>

#include "core/base/backoff.h"
#include "core/base/errors.h"

namespace rackpool {

bool is_pool_in_use(const PoolFile& file) {
  // First, because a joining node releases this lock after its port is attached.
  if (file.is_incarnation_locked(kRequesterLock)) return true;
  std::vector<std::uint64_t> words(file.get_geometry().port_count * kWordsPerLine);
  if (!file.read_words(PoolOffset{0}, words)) return false;
  for (std::size_t index = 0; index < words.size(); index += kWordsPerLine) {
    const PortWord port = PortWord::decode(words[index]);
    if (port.state == PortState::attached && file.is_incarnation_locked(port.incarnation))
      return true;
  }
  return false;
}

Result<bool> is_session_abandoned(const PoolFile& file) {
  RACKPOOL_ASSIGN(superblock, read_superblock(file));
  if (!superblock.is_in_use() || file.has_writer() || is_pool_in_use(file)) return false;
  // The session may have ended since the first read.
  RACKPOOL_ASSIGN(latest, read_superblock(file));
  return latest == superblock;
}

void wait_for_unused_executor(const PoolFile& file) {
  if (file.get_geometry().is_native != 0) return;
  Backoff backoff(get_system_runtime(), std::chrono::microseconds(500),
                  std::chrono::milliseconds(10));
  while (file.is_incarnation_locked(kServerLock) && !is_pool_in_use(file)) backoff.sleep();
}

}  // namespace rackpool
