// Merging a node's concurrent calls that would do the same work.
#pragma once

#include <condition_variable>
#include <map>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image {

struct SharedCallOptions {
  // Ends this caller's wait, and must end its function.
  std::stop_token stop_token;
  // A call that started earlier is waited for, but its result is not used.
  TimePoint earliest_start_time;
  // Called about once a second during a wait. Optional.
  std::function<void()> on_wait;
};

// Thread-safe.
template <typename T>
class SharedCalls {
 public:
  // Returns the result of the call of `key` that is in progress, or else of `function`. If that
  // call's own caller cancels it, one of its waiters runs `function` instead.
  [[nodiscard]] Result<T> run_call(const std::string& key, const SharedCallOptions& options,
                                   const std::function<Result<T>()>& function) {
    while (true) {
      std::unique_lock lock(mutex_);
      const auto [entry, is_new] = calls_.try_emplace(key, std::make_shared<Call>());
      const std::shared_ptr<Call> call = entry->second;
      lock.unlock();
      if (is_new) {
        const CallEnd call_end{*this, key, *call};
        Result<T> result = function();
        if (!options.stop_token.stop_requested()) call->result = result;
        return result;
      }
      RACKPOOL_TRY(wait_for_call(*call, options));
      if (call->result && call->start_time >= options.earliest_start_time)
        return get_checked(call->result);
    }
  }

 private:
  struct Call {
    const TimePoint start_time = std::chrono::steady_clock::now();
    // Written before `has_ended`.
    std::optional<Result<T>> result;
    bool has_ended = false;
    std::condition_variable_any ended;
  };

  // Wakes the waiters, after an exception too.
  struct CallEnd {
    SharedCalls& calls;
    const std::string& key;
    Call& call;

    ~CallEnd() {
      const std::lock_guard lock(calls.mutex_);
      calls.calls_.erase(key);
      call.has_ended = true;
      call.ended.notify_all();
    }
  };

  Status wait_for_call(Call& call, const SharedCallOptions& options) {
    while (true) {
      if (std::unique_lock lock(mutex_); call.ended.wait_for(
              lock, options.stop_token, std::chrono::seconds(1), [&] { return call.has_ended; })) {
        return {};
      }
      if (options.on_wait) options.on_wait();
      RACKPOOL_TRY(check_not_stopped(options.stop_token));
    }
  }

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Call>> calls_;
};

}  // namespace rackpool::image
