// Converts a pool file of format 2. Objects and committed slots are the same in both formats, so
// only the words before the index, and the index's empty slots, are rewritten.
//
// Invariants:
// 1. No node or pool process of any version uses the file during the conversion.
// 2. Before the first change, the header gets kMigratingVersion, which no version serves. Every
//    later step depends only on that header, the incarnations and the committed slots, none of
//    which it changes. A conversion that was interrupted anywhere is therefore simply repeated.
// 3. If format 3 needs a larger control region, the segments must move. The result then goes to a
//    new file, which replaces the unchanged original in one rename.

#include "core/pool/pool_migration.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "core/base/errors.h"
#include "core/fabric/link.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/heap/segment_state.h"
#include "core/index/object_format.h"
#include "core/pool/index_repair.h"
#include "core/pool/pool_counters.h"
#include "core/pool/port_repair.h"
#include "core/pool/unmarked_pool.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;
using Words = std::span<std::uint64_t>;

constexpr std::uint64_t kOldVersion = 2;
constexpr std::uint64_t kMigratingVersion = 1000 + kOldVersion;
constexpr std::uint64_t kPartBytes = std::uint64_t{1} << 20;

// Geometry::parameters of format 2.
struct OldParameters {
  std::uint64_t node_count;
  std::uint64_t index_capacity;
  std::uint64_t lock_capacity;
  std::uint64_t inbox_word_count;
  std::uint64_t hash_seed;
  std::uint64_t fingerprint_bits;
  std::uint64_t tenant_quota_percent;
  std::uint64_t incoherence_bound;
  std::uint64_t is_adversarial;
  Duration renew_deadline;
  Duration lease_duration;
  Duration tick_interval;
  // 1, or 0 in a sparse pool.
  std::uint64_t empty_slot_word;
};

OldParameters get_old_parameters(const Geometry& geometry) {
  OldParameters parameters{};
  std::memcpy(static_cast<void*>(&parameters), geometry.parameters.data(), sizeof parameters);
  return parameters;
}

// The pool keeps its id, so that its values keep their versions.
Result<Layout> plan_layout(const Geometry& old) {
  const OldParameters parameters = get_old_parameters(old);
  const PoolOptions options{
      .pool_bytes = old.segment_count * old.get_segment_bytes(),
      .node_count = static_cast<std::uint32_t>(parameters.node_count),
      .application_count = static_cast<std::uint32_t>(old.port_count - parameters.node_count),
      .index_capacity = parameters.index_capacity,
      .lock_capacity = parameters.lock_capacity,
      .segment_bytes = old.get_segment_bytes(),
      .tenant_quota_percent = static_cast<std::uint32_t>(parameters.tenant_quota_percent),
      .renew_deadline = parameters.renew_deadline,
      .lease_duration = parameters.lease_duration,
      .tick_interval = parameters.tick_interval,
      .incoherence_bound = static_cast<std::uint32_t>(parameters.incoherence_bound),
      .cache_mode = parameters.is_adversarial != 0 ? CacheMode::adversarial : CacheMode::fast,
      .round_trip_latency = Duration(old.round_trip_latency_ns)};
  const FormatTuning tuning{.fingerprint_bits = parameters.fingerprint_bits,
                            .empty_slot_word = parameters.empty_slot_word * kEmptySlotWord,
                            .has_lock_names = false};
  RACKPOOL_ASSIGN(geometry, plan_pool(options, old.pool_id, parameters.hash_seed, tuning));
  geometry.control_bytes = std::max(geometry.control_bytes, old.control_bytes);
  return Layout::parse(geometry);
}

// Writes the 4 KiB parts of `words` that differ from `previous`, so that a sparse file stays
// sparse.
Status write_changes(const PoolFile& file, PoolOffset offset, Words words, Words previous) {
  constexpr std::size_t kPageWordCount = 4096 / kWordBytes;
  std::size_t first = 0;
  const auto write_until = [&](std::size_t end) {
    return file.write_words(offset + first * kWordBytes, words.subspan(first, end - first));
  };
  for (std::size_t index = 0; index < words.size(); index += kPageWordCount) {
    const std::size_t count = std::min(kPageWordCount, words.size() - index);
    if (!std::ranges::equal(words.subspan(index, count), previous.subspan(index, count))) continue;
    RACKPOOL_TRY(write_until(index));
    first = index + count;
  }
  return write_until(words.size());
}

// `destination` is `source` itself, or a new file of zeros.
class Converter {
 public:
  Converter(const PoolFile& source, const PoolFile& destination, const Layout& layout)
      : source_(source),
        destination_(destination),
        layout_(layout),
        shift_bytes_(layout.data_begin - source.get_geometry().get_segment_offset(SegmentId{0})),
        permissions_(layout.geometry.segment_count) {}

  Status convert_pool() {
    const Geometry& geometry = layout_.geometry;
    const PoolOffset permissions = geometry.get_permission_offset(SegmentId{0});
    RACKPOOL_TRY(convert_range(PoolOffset{0}, permissions, 0, [this](PoolOffset, Words line) {
      const PortWord port = PortWord::decode(line[0]);
      if (port.state == PortState::unused) return;
      line[0] = PortWord{port.incarnation, PortState::revoked}.encode();
      owner_ = port.incarnation;
    }));
    RACKPOOL_TRY(convert_range(layout_.index.offset, layout_.index.get_end_offset(),
                               geometry.control_bytes - source_.get_geometry().control_bytes,
                               std::bind_front(&Converter::convert_bucket, this)));
    RACKPOOL_TRY(is_in_place() ? clear_control_words() : copy_segments());
    RACKPOOL_TRY(destination_.write_words(permissions, permissions_));
    RACKPOOL_TRY(reset_lock_grants(destination_, layout_));
    return raise_fencing_tokens(destination_, layout_);
  }

 private:
  [[nodiscard]] bool is_in_place() const { return &source_ == &destination_; }

  // Calls `convert_line(offset, words)` for each line of a range of the destination, with the words
  // that are `distance_bytes` earlier in the source.
  template <typename LineConverter>
  Status convert_range(PoolOffset begin, PoolOffset end, std::uint64_t distance_bytes,
                       LineConverter convert_line) {
    std::vector<std::uint64_t> words;
    std::vector<std::uint64_t> previous(kPartBytes / kWordBytes);
    for (; begin < end; begin = begin + kPartBytes) {
      words.resize(std::min(kPartBytes, end - begin) / kWordBytes);
      RACKPOOL_TRY(source_.read_words(PoolOffset{to_integer(begin) - distance_bytes}, words));
      if (is_in_place()) previous = words;
      for (std::size_t index = 0; index < words.size(); index += kWordsPerLine) {
        convert_line(begin + index * kWordBytes, Words(words).subspan(index, kWordsPerLine));
      }
      RACKPOOL_TRY(write_changes(destination_, begin, words, previous));
    }
    return {};
  }

  // A damaged slot stays as it is. Each referenced segment is left to the first index audit.
  void convert_bucket(PoolOffset bucket, Words words) {
    for (std::size_t position = 0; position < kWordsPerLine; ++position) {
      const Slot old(words[position]);
      const Slot slot(old.get_tag(), old.get_offset() + shift_bytes_, old.get_size_class());
      const bool is_valid = slot.get_fingerprint() != 0 &&
                            layout_.is_in_one_segment(slot.get_offset(), slot.get_block_bytes());
      if (old.get_word() == 1 || (is_valid && slot.is_tentative())) {
        words[position] = layout_.get_empty_word(bucket + position * kWordBytes);
      } else if (is_valid) {
        words[position] = slot.get_word();
        permissions_[to_integer(layout_.get_segment_id(slot.get_offset()))] =
            make_unscanned_permission(layout_, owner_, slot.get_kind()).encode();
      }
    }
    set_bucket_checksum(layout_, bucket, words);
  }

  // Also ends the injected link faults.
  Status clear_control_words() {
    const PoolFileLayout file(layout_.geometry);
    const std::vector<std::byte> zeros(file.thread_tables - file.fault_states);
    RACKPOOL_TRY(destination_.write_bytes(file.fault_states, zeros));
    return convert_range(layout_.geometry.get_record_offset(NodeId{0}), layout_.index.offset, 0,
                         [](PoolOffset, Words line) { std::ranges::fill(line, 0); });
  }

  Status copy_segments() {
    for (std::uint32_t id = 0; id < permissions_.size(); ++id) {
      if (permissions_[id] == 0) continue;
      const PoolOffset begin = layout_.get_segment_offset(SegmentId{id});
      RACKPOOL_TRY(convert_range(begin, begin + layout_.geometry.get_segment_bytes(), shift_bytes_,
                                 [](PoolOffset, Words) {}));
    }
    std::vector<std::uint64_t> words;
    const PoolOffset end = layout_.index.get_end_offset();
    for (PoolOffset begin = layout_.index.offset; begin < end; begin = begin + kPartBytes) {
      words.resize(std::min(kPartBytes, end - begin) / kWordBytes);
      RACKPOOL_TRY(destination_.read_words(begin, words));
      for (const std::uint64_t word : words) RACKPOOL_TRY(relocate_header(Slot(word)));
    }
    return {};
  }

  // A header's check covers its address.
  Status relocate_header(Slot slot) {
    if (!slot.is_committed() || !slot.is_in_bounds(layout_)) return {};
    const PoolOffset old_offset{to_integer(slot.get_offset()) - shift_bytes_};
    std::array<std::uint64_t, kWordsPerLine> line{};
    RACKPOOL_TRY(source_.read_words(old_offset, line));
    relocate_object(std::as_writable_bytes(std::span(line)), old_offset, slot.get_offset());
    return destination_.write_words(slot.get_offset(), line);
  }

  const PoolFile& source_;
  const PoolFile& destination_;
  const Layout& layout_;
  // By how much the segments move.
  const std::uint64_t shift_bytes_;
  // Any revoked incarnation, so that the first node's recovery takes the segments over.
  Incarnation owner_ = Incarnation::none;
  std::vector<std::uint64_t> permissions_;
};

Status convert_in_place(const PoolFile& file, const Layout& layout) {
  RACKPOOL_TRY(
      file.write_header({.format_version = kMigratingVersion, .geometry = file.get_geometry()}));
  RACKPOOL_TRY(Converter(file, file, layout).convert_pool());
  return file.write_header({.geometry = layout.geometry});
}

Status write_copy(const PoolFile& file, const fs::path& copy_path, const Layout& layout) {
  RACKPOOL_TRY(create_pool_file(copy_path, layout.geometry, {}));
  RACKPOOL_ASSIGN(copy, PoolFile::open(copy_path));
  RACKPOOL_TRY(Converter(file, copy, layout).convert_pool());
  RACKPOOL_TRY(copy.copy_mark_from(file));
  struct stat status = {};
  if (::fstat(file.get_descriptor(), &status) != 0 ||
      ::fchown(copy.get_descriptor(), status.st_uid, status.st_gid) != 0 ||
      ::fchmod(copy.get_descriptor(), status.st_mode) != 0 || ::fsync(copy.get_descriptor()) != 0) {
    return make_system_error(concatenate("cannot write ", copy_path));
  }
  return {};
}

Status replace_by_copy(const PoolFile& file, const fs::path& path, const Layout& layout) {
  const fs::path copy_path = path.native() + ".rackpool-migration";
  ::unlink(copy_path.c_str());
  if (Status status = write_copy(file, copy_path, layout); !status) {
    ::unlink(copy_path.c_str());
    return status;
  }
  const auto directory = ProcessLocalDescriptor::open(path.parent_path(), O_RDONLY);
  if (::rename(copy_path.c_str(), path.c_str()) == 0 && ::fsync(directory.get()) == 0) return {};
  return make_system_error(concatenate("cannot rename ", copy_path));
}

// A process that migrates `path` holds this lock exclusively. Others of this version wait for it.
Status set_migration_lock(const fs::path& path, int descriptor, int operation) {
  if (descriptor >= 0 && TEMP_FAILURE_RETRY(::flock(descriptor, operation)) == 0) return {};
  return make_system_error(concatenate("cannot lock pool file ", path));
}

// A node of format 2 that is cut off holds no lock on the pool file, only one in its rack
// directory. The nodes of a TCP rack never use the file.
bool has_running_node(const fs::path& rack_directory) {
  std::error_code error;
  // A node is started in order to upgrade, and would release its own lock by closing that file.
  if (std::string_view(program_invocation_short_name) == "rackpool-node" ||
      fs::exists(rack_directory / "pool.address", error)) {
    return false;
  }
  for (fs::directory_iterator entry(rack_directory / "nodes", error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename() == "pool-process") continue;
    const auto file = ProcessLocalDescriptor::open(entry->path() / "process.lock", O_RDONLY);
    struct flock lock = {.l_type = F_WRLCK};
    if (file && ::fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return true;
  }
  return false;
}

Status convert_if_older(const fs::path& path) {
  const std::uint64_t version = PoolFile::read_format_version(path);
  if (!is_older_format(version)) return {};
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path, version));
  if (!file.is_stopped_without_mark()) RACKPOOL_TRY(file.verify_state());
  const bool is_rack_running = version == kOldVersion && has_running_node(path.parent_path());
  if (!is_rack_running && file.lock_exclusively()) return convert_pool_file(file);
  return make_error(ErrorCode::conflict,
                    concatenate("pool file ", path, " has format version 2, and is converted once ",
                                "every node and pool process of RackPool 0.1.0 has stopped"));
}

Status accept_if_unmarked(const fs::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  return file.is_stopped_without_mark() ? accept_unmarked_pool(file) : Status{};
}

Result<PoolFile> migrate_and_open_file(const fs::path& path) {
  // A conversion can replace the file, so each step locks the one that `path` names by then.
  for (const auto run_step : {convert_if_older, accept_if_unmarked}) {
    const auto lock = ProcessLocalDescriptor::open(path, O_RDONLY);
    RACKPOOL_TRY(set_migration_lock(path, lock.get(), LOCK_EX));
    RACKPOOL_TRY(run_step(path));
  }
  return PoolFile::open(path);
}

}  // namespace

bool is_older_format(std::uint64_t version) {
  return version == kOldVersion || version == kMigratingVersion;
}

Status convert_pool_file(const PoolFile& file) {
  const fs::path& path = file.get_path();
  Status status = plan_layout(file.get_geometry()).and_then([&](const Layout& layout) {
    std::error_code error;
    return layout.geometry.control_bytes == file.get_geometry().control_bytes
               ? convert_in_place(file, layout)
               : replace_by_copy(file, fs::weakly_canonical(fs::absolute(path), error), layout);
  });
  if (status) return {};
  return make_error(status.error().code,
                    concatenate("cannot convert pool file ", path, " from format version 2, and ",
                                "will try again at the next start: ", status.error().describe()));
}

// A current file is opened once, because each close scans the file locks of all nodes.
Result<PoolFile> open_migrated_file(const fs::path& path) {
  Result<PoolFile> file = PoolFile::open(path);
  if (!file && PoolFile::read_format_version(path) != 0) file = migrate_and_open_file(path);
  RACKPOOL_TRY(file);
  // Another process's migration makes the file valid shortly before it admits nodes again.
  RACKPOOL_TRY(set_migration_lock(path, file->get_descriptor(), LOCK_SH));
  const Status status = file->verify_checksum();
  // `move_unused_pool` holds that lock too, and replaces the file.
  if (file->is_replaced()) return open_migrated_file(path);
  RACKPOOL_TRY(status);
  RACKPOOL_TRY(verify_lineage(*file));
  RACKPOOL_TRY(set_migration_lock(path, file->get_descriptor(), LOCK_UN));
  return file;
}

Status migrate_pool(const fs::path& path) {
  if (PoolFile::read_format_version(path) != 0) RACKPOOL_TRY(open_migrated_file(path));
  return {};
}

}  // namespace rackpool
