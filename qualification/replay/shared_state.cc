#include "qualification/replay/shared_state.h"

#include <linux/futex.h>
#include <unistd.h>

#include <climits>

namespace rackpool::replay {
namespace {

constexpr double kRegistryBytesPerSecond = 1.25e9;
constexpr Duration kRegistryFirstByteLatency = std::chrono::milliseconds(5);

}  // namespace

SharedState::SharedState(const Workload& workload, std::uint32_t writer_count, bool has_memcpy_peer)
    : nodes(workload.node_count),
      writers(writer_count),
      starts(workload.starts.size()),
      peer_starts(has_memcpy_peer ? workload.starts.size() : 0) {
  for (const Tenant& tenant : workload.tenants) key_checkers.emplace_back(tenant, writer_count);
}

// std::atomic::wait uses private futexes, which do not work between processes.
void SharedState::set_phase(Phase phase) {
  header_[0].phase = phase;
  ::syscall(SYS_futex, &header_[0].phase, FUTEX_WAKE, INT_MAX);
}

bool SharedState::wait_for_phase(Phase phase, TimePoint deadline) const {
  const auto nanoseconds = deadline.time_since_epoch().count();
  const timespec absolute_timeout{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  for (Phase current = get_phase(); current < phase; current = get_phase()) {
    if (Clock::now() >= deadline) return false;
    ::syscall(SYS_futex, &header_[0].phase, FUTEX_WAIT_BITSET, current, &absolute_timeout, nullptr,
              FUTEX_BITSET_MATCH_ANY);
  }
  return true;
}

TimePoint SharedState::request_registry_bytes(std::uint64_t byte_count,
                                              std::optional<TimePoint> previous_end_time) {
  Header& header = header_[0];
  header.registry_bytes += byte_count;
  const TimePoint first_byte_time = previous_end_time ? std::max(*previous_end_time, Clock::now())
                                                      : Clock::now() + kRegistryFirstByteLatency;
  const Duration transfer_time(
      static_cast<Duration::rep>(byte_count / kRegistryBytesPerSecond * 1e9));
  for (TimePoint idle_time = header.registry_idle_time;;) {
    const TimePoint end_time = std::max(idle_time, first_byte_time) + transfer_time;
    if (header.registry_idle_time.compare_exchange_weak(idle_time, end_time)) return end_time;
  }
}

void SharedState::report_violation(std::string_view message) {
  ++header_[0].violation_count;
  append_message(message);
}

void SharedState::report_error(std::string_view message) {
  ++header_[0].error_count;
  append_message(message);
}

void SharedState::append_message(std::string_view message) {
  const std::uint64_t index = header_[0].message_count++;
  if (index >= header_[0].messages.size()) return;
  Message& entry = header_[0].messages[index];
  entry.size = message.copy(entry.text.data(), entry.text.size());
}

std::vector<std::string> SharedState::get_messages() const {
  std::vector<std::string> messages;
  for (const Message& message : header_[0].messages) {
    if (message.size != 0) messages.emplace_back(message.text.data(), message.size);
  }
  return messages;
}

}  // namespace rackpool::replay
