// Joins the rack in $RACKPOOL_RACK as an application node, pulls an image and reads it through the
// library. Prints what hash_files.cc prints, with the node's id after "started".

#include <sys/stat.h>

#include <csignal>
#include <iostream>

#include "base/errors.h"
#include "image/store.h"

namespace rackpool {
namespace {

Status print_digest(const image::Chain& chain, image::InodeNumber file, const std::string& path) {
  static std::array<std::byte, 128 << 10> buffer;
  registry::Hasher hasher;
  for (std::uint64_t offset = 0; offset < chain.get_tree().get_attributes(file).size;) {
    RACKPOOL_ASSIGN(byte_count, chain.read(file, offset, buffer));
    hasher.update(std::span(buffer).first(byte_count));
    offset += byte_count;
  }
  std::cout << hasher.finish().to_hex() << ' ' << path << '\0';
  return {};
}

Status print_digests(const image::Chain& chain, image::InodeNumber directory,
                     const std::string& directory_path) {
  const image::FileTree& tree = chain.get_tree();
  for (std::uint32_t index = 0; index < tree.get_child_count(directory); ++index) {
    const auto [name, inode] = tree.get_child(directory, index);
    const std::string path = concatenate(directory_path, '/', name);
    RACKPOOL_TRY(S_ISREG(tree.get_attributes(inode).mode) ? print_digest(chain, inode, path)
                                                          : print_digests(chain, inode, path));
  }
  return {};
}

Status hash_image(std::string_view image_name, const char* store_directory, bool reads_files) {
  RACKPOOL_ASSIGN(reference, registry::Reference::parse(image_name));
  RACKPOOL_ASSIGN(node, Node::join());
  registry::Client client;
  RACKPOOL_ASSIGN(store, image::Store::open(node, client, {.directory = store_directory}));
  RACKPOOL_ASSIGN(image, store->pull({.tenant = "default", .reference = reference}));
  RACKPOOL_ASSIGN(chain, store->open_chain("default", image.chain_id));
  std::cout << "started " << static_cast<std::uint32_t>(node.get_id()) << '\0' << std::flush;
  return reads_files ? print_digests(chain, image::kRootInode, "") : Status();
}

}  // namespace
}  // namespace rackpool

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    std::cerr << "usage: demo-hash-image IMAGE STORE_DIRECTORY [--start-only]\n";
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  const auto status = rackpool::hash_image(arguments[1], arguments[2], argument_count == 3);
  if (!status) std::cerr << "demo-hash-image: " << status.error().describe() << '\n';
  return status ? 0 : 1;
}
