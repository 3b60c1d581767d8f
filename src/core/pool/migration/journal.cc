#include "core/pool/migration/journal.h"

#include "core/base/hash.h"
#include "core/fabric/geometry.h"

namespace rackpool::migration {
namespace {

constexpr std::uint64_t kFooterBytes = 4096;
// In the footer's page, but in a sector of its own. The word holds the count and its complement in
// 32 bits each.
constexpr std::uint64_t kStepCountPosition = 2048;

}  // namespace

std::uint64_t JournalFooter::get_journal_bytes() const {
  return round_up(released_header.port_count * kWordBytes + entry_count * sizeof(IndexEntry) +
                      (copied_segment_count << released_header.segment_shift) + kFooterBytes,
                  kFooterBytes);
}

Journal::Journal(const Storage& storage, const JournalFooter& footer, std::uint64_t size)
    : storage_(&storage),
      footer_(footer),
      segment_bytes_(std::uint64_t{1} << footer.released_header.segment_shift),
      footer_position_(size - kFooterBytes),
      segments_position_(footer_position_ - footer.copied_segment_count * segment_bytes_),
      entries_position_(segments_position_ - footer.entry_count * sizeof(IndexEntry)),
      counts_position_(entries_position_ - footer.released_header.port_count * kWordBytes) {}

Result<std::uint64_t> Journal::compute_checksum(const ReleasedContents& contents) const {
  std::uint64_t checksum = XXH3_64bits(&footer_, offsetof(JournalFooter, checksum));
  const auto add_bytes = [&](Bytes bytes) { checksum = mix_bits(checksum + hash_bytes(bytes)); };
  add_bytes(std::as_bytes(std::span(contents.attach_counts)));
  add_bytes(std::as_bytes(std::span(contents.entries)));
  std::vector<std::byte> segment(segment_bytes_);
  for (std::uint64_t index = 0; index < footer_.copied_segment_count; ++index) {
    RACKPOOL_TRY(read_segment(index, segment));
    add_bytes(segment);
  }
  return checksum;
}

Status Journal::write(const Storage& storage, JournalFooter footer,
                      const ReleasedContents& contents, const ReleasedPool& pool,
                      std::span<const std::uint64_t> segments) {
  RACKPOOL_ASSIGN(size, storage.get_size());
  const Journal journal(storage, footer, size);
  RACKPOOL_TRY(storage.write_bytes(journal.counts_position_,
                                   std::as_bytes(std::span(contents.attach_counts))));
  RACKPOOL_TRY(
      storage.write_bytes(journal.entries_position_, std::as_bytes(std::span(contents.entries))));
  std::vector<std::byte> bytes(journal.segment_bytes_);
  for (std::size_t index = 0; index < segments.size(); ++index) {
    RACKPOOL_TRY(pool.get_storage().read_bytes(
        pool.get_layout().get_segment_position(segments[index]), bytes));
    RACKPOOL_TRY(storage.write_bytes(journal.segments_position_ + index * bytes.size(), bytes));
  }
  RACKPOOL_ASSIGN(checksum, journal.compute_checksum(contents));
  footer.checksum = checksum;
  RACKPOOL_TRY(storage.write_object(journal.footer_position_, footer));
  return journal.write_completed_step_count(0);
}

Result<Journal> Journal::open(const Storage& storage, std::uint64_t migration_id) {
  RACKPOOL_ASSIGN(size, storage.get_size());
  const Result<JournalFooter> footer =
      size < kFooterBytes ? JournalFooter{}
                          : storage.read_object<JournalFooter>(size - kFooterBytes);
  if (!footer) return tl::unexpected(footer.error());
  if (footer->migration_id != migration_id || !footer->released_header.has_valid_checksum()) {
    return make_error(
        ErrorCode::not_found,
        concatenate(storage.get_path(), " does not end with the migration's journal"));
  }
  const auto damage_error =
      make_error(ErrorCode::corrupt,
                 concatenate("the journal at the end of ", storage.get_path(), " is damaged"));
  if (std::max(footer->entry_count, footer->copied_segment_count) > size / sizeof(IndexEntry) ||
      footer->get_journal_bytes() > size) {
    return damage_error;
  }
  Journal journal(storage, *footer, size);
  RACKPOOL_ASSIGN(attach_counts, storage.read_array<std::uint64_t>(
                                     journal.counts_position_, footer->released_header.port_count));
  RACKPOOL_ASSIGN(entries,
                  storage.read_array<IndexEntry>(journal.entries_position_, footer->entry_count));
  journal.contents_ = {std::move(entries), std::move(attach_counts)};
  RACKPOOL_ASSIGN(checksum, journal.compute_checksum(journal.contents_));
  if (checksum != footer->checksum) return damage_error;
  return journal;
}

Status Journal::read_segment(std::uint64_t index, MutableBytes output) const {
  return storage_->read_bytes(segments_position_ + index * segment_bytes_, output);
}

Result<std::uint64_t> Journal::read_completed_step_count() const {
  RACKPOOL_ASSIGN(word,
                  storage_->read_object<std::uint64_t>(footer_position_ + kStepCountPosition));
  if (static_cast<std::uint32_t>(~word) == word >> 32) return static_cast<std::uint32_t>(word);
  return make_error(ErrorCode::corrupt,
                    concatenate("the step count in ", storage_->get_path(), " is damaged"));
}

Status Journal::write_completed_step_count(std::uint64_t count) const {
  RACKPOOL_TRY(storage_->write_object(footer_position_ + kStepCountPosition, ~count << 32 | count));
  return storage_->synchronise();
}

}  // namespace rackpool::migration
