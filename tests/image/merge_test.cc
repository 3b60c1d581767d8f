// How layers merge, and which ones are refused. The expected values are those of containerd with
// overlayfs, except where a comment says that containerd refuses the layer.
#include <sys/stat.h>

#include "image/layer_builder.h"
#include "image/offline_image.h"
#include "registry/client_fixture.h"

namespace rackpool::image::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class MergeTest : public ::testing::Test {
 protected:
  Status merge_layers(const std::vector<std::vector<TarEntry>>& layers) {
    image_.layers.clear();
    for (const auto& entries : layers) RACKPOOL_TRY(image_.add_layer(build_tar(entries)));
    return image_.merge_layers();
  }

  // Follows no symbolic link.
  const MergedFile* find_inode(std::string_view path) const {
    return image_.merged->find_file(path).value();
  }

  const MergedFile& get_attributes(std::string_view path) const { return *find_inode(path); }
  std::string read_file(std::string_view path) const { return image_.read_file(find_inode(path)); }

  std::vector<std::string> list_names(std::string_view path) const {
    std::vector<std::string> names;
    for (const auto& child : find_inode(path)->children) names.push_back(child.first);
    return names;
  }

  std::map<std::string, std::string> get_xattrs(std::string_view path) const {
    return find_inode(path)->xattrs;
  }

  OfflineImage image_;
};

TEST_F(MergeTest, ImpliedDirectoryKeepsTheLowerAttributesOrGets0755) {
  TarEntry tmp = make_directory("tmp/", 01777);
  tmp.uid = 7;
  tmp.gid = 8;
  tmp.pax_records["SCHILY.xattr.user.a"] = "b";
  ASSERT_THAT(
      merge_layers({{tmp}, {make_file("other")}, {make_file("tmp/x"), make_file("new/deep/x")}}),
      IsOk());
  EXPECT_EQ(get_attributes("tmp").mode, S_IFDIR | 01777);
  EXPECT_EQ(get_attributes("tmp").uid, 7);
  EXPECT_EQ(get_attributes("tmp").gid, 8);
  EXPECT_THAT(get_xattrs("tmp"), ElementsAre(Pair("user.a", "b")));
  EXPECT_EQ(get_attributes("new/deep").mode, S_IFDIR | 0755);
}

TEST_F(MergeTest, ExplicitDirectoryReplacesTheLowerAttributesAndKeepsTheEntries) {
  ASSERT_THAT(merge_layers({{make_directory("d", 0700), make_file("d/a"), make_directory("e/f")},
                            {make_file("d/b"), make_directory("d", 0711)}}),
              IsOk());
  EXPECT_EQ(get_attributes("d").mode, S_IFDIR | 0711);
  EXPECT_THAT(list_names("d"), ElementsAre("a", "b"));
  EXPECT_EQ(get_attributes("d").link_count, 1);
  EXPECT_EQ(get_attributes("e").link_count, 3);
  EXPECT_EQ(find_inode("e/f")->parent_number, find_inode("e")->inode_number);
}

TEST_F(MergeTest, WhiteoutHidesFilesAndDirectoriesOfLowerLayers) {
  ASSERT_THAT(merge_layers({{make_file("a"), make_file("d/x"), make_file("k"), make_file("z")},
                            {make_file(".wh.a"), make_file(".wh.d"), make_file(".wh.absent"),
                             TarEntry{.path = "z", .type = '3'}},
                            {make_file("d/y")}}),
              IsOk());
  EXPECT_THAT(list_names("/"), ElementsAre("d", "k"));
  EXPECT_THAT(list_names("d"), ElementsAre("y"));
}

TEST_F(MergeTest, OpaqueMarkerHidesLowerEntriesWhereverItStands) {
  ASSERT_THAT(merge_layers({{make_file("d/old"), make_file("d/sub/old"), make_file("e/old")},
                            {make_file("d/before"), make_file("d/sub/new"),
                             make_file("d/.wh..wh..opq"), make_file("d/after")}}),
              IsOk());
  EXPECT_THAT(list_names("d"), ElementsAre("after", "before", "sub"));
  EXPECT_THAT(list_names("d/sub"), ElementsAre("new"));
  EXPECT_THAT(list_names("e"), ElementsAre("old"));
}

TEST_F(MergeTest, FilesAndDirectoriesReplaceEachOther) {
  ASSERT_THAT(merge_layers({{make_file("a/x"), make_file("b", "file"), make_file("c/x")},
                            {make_file("a", "file"), make_file("b/x"), make_file("c")},
                            {make_directory("c"), make_file("s/x"), make_file("s", "last")}}),
              IsOk());
  EXPECT_EQ(read_file("a"), "file");
  EXPECT_THAT(list_names("b"), ElementsAre("x"));
  EXPECT_THAT(list_names("c"), IsEmpty());
  EXPECT_EQ(read_file("s"), "last");
}

TEST_F(MergeTest, HardLinkChainSharesOneInode) {
  ASSERT_THAT(merge_layers({{make_file("a", "first"), make_hard_link("b", "a"),
                             make_hard_link("d/c", "/b"), make_file("a", "second")}}),
              IsOk());
  EXPECT_EQ(find_inode("b"), find_inode("d/c"));
  EXPECT_EQ(get_attributes("b").link_count, 2);
  EXPECT_EQ(read_file("d/c"), "first");
  EXPECT_EQ(read_file("a"), "second");
}

TEST_F(MergeTest, HardLinkHasNoDataWhateverSizeItsHeaderStates) {
  TarEntry link = make_hard_link("link", "a");
  link.contents.resize(1024);
  const std::string link_header = encode_entry(link).substr(0, 512);
  // The sizes put the link around the end of a block of the stream.
  for (const std::size_t size : {1, (1 << 20) - 2560, (1 << 20) - 2048, (1 << 20) - 1536}) {
    TarEntry file = make_file("a", make_text(size, 1));
    file.pax_records["mtime"] = "1.5";
    const std::string blob =
        concatenate(encode_entry(file), link_header, encode_entry(make_file("b", "text")),
                    link_header, build_tar({}));
    image_.layers.clear();
    ASSERT_THAT(image_.add_layer(blob).and_then([&] { return image_.merge_layers(); }), IsOk());
    EXPECT_EQ(find_inode("link"), find_inode("a"));
    EXPECT_EQ(read_file("b"), "text");
    EXPECT_THAT(image_.refetch_spans(blob), IsOk());
  }
}

// containerd refuses such a layer when it unpacks into the upper directory.
TEST_F(MergeTest, HardLinkToALowerLayerIsThatFile) {
  ASSERT_THAT(
      merge_layers(
          {{make_file("p", "other")}, {make_file("d/a", "lower")}, {make_hard_link("b", "d/a")}}),
      IsOk());
  EXPECT_EQ(find_inode("b"), find_inode("d/a"));
  EXPECT_EQ(get_attributes("b").link_count, 2);
  EXPECT_EQ(read_file("b"), "lower");
}

TEST_F(MergeTest, InvalidHardLinksAreRefused) {
  const auto is_refused = FailsWith(ErrorCode::corrupt, "hard link");
  EXPECT_THAT(merge_layers({{make_hard_link("a", "a")}}), is_refused);
  EXPECT_THAT(merge_layers({{make_file("a", "x"), make_hard_link("a", "a")}}), is_refused);
  EXPECT_THAT(merge_layers({{make_file("a", "x")}, {make_hard_link("a", "a")}}), is_refused);
  EXPECT_THAT(merge_layers({{make_hard_link("a", "../../etc/passwd")}}), is_refused);
  EXPECT_THAT(merge_layers({{make_directory("d"), make_hard_link("a", "d")}}), is_refused);
  EXPECT_THAT(merge_layers({{make_file("a")}, {make_file(".wh.a")}, {make_hard_link("b", "a")}}),
              is_refused);
}

TEST_F(MergeTest, NamesCannotLeaveTheRoot) {
  ASSERT_THAT(
      merge_layers(
          {{make_directory("/", 0700), make_directory("./", 0700), make_directory(".."),
            make_file("../../a", "1"), make_file("/x/../b", "2"), make_symlink("up", "../../.."),
            make_file("up/c", "3"), make_symlink("root", "/"), make_file("root/d", "4")}}),
      IsOk());
  EXPECT_THAT(list_names("/"), ElementsAre("a", "b", "c", "d", "root", "up"));
  EXPECT_EQ(get_attributes("/").mode, S_IFDIR | 0755);
  EXPECT_THAT(image_.merged->find_file("a/x"), FailsWith(ErrorCode::not_found, "a/x"));
}

TEST_F(MergeTest, ParentLinksAreFollowedInsideOneLayerOnly) {
  ASSERT_THAT(merge_layers({{make_directory("usr/lib", 0750), make_symlink("lib", "usr/lib"),
                             make_file("lib/a")},
                            {make_file("lib/b")}}),
              IsOk());
  EXPECT_THAT(list_names("usr/lib"), ElementsAre("a"));
  EXPECT_THAT(list_names("lib"), ElementsAre("b"));
  EXPECT_EQ(get_attributes("lib").mode, S_IFDIR | 0750);
}

TEST_F(MergeTest, InvalidParentsAndWhiteoutsAreRefused) {
  EXPECT_THAT(merge_layers({{make_file("a"), make_file("a/b")}}),
              FailsWith(ErrorCode::corrupt, "not a directory"));
  EXPECT_THAT(merge_layers({{make_symlink("a", "a"), make_file("a/b")}}),
              FailsWith(ErrorCode::corrupt, "too many symbolic links"));
  EXPECT_THAT(merge_layers({{make_file("d/.wh...")}}), FailsWith(ErrorCode::corrupt, "whiteout"));
}

TEST_F(MergeTest, KeepsCapabilitiesAndSpecialBitsAndDropsTrustedXattrs) {
  const std::string capability("\1\0\0\2\0\x20\0\0\0\0\0\0\0\0\0\0\0\0\0\0", 20);
  TarEntry program{.path = "ping", .contents = "elf", .mode = 06755};
  program.pax_records = {{"SCHILY.xattr.security.capability", capability},
                         {"SCHILY.xattr.trusted.overlay.redirect", "/etc"},
                         {"SCHILY.xattr.user.empty", ""},
                         {"mtime", "1700000000.123456789"},
                         {"uid", "3000000000"}};
  TarEntry link = make_symlink("link", "ping");
  link.pax_records = {{"SCHILY.xattr.user.a", "b"}, {"mtime", "-5"}};
  ASSERT_THAT(merge_layers({{program,
                             link,
                             {.path = "null", .type = '3', .device_major = 1, .device_minor = 3},
                             {.path = "pipe", .type = '6'}}}),
              IsOk());
  EXPECT_EQ(get_attributes("ping").mode, S_IFREG | 06755);
  EXPECT_EQ(get_attributes("ping").uid, 3'000'000'000);
  EXPECT_EQ(get_attributes("ping").modification_time_ns, 1700000000123456789);
  EXPECT_THAT(get_xattrs("ping"),
              ElementsAre(Pair("security.capability", capability), Pair("user.empty", "")));
  EXPECT_THAT(get_xattrs("link"), IsEmpty());
  EXPECT_EQ(get_attributes("link").mode, S_IFLNK | 0777);
  EXPECT_EQ(get_attributes("link").size, 4);
  EXPECT_EQ(get_attributes("link").modification_time_ns, 0);
  EXPECT_EQ(get_attributes("null").mode, S_IFCHR | 0644);
  EXPECT_EQ(get_attributes("null").device_minor, 3);
  EXPECT_EQ(get_attributes("pipe").mode, S_IFIFO | 0644);
}

TEST_F(MergeTest, KeepsLongAndNonAsciiNamesByteForByte) {
  // The last two are a decomposed letter and invalid UTF-8.
  for (const std::string suffix : {"", "\xc3\xa9\xe6\x97\xa5", "e\xcc\x81", "\xff\xfe"}) {
    for (const bool is_gnu : {false, true}) {
      const std::string path =
          concatenate(std::string(255, 'd'), "/", std::string(200, 'f'), suffix);
      std::vector entries{make_file(path, "x"), make_symlink("s", path), make_hard_link("h", path),
                          make_file("short" + suffix)};
      for (TarEntry& entry : entries) entry.is_gnu = is_gnu;
      ASSERT_THAT(merge_layers({entries}), IsOk());
      EXPECT_EQ(find_inode("h"), find_inode(path));
      EXPECT_EQ(find_inode("s")->link_target, path);
      EXPECT_EQ(read_file("short" + suffix), "");
    }
  }
}

TEST_F(MergeTest, IgnoresGlobalHeadersAndAcceptsEmptyLayers) {
  ASSERT_THAT(
      merge_layers(
          {{}, {{.path = "global", .type = 'g', .contents = "13 comment=a\n"}, make_file("a")}}),
      IsOk());
  ASSERT_THAT(image_.add_layer(""), IsOk());
  ASSERT_THAT(image_.add_layer(compress_gzip("")), IsOk());
  // Some tools omit the end-of-archive records.
  ASSERT_THAT(image_.add_layer(encode_entry(make_file("b", "text"))), IsOk());
  ASSERT_THAT(image_.merge_layers(), IsOk());
  EXPECT_THAT(list_names("/"), ElementsAre("a", "b"));
}

TEST_F(MergeTest, SparseFilesReadAsZerosBetweenTheirRegions) {
  const std::string region = make_random_bytes(100'000, 1);
  const std::string blob =
      build_tar({make_sparse_file("large", 1'000'000, {{70'000, region}, {800'000, "end"}}),
                 make_sparse_file("small", 3000, {{1000, "x"}})});
  ASSERT_THAT(image_.add_layer(blob).and_then([&] { return image_.merge_layers(); }), IsOk());
  EXPECT_TRUE(read_file("large") == std::string(1'000'000, '\0')
                                        .replace(70'000, region.size(), region)
                                        .replace(800'000, 3, "end"));
  EXPECT_EQ(read_file("small"), std::string(3000, '\0').replace(1000, 1, "x"));
  EXPECT_THAT(image_.refetch_spans(blob), IsOk());
}

TEST_F(MergeTest, FileOfMoreThan8GiB) {
  constexpr std::uint64_t kChunkBytes = 64 << 20;
  constexpr std::uint64_t kZeroBytes = (std::uint64_t{8} << 30) + kChunkBytes;
  TarEntry header = make_file("large");
  header.pax_records["size"] = std::to_string(kZeroBytes + 512);
  std::string blob = compress_zstd(encode_entry(header));
  const std::string zeros = compress_zstd(std::string(kChunkBytes, '\0'));
  for (std::uint64_t size = 0; size < kZeroBytes; size += kChunkBytes) blob += zeros;
  blob += compress_zstd(std::string(512, 'e') + build_tar({make_file("next", "text")}));
  ASSERT_THAT(image_.add_layer(blob).and_then([&] { return image_.merge_layers(); }), IsOk());
  EXPECT_EQ(get_attributes("large").size, kZeroBytes + 512);
  EXPECT_EQ(image_.read_file(find_inode("large"), kZeroBytes - 1, 3), std::string("\0ee", 3));
  EXPECT_EQ(read_file("next"), "text");
}

TEST_F(MergeTest, SmallFilesSharePagesAndCommonRunsShareThemAcrossLayers) {
  std::vector<TarEntry> entries;
  entries.reserve(10'000);
  for (int index = 0; index < 10'000; ++index) {
    entries.push_back(
        make_file(concatenate("f", index), make_random_bytes(1 + index % 500, index)));
  }
  ASSERT_THAT(merge_layers({entries}), IsOk());
  const std::size_t page_count = image_.pages.size();
  EXPECT_LT(page_count, 300);
  entries.erase(entries.begin() + 10, entries.begin() + 20);
  ASSERT_THAT(merge_layers({entries}), IsOk());
  EXPECT_LT(image_.pages.size(), page_count + 10);
}

TEST_F(MergeTest, RefusesInputBeyondEachLimit) {
  const auto exceeds_limit = [](const char* text) {
    return FailsWith(ErrorCode::invalid_argument, text);
  };
  EXPECT_THAT(merge_layers({{make_file(std::string(256, 'a'))}}),
              exceeds_limit("file name length (256)"));
  EXPECT_THAT(merge_layers({{make_file(std::string(4096, 'a'))}}),
              exceeds_limit("path length (4096)"));
  EXPECT_THAT(merge_layers({{make_symlink("a", std::string(4096, 'a'))}}),
              exceeds_limit("link target length"));
  EXPECT_THAT(merge_layers({{{.path = "a",
                              .pax_records = {{"SCHILY.xattr.user.a", std::string(65537, 'a')}}}}}),
              exceeds_limit("xattr value size"));
  // The header alone is refused, before any data.
  EXPECT_THAT(merge_layers({{{.path = "a", .pax_records = {{"size", "1000000000000"}}}}}),
              exceeds_limit("size of the layer's files"));
  EXPECT_THAT(merge_layers({{make_sparse_file("a", std::uint64_t{1} << 50, {{0, "x"}})}}),
              exceeds_limit("size of the layer's files"));
  EXPECT_THAT(image_.add_layer(compress_zstd(std::string(80 << 20, '\0'))),
              exceeds_limit("after the end"));

  TarEntry sparse = make_sparse_file("a", 10, {});
  sparse.contents = "10000000\n";
  for (int index = 0; index < 2'000'000; ++index) sparse.contents += "0\n";
  image_.limits.max_header_bytes = 2 << 20;
  EXPECT_THAT(merge_layers({{sparse}}), exceeds_limit("size of an entry's headers"));

  // Every entry's parent takes 20 links of 1,600 components to resolve.
  std::string redundant_prefix;
  for (int index = 0; index < 800; ++index) redundant_prefix += "x/../";
  std::vector entries{make_symlink("0", ".")};
  for (int index = 1; index < 20; ++index) {
    entries.push_back(
        make_symlink(std::to_string(index), redundant_prefix + std::to_string(index - 1)));
  }
  entries.resize(100, make_file("19/a"));
  image_.limits.max_lookup_count = 1'000'000;
  EXPECT_THAT(merge_layers({entries}), exceeds_limit("1000000 lookups"));

  image_.limits = {.max_entry_count = 3, .max_metadata_bytes = 200, .max_layer_bytes = 10'000};
  EXPECT_THAT(merge_layers({std::vector(4, make_file("a"))}), exceeds_limit("layer's entry count"));
  EXPECT_THAT(merge_layers({{make_file("a/b/c/d")}}), exceeds_limit("image's entry count"));
  EXPECT_THAT(merge_layers({{make_file(std::string(201, 'a'))}}),
              exceeds_limit("names and attributes"));
  EXPECT_THAT(image_.add_layer(std::string(10'001, '\0')), exceeds_limit("blob size"));
  EXPECT_THAT(image_.add_layer(compress_gzip(std::string(10'001, '\0'))),
              exceeds_limit("uncompressed size"));
}

TEST_F(MergeTest, RefusesWhatIsNotAnArchive) {
  std::string damaged = build_tar({make_file("a", "x"), make_file("b", "y")});
  damaged[1024] ^= 1;
  for (const std::string& blob : {make_text(5000, 1), std::string("short"), damaged}) {
    EXPECT_THAT(image_.add_layer(blob), FailsWith(ErrorCode::corrupt, "invalid tar archive"));
  }
}

}  // namespace
}  // namespace rackpool::image::testing
