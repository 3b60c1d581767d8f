#include "qualification/torture/load/recording_session.h"
#include "core/base/checked_optional.h"

#include <fmt/format.h>

#include <algorithm>

namespace rackpool::torture {
namespace {

constexpr std::byte kOutputMarker{0xa5};

// Whether a call left nothing in `bytes` that could come from the pool.
bool is_blank(Bytes bytes) {
  return is_filled_with(bytes, kOutputMarker) || std::ranges::all_of(bytes, [](std::byte byte) {
           return byte == kOutputMarker || byte == std::byte{0};
         });
}

}  // namespace

RecordingSession::RecordingSession(Node& node, const HistoryWriter& history, std::uint8_t client)
    : node_(node), history_(history), client_(client) {
  record_progress();
}

RecordingSession::~RecordingSession() {
  history_.append_event(begin_call(RecordKind::client_finished));
}

bool RecordingSession::reopen(Duration timeout) {
  session_.reset();
  Result<Session> session = node_.open_session(timeout);
  if (session) {
    incarnation_ = session->get_incarnation();
    session_.emplace(std::move(*session));
    is_fenced_ = false;
  } else if (!has_error(session, ErrorCode::unavailable)) {
    record_call(begin_call(RecordKind::attachment_check), session);
  }
  record_progress();
  return session_.has_value();
}

Record RecordingSession::begin_call(RecordKind kind, std::uint64_t subject) const {
  return {.start = get_timestamp(),
          .incarnation = incarnation_,
          .subject = subject,
          .node = static_cast<std::uint16_t>(node_.get_id()),
          .client = client_,
          .kind = kind};
}

void RecordingSession::record_invocation(Record call) const {
  call.end = call.start;
  call.is_invocation = 1;
  history_.append(call);
}

void RecordingSession::record_progress(std::uint64_t lookup_count, std::uint64_t hit_count,
                                       std::uint64_t update_count) const {
  Record record = begin_call(RecordKind::progress, hit_count);
  record.value = lookup_count;
  record.expected = update_count;
  history_.append_event(record);
}

MutableBytes RecordingSession::prepare_output(std::size_t size) {
  output_.assign(size, kOutputMarker);
  return output_;
}

std::optional<SeenValue> RecordingSession::complete_read(Record& call,
                                                         const Result<ValueInfo>& result,
                                                         Bytes output) {
  complete_call(call, result);
  if (!result) {
    const bool is_clean =
        call.outcome == Outcome::fenced ? is_filled_with(output, std::byte{0}) : is_blank(output);
    if (!is_clean) call.outcome = Outcome::output_not_zeroed;
    return std::nullopt;
  }
  SeenValue seen{.version = result->version};
  const std::size_t copied_bytes = std::min(result->size, output.size());
  call.outcome = verify_value(call.subject, result->size, output.first(copied_bytes), seen.header);
  call.value = seen.header.id;
  call.version = digest_version(result->version);
  if (call.outcome != Outcome::ok) return std::nullopt;
  if (!is_blank(output.subspan(copied_bytes))) call.outcome = Outcome::wrong_bytes;
  return seen;
}

ValueHeader RecordingSession::make_header(std::uint32_t key, std::size_t size) {
  const auto value_bytes = static_cast<std::uint32_t>(size);
  return {(random_() >> 1) | 1, incarnation_, key, value_bytes, value_bytes};
}

Bytes RecordingSession::make_value(const ValueHeader& header) {
  if (value_.size() < header.stored_bytes) value_.resize(header.stored_bytes);
  fill_value(header, value_);
  return Bytes(value_).first(header.stored_bytes);
}

Outcome RecordingSession::read_value(std::uint32_t key, std::size_t output_bytes,
                                     std::optional<SeenValue>& seen) {
  const KeyName name(key);
  const MutableBytes output = prepare_output(output_bytes);
  Record call = begin_call(RecordKind::read, key);
  seen = complete_read(call, get_checked(session_).get(name.get_key(), output), output);
  history_.append(call);
  return call.outcome;
}

Outcome RecordingSession::put_value(std::uint32_t key, std::size_t size) {
  const KeyName name(key);
  const ValueHeader header = make_header(key, size);
  const Bytes value = make_value(header);
  Record call = begin_call(RecordKind::put, key);
  call.value = header.id;
  record_invocation(call);
  const Result<Version> result = get_checked(session_).put(name.get_key(), value);
  complete_call(call, result);
  if (result) call.version = digest_version(*result);
  history_.append(call);
  return call.outcome;
}

Outcome RecordingSession::erase_value(std::uint32_t key, const std::optional<SeenValue>& expected) {
  const KeyName name(key);
  Record call = begin_call(RecordKind::erase, key);
  call.expected = expected ? expected->header.id : 0;
  record_invocation(call);
  complete_call(call,
                get_checked(session_).erase(
                    name.get_key(), expected ? std::optional(expected->version) : std::nullopt));
  history_.append(call);
  return call.outcome;
}

Outcome RecordingSession::check_attached(bool is_drained) {
  Record call = begin_call(RecordKind::attachment_check);
  call.variant = is_drained ? 1 : 0;
  complete_call(call, get_checked(session_).check_attached());
  history_.append(call);
  return call.outcome;
}

Outcome RecordingSession::classify_error(const Error& error) {
  const Outcome outcome = to_outcome(error.code);
  if (outcome == Outcome::fenced || outcome == Outcome::unknown) is_fenced_ = true;
  if (outcome == Outcome::undocumented_error || outcome == Outcome::corrupt) {
    fmt::print(stderr, "{} client {}: {}: {}\n", format_timestamp(get_timestamp()), client_,
               to_string(error.code), error.describe());
  }
  return outcome;
}

std::uint64_t digest_version(Version version) {
  return mix_bits(mix_bits(version.writer) + version.sequence) | 1;
}

}  // namespace rackpool::torture
