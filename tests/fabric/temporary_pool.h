#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "core/fabric/transport/file/file_fabric.h"
#include "support/temporary_directory.h"

namespace rackpool {

// A rack directory with a pool file, removed on destruction.
class TemporaryPool {
 public:
  explicit TemporaryPool(const Geometry& geometry, const std::filesystem::path& parent =
                                                       std::filesystem::temp_directory_path())
      : directory_(parent) {
    const Status status = create_pool_file(get_path(), geometry, {}, /*is_sparse=*/true);
    EXPECT_TRUE(status) << status.error().describe();
  }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  [[nodiscard]] std::filesystem::path get_path() const { return get_directory() / "pool"; }
  [[nodiscard]] Result<std::shared_ptr<Fabric>> open_pool() const {
    return open_fabric({.rack_directory = get_directory()});
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace rackpool
