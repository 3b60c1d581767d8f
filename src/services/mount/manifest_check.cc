#include "services/mount/manifest_check.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <bit>
#include <fstream>

#include "core/base/errors.h"
#include "services/mount/layers/inode_relocation.h"
#include "services/mount/layers/metadata_device.h"
#include "services/mount/layers/mount_layout.h"
#include "services/support/files.h"

namespace rackpool::mount {
namespace {

using image::Digest;

tl::unexpected<Error> make_mismatch_error(const TreeKey& key, std::string_view cause) {
  return make_error(ErrorCode::corrupt,
                    concatenate("the layers of chain ", key.chain_id.to_string(),
                                " do not match the image's manifest: ", cause));
}

Status check_diff_ids(const image::Chain& chain, const TreeKey& key) {
  const std::vector<Digest> diff_ids = chain.list_diff_ids();
  Digest chain_id = diff_ids.empty() ? registry::compute_digest({}) : diff_ids.front();
  for (std::size_t index = 1; index < diff_ids.size(); ++index) {
    chain_id = registry::compute_chain_id(chain_id, diff_ids[index]);
  }
  if (chain.get_tenant() == key.tenant && chain_id == key.chain_id &&
      chain.get_tree().layers.size() == diff_ids.size()) {
    return {};
  }
  return make_mismatch_error(key, "the node's record has other layers or another tenant");
}

// Whether `device` is a loop device on an image of `layer`, which is served as `name`. The size of
// a relocated image depends on the identity. LOOP_GET_STATUS64 could send a FUSE request.
bool is_loop_device_of_layer(dev_t device, const std::string& name, const image::LayerTree& layer) {
  constexpr std::uint64_t kSectorBytes = 512;
  const std::filesystem::path directory =
      concatenate("/sys/dev/block/", major(device), ':', minor(device));
  std::uint64_t sector_count = 0;
  std::ifstream(directory / "size") >> sector_count;
  const std::string image_path = daemon::read_file(directory / "loop/backing_file").value_or("");
  return image_path.ends_with(concatenate('/', kImagesName, '/', get_relocated_name(name), '\n')) &&
         sector_count * kSectorBytes == compute_relocation_offset(layer) + layer.get_image_bytes();
}

// A layer's UUID is the start of its identity, and f_fsid is the XOR of the UUID's halves. Before
// Linux 6.10, f_fsid is the number of the layer's loop device.
bool is_mount_of_layer(const std::filesystem::path& path, const image::LayerTree& layer) {
  struct statfs file_system{};
  if (::statfs(path.c_str(), &file_system) != 0 || file_system.f_type != EROFS_SUPER_MAGIC_V1) {
    return false;
  }
  const auto file_system_id = std::bit_cast<std::uint64_t>(file_system.f_fsid);
  const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(layer.get_identity().bytes);
  struct stat root{};
  return file_system_id == (words[0] ^ words[1]) ||
         (::stat(path.c_str(), &root) == 0 && file_system_id == root.st_dev &&
          is_loop_device_of_layer(root.st_dev, path.filename(), layer));
}

}  // namespace

Result<image::Chain> open_checked_chain(image::Store& store, const TreeKey& key,
                                        const std::stop_token& stop_token) {
  RACKPOOL_ASSIGN(chain, store.open_chain(key.tenant, key.chain_id, stop_token));
  RACKPOOL_TRY(check_diff_ids(chain, key));
  const std::vector<Digest> diff_ids = chain.list_diff_ids();
  for (std::size_t index = 0; index < diff_ids.size(); ++index) {
    if (!chain.get_tree().layers[index].has_origin(std::span(diff_ids).first(index + 1))) {
      return make_mismatch_error(key, concatenate("table ", index, " is that of another layer"));
    }
  }
  return std::move(chain);
}

Status check_mounted_layers(const image::Chain& chain, const TreeKey& key,
                            const std::filesystem::path& layers_directory,
                            std::span<const std::string> lower_names) {
  RACKPOOL_TRY(check_diff_ids(chain, key));
  const std::vector<std::uint32_t> indexes = chain.get_tree().list_mounted_layers();
  if (lower_names.size() != indexes.size() + 1 || !lower_names.back().starts_with(kMarkerPrefix)) {
    return make_mismatch_error(key, concatenate("the overlay has ", lower_names.size(), " layers"));
  }
  for (auto name = lower_names.begin(); const std::uint32_t index : indexes) {
    if (!is_mount_of_layer(layers_directory / *name++, chain.get_tree().layers[index])) {
      return make_mismatch_error(key, concatenate("layer ", index, " has another file system"));
    }
  }
  return {};
}

}  // namespace rackpool::mount
