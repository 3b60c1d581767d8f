// The contents of a start index: what the builder writes, and what the parser refuses.
#include "image/layer_builder.h"
#include "image/start_index_builder.h"
#include "services/image/start_index/directory_format.h"
#include "support/result_matchers.h"

namespace rackpool::image::testing {
namespace {

Bytes get_range(std::string_view blob, registry::ByteRange range) {
  return to_bytes(blob.substr(range.offset, range.length));
}

class StartIndexTest : public ::testing::Test {
 protected:
  StartIndexTest() {
    image_.checkpoint_interval_bytes = kIndexCheckpointIntervalBytes;
    RACKPOOL_ASSERT(image_.add_layer(blob_));
    table_ = image_.layers[0];
    layer_ = {{Digest(), blob_.size()}, table_.summary.diff_id};
  }

  [[nodiscard]] BuiltIndex build_with_all_pages() const {
    std::vector<PackPage> pages;
    for (std::uint32_t index = table_.shared.pages.size(); index-- > 0;)
      pages.insert(pages.end(), 2, {0, index});
    return build_index(image_, table_, stream_, pages, "trace");
  }

  // Parses `blob` as if its signer had made it.
  static Result<StartIndex> parse_tables(StartIndexStatement statement, const std::string& blob,
                                         const ImageLimits& limits = {}) {
    statement.tables = {registry::compute_digest(to_bytes(blob)), blob.size()};
    return StartIndex::parse(statement, blob, 1, limits);
  }

  [[nodiscard]] Result<TableBytes> decode_table(const LayerTable& table,
                                                const ImageLimits& limits = {}) const {
    const BuiltIndex built = build_index(image_, table, stream_);
    RACKPOOL_ASSIGN(index, parse_tables(built.statement, built.tables));
    return index.decode_layer_table(0, layer_, limits);
  }

  const std::string stream_ =
      build_tar({{.path = "first",
                  .contents = "text",
                  .pax_records = {{"SCHILY.xattr.user.overlay.xy", "y"}}},
                 make_file("large", make_random_bytes(1'500'000, 1)),
                 make_symlink("link", "large"),
                 make_sparse_file("sparse", 300'000, {{10, "a"}, {20, "b"}, {250'000, "c"}}),
                 make_file("last", "more text")});
  const std::string blob_ = compress_gzip(stream_, 1, 0, 50'000);
  OfflineImage image_;
  LayerTable table_;
  registry::Layer layer_;
};

TEST_F(StartIndexTest, HasTheTableTheWindowsAndTheTrace) {
  const BuiltIndex built = build_with_all_pages();
  const StartIndex index = StartIndex::parse(built.statement, built.tables, 1, {}).value();
  EXPECT_EQ(index.trace, "trace");
  const TableBytes bytes = index.decode_layer_table(0, layer_, {}).value();
  const LayerTable table = LayerTable::parse(bytes.get_bytes()).value();
  EXPECT_EQ(to_text(std::as_bytes(table.entries)), to_text(std::as_bytes(table_.entries)));
  EXPECT_TRUE(table.windows.empty());
  ASSERT_EQ(index.layers[0].windows.size(), table_.windows.size());
  ASSERT_FALSE(table_.windows.empty());
  for (std::size_t window_index = 0; const registry::ByteRange range : index.layers[0].windows) {
    Window window{};
    EXPECT_THAT(decode_window(get_range(built.windows, range), window), IsOk());
    EXPECT_EQ(window, table_.windows[window_index++]);
  }
}

TEST_F(StartIndexTest, PackHasEachPageOnceInTheOrderOfFirstUse) {
  const BuiltIndex built = build_with_all_pages();
  const StartIndex index = StartIndex::parse(built.statement, built.tables, 1, {}).value();
  EXPECT_EQ(index.pack_frames.size(), 2);
  std::size_t remaining_count = table_.shared.pages.size();
  const auto check_page = [&](std::uint32_t page_index, Bytes page) {
    EXPECT_EQ(page_index, --remaining_count);
    EXPECT_EQ(to_text(page), image_.pages.at(table_.shared.pages[page_index].digest));
    return Status{};
  };
  for (const PackFrame& frame : index.pack_frames)
    EXPECT_THAT(decode_pack_frame(frame, get_range(built.pack, frame.range), table_.shared.pages,
                                  check_page),
                IsOk());
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(StartIndexTest, PackYieldsNoPageWithOtherBytes) {
  const auto decode_frame = [&](const std::vector<std::uint32_t>& page_indexes,
                                const std::string& bytes) {
    return decode_pack_frame({.page_indexes = page_indexes}, to_bytes(compress_zstd(bytes)),
                             table_.shared.pages,
                             [](auto, auto) -> Status { return make_error(ErrorCode::conflict); });
  };
  const std::string page(kPageBytes, 'x');
  EXPECT_THAT(decode_frame({1}, page), FailsWith(ErrorCode::corrupt, "digest mismatch"));
  EXPECT_THAT(decode_frame({1}, page + "x"), FailsWith(ErrorCode::corrupt, "bytes in its pack"));
  EXPECT_THAT(decode_frame({1000}, page), FailsWith(ErrorCode::corrupt, "page indexes"));
  EXPECT_THAT(decode_frame(std::vector<std::uint32_t>(17, 1), page),
              FailsWith(ErrorCode::corrupt, "frame sizes"));
}

TEST_F(StartIndexTest, PagesAndHeadersGiveTheArchive) {
  const BuiltIndex built = build_index(image_, table_, stream_);
  const Bytes headers =
      get_range(built.headers, parse_tables(built.statement, built.tables)->layers[0].headers);
  const auto read_page = [&](std::uint32_t page_index, MutableBytes page) {
    std::ranges::copy(to_bytes(image_.pages.at(table_.shared.pages[page_index].digest)),
                      page.begin());
    return Status{};
  };
  std::string stream;
  const auto append_bytes = [&](Bytes bytes) { return stream += to_text(bytes), Status{}; };
  EXPECT_THAT(rebuild_stream(table_, headers, read_page, append_bytes), IsOk());
  EXPECT_TRUE(stream == stream_);
  EXPECT_THAT(rebuild_stream(table_, headers.first(headers.size() / 2), read_page, append_bytes),
              FailsWith(ErrorCode::corrupt, "tar headers"));
}

TEST_F(StartIndexTest, TruncatedBlobsAreRefused) {
  const BuiltIndex built = build_with_all_pages();
  EXPECT_THAT(StartIndex::parse(built.statement, built.tables.substr(1), 1, {}),
              FailsWith(ErrorCode::corrupt, "do not match their digest"));
  for (std::size_t size = 0; size < built.tables.size(); size += 1 + size / 8) {
    EXPECT_FALSE(parse_tables(built.statement, built.tables.substr(0, size))) << size;
    EXPECT_FALSE(parse_tables(built.statement, built.tables.substr(size + 1))) << size;
  }
  for (auto blob :
       {&StartIndexStatement::windows, &StartIndexStatement::headers, &StartIndexStatement::pack}) {
    StartIndexStatement statement = built.statement;
    (statement.*blob).size /= 2;
    EXPECT_THAT(parse_tables(statement, built.tables), FailsWith(ErrorCode::corrupt, "sizes"));
  }
}

TEST_F(StartIndexTest, OversizedPartsAreRefusedBeforeTheirAllocation) {
  const BuiltIndex built = build_with_all_pages();
  const auto parse_directory = [&](const std::vector<std::uint64_t>& words,
                                   std::uint64_t size = 0) {
    const std::string frame = compress_zstd(to_text(std::as_bytes(std::span(words))));
    const std::array footer{DirectoryFooter{frame.size(), size != 0 ? size : 8 * words.size()}};
    return parse_tables(built.statement,
                        concatenate("table", frame, to_text(std::as_bytes(std::span(footer)))));
  };
  constexpr std::uint64_t kHuge = std::uint64_t{1} << 60;
  EXPECT_THAT(parse_directory({1, 0, 0, 5, 100, 1, 0}), IsOk());
  EXPECT_THAT(parse_directory({1, 0, 0, 5, 100, 1, 0}, kHuge),
              FailsWith(ErrorCode::invalid_argument, "directory"));
  EXPECT_THAT(parse_directory({kHuge, 0, 0}), FailsWith(ErrorCode::corrupt, "but the image has 1"));
  EXPECT_THAT(parse_directory({1, kHuge, 0, 5, 100, 1, 0}),
              FailsWith(ErrorCode::invalid_argument, "frame count"));
  EXPECT_THAT(parse_directory({1, 0, kHuge, 5, 100, 1, 0}),
              FailsWith(ErrorCode::invalid_argument, "trace"));
  EXPECT_THAT(parse_directory({1, 0, 0, 5, kHuge, 1, 0}),
              FailsWith(ErrorCode::invalid_argument, "tables"));
  EXPECT_THAT(parse_directory({1, 0, 0, 5, 100, 1, kHuge}),
              FailsWith(ErrorCode::corrupt, "window counts"));
}

TEST_F(StartIndexTest, TableObeysTheLimitsOfAnArchive) {
  EXPECT_THAT(decode_table(table_, {.max_entry_count = 4}),
              FailsWith(ErrorCode::invalid_argument, "entry count"));
  EXPECT_THAT(decode_table(table_, {.max_metadata_bytes = 20}),
              FailsWith(ErrorCode::invalid_argument, "names"));
  EXPECT_THAT(decode_table(table_, {.max_layer_bytes = 1'700'000}),
              FailsWith(ErrorCode::invalid_argument, "layer's files"));
  EXPECT_THAT(decode_table(table_, {.max_page_count = 4}),
              FailsWith(ErrorCode::invalid_argument, "page count"));
}

TEST_F(StartIndexTest, TableOfAnotherLayerIsRefused) {
  ++layer_.diff_id.bytes[0];
  EXPECT_THAT(decode_table(table_), FailsWith(ErrorCode::corrupt, "another layer"));
}

TEST_F(StartIndexTest, TableThatNoArchiveYieldsIsRefused) {
  const auto replace_string = [&](std::string_view text, std::string_view replacement) {
    std::string strings(table_.shared.strings.begin(), table_.shared.strings.end());
    strings.replace(strings.find(text), text.size(), replacement);
    LayerTable table = table_;
    table.shared.strings = strings;
    return decode_table(table);
  };
  EXPECT_THAT(replace_string("user.overlay.xy", "trusted.overlay"),
              FailsWith(ErrorCode::corrupt, "not permitted"));
  EXPECT_THAT(replace_string("first", {"fi\0st", 5}), FailsWith(ErrorCode::corrupt, "is invalid"));
  const auto change_inode = [&](std::size_t entry_index,
                                const std::function<void(InodeRecord&)>& change) {
    std::vector entries(table_.entries.begin(), table_.entries.end());
    change(entries[entry_index].inode);
    LayerTable table = table_;
    table.entries = entries;
    return decode_table(table);
  };
  const auto is_refused = FailsWith(ErrorCode::corrupt, "is invalid");
  EXPECT_THAT(change_inode(0, [](InodeRecord& inode) { inode.size = 4000; }), is_refused);
  EXPECT_THAT(change_inode(1, [](InodeRecord& inode) { ++inode.size; }), is_refused);
  EXPECT_THAT(change_inode(1, [](InodeRecord& inode) { inode.first_xattr = 0; }), is_refused);
  EXPECT_THAT(change_inode(2, [](InodeRecord& inode) { inode.size = 100; }), is_refused);
  EXPECT_THAT(change_inode(4, [](InodeRecord& inode) { inode.mode = S_IFMT; }), is_refused);
}

}  // namespace
}  // namespace rackpool::image::testing
