// Copies a file to standard output through the page cache. Only the first node that needs a page
// reads it from the file.

#include <rackpool/node.h>
#include <rackpool/page_cache.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "exit_on_error.h"

int main(int argc, char** argv) {
  std::ifstream file(argc == 3 ? argv[2] : "", std::ios::binary | std::ios::ate);
  if (!file) {
    std::cerr << "usage: " << argv[0] << " NAME FILE\n"
              << "NAME must always stand for the same bytes, as a digest of FILE does.\n";
    return 2;
  }
  rackpool::Node node = exit_on_error(rackpool::Node::join());
  rackpool::Session session = exit_on_error(node.open_session());

  std::uint64_t loaded_bytes = 0;
  const rackpool::PageSource source{
      .key = {.tenant = "example", .name = argv[1]},
      .size = static_cast<std::uint64_t>(file.tellg()),
      .load = [&](std::uint64_t offset, rackpool::MutableBytes output) -> rackpool::Status {
        loaded_bytes += output.size();
        if (file.seekg(offset).read(reinterpret_cast<char*>(output.data()), output.size()))
          return {};
        return rackpool::make_error(rackpool::ErrorCode::io_error, "cannot read the file");
      }};

  std::vector<char> buffer(1 << 20);
  for (std::uint64_t offset = 0; offset < source.size; offset += buffer.size()) {
    const std::span chunk(buffer.data(), std::min(buffer.size(), source.size - offset));
    exit_on_error(
        rackpool::page_cache::read(session, source, offset, std::as_writable_bytes(chunk)));
    std::cout.write(chunk.data(), chunk.size());
  }
  std::cerr << "loaded " << loaded_bytes << " bytes\n";
}
