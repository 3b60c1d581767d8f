// page_cache::read and PageReader.
//
// Invariants:
// 1. Extent `e` is loaded into `slots_[e % slots_.size()]`, by the reading thread or by a thread
//    that the slot owns. The reading thread touches a slot only after joining that thread.
// 2. The reading thread takes an extent's load lock before it starts a thread for it. A rack thus
//    has one thread for each extent in flight, however many nodes read the same bytes.
// 3. A read-ahead that fails is forgotten: the read that needs its bytes calls the loader itself.
#include <algorithm>
#include <system_error>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/page_cache/source_pages.h"

namespace rackpool {
namespace {

using detail::Access;
using page_cache::LoadedRange;
using page_cache::PageAccess;
using page_cache::SourcePages;

class SourceReader : public ProcessLocalState<SourceReader> {
 public:
  SourceReader(Session& session, const PageSource& source, bool reads_ahead)
      : source_(source),
        source_hash_(hash_text(source.key.name, hash_text(source.key.tenant, 0))),
        pages_(session, source),
        extent_bytes_(pages_.get_extent_bytes()),
        tuning_(Access::get_state(session).get_member().tuning),
        slots_(1 + (reads_ahead ? tuning_.read_ahead_extent_count : 0)) {}

  // The bytes before `announced_end` are certain to be read next.
  Result<ReadOutcome> read(Session& session, std::uint64_t offset, MutableBytes output,
                           std::uint64_t announced_begin, std::uint64_t announced_end) {
    if (Access::get_state(session).is_inherited()) {
      std::ranges::fill(output, std::byte{0});
      return make_inherited_error();
    }
    if (offset > source_.size || output.size() > source_.size - offset) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate(output.size(), " bytes at offset ", offset,
                                    " lie outside a source of ", source_.size, " bytes"));
    }
    ReadOutcome outcome;
    if (output.empty()) return session.check_attached().map([&] { return outcome; });
    update_window(offset, offset + output.size(), announced_begin, announced_end);
    if (offset != contiguous_end_) contiguous_begin_ = offset;
    contiguous_end_ = offset + output.size();
    const bool is_buffered =
        output.size() < pages_.get_page_bytes() / 2 && offset != contiguous_begin_;
    Status status = is_buffered ? read_through_buffer(session, offset, output, outcome)
                                : read_from_extents(session, offset, output, outcome);
    if (!status) std::ranges::fill(output, std::byte{0});
    return status.map([&] { return outcome; });
  }

 private:
  struct Slot {
    std::uint64_t extent_index = 0;
    std::unique_ptr<std::byte[]> buffer;
    LoadedRange range;
    std::atomic<bool> is_loading{false};
    // Last, so that its destructor joins before the buffer is freed.
    std::unique_ptr<Thread> thread;
  };

  // Speculation is a fixed share of the sequential run before this read, which bounds the bytes
  // that are fetched and never read by that share. One large read alone causes none.
  void update_window(std::uint64_t begin, std::uint64_t end, std::uint64_t announced_begin,
                     std::uint64_t announced_end) {
    // Unsigned: a step backwards is a long jump.
    const std::uint64_t step = begin / extent_bytes_ - last_extent_;
    if (step > slots_.size()) {
      run_begin_ = begin;
      next_ahead_extent_ = 0;
    } else if (step > 1) {
      // Each skipped extent may have been loaded needlessly, so the run loses the bytes that
      // allowed it.
      run_begin_ = std::min(
          begin, run_begin_ + (step - 1) * (tuning_.read_ahead_divisor + 1) * extent_bytes_);
    }
    last_extent_ = (end - 1) / extent_bytes_;
    if (announced_begin <= begin && end <= announced_end) {
      begin = announced_begin;
      end = std::min(announced_end, source_.size);
    }
    const std::uint64_t run_bytes = begin - std::min(begin, run_begin_);
    const std::uint64_t speculative_count = run_bytes / tuning_.read_ahead_divisor / extent_bytes_;
    last_window_extent_ =
        std::min((end - 1) / extent_bytes_ + speculative_count, (source_.size - 1) / extent_bytes_);
  }

  // Small contiguous reads share one lookup and one streamed copy. The buffer grows with the bytes
  // read so far and ends with the page, so it never causes a load.
  Status read_through_buffer(Session& session, std::uint64_t offset, MutableBytes output,
                             ReadOutcome& outcome) {
    const std::uint64_t page_bytes = pages_.get_page_bytes();
    if (!buffer_) buffer_ = std::make_unique_for_overwrite<std::byte[]>(page_bytes);
    while (!output.empty()) {
      if (offset - buffered_.offset >= buffered_.bytes.size()) {
        const std::uint64_t size =
            std::min({page_bytes - offset % page_bytes, source_.size - offset,
                      output.size() + offset - contiguous_begin_});
        buffered_ = {};
        RACKPOOL_TRY(read_from_extent(session, offset, {buffer_.get(), size}, outcome));
        buffered_ = {offset, {buffer_.get(), size}};
      }
      const Bytes available = buffered_.bytes.subspan(offset - buffered_.offset);
      const std::size_t size = std::min(available.size(), output.size());
      std::memcpy(output.data(), available.data(), size);
      output = output.subspan(size);
      offset += size;
    }
    return session.check_attached();
  }

  Status read_from_extents(Session& session, std::uint64_t offset, MutableBytes output,
                           ReadOutcome& outcome) {
    std::optional<SectionStack::PacedCall> call(Access::get_state(session).get_sections());
    if (RACKPOOL_MUTANT(pause_for_each_extent)) call.reset();
    while (!output.empty()) {
      const std::size_t size = std::min(output.size(), extent_bytes_ - offset % extent_bytes_);
      RACKPOOL_TRY(read_from_extent(session, offset, output.first(size), outcome));
      output = output.subspan(size);
      offset += size;
    }
    return {};
  }

  // A reader that continues through an extent that it had to wait for is not reusing it, however
  // slowly it reads. The node remembers where, since page_cache::read has no state of its own.
  Status read_from_extent(Session& session, std::uint64_t offset, MutableBytes output,
                          ReadOutcome& outcome) {
    const SectionStack::PacedCall call(Access::get_state(session).get_sections());
    PageUsage& usage = Access::get_state(session).get_member().page_usage;
    bool is_first_pass = usage.take_first_pass(source_hash_ + offset);
    RACKPOOL_TRY(copy_or_load(session, offset, output, is_first_pass, outcome));
    const std::uint64_t end = offset + output.size();
    if (is_first_pass && end % extent_bytes_ != 0) usage.record_first_pass(source_hash_ + end);
    return {};
  }

  Status copy_or_load(Session& session, std::uint64_t offset, MutableBytes output,
                      bool& is_first_pass, ReadOutcome& outcome) {
    const std::uint64_t extent_index = offset / extent_bytes_;
    Slot& slot = slots_[extent_index % slots_.size()];
    // If the pool lacks what the preceding read has loaded, it refuses pages. Without a buffer that
    // outlasts the read, each further read would load the whole extent again.
    const bool loads_whole_extent = !is_first_pass || slots_.size() > 1;
    // A warm stream has no recent miss, and so probes nothing.
    if (extent_index < cold_end_extent_) read_ahead(session, extent_index);
    while (true) {
      if (slot.extent_index == extent_index) {
        outcome.waited_for_load |= slot.is_loading.load();
        slot.thread.reset();
        const std::uint64_t position = offset - slot.range.offset;
        if (position < slot.range.bytes.size() &&
            output.size() <= slot.range.bytes.size() - position) {
          std::memcpy(output.data(), &slot.range.bytes[position], output.size());
          return session.check_attached();
        }
      }
      RACKPOOL_ASSIGN(is_present,
                      pages_.read_range(session, offset, output,
                                        is_first_pass ? PageAccess::probe : PageAccess::read));
      if (is_present) return {};

      outcome.waited_for_load = is_first_pass = true;
      record_missing_extent(extent_index);
      read_ahead(session, extent_index);
      RACKPOOL_ASSIGN(lock, pages_.lock_extent(session, extent_index, Duration::max()));
      if (!lock) continue;
      const MutableBytes buffer = prepare_slot(slot, extent_index);
      RACKPOOL_ASSIGN(range, pages_.load_extent(session, extent_index, buffer, offset,
                                                output.size(), loads_whole_extent));
      slot.range = range;
    }
  }

  void record_missing_extent(std::uint64_t extent_index) {
    cold_end_extent_ = extent_index + slots_.size();
  }

  MutableBytes prepare_slot(Slot& slot, std::uint64_t extent_index) {
    slot.thread.reset();
    slot.extent_index = extent_index;
    slot.range = {};
    if (!slot.buffer) slot.buffer = std::make_unique_for_overwrite<std::byte[]>(extent_bytes_);
    return {slot.buffer.get(), extent_bytes_};
  }

  // Starts a load of each extent of the window that is absent and that no other thread is loading.
  void read_ahead(Session& session, std::uint64_t extent_index) {
    const std::uint64_t last_extent =
        std::min(last_window_extent_, extent_index + slots_.size() - 1);
    std::uint64_t& next = next_ahead_extent_;
    for (next = std::max(next, extent_index + 1); next <= last_extent; ++next) {
      Slot& slot = slots_[next % slots_.size()];
      if (slot.is_loading.load()) return;
      if (pages_.contains_extent(session, next).value_or(true)) continue;
      record_missing_extent(next);
      Result<std::optional<LoadLock>> lock = pages_.lock_extent(session, next, Duration::zero());
      if (lock && *lock) start_load(session, slot, next, std::move(get_checked(*lock)));
    }
  }

  void start_load(Session& reading_session, Slot& slot, std::uint64_t extent_index, LoadLock lock) {
    const std::shared_ptr<Member>& member = Access::get_state(reading_session).share_member();
    SectionTable::Slot& section_slot = member->membership.get_sections().claim_slot();
    RACKPOOL_EVENT(read_ahead_started);
    const MutableBytes buffer = prepare_slot(slot, extent_index);
    slot.is_loading.store(true);
    // A std::function must be copyable, and a lock is not.
    const auto shared_lock = std::make_shared<std::optional<LoadLock>>(std::move(lock));
    try {
      slot.thread = member->runtime.start_thread(
          "pool-read-ahead", ThreadPriority::normal,
          [this, &slot, buffer, shared_lock, member, &section_slot] {
            Session session =
                Access::make_session(std::make_unique<detail::SessionState>(member, section_slot));
            slot.range = SourcePages(session, source_)
                             .load_extent(session, slot.extent_index, buffer, 0, 0)
                             .value_or(LoadedRange{});
            shared_lock->reset();
            slot.is_loading.store(false);
          });
    } catch (const std::system_error&) {
      // The process is at a thread limit; see invariant 3.
      member->membership.get_sections().release_slot(section_slot);
      slot.is_loading.store(false);
    }
  }

  const PageSource& source_;
  const std::uint64_t source_hash_;
  SourcePages pages_;
  const std::uint64_t extent_bytes_;
  const Tuning tuning_;
  // The reads that have followed each other without any gap, and the bytes after them.
  std::uint64_t contiguous_begin_ = 0;
  std::uint64_t contiguous_end_ = 0;
  std::unique_ptr<std::byte[]> buffer_;
  LoadedRange buffered_;
  // The current sequential run: its first byte and its last extent so far.
  std::uint64_t run_begin_ = 0;
  std::uint64_t last_extent_ = UINT64_MAX / 2;
  // Read-ahead has processed the extents before the first, and may go up to the second.
  std::uint64_t next_ahead_extent_ = 0;
  std::uint64_t last_window_extent_ = 0;
  // Reads before this extent continue the read-ahead even if they hit.
  std::uint64_t cold_end_extent_ = 0;
  std::vector<Slot> slots_;
};

}  // namespace

Result<ReadOutcome> page_cache::read(Session& session, const PageSource& source,
                                     std::uint64_t offset, MutableBytes output) {
  return SourceReader(session, source, /*reads_ahead=*/false).read(session, offset, output, 0, 0);
}

struct detail::PageReaderState {
  std::string tenant;
  std::string name;
  PageSource source;
  std::uint64_t announced_begin = 0;
  std::uint64_t announced_end = 0;
  // Made by the first read, whose session tells the page size.
  std::unique_ptr<SourceReader> reader;
};

PageReader::PageReader(PageSource source) : state_(std::make_unique<detail::PageReaderState>()) {
  source.key = {state_->tenant = source.key.tenant, state_->name = source.key.name};
  state_->source = std::move(source);
}

PageReader::PageReader(PageReader&&) noexcept = default;
PageReader& PageReader::operator=(PageReader&&) noexcept = default;
PageReader::~PageReader() = default;

void PageReader::announce_range(std::uint64_t offset, std::uint64_t size) {
  state_->announced_begin = offset;
  state_->announced_end = offset + std::min(size, UINT64_MAX - offset);
}

Result<ReadOutcome> PageReader::read(Session& session, std::uint64_t offset, MutableBytes output) {
  if (!state_->reader || state_->reader->is_inherited())
    state_->reader = std::make_unique<SourceReader>(session, state_->source, /*reads_ahead=*/true);
  return state_->reader->read(session, offset, output, state_->announced_begin,
                              state_->announced_end);
}

}  // namespace rackpool
