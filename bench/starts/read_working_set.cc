// The program of the benchmark's containers. It reads the ranges that its list files name, on one
// thread, and prints a digest of all their bytes, their byte count, and CLOCK_MONOTONIC in seconds.
// With $READER_PROFILE set, a second line has that clock at its start, and /proc/self/schedstat.
//
// A line of a list file is "read|mmap OFFSET SIZE PATH". Ranges of one file are adjacent.

#include <err.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <chrono>
#include <fstream>
#include <iostream>
#include <optional>
#include <string>
#include <vector>

namespace {

class InputFile {
 public:
  explicit InputFile(std::string path)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), O_RDONLY)) {
    if (descriptor_ < 0 || ::fstat(descriptor_, &status_) != 0) ::err(1, "open %s", path_.c_str());
  }
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;
  ~InputFile() {
    if (mapping_ != nullptr) ::munmap(mapping_, status_.st_size);
    ::close(descriptor_);
  }

  [[nodiscard]] const std::string& get_path() const { return path_; }

  const char* read_range(off_t offset, std::size_t size, std::vector<char>& buffer) const {
    buffer.resize(std::max(buffer.size(), size));
    if (::pread(descriptor_, buffer.data(), size, offset) != static_cast<ssize_t>(size)) {
      ::err(1, "read %zu bytes of %s", size, path_.c_str());
    }
    return buffer.data();
  }

  const char* map_file() {
    if (mapping_ == nullptr) {
      mapping_ = ::mmap(nullptr, status_.st_size, PROT_READ, MAP_PRIVATE, descriptor_, 0);
      if (mapping_ == MAP_FAILED) ::err(1, "map %s", path_.c_str());
    }
    return static_cast<const char*>(mapping_);
  }

 private:
  std::string path_;
  int descriptor_;
  struct stat status_{};
  void* mapping_ = nullptr;
};

double read_clock() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace

int main(int argument_count, char** arguments) {
  const double start_time = read_clock();
  std::uint64_t digest = 0;
  std::uint64_t byte_count = 0;
  std::vector<char> buffer;
  std::optional<InputFile> file;
  for (int index = 1; index < argument_count; ++index) {
    std::ifstream list(arguments[index]);
    if (!list) ::err(1, "open %s", arguments[index]);
    std::string method;
    std::string path;
    off_t offset = 0;
    std::size_t size = 0;
    while (std::getline(list >> method >> offset >> size >> std::ws, path)) {
      if (!file || file->get_path() != path) file.emplace(path);
      const char* bytes =
          method == "mmap" ? file->map_file() + offset : file->read_range(offset, size, buffer);
      digest = digest * 31 + XXH3_64bits(bytes, size);
      byte_count += size;
    }
  }
  std::cout << digest << ' ' << byte_count << ' ' << std::fixed << read_clock() << '\n';
  if (::secure_getenv("READER_PROFILE") != nullptr) {
    std::cout << start_time << ' ' << std::ifstream("/proc/self/schedstat").rdbuf();
  }
  return 0;
}
