#include <fstream>
#include <future>

#include "core/base/errors.h"
#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

class RefetcherTest : public StoreFixture {
 protected:
  // Makes the responses for the layers of `repository` deliver one byte and then nothing more.
  void stall_repository(const std::string& repository) {
    registry_.set_layer_hook([=](const MockRequest& request, MockResponse& response) {
      if (!request.target.starts_with("/v2/" + repository + "/")) return;
      response.sent_byte_count = 1;
      response.stalls = true;
    });
  }

  // Mounts a layer of one zstd frame on two nodes, and evicts it. Its next download lasts for 5 s,
  // which exceeds the retry timeout.
  TestLayer mount_slow_layer() {
    options_.retry_timeout = 4s;
    start_rack(2);
    TestLayer layer = make_layer("slow", 1);
    layer.entries.push_back(make_file("last", std::string(8192, 'x')));
    layer = TestLayer(layer.entries);
    layer.set_blob(compress_zstd(build_tar(layer.entries)));
    const auto reference = registry_.push_image("slow", {layer});
    for (const std::size_t index : {0U, 1U}) {
      // A node copies the layer table to its disk only while a chain is open.
      const Chain chain = mount_image(index, reference).value();
      EXPECT_TRUE(wait_until([&] { return count_files(index, "tables") == 2; }));
    }
    evict_all_pages();
    registry_.set_layer_hook(
        [](const MockRequest&, MockResponse& response) { response.chunk_delay = 20ms; });
    return layer;
  }

  // Reads the last file of `layer` on every node concurrently.
  std::vector<std::future<Status>> start_reads(const TestLayer& layer) {
    std::vector<std::future<Status>> reads(stores_.size());
    for (std::size_t index = 0; index < reads.size(); ++index) {
      reads[index] = std::async(std::launch::async, verify_files,
                                get_store(index).open_chain("a", layer.diff_id).value(),
                                TestLayer({layer.entries.back()}));
    }
    return reads;
  }

  const TestLayer layer_ = make_layer("d", 4);
  const registry::Reference reference_ = registry_.push_image("production", {layer_});
};

TEST_F(RefetcherTest, TriesEveryRepositoryFromWhichTheTenantHasTheLayer) {
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  const auto preview = registry_.push_image("preview", {layer_, make_layer("top", 1)});
  ASSERT_THAT(get_store().pull({"a", preview}), IsOk());
  registry_.delete_repository("preview");
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());

  // The same layer with another compression, above another layer and on another registry.
  TestLayer recompressed = layer_;
  recompressed.set_blob(compress_zstd(build_tar(layer_.entries)));
  TestRegistry other_registry;
  const auto copy = other_registry.push_image("copy", {make_layer("bottom", 1), recompressed});
  registry_.delete_repository("production");
  evict_all_pages();
  EXPECT_THAT(verify_files(chain, layer_), FailsWith(ErrorCode::not_found));
  ASSERT_THAT(get_store().pull({"a", copy}), IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(RefetcherTest, TriesTheRepositoryOfAnotherTenantThatHoldsTheLayer) {
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  registry_.delete_repository("production");
  ASSERT_THAT(get_store().pull({"b", registry_.push_image("copy", {layer_})}), IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(RefetcherTest, StalledRepositoryDoesNotBlockAReadThatHasAnother) {
  options_.retry_timeout = 1h;
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  ASSERT_THAT(get_store().pull({"a", registry_.push_image("preview", {layer_})}), IsOk());
  evict_all_pages();
  stall_repository("preview");
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(RefetcherTest, UsesTheCredentialsThatTheAuthenticationFileHoldsNow) {
  start_rack(1);
  const std::filesystem::path auth_file = directory_ / "config.json";
  const auto rotate_password = [&](const std::string& password) {
    registry::Keychain keychain = registry_.set_password("production", password);
    std::ofstream(auth_file) << keychain.serialize();
    return keychain;
  };
  ASSERT_THAT(get_store().pull({.tenant = "a",
                                .reference = reference_,
                                .keychain = rotate_password("first"),
                                .auth_file = auth_file}),
              IsOk());
  restart_store(0);
  const Chain chain = get_store().open_chain("a", layer_.diff_id).value();
  std::filesystem::remove(auth_file);
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());

  registry_.set_password("production", "second");
  evict_all_pages();
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_THAT(verify_files(chain, layer_), FailsWith(ErrorCode::access_denied));
  }
  rotate_password("second");
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(RefetcherTest, UsesTheCredentialsOfALaterPullFromAnotherRepository) {
  start_rack(1);
  const Chain chain =
      mount_image(0, reference_, "a", registry_.set_password("production", "old")).value();
  const auto keychain = registry_.set_password("production", "new");
  ASSERT_THAT(get_store().pull({"a", registry_.push_image("unrelated", {}), keychain}), IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(RefetcherTest, LostBlobIsRequestedWithBackoffAndRecovers) {
  start_rack(1);
  const Chain chain = mount_image(0, reference_).value();
  evict_all_pages();
  registry_.delete_repository("production");
  const std::size_t initial_count = registry_.count_requests();
  const auto start_time = Clock::now();
  for (int read = 0; read < 1000; ++read) {
    ASSERT_THAT(verify_files(chain, layer_), FailsWith(ErrorCode::not_found));
  }
  EXPECT_LE(registry_.count_requests() - initial_count, 8 + (Clock::now() - start_time) / 3s);
  registry_.push_image("production", {layer_});
  EXPECT_TRUE(wait_until([&] { return verify_files(chain, layer_).has_value(); }));
}

TEST_F(RefetcherTest, LongWaitForAnotherNodeAfterAnOutageFailsNoRead) {
  const TestLayer layer = mount_slow_layer();
  registry_.set_available(false);
  auto reads = start_reads(layer);
  std::this_thread::sleep_for(500ms);
  registry_.set_available(true);
  for (auto& read : reads) EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetcherTest, LongWaitForAnotherNodesTableRebuildFailsNoRead) {
  const TestLayer layer = mount_slow_layer();
  for (auto& store : stores_) store.reset();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
    if (entry.path().filename().string().starts_with("layer2")) std::filesystem::remove(entry);
  }
  for (const std::size_t index : {0U, 1U}) restart_store(index);
  for (auto& read : start_reads(layer)) EXPECT_THAT(read.get(), IsOk());
}

TEST_F(RefetcherTest, FrameLargerThanThePoolIsFetchedOnceInTheRack) {
  constexpr std::size_t kNodeCount = 3;
  options_.protection_interval = 1s;
  options_.stall_timeout = 60s;
  start_rack(kNodeCount, 32 << 20);
  TestLayer layer = make_layer("large", 48);
  layer.set_blob(compress_zstd(build_tar(layer.entries)));
  const auto reference = registry_.push_image("large", {layer});
  std::deque<Chain> chains;
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    chains.push_back(start_image(index, reference).value());
    ASSERT_TRUE(wait_until([&] { return count_files(index, "tables") == 2; }));
  }
  evict_all_pages();
  registry_.take_layer_bytes();
  // Each node reads other files, from the end of the layer to its start.
  std::vector<std::future<Status>> reads(kNodeCount);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    TestLayer part({});
    for (std::size_t offset = index * 3 + 3; offset <= layer.entries.size(); offset += 18) {
      part.entries.push_back(layer.entries[layer.entries.size() - offset]);
    }
    reads[index] = std::async(std::launch::async, verify_files, chains[index], part);
  }
  for (auto& read : reads) EXPECT_THAT(read.get(), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), layer.blob.size());
}

TEST_F(RefetcherTest, SpansThatTheNodeServesToTheRackDoNotBlockOtherFetches) {
  constexpr std::size_t kFrameBytes = 128 << 10;
  options_.checkpoint_interval_bytes = kFrameBytes / 8;
  options_.retry_timeout = 10s;
  start_rack(1);
  TestLayer layer = layer_;
  const std::string tar = build_tar(layer.entries);
  std::string frames;
  for (std::size_t offset = 0; offset < tar.size(); offset += kFrameBytes) {
    frames += compress_zstd(tar.substr(offset, kFrameBytes));
  }
  layer.set_blob(frames);
  const Chain chain = mount_image(0, registry_.push_image("frames", {layer})).value();
  // The second fetch of a span spills it.
  for (int pass = 0; pass < 2; ++pass) {
    evict_all_pages();
    registry_.take_layer_bytes();
    EXPECT_THAT(verify_refetched_files(chain, layer), IsOk());
    EXPECT_GE(registry_.take_layer_bytes(), frames.size());
  }
}

TEST_F(RefetcherTest, StalledLayerOfManyTenantsGetsBoundedFetchesAndBlocksNoOther) {
  options_.retry_timeout = 3s;
  options_.stall_timeout = 1h;
  start_rack(1);
  std::vector<std::string> tenants(600);
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    tenants[index] = std::to_string(index);
    ASSERT_THAT(get_store().pull({tenants[index], reference_}), IsOk());
  }
  const Chain chain = mount_image(0, reference_).value();
  const TestLayer healthy_layer = make_layer("healthy", 1);
  const Chain healthy_chain =
      mount_image(0, registry_.push_image("healthy", {healthy_layer})).value();
  evict_all_pages();
  stall_repository("production");
  std::vector<std::byte> image(chain.get_tree().layers[0].get_image_bytes());
  EXPECT_THAT(chain.read({.output = image}), FailsWith(ErrorCode::io_error));
  const std::filesystem::directory_iterator threads("/proc/self/task");
  EXPECT_LT(std::distance(begin(threads), end(threads)), tenants.size() / 2);
  EXPECT_THAT(verify_refetched_files(healthy_chain, healthy_layer), IsOk());
}

TEST_F(RefetcherTest, LayerTablesStayWithinTheMemoryBudget) {
  constexpr std::uint64_t kBudgetBytes = 1 << 20;
  options_.limits.max_refetch_memory_bytes = kBudgetBytes;
  start_rack(1);
  // Each table has over 400 KB of names.
  std::vector<std::pair<Chain, TestLayer>> images;
  for (const std::string name : {"a", "b", "c", "d"}) {
    std::vector entries{make_file("data", make_random_bytes(100'000, name[0]))};
    for (int index = 0; index < 2000; ++index)
      entries.push_back(make_file(std::to_string(index) + std::string(200, 'n'), ""));
    const auto reference = registry_.push_image("app-" + name, {TestLayer(entries)});
    images.emplace_back(mount_image(0, reference).value(), TestLayer({entries.front()}));
  }
  for (int round = 0; round < 2; ++round) {
    for (const auto& [chain, layer] : images) {
      evict_all_pages();
      EXPECT_THAT(verify_refetched_files(chain, layer), IsOk());
      EXPECT_GT(get_store().get_counters().refetch_table_bytes, 400'000);
      // The previous fetch may not have ended yet, and then keeps its table.
      EXPECT_LT(get_store().get_counters().refetch_table_bytes, kBudgetBytes + 400'000);
    }
  }
}

TEST_F(RefetcherTest, LayerTableThatTheDiskRefusesFailsNoRead) {
  options_.retry_timeout = 10s;
  start_rack(1);
  ASSERT_THAT(mount_image(0, reference_), IsOk());
  // A restart reopens the tree table whatever the budget.
  stores_[0].reset();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
    if (entry.path().filename().string().starts_with("layer2")) std::filesystem::remove(entry);
  }
  options_.table_budget_bytes = 1;
  restart_store(0);
  const Chain chain = get_store().open_chain("a", layer_.diff_id).value();
  inject_fault(0, LinkFault::cut);
  registry_.take_layer_bytes();
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_LT(registry_.take_layer_bytes(), 4 * layer_.blob.size());
}

}  // namespace
}  // namespace rackpool::image::testing
