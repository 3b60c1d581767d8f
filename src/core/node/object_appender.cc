#include "core/node/object_appender.h"

namespace rackpool {
namespace {

// Objects share an allocation up to this fraction of a segment, which bounds what its end wastes.
constexpr std::uint64_t kRunsPerSegment = 32;

}  // namespace

ObjectAppender::ObjectAppender(Port& port, const Layout& layout, Heap& heap, Allocator& allocator,
                               SignalBoard& signals, std::atomic<std::uint64_t>& next_sequence)
    : port_(port),
      layout_(layout),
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

[[gnu::always_inline]] inline Status ObjectAppender::append_objects(
    std::span<Publish> publishes, const AllocationRequest& request, Duration& wait_duration) {
  const auto write_objects = [&](PoolOffset offset) {
    for (Publish& publish : publishes) {
      Slot& object = publish.commit.object;
      object = Slot(object.get_tag(), offset, object.get_size_class());
      RACKPOOL_EVENT(object_added, publish.header.sequence, to_integer(offset));
      objects_.add_object(object, publish.commit.probe, publish.header, publish.value,
                          publish.expiry);
      offset = offset + object.get_block_bytes();
    }
    objects_.flush_objects();
  };
  return allocator_.append(appender_, request, write_objects, wait_duration);
}

Status ObjectAppender::append_values(const PublishRun& run, bool may_wait,
                                     Duration& wait_duration) {
  return append_objects(run.publishes, {ObjectKind::value, run.bytes, may_wait}, wait_duration);
}

Status ObjectAppender::append_page(Publish& page, bool may_wait, PlacementHint hint) {
  AllocationRequest request{ObjectKind::page, page.commit.object.get_block_bytes(), may_wait};
  if (const auto map = hint ? port_.get_shard_map() : nullptr; hint && map)
    request.shard = select_page_shard(*map, *hint);
  // A host can map a page only if its bytes start at a multiple of the processor's page size.
  if (layout_.parameters.pin_plane_count != 0 && page.header.is_large() &&
      request.bytes + kSealBytes <= layout_.geometry.get_segment_bytes()) {
    request.aligned_position = page.header.get_value_position();
    request.bytes += kSealBytes;
  }
  Duration wait_duration{};
  return append_objects({&page, 1}, request, wait_duration);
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
