#include "torture/load/page_operations.h"

#include <thread>

#include "rackpool/page_cache.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

Outcome read_range(RecordingSession& session, std::uint64_t source_index, std::uint64_t offset,
                   std::size_t size, bool may_fail) {
  const SourceContent content(source_index);
  std::vector<Record> records;
  bool has_loader_failed = false;
  const auto load = [&](std::uint64_t load_offset, MutableBytes output) -> Status {
    Record record = session.begin_call(RecordKind::page_load, source_index);
    if (session.get_random().draw_one_in(4)) std::this_thread::sleep_for(2ms);
    if (may_fail && session.get_random().draw_one_in(32)) {
      has_loader_failed = true;
      return make_error(ErrorCode::io_error, "injected loader failure");
    }
    content.fill_range(load_offset, output);
    record.value = load_offset;
    record.expected = output.size();
    record.end = get_timestamp();
    records.push_back(record);
    return {};
  };

  const MutableBytes output = session.prepare_output(size);
  Record call = session.begin_call(RecordKind::page_read, source_index);
  call.value = offset;
  call.expected = size;
  const Result<ReadOutcome> result = page_cache::read(
      session.get_session(), {content.get_key(), content.get_size(), load}, offset, output);
  if (has_loader_failed && has_error(result, ErrorCode::io_error)) {
    call.end = get_timestamp();
    call.outcome = Outcome::loader_failed;
  } else {
    session.complete_call(call, result);
  }
  if (result) call.outcome = content.verify_range(offset, output);
  if (call.outcome == Outcome::fenced && !is_filled_with(output, std::byte{0})) {
    call.outcome = Outcome::output_not_zeroed;
  }
  // The read comes first: the starts in a client's records must not decrease.
  records.insert(records.begin(), call);
  for (Record& record : records) record.outcome = call.outcome;
  session.append_records(records);
  return call.outcome;
}

}  // namespace

void run_page_read(RecordingSession& session, const Workload& workload) {
  constexpr std::uint64_t kMaxReadBytes = 96 << 10;
  Random& random = session.get_random();
  const std::uint64_t period = std::chrono::system_clock::now().time_since_epoch() / 50ms;
  const std::uint64_t source = random.draw_one_in(2) ? mix_bits(period) % workload.source_count
                                                     : random.draw_skewed(workload.source_count);
  const std::uint64_t source_bytes = SourceContent(source).get_size();
  const std::uint64_t offset = random.draw_below(source_bytes);
  read_range(session, source, offset,
             random.draw_between(1, std::min(source_bytes - offset, kMaxReadBytes)), true);
}

bool read_cold_source(RecordingSession& session) {
  constexpr std::uint64_t kReadBytes = 128 << 10;
  for (std::uint64_t offset = 0; offset < SourceContent(kColdSource).get_size();
       offset += kReadBytes) {
    if (read_range(session, kColdSource, offset, kReadBytes, false) != Outcome::ok) return false;
  }
  return true;
}

}  // namespace rackpool::torture
