// The tables that the image layer keeps in the pool and on a node's disk. A layer table
// describes one blob. A tree table holds a layer's directory tree as an EROFS image, which also
// depends on the layers below it.
//
// A table is a sequence of arrays of fixed-size little-endian records, followed by a TableFooter.
// Records refer to each other by index, so any record can be read without parsing the others.
#pragma once

#include <array>
#include <cstdint>

#include "services/registry/digest.h"

namespace rackpool::image {

using registry::Digest;

// Part of every table name, so that nodes with different formats do not share tables.
inline constexpr std::uint32_t kTableFormatVersion = 1;

// Files are cut into pages of kPageBytes. Files of up to kMaxPackedFileBytes share pages.
inline constexpr std::uint32_t kPageBytes = 64 << 10;
inline constexpr std::uint32_t kMaxPackedFileBytes = 4 << 10;

// The tree of a layer whose index is a multiple of this includes all layers below it. overlayfs
// takes 500 layers, and the paths of about 170 fit in the 4 KiB of a mount's options.
inline constexpr std::uint32_t kMaxMountedLayerCount = 128;

// The history that a deflate decoder needs to resume.
inline constexpr std::uint32_t kWindowBytes = 32 << 10;

enum class LayerSection {
  windows,      // Window, one for each checkpoint of a gzip layer
  checkpoints,  // CheckpointRecord
  summary,      // One LayerSummary
  entries,      // EntryRecord, in archive order
  xattrs,       // XattrRecord
  strings,      // char
  pages,        // PageRecord
  extents,      // ExtentRecord, in stream order
};

enum class TreeSection {
  metadata,     // The blocks of the EROFS image that precede the file contents
  files,        // FileRecord, in block order
  directories,  // NameRecord, each after that of its parent
  pages,        // PageRecord, as in the layer table
  summary,      // One TreeSummary
  origin,       // One Digest, of the diffIDs in the layer tables up to this one
};

// Sections follow each other in the order of their enumeration, each padded to 8 bytes.
struct TableFooter {
  std::array<std::uint64_t, 8> section_bytes{};
  // XXH3 of all preceding bytes of the table. It detects damage, not forgery.
  std::uint64_t checksum = 0;
};

// A range of the strings section. A zero byte follows it.
struct StringRecord {
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
};

struct XattrRecord {
  StringRecord name;
  StringRecord value;
};

struct PageRecord {
  // The page's key in the pool.
  Digest digest;
  std::uint32_t size = 0;
};

// The meaning of `first` and `second` depends on the type:
//   regular file    the first page, and the offset in it (nonzero only for a packed file)
//   symbolic link   the StringRecord of the target
//   device          the major and minor numbers
struct InodeRecord {
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint32_t link_count = 0;
  std::uint32_t first = 0;
  std::uint32_t second = 0;
  std::uint32_t first_xattr = 0;
  std::uint32_t xattr_count = 0;
  // Only the low 16 bits count.
  std::uint32_t mode = 0;
};

// The directory entry of a file or a directory.
struct NameRecord {
  // An index into the directories section, whose first record stands for the root.
  std::uint32_t directory_index : 24 = 0;
  std::uint32_t size : 8 = 0;
  // In the metadata.
  std::uint32_t offset = 0;
};

// The contents of a regular file: where the EROFS image has them, and which pages hold them.
struct FileRecord {
  std::uint64_t size = 0;
  // With hard links, one of its names.
  NameRecord name;
  std::uint32_t path_hash = 0;
  std::uint32_t first_block = 0;
  std::uint32_t first_page = 0;
  // Nonzero only for a packed file.
  std::uint16_t page_offset = 0;
  // The layer whose pages hold the file. It is a lower one for a hard link to a file there.
  std::uint16_t layer_index = 0;
};

struct TreeSummary {
  // Of the layer's diffID, and of all that determines the bytes of its image.
  Digest identity;
  std::uint64_t unused = 0;
};

// All that a zero-copy mount needs of a tree table. A chain's descriptor table has one section,
// with one of these for each layer.
struct TreeDescriptor {
  Digest identity;
  // Zero if the table has none.
  Digest origin;
  std::uint64_t file_count = 0;
  std::uint64_t image_bytes = 0;
};

// One header of a layer's archive. A hard link has no type bits in `inode.mode`, and its target
// is stored like that of a symbolic link.
struct EntryRecord {
  StringRecord path;
  InodeRecord inode;
};

// Bytes of a page that come from the uncompressed stream. The rest of a page is zero.
struct ExtentRecord {
  std::uint64_t stream_offset = 0;
  std::uint32_t page_index = 0;
  std::uint32_t page_offset = 0;
  std::uint64_t length = 0;
};

// A point at which decompression can start. Every layer also has an implicit one at its start.
struct CheckpointRecord {
  std::uint64_t blob_bit_offset = 0;
  std::uint64_t stream_offset = 0;
};

using Window = std::array<std::byte, kWindowBytes>;

enum class Compression : std::uint64_t { none, gzip, zstd };

struct LayerSummary {
  // The digest of the uncompressed stream, as computed by the node that loaded it.
  Digest diff_id;
  std::uint64_t blob_bytes = 0;
  std::uint64_t stream_bytes = 0;
  Compression compression = Compression::none;
};

}  // namespace rackpool::image
