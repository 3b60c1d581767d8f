// After `restore_pool`, a file with pages of different ages keeps every value that is intact.
#include <fstream>
#include <map>
#include <random>

#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"

namespace rackpool::migration {
namespace {

constexpr int kKeyCount = 1500;
constexpr std::size_t kPageBytes = 4096;

class RestoreTest : public test::RackFixture, public testing::WithParamInterface<unsigned> {
 protected:
  // A value depends only on its key and size, so that each read can be verified.
  void put_value(Session& session, int index) {
    get_or_throw(session.put({"a", std::to_string(index)},
                             to_bytes(test::make_value(index, random_() % 1000))));
  }

  void change_random_keys(Session& session, int change_count) {
    for (int count = 0; count < change_count; ++count) {
      const int index = static_cast<int>(random_() % kKeyCount);
      if (count % 3 == 0) {
        std::ignore = session.erase({"a", std::to_string(index)});
      } else if (count % 50 == 1 && GetParam() % 2 == 0) {
        std::ignore = page_cache::insert_page(session, {"a", std::to_string(random_())},
                                              to_bytes(test::make_value(0, 20'000)));
      } else {
        put_value(session, index);
      }
    }
  }

  [[nodiscard]] std::string read_pool_file() const {
    std::string bytes(file_size(path_), '\0');
    std::ifstream(path_).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  // Each page comes from a random one of several copies, which were made while the pool was in use.
  void write_torn_pool() {
    create_rack({.pool_bytes = 2 * test::kMebibyte,
                 .application_count = 1,
                 .index_capacity = 4000,
                 .lock_capacity = 16,
                 .segment_bytes = 64 << 10});
    std::vector<std::string> copies;
    {
      Node node = join_node(0);
      Session session = get_or_throw(node.open_session());
      while (copies.size() < 8) {
        change_random_keys(session, copies.empty() ? 6000 : 1000);
        copies.push_back(read_pool_file());
      }
    }
    std::fstream file(path_);
    for (std::size_t offset = 0; offset < copies[0].size(); offset += kPageBytes) {
      file << copies[random_() % copies.size()].substr(offset, kPageBytes);
    }
  }

  static std::map<int, std::string> read_intact_values(Session& session) {
    std::map<int, std::string> values;
    for (int index = 0; index < kKeyCount; ++index) {
      const Result<std::string> value = session.get_string({"a", std::to_string(index)});
      if (!value) continue;
      EXPECT_TRUE(*value == test::make_value(index, value->size())) << "key " << index;
      values[index] = *value;
    }
    return values;
  }

  const std::filesystem::path path_ = directory_ / "pool";
  std::mt19937 random_{GetParam()};
};

TEST_P(RestoreTest, IntactValuesSurviveLaterWritesAndStayErased) {
  write_torn_pool();
  ASSERT_THAT(restore_pool(path_), IsOk());
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  const std::map<int, std::string> values = read_intact_values(session);
  EXPECT_GT(values.size(), kKeyCount / 10);
  for (int count = 0; count < 10'000; ++count) put_value(session, kKeyCount + count % 100);
  EXPECT_TRUE(read_intact_values(session) == values);

  for (const auto& [index, value] : values) {
    get_or_throw(session.erase({"a", std::to_string(index)}));
    ASSERT_THAT(session.get_string({"a", std::to_string(index)}), FailsWith(ErrorCode::not_found));
  }
  get_or_throw(page_cache::evict_all_pages(session));
  for (int count = 0; count < 100; ++count) {
    get_or_throw(session.erase({"a", std::to_string(kKeyCount + count)}));
  }
  expect_all_free();
}

INSTANTIATE_TEST_SUITE_P(, RestoreTest, testing::Range(0U, 4U));

}  // namespace
}  // namespace rackpool::migration
