// Turns a layer's tar archive into the records of its table.
#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "services/image/format/limits.h"
#include "services/image/unpack/page_cutter.h"
#include "services/support/stream_cursor.h"

namespace rackpool::image {

// The type of an entry that creates no file, such as a global PAX header. containerd still creates
// its parent directories, and removes what its layer has at its path. Tar has no sockets.
inline constexpr std::uint32_t kNoFileType = S_IFSOCK;

// Builds the strings section of a table.
struct StringSection {
  std::string bytes;

  [[nodiscard]] StringRecord add_string(std::string_view text) {
    const StringRecord record{static_cast<std::uint32_t>(bytes.size()),
                              static_cast<std::uint32_t>(text.size())};
    bytes.append(text).push_back('\0');
    return record;
  }
};

struct ArchiveListing {
  std::vector<EntryRecord> entries;
  std::vector<XattrRecord> xattrs;
  StringSection strings;
};

// An image must not set trusted.*, which controls overlayfs. Local file systems reject every other
// name that this refuses.
[[nodiscard]] bool is_xattr_permitted(std::string_view name);
// containerd reads only the path of a whiteout, or of an entry for the root.
[[nodiscard]] bool is_type_ignored(std::string_view path);

// Reads `source` to its end, and passes the contents of regular files to `cutter`. `source` may
// read `listing`, which grows with each entry.
[[nodiscard]] Status read_archive(const StreamSource& source, PageCutter& cutter,
                                  const ImageLimits& limits, ArchiveListing& listing);

}  // namespace rackpool::image
