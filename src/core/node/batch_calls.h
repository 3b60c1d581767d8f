// Calls of a session that the gateway needs to batch its clients' commands. They are not part of
// the public library.
#pragma once

#include <memory>

#include "core/base/runtime.h"
#include "rackpool/session.h"

namespace rackpool {

// As `look_up_values`, but it returns placeholders as values; see core/base/placeholder.h.
[[nodiscard]] Status look_up_with_placeholders(Session& session, std::span<Lookup> lookups);
// The same for Session::get_snapshot, which here fails with `timeout` if the keys keep changing
// until `deadline`.
[[nodiscard]] Status get_snapshot_until(Session& session, std::span<Lookup> lookups,
                                        TimePoint deadline);
// Fails with `invalid_argument` unless a value can have `key`.
[[nodiscard]] Status check_value_key(Key key);
// Erases the valid and distinct keys of `writes`, in no particular order, and sets their results as
// Session::erase would. Up to 256 share their round trips.
void erase_values(Session& session, std::span<Write> writes);

// While it exists, the session's writes that have not committed by `deadline` fail with `timeout`,
// without an effect. Only a commit whose request is already sent takes effect later.
class CommitDeadline {
 public:
  CommitDeadline(Session& session, TimePoint deadline);
  CommitDeadline(const CommitDeadline&) = delete;
  ~CommitDeadline();

 private:
  Session& session_;
};

// Tells whether a key that two passes of lookups miss was absent between them. One thread uses it
// at a time.
class EraseTracker {
 public:
  EraseTracker();
  ~EraseTracker();

  void begin_first_pass();
  void end_second_pass();
  // The first call after a second pass takes a round trip. It may also report an erase of another
  // key, or one that preceded the first pass.
  [[nodiscard]] bool may_have_erased(Session& session, const Key& key);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rackpool
