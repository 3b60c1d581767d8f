// A model artifact's layer can be one bare file, whose path only the manifest has. Its descriptor
// is replaced by that of a tar archive with this one file, which the client streams in its place.
//
// The archive's digest and diffID are one id, derived from the path and the file's descriptor. No
// bytes have that id as their digest, so nothing that is stored under it serves another path.
#pragma once

#include "services/registry/client.h"

namespace rackpool::registry {

// Fails unless `path` is a relative path inside the image. `file.size` must be known.
[[nodiscard]] Result<Layer> wrap_raw_file(const Descriptor& file, const std::string& path);

// Returns what the registry serves for `blob`, which need not be such an archive.
[[nodiscard]] Descriptor get_served_blob(const Descriptor& blob);
// Returns the position of the file in the archive `blob`.
[[nodiscard]] ByteRange get_served_range(const Descriptor& blob);

// Passes `range` of the archive `blob` to `sink`. `stream_file` does so for a range of the file.
[[nodiscard]] Status stream_raw_file(const Descriptor& blob, ByteRange range, const BlobSink& sink,
                                     const std::function<Status(ByteRange)>& stream_file);

}  // namespace rackpool::registry
