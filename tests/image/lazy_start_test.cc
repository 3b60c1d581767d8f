// Starts from truthful start indexes. lying_index_test.cc has the others.

#include <future>

#include "image/lazy_start_fixture.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class LazyStartTest : public LazyStartFixture {
 protected:
  static constexpr const char* kPackedPath = "app/1-1048576";

  registry::Reference push_app() {
    return push_indexed_image("app", {layer_}, {.packed_paths = {kPackedPath}, .trace = "trace"});
  }

  const TestLayer layer_ = make_layer("app", 6);
  const std::string& packed_contents_ = layer_.entries[3].contents;
};

TEST_F(LazyStartTest, StartsFromThePackBeforeAnyByteOfTheLayer) {
  start_rack(2);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  const Chain chain = start_image(0, reference).value();
  EXPECT_TRUE(chain.is_provisional());
  EXPECT_EQ(chain.get_claimed_chain_id(), layer_.diff_id);
  EXPECT_EQ(read_file(chain, kPackedPath), packed_contents_);
  EXPECT_EQ(chain.load_trace().bytes, "trace");
  EXPECT_TRUE(chain.is_filling());
  EXPECT_EQ(get_store().get_counters().fills.running_count, 1);
  EXPECT_GT(get_store().get_counters().fills.missing_bytes, 4 << 20);
  const ImageUsage filling = get_store().list_images("a").value().at(0);
  EXPECT_EQ(filling.unverified_bytes, filling.size_bytes);

  release_blobs();
  ASSERT_THAT(wait_until_verified(0, chain), IsOk());
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  const ImageUsage verified = get_store().list_images("a").value().at(0);
  EXPECT_EQ(verified.unverified_bytes, 0);
  EXPECT_EQ(verified.resident_bytes, verified.size_bytes);
  EXPECT_TRUE(verified.is_mounted);

  // The fill's load is an ordinary one, so its proof serves another tenant.
  std::ignore = registry_.take_layer_bytes();
  const Chain other = start_image(1, reference, "b").value();
  EXPECT_FALSE(other.is_provisional());
  EXPECT_THAT(verify_files(other, layer_), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), 0);
}

TEST_F(LazyStartTest, ReadsFetchTheirSpansWhileThePackIsStalled) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  EXPECT_EQ(read_file(chain, "app/4-100"), layer_.entries[14].contents);
  EXPECT_LT(count_blob_bytes(layer_.digest), layer_.blob.size() / 2);
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_TRUE(chain.is_filling());
}

TEST_F(LazyStartTest, MissesOfDifferentSpansAreFetchedConcurrently) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.pack.digest);
  hold_blob(layer_.digest);
  const Chain chain = start_image(0, reference).value();
  std::vector<std::future<Result<std::string>>> reads;
  for (const char* path : {"app/0-1048576", "app/3-1048576", "app/5-1048576"})
    reads.push_back(std::async(std::launch::async, [&, path] { return read_file(chain, path); }));
  EXPECT_TRUE(wait_until([&] { return get_store().get_counters().fills.miss_count >= 3; }));
  release_blobs();
  for (auto& read : reads) EXPECT_THAT(read.get(), IsOk());
}

TEST_F(LazyStartTest, NodesThatStartTogetherDownloadEachBlobOnce) {
  constexpr std::size_t kNodeCount = 4;
  start_rack(kNodeCount);
  const auto reference = push_app();
  std::vector<std::future<Status>> starts;
  starts.reserve(kNodeCount);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    starts.push_back(std::async(std::launch::async, [&, index]() -> Status {
      RACKPOOL_ASSIGN(chain, start_image(index, reference));
      RACKPOOL_TRY(wait_until_verified(index, chain));
      return verify_files(chain, layer_);
    }));
  }
  for (auto& start : starts) EXPECT_THAT(start.get(), IsOk());
  EXPECT_EQ(count_blob_bytes(statement_.tables.digest), statement_.tables.size);
  EXPECT_LE(count_blob_bytes(statement_.pack.digest), statement_.pack.size);
  // Consecutive requests overlap by the page that crosses their boundary.
  EXPECT_LT(count_blob_bytes(layer_.digest), layer_.blob.size() * 3 / 2);
}

TEST_F(LazyStartTest, AnotherNodeReadsThePackThroughItsReceipts) {
  start_rack(2);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  const Chain first = start_image(0, reference).value();
  wait_for_held_request();
  const Chain second = start_image(1, reference).value();
  EXPECT_EQ(read_file(second, kPackedPath, /*is_cached=*/true), packed_contents_);
  EXPECT_LE(count_blob_bytes(statement_.pack.digest), statement_.pack.size);
}

TEST_F(LazyStartTest, AnotherNodeFinishesTheFillOfANodeThatStops) {
  start_rack(2);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  ASSERT_THAT(start_image(0, reference), IsOk());
  wait_for_held_request();
  const Chain chain = start_image(1, reference).value();
  stores_[0].reset();
  release_blobs();
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_THAT(wait_until_verified(1, chain), IsOk());
}

TEST_F(LazyStartTest, RestartedNodeReopensItsChainAndResumesTheFill) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  std::optional<Chain> chain = start_image(0, reference).value();
  const Digest chain_id = chain->get_chain_id();
  const Digest identity = chain->get_tree().layers[0].get_identity();
  chain.reset();
  restart_store(0);
  chain = get_store().open_chain("a", chain_id).value();
  EXPECT_EQ(read_file(*chain, kPackedPath), packed_contents_);
  release_blobs();
  ASSERT_THAT(wait_until_verified(0, *chain), IsOk());

  // A mounted tree keeps its record, and so its identity, after the verification too.
  ASSERT_THAT(get_store().get_leases().write_lease({{"a", chain_id, "", {}, Owner::tree}}), IsOk());
  chain.reset();
  restart_store(0);
  evict_all_pages();
  chain = start_image(0, reference).value();
  EXPECT_EQ(chain->get_tree().layers[0].get_identity(), identity);
  EXPECT_THAT(verify_refetched_files(*chain, layer_), IsOk());
}

TEST_F(LazyStartTest, StartAfterAKeyChangeIgnoresThePendingTreeOfTheOldSigner) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  const Digest provisional_id = start_image(0, reference).value().get_chain_id();
  options_.signer_keys = {};
  ASSERT_THAT(
      options_.signer_keys.add_keys(registry_.get_host(),
                                    "-----BEGIN PUBLIC KEY-----\n"
                                    "MCowBQYDK2VwAyEAhDuEqrpaEzEf+4QdmSOoWie8IwyEUSrRp3pPBFlOmnA=\n"
                                    "-----END PUBLIC KEY-----\n"),
      IsOk());
  restart_store(0);
  ASSERT_THAT(get_store().open_chain("a", provisional_id), IsOk());
  auto start = std::async(std::launch::async, [&] { return start_image(0, reference); });
  EXPECT_EQ(start.wait_for(1s), std::future_status::timeout);
  release_blobs();
  EXPECT_EQ(start.get().value().get_chain_id(), layer_.diff_id);
}

TEST_F(LazyStartTest, RestartedNodeFillsAnImageThatNobodyOpens) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  ASSERT_THAT(start_image(0, reference), IsOk());
  stores_[0].reset();
  release_blobs();
  restart_store(0);
  EXPECT_TRUE(wait_until([&] { return get_store().has_chain("a", layer_.diff_id); }));
  // Nothing keeps the provisional record or its tables.
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 1 && count_files(0, "tables") == 2; }));
}

TEST_F(LazyStartTest, NodeWithoutThePoolServesAndVerifiesTheImage) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  const Chain chain = start_image(0, reference).value();
  wait_for_held_request();
  inject_fault(0, LinkFault::cut);
  release_blobs();
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_THAT(wait_until_verified(0, chain), IsOk());
}

TEST_F(LazyStartTest, FillCountsThePagesThatThePoolRefuses) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  wait_for_held_request();
  inject_fault(0, LinkFault::cut);
  // The pack is held, so the fill has not reached the load of the whole layer, which counts too.
  ASSERT_THAT(verify_files(chain, layer_), IsOk());
  EXPECT_GT(get_store().get_counters().uncached_page_count, 0);
  release_blobs();
}

TEST_F(LazyStartTest, EvictedPagesAreFetchedAgainBeforeAndAfterTheVerification) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  ASSERT_THAT(verify_files(chain, layer_), IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
  release_blobs();
  ASSERT_THAT(wait_until_verified(0, chain), IsOk());

  // The refetch needs neither the index nor the image's own record any more.
  ASSERT_THAT(get_store().remove_image("a", reference), IsOk());
  hold_blob(statement_.windows.digest);
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(LazyStartTest, ImageLargerThanThePoolIsReadAndVerified) {
  start_rack(1, 32 << 20);
  const TestLayer layer = make_layer("large", 40);
  const Chain chain = start_image(0, push_indexed_image("large", {layer})).value();
  EXPECT_TRUE(chain.is_provisional());
  EXPECT_THAT(verify_files(chain, layer), IsOk());
  EXPECT_THAT(wait_until_verified(0, chain), IsOk());
}

TEST_F(LazyStartTest, ServesHolesAndLayersOfEveryCompression) {
  start_rack(1);
  TestLayer plain = make_layer("plain", 2);
  plain.set_blob(build_tar(plain.entries));
  TestLayer frames = make_layer("frames", 3);
  std::string blob;
  const std::string stream = build_tar(frames.entries);
  for (std::size_t offset = 0; offset < stream.size(); offset += 400'000)
    blob += compress_zstd(std::string_view(stream).substr(offset, 400'000));
  frames.set_blob(blob);
  const TestLayer sparse({make_sparse_file("sparse", 300'000, {{200'000, "data"}})});
  const auto reference =
      push_indexed_image("app", {plain, frames, sparse}, {.packed_paths = {"plain/0-100"}});
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  EXPECT_THAT(verify_files(chain, plain), IsOk());
  EXPECT_THAT(verify_files(chain, frames), IsOk());
  EXPECT_EQ(read_file(chain, "sparse"), std::string(300'000, '\0').replace(200'000, 4, "data"));
  EXPECT_TRUE(chain.is_filling());
  release_blobs();
  EXPECT_THAT(wait_until_verified(0, chain), IsOk());
}

TEST_F(LazyStartTest, LayerOfOneZstdFrameIsLoadedOnceAsWithoutAnIndex) {
  start_rack(1);
  TestLayer layer = layer_;
  layer.set_blob(compress_zstd(build_tar(layer.entries)));
  const auto reference = push_indexed_image("app", {layer}, {.packed_paths = {kPackedPath}});
  const Chain chain = start_image(0, reference).value();
  EXPECT_FALSE(chain.is_provisional());
  EXPECT_THAT(verify_files(chain, layer), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), layer.blob.size() + statement_.tables.size);
}

TEST_F(LazyStartTest, PooledLayersAreNeitherProvisionalNorDownloaded) {
  start_rack(2);
  const TestLayer base = make_layer("base", 2);
  const Chain base_chain = mount_image(0, registry_.push_image("base", {base}), "b").value();
  const auto reference = push_indexed_image("app", {base, layer_});
  const Chain chain = start_image(1, reference).value();
  EXPECT_TRUE(chain.is_provisional());
  EXPECT_EQ(chain.get_tree().layers[0].get_identity(),
            base_chain.get_tree().layers[0].get_identity());
  EXPECT_THAT(verify_files(chain, base), IsOk());
  ASSERT_THAT(wait_until_verified(1, chain), IsOk());
  // One byte from each repository proves the access.
  EXPECT_EQ(count_blob_bytes(base.digest), base.blob.size() + 2);

  // A start of a pooled image asks only for its manifest.
  const std::size_t request_count = registry_.count_requests();
  EXPECT_FALSE(start_image(0, reference).value().is_provisional());
  EXPECT_EQ(registry_.count_requests(), request_count + 1);
}

TEST_F(LazyStartTest, PullsAndMountPathsWaitForVerifiedLayers) {
  start_rack(1);
  const Image image = get_store()
                          .pull({.tenant = "a",
                                 .reference = push_app(),
                                 .owner = Owner::mount_command,
                                 .is_for_start = true})
                          .value();
  EXPECT_EQ(image.tree_chain_id, layer_.diff_id);
  EXPECT_EQ(registry_.take_layer_bytes(), layer_.blob.size());
}

TEST_F(LazyStartTest, RemovalOfTheImageEndsItsFill) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  ASSERT_THAT(start_image(0, reference), IsOk());
  ASSERT_THAT(get_store().remove_image("a", reference), IsOk());
  EXPECT_TRUE(wait_until([&] {
    return get_store().get_counters().fills.running_count == 0 && count_records(0) == 0 &&
           count_files(0, "tables") == 0;
  }));
}

TEST_F(LazyStartTest, DamagedBlobsOfTheIndexCostOnlyTime) {
  start_rack(1);
  for (const auto blob :
       {&StartIndexStatement::tables, &StartIndexStatement::windows, &StartIndexStatement::pack}) {
    const std::string repository = concatenate("app", registry_.count_requests());
    const TestLayer layer = make_layer(repository, 3);
    const auto reference =
        push_indexed_image(repository, {layer}, {.packed_paths = {repository + "/1-1048576"}});
    registry_.push_blob(repository, Digest::parse((statement_.*blob).digest.to_string()).value(),
                        make_random_bytes((statement_.*blob).size, 1));
    const Chain chain = start_image(0, reference).value();
    EXPECT_EQ(chain.is_provisional(), blob != &StartIndexStatement::tables);
    EXPECT_THAT(verify_files(chain, layer), IsOk());
    EXPECT_THAT(wait_until_verified(0, chain), IsOk());
  }
}

TEST_F(LazyStartTest, StalledTablesOfTheIndexAreAbandoned) {
  options_.stall_timeout = 100ms;
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.tables.digest);
  EXPECT_THAT(verify_files(start_image(0, reference).value(), layer_), IsOk());
  EXPECT_GE(get_store().get_counters().fills.ignored_index_count, 1);
}

TEST_F(LazyStartTest, RegistryThatIgnoresRangesIsNotAskedForEachSpan) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  wait_for_held_request();
  registry_.set_layer_hook([layer = layer_](const MockRequest& request, MockResponse& response) {
    if (request.target.ends_with(layer.digest.to_string())) response = {.body = layer.blob};
  });
  std::ignore = registry_.take_layer_bytes();
  auto read = std::async(std::launch::async, [&] { return read_file(chain, "app/5-1048576"); });
  // The second fetch begins after the first has failed, and sends no request.
  EXPECT_TRUE(wait_until([&] { return get_store().get_counters().fills.miss_count >= 2; }));
  release_blobs();
  EXPECT_EQ(read.get(), layer_.entries[15].contents);
  ASSERT_THAT(wait_until_verified(0, chain), IsOk());
  EXPECT_LT(registry_.take_layer_bytes(), 3 * layer_.blob.size());
}

TEST_F(LazyStartTest, DenialOfTheFillEndsTheGraceForAnOutage) {
  start_rack(2);
  const auto tag = push_app();
  const registry::Reference reference{tag.repository, "", statement_.manifest_digest};
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, tag).value();
  wait_for_held_request();
  registry_.set_available(false);
  ASSERT_THAT(start_image(0, reference), IsOk());

  const registry::Keychain keychain = registry_.set_password("app", "word");
  registry_.set_available(true);
  release_blobs();
  ASSERT_THAT(read_file(chain, "app/5-1048576"), FailsWith(ErrorCode::access_denied));
  ASSERT_THAT(mount_image(1, tag, "b", keychain), IsOk());
  registry_.set_available(false);
  EXPECT_THAT(start_image(1, reference), FailsWith(ErrorCode::io_error));
}

TEST_F(LazyStartTest, FillResumesAfterAnOutageOfTheRegistry) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  wait_for_held_request();
  registry_.set_available(false);
  const std::size_t request_count = registry_.count_requests();
  auto read = std::async(std::launch::async, [&] { return verify_files(chain, layer_); });
  release_blobs();
  EXPECT_TRUE(wait_until([&] { return registry_.count_requests() > request_count + 40; }));
  registry_.set_available(true);
  EXPECT_THAT(read.get(), IsOk());
  EXPECT_THAT(wait_until_verified(0, chain), IsOk());
}

class RebuiltLayerTest : public LazyStartFixture {
 protected:
  // Returns 200 compressible files, of which every 50th has a `version`.
  static TestLayer make_version(std::uint64_t version) {
    std::vector<TarEntry> entries;
    for (std::uint64_t index = 0; index < 200; ++index) {
      const std::uint64_t seed = index + (index % 50 == 25 ? 1000 * version : 0);
      entries.push_back(
          make_file(concatenate("file", index), make_text(60'000 + index * 997, seed)));
      entries.back().time = version;
    }
    return TestLayer(entries);
  }

  const TestLayer first_ = make_version(1);
  const TestLayer second_ = make_version(2);
};

TEST_F(RebuiltLayerTest, StartDownloadsAFifthAndVerifiesTheDiffId) {
  start_rack(3);
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {first_})), IsOk());
  const auto reference =
      push_indexed_image("app", {second_}, {.packed_paths = {"file3", "file25", "file90"}});
  std::ignore = registry_.take_layer_bytes();
  const Chain chain = start_image(1, reference).value();
  ASSERT_THAT(wait_until_verified(1, chain), IsOk());
  EXPECT_THAT(verify_files(chain, second_), IsOk());
  EXPECT_LT(registry_.take_layer_bytes(), second_.blob.size() / 5);
  EXPECT_EQ(get_store(1).get_counters().fills.rebuilt_layer_count, 1);

  const Chain later = start_image(2, reference).value();
  EXPECT_FALSE(later.is_provisional());
  EXPECT_THAT(verify_files(later, second_), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), 0);

  // The rebuilt table has its own windows.
  hold_blob(statement_.windows.digest);
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(later, second_), IsOk());
}

TEST_F(RebuiltLayerTest, PullDownloadsAFifthAndProvesNothingForAnotherTenant) {
  start_rack(1);
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {first_})), IsOk());
  const auto reference = push_indexed_image("app", {second_});
  std::ignore = registry_.take_layer_bytes();
  const Chain chain = mount_image(0, reference).value();
  EXPECT_THAT(verify_files(chain, second_), IsOk());
  EXPECT_LT(registry_.take_layer_bytes(), second_.blob.size() / 5);

  ASSERT_THAT(mount_image(0, reference, "b"), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), second_.blob.size());
}

TEST_F(RebuiltLayerTest, OutagePullChecksNoAccessToAnotherSourceOfTheLayer) {
  start_rack(2);
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {first_})), IsOk());
  const auto tag = push_indexed_image("app", {second_});
  ASSERT_THAT(mount_image(0, tag), IsOk());
  ASSERT_EQ(get_store().get_counters().fills.rebuilt_layer_count, 1);
  ASSERT_THAT(mount_image(0, registry_.push_image("release", {second_})), IsOk());
  registry_.set_available(false);
  const std::size_t request_count = registry_.count_requests();
  const Chain chain = start_image(1, {tag.repository, "", statement_.manifest_digest}).value();
  EXPECT_THAT(verify_files(chain, second_), IsOk());
  EXPECT_EQ(registry_.count_requests() - request_count, 1);
}

TEST_F(RebuiltLayerTest, ProgressCountsTheIndexAndTheChangedPages) {
  start_rack(1);
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {first_})), IsOk());
  PullRequest request{"a", push_indexed_image("app", {second_})};
  std::vector<LayerProgress> progress;
  request.on_progress = [&](auto layers) { progress.assign(layers.begin(), layers.end()); };
  const std::uint64_t earlier_bytes = client_.get_counters().blob_bytes;
  ASSERT_THAT(get_store().pull(request), IsOk());
  ASSERT_EQ(get_store().get_counters().fills.rebuilt_layer_count, 1);
  EXPECT_EQ(progress.at(0).fetched_bytes, client_.get_counters().blob_bytes - earlier_bytes);
  EXPECT_EQ(progress.at(0).state, LayerState::loaded);
}

// No page is missing, so the rebuild reads nothing of the blob that would reveal them.
TEST_F(RebuiltLayerTest, WrongCheckpointsAreReplacedAtTheFirstRefetch) {
  start_rack(1);
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {first_})), IsOk());
  std::vector<TarEntry> entries = first_.entries;
  entries[0].mode = 0600;
  const TestLayer layer(entries);
  TestLayer described = layer;
  described.set_blob(compress_gzip(build_tar(entries), /*level=*/2));
  const Chain chain = mount_image(0, push_indexed_image("app", {layer}, {{described}})).value();
  ASSERT_EQ(get_store().get_counters().fills.rebuilt_layer_count, 1);
  for (int count = 0; count < 2; ++count) {
    evict_all_pages();
    EXPECT_THAT(verify_refetched_files(chain, layer), IsOk());
  }
  EXPECT_EQ(get_store().get_counters().layer_load_count, 2);
}

TEST_F(RebuiltLayerTest, WrongTarHeadersCostAWholeDownload) {
  start_rack(1);
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {first_})), IsOk());
  std::vector<TarEntry> entries = second_.entries;
  entries[7].mode = 04755;
  const auto reference = push_indexed_image("app", {second_}, {{TestLayer(entries)}});
  const Chain chain = mount_image(0, reference).value();
  EXPECT_THAT(verify_files(chain, second_), IsOk());
  EXPECT_EQ(get_store().get_counters().fills.rebuilt_layer_count, 0);
  EXPECT_GE(count_blob_bytes(second_.digest), second_.blob.size());
}

}  // namespace
}  // namespace rackpool::image::testing
