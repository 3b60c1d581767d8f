#include "services/image/format/table_file.h"

#include <fstream>

#include "image/store_fixture.h"

#include <sys/mman.h>

namespace rackpool::image::testing {
namespace {

std::size_t count_mappings(std::string_view name) {
  std::ifstream mappings("/proc/self/maps");
  std::size_t count = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(name) != std::string::npos) ++count;
  }
  return count;
}

TEST(MappedTableTest, TablesBeyondTheMappingLimitAreCopied) {
  constexpr std::size_t kMaxMappingCount = 8192;
  const FileDescriptor file(::memfd_create("large-table", MFD_CLOEXEC));
  TableWriter writer(file.get());
  ASSERT_THAT(writer.append_records(0, make_random_bytes(128 << 10, 1)), IsOk());
  ASSERT_THAT(writer.finish(), IsOk());

  std::vector<MappedTable> tables(kMaxMappingCount + 10);
  for (MappedTable& table : tables) table = MappedTable::map(file.get()).value();
  EXPECT_EQ(count_mappings("large-table"), kMaxMappingCount);
  EXPECT_TRUE(std::ranges::equal(tables.front().get_bytes(), tables.back().get_bytes()));

  tables.clear();
  tables.push_back(MappedTable::map(file.get()).value());
  EXPECT_EQ(count_mappings("large-table"), 1);
}

}  // namespace
}  // namespace rackpool::image::testing
