#include "core/pool/conversion_source.h"

#include "core/base/errors.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/record_directory.h"
#include "core/fabric/pool_file/restore_state.h"
#include "core/pool/creation/shard_plan.h"
#include "core/pool/exited_nodes.h"
#include "core/pool/pool_counters.h"
#include "core/pool/stored_layout.h"
#include "core/pool/stored_pool.h"

namespace rackpool {

Result<ConversionSource> ConversionSource::open(const std::filesystem::path& path,
                                                std::uint32_t device_count) {
  RACKPOOL_TRY(migrate_pool(path));
  RACKPOOL_TRY(end_interrupted_session(path));
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  RACKPOOL_ASSIGN(layout, load_stored_layout(file));
  ConversionSource source;
  source.options_ = layout.get_options();
  if (source.options_.is_native) {
    return make_error(ErrorCode::invalid_argument,
                      "a native pool cannot be converted; move its values with 'rackpool export' "
                      "and 'rackpool import'");
  }
  RACKPOOL_TRY(wait_for_exited_nodes(file));
  RACKPOOL_TRY(file.lock_exclusively());
  RACKPOOL_TRY(file.verify_state());
  RACKPOOL_TRY(file.verify_checksum());
  source.file_ = std::make_shared<const PoolFile>(std::move(file));
  source.map_ = plan_shards(layout, device_count);
  return source;
}

Result<bool> ConversionSource::is_retired(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  RACKPOOL_ASSIGN(superblock, read_superblock(file));
  return superblock.state == PoolFileState::restoring;
}

Status ConversionSource::retire_copies(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open_unverified(path);
  if (has_error(file, ErrorCode::not_found)) return {};
  RACKPOOL_TRY(file);
  return retire_generation_records(get_record_user(file->get_descriptor()), file->get_real_path());
}

Status ConversionSource::retire_file() const {
  RACKPOOL_TRY(file_->check_write_errors());
  return begin_restore(*file_);
}

Status ConversionSource::copy_shard(ShardId shard, std::byte* memory) const {
  const PoolFile& file = *file_;
  const PoolFileLayout positions(map_.geometry);
  const std::vector<PoolRange> ranges = map_.list_ranges(shard);
  // The other shards' port lines start empty, as in a new pool.
  const PoolOffset first{shard == kRootShard ? 0 : map_.geometry.port_count * kLineBytes};
  for (const PoolRange& range : ranges) {
    const PoolOffset begin = std::max(range.offset, first);
    RACKPOOL_TRY(file.read_bytes(positions.get_position(begin),
                                 {memory + to_integer(begin), range.offset + range.size - begin}));
  }
  if (shard != kRootShard) return {};
  RACKPOOL_ASSIGN(layout, Layout::parse(map_.geometry));
  const WordWriter write_words = [&](PoolOffset offset, std::span<const std::uint64_t> words) {
    std::memcpy(memory + to_integer(offset), words.data(), words.size_bytes());
    return Status{};
  };
  RACKPOOL_TRY(repair_port_words(file, layout, write_words));
  return raise_fencing_tokens(file, layout, write_words);
}

}  // namespace rackpool
