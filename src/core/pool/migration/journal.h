// All that a migration needs once it has begun to overwrite the released pool.
//
//   attach counts | index entries | copies of released segments | footer
//
// The journal ends where its storage ends, and starts behind both the released and the new pool. If
// a device lacks that space, the journal is a file on the migrating host.
#pragma once

#include "core/pool/migration/released_contents.h"

namespace rackpool::migration {

struct JournalFooter {
  // Random. The pool's header has it during the migration.
  std::uint64_t migration_id;
  ReleasedHeader released_header;
  // Of the new pool.
  std::uint64_t segment_count;
  std::uint64_t reserves_node_ids;
  std::uint64_t free_segment_count;
  std::uint64_t first_segment_position;
  std::uint64_t min_token;
  std::uint64_t needs_restore;

  std::uint64_t entry_count;
  std::uint64_t copied_segment_count;
  // Of all other bytes of the journal.
  std::uint64_t checksum;

  [[nodiscard]] std::uint64_t get_journal_bytes() const;
};

class Journal {
 public:
  // Writes a durable journal to the end of `storage`. `segments` are the indexes of the
  // `footer.copied_segment_count` segments of `pool` to copy.
  [[nodiscard]] static Status write(const Storage& storage, JournalFooter footer,
                                    const ReleasedContents& contents, const ReleasedPool& pool,
                                    std::span<const std::uint64_t> segments);
  // Fails with `not_found` unless `storage` ends with the journal of `migration_id`, and with
  // `corrupt` if that is damaged. `storage` must outlive the result.
  [[nodiscard]] static Result<Journal> open(const Storage& storage, std::uint64_t migration_id);

  [[nodiscard]] const JournalFooter& get_footer() const { return footer_; }
  [[nodiscard]] const ReleasedContents& get_contents() const { return contents_; }
  [[nodiscard]] Status read_segment(std::uint64_t index, MutableBytes output) const;

  [[nodiscard]] Result<std::uint64_t> read_completed_step_count() const;
  // Durably. The caller has made those steps durable.
  [[nodiscard]] Status write_completed_step_count(std::uint64_t count) const;

 private:
  Journal(const Storage& storage, const JournalFooter& footer, std::uint64_t size);

  [[nodiscard]] Result<std::uint64_t> compute_checksum(const ReleasedContents& contents) const;

  const Storage* storage_;
  JournalFooter footer_;
  ReleasedContents contents_;
  std::uint64_t segment_bytes_;
  std::uint64_t footer_position_;
  std::uint64_t segments_position_;
  std::uint64_t entries_position_;
  std::uint64_t counts_position_;
};

}  // namespace rackpool::migration
