#include "simulator/engine/scheduler.h"

#include "core/base/errors.h"

namespace rackpool::simulation {
namespace {

// A longer timeout counts as none.
constexpr Duration kMaxTimeout = std::chrono::hours(24 * 365);

Scheduler* instance = nullptr;

}  // namespace

Scheduler::Scheduler() {
  RACKPOOL_ASSERT(instance == nullptr);
  instance = this;
}

Scheduler::~Scheduler() { instance = nullptr; }

Scheduler* Scheduler::get_instance() { return instance; }

Process& Scheduler::create_process(std::string name, int node_index) {
  return processes_.emplace_back(Process{.name = std::move(name), .node_index = node_index});
}

Task& Scheduler::start_task(Process& process, std::string name, std::function<void()> body) {
  Task& task = tasks_.emplace_back(Task{.id = static_cast<std::uint32_t>(tasks_.size()),
                                        .name = std::move(name),
                                        .process = &process,
                                        .body = new std::function(std::move(body)),
                                        .fiber = std::make_unique<Fiber>(&run_current_task)});
  enqueue_task(task, Duration::zero());
  return task;
}

void Scheduler::run() {
  current_ = pop_next_task();
  if (current_ != nullptr) main_fiber_.switch_to(*current_->fiber);
}

void Scheduler::run_current_task() {
  Scheduler& scheduler = *instance;
  Task& task = *scheduler.current_;
  (*task.body)();
  delete task.body;
  task.is_finished = true;
  scheduler.wake_all(&task);
  if (scheduler.finished_task_ != nullptr) scheduler.finished_task_->fiber.reset();
  scheduler.finished_task_ = &task;
  scheduler.release_mutex_waiters(*task.process);
  scheduler.switch_to_next_task();
}

void Scheduler::stop() {
  std::exchange(current_, nullptr)->fiber->switch_to(main_fiber_);
  std::abort();
}

void Scheduler::take_step(std::uint32_t site) {
  ++step_count_;
  const Duration duration = step_policy_(site);
  Process& process = *current_->process;
  current_->previous_site = site;
  release_mutex_waiters(process);
  if ((queue_.empty() || now_ + duration < queue_.top().due) && !process.is_paused &&
      !process.is_crashed) {
    now_ += duration;
    return;
  }
  enqueue_task(*current_, duration);
  switch_to_next_task();
}

void Scheduler::wait_on(const void* channel, Duration timeout) {
  Task& task = *current_;
  release_mutex_waiters(*task.process);
  task.channel = channel;
  if (channel != nullptr) get_waiters(channel).push_back(&task);
  if (timeout < kMaxTimeout) enqueue_task(task, std::max(timeout, Duration(1)));
  switch_to_next_task();
  if (std::exchange(task.channel, nullptr) != nullptr) std::erase(get_waiters(channel), &task);
}

void Scheduler::wake_all(const void* channel) {
  std::erase_if(get_waiters(channel), [&](Task* task) {
    if (task->channel != channel) return task->process->is_crashed;
    task->channel = nullptr;
    enqueue_task(*task, Duration::zero());
    return true;
  });
}

void Scheduler::wait_for_unlock(const bool& is_locked) {
  Task& task = *current_;
  release_mutex_waiters(*task.process);
  task.channel = &is_locked;
  task.process->mutex_waiters.push_back(&task);
  switch_to_next_task();
}

void Scheduler::join_task(const Task& task) {
  while (!task.is_finished) wait_on(&task, Duration::max());
}

void Scheduler::resume_process(Process& process) {
  process.is_paused = false;
  for (Task* task : std::exchange(process.parked_tasks, {})) enqueue_task(*task, Duration::zero());
}

void Scheduler::enqueue_task(Task& task, Duration delay) {
  task.ticket = ++last_ticket_;
  queue_.push({now_ + delay, task.ticket, &task});
}

// Mutex::unlock has no hook, so the waiters are examined whenever a task of their process yields.
void Scheduler::release_mutex_waiters(Process& process) {
  if (process.mutex_waiters.empty()) return;
  std::erase_if(process.mutex_waiters, [&](Task* task) {
    if (*static_cast<const bool*>(task->channel)) return false;
    task->channel = nullptr;
    enqueue_task(*task, Duration::zero());
    return true;
  });
}

Task* Scheduler::pop_next_task() {
  while (!queue_.empty()) {
    const Entry entry = queue_.top();
    queue_.pop();
    Task& task = *entry.task;
    if (entry.ticket != task.ticket || task.process->is_crashed) continue;
    task.ticket = 0;
    if (!task.process->is_paused) {
      now_ = entry.due;
      return &task;
    }
    if (std::ranges::count(task.process->parked_tasks, &task) == 0) {
      task.process->parked_tasks.push_back(&task);
    }
  }
  return nullptr;
}

void Scheduler::switch_to_next_task() {
  Task* previous = std::exchange(current_, pop_next_task());
  if (current_ == previous) return;
  previous->fiber->switch_to(current_ != nullptr ? *current_->fiber : main_fiber_);
}

}  // namespace rackpool::simulation
