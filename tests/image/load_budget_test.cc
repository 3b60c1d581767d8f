// Small images that expand to large tables.
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "image/store_fixture.h"
#include "services/image/catalog/load_limiter.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class LoadBudgetTest : public StoreFixture {
 protected:
  // Returns a layer of a few kilobytes with `mebibyte_count` of extended attributes.
  static TestLayer make_attribute_layer(const std::string& directory, std::size_t mebibyte_count) {
    std::vector<TarEntry> entries(mebibyte_count * 16);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      entries[index] = make_file(concatenate(directory, "/", index));
      entries[index].pax_records["SCHILY.xattr.user.value"] = std::string(65'000, 'v');
    }
    TestLayer layer({});
    const std::string tar = build_tar(entries);
    layer.diff_id = registry::compute_digest(to_bytes(tar));
    layer.set_blob(compress_zstd(tar));
    return layer;
  }

  Result<Image> pull_layers(const std::vector<TestLayer>& layers) {
    return get_store().pull({"a", registry_.push_image("app", layers)});
  }
};

TEST_F(LoadBudgetTest, ImageIsRefusedWhileItLoadsAndLeavesNoTables) {
  options_.protection_interval = 100ms;
  start_rack(1);
  std::vector<TestLayer> layers;
  for (const char directory : std::string("abcdefghijklmnop")) {
    layers.push_back(make_attribute_layer({directory}, 5));
  }
  EXPECT_THAT(pull_layers(layers), FailsWith(ErrorCode::invalid_argument, "compressed size"));
  EXPECT_LE(get_store().get_counters().layer_load_count, 8);
  EXPECT_TRUE(wait_until([&] { return count_files(0, "tables") == 0; }));
}

TEST_F(LoadBudgetTest, HugeSparseFileIsRefusedAtItsHeader) {
  start_rack(1);
  EXPECT_THAT(pull_layers({TestLayer({make_sparse_file("file", std::uint64_t{200} << 30, {})})}),
              FailsWith(ErrorCode::invalid_argument, "exceeds the limit"));
}

TEST_F(LoadBudgetTest, LoadBeyondTheMemoryBudgetIsRefusedAndASmallOneIsNot) {
  options_.limits.max_load_memory_bytes = 1 << 20;
  start_rack(1);
  EXPECT_THAT(pull_layers({make_attribute_layer("large", 20)}),
              FailsWith(ErrorCode::full, "budget"));
  EXPECT_THAT(pull_layers({make_attribute_layer("small", 4)}), IsOk());
}

TEST_F(LoadBudgetTest, CopiesInMergedLayersCountTowardsTheTableLimit) {
  options_.limits.max_table_bytes = 200'000;
  start_rack(1);
  std::string path;
  for (int index = 0; index < 2000; ++index) path += "d/";
  std::vector layers{TestLayer({make_file(path + "file")})};
  layers.resize(129, TestLayer({make_file("padding")}));
  EXPECT_THAT(pull_layers(layers), IsOk());
  layers.resize(257, layers.back());
  EXPECT_THAT(pull_layers(layers), FailsWith(ErrorCode::invalid_argument, "compressed size"));
}

TEST_F(LoadBudgetTest, ConcurrentMergesBeyondTheMemoryBudgetAllSucceed) {
  // Each merge needs 37 MiB. The budget holds two of them above their guarantee.
  options_.limits.max_merge_memory_bytes = 48 << 20;
  start_rack(1);
  std::string path;
  for (int index = 0; index < 2000; ++index) path += "d/";
  std::vector<registry::Reference> references;
  for (int image_index = 0; image_index < 4; ++image_index) {
    std::vector<TarEntry> entries(40);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      entries[index] = make_file(concatenate(image_index, "-", index, "/", path, "file"));
    }
    references.push_back(
        registry_.push_image(concatenate("app", image_index), {TestLayer(entries)}));
  }
  EXPECT_THAT(
      run_in_parallel(references.size(), references.size(),
                      [&](std::size_t index) {
                        return get_store().pull({"a", references[index]}).map([](const Image&) {});
                      }),
      IsOk());
}

TEST(LoadLimiterTest, OneTenantCannotTakeTheHeadroom) {
  constexpr std::uint64_t kGuaranteedBytes = MemoryBudget::kGuaranteedBytes;
  LoadLimiter limiter(100, 20);
  const auto first = limiter.try_acquire("a");
  const auto second = limiter.try_acquire("a");
  const auto other = limiter.try_acquire("b");
  EXPECT_THAT(first->charge_memory(kGuaranteedBytes + 100), IsOk());
  EXPECT_THAT(second->charge_memory(kGuaranteedBytes + 1), FailsWith(ErrorCode::full));
  EXPECT_THAT(other->charge_memory(kGuaranteedBytes + 21), FailsWith(ErrorCode::full));
  EXPECT_THAT(other->charge_memory(kGuaranteedBytes + 20), IsOk());
}

TEST(LoadLimiterTest, LoadsShareOneMemoryBudgetAboveTheirGuarantee) {
  constexpr std::uint64_t kGuaranteedBytes = MemoryBudget::kGuaranteedBytes;
  LoadLimiter limiter(100);
  auto first = limiter.try_acquire("a");
  const auto second = limiter.try_acquire("b");
  EXPECT_THAT(first->charge_memory(kGuaranteedBytes + 100), IsOk());
  EXPECT_THAT(second->charge_memory(kGuaranteedBytes), IsOk());
  EXPECT_THAT(second->charge_memory(kGuaranteedBytes + 1), FailsWith(ErrorCode::full));
  first.reset();
  EXPECT_THAT(second->charge_memory(kGuaranteedBytes + 100), IsOk());
}

}  // namespace
}  // namespace rackpool::image::testing
