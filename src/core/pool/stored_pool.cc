#include "core/pool/stored_pool.h"

#include "core/base/errors.h"
#include "core/fabric/pool_file/formatting_claim.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/progress_witness.h"
#include "core/index/slot.h"
#include "core/pool/exited_nodes.h"

namespace rackpool {
namespace {

// A tentative slot counts, because an atomic publish is saved before its slots are committed.
Status check_has_no_values(const PoolFile& file) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  RACKPOOL_ASSIGN(layout, Layout::parse(file.get_geometry()));
  const auto is_value_slot = [](std::uint64_t word) {
    return !Slot(word).is_empty() && Slot(word).get_kind() == ObjectKind::value;
  };
  const std::uint64_t index_bytes = layout.index.bucket_count * kLineBytes;
  for (std::uint64_t position = 0; position < index_bytes; position += kPartBytes) {
    std::vector<std::uint64_t> words(std::min(kPartBytes, index_bytes - position) / kWordBytes);
    RACKPOOL_TRY(file.read_words(layout.index.offset + position, words));
    if (std::ranges::any_of(words, is_value_slot)) {
      return make_error(ErrorCode::conflict,
                        concatenate("pool file ", file.get_path(), " holds saved values"));
    }
  }
  return {};
}

}  // namespace

bool has_pool_header(const std::filesystem::path& path) { return PoolFile::has_magic_number(path); }

Result<std::uint64_t> read_pool_id(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  return file.get_geometry().pool_id;
}

Status block_formatting(const std::filesystem::path& path) {
  return FormattingClaim::block_device(path);
}

void write_back_pool(const std::filesystem::path& path) {
  const std::uint64_t version = PoolFile::read_format_version(path);
  if (version == 0) return;
  if (const Result<PoolFile> file = PoolFile::open_unverified(path, version))
    std::ignore = file->synchronise();
}

Status synchronise_unused_pool(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open(path);
  if (has_error(file, ErrorCode::io_error)) return tl::unexpected(file.error());
  if (!file) return {};
  RACKPOOL_TRY(wait_for_exited_nodes(*file));
  return file->mark_synchronised_if_unused();
}

Status remove_unused_pool(const std::filesystem::path& path,
                          const std::function<Status()>& remove_file) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  RACKPOOL_TRY(wait_for_exited_nodes(file));
  RACKPOOL_TRY(file.lock_exclusively());
  RACKPOOL_TRY(check_has_no_values(file));
  ProgressWitness::remove_durable_witness(file);
  RACKPOOL_TRY(remove_file());
  // A node that has already opened the file could attach to it once the lock is released.
  if (::ftruncate(file.get_descriptor(), 0) == 0) return {};
  return make_system_error(concatenate("cannot truncate pool file ", path));
}

}  // namespace rackpool
