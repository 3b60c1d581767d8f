// Reading a layer's tar archive with libarchive.
#pragma once

#include <string>
#include <vector>

#include "image/limits.h"
#include "image/page_cutter.h"
#include "image/stream_cursor.h"

namespace rackpool::image {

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

// Reads `source` to its end. Appends each entry to `listing`, which `source` may inspect, and
// passes the contents of regular files to `cutter`.
[[nodiscard]] Status read_archive(const StreamSource& source, PageCutter& cutter,
                                  const ImageLimits& limits, ArchiveListing& listing);

}  // namespace rackpool::image
