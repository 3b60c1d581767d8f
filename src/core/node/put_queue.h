// A session's asynchronous puts, from their submission until their completions are collected.
#pragma once

#include <deque>
#include <vector>

#include "core/base/process_local.h"
#include "rackpool/session.h"

namespace rackpool {

class SessionWriter;

// One thread uses it at a time. It copies each put, and performs them in groups.
class PutQueue {
 public:
  // Every put fails once `origin` is inherited.
  PutQueue(SessionWriter& writer, const ProcessOrigin& origin) : writer_(writer), origin_(origin) {}

  // As in Session.
  void submit_put(const Write& write, std::uint64_t tag);
  [[nodiscard]] std::size_t collect_completions(std::span<PutCompletion> completions);
  [[nodiscard]] std::size_t get_pending_count() const { return completions_.size(); }
  // Returns when every submitted put has its result.
  void finish_puts() {
    if (!writes_.empty()) [[unlikely]] {
      perform_writes();
    }
  }

 private:
  std::string_view copy_bytes(std::string_view bytes);
  void perform_writes();

  SessionWriter& writer_;
  const ProcessOrigin& origin_;
  // The puts that have not started. Their keys and values point into `bytes_`, which therefore
  // grows only while it is empty.
  std::vector<Write> writes_;
  std::vector<char> bytes_;
  // One for each pending put. The last `writes_.size()` have no result yet.
  std::deque<PutCompletion> completions_;
};

}  // namespace rackpool
