#include "services/image/format/table_reader.h"

#include <sys/mman.h>

#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

constexpr std::size_t kBlockBytes = 64 << 10;

FileDescriptor write_table(std::string_view contents) {
  FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  TableWriter writer(file.get());
  EXPECT_THAT(writer.append_records(0, contents), IsOk());
  EXPECT_THAT(writer.finish(), IsOk());
  return file;
}

TEST(TableReaderTest, ChangedOrTruncatedBlockFailsUntilTheTableIsRepaired) {
  const std::string contents = make_random_bytes(4 * kBlockBytes, 1);
  const FileDescriptor file = write_table(contents);
  const TablePointer table = TableReader::open(file.get()).value();
  ASSERT_THAT(write_at_offset(file.get(), kBlockBytes, to_bytes("changed")), IsOk());
  ASSERT_EQ(::ftruncate(file.get(), 3 * kBlockBytes), 0);

  EXPECT_EQ(table->read_record<char>(0, 5), contents[5]);
  EXPECT_FALSE(table->is_damaged());
  EXPECT_THAT(table->read_record<char>(0, kBlockBytes + 100), FailsWith(ErrorCode::corrupt));
  EXPECT_THAT(table->read_record<char>(0, 3 * kBlockBytes), FailsWith(ErrorCode::corrupt));
  EXPECT_THAT(table->read_table(), FailsWith(ErrorCode::corrupt));
  EXPECT_TRUE(table->is_damaged());

  const std::string other_contents = make_random_bytes(4 * kBlockBytes, 2);
  EXPECT_FALSE(table->repair_from(*TableReader::open(write_table(other_contents).get()).value()));
  EXPECT_TRUE(table->repair_from(*TableReader::open(write_table(contents).get()).value()));
  EXPECT_FALSE(table->is_damaged());
  EXPECT_TRUE(std::ranges::equal(table->read_section<char>(0).value(), contents));
}

TEST(TableReaderTest, FooterMayCrossABlockBoundary) {
  for (std::size_t size = 2 * kBlockBytes - 80; size <= 2 * kBlockBytes; size += 8) {
    const std::string contents = make_random_bytes(size, 1);
    const auto table = TableReader::open(write_table(contents).get());
    ASSERT_THAT(table, IsOk()) << size;
    EXPECT_TRUE(std::ranges::equal((*table)->read_section<char>(0).value(), contents)) << size;
  }
}

TEST(TableReaderTest, CacheIsBoundedAndFreedWithItsTables) {
  const FileDescriptor file = write_table(std::string(1 << 20, 'x'));
  std::vector<TablePointer> tables(kMaxCachedTableBytes / (1 << 20) + 2);
  std::vector<std::byte> output(1 << 20);
  for (TablePointer& table : tables) {
    table = TableReader::open(file.get()).value();
    ASSERT_THAT(table->read_bytes(0, output), IsOk());
  }
  EXPECT_EQ(TableReader::get_cached_bytes(), kMaxCachedTableBytes);
  tables.clear();
  EXPECT_EQ(TableReader::get_cached_bytes(), 0);
}

}  // namespace
}  // namespace rackpool::image::testing
