// A pool file with several nodes in this process, each with its own adversarial cache.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <string>
#include <thread>

#include "rackpool/node.h"
#include "rackpool/pool.h"

namespace rackpool::test {

using namespace std::chrono_literals;

inline constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;

MATCHER(IsOk, "") {
  if (!arg) *result_listener << arg.error().describe();
  return arg.has_value();
}

MATCHER_P(FailsWith, code, "") {
  if (!arg) *result_listener << arg.error().describe();
  return has_error(arg, code);
}

MATCHER_P2(FailsWith, code, text, "") {
  if (!arg) *result_listener << arg.error().describe();
  return has_error(arg, code) && arg.error().message.find(text) != std::string::npos;
}

// Returns the value of `result`, or throws its error, which fails the test.
template <typename T>
T unwrap(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().describe());
  return std::move(*result);
}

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

inline bool wait_until(const std::function<bool()>& condition, Duration timeout = 20s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

class RackFixture : public testing::Test {
 protected:
  RackFixture() {
    std::string pattern = "/dev/shm/rackpool-core-test-XXXXXX";
    directory_ = mkdtemp(pattern.data());
  }
  ~RackFixture() override { std::filesystem::remove_all(directory_); }

  void create(PoolOptions options = {}) {
    if (options.pool_bytes == 0) options.pool_bytes = 64 * kMebibyte;
    options.node_count = 4;
    options.cache_mode = CacheMode::adversarial;
    ASSERT_THAT(create_pool(directory_ / "pool", options), IsOk());
  }

  Node join(std::uint32_t id) {
    return unwrap(Node::join({.location = {directory_}, .node_id = NodeId{id}}));
  }
  Inspector open_inspector() { return unwrap(Inspector::open({directory_})); }
  PoolStatus get_status() { return unwrap(open_inspector().get_status()); }

  void expect_consistent() {
    EXPECT_THAT(unwrap(open_inspector().check()).problems, testing::IsEmpty());
  }
  void expect_all_free() {
    EXPECT_TRUE(wait_until([this] {
      const PoolStatus status = get_status();
      return status.free_segment_bytes == status.capacity_bytes;
    }));
  }

  std::filesystem::path directory_;
};

}  // namespace rackpool::test
