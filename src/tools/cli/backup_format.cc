#include "tools/cli/backup_format.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>

#include "core/base/errors.h"

namespace rackpool::cli {
namespace {

constexpr std::string_view kMagic = "RackPool export\n";
constexpr char kFormatVersion = 3;
constexpr std::uint16_t kExpiryFlag = 1U << 15;
constexpr std::uint32_t kErasedValueBytes = UINT32_MAX;

struct BlockHeader {
  std::uint64_t payload_bytes;
  std::uint64_t checksum;
};

struct [[gnu::packed]] RecordHeader {
  std::uint8_t tenant_bytes;
  std::uint16_t key_bytes;
  std::uint32_t value_bytes;
};

constexpr std::size_t kMaxPayloadBytes = kBackupBlockBytes + sizeof(RecordHeader) +
                                         sizeof(BackupRecord::expiry_time) + kMaxTenantBytes +
                                         kMaxKeyBytes + kMaxValueBytes;

std::uint64_t compute_checksum(std::string_view payload, std::uint64_t previous_checksum) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_checksum);
}

// The rest of a block device's capacity may follow an export, also in a pipe or a copy, which then
// ends with a whole sector. So may lines of text, from a command whose standard error was appended
// to the file. A second export may not, at any offset, since its values would be ignored.
// Advances `offset`, the position in `file`, by the bytes that it reads.
bool has_valid_remainder(std::FILE* file, std::uint64_t& offset) {
  constexpr std::uint64_t kSectorBytes = 512;
  if (struct stat status{}; ::fstat(::fileno(file), &status) == 0 && S_ISBLK(status.st_mode))
    return true;
  std::string buffer(kBackupBlockBytes, 0);
  // Keeps the end of the previous chunk, since a read may split kMagic.
  std::string search_window;
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file)) {
    if (search_window.append(buffer, 0, size).find(kMagic) != std::string::npos) return false;
    search_window.erase(0, search_window.size() - std::min(search_window.size(), kMagic.size()));
    offset += size;
  }
  return search_window.empty() || search_window.ends_with('\n') || offset % kSectorBytes == 0;
}

}  // namespace

Status create_unnamed_file(std::string& path, File& file) {
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor >= 0 && ::unlink(path.c_str()) == 0) file.reset(::fdopen(descriptor, "w+"));
  return file ? Status() : make_system_error("cannot create " + path);
}

void append_record(const BackupRecord& record, std::string& payload) {
  const Bytes value = record.value.value_or(Bytes());
  const bool has_expiry = record.value && record.expiry_time != 0;
  const RecordHeader header{
      static_cast<std::uint8_t>(record.key.tenant.size()),
      static_cast<std::uint16_t>(record.key.name.size() | (has_expiry ? kExpiryFlag : 0)),
      record.value ? static_cast<std::uint32_t>(value.size()) : kErasedValueBytes};
  payload.append(reinterpret_cast<const char*>(&header), sizeof header)
      .append(reinterpret_cast<const char*>(&record.expiry_time),
              has_expiry ? sizeof record.expiry_time : 0)
      .append(record.key.tenant)
      .append(record.key.name)
      .append(reinterpret_cast<const char*>(value.data()), value.size());
}

Result<BackupRecord> take_record(std::string_view& payload) {
  RecordHeader header{};
  std::memcpy(&header, payload.data(), std::min(sizeof header, payload.size()));
  const bool is_erased = header.value_bytes == kErasedValueBytes;
  if (is_erased) header.value_bytes = 0;
  std::uint64_t expiry_time = 0;
  const std::size_t expiry_bytes = (header.key_bytes & kExpiryFlag) != 0 ? sizeof expiry_time : 0;
  header.key_bytes &= ~kExpiryFlag;
  if (payload.size() <
      sizeof header + expiry_bytes + header.tenant_bytes + header.key_bytes + header.value_bytes) {
    return make_error(ErrorCode::corrupt, "a record of the export extends beyond its block");
  }
  const auto take_bytes = [&](std::size_t size) {
    return std::exchange(payload, payload.substr(size)).substr(0, size);
  };
  take_bytes(sizeof header);
  std::memcpy(&expiry_time, take_bytes(expiry_bytes).data(), expiry_bytes);
  const Key key{take_bytes(header.tenant_bytes), take_bytes(header.key_bytes)};
  if (is_erased) return BackupRecord{key};
  return BackupRecord{key, to_bytes(take_bytes(header.value_bytes)), expiry_time};
}

void BackupWriter::set_header(std::string_view tenant) {
  pending_header_ = concatenate(kFormatVersion, tenant);
}

Status BackupWriter::write_block(std::string_view payload) {
  const std::scoped_lock lock(mutex_);
  if (!pending_header_.empty()) {
    std::fwrite(kMagic.data(), 1, kMagic.size(), file_);
    RACKPOOL_TRY(append_block(std::exchange(pending_header_, {})));
  }
  return append_block(payload);
}

Status BackupWriter::append_block(std::string_view payload) {
  checksum_ = compute_checksum(payload, checksum_);
  const BlockHeader header{payload.size(), checksum_};
  if (std::fwrite(&header, sizeof header, 1, file_) != 1 ||
      std::fwrite(payload.data(), 1, payload.size(), file_) != payload.size() ||
      std::fflush(file_) != 0) {
    return make_system_error(concatenate("cannot write ", name_));
  }
  return {};
}

Status BackupWriter::synchronise_file() {
  // EINVAL is the result for a pipe, a socket or a terminal.
  if (::fdatasync(::fileno(file_)) == 0 || errno == EINVAL) return {};
  return make_system_error(concatenate("cannot write ", name_));
}

Status BackupReader::read_bytes(void* output, std::size_t size) {
  const std::size_t byte_count = std::fread(output, 1, size, file_);
  offset_ += byte_count;
  if (byte_count == size) return {};
  if (std::ferror(file_) != 0) return make_system_error(concatenate("cannot read ", name_));
  return make_error(ErrorCode::corrupt,
                    concatenate(name_, " is truncated after ", offset_, " bytes"));
}

Result<std::string> BackupReader::read_header() {
  std::string text(kMagic);
  const Status status = read_bytes(text.data(), text.size());
  if (text != kMagic) {
    return make_error(ErrorCode::corrupt, concatenate(name_, " is not a RackPool export"));
  }
  if (!status) return tl::unexpected(status.error());
  RACKPOOL_TRY(read_block(text));
  if (text[0] < 1 || text[0] > kFormatVersion) {
    return make_error(ErrorCode::corrupt,
                      concatenate(name_, " has export format version ", +text[0],
                                  "; this release reads 1 to ", +kFormatVersion));
  }
  has_next_section_ = text[0] > 1;
  return text.substr(1);
}

Status BackupReader::read_section(const std::function<Status(std::string_view)>& visit,
                                  const std::stop_token& stop_token) {
  for (std::string payload; !stop_token.stop_requested();) {
    RACKPOOL_ASSIGN(has_block, read_block(payload));
    if (!has_block) break;
    RACKPOOL_TRY(visit(payload));
  }
  return {};
}

Result<bool> BackupReader::read_block(std::string& payload) {
  const std::scoped_lock lock(mutex_);
  if (last_result_.value_or(false)) last_result_ = read_next_block(payload);
  return last_result_;
}

Result<bool> BackupReader::read_next_block(std::string& payload) {
  if (selected_blocks_) {
    if (selected_blocks_->empty()) return false;
    const Position position = selected_blocks_->front();
    selected_blocks_ = selected_blocks_->subspan(1);
    if (::fseeko(file_, static_cast<off_t>(position.offset - offset_), SEEK_CUR) != 0)
      return make_system_error(concatenate("cannot read ", name_));
    offset_ = position.offset;
    checksum_ = position.previous_checksum;
  }
  const auto make_damage_error = [this, block_offset = offset_](std::string_view cause) {
    return make_error(ErrorCode::corrupt,
                      concatenate(name_, " is damaged: the block at byte ", block_offset, cause));
  };
  BlockHeader header{};
  RACKPOOL_TRY(read_bytes(&header, sizeof header));
  if (header.payload_bytes > kMaxPayloadBytes) {
    return make_damage_error(concatenate(" claims a size of ", header.payload_bytes, " bytes"));
  }
  payload.resize(header.payload_bytes);
  RACKPOOL_TRY(read_bytes(payload.data(), payload.size()));
  checksum_ = compute_checksum(payload, checksum_);
  if (checksum_ != header.checksum) return make_damage_error(" has a wrong checksum");
  if (payload.empty() && !has_next_section_ && !has_valid_remainder(file_, offset_)) {
    return make_damage_error(" ends the export, but more bytes follow");
  }
  return !payload.empty();
}

}  // namespace rackpool::cli
