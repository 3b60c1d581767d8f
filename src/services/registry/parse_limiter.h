// A parsed document takes up to 80 times the memory of its text, so few large ones are parsed at a
// time. Ordinary ones never wait.
#pragma once

#include <malloc.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <list>
#include <mutex>
#include <string>

#include "core/base/errors.h"
#include "services/support/channel.h"

namespace rackpool::registry {

// A tenant parses one large document at a time, so no single tenant makes another wait. Further
// tenants are served in round-robin order. Thread-safe.
class ParseLimiter {
 public:
  static constexpr std::size_t kMaxSmallDocumentBytes = 512 << 10;
  static constexpr std::ptrdiff_t kMaxParseCount = 2;

  // Returns the result of `parse`, or `io_error` if `stop_token` ends the wait.
  template <typename Function>
  [[nodiscard]] auto run_parser(const std::string& tenant, std::size_t document_bytes,
                                const std::stop_token& stop_token, const Function& parse)
      -> decltype(parse()) {
    if (document_bytes <= kMaxSmallDocumentBytes) return parse();
    QueueEntry entry(*this);
    if (!entry.wait_for_permit(tenant, stop_token))
      return make_error(ErrorCode::io_error, "the request was cancelled");
    const std::unique_lock first_worker_lock(first_worker_mutex_, std::try_to_lock);
    auto result = workers_[first_worker_lock ? 0 : 1].submit_task(std::cref(parse)).get();
    ::malloc_trim(0);
    return result;
  }

 private:
  class QueueEntry {
   public:
    explicit QueueEntry(ParseLimiter& limiter) : limiter_(limiter) {}
    QueueEntry(const QueueEntry&) = delete;
    ~QueueEntry() {
      const std::lock_guard lock(limiter_.mutex_);
      if (position_ != limiter_.tenants_.end()) limiter_.tenants_.erase(position_);
      limiter_.entry_removed_.notify_all();
    }

    bool wait_for_permit(const std::string& tenant, const std::stop_token& stop_token) {
      std::list<std::string>& tenants = limiter_.tenants_;
      std::unique_lock lock(limiter_.mutex_);
      const auto is_absent = [&] { return std::ranges::count(tenants, tenant) == 0; };
      if (!limiter_.entry_removed_.wait(lock, stop_token, is_absent)) return false;
      position_ = tenants.insert(tenants.end(), tenant);
      return limiter_.entry_removed_.wait(lock, stop_token, [&] {
        return std::distance(tenants.begin(), position_) < kMaxParseCount;
      });
    }

   private:
    ParseLimiter& limiter_;
    std::list<std::string>::iterator position_ = limiter_.tenants_.end();
  };

  std::mutex mutex_;
  std::condition_variable_any entry_removed_;
  // Each at most once. The first kMaxParseCount are parsing.
  std::list<std::string> tenants_;
  // malloc_trim leaves memory in the arena of each thread that has parsed, so only these parse,
  // and the second only while the first is busy.
  std::array<image::WorkerPool, kMaxParseCount> workers_{image::WorkerPool(1),
                                                         image::WorkerPool(1)};
  std::mutex first_worker_mutex_;
};

}  // namespace rackpool::registry
