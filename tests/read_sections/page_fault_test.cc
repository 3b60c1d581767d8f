// A read section must not fault on the program's file, whose locks other processes can hold.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <link.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <malloc.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <barrier>
#include <thread>

#include "core/base/code_pages.h"
#include "core/base/file_descriptor.h"
#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/transport/file/file_fabric.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "fabric/child_process.h"

#include "core/rack_fixture.h"

// The linker defines it as the end of the program's code.
extern "C" const char etext;

namespace rackpool::test {
namespace {

using PageFaultTest = RackFixture;

void expect_code_is_mapped() {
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

// Makes both MADV_POPULATE values fail with EINVAL, as they do before Linux 5.14.
bool disable_populate_advice() {
  std::array<sock_filter, 7> filter{{BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_madvise, 0, 4),
                                     BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args[2])),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, MADV_POPULATE_READ, 1, 0),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, MADV_POPULATE_WRITE, 0, 1),
                                     BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EINVAL),
                                     BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST_F(PageFaultTest, JoinMapsEachPageOfTheProgramsCode) {
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte}), IsOk());
  const Node node = get_or_throw(Node::join({.location = {.rack_directory = directory_}}));
  expect_code_is_mapped();
}

TEST_F(PageFaultTest, JoinMapsTheCodeWithoutPopulateAdvice) {
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte}), IsOk());
  rackpool::ChildProcess child([&] {
    if (!disable_populate_advice()) return 2;
    const Node node = get_or_throw(Node::join({.location = {.rack_directory = directory_}}));
    expect_code_is_mapped();
    return HasFailure() ? 1 : 0;
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

std::int64_t count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// Records the calling thread's page fault count at the end of `attach`.
class FaultCountingFabric final : public EmulatedFabric {
 public:
  FaultCountingFabric(std::shared_ptr<Fabric> fabric, std::int64_t& fault_count)
      : fabric_(std::move(fabric)), fault_count_(fault_count) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return fabric_->get_geometry(); }
  Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    auto link = fabric_->attach(options);
    fault_count_ = count_page_faults();
    return link;
  }
  Result<std::unique_ptr<Link>> open_inspection_link() override {
    return fabric_->open_inspection_link();
  }
  Status inject_fault(NodeId /*node_id*/, LinkFault /*fault*/, Duration /*amount*/) override {
    return {};
  }

 private:
  std::shared_ptr<Fabric> fabric_;
  std::int64_t& fault_count_;
};

TEST_F(PageFaultTest, FaultsBeforeTheFirstRenewalDoNotGrowWithTheCache) {
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte}), IsOk());
  const auto count_faults_after_attach = [&](std::size_t cache_bytes) {
    std::int64_t fault_count = 0;
    const auto open_pool = [&]() -> Result<std::shared_ptr<Fabric>> {
      return std::make_shared<FaultCountingFabric>(
          get_or_throw(open_file_fabric(get_or_throw(PoolFile::open(directory_ / "pool")))),
          fault_count);
    };
    const Node node = get_or_throw(
        detail::Access::join(open_pool, get_system_runtime(), {.cache_bytes = cache_bytes}));
    return count_page_faults() - fault_count;
  };
  const std::int64_t small_cache_count = count_faults_after_attach(kMebibyte);
  // The stamps of 256 MiB have 4,096 pages, and the tags 5,120.
  EXPECT_LT(count_faults_after_attach(256 * kMebibyte), small_cache_count + 2048);
}

// A fault on anonymous memory can wait for the mmap lock, behind every thread that calls mmap.
TEST_F(PageFaultTest, QuotaSampleInTheApplicationsSectionUsesResidentMemory) {
  ASSERT_THAT(
      create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte, .segment_bytes = 64 * 1024}),
      IsOk());
  Node node = get_or_throw(Node::join({.location = {.rack_directory = directory_}}));
  std::jthread([&] {
    // The arena may reuse memory that an earlier test has freed.
    malloc_trim(0);
    Session session = get_or_throw(node.open_session());
    Member& member = detail::Access::get_state(session).get_member();
    // Maps the same pages of the pool and of the stack.
    const SpaceEstimate heap_estimate(member.layout, member.segments, /*seed=*/0);
    const ReadSection section = session.begin_read();
    const std::int64_t initial_count = count_page_faults();
    SpaceEstimate estimate(member.layout, member.segments, /*seed=*/0, get_thread_arena());
    // The sample has over 20 pages. The kernel may also migrate a page meanwhile.
    EXPECT_LT(count_page_faults() - initial_count, 4);
    EXPECT_EQ(estimate.get_sample().size(), SegmentTable::kSampleSize);
  }).join();
}

TEST(ThreadArena, PrefaultedBytesBeyondTheInitialSizeAreResident) {
  std::jthread([] {
    constexpr std::size_t kBytes = 2 * kMebibyte;
    malloc_trim(0);
    prefault_thread_arena();
    prefault_thread_arena(kBytes);
    const std::int64_t initial_count = count_page_faults();
    const ArenaVector<std::byte> bytes(kBytes);
    // It has 512 pages. The kernel may also migrate some meanwhile.
    EXPECT_LT(count_page_faults() - initial_count, 32);
  }).join();
}

// The child inherits the loader's lock in its locked state, and no thread that would unlock it.
TEST_F(PageFaultTest, ChildJoinsAfterAForkWhileAnotherThreadHoldsTheLoadersLock) {
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte}), IsOk());
  std::barrier<> barrier(2);
  const auto hold_lock = [](dl_phdr_info*, std::size_t, void* argument) {
    static_cast<std::barrier<>*>(argument)->arrive_and_wait();
    static_cast<std::barrier<>*>(argument)->arrive_and_wait();
    return 1;
  };
  const std::jthread holder([&] { dl_iterate_phdr(hold_lock, &barrier); });
  barrier.arrive_and_wait();
  rackpool::ChildProcess child([&] {
    alarm(30);
    return Node::join({.location = {.rack_directory = directory_}}) ? 0 : 1;
  });
  barrier.arrive_and_wait();
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST(CodeSegments, LargeApplicationDoesNotDisplaceTheLibraries) {
  std::array<std::byte, 100> memory{};
  const CodeSegment application = std::span(memory).subspan(0, 30);
  const CodeSegment library = std::span(memory).subspan(30, 40);
  const CodeSegment c_library = std::span(memory).subspan(70, 10);
  const std::vector<CodeSegment> selected =
      select_code_segments({application, library, c_library}, &library[1], /*max_bytes=*/75);
  ASSERT_EQ(selected.size(), 2);
  EXPECT_EQ(selected[0].data(), library.data());
  EXPECT_EQ(selected[1].data(), c_library.data());
}

}  // namespace
}  // namespace rackpool::test
