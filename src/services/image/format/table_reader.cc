#include "services/image/format/table_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <semaphore>

#include "core/base/errors.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kBlockBytes = 64 << 10;
// A smaller table is not worth a descriptor.
constexpr std::size_t kMinFileTableBytes = 128 << 10;
constexpr std::ptrdiff_t kMaxDescriptorCount = 8192;

std::counting_semaphore<> descriptor_permits(kMaxDescriptorCount);

// The blocks that were read from the disk last. Thread-safe.
class BlockCache {
 public:
  void add_block(const TableReader* table, std::shared_ptr<const std::byte[]> block) {
    const std::lock_guard lock(mutex_);
    if (blocks_.size() == kMaxCachedTableBytes / kBlockBytes) blocks_.pop_front();
    blocks_.emplace_back(table, std::move(block));
  }

  void remove_table(const TableReader* table) {
    const std::lock_guard lock(mutex_);
    std::erase_if(blocks_, [&](const auto& block) { return block.first == table; });
  }

  std::size_t get_cached_bytes() {
    const std::lock_guard lock(mutex_);
    return blocks_.size() * kBlockBytes;
  }

 private:
  std::mutex mutex_;
  std::deque<std::pair<const TableReader*, std::shared_ptr<const std::byte[]>>> blocks_;
};

BlockCache& get_block_cache() {
  // Never destroyed, because a table may outlive it.
  static auto* const cache = new BlockCache;
  return *cache;
}

// A weak pointer to the result of std::make_shared would keep the bytes allocated.
std::shared_ptr<std::byte[]> allocate_bytes(std::size_t size) {
  return std::make_unique_for_overwrite<std::byte[]>(size);
}

Status read_at_offset(int descriptor, std::uint64_t offset, MutableBytes output) {
  while (!output.empty()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(::pread(descriptor, output.data(), output.size(), offset));
    if (size == 0) return make_error(ErrorCode::corrupt, "a table is truncated");
    if (size < 0) {
      return make_error(ErrorCode::corrupt,
                        make_system_error("cannot read a table").value().message);
    }
    output = output.subspan(size);
    offset += size;
  }
  return {};
}

}  // namespace

struct TableReader::Source {
  ~Source() {
    if (file) descriptor_permits.release();
  }

  // Exactly one is set.
  FileDescriptor file;
  std::shared_ptr<const std::byte[]> bytes;
};

Result<TablePointer> TableReader::open(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_system_error("cannot inspect a table file");
  TablePointer table(new TableReader);
  const std::uint64_t size = table->size_ = status.st_size;
  TableFooter footer;
  if (size < sizeof footer) return make_error(ErrorCode::corrupt, "a table is truncated");

  const auto source = std::make_shared<Source>();
  if (size >= kMinFileTableBytes && descriptor_permits.try_acquire()) {
    source->file = FileDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    if (!source->file) descriptor_permits.release();
  }
  const auto buffer = allocate_bytes(source->file ? kBlockBytes : size);
  if (!source->file) source->bytes = buffer;
  table->source_ = source;

  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> checksum(XXH3_createState(),
                                                                          XXH3_freeState);
  if (!checksum) throw std::bad_alloc();
  XXH3_64bits_reset(checksum.get());
  const std::uint64_t covered_bytes = size - sizeof footer.checksum;
  for (std::uint64_t offset = 0; offset < size; offset += kBlockBytes) {
    const MutableBytes block(&buffer[source->file ? 0 : offset],
                             table->get_block_bytes(offset / kBlockBytes));
    RACKPOOL_TRY(read_at_offset(descriptor, offset, block));
    table->block_checksums_.push_back(XXH3_64bits(block.data(), block.size()));
    XXH3_64bits_update(
        checksum.get(), block.data(),
        std::min<std::uint64_t>(block.size(), covered_bytes - std::min(offset, covered_bytes)));
  }
  table->cached_blocks_.resize(table->block_checksums_.size());
  RACKPOOL_TRY(table->copy_range(size - sizeof footer,
                                 std::as_writable_bytes(std::span(&footer, 1)), false));
  if (XXH3_64bits_digest(checksum.get()) != footer.checksum)
    return make_error(ErrorCode::corrupt, "a table does not match its checksum");
  table->checksum_ = footer.checksum;
  RACKPOOL_ASSIGN(sections, TableSections::parse(footer, size));
  table->sections_ = sections;
  return table;
}

Result<TablePointer> TableReader::wrap_bytes(TableBytes bytes) {
  TablePointer table(new TableReader);
  RACKPOOL_ASSIGN(sections, TableSections::parse(bytes.get_bytes()));
  table->sections_ = sections;
  table->size_ = bytes.size;
  const auto source = std::make_shared<Source>();
  source->bytes = std::move(bytes.data);
  table->source_ = source;
  return table;
}

TableReader::~TableReader() {
  if (!std::ranges::all_of(cached_blocks_, &std::weak_ptr<const std::byte[]>::expired))
    get_block_cache().remove_table(this);
}

std::size_t TableReader::get_cached_bytes() { return get_block_cache().get_cached_bytes(); }

std::shared_ptr<const TableReader::Source> TableReader::get_source() {
  const std::lock_guard lock(mutex_);
  return source_;
}

std::size_t TableReader::get_block_bytes(std::size_t block_index) const {
  return std::min<std::uint64_t>(kBlockBytes, size_ - block_index * kBlockBytes);
}

Status TableReader::read_block(std::size_t block_index, MutableBytes output) {
  const std::shared_ptr<const Source> source = get_source();
  if (source->bytes) {
    std::memcpy(output.data(), &source->bytes[block_index * kBlockBytes], output.size());
    return {};
  }
  Status status = read_at_offset(source->file.get(), block_index * kBlockBytes, output);
  if (status && XXH3_64bits(output.data(), output.size()) != block_checksums_[block_index]) {
    status = make_error(ErrorCode::corrupt, concatenate("block ", block_index,
                                                        " of a table does not match its checksum"));
  }
  if (status) return {};
  {
    const std::lock_guard lock(mutex_);
    if (source_ == source) {
      is_damaged_ = true;
      return status;
    }
  }
  // Another thread has repaired the table meanwhile.
  return read_block(block_index, output);
}

Result<TableReader::BlockPointer> TableReader::get_block(std::size_t block_index) {
  std::unique_lock lock(mutex_);
  if (source_->bytes)
    return BlockPointer(source_->bytes, &source_->bytes[block_index * kBlockBytes]);
  if (BlockPointer block = cached_blocks_[block_index].lock()) return block;
  lock.unlock();
  auto block = allocate_bytes(get_block_bytes(block_index));
  RACKPOOL_TRY(read_block(block_index, {block.get(), get_block_bytes(block_index)}));
  get_block_cache().add_block(this, block);
  lock.lock();
  cached_blocks_[block_index] = block;
  return block;
}

Status TableReader::copy_range(std::uint64_t offset, MutableBytes output, bool uses_cache) {
  RACKPOOL_ASSERT(is_range_inside(offset, output.size(), size_));
  while (!output.empty()) {
    const std::size_t block_index = offset / kBlockBytes;
    const std::size_t block_bytes = get_block_bytes(block_index);
    const MutableBytes part =
        output.first(std::min(output.size(), block_bytes - offset % kBlockBytes));
    if (uses_cache) {
      RACKPOOL_ASSIGN(block, get_block(block_index));
      std::memcpy(part.data(), &block[offset % kBlockBytes], part.size());
    } else if (part.size() == block_bytes) {
      RACKPOOL_TRY(read_block(block_index, part));
    } else {
      const auto block = allocate_bytes(block_bytes);
      RACKPOOL_TRY(read_block(block_index, {block.get(), block_bytes}));
      std::memcpy(part.data(), &block[offset % kBlockBytes], part.size());
    }
    output = output.subspan(part.size());
    offset += part.size();
  }
  return {};
}

Status TableReader::read_bytes(std::uint64_t offset, MutableBytes output) {
  return copy_range(offset, output, /*uses_cache=*/true);
}

Result<TableBytes> TableReader::read_range(TableRange range) {
  RACKPOOL_ASSERT(is_range_inside(range.offset, range.size, size_));
  if (const auto source = get_source(); source->bytes)
    return TableBytes{{source->bytes, source->bytes.get() + range.offset}, range.size};
  const auto bytes = allocate_bytes(range.size);
  RACKPOOL_TRY(copy_range(range.offset, {bytes.get(), range.size}, /*uses_cache=*/false));
  return TableBytes{bytes, range.size};
}

Result<TableBytes> TableReader::read_table() {
  std::unique_lock lock(mutex_);
  if (auto bytes = whole_copy_.lock()) return TableBytes{std::move(bytes), size_};
  lock.unlock();
  RACKPOOL_ASSIGN(bytes, read_range({0, size_}));
  lock.lock();
  whole_copy_ = bytes.data;
  return bytes;
}

bool TableReader::repair_from(TableReader& intact_table) {
  if (intact_table.block_checksums_ != block_checksums_) return false;
  std::shared_ptr<const Source> source = intact_table.get_source();
  const std::lock_guard lock(mutex_);
  source_ = std::move(source);
  is_damaged_ = false;
  return true;
}

}  // namespace rackpool::image
