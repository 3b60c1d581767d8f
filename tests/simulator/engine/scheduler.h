// A discrete-event scheduler. Every simulated thread has a core of its own: a step costs it a
// duration of virtual time, and the thread that is due first runs next. The durations, which the
// step policy draws from the seed, therefore decide the whole interleaving.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "rackpool/types.h"
#include "simulator/engine/fiber.h"

namespace rackpool::simulation {

struct Task;

// The threads that pause and crash together.
struct Process {
  std::string name;
  // The node that the process runs, or -1.
  int node_index = -1;
  bool is_paused = false;
  bool is_crashed = false;
  // Tasks that became due while the process was paused.
  std::vector<Task*> parked_tasks;
  std::vector<Task*> mutex_waiters;
};

// A simulated thread.
struct Task {
  std::uint32_t id = 0;
  std::string name;
  Process* process = nullptr;
  // Deleted when it returns. The captures of an unfinished task must never be destroyed.
  std::function<void()>* body = nullptr;
  std::unique_ptr<Fiber> fiber;
  // The address that the task waits on, or null.
  const void* channel = nullptr;
  // Identifies the task's one valid entry in the queue.
  std::uint64_t ticket = 0;
  // The site of the task's previous step.
  std::uint32_t previous_site = 0;
  // Distinguishes the same site in different calls of the public API.
  std::uint32_t activity = 0;
  // When the task last began or finished a call of the public API.
  Duration progress_time{};
  bool is_finished = false;
};

class Scheduler {
 public:
  // Returns how long the current task takes for a step at `site`. It may inject a fault.
  using StepPolicy = std::function<Duration(std::uint32_t site)>;

  // At most one scheduler exists at a time.
  Scheduler();
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler();

  // Returns the scheduler that exists, or null.
  [[nodiscard]] static Scheduler* get_instance();

  void set_step_policy(StepPolicy policy) { step_policy_ = std::move(policy); }
  Process& create_process(std::string name, int node_index = -1);
  Task& start_task(Process& process, std::string name, std::function<void()> body);
  // Runs tasks until one calls `stop` or none can run. Unfinished tasks never unwind.
  void run();

  [[nodiscard]] Duration get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }
  [[nodiscard]] Task& get_current_task() const {
    return acting_task_ != nullptr ? *acting_task_ : *current_;
  }
  // Calls `action`, which takes no step, as if `task` were the current one.
  void run_as_task(Task& task, const std::function<void()>& action) {
    acting_task_ = &task;
    action();
    acting_task_ = nullptr;
  }

  // The following are called by tasks.
  [[noreturn]] void stop();
  void take_step(std::uint32_t site);
  void sleep_for(Duration duration) { wait_on(nullptr, duration); }
  void wait_on(const void* channel, Duration timeout);
  void wake_all(const void* channel);
  void wait_for_unlock(const bool& is_locked);
  void join_task(const Task& task);
  // A task that pauses or crashes its own process runs on until its next step.
  void resume_process(Process& process);

 private:
  struct Entry {
    Duration due;
    std::uint64_t ticket;
    Task* task;

    bool operator>(const Entry& other) const {
      return due != other.due ? due > other.due : ticket > other.ticket;
    }
  };

  static void run_current_task();
  std::vector<Task*>& get_waiters(const void* channel) {
    return channel_waiters_[reinterpret_cast<std::uintptr_t>(channel) % channel_waiters_.size()];
  }
  void enqueue_task(Task& task, Duration delay);
  void release_mutex_waiters(Process& process);
  // Returns null if no task can ever run.
  Task* pop_next_task();
  void switch_to_next_task();

  Fiber main_fiber_;
  std::deque<Process> processes_;
  std::deque<Task> tasks_;
  // By hash of the channel.
  std::array<std::vector<Task*>, 1021> channel_waiters_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  StepPolicy step_policy_ = [](std::uint32_t) { return Duration(1); };
  Task* current_ = nullptr;
  Task* acting_task_ = nullptr;
  // A finished task whose stack can be recycled once another task runs.
  Task* finished_task_ = nullptr;
  Duration now_{};
  std::uint64_t last_ticket_ = 0;
  std::uint64_t step_count_ = 0;
};

}  // namespace rackpool::simulation
