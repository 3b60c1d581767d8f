#include "core/node/object_appender.h"

#include "core/node/bulk_call.h"

namespace rackpool {
namespace {

// Objects share an allocation up to this fraction of a segment, which bounds what its end wastes.
constexpr std::uint64_t kRunsPerSegment = 32;

// Adds a run's bytes to a node's total for as long as it exists.
class InFlightBytes {
 public:
  InFlightBytes(std::atomic<std::uint64_t>& total_bytes, std::uint64_t bytes)
      : total_bytes_(total_bytes), bytes_(bytes), initial_total_bytes_(total_bytes += bytes) {}
  InFlightBytes(const InFlightBytes&) = delete;
  ~InFlightBytes() { total_bytes_ -= bytes_; }

  [[nodiscard]] std::uint64_t get_initial_total_bytes() const { return initial_total_bytes_; }

 private:
  std::atomic<std::uint64_t>& total_bytes_;
  const std::uint64_t bytes_;
  const std::uint64_t initial_total_bytes_;
};

}  // namespace

ObjectAppender::ObjectAppender(Port& port, const Layout& layout, Heap& heap, Allocator& allocator,
                               SignalBoard& signals, std::atomic<std::uint64_t>& next_sequence)
    : port_(port),
      layout_(layout),
      heap_(heap),
      allocator_(allocator),
      signals_(signals),
      node_sequence_(next_sequence),
      lease_tick_count_(layout.parameters.lease_duration / layout.parameters.tick_interval),
      appender_(heap),
      objects_(port, appender_) {}

PublishRun ObjectAppender::find_run(std::span<Publish> publishes) const {
  const std::uint64_t max_bytes =
      std::max(layout_.geometry.get_segment_bytes() / kRunsPerSegment, kSealBytes / 4);
  PublishRun run{};
  std::size_t count = 0;
  for (const Publish& publish : publishes) {
    const std::uint64_t block_bytes = publish.commit.object.get_block_bytes();
    if (count != 0 &&
        (run.bytes + block_bytes > max_bytes || publish.account != publishes[0].account))
      break;
    run.bytes += block_bytes;
    run.max_block_bytes = std::max(run.max_block_bytes, block_bytes);
    ++count;
  }
  run.publishes = publishes.first(count);
  return run;
}

[[gnu::always_inline]] inline void ObjectAppender::write_objects(std::span<Publish> publishes,
                                                                 PoolOffset offset) {
  for (Publish& publish : publishes) {
    Slot& object = publish.commit.object;
    object = Slot(object.get_tag(), offset, object.get_size_class());
    RACKPOOL_EVENT(object_added, publish.header.sequence, to_integer(offset));
    objects_.add_object(object, publish.commit.probe, publish.header, publish.value,
                        publish.expiry);
    offset = offset + object.get_block_bytes();
  }
  objects_.flush_objects();
}

[[gnu::always_inline]] inline Status ObjectAppender::append_objects(
    std::span<Publish> publishes, const AllocationRequest& request, Duration& wait_duration) {
  return allocator_.append(
      appender_, request, [&](PoolOffset offset) { write_objects(publishes, offset); },
      wait_duration);
}

Status ObjectAppender::append_values(const PublishRun& run, bool may_wait,
                                     Duration& wait_duration) {
  return append_objects(run.publishes, {ObjectKind::value, run.bytes, may_wait}, wait_duration);
}

Result<std::size_t> ObjectAppender::append_pages(std::span<Publish> pages,
                                                 const PageRequest& page_request) {
  const Publish& page = pages[0];
  const PlacementHint& hint = page_request.hint;
  AllocationRequest request{.kind = ObjectKind::page,
                            .bytes = page.commit.object.get_block_bytes(),
                            .may_wait = page_request.may_wait,
                            .will_be_repeated = page_request.will_be_repeated};
  if (const auto map = hint ? port_.get_shard_map() : nullptr; hint && map) {
    request.shard = select_page_shard(*map, *hint);
    request.keeps_two_copies = page_request.keeps_two_copies;
  }
  // A host can map a page only if its bytes start at a multiple of the processor's page size.
  if (layout_.parameters.pin_plane_count != 0 && page.header.is_large() &&
      request.bytes + kSealBytes <= layout_.geometry.get_segment_bytes()) {
    request.aligned_position = page.header.get_value_position();
    request.bytes += kSealBytes;
  }
  if (page_request.bulk_call != nullptr && layout_.parameters.pin_plane_count == 0)
    return append_page_run(pages, request, *page_request.bulk_call);
  Duration wait_duration{};
  return append_objects(pages.first(1), request, wait_duration).map([] { return std::size_t{1}; });
}

// The sealing waits for each run inside a read section, so all runs of the node together keep to
// the budget of one section, except that each has at least one page.
Result<std::size_t> ObjectAppender::append_page_run(std::span<Publish> pages,
                                                    const AllocationRequest& request,
                                                    BulkCall& bulk_call) {
  std::atomic<std::uint64_t>& total_bytes = heap_.get_page_bytes_in_flight();
  for (Duration wait_duration{};;) {
    RACKPOOL_ASSIGN(tail_bytes, allocator_.provide_tail(request, wait_duration));
    const std::uint64_t budget_bytes = bulk_call.get_budget_bytes();
    const std::uint64_t max_bytes =
        std::min(tail_bytes, (budget_bytes - std::min(total_bytes.load(), budget_bytes)) / 2);
    std::size_t count = 1;
    std::uint64_t bytes = request.bytes;
    while (count < pages.size() &&
           bytes + pages[count].commit.object.get_block_bytes() <= max_bytes)
      bytes += pages[count++].commit.object.get_block_bytes();
    const InFlightBytes in_flight(total_bytes, bytes);
    const auto write_run = [&](PoolOffset offset) {
      bulk_call.restart_timer();
      objects_.gather_objects([&] { write_objects(pages.first(count), offset); });
      // A run that the budget has limited counts as a full transfer.
      bulk_call.record_transfer(count < pages.size() && max_bytes < tail_bytes
                                    ? budget_bytes
                                    : in_flight.get_initial_total_bytes());
    };
    if (appender_.try_append(request.get_placement(), bytes, 0, write_run)) return count;
  }
}

// A superseded put has succeeded, and a page has the same bytes whoever inserts it.
void ObjectAppender::discard_object(const Commit& commit, Commit::Outcome outcome) {
  discard_block(commit.object, commit.object.get_kind() == ObjectKind::value &&
                                   outcome != Commit::Outcome::unknown &&
                                   outcome != Commit::Outcome::superseded);
}

void ObjectAppender::report_discarded() {
  appender_.discard_blocks(discarded_);
  discarded_.clear();
  if (signals_.was_raised_within(Signal::pressure, lease_tick_count_)) [[unlikely]] {
    signals_.raise_once_per_tick(Signal::reclamation);
  }
}

}  // namespace rackpool
