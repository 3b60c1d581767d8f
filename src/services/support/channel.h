// The queue and the worker threads that connect the stages of a layer load.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <limits>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "core/base/parallel.h"

namespace rackpool::image {

// A bounded queue. Thread-safe.
template <typename T>
class Channel {
 public:
  explicit Channel(std::size_t capacity) : capacity_(capacity) {}

  // Waits for space. Returns false if the channel is closed.
  bool push(T item) {
    std::unique_lock lock(mutex_);
    not_full_.wait(lock, [&] { return is_closed_ || items_.size() < capacity_; });
    if (is_closed_) return false;
    items_.push_back(std::move(item));
    lock.unlock();
    not_empty_.notify_one();
    return true;
  }

  // Waits for an item. Returns nullopt once the channel is closed and empty.
  [[nodiscard]] std::optional<T> pop() {
    std::unique_lock lock(mutex_);
    not_empty_.wait(lock, [&] { return is_closed_ || !items_.empty(); });
    return take_item(lock);
  }

  // Returns nullopt if the channel is empty.
  [[nodiscard]] std::optional<T> try_pop() {
    std::unique_lock lock(mutex_);
    return take_item(lock);
  }

  [[nodiscard]] std::size_t get_size() {
    const std::lock_guard lock(mutex_);
    return items_.size();
  }
  [[nodiscard]] bool is_empty() { return get_size() == 0; }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    not_empty_.notify_all();
    not_full_.notify_all();
  }

 private:
  std::optional<T> take_item(std::unique_lock<std::mutex>& lock) {
    if (items_.empty()) return std::nullopt;
    std::optional<T> item = std::move(items_.front());
    items_.pop_front();
    lock.unlock();
    not_full_.notify_one();
    return item;
  }

  const std::size_t capacity_;
  std::mutex mutex_;
  std::condition_variable not_empty_;
  std::condition_variable not_full_;
  std::deque<T> items_;
  bool is_closed_ = false;
};

// Runs tasks in the order of submission. Callers bound how many they have outstanding. The
// destructor runs the remaining tasks. Thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(unsigned thread_count) : thread_count_(thread_count) {}
  ~WorkerPool() { tasks_.close(); }

  [[nodiscard]] unsigned get_thread_count() const { return thread_count_; }

  // The future holds the Result of catch_exceptions(function), and never an exception. If the pool
  // has no thread and cannot create one, it holds that error, and `function` does not run.
  template <typename Function>
  auto submit_task(Function function) {
    using TaskResult = decltype(catch_exceptions(function));
    const Status status = add_thread();
    std::packaged_task<TaskResult()> task([status, function = std::move(function)]() mutable {
      return status.and_then([&] { return catch_exceptions(function); });
    });
    auto future = task.get_future();
    if (status) {
      tasks_.push(std::packaged_task<void()>(std::move(task)));
    } else {
      task();
    }
    return future;
  }

 private:
  // Threads start on demand, so that a small layer starts few. Fails only if there is none.
  Status add_thread() {
    const std::lock_guard lock(mutex_);
    if (threads_.size() == thread_count_) return {};
    Status status = start_thread(threads_.emplace_back(), [this] {
      while (auto task = tasks_.pop()) (*task)();
    });
    if (!status) threads_.pop_back();
    return threads_.empty() ? status : Status{};
  }

  const unsigned thread_count_;
  Channel<std::packaged_task<void()>> tasks_{std::numeric_limits<std::size_t>::max()};
  std::mutex mutex_;
  std::vector<std::jthread> threads_;
};

}  // namespace rackpool::image
