#include "core/pool/migration/new_pool.h"

#include "core/fabric/pool_file/pool_file.h"
#include "core/index/bucket_check.h"
#include "core/index/object_format.h"
#include "core/layout/node_record.h"
#include "core/pool/creation/initial_words.h"
#include "core/quota/tenant_totals.h"

namespace rackpool::migration {
namespace {

WordFill make_fill(PoolOffset begin, std::vector<std::uint64_t> words) {
  const std::uint64_t bytes = words.size() * kWordBytes;
  return {begin, bytes, [begin, words = std::move(words)](PoolOffset offset) {
            return words[(offset - begin) / kWordBytes];
          }};
}

class PoolWriter {
 public:
  PoolWriter(const Storage& storage, const Journal& journal, const ReleasedLayout& released,
             const Layout& layout)
      : storage_(storage),
        journal_(journal),
        released_(released),
        layout_(layout),
        entries_(journal.get_contents().entries),
        plan_(released, entries_, layout, journal.get_footer().free_segment_count) {}

  Status move_objects() {
    RACKPOOL_ASSIGN(completed_count, journal_.read_completed_step_count());
    const std::size_t first_journal_step =
        plan_.steps.size() - journal_.get_footer().copied_segment_count;
    std::vector<std::byte> source(released_.segment_bytes);
    for (std::size_t index = completed_count; index < plan_.steps.size(); ++index) {
      const MoveStep& step = plan_.steps[index];
      RACKPOOL_TRY(
          step.is_in_journal
              ? journal_.read_segment(index - first_journal_step, source)
              : storage_.read_bytes(released_.get_segment_position(step.source_segment), source));
      RACKPOOL_TRY(write_objects(step, source));
      RACKPOOL_TRY(storage_.synchronise());
      RACKPOOL_TRY(journal_.write_completed_step_count(index + 1));
    }
    return {};
  }

  Status write_control_words() const {
    std::vector<WordFill> fills = make_initial_fills(layout_, journal_.get_footer().min_token);
    fills.push_back(make_index_fill());
    RACKPOOL_ASSIGN(tenants, count_tenants());
    fills.push_back(make_fill(layout_.tenants, tenants.encode_table(layout_)));
    // Every used port is revoked and has left. The first node rolls them all back, and its audit
    // then counts the garbage of each segment.
    Incarnation owner = Incarnation::none;
    const std::vector<std::uint64_t>& attach_counts = journal_.get_contents().attach_counts;
    for (std::uint32_t id = 0; id < attach_counts.size(); ++id) {
      if (attach_counts[id] == 0) continue;
      owner = Incarnation{attach_counts[id] << kNodeIdBits | id};
      fills.push_back(make_fill(Geometry::get_port_offset(NodeId{id}),
                                {PortWord{owner, PortState::revoked}.encode()}));
      fills.push_back(make_fill(layout_.geometry.get_record_offset(NodeId{id}) +
                                    offsetof(NodeRecord, departed_incarnation),
                                {to_integer(owner)}));
    }
    std::vector<std::uint64_t> permissions(plan_.segment_kinds.size());
    std::ranges::transform(plan_.segment_kinds, permissions.begin(), [&](const auto& kind) {
      return (kind ? make_unscanned_permission(layout_, owner, *kind) : Permission{}).encode();
    });
    fills.push_back(
        make_fill(layout_.geometry.get_permission_offset(SegmentId{0}), std::move(permissions)));
    return overwrite_pool_file(storage_.get_path(), storage_.get_descriptor(), layout_.geometry,
                               fills, journal_.get_footer().needs_restore != 0);
  }

 private:
  // An object of format 4 without an expiry time has the same bytes as one of formats 2 and 3.
  Status write_objects(const MoveStep& step, Bytes source) const {
    // The blocks for one new segment, from `output_offset` on.
    std::vector<std::byte> output;
    PoolOffset output_offset = plan_.destinations[step.begin];
    const auto write_output = [&] {
      return storage_.write_bytes(PoolFileLayout(layout_.geometry).get_position(output_offset),
                                  output);
    };
    for (std::size_t index = step.begin; index < step.end; ++index) {
      const IndexEntry& entry = entries_[index];
      const PoolOffset destination = plan_.destinations[index];
      if (layout_.get_segment_id(destination) != layout_.get_segment_id(output_offset)) {
        RACKPOOL_TRY(write_output());
        output.clear();
        output_offset = destination;
      }
      output.resize(destination - output_offset +
                    get_block_bytes(get_size_class(entry.object_bytes)));
      const MutableBytes block = MutableBytes(output).subspan(destination - output_offset);
      std::memcpy(block.data(), &source[entry.get_offset() % source.size()], entry.object_bytes);
      relocate_object(block, PoolOffset{entry.get_offset()}, destination);
    }
    return write_output();
  }

  // It reads the moved objects, because an earlier process may have moved them.
  [[nodiscard]] Result<TenantTotals> count_tenants() const {
    TenantTotals tenants;
    std::vector<std::byte> segment(released_.segment_bytes);
    std::optional<SegmentId> loaded_id;
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      const PoolOffset destination = plan_.destinations[index];
      if (entries_[index].type != IndexEntry::value || destination == PoolOffset{}) continue;
      const SegmentId id = layout_.get_segment_id(destination);
      const PoolOffset segment_offset = layout_.get_segment_offset(id);
      if (std::exchange(loaded_id, id) != id) {
        RACKPOOL_TRY(storage_.read_bytes(
            PoolFileLayout(layout_.geometry).get_position(segment_offset), segment));
      }
      const std::byte* const object = &segment[destination - segment_offset];
      const Slot slot(Probe::make_tag(layout_, ObjectKind::value, 0), destination,
                      get_size_class(entries_[index].object_bytes));
      tenants.add_value(layout_, slot, ObjectHeader::decode(object).get_key(object).tenant);
    }
    return tenants;
  }

  [[nodiscard]] WordFill make_index_fill() const {
    const BucketArray& buckets = layout_.index;
    std::vector<std::uint64_t> words(buckets.bucket_count * kWordsPerLine);
    for (std::size_t index = 0; index < words.size(); ++index)
      words[index] = layout_.get_empty_word(buckets.offset + index * kWordBytes);
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      const IndexEntry& entry = entries_[index];
      const PoolOffset destination = plan_.destinations[index];
      const std::uint32_t tag = Probe::make_tag(
          layout_, entry.type == IndexEntry::page ? ObjectKind::page : ObjectKind::value,
          entry.fingerprint);
      std::uint64_t& word = words[entry.slot_index];
      if (entry.type == IndexEntry::lost) word = kLostSlot.get_word();
      if (entry.type == IndexEntry::destroyed) word = Slot(tag, {}, {}).to_destroyed().get_word();
      if (destination != PoolOffset{})
        word = Slot(tag, destination, get_size_class(entry.object_bytes)).get_word();
    }
    return make_fill(buckets.offset, std::move(words));
  }

  const Storage& storage_;
  const Journal& journal_;
  const ReleasedLayout& released_;
  const Layout& layout_;
  const std::span<const IndexEntry> entries_;
  const MovePlan plan_;
};

}  // namespace

Result<Layout> plan_new_layout(const ReleasedLayout& released, std::uint64_t segment_count,
                               bool reserves_node_ids) {
  PoolOptions options = released.get_options();
  const FormatTuning tuning{.fingerprint_bits = released.parameters.fingerprint_bits,
                            .reserves_node_ids = reserves_node_ids,
                            .initial_segment_count = released.header.segment_count};
  options.pool_bytes = segment_count * released.segment_bytes;
  RACKPOOL_ASSIGN(
      geometry, plan_pool(options, released.header.pool_id, released.parameters.hash_seed, tuning));
  RACKPOOL_ASSIGN(layout, Layout::parse(geometry));
  RACKPOOL_ASSERT(layout.index.bucket_count == released.bucket_count);
  return layout;
}

Result<std::uint64_t> write_new_pool(const Storage& storage, const Journal& journal) {
  const JournalFooter& footer = journal.get_footer();
  const ReleasedLayout released(footer.released_header);
  RACKPOOL_ASSIGN(layout,
                  plan_new_layout(released, footer.segment_count, footer.reserves_node_ids != 0));
  const PoolFileLayout positions(layout.geometry);
  if (positions.get_position(layout.data_begin) != footer.first_segment_position) {
    return make_error(ErrorCode::conflict,
                      "a build with another layout began the migration, and must complete it");
  }
  PoolWriter writer(storage, journal, released, layout);
  RACKPOOL_TRY(writer.move_objects());
  RACKPOOL_TRY(writer.write_control_words());
  return positions.file_bytes;
}

}  // namespace rackpool::migration
