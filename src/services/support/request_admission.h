// Shares a fixed number of request slots so that waiting requests cannot occupy all of them.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace rackpool::image {

// The requests of one operation, and those of one tenant among them, may each hold a fixed multiple
// of the slots that are still free. A group that is full thus leaves slots for the others.
// Thread-safe.
class RequestAdmission {
 public:
  // Holds a slot until it is destroyed. Null if the request was not admitted.
  using Ticket = std::shared_ptr<void>;

  explicit RequestAdmission(std::int64_t slot_count) : free_count_(slot_count) {}

  // `subject` is the key, lock name or image. An operation's only request is always admitted.
  [[nodiscard]] Ticket try_admit(const std::string& operation, const std::string& tenant,
                                 const std::string& subject);

 private:
  // A prefix of operation, tenant and subject.
  using Group = std::vector<std::string>;

  [[nodiscard]] std::int64_t count_requests(const Group& group) const;

  std::mutex mutex_;
  std::int64_t free_count_;
  // No count is zero.
  std::map<Group, std::int64_t> request_counts_;
};

}  // namespace rackpool::image
