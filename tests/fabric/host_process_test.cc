// What a mapped pool means for the process around it: its SIGBUS handler and its children.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>

#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"

namespace rackpool {
namespace {

constexpr std::size_t kPageBytes = 4096;

// The file behind the program's own mapping. Its SIGBUS handler extends it.
int foreign_descriptor = -1;
volatile std::sig_atomic_t handler_call_count = 0;

void extend_foreign_file(int /*signal_number*/) {
  // After any other fault, a return would repeat the fault forever.
  if (lseek(foreign_descriptor, 0, SEEK_END) != 0) _exit(2);
  if (ftruncate(foreign_descriptor, kPageBytes) != 0) _exit(3);
  handler_call_count = handler_call_count + 1;
}

// Stores beyond the end of a mapped file that is not the pool.
void cause_foreign_bus_error() {
  foreign_descriptor = memfd_create("foreign", MFD_CLOEXEC);
  void* address = mmap(nullptr, kPageBytes, PROT_WRITE, MAP_SHARED, foreign_descriptor, 0);
  ASSERT_NE(address, MAP_FAILED);
  *static_cast<volatile char*>(address) = 1;
}

// Installs `action`, attaches, and causes one SIGBUS outside the pool and then one inside it.
void check_bus_errors(const struct sigaction& action) {
  sigaction(SIGBUS, &action, nullptr);
  const TemporaryPool pool(make_test_geometry());
  const auto fabric = pool.open_pool().value();
  TestPort port(*fabric, get_system_runtime(), 0);
  cause_foreign_bus_error();
  EXPECT_EQ(handler_call_count, 1);
  EXPECT_TRUE(port.is_attached());
  std::filesystem::resize_file(pool.get_path(), 0);
  EXPECT_FALSE(port.is_attached());
  EXPECT_EQ(handler_call_count, 1);
}

// The library installs its handler once per process, so each test executes the program again.
class BusErrorDeathTest : public testing::Test {
 protected:
  BusErrorDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static void expect_handler_gets_only_foreign_signal(const struct sigaction& action) {
    EXPECT_EXIT((check_bus_errors(action), _exit(HasFailure())), testing::ExitedWithCode(0), "");
  }
};

TEST_F(BusErrorDeathTest, HandlerWithSignalInformationGetsOnlyTheForeignSignal) {
  struct sigaction action = {};
  action.sa_sigaction = [](int number, siginfo_t*, void*) { extend_foreign_file(number); };
  action.sa_flags = SA_SIGINFO;
  expect_handler_gets_only_foreign_signal(action);
}

TEST_F(BusErrorDeathTest, PlainHandlerGetsOnlyTheForeignSignal) {
  struct sigaction action = {};
  action.sa_handler = extend_foreign_file;
  expect_handler_gets_only_foreign_signal(action);
}

void attach_and_fault(const struct sigaction& action) {
  prctl(PR_SET_DUMPABLE, 0);
  // This also replaces a sanitizer's handler.
  sigaction(SIGBUS, &action, nullptr);
  const TemporaryPool pool(make_test_geometry());
  const auto fabric = pool.open_pool().value();
  const TestPort port(*fabric, get_system_runtime(), 0);
  std::filesystem::remove_all(pool.get_directory());
  cause_foreign_bus_error();
}

TEST_F(BusErrorDeathTest, OneShotHandlerRunsOnce) {
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) {
    if (handler_call_count != 0) _exit(2);
    handler_call_count = 1;
  };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  EXPECT_EXIT(attach_and_fault(action), testing::KilledBySignal(SIGBUS), "");
}

TEST_F(BusErrorDeathTest, ForeignSignalKillsAProgramWithoutAHandler) {
  EXPECT_EXIT(attach_and_fault({}), testing::KilledBySignal(SIGBUS), "");
}

bool is_file_mapped(const std::filesystem::path& path) {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.ends_with(path.native())) return true;
  }
  return false;
}

TEST(ForkTest, ChildDoesNotInheritThePoolAndAttachesOnItsOwn) {
  const TemporaryPool pool(make_test_geometry());
  const auto fabric = pool.open_pool().value();
  TestPort parent(*fabric, get_system_runtime(), 0);
  const PoolOffset offset = parent.claim_segment(0);
  parent.write_through(offset, make_pattern(1, 64));
  ASSERT_TRUE(is_file_mapped(pool.get_path()));
  ChildProcess child([&] {
    EXPECT_FALSE(is_file_mapped(pool.get_path()));
    const auto child_fabric = pool.open_pool().value();
    TestPort port(*child_fabric, get_system_runtime(), 1);
    EXPECT_EQ(port.load_fresh_bytes(offset, 64), make_pattern(1, 64));
    return static_cast<int>(HasFailure());
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
  EXPECT_TRUE(parent.is_attached());
}

}  // namespace
}  // namespace rackpool
