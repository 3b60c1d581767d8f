// Writes the initial inputs of the fuzzers. Usage: write_fuzz_seeds DIRECTORY
#include <filesystem>
#include <fstream>

#include "image/layer_builder.h"
#include "image/offline_image.h"
#include "services/image/start_index/statement.h"

namespace rackpool::image::testing {
namespace {

std::vector<std::vector<TarEntry>> list_archives() {
  TarEntry long_name = make_symlink(std::string(120, 'n'), std::string(130, 't'));
  long_name.is_gnu = true;
  return {
      {make_directory("d", 02755), make_file("d/a", "text"), make_hard_link("d/b", "d/a")},
      {make_symlink("s", "../d"), make_file("s/a"), make_file("d/.wh.b"),
       make_file("d/.wh..wh..opq")},
      {{.path = "x", .pax_records = {{"SCHILY.xattr.user.a", "b"}, {"mtime", "1.5"}}}, long_name},
      {{.path = "null", .type = '3', .device_major = 1}, {.path = "pipe", .type = '6'}},
      {make_sparse_file("sparse", 200'000, {{10, "a"}, {150'000, "b"}}), make_file("c", "d")},
      {make_file("large", make_text(90'000, 1)), make_file("small", "text")},
  };
}

void write_seeds(const std::filesystem::path& directory) {
  int seed_count = 0;
  const auto write_seed = [&](const char* fuzzer, std::string_view bytes) {
    std::filesystem::create_directories(directory / fuzzer);
    std::ofstream(directory / fuzzer / std::to_string(seed_count++)) << bytes;
  };
  for (const auto& entries : list_archives()) {
    const std::string tar = build_tar(entries);
    for (const std::string& blob :
         {tar, compress_zstd(tar), compress_gzip(tar, 6, 0, 10'000),
          compress_gzip(tar.substr(0, 700)) + compress_gzip(tar.substr(700))}) {
      write_seed("layer", blob);
    }
    OfflineImage image;
    RACKPOOL_ASSERT(image.add_layer(tar) && image.merge_layers());
    write_seed("table", to_text(image.layer_files[0].get_bytes()));
    // A directory of 75 bytes: one layer, a pack frame with page 0, and a trace of 3 bytes.
    const std::array<std::uint64_t, 9> directory_words{1, 1, 3, 0, 0, 10, 0, 10, 1};
    write_seed("index",
               concatenate('\x4b', '\0', to_text(std::as_bytes(std::span(directory_words))), "abc",
                           to_text(image.layer_files[0].get_bytes())));
    write_seed("table", to_text(image.tree.layers[0].get_table()->read_table()->get_bytes()));
  }
  write_seed("index", encode_statement({.repository = {"r.example", "app"}}));
  write_seed("index", concatenate(R"({"manifests":[{"artifactType":")", kStartIndexArtifactType,
                                  R"(","digest":")", Digest().to_string(),
                                  R"(","annotations":{"a":"b"}}]})"));
  for (int index = 1; index <= 32; ++index) {
    write_seed("pool", make_random_bytes(16 * (1 + index % 8), index));
  }
}

}  // namespace
}  // namespace rackpool::image::testing

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  rackpool::image::testing::write_seeds(arguments[1]);
}
