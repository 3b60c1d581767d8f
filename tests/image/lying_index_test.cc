// Validly signed start indexes that misstate their images (fill/provisional_layer.h).

#include <future>

#include "image/lazy_start_fixture.h"
#include "rackpool/page_cache.h"
#include "support/manual_clock.h"

namespace rackpool::image::testing {
namespace {

class LyingIndexTest : public LazyStartFixture {
 protected:
  static constexpr const char* kPath = "file1";

  // All such layers have the same metadata, and blobs of about the same size.
  static TestLayer make_files(std::uint64_t seed, std::uint64_t second_file_seed) {
    std::vector<TarEntry> entries;
    entries.reserve(8);
    for (std::uint64_t index = 0; index < 8; ++index) {
      entries.push_back(
          make_file(concatenate("file", index),
                    make_random_bytes(512 << 10, index == 1 ? second_file_seed : seed + index)));
    }
    return TestLayer(entries);
  }

  Chain mount_secret_image() {
    const auto reference = registry_.push_image("secret", {secret_});
    return mount_image(0, reference, "victim", registry_.set_password("secret", "word")).value();
  }

  // Expects that the file is not served, although the pool has its pages.
  void expect_no_read(const Chain& chain) {
    EXPECT_EQ(read_file(chain, kPath, /*is_cached=*/true), "");
    auto read = std::async(std::launch::async, [&] { return read_file(chain, kPath); });
    EXPECT_TRUE(wait_until([&] { return get_store().get_counters().fills.miss_count != 0; }));
    EXPECT_EQ(read_file(chain, kPath, /*is_cached=*/true), "");
    release_blobs();
    EXPECT_THAT(read.get(), FailsWith(ErrorCode::corrupt));
  }

  void expect_no_read_until_rejection(const Chain& chain) {
    expect_no_read(chain);
    EXPECT_THAT(wait_until_verified(0, chain), FailsWith(ErrorCode::corrupt));
  }

  // Returns a layer whose blob matches its digest, but not the diffID or the index of `own_`.
  [[nodiscard]] TestLayer make_invalid_layer(std::string blob) const {
    TestLayer layer = own_;
    layer.set_blob(std::move(blob));
    return layer;
  }

  // With an index that states the files of `own_`.
  void expect_rejection_on_both_nodes(const TestLayer& layer) {
    start_rack(2);
    // With this clock, node 1 never makes the second attempt that a verdict of its own needs.
    static ManualClock clock;
    options_.refetch_clock = &clock;
    restart_store(1);
    const auto reference = push_indexed_image("app", {layer}, {{own_}});
    hold_blob(layer.digest);
    const std::array chains{start_image(0, reference).value(), start_image(1, reference).value()};
    ASSERT_TRUE(chains[0].is_provisional());
    release_blobs();
    ASSERT_THAT(wait_until_verified(0, chains[0]), FailsWith(ErrorCode::corrupt));
    ASSERT_TRUE(
        wait_until([&] { return get_store(1).get_counters().fills.rejected_index_count == 1; }));
    EXPECT_THAT(wait_until_verified(1, chains[1]), FailsWith(ErrorCode::corrupt));
    EXPECT_THAT(read_file(chains[1], kPath), FailsWith(ErrorCode::corrupt));
  }

  const TestLayer own_ = make_files(100, 1);
  // It differs from `own_` only in kPath.
  const TestLayer secret_ = make_files(100, 2);
};

TEST_F(LyingIndexTest, PagesOfAnotherTenantAreNotServed) {
  start_rack(1);
  const Chain victim = mount_secret_image();
  const auto reference = push_indexed_image("app", {own_}, {{secret_}, {"file5"}});
  hold_blob(statement_.pack.digest);
  expect_no_read_until_rejection(start_image(0, reference).value());
  EXPECT_THAT(verify_files(victim, secret_), IsOk());
}

TEST_F(LyingIndexTest, PackThatOnlyListsThePagesOfAnotherTenantProvesNothing) {
  start_rack(1);
  const Chain victim = mount_secret_image();
  const auto reference = push_indexed_image("app", {own_}, {{secret_}, {kPath}});
  registry_.push_blob("app", Digest::parse(statement_.pack.digest.to_string()).value(),
                      std::string(statement_.pack.size, 'x'));
  hold_blob(own_.digest);
  expect_no_read_until_rejection(start_image(0, reference).value());
}

TEST_F(LyingIndexTest, ReceiptsOfAnotherTenantProveNothing) {
  start_rack(1);
  const auto reference = push_indexed_image("app", {secret_}, {.packed_paths = {kPath}});
  hold_blob(secret_.digest);
  const Chain first = start_image(0, reference, "victim").value();
  ASSERT_THAT(read_file(first, kPath), IsOk());
  hold_blob(statement_.pack.digest);
  const Chain second = start_image(0, reference).value();
  EXPECT_NE(second.get_tree().layers[0].get_identity(), first.get_tree().layers[0].get_identity());
  EXPECT_EQ(read_file(second, kPath, /*is_cached=*/true), "");
}

// The repository serves other bytes under the victim's blob digest, which no range request checks.
TEST_F(LyingIndexTest, ClaimOfAnotherTenantsLayerGivesNeitherItsTreeNorARecord) {
  options_.retry_timeout = std::chrono::seconds(3);
  start_rack(1);
  const Chain victim = mount_secret_image();
  const auto reference = push_indexed_image("app", {secret_}, {.packed_paths = {"file5"}});
  std::string blob = own_.blob;
  blob.resize(secret_.blob.size());
  registry_.push_blob("app", secret_.digest, blob);
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  EXPECT_NE(chain.get_tree().layers[0].get_identity(), victim.get_tree().layers[0].get_identity());
  EXPECT_THAT(get_store().open_chain("a", secret_.diff_id), FailsWith(ErrorCode::not_found));
  EXPECT_EQ(get_store().find_leased_images(secret_.diff_id, Owner::tag).size(), 1);
  EXPECT_EQ(get_store().list_images("a").value().at(0).resident_bytes, 0);

  expect_no_read(chain);
  EXPECT_THAT(get_store().open_chain("a", secret_.diff_id), FailsWith(ErrorCode::not_found));
  EXPECT_TRUE(chain.is_filling());
  EXPECT_EQ(get_store().find_leased_images(secret_.diff_id, Owner::tag).size(), 1);
  EXPECT_THAT(mount_image(0, reference), FailsWith(ErrorCode::corrupt));
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(victim, secret_), IsOk());
}

// The index is truthful about the victim's layer, and the tenant has all but one file of it.
TEST_F(LyingIndexTest, RebuildUsesNoPageOfAnotherTenant) {
  start_rack(1);
  const Chain victim = mount_secret_image();
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {own_})), IsOk());
  const auto reference = push_indexed_image("app", {secret_});
  std::string blob = own_.blob;
  blob.resize(secret_.blob.size());
  registry_.push_blob("app", secret_.digest, blob);
  EXPECT_THAT(mount_image(0, reference), FailsWith(ErrorCode::corrupt));
  EXPECT_EQ(get_store().get_counters().fills.rebuilt_layer_count, 0);
  EXPECT_FALSE(get_store().has_chain("a", secret_.diff_id));
}

TEST_F(LyingIndexTest, ForgedFilesReachNoOtherImageAndAreRejectedOnEveryNode) {
  start_rack(3);
  const TestLayer forged = make_files(100, 3);
  TestLayer recompressed = own_;
  recompressed.set_blob(build_tar(own_.entries));
  const auto reference = push_indexed_image("app", {own_}, {{forged}, {kPath}});
  hold_blob(own_.digest);
  const std::array chains{start_image(0, reference).value(), start_image(1, reference).value()};
  for (const Chain& chain : chains) ASSERT_EQ(read_file(chain, kPath), forged.entries[1].contents);

  // These have the same chain id as the forged image claims.
  for (const char* tenant : {"a", "b"}) {
    const Chain honest =
        start_image(0, registry_.push_image(tenant, {recompressed}), tenant).value();
    EXPECT_NE(honest.get_tree().layers[0].get_identity(),
              chains[0].get_tree().layers[0].get_identity());
    EXPECT_THAT(verify_files(honest, own_), IsOk());
  }

  release_blobs();
  for (std::size_t index = 0; index < chains.size(); ++index) {
    EXPECT_THAT(wait_until_verified(index, chains[index]), FailsWith(ErrorCode::corrupt));
    EXPECT_THAT(read_file(chains[index], kPath), FailsWith(ErrorCode::corrupt));
    EXPECT_EQ(read_file(chains[index], kPath, /*is_cached=*/true), "");
    EXPECT_EQ(get_store(index).get_counters().fills.rejected_index_count, 1);
    EXPECT_THAT(verify_files(start_image(index, reference).value(), own_), IsOk());
  }
  EXPECT_THAT(verify_files(start_image(2, reference, "c").value(), own_), IsOk());
}

TEST_F(LyingIndexTest, RejectionForAWrongDiffIdEndsTheFillsOfOtherNodes) {
  expect_rejection_on_both_nodes(make_invalid_layer(secret_.blob));
}

TEST_F(LyingIndexTest, RejectionForAnInvalidArchiveEndsTheFillsOfOtherNodes) {
  expect_rejection_on_both_nodes(make_invalid_layer(std::string(own_.blob.size(), 'x')));
}

TEST_F(LyingIndexTest, NodeThatCannotLoadTheLayerAdoptsTheRejection) {
  start_rack(2);
  // With this clock, node 1 makes no second attempt.
  static ManualClock clock;
  options_.refetch_clock = &clock;
  restart_store(1);
  const auto reference = push_indexed_image("app", {own_}, {{secret_}});
  registry_.push_blob("app", own_.digest, "<html>");
  const Chain chain = start_image(1, reference).value();
  ASSERT_TRUE(clock.wait_for_waiters());
  registry_.push_blob("app", own_.digest, own_.blob);
  ASSERT_THAT(wait_until_verified(0, start_image(0, reference).value()),
              FailsWith(ErrorCode::corrupt));
  EXPECT_TRUE(wait_until([&] { return !chain.check_not_rejected(); }));
}

TEST_F(LyingIndexTest, WrongModeAloneIsRejectedAndTheIndexIsNotUsedAgain) {
  start_rack(1);
  std::vector<TarEntry> entries = own_.entries;
  entries[1].mode = 04755;
  const auto reference = push_indexed_image("app", {own_}, {{TestLayer(entries)}});
  hold_blob(own_.digest);
  std::optional<Chain> chain = start_image(0, reference).value();
  release_blobs();
  EXPECT_THAT(wait_until_verified(0, *chain), FailsWith(ErrorCode::corrupt));

  // Without the layer and the pool's mark, only the node remembers the rejection.
  evict_all_pages();
  chain.reset();
  ASSERT_THAT(get_store().remove_image("a", reference), IsOk());
  ASSERT_TRUE(wait_until([&] { return count_files(0, "tables") == 0; }));
  Session session = nodes_[0].open_session().value();
  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
  EXPECT_FALSE(start_image(0, reference).value().is_provisional());
}

TEST_F(LyingIndexTest, IndexWhoseTreeIsInvalidIsIgnored) {
  start_rack(1);
  std::vector<TarEntry> entries = own_.entries;
  entries.push_back(make_hard_link("link", "absent"));
  const Chain chain =
      start_image(0, push_indexed_image("app", {own_}, {{TestLayer(entries)}})).value();
  EXPECT_FALSE(chain.is_provisional());
  EXPECT_THAT(verify_files(chain, own_), IsOk());
  EXPECT_GE(get_store().get_counters().fills.ignored_index_count, 1);
}

// Only its own repository is asked for an unverified layer, and it is nobody else's source.
TEST_F(LyingIndexTest, UnverifiedLayerIsHeldByNobody) {
  start_rack(1);
  const Chain victim = mount_secret_image();
  const auto reference = push_indexed_image("app", {secret_}, {.packed_paths = {"file5"}});
  hold_blob(statement_.pack.digest);
  const Chain chain = start_image(0, reference).value();
  registry_.delete_repository("secret");
  evict_all_pages();
  EXPECT_THAT(read_file(victim, kPath), FailsWith(ErrorCode::not_found));

  registry_.push_image("secret", {secret_});
  ASSERT_THAT(verify_files(victim, secret_), IsOk());
  registry_.delete_repository("app");
  release_blobs();
  EXPECT_THAT(read_file(chain, kPath), FailsWith(ErrorCode::access_denied));
}

}  // namespace
}  // namespace rackpool::image::testing
