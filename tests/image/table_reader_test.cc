#include "services/image/format/table_reader.h"

#include <sys/mman.h>
#include <sys/resource.h>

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

TEST(TableReaderTest, TablesBeyondTheDescriptorLimitAreCopiedToMemory) {
  constexpr std::ptrdiff_t kMaxDescriptorCount = 8192;
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  if (limit.rlim_max < 2 * kMaxDescriptorCount) GTEST_SKIP() << "RLIMIT_NOFILE is too low";
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const std::string contents = make_random_bytes(2 * kBlockBytes, 1);
  const FileDescriptor file = write_table(contents);
  const std::ptrdiff_t initial_count = count_descriptors();
  std::vector<TablePointer> tables(kMaxDescriptorCount + 2);
  for (TablePointer& table : tables) table = TableReader::open(file.get()).value();
  EXPECT_EQ(count_descriptors(), initial_count + kMaxDescriptorCount);
  tables.front().reset();
  tables.front() = TableReader::open(file.get()).value();
  EXPECT_EQ(count_descriptors(), initial_count + kMaxDescriptorCount);
  ASSERT_EQ(::ftruncate(file.get(), 0), 0);
  EXPECT_TRUE(std::ranges::equal(tables.back()->read_section<char>(0).value(), contents));
}

}  // namespace
}  // namespace rackpool::image::testing
