// Reading a layer's tar archive with libarchive.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "image/limits.h"
#include "image/page_cutter.h"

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

// Returns the next part of a stream, which stays valid until the next call. Empty at the end.
using StreamSource = std::function<Bytes()>;

// Reads `source` to its end, and passes the contents of regular files to `cutter`.
[[nodiscard]] Result<ArchiveListing> read_archive(const StreamSource& source, PageCutter& cutter,
                                                  const ImageLimits& limits);

}  // namespace rackpool::image
