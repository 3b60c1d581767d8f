#include "services/mount/prefetch/prefetcher.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <map>

#include "core/base/errors.h"
#include "services/mount/layers/mount_layout.h"
#include "services/mount/prefetch/prefetch_process.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

// Holds the longest trace.
constexpr int kSocketBufferBytes = 4 << 20;

// Calls `visit` with each part of `range` that lies in one aligned 2 MiB, and with the index of
// that.
void visit_folio_parts(const PrefetchRange& range, const auto& visit) {
  const std::uint64_t end = std::uint64_t{range.first_block} + range.block_count;
  for (std::uint64_t block = range.first_block; block < end;) {
    const std::uint64_t index = block / kHugeFolioBlockCount;
    const std::uint64_t next_block = std::min(end, (index + 1) * kHugeFolioBlockCount);
    visit(index, block, next_block - block);
    block = next_block;
  }
}

// Makes each aligned 2 MiB that `ranges` cover together one range, at the position of its first
// part. Rounding up partly covered ones gained nothing (journal/decisions/warm-nodes.md).
std::vector<PrefetchRange> align_to_huge_folios(std::span<const PrefetchRange> ranges) {
  struct Folio {
    std::uint64_t block_count = 0;
    bool is_listed = false;
  };
  std::map<std::pair<std::string_view, std::uint64_t>, Folio> folios;
  for (const PrefetchRange& range : ranges) {
    visit_folio_parts(range, [&](std::uint64_t index, std::uint32_t, std::uint32_t block_count) {
      folios[{range.path, index}].block_count += block_count;
    });
  }
  std::vector<PrefetchRange> aligned_ranges;
  for (const PrefetchRange& range : ranges) {
    bool follows_small_part = false;
    visit_folio_parts(range, [&](std::uint32_t index, std::uint32_t first_block,
                                 std::uint32_t block_count) {
      Folio& folio = folios[{range.path, index}];
      const bool is_small = folio.block_count < kHugeFolioBlockCount;
      if (std::exchange(follows_small_part, is_small) && is_small) {
        aligned_ranges.back().block_count += block_count;
      } else if (is_small) {
        aligned_ranges.push_back({range.path, first_block, block_count});
      } else if (!std::exchange(folio.is_listed, true)) {
        aligned_ranges.push_back({range.path, index * kHugeFolioBlockCount, kHugeFolioBlockCount});
      }
    });
  }
  return aligned_ranges;
}

}  // namespace

bool Prefetcher::is_available() const {
  return ::access((directory_ / kLoopMarkerName).c_str(), F_OK) != 0;
}

void Prefetcher::prefetch_ranges(std::uint64_t tree_number, std::span<const PrefetchRange> ranges) {
  if (ranges.empty() || !is_available()) return;
  std::string batch;
  for (const PrefetchRange& range : align_to_huge_folios(ranges)) {
    batch += concatenate(tree_number, ' ', range.first_block, ' ', range.block_count, ' ',
                         range.path, '\0');
    if (batch.size() >= kMaxPrefetchMessageBytes / 2) send_batch(std::exchange(batch, {}));
  }
  if (!batch.empty()) send_batch(batch);
}

bool Prefetcher::is_read_ahead(pid_t thread_id) const {
  const pid_t group_id = ::getpgid(thread_id);
  return group_id < 0 ? errno == ESRCH : group_id != 0 && group_id == pid_;
}

void Prefetcher::send_batch(std::string_view batch) {
  const std::scoped_lock lock(mutex_);
  if (pid_ == 0 || ::waitpid(pid_, nullptr, WNOHANG) != 0) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
    socket_ = FileDescriptor(ends[0]);
    const FileDescriptor child_end(ends[1]);
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kSocketBufferBytes, sizeof(int));
    pid_ = spawn_process({program_, kPrefetchArgument, directory_},
                         {.is_detached = true, .descriptors = {child_end.get()}})
               .value_or(0);
  }
  ::send(socket_.get(), batch.data(), batch.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace rackpool::mount
