// The implementation of Session, for values and pages alike.
#pragma once

#include <memory>

#include "core/index/index_reader.h"
#include "core/node/member.h"
#include "core/node/session_writer.h"

namespace rackpool::detail {

// One thread uses it at a time. Every operation registers that thread with the port, and ends with
// `is_attached`.
class SessionState {
 public:
  SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot);
  ~SessionState();

  [[nodiscard]] Member& get_member() const { return *member_; }
  [[nodiscard]] const std::shared_ptr<Member>& share_member() const { return member_; }
  [[nodiscard]] SectionStack& get_sections() { return sections_; }
  [[nodiscard]] SessionWriter& get_writer() { return writer_; }

  // As Session::get_batch. The objects in `found` stay readable while an outer section is open.
  [[nodiscard]] Status look_up(ObjectKind kind, std::span<Lookup> lookups,
                               std::span<FoundObject> found = {});
  // Reads a range of an object that the open section has found.
  [[nodiscard]] Status load(const FoundObject& object, std::size_t offset, MutableBytes output);

 private:
  // Repeats `lookups`, whose first pass gave `trace`, until they show all or none of each
  // transaction.
  void confirm_batch(std::span<Lookup> lookups, std::span<FoundObject> found,
                     TransactionTrace trace);

  std::shared_ptr<Member> member_;
  SectionStack sections_;
  IndexReader reader_;
  SessionWriter writer_;
  // TransactionTable::load_commit_count at some time before the current call.
  std::uint64_t known_commit_count_ = 0;
};

}  // namespace rackpool::detail
