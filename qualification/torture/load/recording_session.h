// A session whose calls verify what they return and append themselves to the history.
#pragma once

#include <optional>
#include <vector>

#include "core/base/checked_optional.h"
#include "qualification/load/random.h"
#include "qualification/torture/history/history_file.h"
#include "qualification/torture/load/payload.h"
#include "rackpool/node.h"

namespace rackpool::torture {

// A version that a client has seen, for a conditional publish.
struct SeenValue {
  ValueHeader header;
  Version version;
};

// One thread uses it.
class RecordingSession {
 public:
  RecordingSession(Node& node, const HistoryWriter& history, std::uint8_t client);
  RecordingSession(const RecordingSession&) = delete;
  RecordingSession& operator=(const RecordingSession&) = delete;
  ~RecordingSession();

  // Replaces the session by one on the node's current incarnation. Returns whether there is one.
  [[nodiscard]] bool reopen(Duration timeout);
  // Whether there is a session, and none of its calls has reported a fence.
  [[nodiscard]] bool is_usable() const { return session_.has_value() && !is_fenced_; }
  [[nodiscard]] bool has_session() const { return session_.has_value(); }
  [[nodiscard]] Session& get_session() { return get_checked(session_); }
  [[nodiscard]] Random& get_random() { return random_; }
  [[nodiscard]] const HistoryWriter& get_history() const { return history_; }

  // Returns the record of a call that starts now.
  [[nodiscard]] Record begin_call(RecordKind kind, std::uint64_t subject = 0) const;
  // Records that `call`, which changes the pool, is about to be made.
  void record_invocation(Record call) const;
  // Sets the outcome and, unless it is set, the end of `call`.
  template <typename T>
  void complete_call(Record& call, const Result<T>& result) {
    if (call.end == 0) call.end = get_timestamp();
    if (!result) call.outcome = classify_error(result.error());
  }
  template <typename T>
  void record_call(Record call, const Result<T>& result) {
    complete_call(call, result);
    history_.append(call);
  }
  void append_records(std::span<const Record> records) const { history_.append(records); }
  // Tells the checker that this client has no call in progress.
  void record_progress(std::uint64_t lookup_count = 0, std::uint64_t hit_count = 0,
                       std::uint64_t update_count = 0) const;

  // Returns `size` bytes of a private buffer, filled with a marker.
  [[nodiscard]] MutableBytes prepare_output(std::size_t size);
  // Completes `call`, a read into an `output` from prepare_output, and verifies the output.
  std::optional<SeenValue> complete_read(Record& call, const Result<ValueInfo>& result,
                                         Bytes output);
  // Returns the header of a value that no client has published.
  [[nodiscard]] ValueHeader make_header(std::uint32_t key, std::size_t size);
  // Returns the stored bytes of that value, in a private buffer.
  [[nodiscard]] Bytes make_value(const ValueHeader& header);

  // Recorded calls. Each returns its outcome. `read_value` copies up to `output_bytes`.
  Outcome read_value(std::uint32_t key, std::size_t output_bytes, std::optional<SeenValue>& seen);
  Outcome put_value(std::uint32_t key, std::size_t size);
  Outcome erase_value(std::uint32_t key, const std::optional<SeenValue>& expected = {});
  Outcome check_attached(bool is_drained = false);

  [[nodiscard]] Outcome classify_error(const Error& error);

 private:
  Node& node_;
  const HistoryWriter& history_;
  std::uint8_t client_;
  Random random_;
  std::optional<Session> session_;
  Incarnation incarnation_ = Incarnation::none;
  bool is_fenced_ = false;
  std::vector<std::byte> output_;
  std::vector<std::byte> value_;
};

// Non-zero.
[[nodiscard]] std::uint64_t digest_version(Version version);

}  // namespace rackpool::torture
