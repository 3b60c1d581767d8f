#include "services/device/reset_counter.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <future>

#include "core/base/file_descriptor.h"
#include "core/base/runtime.h"
#include "core/fabric/transport/local/device_files.h"

namespace rackpool::device {
namespace {

// The list replaces glibc's, so this thread uses no robust mutex.
void hold_count(const std::stop_token& stop_token, std::atomic<std::uint64_t>& count,
                std::promise<Status> result) {
  static thread_local robust_list_head head;
  static thread_local robust_list entry;
  entry.next = &head.list;
  head = {{&entry},
          static_cast<long>(std::bit_cast<std::uintptr_t>(&count) -
                            std::bit_cast<std::uintptr_t>(&entry))};
  if (::syscall(SYS_set_robust_list, &head, sizeof head) != 0)
    return result.set_value(make_system_error("cannot register the device's reset count"));
  const std::uint64_t previous =
      count.load() != 0 ? count.load() : get_system_runtime().get_random();
  count.store(((previous >> 32) + 1) << 32 | static_cast<std::uint32_t>(::gettid()));
  result.set_value({});
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait(lock, stop_token, [] { return false; });
}

}  // namespace

Result<std::unique_ptr<ResetCounter>> ResetCounter::start(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  void* const address = file && ::fallocate(file.get(), 0, 0, local::kDeviceWordsBytes) == 0
                            ? ::mmap(nullptr, local::kDeviceWordsBytes, PROT_READ | PROT_WRITE,
                                     MAP_SHARED, file.get(), 0)
                            : MAP_FAILED;
  if (address == MAP_FAILED) return make_system_error(concatenate("cannot map ", path));
  std::unique_ptr<ResetCounter> counter(
      new ResetCounter(*static_cast<shard::DeviceWords*>(address)));
  std::promise<Status> promise;
  std::future<Status> result = promise.get_future();
  counter->owner_ =
      std::jthread(hold_count, std::ref(counter->words_.reset_count), std::move(promise));
  RACKPOOL_TRY(result.get());
  return counter;
}

ResetCounter::~ResetCounter() {
  owner_ = {};
  ::munmap(&words_, local::kDeviceWordsBytes);
}

}  // namespace rackpool::device
