// Loads arbitrary bytes as a layer. If it is accepted, its tables must be valid, every file must be
// readable from the stored pages, and every page must be recoverable from the blob.
#include "image/offline_image.h"

namespace rackpool::image::testing {
namespace {

// Mutations rarely keep a tar header's checksum right, so recompute it where the magic stands.
void repair_checksums(std::string& tar) {
  for (std::size_t offset = 0; offset + 512 <= tar.size(); offset += 512) {
    if (tar.compare(offset + 257, 5, "ustar") != 0) continue;
    tar.replace(offset + 148, 8, 8, ' ');
    unsigned sum = 0;
    for (const char byte : std::string_view(tar).substr(offset, 512)) {
      sum += static_cast<unsigned char>(byte);
    }
    std::snprintf(&tar[offset + 148], 7, "%06o", sum % 01000000);
  }
}

void load_blob(std::string blob) {
  repair_checksums(blob);
  OfflineImage image{.limits = {.max_layer_bytes = 4 << 20}, .checkpoint_interval_bytes = 2000};
  if (!image.add_layer(blob)) {
    RACKPOOL_ASSERT(image.layer_files.empty());
    return;
  }
  RACKPOOL_ASSERT(image.refetch_spans(blob));
  // The second copy exercises the rules for upper layers.
  image.layers.push_back(image.layers[0]);
  if (const Status status = image.merge_layers(); !status) {
    RACKPOOL_ASSERT(status.error().message.starts_with("layer "));
    return;
  }
  for (const auto& [location, file] : image.merged->get_files()) {
    if (S_ISREG(file.mode)) static_cast<void>(image.read_file(&file));
  }
}

}  // namespace
}  // namespace rackpool::image::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rackpool::image::testing::load_blob({data, data + size});
  return 0;
}
