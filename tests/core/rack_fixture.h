// A pool file with several nodes in this process, each with its own adversarial cache.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <thread>

#include "rackpool/node.h"
#include "rackpool/pool.h"
#include "support/get_or_throw.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace rackpool::test {

using namespace std::chrono_literals;

inline constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;

inline MutableBytes to_mutable_bytes(std::string& text) {
  return std::as_writable_bytes(std::span(text));
}

// Returns `size` bytes that depend on `seed` and on their position.
inline std::string make_value(std::uint64_t seed, std::size_t size) {
  std::string value(size, '\0');
  for (char& byte : value) {
    seed = seed * 6364136223846793005 + 1442695040888963407;
    byte = static_cast<char>(seed >> 56);
  }
  return value;
}

class RackFixture : public testing::Test {
 protected:
  void create_rack(PoolOptions options = {}) {
    if (options.pool_bytes == 0) options.pool_bytes = 64 * kMebibyte;
    options.node_count = 4;
    options.cache_mode = CacheMode::adversarial;
    ASSERT_THAT(create_pool(directory_ / "pool", options), IsOk());
  }

  Node join_node(std::uint32_t id) {
    return get_or_throw(Node::join({.location = {directory_}, .node_id = NodeId{id}}));
  }

  Inspector open_inspector() { return get_or_throw(Inspector::open({directory_})); }
  PoolStatus get_status() { return get_or_throw(open_inspector().get_status()); }

  void expect_consistent() {
    EXPECT_THAT(get_or_throw(open_inspector().check()).problems, testing::IsEmpty());
  }
  void expect_all_free() {
    EXPECT_TRUE(wait_until([this] {
      const PoolStatus status = get_status();
      return status.free_segment_bytes == status.capacity_bytes;
    }));
  }

  const TemporaryDirectory temporary_directory_{"/dev/shm"};
  const std::filesystem::path directory_ = temporary_directory_.get_path();
};

}  // namespace rackpool::test
