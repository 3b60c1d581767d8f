#include "qualification/torture/load/unrecorded_writes.h"

namespace rackpool::torture {

void UnrecordedWrites::add_write(Record write, std::size_t max_count,
                                 const HistoryWriter& history) {
  write.end = write.start;
  write.outcome = Outcome::unknown;
  const std::scoped_lock lock(mutex_);
  if (!writes_.empty()) {
    writes_.back().end = write.start;
    writes_.back().outcome = Outcome::ok;
  }
  writes_.push_back(write);
  if (writes_.size() > max_count) writes_.pop_front();
  if (is_recording_) history.append(write);
}

void UnrecordedWrites::start_recording(const HistoryWriter& history) {
  const std::scoped_lock lock(mutex_);
  history.append(std::vector(writes_.begin(), writes_.end()));
  is_recording_ = true;
}

void UnrecordedWrites::stop_recording() {
  const std::scoped_lock lock(mutex_);
  is_recording_ = false;
}

}  // namespace rackpool::torture
