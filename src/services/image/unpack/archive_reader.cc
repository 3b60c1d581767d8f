#include "services/image/unpack/archive_reader.h"

#include <sys/stat.h>

#include "core/base/errors.h"
#include "services/image/format/path.h"
#include "services/image/unpack/posix_acl.h"
#include "services/image/unpack/tar_reader.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

// containerd ignores every other encoding of extended attributes and ACLs.
constexpr std::string_view kXattrPrefix = "SCHILY.xattr.";

class ArchiveReader {
 public:
  ArchiveReader(const StreamSource& source, PageCutter& cutter, const ImageLimits& limits,
                ArchiveListing& listing)
      : stream_(source), cutter_(cutter), limits_(limits), listing_(listing) {}

  Status read_entries() {
    while (true) {
      auto member = tar_.read_member();
      if (!member) {
        return make_error(member.error().code, concatenate("after ", listing_.entries.size(),
                                                           " entries: ", member.error().message));
      }
      const std::optional<TarMember>& entry = *member;
      if (!entry) return skip_trailing_bytes();
      if (const Status status = add_entry(*entry); !status) {
        return make_error(status.error().code,
                          concatenate("entry ", registry::quote_text(entry->header.path), ": ",
                                      status.error().describe()));
      }
    }
  }

 private:
  Result<StringRecord> add_string(std::string_view quantity, std::string_view text,
                                  std::size_t max_size) {
    RACKPOOL_TRY(check_limit(quantity, text.size(), max_size));
    RACKPOOL_TRY(check_limit("the size of the layer's names and attributes",
                             listing_.strings.bytes.size() + text.size(),
                             limits_.max_metadata_bytes));
    return listing_.strings.add_string(text);
  }

  Result<StringRecord> add_path(std::string_view quantity, std::string_view path) {
    if (parse_text_field(path) != path) return make_tar_error("a path contains a zero byte");
    return add_string(quantity, path, kMaxPathBytes);
  }

  Status add_entry(const TarMember& member) {
    const TarHeader& header = member.header;
    RACKPOOL_TRY(check_limit("the layer's entry count", listing_.entries.size() + 1,
                             limits_.max_entry_count));
    RACKPOOL_ASSIGN(path, add_path("the path length", header.path));
    // lchown(2) takes the low 32 bits of each id.
    InodeRecord inode{.modification_time_ns = header.modification_time_ns,
                      .uid = static_cast<std::uint32_t>(header.uid),
                      .gid = static_cast<std::uint32_t>(header.gid),
                      .mode = static_cast<std::uint32_t>(header.mode & ALLPERMS)};
    RACKPOOL_TRY(add_xattrs(header, inode));
    RACKPOOL_TRY(add_contents(member, inode));
    listing_.entries.push_back({path, inode});
    return {};
  }

  Status add_xattrs(const TarHeader& header, InodeRecord& inode) {
    inode.first_xattr = listing_.xattrs.size();
    for (const auto& record : header.pax_records) {
      if (!record.first.starts_with(kXattrPrefix)) continue;
      const std::string_view name = std::string_view(record.first).substr(kXattrPrefix.size());
      if (!is_xattr_permitted(name)) continue;
      RACKPOOL_ASSIGN(name_record, add_string("an xattr name length", name, kMaxNameBytes));
      RACKPOOL_ASSIGN(value_record,
                      add_string("an xattr value size", record.second, kMaxXattrValueBytes));
      listing_.xattrs.push_back({name_record, value_record});
      ++inode.xattr_count;
    }
    return {};
  }

  Status add_contents(const TarMember& member, InodeRecord& inode) {
    const TarHeader& header = member.header;
    switch (header.type) {
      case TarType::regular:
      case TarType::contiguous:
      case TarType::gnu_sparse:
        inode.mode |= S_IFREG;
        return add_file_data(member, inode);
      case TarType::symbolic_link:
        inode.mode |= S_IFLNK;
        return add_link_target(header, inode);
      case TarType::hard_link:
        return add_link_target(header, inode);
      case TarType::character_device:
      case TarType::block_device:
        inode.mode |= header.type == TarType::block_device ? S_IFBLK : S_IFCHR;
        // mknod(2) takes 12 and 20 bits.
        inode.first = header.device_major & 0xfff;
        inode.second = header.device_minor & 0xfffff;
        return {};
      case TarType::directory:
      case TarType::fifo:
        inode.mode |= header.type == TarType::fifo ? S_IFIFO : S_IFDIR;
        return {};
      default:
        inode.mode |= kNoFileType;
        if (header.type == TarType::global_pax_records || is_type_ignored(header.path)) return {};
        return make_tar_error(
            concatenate("the type ", static_cast<int>(header.type), " is unknown"));
    }
  }

  Status add_link_target(const TarHeader& header, InodeRecord& inode) {
    if (header.link_target.empty() && !is_type_ignored(header.path)) {
      return make_error(ErrorCode::corrupt, "the link target is empty");
    }
    RACKPOOL_ASSIGN(record, add_path("the link target length", header.link_target));
    inode.first = record.offset;
    inode.second = record.length;
    inode.size = record.length;
    return {};
  }

  Status add_file_data(const TarMember& member, InodeRecord& inode) {
    inode.size = member.file_bytes;
    if (inode.size == 0) return {};
    file_bytes_ += inode.size;
    RACKPOOL_TRY(
        check_limit("the size of the layer's files", file_bytes_, limits_.max_layer_bytes));
    RACKPOOL_TRY(cutter_.begin_file(inode, stream_.get_offset()));
    for (DataRegion region : member.regions) {
      while (region.length > 0) {
        RACKPOOL_ASSIGN(data, tar_.read_data(region.length));
        RACKPOOL_TRY(cutter_.add_data(region.offset, data, stream_.get_offset() - data.size()));
        RACKPOOL_TRY(check_limit("the layer's extent count", cutter_.get_extent_count(),
                                 limits_.max_page_count));
        region = {region.offset + std::ssize(data), region.length - std::ssize(data)};
      }
    }
    return cutter_.end_file();
  }

  Status skip_trailing_bytes() {
    const std::uint64_t end_offset = stream_.get_offset();
    while (!stream_.read_bytes(UINT64_MAX).empty()) {
      RACKPOOL_TRY(check_limit("the size of the data after the end of the archive",
                               stream_.get_offset() - end_offset, limits_.max_trailing_bytes));
    }
    return {};
  }

  StreamCursor stream_;
  PageCutter& cutter_;
  const ImageLimits& limits_;
  ArchiveListing& listing_;
  TarReader tar_{stream_, limits_.max_header_bytes};
  std::uint64_t file_bytes_ = 0;
};

}  // namespace

bool is_xattr_permitted(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("security.") || name == kAccessAclName ||
         name == kDefaultAclName;
}

bool is_type_ignored(std::string_view path) {
  const auto names = normalize_path(path);
  return names.empty() || names.back().starts_with(".wh.");
}

Status read_archive(const StreamSource& source, PageCutter& cutter, const ImageLimits& limits,
                    ArchiveListing& listing) {
  return ArchiveReader(source, cutter, limits, listing).read_entries();
}

}  // namespace rackpool::image
