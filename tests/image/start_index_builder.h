// Start indexes of layers in memory.
#pragma once

#include "image/offline_image.h"
#include "services/image/start_index/index_builder.h"

namespace rackpool::image::testing {

struct BuiltIndex {
  StartIndexStatement statement;
  std::string tables;
  std::string windows;
  std::string headers;
  std::string pack;
};

// `table` describes the archive `stream`, and `image` has its pages.
inline BuiltIndex build_index(const OfflineImage& image, const LayerTable& table,
                              std::string_view stream, std::span<const PackPage> pack_pages = {},
                              std::string_view trace = {}) {
  BuiltIndex index;
  const auto make_sink = [](std::string& blob) {
    return [&blob](Bytes bytes) { return blob += to_text(bytes), Status{}; };
  };
  const auto read_page = [&](std::uint32_t page_index, MutableBytes page) {
    std::ranges::copy(to_bytes(image.pages.at(table.shared.pages[page_index].digest)),
                      page.begin());
    return Status{};
  };
  const LayerInput input{table, read_page,
                         [&](const auto& sink) { return sink(to_bytes(stream)); }};
  index.statement = build_start_index({&input, 1}, pack_pages, trace,
                                      {make_sink(index.tables), make_sink(index.windows),
                                       make_sink(index.headers), make_sink(index.pack)})
                        .value();
  return index;
}

}  // namespace rackpool::image::testing
