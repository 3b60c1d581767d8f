#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "core/base/file_descriptor.h"
#include "core/base/runtime.h"

namespace rackpool {
namespace {

TEST(ForkedRandomTest, ChildDoesNotRepeatNumbersOfItsParent) {
  Runtime& runtime = get_system_runtime();
  std::uint64_t number = runtime.get_random();
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe(descriptors.data()), 0);
  const FileDescriptor reader(descriptors[0]);
  const FileDescriptor writer(descriptors[1]);
  const pid_t pid = ::fork();
  if (pid == 0) {
    number = runtime.get_random();
    ::_exit(::write(writer.get(), &number, sizeof number) == sizeof number ? 0 : 1);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  ASSERT_EQ(status, 0);
  ASSERT_EQ(::read(reader.get(), &number, sizeof number), sizeof number);
  EXPECT_NE(number, runtime.get_random());
}

}  // namespace
}  // namespace rackpool
