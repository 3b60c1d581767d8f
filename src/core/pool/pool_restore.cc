// Makes a consistent pool of a file whose pages are of different ages.
//
// Only the objects verify themselves. So each slot is checked against its object, the segments'
// state is derived from the slots that remain, and all other control words are reset. No step
// overwrites a linked value, and a word that survives the restore is never zeroed in between, so a
// restore that was interrupted is simply repeated.

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/restore_state.h"
#include "core/fabric/port_line.h"
#include "core/heap/segment_state.h"
#include "core/membership/control_damage.h"
#include "core/membership/lease_timing.h"
#include "core/pool/creation/initial_words.h"
#include "core/pool/index_repair.h"
#include "core/pool/level_recovery.h"
#include "core/pool/migration/migration.h"
#include "core/pool/pool_counters.h"
#include "core/pool/port_repair.h"
#include "core/pool/stored_layout.h"
#include "rackpool/pool.h"

namespace rackpool {
namespace {

// Returns the file with an exclusive lock, in the current format, and marked as being restored.
Result<PoolFile> open_for_restore(const std::filesystem::path& path) {
  if (std::error_code error; is_character_file(path, error)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(path, " is a DAX device, which other hosts may be using"));
  }
  RACKPOOL_TRY(migration::migrate_released_pool(path, /*is_restoring=*/true));
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  RACKPOOL_TRY(begin_restore(file));
  return std::move(file);
}

// The positions are in the file. Parts that are already zero stay sparse.
Status zero_range(const PoolFile& file, std::uint64_t begin, std::uint64_t end) {
  constexpr std::uint64_t kPartBytes = 64 << 10;
  for (; begin < end; begin += kPartBytes) {
    const std::vector<std::byte> zeros(std::min(kPartBytes, end - begin));
    std::vector<std::byte> bytes = zeros;
    RACKPOOL_TRY(file.read_bytes(begin, bytes));
    if (bytes != zeros) RACKPOOL_TRY(file.write_bytes(begin, zeros));
  }
  return {};
}

// A cleaner's destination stays bound to its victim, or the pool could be left without a reserve.
Status clear_segment_words(const PoolFile& file, const Layout& layout) {
  constexpr std::size_t kVictimIndex = offsetof(SegmentWords, auxiliary) / kWordBytes;
  const std::uint64_t segment_count = layout.get_segment_count();
  std::vector<std::uint64_t> words(segment_count * kSegmentWordCount);
  RACKPOOL_TRY(file.read_words(layout.segment_words, words));
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (index % kSegmentWordCount != kVictimIndex || words[index] > segment_count) words[index] = 0;
  }
  return file.write_words(layout.segment_words, words);
}

// In ascending order: the control words that have no other copy, or that a later step overwrites.
std::vector<PoolRange> list_kept_ranges(const Layout& layout) {
  return {{layout.get_signal_offset(Signal::expiry), kWordBytes},
          {layout.segment_words, layout.segment_usage - layout.segment_words},
          {layout.tenants, layout.tenant_bucket_count * kTenantBucketBytes},
          {layout.pool_time, kLineBytes},
          {layout.root_extension, to_integer(SizeWord::request) * kWordBytes},
          {layout.index.offset, 0}};
}

// The links, mailboxes, locks, transactions and pins belong to processes that are gone.
Status clear_control_words(const PoolFile& file, const Layout& layout) {
  const PoolFileLayout positions(layout.geometry);
  RACKPOOL_TRY(zero_range(file, positions.shared_requests, positions.address_space));
  const std::uint64_t damage_log = positions.get_position(get_damage_log_offset(layout));
  RACKPOOL_TRY(zero_range(file, damage_log, damage_log + kWordBytes));
  PoolOffset begin = layout.lock_grants;
  for (const auto& [offset, bytes] : list_kept_ranges(layout)) {
    RACKPOOL_TRY(zero_range(file, positions.get_position(begin), positions.get_position(offset)));
    begin = offset + bytes;
  }
  RACKPOOL_TRY(clear_segment_words(file, layout));
  for (const WordFill& fill : layout.list_initial_fills()) {
    if (fill.offset == layout.index.offset || fill.offset == layout.tenants ||
        std::ranges::count(layout.level_directories, fill.offset) != 0)
      continue;
    std::vector<std::uint64_t> words(fill.bytes / kWordBytes);
    for (std::size_t index = 0; index < words.size(); ++index)
      words[index] = fill.get_word(fill.offset + index * kWordBytes);
    RACKPOOL_TRY(file.write_words(fill.offset, words));
  }
  return reset_lock_grants(file, layout);
}

// The port words may be older than the objects, whose versions no later incarnation may repeat.
// Returns the incarnation of node 0, which exists afterwards.
Result<Incarnation> revoke_ports(const PoolFile& file, std::span<const Incarnation> writers) {
  std::vector<std::uint64_t> words(file.get_geometry().port_count * kWordsPerLine);
  RACKPOOL_TRY(file.read_words(PoolOffset{0}, words));
  if (words[0] == 0) words[0] = PortWord{Incarnation{kMaxNodeCount}}.encode();
  for (std::size_t id = 0; id < file.get_geometry().port_count; ++id) {
    std::uint64_t& word = words[id * kWordsPerLine];
    const Incarnation incarnation = std::max(PortWord::decode(word).incarnation, writers[id]);
    words[id * kWordsPerLine + offsetof(PortLine, faults) / kWordBytes] = 0;
    if (incarnation != Incarnation::none) word = PortWord{incarnation, PortState::revoked}.encode();
  }
  RACKPOOL_TRY(file.write_words(PoolOffset{0}, words));
  return PortWord::decode(words[0]).incarnation;
}

// The first node takes the segments over, and its index audit counts their garbage.
Status rebuild_segments(const PoolFile& file, const Layout& layout, const IndexContents& contents) {
  RACKPOOL_ASSIGN(owner, revoke_ports(file, contents.writers));
  std::vector<std::uint64_t> permissions(contents.segment_kinds.size());
  std::ranges::transform(contents.segment_kinds, permissions.begin(), [&](const auto& kind) {
    return kind ? make_unscanned_permission(layout, owner, *kind).encode() : 0;
  });
  for (std::uint64_t index = 0; index < layout.levels->get_segment_count(); ++index) {
    permissions[to_integer(layout.levels->get_segment(index))] =
        make_index_permission(layout.geometry).encode();
  }
  return file.write_words(layout.geometry.get_permission_offset(SegmentId{0}), permissions);
}

// Returns the table's words, with new counts and the file's own quotas.
Result<std::vector<std::uint64_t>> rebuild_tenant_table(const PoolFile& file, const Layout& layout,
                                                        const IndexContents& contents) {
  std::vector<std::uint64_t> words = contents.tenants.encode_table(layout);
  std::vector<std::uint64_t> old_words(words.size());
  RACKPOOL_TRY(file.read_words(layout.tenants, old_words));
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (index % kWordsPerLine >= TenantTable::kQuotaOwnerIndex &&
        tenant_format::decode_count(layout.tenants + index * kWordBytes, old_words[index]))
      words[index] = old_words[index];
  }
  return words;
}

// The quotas' words may be damaged, or older than their records. A recount stores them again.
Status request_quota_restoration(const PoolFile& file, const Layout& layout) {
  const std::uint64_t word = RecountWord{.need = RecountNeed::immediate}.encode();
  return file.write_words(layout.get_signal_offset(Signal::tenant_recount), {&word, 1});
}

}  // namespace

Status restore_pool(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, open_for_restore(path));
  RACKPOOL_TRY(file.set_pool_id(get_system_runtime().get_random() | 1));
  RACKPOOL_ASSIGN(lost_count, recover_lost_levels(file));
  RACKPOOL_ASSIGN(layout, load_stored_layout(file));
  RACKPOOL_TRY(repair_port_words(file, layout, make_file_writer(file)));
  RACKPOOL_ASSIGN(contents, repair_index(file, layout));
  RACKPOOL_TRY(rebuild_segments(file, layout, contents));
  RACKPOOL_ASSIGN(tenant_words, rebuild_tenant_table(file, layout, contents));
  RACKPOOL_TRY(clear_control_words(file, layout));
  RACKPOOL_TRY(file.write_words(layout.tenants, tenant_words));
  RACKPOOL_TRY(request_quota_restoration(file, layout));
  RACKPOOL_TRY(reset_epochs(file, layout));
  RACKPOOL_TRY(raise_fencing_tokens(file, layout, make_file_writer(file)));
  // The command of a lock that was extended may still be running.
  get_system_runtime().sleep_for(LeaseTiming(layout.parameters, {}).lock_extension);
  RACKPOOL_TRY(end_restore(file));
  if (!lost_count) return {};
  return make_error(
      ErrorCode::corrupt,
      concatenate("pool file ", path, " is restored and can be started, but has lost at least ",
                  *lost_count,
                  " values, whose keys are now absent: both replicas of the directory of the "
                  "index's levels were damaged, and these values were damaged too or found no "
                  "free slot. Its index_capacity is now ",
                  layout.levels->get_capacity()));
}

}  // namespace rackpool
