// A file without a name in $TMPDIR, which is first written and then read through a mapping.
#pragma once

#include <sys/mman.h>

#include "core/base/errors.h"
#include "services/image/format/table_file.h"

namespace rackpool::optimize {

// After `map_bytes`, its const methods are thread-safe.
class ScratchFile {
 public:
  [[nodiscard]] Status create_file() {
    RACKPOOL_ASSIGN(file, image::create_unnamed_file(std::filesystem::temp_directory_path()));
    file_ = std::move(file);
    return {};
  }

  [[nodiscard]] int get_descriptor() const { return file_.get(); }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  [[nodiscard]] Status append_bytes(Bytes bytes) {
    if (image::write_at_offset(file_.get(), std::exchange(size_, size_ + bytes.size()), bytes))
      return {};
    return make_system_error(concatenate("cannot write to a file in ",
                                         std::filesystem::temp_directory_path(),
                                         ", which $TMPDIR selects"));
  }

  // Also maps what has been written through `get_descriptor`.
  [[nodiscard]] Status map_bytes() {
    size_ = ::lseek(file_.get(), 0, SEEK_END);
    if (size_ == 0) return {};
    void* const address = ::mmap(nullptr, size_, PROT_READ, MAP_SHARED, file_.get(), 0);
    if (address == MAP_FAILED) return make_system_error("cannot map a temporary file");
    mapping_.reset(static_cast<std::byte*>(address),
                   [size = size_](std::byte* data) { ::munmap(data, size); });
    return {};
  }
  [[nodiscard]] Bytes get_bytes() const { return {mapping_.get(), size_}; }

 private:
  FileDescriptor file_;
  std::uint64_t size_ = 0;
  std::shared_ptr<std::byte> mapping_;
};

}  // namespace rackpool::optimize
