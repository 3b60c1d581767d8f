#include "image/archive_reader.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/stat.h>

#include <limits>
#include <map>
#include <optional>

#include "base/errors.h"
#include "registry/text.h"

namespace rackpool::image {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

std::string_view to_text(const char* text) { return text == nullptr ? "" : text; }

// As containerd, maps a time that 63 bits of nanoseconds cannot hold to 1970.
std::int64_t get_modification_time_ns(archive_entry* entry) {
  std::int64_t time_ns = 0;
  if (__builtin_mul_overflow(archive_entry_mtime(entry), kNanosecondsPerSecond, &time_ns) ||
      __builtin_add_overflow(time_ns, archive_entry_mtime_nsec(entry), &time_ns)) {
    return 0;
  }
  return std::max<std::int64_t>(time_ns, 0);
}

// An image must not set trusted.*, which controls overlayfs. Local file systems reject every other
// name outside this list.
bool is_xattr_permitted(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("security.") ||
         name == "system.posix_acl_access" || name == "system.posix_acl_default";
}

class ArchiveReader {
 public:
  ArchiveReader(const StreamSource& source, PageCutter& cutter, const ImageLimits& limits,
                ArchiveListing& listing)
      : stream_(source), cutter_(cutter), limits_(limits), listing_(listing) {}

  Status read_entries() {
    RACKPOOL_TRY(open_archive(0));
    while (true) {
      header_bytes_ = 0;
      const int result = archive_read_next_header(archive_.get(), &entry_);
      RACKPOOL_TRY(
          check_limit("the size of an entry's headers", *header_bytes_, limits_.max_header_bytes));
      header_bytes_.reset();
      if (result == ARCHIVE_EOF) break;
      if (result != ARCHIVE_OK && !(result == ARCHIVE_WARN && is_encoding_warning())) {
        return report_archive_error();
      }
      if (Status status = add_entry(); !status) {
        status.error().message =
            concatenate("entry ", registry::quote_text(to_text(archive_entry_pathname(entry_))),
                        ": ", status.error().describe());
        return tl::unexpected(status.error());
      }
      // For containerd a hard link has no data, whatever size its header states. libarchive would
      // skip that many bytes of the following entries.
      if (archive_entry_hardlink(entry_) != nullptr && archive_entry_size(entry_) != 0) {
        RACKPOOL_TRY(open_archive(get_stream_offset()));
      }
    }
    return skip_trailing_bytes();
  }

 private:
  // Starts a new parser at the header at `stream_offset`.
  Status open_archive(std::uint64_t stream_offset) {
    archive_.reset(archive_read_new());
    if (!archive_) throw std::bad_alloc();
    archive_offset_ = stream_offset;
    stream_.rewind_to(stream_offset);
    archive_read_support_format_empty(archive_.get());
    archive_read_support_format_tar(archive_.get());
    if (archive_read_open(archive_.get(), this, nullptr, read_source, nullptr) != ARCHIVE_OK) {
      return report_archive_error();
    }
    return {};
  }

  static la_ssize_t read_source(archive* /*archive*/, void* context, const void** buffer) {
    auto& reader = *static_cast<ArchiveReader*>(context);
    const Bytes bytes = reader.stream_.read_bytes();
    if (reader.header_bytes_) {
      *reader.header_bytes_ += bytes.size();
      if (*reader.header_bytes_ > reader.limits_.max_header_bytes) return ARCHIVE_FATAL;
    }
    *buffer = bytes.data();
    return bytes.size();
  }

  // A name outside ASCII gives a warning in the "C" locale, and is then kept byte for byte.
  bool is_encoding_warning() const {
    return to_text(archive_error_string(archive_.get())).find("can't be converted") !=
           std::string_view::npos;
  }

  std::uint64_t get_stream_offset() const {
    return archive_offset_ + archive_filter_bytes(archive_.get(), 0);
  }

  tl::unexpected<Error> report_archive_error() const {
    return make_error(
        ErrorCode::corrupt,
        concatenate("invalid tar archive after ", listing_.entries.size(), " entries: ",
                    registry::quote_text(to_text(archive_error_string(archive_.get())))));
  }

  Result<StringRecord> add_string(std::string_view quantity, std::string_view text,
                                  std::size_t max_size) {
    RACKPOOL_TRY(check_limit(quantity, text.size(), max_size));
    RACKPOOL_TRY(check_limit("the size of the layer's names and attributes",
                             listing_.strings.bytes.size() + text.size(),
                             limits_.max_metadata_bytes));
    return listing_.strings.add_string(text);
  }

  Status add_entry() {
    RACKPOOL_TRY(check_limit("the layer's entry count", listing_.entries.size() + 1,
                             limits_.max_entry_count));
    RACKPOOL_ASSIGN(path, add_string("the path length", to_text(archive_entry_pathname(entry_)),
                                     kMaxPathBytes));
    constexpr std::uint32_t kMaxId = std::numeric_limits<std::uint32_t>::max() - 1;
    RACKPOOL_TRY(check_limit("the uid", archive_entry_uid(entry_), kMaxId));
    RACKPOOL_TRY(check_limit("the gid", archive_entry_gid(entry_), kMaxId));
    InodeRecord inode{.modification_time_ns = get_modification_time_ns(entry_),
                      .uid = static_cast<std::uint32_t>(archive_entry_uid(entry_)),
                      .gid = static_cast<std::uint32_t>(archive_entry_gid(entry_)),
                      .mode = archive_entry_mode(entry_) & ALLPERMS};
    RACKPOOL_TRY(add_xattrs(inode));
    RACKPOOL_TRY(add_contents(inode));
    listing_.entries.push_back({path, inode});
    return {};
  }

  Status add_xattrs(InodeRecord& inode) {
    // An archive may hold one attribute in two encodings.
    std::map<std::string_view, std::string_view> xattrs;
    const char* name = nullptr;
    const void* value = nullptr;
    std::size_t size = 0;
    archive_entry_xattr_reset(entry_);
    while (archive_entry_xattr_next(entry_, &name, &value, &size) == ARCHIVE_OK) {
      if (is_xattr_permitted(name)) xattrs.try_emplace(name, static_cast<const char*>(value), size);
    }
    inode.first_xattr = listing_.xattrs.size();
    inode.xattr_count = xattrs.size();
    for (const auto& xattr : xattrs) {
      RACKPOOL_ASSIGN(name_record, add_string("an xattr name length", xattr.first, kMaxNameBytes));
      RACKPOOL_ASSIGN(value_record,
                      add_string("an xattr value size", xattr.second, kMaxXattrValueBytes));
      listing_.xattrs.push_back({name_record, value_record});
    }
    return {};
  }

  Status add_contents(InodeRecord& inode) {
    if (const char* target = archive_entry_hardlink(entry_)) return add_link_target(inode, target);
    const mode_t type = archive_entry_filetype(entry_);
    inode.mode |= type;
    if (S_ISREG(type)) return add_file_data(inode);
    if (S_ISLNK(type)) return add_link_target(inode, to_text(archive_entry_symlink(entry_)));
    if (S_ISDIR(type) || S_ISFIFO(type)) return {};
    if (!S_ISCHR(type) && !S_ISBLK(type)) {
      return make_error(ErrorCode::corrupt, "the file type is not supported");
    }
    // The widths of Linux's device numbers.
    RACKPOOL_TRY(check_limit("the major number", archive_entry_rdevmajor(entry_), (1 << 12) - 1));
    RACKPOOL_TRY(check_limit("the minor number", archive_entry_rdevminor(entry_), (1 << 20) - 1));
    inode.first = archive_entry_rdevmajor(entry_);
    inode.second = archive_entry_rdevminor(entry_);
    return {};
  }

  Status add_link_target(InodeRecord& inode, std::string_view target) {
    if (target.empty()) return make_error(ErrorCode::corrupt, "the link target is empty");
    RACKPOOL_ASSIGN(record, add_string("the link target length", target, kMaxPathBytes));
    inode.first = record.offset;
    inode.second = record.length;
    inode.size = record.length;
    return {};
  }

  Status add_file_data(InodeRecord& inode) {
    inode.size = std::max<la_int64_t>(archive_entry_size(entry_), 0);
    if (inode.size == 0) return {};
    file_bytes_ += inode.size;
    RACKPOOL_TRY(
        check_limit("the size of the layer's files", file_bytes_, limits_.max_layer_bytes));
    RACKPOOL_TRY(cutter_.begin_file(inode, get_stream_offset()));
    while (true) {
      const void* data = nullptr;
      std::size_t size = 0;
      la_int64_t offset = 0;
      const int result = archive_read_data_block(archive_.get(), &data, &size, &offset);
      if (result == ARCHIVE_EOF) return cutter_.end_file();
      RACKPOOL_TRY(check_limit("the layer's extent count", cutter_.get_extent_count(),
                               limits_.max_page_count));
      if (result != ARCHIVE_OK) return report_archive_error();
      // libarchive consumes a block at the next call, so the stream offset is that of `data`.
      RACKPOOL_TRY(cutter_.add_data(offset, {static_cast<const std::byte*>(data), size},
                                    get_stream_offset()));
    }
  }

  Status skip_trailing_bytes() {
    const std::uint64_t end_offset = get_stream_offset();
    while (!stream_.read_bytes().empty()) {
      RACKPOOL_TRY(check_limit("the size of the data after the end of the archive",
                               stream_.get_offset() - end_offset, limits_.max_trailing_bytes));
    }
    return {};
  }

  StreamCursor stream_;
  PageCutter& cutter_;
  const ImageLimits& limits_;
  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{nullptr, archive_read_free};
  // Where in the stream `archive_` started.
  std::uint64_t archive_offset_ = 0;
  archive_entry* entry_ = nullptr;
  ArchiveListing& listing_;
  std::uint64_t file_bytes_ = 0;
  // While a header is being read: the bytes that the source has delivered for it.
  std::optional<std::uint64_t> header_bytes_;
};

}  // namespace

Status read_archive(const StreamSource& source, PageCutter& cutter, const ImageLimits& limits,
                    ArchiveListing& listing) {
  return ArchiveReader(source, cutter, limits, listing).read_entries();
}

}  // namespace rackpool::image
