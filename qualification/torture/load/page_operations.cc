#include "qualification/torture/load/page_operations.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "core/page_cache/page_batch.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMaxReadBytes = 96 << 10;

// A source whose loader records its calls. Some loads are slow.
class RecordedSource {
 public:
  RecordedSource(RecordingSession& session, std::uint64_t index, bool may_fail)
      : session_(session), index_(index), content_(index), may_fail_(may_fail) {}

  [[nodiscard]] PageSource get_source() {
    return {
        content_.get_key(), content_.get_size(),
        [this](std::uint64_t offset, MutableBytes output) { return load_range(offset, output); }};
  }

  // Calls `read(output)` and verifies the output. Returns the outcome.
  template <typename Read>
  Outcome read_range(std::uint64_t offset, std::size_t size, Read read) {
    const MutableBytes output = session_.prepare_output(size);
    Record call = session_.begin_call(RecordKind::page_read, index_);
    call.value = offset;
    call.expected = size;
    const Result<ReadOutcome> result = read(output);
    const std::scoped_lock lock(mutex_);
    if (has_failed_ && has_error(result, ErrorCode::io_error)) {
      call.end = get_timestamp();
      call.outcome = Outcome::loader_failed;
    } else {
      session_.complete_call(call, result);
    }
    if (result) call.outcome = content_.verify_range(offset, output);
    if (call.outcome == Outcome::fenced && !is_filled_with(output, std::byte{0})) {
      call.outcome = Outcome::output_not_zeroed;
    }
    records_.push_back(call);
    return call.outcome;
  }

  // No load may be running.
  void append_records() {
    Record check = session_.begin_call(RecordKind::attachment_check);
    session_.complete_call(check, session_.get_session().check_attached());
    for (Record& record : records_) {
      if (record.kind == RecordKind::page_load) record.outcome = check.outcome;
    }
    records_.push_back(check);
    std::ranges::sort(records_, {}, &Record::start);
    session_.append_records(records_);
  }

 private:
  Status load_range(std::uint64_t offset, MutableBytes output) {
    Record record = session_.begin_call(RecordKind::page_load, index_);
    Random random(record.start);
    if (random.draw_one_in(4)) std::this_thread::sleep_for(2ms);
    content_.fill_range(offset, output);
    record.value = offset;
    record.expected = output.size();
    record.end = get_timestamp();
    const std::scoped_lock lock(mutex_);
    records_.push_back(record);
    if (!may_fail_ || !random.draw_one_in(32)) return {};
    // The page cache must not keep what a failed load left in its buffer.
    std::ranges::fill(output, std::byte{0xee});
    has_failed_ = true;
    return make_error(ErrorCode::io_error, "injected loader failure");
  }

  RecordingSession& session_;
  std::uint64_t index_;
  SourceContent content_;
  bool may_fail_;
  std::mutex mutex_;
  std::vector<Record> records_;
  bool has_failed_ = false;
};

Outcome read_once(RecordingSession& session, std::uint64_t index, std::uint64_t offset,
                  std::size_t size, bool may_fail) {
  RecordedSource source(session, index, may_fail);
  const Outcome outcome = source.read_range(offset, size, [&](MutableBytes output) {
    return page_cache::read(session.get_session(), source.get_source(), offset, output);
  });
  source.append_records();
  return outcome;
}

// Reads a few consecutive ranges, and abandons the rest of the range that it announced.
void read_sequentially(RecordingSession& session, std::uint64_t index, std::uint64_t offset) {
  RecordedSource source(session, index, /*may_fail=*/true);
  {
    const std::uint64_t end = SourceContent(index).get_size();
    PageReader reader(source.get_source());
    reader.announce_range(offset, end - offset);
    for (int count = 0; count < 4 && offset < end; ++count, offset += kMaxReadBytes) {
      const auto read = [&](MutableBytes output) {
        return reader.read(session.get_session(), offset, output);
      };
      if (source.read_range(offset, std::min(end - offset, kMaxReadBytes), read) != Outcome::ok)
        break;
    }
  }
  source.append_records();
}

// Reads a page as the image layer does, and then inserts, protects or erases it.
void use_single_page(RecordingSession& session, std::uint64_t index) {
  const SourceContent content(index);
  const Key key = content.get_key();
  const MutableBytes page = session.prepare_output(1 + (content.get_size() % (64 << 10)));
  Record call = session.begin_call(RecordKind::single_page, index);
  const Result<std::size_t> size = page_cache::read_page(session.get_session(), key, 0, page);
  session.complete_call(call, size);
  if (size)
    call.outcome = *size == page.size() ? content.verify_range(0, page) : Outcome::wrong_bytes;
  session.append_records({&call, 1});

  call = session.begin_call(RecordKind::single_page, index);
  if (!size) {
    content.fill_range(0, page);
    PageWrite write{key, page, page.size()};
    session.record_call(call,
                        page_cache::insert_pages(session.get_session(), {&write, 1}).and_then([&] {
                          return write.result;
                        }));
  } else if (session.get_random().draw_one_in(2)) {
    session.record_call(call, page_cache::protect_pages(session.get_session(), {&key, 1}, 1s));
  } else {
    session.record_call(call, page_cache::erase_page(session.get_session(), key));
  }
}

}  // namespace

void run_page_read(RecordingSession& session, const Workload& workload) {
  constexpr std::uint64_t kSinglePageCount = 256;
  Random& random = session.get_random();
  if (random.draw_one_in(4)) {
    use_single_page(session, workload.source_count + random.draw_log_uniform(kSinglePageCount));
    return;
  }
  const std::uint64_t period = std::chrono::system_clock::now().time_since_epoch() / 50ms;
  const std::uint64_t index = random.draw_one_in(2)
                                  ? mix_bits(period) % workload.source_count
                                  : random.draw_log_uniform(workload.source_count);
  const std::uint64_t source_bytes = SourceContent(index).get_size();
  const std::uint64_t offset = random.draw_below(source_bytes);
  if (random.draw_one_in(16)) {
    read_sequentially(session, index, offset);
  } else {
    const std::size_t size = random.draw_between(1, std::min(source_bytes - offset, kMaxReadBytes));
    read_once(session, index, offset, size, /*may_fail=*/true);
  }
}

bool read_cold_source(RecordingSession& session) {
  constexpr std::uint64_t kReadBytes = 128 << 10;
  for (std::uint64_t offset = 0; offset < SourceContent(kColdSource).get_size();
       offset += kReadBytes) {
    if (read_once(session, kColdSource, offset, kReadBytes, /*may_fail=*/false) != Outcome::ok) {
      return false;
    }
  }
  return true;
}

}  // namespace rackpool::torture
