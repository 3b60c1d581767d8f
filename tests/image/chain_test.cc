#include <fstream>
#include <future>

#include "core/base/errors.h"
#include "image/merged_tree.h"
#include "image/store_fixture.h"
#include "rackpool/page_cache.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class ChainTest : public StoreFixture {
 protected:
  static Result<std::string> read_bytes(const Chain& chain, std::string_view path,
                                        std::uint64_t offset, std::size_t size) {
    std::string bytes(size, '\0');
    const ImageRange range =
        find_range(chain, path, std::as_writable_bytes(std::span(bytes)), offset);
    RACKPOOL_TRY(chain.read(range));
    return bytes.substr(0, range.output.size());
  }

  static bool is_cached(const Chain& chain, std::string_view path) {
    std::array<std::byte, 10> bytes{};
    return chain.read_cached(find_range(chain, path, bytes));
  }

  static ImageRange find_range(const Chain& chain, std::string_view path, MutableBytes output,
                               std::uint64_t offset = 0) {
    return MergedTree(chain.get_tree()).find_file(path).value()->get_range(offset, output);
  }

  static Digest get_identity(const Chain& chain) {
    return chain.get_tree().layers.back().get_identity();
  }

  std::uint64_t sum_protected_bytes() {
    std::uint64_t size = 0;
    for (const auto& store : stores_) size += store->get_counters().protected_bytes;
    return size;
  }

  const TestLayer layer_ = make_layer("d", 8);
  const TarEntry& file_ = layer_.entries[12];
  const registry::Reference reference_ = registry_.push_image("app", {layer_});
};

TEST_F(ChainTest, ReadsAnyRangeAndZerosBeyondTheImage) {
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  for (const std::uint64_t offset : {0, 1, 65535, 65536, (1 << 20) - 1, 1 << 20}) {
    EXPECT_TRUE(read_bytes(chain, file_.path, offset, 200'000) ==
                file_.contents.substr(offset, 200'000));
  }
  std::vector<std::byte> bytes(10'000, std::byte{1});
  ASSERT_THAT(chain.read({0, chain.get_tree().layers[0].get_image_bytes(), bytes}), IsOk());
  EXPECT_TRUE(bytes == std::vector<std::byte>(10'000));
}

TEST_F(ChainTest, AbsentPageFailsOnlyItsOwnReadOfABatch) {
  start_rack(1);
  const Chain evicted_chain = mount_image(0, reference_).value();
  evict_all_pages();
  const TestLayer layer = make_layer("other", 9);
  const TarEntry& file = layer.entries[12];
  const Chain chain = mount_image(0, registry_.push_image("other", {layer})).value();
  // More than one large batch of lookups.
  std::vector<std::array<char, 100>> outputs(300);
  std::vector<Chain::CachedRead> reads;
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    const MutableBytes output = std::as_writable_bytes(std::span(outputs[index]));
    const Chain& read_chain = index % 7 == 0 ? evicted_chain : chain;
    const std::string& path = index % 7 == 0 ? file_.path : file.path;
    reads.push_back({&read_chain, find_range(read_chain, path, output, index * 3000)});
  }
  Chain::read_cached_batch(reads);
  for (std::size_t index = 0; index < reads.size(); ++index) {
    ASSERT_EQ(reads[index].is_complete, index % 7 != 0) << index;
    if (index % 7 == 0) continue;
    EXPECT_EQ(std::string_view(outputs[index].data(), 100),
              file.contents.substr(index * 3000, 100));
  }
}

TEST_F(ChainTest, EvictedPageIsRefetchedByRangeOnceInTheRack) {
  start_rack(2);
  const std::array chains{mount_image(0, reference_).value(), mount_image(1, reference_).value()};
  ASSERT_TRUE(wait_until([&] { return count_files(1, "tables") == 2; }));
  EXPECT_TRUE(is_cached(chains[1], file_.path));
  evict_all_pages();
  EXPECT_FALSE(is_cached(chains[1], file_.path));
  registry_.take_layer_bytes();
  std::vector<std::future<Result<std::string>>> reads(8);
  for (std::size_t index = 0; index < reads.size(); ++index) {
    reads[index] =
        std::async(std::launch::async, read_bytes, chains[index % 2], file_.path, 0, 100);
  }
  for (auto& read : reads) EXPECT_EQ(read.get(), file_.contents.substr(0, 100));
  EXPECT_LT(registry_.take_layer_bytes(), 2 << 20);
  EXPECT_TRUE(is_cached(chains[0], file_.path));
  EXPECT_THAT(verify_refetched_files(chains[1], layer_), IsOk());
}

TEST_F(ChainTest, LayerWithoutCheckpointsIsStreamedOnceForAllMissingPages) {
  start_rack(1);
  TestLayer layer = layer_;
  layer.set_blob(compress_zstd(build_tar(layer.entries)));
  const Chain chain = mount_image(0, registry_.push_image("zstd", {layer})).value();
  evict_all_pages();
  registry_.take_layer_bytes();
  EXPECT_THAT(verify_refetched_files(chain, layer), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), layer.blob.size());
}

TEST_F(ChainTest, DamagedPageIsRefetched) {
  start_rack(2);
  ASSERT_THAT(mount_image(0, reference_), IsOk());
  std::fstream pool(directory_ / "pool");
  const std::size_t offset = concatenate(pool.rdbuf()).find(file_.contents.substr(5000, 32));
  ASSERT_NE(offset, std::string::npos);
  ASSERT_TRUE(pool.seekp(offset) << "damage" << std::flush);
  EXPECT_THAT(verify_files(mount_image(1, reference_).value(), layer_), IsOk());
  EXPECT_EQ(get_store(1).get_counters().refetch_count, 1);
}

TEST_F(ChainTest, RefetchNeverServesOtherBytes) {
  options_.retry_timeout = std::chrono::seconds(2);
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  evict_all_pages();
  registry_.set_layer_hook(
      [](const MockRequest&, MockResponse& response) { response.body[5000] ^= 1; });
  EXPECT_THAT(verify_files(chain, layer_), FailsWith(ErrorCode::corrupt, "digest mismatch"));
  registry_.set_layer_hook({});
  // A read right after an expired one counts as its repeat.
  EXPECT_TRUE(wait_until([&] { return verify_refetched_files(chain, layer_).has_value(); }));
}

TEST_F(ChainTest, RefetchUsesTheTenantsCurrentCredentials) {
  start_rack(1);
  const auto old_keychain = registry_.set_password("app", "old");
  const Chain chain = mount_image(0, reference_, "a", old_keychain).value();
  const auto new_keychain = registry_.set_password("app", "new");
  // A tenant that no longer holds the layer is no source.
  ASSERT_THAT(get_store().pull({"b", reference_, new_keychain}), IsOk());
  ASSERT_THAT(get_store().remove_image("b", reference_), IsOk());
  ASSERT_TRUE(wait_until([&] { return !get_store().has_chain("b", chain.get_chain_id()); }));
  evict_all_pages();
  EXPECT_THAT(verify_files(chain, layer_), FailsWith(ErrorCode::access_denied, ""));
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {}), "a", new_keychain), IsOk());
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(ChainTest, ReadWaitsForAFailingRegistry) {
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  evict_all_pages();
  registry_.set_available(false);
  const std::uint64_t request_count = client_.get_counters().request_count;
  auto result = std::async(std::launch::async, verify_files, chain, layer_);
  EXPECT_TRUE(wait_until([&] { return client_.get_counters().request_count > request_count + 2; }));
  registry_.set_available(true);
  EXPECT_THAT(result.get(), IsOk());
}

TEST_F(ChainTest, ImageLargerThanThePoolReadsCorrectlyWithBoundedRefetches) {
  start_rack(2, 16 << 20);
  TestLayer layer = make_layer("large", 40);
  for (const bool is_zstd : {false, true}) {
    if (is_zstd) layer.set_blob(compress_zstd(build_tar(layer.entries)));
    const auto reference = registry_.push_image("large", {layer});
    const Chain chain = mount_image(0, reference).value();
    registry_.take_layer_bytes();
    for (int round = 0; round < 4; ++round) ASSERT_THAT(verify_files(chain, layer), IsOk());
    EXPECT_LT(registry_.take_layer_bytes(), layer.blob.size() * 2.5);
    EXPECT_THAT(verify_files(mount_image(1, reference).value(), layer), IsOk());
  }
}

TEST_F(ChainTest, ReadWithoutThePoolAndTheRegistryWaitsForEitherUntilTheTimeout) {
  options_.retry_timeout = 1h;
  start_rack(2);
  const Image image = get_store().pull({"a", reference_}).value();
  registry_.set_available(false);
  inject_fault(0, LinkFault::cut);
  {
    const Chain chain = get_store().open_chain("a", image.chain_id).value();
    EXPECT_FALSE(is_cached(chain, file_.path));
    auto result = std::async(std::launch::async, verify_files, chain, layer_);
    EXPECT_EQ(result.wait_for(2s), std::future_status::timeout);
    EXPECT_THAT(chain.prefetch(), FailsWith(ErrorCode::unavailable, "has not rejoined"));
    inject_fault(0, LinkFault::heal);
    EXPECT_THAT(result.get(), IsOk());
  }
  options_.retry_timeout = 100ms;
  restart_store(0);
  inject_fault(0, LinkFault::cut);
  EXPECT_THAT(verify_files(get_store().open_chain("a", image.chain_id).value(), layer_),
              FailsWith(ErrorCode::io_error, "503"));
}

TEST_F(ChainTest, WorkingRegistryIsUsedHoweverLongAReadHasWaited) {
  options_.retry_timeout = 1h;
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  evict_all_pages();
  std::array<std::byte, 1> output{};
  EXPECT_THAT(
      chain.read(find_range(chain, file_.path, output), std::chrono::steady_clock::now() - 1h),
      IsOk());
}

TEST_F(ChainTest, TimeoutCountsFromTheArrivalOfARead) {
  options_.retry_timeout = 1h;
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  const auto read_expired = [&] {
    std::array<std::byte, 1> output{};
    return chain.read(find_range(chain, file_.path, output), std::chrono::steady_clock::now() - 1h);
  };
  // The registry has served no read since the arrival.
  evict_all_pages();
  registry_.set_available(false);
  EXPECT_THAT(read_expired(), FailsWith(ErrorCode::io_error, "503"));
  const std::uint64_t request_count = client_.get_counters().request_count;
  EXPECT_THAT(read_expired(), FailsWith(ErrorCode::io_error, "503"));
  EXPECT_EQ(client_.get_counters().request_count, request_count);

  registry_.set_available(true);
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
  inject_fault(0, LinkFault::cut);
  EXPECT_THAT(read_expired(), IsOk());
}

TEST_F(ChainTest, ReopensAfterARestartWithTheRegistryDown) {
  start_rack(2);
  const auto keychain = registry_.set_password("app", "secret");
  ASSERT_THAT(mount_image(0, reference_, "a", keychain), IsOk());
  const Digest identity = get_identity(mount_image(1, reference_, "a", keychain).value());
  registry_.set_available(false);
  restart_store(1);
  const Chain chain = get_store(1).open_chain("a", layer_.diff_id).value();
  EXPECT_EQ(get_identity(chain), identity);
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  evict_all_pages();
  registry_.set_available(true);
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(ChainTest, TablesLostOnDiskAndInThePoolAreRebuiltIdentically) {
  start_rack(1);
  const Digest identity = get_identity(mount_image(0, reference_).value());
  restart_store(0);
  evict_all_pages();
  for (const auto& file : std::filesystem::directory_iterator(directory_ / "0/tables")) {
    std::filesystem::resize_file(file, file.file_size() / 2);
  }
  registry_.take_layer_bytes();
  const Chain chain = get_store().open_chain("a", layer_.diff_id).value();
  EXPECT_EQ(get_store().get_counters().damaged_table_count, 2);
  EXPECT_EQ(get_store().get_counters().layer_load_count, 1);
  EXPECT_EQ(registry_.take_layer_bytes(), layer_.blob.size());
  EXPECT_EQ(get_identity(chain), identity);
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(ChainTest, EveryByteIsRightUnderConcurrentCutsEvictionsAndPulls) {
  constexpr std::size_t kNodeCount = 3;
  constexpr int kFaultCount = 30;
  start_rack(kNodeCount, 32 << 20);
  std::atomic<bool> is_finished{false};
  const auto read_images = [&](std::size_t index) -> Status {
    const TestLayer top = make_layer(concatenate("top", index % 2), 2);
    const auto reference = registry_.push_image(concatenate("app", index % 2), {layer_, top});
    do {
      RACKPOOL_ASSIGN(chain, mount_image(index % kNodeCount, reference));
      RACKPOOL_TRY(verify_files(chain, top));
      RACKPOOL_TRY(verify_files(chain, layer_));
    } while (!is_finished);
    return {};
  };
  std::vector<std::future<Status>> results(2 * kNodeCount);
  for (std::size_t index = 0; index < results.size(); ++index) {
    results[index] = std::async(std::launch::async, read_images, index);
  }
  for (int fault = 0; fault < kFaultCount; ++fault) {
    const std::size_t index = fault % kNodeCount;
    Session session = nodes_[index].open_session(60s).value();
    if (fault % 2 == 0) static_cast<void>(page_cache::evict_all_pages(session));
    std::this_thread::sleep_for(fault % 7 * 20ms);
    inject_fault(index, LinkFault::cut);
    EXPECT_TRUE(wait_until([&] { return !session.check_attached(); }));
    inject_fault(index, LinkFault::heal);
  }
  is_finished = true;
  for (auto& result : results) EXPECT_THAT(result.get(), IsOk());
  EXPECT_EQ(inspector_->check().value().problem_count, 0);
}

TEST_F(ChainTest, ListsSizesAndPrefetches) {
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  ASSERT_THAT(get_store().pull({"a", registry_.push_image("more", {layer_, make_layer("e", 1)})}),
              IsOk());
  constexpr std::uint64_t kUnitBytes = (1 << 20) + 5100;
  const auto images = get_store().list_images("a").value();
  ASSERT_EQ(images.size(), 2);
  EXPECT_EQ(images[0].compressed_bytes, layer_.blob.size());
  EXPECT_EQ(images[0].shared_bytes, 0);
  EXPECT_EQ(images[1].size_bytes, 9 * kUnitBytes);
  EXPECT_EQ(images[1].resident_bytes, 9 * kUnitBytes);
  EXPECT_EQ(images[1].shared_bytes, 8 * kUnitBytes);
  EXPECT_TRUE(get_store().list_images("b").value().empty());
  evict_all_pages();
  EXPECT_EQ(get_store().list_images("a").value()[0].resident_bytes, 0);
  ASSERT_THAT(chain.prefetch(), IsOk());
  EXPECT_EQ(get_store().list_images("a").value()[0].resident_bytes, 8 * kUnitBytes);
}

TEST_F(ChainTest, RemovalAffectsNeitherOpenChainsNorImagesThatShareLayers) {
  options_.protection_interval = 100ms;
  start_rack(1);
  const TestLayer top = make_layer("top", 1);
  const auto derived = registry_.push_image("derived", {layer_, top});
  ASSERT_THAT(mount_image(0, reference_), IsOk());
  std::optional<Chain> chain = mount_image(0, derived).value();
  EXPECT_THAT(get_store().remove_image("b", derived), FailsWith(ErrorCode::not_found, "derived"));
  ASSERT_THAT(get_store().remove_image("a", reference_), IsOk());
  ASSERT_THAT(get_store().remove_image("a", derived), IsOk());
  EXPECT_TRUE(get_store().list_images(std::nullopt).value().empty());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(*chain, layer_), IsOk());
  EXPECT_THAT(verify_files(*chain, top), IsOk());
  chain.reset();
  EXPECT_TRUE(wait_until([&] { return count_files(0, "tables") == 0 && count_records(0) == 0; }));
}

TEST_F(ChainTest, RemovalBetweenAPullAndItsOpenWaitsForThePull) {
  start_rack(1);
  Image image = get_store().pull({.tenant = "a", .reference = reference_}).value();
  ASSERT_THAT(get_store().remove_image("a", reference_), IsOk());
  EXPECT_THAT(get_store().open_chain("a", image.chain_id), IsOk());
  image.hold.reset();
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 0; }));
}

TEST_F(ChainTest, SnapshotterImageOutlivesRemoval) {
  options_.protection_interval = 100ms;
  start_rack(1);
  Image image = get_store()
                    .pull({.tenant = "a", .reference = reference_, .owner = Owner::snapshotter})
                    .value();
  image.hold.reset();
  EXPECT_THAT(get_store().remove_image("a", reference_), FailsWith(ErrorCode::not_found, ""));
  restart_store(0);
  ASSERT_THAT(get_store().open_chain("a", image.chain_id), IsOk());
  ASSERT_THAT(get_store().release_snapshotter_image("a", image.manifest_digest), IsOk());
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 0; }));
}

TEST_F(ChainTest, PagesOfAnOpenChainSurviveAScan) {
  start_rack(1, 48 << 20);
  const Chain chain = mount_image(0, reference_).value();
  ASSERT_TRUE(wait_until([&] { return sum_protected_bytes() > 8 << 20; }));
  ASSERT_THAT(get_store().pull({"b", registry_.push_image("scan", {make_layer("scan", 80)})}),
              IsOk());
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_EQ(get_store().get_counters().refetch_count, 0);
}

TEST_F(ChainTest, PagesAreProtectedOnlyWhileTheyAreNotMapped) {
  const auto is_mapped = std::make_shared<std::atomic<bool>>(true);
  options_.is_layer_mapped = [is_mapped](const Digest&) { return is_mapped->load(); };
  options_.protection_interval = 50ms;
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  std::this_thread::sleep_for(4 * options_.protection_interval);
  EXPECT_EQ(sum_protected_bytes(), 0);
  *is_mapped = false;
  EXPECT_TRUE(wait_until([&] { return sum_protected_bytes() > 8 << 20; }));
}

TEST_F(ChainTest, QuotaBoundsATenantsProtectedBytesInTheWholeRack) {
  options_.protected_quota_bytes = 12 << 20;
  options_.protection_interval = 50ms;
  start_rack(3);
  const auto other_reference = registry_.push_image("other", {make_layer("other", 8)});
  std::vector chains{mount_image(0, reference_).value(), mount_image(1, reference_).value(),
                     mount_image(2, other_reference).value()};
  ASSERT_TRUE(wait_until([&] { return sum_protected_bytes() > 11 << 20; }));
  std::this_thread::sleep_for(4 * options_.protection_interval);
  EXPECT_LE(sum_protected_bytes(), options_.protected_quota_bytes);
  chains.push_back(mount_image(2, other_reference, "b").value());
  EXPECT_TRUE(wait_until([&] { return sum_protected_bytes() > 19 << 20; }));
  chains.clear();
  EXPECT_TRUE(wait_until([&] { return sum_protected_bytes() == 0; }));
}

}  // namespace
}  // namespace rackpool::image::testing
