// Building, checking, signing and pushing the start index of a recorded start.
#pragma once

#include "services/registry/uploader.h"
#include "tools/optimize/start_recorder.h"

namespace rackpool::optimize {

struct PublishRequest {
  const registry::ResolvedImage& resolved;
  const LocalImage& image;
  const RecordedStart& start;
  const image::SigningKey& key;
  // The image's start indexes so far. The new one supersedes those of `key`.
  std::span<const registry::Referrer> referrers;
};

struct PublishedIndex {
  image::StartIndexStatement statement;
  // Of the referrer's manifest.
  registry::Digest referrer_digest;
};

[[nodiscard]] Result<PublishedIndex> publish_start_index(const PublishRequest& request,
                                                         registry::Uploader& uploader);

}  // namespace rackpool::optimize
