// The bytes of a regular file or of a DAX device, whatever format they have.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "core/base/errors.h"
#include "core/base/process_local.h"
#include "core/fabric/pool_file/dax_device.h"

namespace rackpool::migration {

class Storage {
 public:
  // `flags` are those of open(2). `has_fixed_size` lets a regular file stand for a device in tests.
  [[nodiscard]] static Result<Storage> open(const std::filesystem::path& path, int flags,
                                            bool has_fixed_size = false);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] bool is_device() const { return device_.has_value(); }
  [[nodiscard]] bool has_fixed_size() const { return has_fixed_size_; }
  [[nodiscard]] Result<std::uint64_t> get_size() const;

  // Gives a regular file `size` bytes, all allocated. Fails with `full` and keeps the previous size
  // if its file system lacks the space.
  [[nodiscard]] Status allocate_bytes(std::uint64_t size) const;
  // Makes all earlier writes durable.
  [[nodiscard]] Status synchronise() const;

  [[nodiscard]] Status read_bytes(std::uint64_t position, MutableBytes output) const;
  [[nodiscard]] Status write_bytes(std::uint64_t position, Bytes bytes) const;

  template <typename Object>
  [[nodiscard]] Result<Object> read_object(std::uint64_t position) const {
    Object object{};
    RACKPOOL_TRY(read_bytes(position, std::as_writable_bytes(std::span(&object, 1))));
    return object;
  }
  template <typename Object>
  [[nodiscard]] Result<std::vector<Object>> read_array(std::uint64_t position,
                                                       std::size_t count) const {
    std::vector<Object> objects(count);
    RACKPOOL_TRY(read_bytes(position, std::as_writable_bytes(std::span(objects))));
    return objects;
  }
  template <typename Object>
  [[nodiscard]] Status write_object(std::uint64_t position, const Object& object) const {
    return write_bytes(position, std::as_bytes(std::span(&object, 1)));
  }

 private:
  std::filesystem::path path_;
  ProcessLocalDescriptor descriptor_;
  std::optional<DaxDevice> device_;
  bool has_fixed_size_ = false;
};

}  // namespace rackpool::migration
