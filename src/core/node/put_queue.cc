#include "core/node/put_queue.h"

#include <algorithm>

#include "core/node/session_writer.h"

namespace rackpool {
namespace {

constexpr std::size_t kMaxGroupSize = 256;
constexpr std::size_t kMaxGroupBytes = std::size_t{64} << 10;

}  // namespace

std::string_view PutQueue::copy_bytes(std::string_view bytes) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return {bytes_.data() + bytes_.size() - bytes.size(), bytes.size()};
}

void PutQueue::submit_put(const Write& write, std::uint64_t tag) {
  const std::size_t size = write.key.tenant.size() + write.key.name.size() + write.value.size();
  if (bytes_.size() + size > kMaxGroupBytes) finish_puts();
  writes_.reserve(kMaxGroupSize);
  bytes_.reserve(kMaxGroupBytes);
  // Nothing throws once the put has a completion.
  Write submitted = write;
  completions_.push_back({tag});
  Write& copy = writes_.emplace_back(std::move(submitted));
  // Copying a large value would cost more than the round trips that it could share.
  if (size > kMaxGroupBytes) return perform_writes();
  copy.key = {copy_bytes(write.key.tenant), copy_bytes(write.key.name)};
  copy.value =
      to_bytes(copy_bytes({reinterpret_cast<const char*>(write.value.data()), write.value.size()}));
  if (writes_.size() == kMaxGroupSize || bytes_.size() == kMaxGroupBytes) perform_writes();
}

void PutQueue::perform_writes() {
  if (origin_.is_inherited()) {
    for (Write& write : writes_) write.result = ProcessOrigin::make_inherited_error();
  } else {
    try {
      static_cast<void>(writer_.put_batch(writes_));
    } catch (const std::bad_alloc&) {
      // A second attempt could repeat a put, or read a large value that its caller has freed.
      for (Write& write : writes_) write.result = make_error(ErrorCode::outcome_unknown);
    }
  }
  auto completion = completions_.end() - std::ssize(writes_);
  for (Write& write : writes_) completion++->result = std::move(write.result);
  writes_.clear();
  bytes_.clear();
}

std::size_t PutQueue::collect_completions(std::span<PutCompletion> completions) {
  finish_puts();
  const auto count = std::min(std::ssize(completions), std::ssize(completions_));
  std::move(completions_.begin(), completions_.begin() + count, completions.begin());
  completions_.erase(completions_.begin(), completions_.begin() + count);
  return count;
}

}  // namespace rackpool
