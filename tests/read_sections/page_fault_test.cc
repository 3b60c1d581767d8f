// A read section must not fault on the program's file, whose locks other processes can hold.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/auxv.h>
#include <unistd.h>

#include "core/base/file_descriptor.h"

#include "core/rack_fixture.h"

// The linker defines it as the end of the program's code.
extern "C" const char etext;

namespace rackpool::test {
namespace {

using PageFaultTest = RackFixture;

TEST_F(PageFaultTest, JoinMapsEachPageOfTheProgramsCode) {
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte}), IsOk());
  const Node node = get_or_throw(Node::join({.location = {.rack_directory = directory_}}));
  const std::uint64_t first_page = getauxval(AT_PHDR) / getpagesize();
  const std::uint64_t end_page = reinterpret_cast<std::uintptr_t>(&etext) / getpagesize();
  std::vector<std::uint64_t> entries(end_page - first_page);
  const FileDescriptor file(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  const MutableBytes bytes = std::as_writable_bytes(std::span(entries));
  ASSERT_EQ(::pread(file.get(), bytes.data(), bytes.size(),
                    static_cast<off_t>(first_page * sizeof(std::uint64_t))),
            std::ssize(bytes));
  const auto is_absent = [](std::uint64_t entry) { return entry >> 63 == 0; };
  EXPECT_EQ(std::ranges::count_if(entries, is_absent), 0);
}

}  // namespace
}  // namespace rackpool::test
