#include "services/gateway/read_batch.h"

#include "core/node/scan_amender.h"

namespace rackpool::gateway {
namespace {

// A client's only GET has no order to keep, so one pass suffices for a value up to this size.
constexpr std::size_t kSingleValueBytes = 4096;
// A second pass copies about this much, which bounds its read section.
constexpr std::size_t kMaxPassBytes = 4 << 20;

bool is_answer(const Result<ValueInfo>& result) {
  return result || result.error().code == ErrorCode::not_found;
}

}  // namespace

void ReadBatch::finish_run(Run& run, std::size_t answered_count) {
  run.is_answered = true;
  run.client->reads_singly = answered_count == 0;
  if (answered_count == 0) return;
  run.client->take_requests(answered_count, reads_[run.first + answered_count - 1].request_end);
  answered_count_ += answered_count;
}

bool ReadBatch::try_answer_single_read(Run& run) {
  const Lookup& lookup = lookups_[run.first];
  const Result<ValueInfo>& result = lookup.result;
  if (!is_answer(result) || (result && result->size > lookup.output.size())) return false;
  ReplyWriter reply = run.client->make_reply_writer();
  result ? reply.add_bulk(to_text(lookup.output.first(result->size))) : reply.add_null();
  finish_run(run, 1);
  return true;
}

std::size_t ReadBatch::prepare_replies(Run& run) {
  const std::span lookups = std::span(lookups_).subspan(run.first, run.count);
  std::size_t total_bytes = 0;
  run.count = 0;
  for (const Lookup& lookup : lookups) {
    if (!is_answer(lookup.result) || total_bytes >= Client::kOutputPauseBytes) break;
    total_bytes += (lookup.result ? lookup.result->size : 0) + ReplyWriter::kMaxBulkOverheadBytes;
    ++run.count;
  }
  // The lookups point into the output, which therefore must not move.
  ByteQueue& output = run.client->output;
  std::ignore = output.reserve(total_bytes);
  run.client->update_buffer_charge();
  ReplyWriter reply = run.client->make_reply_writer();
  Read* read = &reads_[run.first];
  for (Lookup& lookup : lookups.first(run.count)) {
    read->reply_begin = output.get_size();
    if (lookup.result) {
      read->version = lookup.result->version;
      lookup.output = reply.extend_bulk(lookup.result->size);
    } else {
      read->version = kAbsent;
      reply.add_null();
    }
    ++read;
  }
  return total_bytes;
}

// The first read takes effect in the first pass, and the last may in the second. So the first
// changed value is kept if it fits its reply, and so is the first key that may have been erased.
std::size_t ReadBatch::count_ordered_reads(Session& session, const Run& run) {
  std::size_t count = 0;
  while (count < run.count) {
    const Lookup& lookup = lookups_[run.first + count];
    const Version version = reads_[run.first + count].version;
    if (lookup.result ? version == kAbsent || lookup.result->size != lookup.output.size()
                      : version != kAbsent || !is_answer(lookup.result))
      break;
    ++count;
    if (lookup.result
            ? lookup.result->version != version
            : count != 1 && count != run.count && erases_.may_have_erased(session, lookup.key))
      break;
  }
  return count;
}

void ReadBatch::confirm_replies(Session& session, std::span<Run> runs) {
  const std::size_t first = runs.front().first;
  std::ignore = look_up_values(
      session, std::span(lookups_).subspan(first, runs.back().first + runs.back().count - first));
  erases_.end_second_pass();
  for (Run& run : runs) {
    if (run.is_answered) continue;
    const std::size_t count = count_ordered_reads(session, run);
    if (count < run.count) run.client->output.truncate(reads_[run.first + count].reply_begin);
    finish_run(run, count);
  }
}

std::size_t ReadBatch::execute_reads(Session& session) {
  erases_.begin_first_pass();
  MutableBytes space = single_values_.reserve(runs_.size() * kSingleValueBytes);
  for (const Run& run : runs_) {
    if (run.count != 1) continue;
    lookups_[run.first].output = space.first(kSingleValueBytes);
    space = space.subspan(kSingleValueBytes);
  }
  // Each lookup has the error of the call.
  std::ignore = look_up_values(session, std::span(lookups_).first(count_));
  std::size_t first_index = 0;
  std::size_t pass_bytes = 0;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    if (run.count == 1 && try_answer_single_read(run)) {
      if (first_index == index) ++first_index;
    } else if (index != 0 && store_.get_tenant().buffer_bytes.is_exceeded()) {
      // Its requests wait until the event loop has sent replies or closed connections.
      run.is_answered = true;
    } else {
      pass_bytes += prepare_replies(run);
    }
    if (first_index <= index && (pass_bytes >= kMaxPassBytes || index + 1 == runs_.size())) {
      confirm_replies(session, std::span(runs_).subspan(first_index, index + 1 - first_index));
      first_index = index + 1;
      pass_bytes = 0;
    }
  }
  clear_reads();
  return std::exchange(answered_count_, 0);
}

void ReadBatch::clear_reads() {
  runs_.clear();
  count_ = 0;
}

}  // namespace rackpool::gateway
