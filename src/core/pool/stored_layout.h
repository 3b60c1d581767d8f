#pragma once

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/layout/level_directory.h"

namespace rackpool {

// Returns the layout of `file`, with its current node count and each level of the index whose
// directory is intact.
[[nodiscard]] inline Result<Layout> load_stored_layout(const PoolFile& file) {
  RACKPOOL_ASSIGN(layout, Layout::parse(file.get_geometry()));
  std::uint64_t word = 0;
  RACKPOOL_TRY(
      file.read_words(get_size_word_offset(layout.geometry, SizeWord::node_count), {&word, 1}));
  layout.adopt_size_word(SizeWord::node_count, word);
  Status status;
  std::ignore =
      LevelDirectory(layout).refresh([&](PoolOffset offset, std::span<std::uint64_t> words) {
        if (status) status = file.read_words(offset, words);
      });
  RACKPOOL_TRY(status);
  return std::move(layout);
}

}  // namespace rackpool
