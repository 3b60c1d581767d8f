// What a node keeps on its disk, and the lists of images.
#include <fstream>

#include "core/base/errors.h"
#include "image/store_fixture.h"
#include "services/image/pull/layer_provider.h"
#include "services/registry/base64.h"
#include "support/manual_clock.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class CatalogTest : public StoreFixture {
 protected:
  CatalogTest() { options_.protection_interval = 200ms; }

  // Starts a pull that stays in progress until the result is destroyed.
  std::jthread start_stalled_pull() {
    stalled_registry_.set_layer_hook([](const MockRequest&, MockResponse& response) {
      response.sent_byte_count = 1;
      response.stalls = true;
    });
    std::jthread pull([this](std::stop_token stop_token) {
      EXPECT_FALSE(get_store().pull(
          {.tenant = "other",
           .reference = stalled_registry_.push_image("slow", {make_layer("slow", 1)}),
           .stop_token = std::move(stop_token)}));
    });
    EXPECT_TRUE(wait_until([&] { return stalled_registry_.take_layer_bytes() > 0; }));
    return pull;
  }

  [[nodiscard]] bool is_password_on_disk(const std::string& password) const {
    const std::filesystem::directory_iterator files(directory_ / "0");
    return std::any_of(begin(files), end(files), [&](const auto& file) {
      return file.is_regular_file() &&
             concatenate(std::ifstream(file.path()).rdbuf())
                     .find(registry::encode_base64("user:" + password)) != std::string::npos;
    });
  }

  // Runs `sql` on the database of store 0 while that is closed.
  void edit_database(const char* sql) {
    stores_[0].reset();
    ASSERT_THAT(Database::open(directory_ / "0/records.db", std::array{""}).value()->execute(sql),
                IsOk());
    restart_store(0);
  }

  registry::Reference push_version(const std::string& repository, int version) {
    return registry_.push_image(
        repository, {base_, TestLayer({make_file("version", std::to_string(version))})});
  }

  static constexpr std::uint64_t kUnitBytes = (1 << 20) + 5100;
  const TestLayer base_ = make_layer("base", 2);
  TestRegistry stalled_registry_;
};

TEST_F(CatalogTest, LastUseFollowsPullsAndStartsOfAnyNodeAndSurvivesARestart) {
  // The stores outlive this function.
  static ManualClock clock;
  options_.clock = &clock;
  start_rack(2);
  const auto reference = registry_.push_image("app", {base_});
  const auto is_used_now = [&](ListScope scope, std::size_t node_index) {
    const auto images = get_store(node_index).list_images("a", scope).value();
    return !images.empty() && images[0].last_use_time ==
                                  std::chrono::floor<std::chrono::seconds>(clock.get_wall_time());
  };
  const Digest chain_id = get_store().pull({"a", reference}).value().chain_id;
  EXPECT_TRUE(is_used_now(ListScope::node, 0));
  clock.advance_time(std::chrono::minutes(1));
  EXPECT_FALSE(is_used_now(ListScope::node, 0));
  get_store().record_start("a", chain_id);
  EXPECT_TRUE(wait_until([&] { return is_used_now(ListScope::rack, 1); }));
  clock.advance_time(std::chrono::minutes(1));
  ASSERT_THAT(get_store().pull({"a", reference}), IsOk());
  EXPECT_TRUE(wait_until([&] { return is_used_now(ListScope::rack, 1); }));
  restart_store(0);
  EXPECT_TRUE(is_used_now(ListScope::node, 0));
}

TEST_F(CatalogTest, KeepsOnlyTheCredentialsInUseAndOnlyWhileTheyAreNeeded) {
  start_rack(1);
  const std::jthread stalled_pull = start_stalled_pull();
  const Chain base_chain = mount_image(0, registry_.push_image("base", {base_})).value();
  registry::Keychain keychain = registry_.set_password("app", "used");
  keychain.set_credentials("other.invalid", {"user", "unused"});
  const auto reference = push_version("app", 0);
  ASSERT_THAT(get_store().pull({"a", reference, keychain}), IsOk());
  EXPECT_TRUE(is_password_on_disk("used"));
  EXPECT_FALSE(is_password_on_disk("unused"));
  ASSERT_THAT(get_store().remove_image("a", reference), IsOk());
  EXPECT_FALSE(is_password_on_disk("used"));
}

TEST_F(CatalogTest, PullThatEndsLateReplacesNeitherNewerCredentialsNorANewerVersion) {
  start_rack(1);
  PullRequest late_request{"a", registry_.push_image("app", {make_layer("old", 1)}),
                           registry_.set_password("app", "revoked")};
  std::optional<Digest> new_chain_id;
  late_request.on_progress = [&](std::span<const LayerProgress> layers) {
    if (new_chain_id || layers.empty() || layers[0].state != LayerState::loaded) return;
    const auto reference = registry_.push_image("app", {base_});
    new_chain_id =
        get_store().pull({"a", reference, registry_.set_password("app", "current")})->chain_id;
  };
  ASSERT_THAT(get_store().pull(late_request), IsOk());
  ASSERT_EQ(new_chain_id, base_.diff_id);
  EXPECT_FALSE(is_password_on_disk("revoked"));
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 1; }));
  const Result<Chain> chain = get_store().open_chain("a", base_.diff_id);
  ASSERT_THAT(chain, IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(*chain, base_), IsOk());
}

TEST_F(CatalogTest, UnusedVersionsOfAMovingTagAreDeleted) {
  start_rack(1);
  const std::jthread stalled_pull = start_stalled_pull();
  std::optional first_chain = mount_image(0, push_version("app", 0)).value();
  const std::size_t table_count = count_files(0, "tables");
  std::optional unopened_image = get_store().pull({"a", push_version("app", 1)}).value();
  for (int version = 2; version < 20; ++version) {
    ASSERT_THAT(get_store().pull({"a", push_version("app", version)}), IsOk());
  }
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 3; }));
  EXPECT_THAT(get_store().open_chain("a", unopened_image->chain_id), IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(*first_chain, TestLayer({make_file("version", "0")})), IsOk());
  first_chain.reset();
  unopened_image.reset();
  EXPECT_TRUE(
      wait_until([&] { return count_records(0) == 1 && count_files(0, "tables") == table_count; }));
}

TEST_F(CatalogTest, TagThatMovesBackKeepsItsCurrentVersionAfterARestart) {
  options_.retry_timeout = 100ms;
  start_rack(1);
  std::deque<Image> images;
  for (const int version : {0, 1, 0}) {
    images.push_back(get_store().pull({"a", push_version("app", version)}).value());
  }
  restart_store(0);
  ASSERT_TRUE(wait_until([&] { return count_records(0) == 1; }));
  EXPECT_EQ(get_store().list_images("a").value().at(0).manifest_digest, images[0].manifest_digest);
}

TEST_F(CatalogTest, TornOrTruncatedRecordIsNotDecoded) {
  constexpr std::size_t kPageBytes = 4096;
  ImageRecord record;
  record.reference = registry::Reference::parse("registry.invalid/app:1").value();
  record.auth_file = std::string(3 * kPageBytes, 'a');
  const std::string older = encode_record(record);
  record.auth_file = std::string(3 * kPageBytes, 'b');
  const std::string bytes = encode_record(record);
  ASSERT_TRUE(decode_record(bytes));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
    const std::string older_page = older.substr(offset, kPageBytes);
    for (const std::string& page : {older_page, std::string(older_page.size(), '\0')})
      EXPECT_FALSE(decode_record(std::string(bytes).replace(offset, kPageBytes, page))) << offset;
    EXPECT_FALSE(decode_record(bytes.substr(0, offset))) << offset;
  }
}

TEST_F(CatalogTest, ReplacedCredentialsAreErasedFromTheDisk) {
  start_rack(1);
  const auto reference = push_version("app", 0);
  ASSERT_THAT(get_store().pull({"a", reference, registry_.set_password("app", "first")}), IsOk());
  ASSERT_TRUE(is_password_on_disk("first"));
  ASSERT_THAT(get_store().pull({"a", reference, registry_.set_password("app", "second")}), IsOk());
  EXPECT_TRUE(wait_until([&] { return !is_password_on_disk("first"); }));
  EXPECT_TRUE(is_password_on_disk("second"));
}

TEST_F(CatalogTest, LeaseOnAChainKeepsARemovedImageAcrossARestart) {
  start_rack(1);
  const auto reference = registry_.push_image("app", {base_});
  ASSERT_THAT(get_store().pull({"a", reference}), IsOk());
  const LeaseKey key{.tenant = "a", .chain_id = base_.diff_id, .holder = Owner::tree};
  ASSERT_THAT(get_store().get_leases().write_lease({key}), IsOk());
  restart_store(0);
  ASSERT_THAT(get_store().remove_image("a", reference), IsOk());
  EXPECT_TRUE(get_store().list_images("a").value().empty());
  EXPECT_TRUE(get_store().has_chain("a", base_.diff_id));
  ASSERT_THAT(get_store().get_leases().remove_lease(key), IsOk());
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 0; }));
}

TEST_F(CatalogTest, LeaseOfAContainerEndsAtItsExpiryTime) {
  ManualClock clock;
  Catalog catalog(directory_, client_, clock);
  ASSERT_THAT(catalog.load_records(), IsOk());
  const ImageRecord record{.tenant = "a",
                           .reference = registry::Reference::parse("a.invalid/app").value()};
  ASSERT_THAT(catalog.add_record(record), IsOk());
  ASSERT_THAT(catalog.release_images({{record.make_lease_key()}}), IsOk());
  const LeaseKey key{.tenant = "a", .chain_id = get_chain_id({}), .holder = Owner::container};
  ASSERT_THAT(catalog.get_leases().write_lease({key, clock.get_time() + 5min}), IsOk());
  clock.advance_time(5min - 1ns);
  EXPECT_FALSE(catalog.delete_unleased_records());
  clock.advance_time(1ns);
  EXPECT_TRUE(catalog.delete_unleased_records());
}

TEST_F(CatalogTest, DamagedRecordFailsOnlyItsImageAndDeletesNothing) {
  start_rack(1);
  const auto damaged = push_version("damaged", 0);
  const Digest damaged_chain_id = get_store().pull({"a", damaged})->chain_id;
  const Digest other_chain_id = get_store().pull({"a", push_version("other", 1)})->chain_id;
  const std::size_t table_count = count_files(0, "tables");
  edit_database("UPDATE images SET record = zeroblob(length(record)) WHERE rowid = 1");
  EXPECT_THAT(get_store().open_chain("a", damaged_chain_id), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(get_store().open_chain("a", other_chain_id), IsOk());
  // A removal runs the garbage collector.
  const auto removed = push_version("removed", 1);
  ASSERT_THAT(get_store().pull({"a", removed}), IsOk());
  ASSERT_THAT(get_store().remove_image("a", removed), IsOk());
  EXPECT_EQ(count_files(0, "tables"), table_count);
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 2; }));

  ASSERT_THAT(get_store().pull({"a", damaged}), IsOk());
  EXPECT_THAT(get_store().open_chain("a", damaged_chain_id), IsOk());
  edit_database("UPDATE images SET record = x''");
  ASSERT_THAT(get_store().remove_image("a", damaged), IsOk());
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 1; }));
}

TEST_F(CatalogTest, DamagedLeaseDeletesNoRecord) {
  start_rack(1);
  const Digest chain_id = get_store().pull({"a", push_version("app", 0)})->chain_id;
  edit_database("UPDATE leases SET is_expired = 1");
  const auto removed = push_version("removed", 1);
  ASSERT_THAT(get_store().pull({"a", removed}), IsOk());
  ASSERT_THAT(get_store().remove_image("a", removed), IsOk());
  EXPECT_TRUE(get_store().has_damaged_leases());
  EXPECT_THAT(get_store().open_chain("a", chain_id), IsOk());
}

TEST_F(CatalogTest, TablesOfClosedImagesGiveWayWithinTheDiskBudget) {
  options_.table_budget_bytes = 1 << 20;
  start_rack(1);
  const auto push_image = [&](int index) {
    std::vector<TarEntry> entries(500);
    for (std::size_t entry = 0; entry < entries.size(); ++entry) {
      entries[entry] = make_file(concatenate(std::string(100, 'n'), index, "-", entry), "text");
    }
    return registry_.push_image(concatenate("app", index), {TestLayer(entries)});
  };
  for (int index = 0; index < 20; ++index) ASSERT_THAT(start_image(0, push_image(index)), IsOk());
  std::uint64_t table_bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(directory_ / "0/tables")) {
    table_bytes += file.file_size();
  }
  EXPECT_LE(table_bytes, options_.table_budget_bytes);
  std::deque<Result<Chain>> chains;
  for (int index = 0; index < 20; ++index) chains.push_back(start_image(0, push_image(index)));
  EXPECT_THAT(chains.front(), IsOk());
  EXPECT_THAT(chains.back(), FailsWith(ErrorCode::full, "budget"));
}

TEST_F(CatalogTest, AnyNodeListsTheImagesAndTenantsOfTheWholeRack) {
  start_rack(4);
  const auto first = registry_.push_image("first", {base_, make_layer("first", 1)});
  const auto second = registry_.push_image("second", {base_, make_layer("second", 1)});
  // The two nodes pull in opposite orders.
  for (const auto& [index, reference] :
       {std::pair(0, first), {0, second}, {1, second}, {1, first}}) {
    ASSERT_THAT(get_store(index).pull({"a", reference}), IsOk());
  }
  const Chain chain = mount_image(2, first, "b").value();
  for (const auto& store : stores_) ASSERT_THAT(store->publish_images(), IsOk());

  const auto images = get_store(3).list_images("a", ListScope::rack).value();
  ASSERT_EQ(images.size(), 2);
  EXPECT_THAT(images[1].node_ids, ElementsAre(NodeId{0}, NodeId{1}));
  EXPECT_EQ(images[1].resident_bytes, 3 * kUnitBytes);
  EXPECT_EQ(images[0].shared_bytes + images[1].shared_bytes, 2 * kUnitBytes);
  EXPECT_EQ(images[0].copy_bytes + images[1].copy_bytes, 4 * kUnitBytes);
  EXPECT_FALSE(images[0].is_mounted);
  EXPECT_TRUE(get_store(3).list_images("b", ListScope::rack).value().at(0).is_mounted);
  auto tenants = get_store(3).list_tenants().value();
  EXPECT_EQ(tenants["a"].image_count, 2);
  EXPECT_EQ(tenants["a"].resident_bytes, 4 * kUnitBytes);
  EXPECT_EQ(tenants["b"].size_bytes, 3 * kUnitBytes);
  EXPECT_EQ(count_files(3, "tables"), 0);

  // The lists return after their eviction, and evicted bytes save nothing.
  evict_all_pages();
  ASSERT_TRUE(wait_until([&] { return get_store(3).list_tenants().value().size() == 2; }));
  EXPECT_EQ(get_store(3).list_images("a", ListScope::rack).value().at(1).shared_bytes, 0);
  inject_fault(2, LinkFault::cut);
  EXPECT_FALSE(get_store(3).list_tenants().value().contains("b"));
  inject_fault(2, LinkFault::heal);
  EXPECT_TRUE(wait_until([&] { return get_store(3).list_tenants().value().contains("b"); }));
}

TEST_F(CatalogTest, ListOfAnotherNodeIsCompleteWhileItChanges) {
  constexpr std::size_t kTenantCount = 300;
  start_rack(2);
  const auto reference = push_version("app", 0);
  std::atomic<std::size_t> published_count = 0;
  const std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const std::size_t min_count = published_count;
      ASSERT_GE(get_store(1).list_tenants().value().size(), min_count);
    }
  });
  for (; published_count < kTenantCount; ++published_count) {
    ASSERT_THAT(get_store(0).pull({std::to_string(published_count), reference}), IsOk());
    ASSERT_THAT(get_store(0).publish_images(), IsOk());
  }
}

TEST_F(CatalogTest, VersionsWithTheLayersOfAnOpenChainLeaveOneRecord) {
  start_rack(1);
  std::vector<Chain> chains;
  TestLayer layer = base_;
  const std::string frame = compress_zstd(build_tar(layer.entries));
  // An empty frame changes the blob and the manifest, but not the chain id.
  for (layer.set_blob(frame); chains.size() < 5; layer.set_blob(layer.blob + compress_zstd(""))) {
    chains.push_back(mount_image(0, registry_.push_image("app", {layer})).value());
  }
  EXPECT_TRUE(wait_until([&] { return count_records(0) == 1; }));
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chains[0], base_), IsOk());
}

}  // namespace
}  // namespace rackpool::image::testing
