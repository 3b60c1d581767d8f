// Decides which signals `rackpool lock` forwards. It has two processes, the client and the
// supervisor, and a signal to both or to their group must reach the command once.
#pragma once

#include <csignal>
#include <cstdint>
#include <map>
#include <optional>

#include "core/base/runtime.h"

namespace rackpool::cli {

// Each `add_` function records one process's copy of a signal, and returns whether to forward it.
class SignalDeduplicator {
 public:
  struct Signal {
    int number = 0;
    std::uint32_t sender_pid = 0;

    friend bool operator==(const Signal&, const Signal&) = default;
  };

  // The supervisor's copy of a signal to the group must precede the client's.
  [[nodiscard]] bool add_supervisor_copy(Signal signal, bool is_for_group, TimePoint now) {
    GroupSignal& group = group_signals_[signal.number];
    // GroupSignalDetector reports only the first of the signals that were pending together.
    const bool is_recent = now < group.time + kRepetitionInterval && !has_other_signal_;
    const bool is_repetition = group.signal == signal && (is_recent || group.due_copy_count != 0);
    if (!is_for_group && !is_repetition) return pair_copy(signal, Receiver::supervisor, now);
    // Standard signals merge while they are pending, so the client can have fewer copies.
    const bool is_queued = group.signal == signal && signal.number >= SIGRTMIN;
    group = {signal, now, is_queued ? group.due_copy_count + 1 : 1};
    has_other_signal_ = false;
    return false;
  }

  [[nodiscard]] bool add_client_copy(Signal signal, bool is_command_in_group, TimePoint now) {
    GroupSignal& group = group_signals_[signal.number];
    // The client can also have more copies of a standard signal.
    const bool is_merged = signal.number < SIGRTMIN && now < group.time + kRepetitionInterval;
    if (group.signal != signal || (group.due_copy_count == 0 && !is_merged))
      return pair_copy(signal, Receiver::client, now);
    if (group.due_copy_count != 0) --group.due_copy_count;
    return !is_command_in_group;
  }

 private:
  // Equal signals within this time after one to the group are for the group too.
  static constexpr Duration kRepetitionInterval = std::chrono::milliseconds(100);
  // The longest time between the two `kill` calls of a sender such as `pkill`.
  static constexpr Duration kPairInterval = std::chrono::seconds(1);

  enum class Receiver { client, supervisor };
  struct GroupSignal {
    Signal signal;
    TimePoint time;
    // The client's copies that have not arrived yet.
    std::uint64_t due_copy_count = 0;
  };
  struct Copy {
    Signal signal;
    Receiver receiver;
    TimePoint time;
  };

  // Returns false if the signal that was forwarded last is the other process's copy.
  bool pair_copy(Signal signal, Receiver receiver, TimePoint now) {
    has_other_signal_ = true;
    const bool is_pair = unpaired_copy_ && unpaired_copy_->signal == signal &&
                         unpaired_copy_->receiver != receiver &&
                         now < unpaired_copy_->time + kPairInterval;
    unpaired_copy_ = is_pair ? std::nullopt : std::optional(Copy{signal, receiver, now});
    return !is_pair;
  }

  // By signal number.
  std::map<int, GroupSignal> group_signals_;
  // Whether a signal to one process has followed the latest one to the group.
  bool has_other_signal_ = false;
  std::optional<Copy> unpaired_copy_;
};

}  // namespace rackpool::cli
