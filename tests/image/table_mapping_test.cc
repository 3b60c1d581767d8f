#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "image/store_fixture.h"
#include "services/image/format/table_file.h"

namespace rackpool::image::testing {
namespace {

TEST(TableMappingTest, PrivateCopiesOutlastTheFileUpToTheirLimit) {
  constexpr std::size_t kFileBytes = 1 << 20;
  constexpr std::size_t kMaxCopyCount = 256;
  const FileDescriptor file = create_unnamed_file(std::filesystem::temp_directory_path()).value();
  struct statfs file_system{};
  ASSERT_EQ(::fstatfs(file.get(), &file_system), 0);
  const std::string path = "/proc/self/fd/" + std::to_string(file.get());
  if (file_system.f_type == TMPFS_MAGIC ||
      !FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC))) {
    GTEST_SKIP() << "the temporary directory is not on a disk with O_DIRECT";
  }
  const std::vector<std::byte> contents(kFileBytes, std::byte{1});
  ASSERT_THAT(write_at_offset(file.get(), 0, contents), IsOk());

  std::vector<std::shared_ptr<TableMapping>> mappings(kMaxCopyCount + 1);
  for (auto& mapping : mappings) mapping = TableMapping::create(file.get(), kFileBytes);
  EXPECT_FALSE(mappings.back()->has_private_copy());
  EXPECT_EQ(TableMapping::get_private_copy_bytes(), kMaxCopyCount * kFileBytes);

  ASSERT_THAT(write_at_offset(file.get(), 0, std::vector<std::byte>(kFileBytes)), IsOk());
  EXPECT_FALSE(mappings.front()->release_private_copy(path));
  EXPECT_TRUE(std::ranges::equal(mappings.front()->get_bytes(), contents));
  mappings.clear();
  EXPECT_EQ(TableMapping::get_private_copy_bytes(), 0);
}

}  // namespace
}  // namespace rackpool::image::testing
