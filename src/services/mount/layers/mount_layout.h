// The files under MountOptions::directory. Layers and trees are named by numbers from one sequence.
#pragma once

#include <filesystem>

namespace rackpool::mount {

inline constexpr const char* kKeeperSocketName = "keeper.sock";
// The FUSE mount. It has one file for each layer, which is that layer's EROFS image.
inline constexpr const char* kImagesName = "images";
// Has the EROFS mount of each layer, and the marker of each tree. This directory and kRootsName are
// complete only in the root of the layer namespace. The host has copies of some mounts.
inline constexpr const char* kLayersName = "layers";
// Starts the name of a tree's marker, an empty directory. Every overlay of the tree has it as the
// bottom layer, which identifies the overlay's tree in a mount table.
inline constexpr std::string_view kMarkerPrefix = "tree-";
// A container can mount an overlay with any marker in a user namespace. So that it cannot pose as
// another tree's, a tree's number is its sequence number followed by this many random bits.
inline constexpr int kRandomBitCount = 32;
// Has a read-only overlay of each tree.
inline constexpr const char* kRootsName = "root";
// A file that exists once a layer has needed a loop device.
inline constexpr const char* kLoopMarkerName = "uses-loop-devices";
// Has a state directory for each tree. A shared flock on that keeps the tree attached.
inline constexpr const char* kTreesName = "trees";

// The paths of one attached tree.
struct TreeLayout {
  // `root` is a result of `get_root`.
  [[nodiscard]] static TreeLayout parse_root(const std::filesystem::path& root) {
    return {root.parent_path().parent_path(), root.filename()};
  }

  [[nodiscard]] std::filesystem::path get_root() const { return directory / kRootsName / name; }
  [[nodiscard]] std::filesystem::path get_state_directory() const {
    return directory / kTreesName / name;
  }
  [[nodiscard]] std::filesystem::path get_layers_directory() const {
    return directory / kLayersName;
  }
  [[nodiscard]] std::string get_marker_name() const { return std::string(kMarkerPrefix) + name; }

  // MountOptions::directory.
  std::filesystem::path directory;
  std::string name;
};

}  // namespace rackpool::mount
