// The implementation of Session, for values and pages alike.
#pragma once

#include <memory>

#include "index/index_reader.h"
#include "index/index_writer.h"
#include "node/member.h"

namespace rackpool::detail {

// One thread uses it at a time. Every operation registers that thread with the port, and ends with
// `is_attached` unless a successful commit has proved the attachment.
class SessionState {
 public:
  SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot);
  ~SessionState();

  [[nodiscard]] Member& get_member() const { return *member_; }
  [[nodiscard]] const std::shared_ptr<Member>& share_member() const { return member_; }
  [[nodiscard]] SectionStack& get_sections() { return sections_; }

  // As Session::get_batch. The objects in `found` stay readable while an outer section is open.
  [[nodiscard]] Status look_up(ObjectKind kind, std::span<Lookup> lookups,
                               std::span<FoundObject> found = {});
  // Reads a range of an object that the open section has found.
  [[nodiscard]] Status load(const FoundObject& object, std::size_t offset, MutableBytes output);

  // Validates the key and the size, and returns the request for a block that holds them. It waits
  // for space only if `may_wait`, and never inside a read section.
  [[nodiscard]] Result<AllocationRequest> make_request(ObjectKind kind, Key key,
                                                       std::size_t value_size,
                                                       bool may_wait = true);
  [[nodiscard]] Result<Version> put(ObjectKind kind, Key key, Bytes value,
                                    const std::optional<Version>& expected, bool may_wait = true);
  [[nodiscard]] Status erase(ObjectKind kind, Key key, const std::optional<Version>& expected = {});

 private:
  // Repeats `attempt`, each time in a section of its own, until it asks for no retry.
  template <typename Attempt>
  Commit commit_with_retries(Attempt attempt);
  Status get_commit_status(Commit::Outcome outcome);
  // Counts the block as garbage: it was unlinked, or will never be linked.
  void discard_block(Slot slot);
  std::uint64_t take_sequence_number();

  std::shared_ptr<Member> member_;
  SectionStack sections_;
  IndexReader reader_;
  IndexWriter writer_;
  Appender appender_;
  const std::uint64_t lease_tick_count_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t end_sequence_ = 0;
  // Scratch.
  std::vector<std::byte> object_buffer_;
};

}  // namespace rackpool::detail
