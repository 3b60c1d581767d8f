// The frozen layout of pool formats 2 (commit 6974bd1) and 3 (commits 6075d56 to 1745819). The
// released_* files take no position or encoding from the current format, and never change with it.
//
//   header | fault states | line queues | thread tables | address space | copy of the header
//
// The address space is: port lines | permission words | node records | control words | segments.
// The control words end with the index. A native pool has its redo log and its host table in place
// of the line queues.
#pragma once

#include <array>
#include <map>

#include "core/pool/migration/storage.h"
#include "rackpool/pool.h"

namespace rackpool::migration {

// Formats 2, 3, and 1002: format 2 after an interrupted conversion to format 3.
[[nodiscard]] bool is_released_version(std::uint64_t format_version);

struct ReleasedHeader {
  std::uint64_t magic;
  std::uint64_t format_version;
  std::uint64_t pool_id;
  std::uint64_t port_count;
  std::uint64_t segment_count;
  std::uint64_t segment_shift;
  std::uint64_t control_bytes;
  std::uint64_t round_trip_latency_ns;
  std::array<std::uint64_t, 23> parameters;
  std::uint64_t is_native;
  // XXH3 of the fields above.
  std::uint64_t checksum;

  [[nodiscard]] bool has_valid_checksum() const;
};

// `ReleasedHeader::parameters` of format 3. Format 2 has one more word after `lock_capacity`.
struct ReleasedParameters {
  std::uint64_t node_count;
  std::uint64_t index_capacity;
  std::uint64_t lock_capacity;
  std::uint64_t hash_seed;
  std::uint64_t fingerprint_bits;
  std::uint64_t tenant_quota_percent;
  std::uint64_t incoherence_bound;
  std::uint64_t is_adversarial;
  std::uint64_t renew_deadline_ns;
  std::uint64_t lease_duration_ns;
  std::uint64_t tick_interval_ns;
  std::uint64_t empty_slot_word;
  std::uint64_t pin_plane_count;
};

// A position counts bytes from the start of the file, and an offset from the start of the address
// space.
struct ReleasedLayout {
  explicit ReleasedLayout(const ReleasedHeader& pool_header);

  [[nodiscard]] bool is_format_3() const { return header.format_version == 3; }
  [[nodiscard]] PoolOptions get_options() const;
  [[nodiscard]] std::uint64_t get_segment_index(std::uint64_t offset) const {
    return (offset - data_offset) / segment_bytes;
  }
  [[nodiscard]] std::uint64_t get_segment_position(std::uint64_t segment_index) const {
    return address_space_position + data_offset + segment_index * segment_bytes;
  }

  ReleasedHeader header;
  ReleasedParameters parameters{};
  std::uint64_t segment_bytes;
  std::uint64_t bucket_count;

  // The first page of a native pool's own state.
  std::uint64_t native_position;
  std::uint64_t address_space_position;
  std::uint64_t trailer_position;
  std::uint64_t file_bytes;

  std::uint64_t permissions_offset;
  std::uint64_t records_offset;
  std::uint64_t epoch_offset;
  std::uint64_t index_offset;
  std::uint64_t data_offset;
  std::uint64_t end_offset;
  // These are valid only in format 3.
  std::uint64_t lock_extensions_offset;
  std::uint64_t segment_words_offset;
  std::uint64_t recovery_words_offset;
  std::uint64_t transactions_offset;
  std::uint64_t pin_hosts_offset;
  std::uint64_t pin_planes_offset;
};

// The first word of a port's line, which has 8 words.
struct ReleasedPort {
  enum State : std::uint64_t { unused, attached, detached, revoking, revoked };

  std::uint64_t node_id : 11;
  std::uint64_t attach_count : 25;
  std::uint64_t state : 27;
  std::uint64_t is_quarantined : 1;
};

struct ReleasedPortLine {
  ReleasedPort port;
  // The next five words are set only in a native pool.
  std::uint64_t pool_id;
  std::uint64_t faults;
  std::uint64_t host_machine;
  std::uint64_t host_boot;
  std::uint64_t host_inode;
  // These two are set only in the last line of a regular file, once the pool has been used.
  std::uint64_t lineage;
  std::uint64_t change_count;
};

struct ReleasedPermission {
  std::uint64_t owner : 36;
  std::uint64_t is_writable : 1;
  // In units of 4 KiB.
  std::uint64_t sealed_count : 19;
  std::uint64_t label : 8;
};

// Reads the address space as the next pool process would have found it: after the last round of a
// native pool's redo log. It never writes.
class ReleasedPool {
 public:
  // Fails with `corrupt` if the header is damaged or the file is truncated.
  [[nodiscard]] static Result<ReleasedPool> open(const Storage& storage);

  [[nodiscard]] const Storage& get_storage() const { return *storage_; }
  [[nodiscard]] const ReleasedLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::span<const ReleasedPortLine> get_port_lines() const { return port_lines_; }

  // `Object` consists of whole words.
  template <typename Object = std::uint64_t>
  [[nodiscard]] Result<std::vector<Object>> read_array(std::uint64_t offset,
                                                       std::size_t count) const {
    std::vector<Object> objects(count);
    RACKPOOL_TRY(read_bytes(offset, std::as_writable_bytes(std::span(objects))));
    return objects;
  }

  // Returns the greatest fencing token on which two replicas of a counter agree.
  [[nodiscard]] Result<std::uint64_t> read_last_token() const;
  // Returns for how long after the pool's last use the extension of a lock may last.
  [[nodiscard]] Result<Duration> read_lock_extension() const;

 private:
  ReleasedPool(const Storage& storage, const ReleasedHeader& header)
      : storage_(&storage), layout_(header) {}

  [[nodiscard]] Status read_redo_log();
  [[nodiscard]] Status read_bytes(std::uint64_t offset, MutableBytes output) const;

  const Storage* storage_;
  ReleasedLayout layout_;
  // The words that the redo log's last round has written, by offset.
  std::map<std::uint64_t, std::uint64_t> logged_words_;
  std::vector<ReleasedPortLine> port_lines_;
};

// Returns the `corrupt` error "pool file PATH PROBLEM".
[[nodiscard]] tl::unexpected<Error> make_corrupt_error(const Storage& storage,
                                                       std::string_view problem);

}  // namespace rackpool::migration
