#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "fabric/link.h"

namespace rackpool {

// A rack directory with a pool file, removed on destruction.
class TemporaryPool {
 public:
  explicit TemporaryPool(const Geometry& geometry) {
    std::string name = std::filesystem::temp_directory_path() / "rackpool-fabric-XXXXXX";
    EXPECT_NE(mkdtemp(name.data()), nullptr);
    directory_ = name;
    const Status status = create_pool_file(get_path(), geometry);
    EXPECT_TRUE(status) << status.error().describe();
  }
  TemporaryPool(const TemporaryPool&) = delete;
  TemporaryPool& operator=(const TemporaryPool&) = delete;
  ~TemporaryPool() { std::filesystem::remove_all(directory_); }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::filesystem::path get_path() const { return directory_ / "pool"; }
  [[nodiscard]] Result<std::shared_ptr<Fabric>> open() const {
    return open_fabric({.rack_directory = directory_});
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace rackpool
