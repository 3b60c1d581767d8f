#include "core/pool/creation/extension_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/record_directory.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// A modification time is coarse, and a new record is empty until its first write.
constexpr Duration kRecordMargin = std::chrono::milliseconds(500);

Result<RecordDirectory> open_directory(bool should_create) {
  return RecordDirectory::open(concatenate("/dev/shm/.rackpool-extensions-", geteuid()), geteuid(),
                               should_create);
}

// It also removes the expired records, which failed holders leave.
Duration compute_remaining_extension(const RecordDirectory& directory) {
  Duration remaining{};
  std::error_code error;
  for (fs::directory_iterator entry(directory.get_path(), error), end; entry != end;
       entry.increment(error)) {
    std::string pool_path;
    Duration::rep extension_ns = 0;
    std::getline(std::ifstream(entry->path()), pool_path, '\0') >> extension_ns;
    const fs::file_time_type write_time = entry->last_write_time(error);
    if (error) continue;
    // A step of the wall clock can make the age negative.
    const Duration age = std::chrono::abs(fs::file_time_type::clock::now() - write_time);
    const Duration lifetime = Duration(extension_ns) + kRecordMargin;
    if (age >= lifetime) unlink(entry->path().c_str());
    if (!pool_path.empty() && access(pool_path.c_str(), F_OK) != 0)
      remaining = std::max(remaining, lifetime - age);
  }
  return remaining;
}

}  // namespace

void record_lock_extension(const fs::path& pool_path, std::uint64_t fencing_token,
                           Duration extension) {
  if (access(pool_path.c_str(), F_OK) != 0) return;
  const Result<ProcessLocalDescriptor> file =
      open_directory(/*should_create=*/true).and_then([&](const RecordDirectory& directory) {
        return directory.open_record(hash_text(pool_path.native(), fencing_token),
                                     O_WRONLY | O_CREAT);
      });
  if (!file) return;
  const std::string text = pool_path.native() + '\0' + std::to_string(extension.count());
  [[maybe_unused]] const ssize_t size = pwrite(file->get(), text.data(), text.size(), 0);
}

void remove_extension_record(const fs::path& pool_path, std::uint64_t fencing_token) {
  if (const Result<RecordDirectory> directory = open_directory(/*should_create=*/false))
    directory->remove_record(hash_text(pool_path.native(), fencing_token));
}

void wait_for_extensions_of_missing_pools() {
  if (const Result<RecordDirectory> directory = open_directory(/*should_create=*/false))
    get_system_runtime().sleep_for(compute_remaining_extension(*directory));
}

}  // namespace rackpool
