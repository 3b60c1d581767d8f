// Joins the rack in $RACKPOOL_RACK as an application node, pulls an image and reads it through the
// library. Prints what hash_files.cc prints, with the node's id after "started".

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "image/merged_tree.h"
#include "services/image/store.h"

namespace rackpool {
namespace {

Status print_digest(const image::Chain& chain, const image::MergedFile& file,
                    const std::string& path) {
  static std::array<std::byte, 128 << 10> buffer;
  registry::Hasher hasher;
  for (std::uint64_t offset = 0; offset < file.size; offset += buffer.size()) {
    const image::ImageRange range = file.get_range(offset, buffer);
    RACKPOOL_TRY(chain.read(range));
    hasher.update(range.output);
  }
  std::cout << hasher.finish().to_hex() << ' ' << path << '\0';
  return {};
}

Status print_digests(const image::Chain& chain, const image::MergedFile& directory,
                     const std::string& directory_path) {
  for (const auto& [name, file] : directory.children) {
    const std::string path = concatenate(directory_path, '/', name);
    RACKPOOL_TRY(S_ISREG(file->mode) ? print_digest(chain, *file, path)
                                     : print_digests(chain, *file, path));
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
  if (!reads_files) return {};
  return print_digests(chain, image::MergedTree(chain.get_tree()).get_root(), "");
}

}  // namespace
}  // namespace rackpool

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    std::cerr << "usage: demo-hash-image IMAGE STORE_DIRECTORY [--start-only]\n";
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::off);  // The default logger writes to the standard output.
  const auto status = rackpool::hash_image(arguments[1], arguments[2], argument_count == 3);
  if (!status) std::cerr << "demo-hash-image: " << status.error().describe() << '\n';
  return status ? 0 : 1;
}
