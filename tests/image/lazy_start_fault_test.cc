// A lazy start is no worse than an ordinary one, whatever the registry and the node do.

#include <fstream>
#include <random>
#include <thread>

#include "image/lazy_start_fixture.h"
#include "image/merged_tree.h"
#include "rackpool/page_cache.h"
#include "services/image/fill/provisional_layer.h"
#include "services/registry/base64.h"
#include "support/manual_clock.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class LazyStartFaultTest : public LazyStartFixture {
 protected:
  static constexpr const char* kPackedPath = "app/1-1048576";
  static constexpr const char* kOtherPath = "app/2-1048576";

  registry::Reference push_app(const std::string& repository = "app") {
    return push_indexed_image(repository, {layer_}, {.packed_paths = {kPackedPath}});
  }

  // As the mount server does for a container.
  void lease_tree(const Chain& chain, std::size_t node_index = 0) {
    ASSERT_THAT(get_store(node_index)
                    .get_leases()
                    .write_lease({{chain.get_tenant(), chain.get_chain_id(), "", {}, Owner::tree}}),
                IsOk());
  }

  // Deletes the records that no lease keeps.
  void collect_records(std::size_t node_index = 0) {
    ASSERT_THAT(get_store(node_index).sync_removals(), IsOk());
  }

  // Two attempts of a fill request `bytes` fewer than `response_count` times.
  void expect_verification_after_wrong_bytes(const std::string& bytes, int response_count) {
    start_rack(1);
    const auto reference = push_app();
    registry_.push_blob("app", layer_.digest, bytes);
    const Chain chain = start_image(0, reference).value();
    const std::uint64_t max_bytes = response_count * bytes.size();
    ASSERT_TRUE(wait_until(
        [&] { return count_blob_bytes(layer_.digest) > max_bytes || !chain.is_filling(); }));
    EXPECT_THAT(chain.check_not_rejected(), IsOk());
    registry_.push_blob("app", layer_.digest, layer_.blob);
    EXPECT_THAT(wait_until_verified(0, chain), IsOk());
    EXPECT_THAT(verify_files(chain, layer_), IsOk());
  }

  const TestLayer layer_ = make_layer("app", 3);
};

TEST_F(LazyStartFaultTest, ErrorPageRejectsNoIndex) {
  expect_verification_after_wrong_bytes("<html>Down for maintenance</html>", 7);
}

TEST_F(LazyStartFaultTest, DamagedCopyOfTheBlobRejectsNoIndex) {
  std::string blob = layer_.blob;
  blob[blob.size() / 2] ^= 1;
  expect_verification_after_wrong_bytes(blob, 4);
}

TEST_F(LazyStartFaultTest, RefetchOutlastsAnErrorPage) {
  start_rack(1);
  const Chain chain = mount_image(0, push_app()).value();
  evict_all_pages();
  registry_.set_layer_hook(
      [count = std::make_shared<std::atomic<int>>()](const MockRequest&, MockResponse& response) {
        if (++*count <= 3) response = {.body = "<html>Down for maintenance</html>"};
      });
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
}

TEST_F(LazyStartFaultTest, ReadTimesOutWhileOnlyTheIndexIsServed) {
  options_.retry_timeout = 6s;
  start_rack(1);
  const auto reference = push_app();
  registry_.set_layer_hook(
      [digest = layer_.digest.to_string()](const MockRequest& request, MockResponse& response) {
        if (request.target.ends_with(digest)) response = {.status = 503};
      });
  const Chain chain = start_image(0, reference).value();
  const auto is_removed = [deadline = std::chrono::steady_clock::now() + 20s] {
    return std::chrono::steady_clock::now() > deadline;
  };
  const MergedTree tree(chain.get_tree());
  std::array<std::byte, 1> byte{};
  EXPECT_THAT(chain.read(tree.find_file(kOtherPath).value()->get_range(0, byte),
                         std::chrono::steady_clock::now(), std::not_fn(is_removed)),
              FailsWith(ErrorCode::io_error));
}

TEST_F(LazyStartFaultTest, ReadOutlastsAFailedAttemptAfterRecentProgress) {
  static ManualClock clock;
  options_.refetch_clock = &clock;
  start_rack(1);
  const auto reference = push_app();
  // Only the whole layer is served, up to its middle, so that no read can fetch its own span.
  registry_.set_layer_hook([digest = layer_.digest.to_string(), size = layer_.blob.size()](
                               const MockRequest& request, MockResponse& response) {
    if (!request.target.ends_with(digest)) return;
    if (response.body.size() != size) response = {.status = 503};
    response.sent_byte_count = size / 2;
    response.chunk_delay = 3ms;
  });
  const Chain chain = start_image(0, reference).value();
  ASSERT_TRUE(clock.wait_for_waiters());
  const MergedTree tree(chain.get_tree());
  std::array<std::byte, 1> byte{};
  int poll_count = 0;
  const auto is_needed = [&] { return ++poll_count < 10; };
  EXPECT_THAT(chain.read(tree.find_file(kOtherPath).value()->get_range(0, byte),
                         clock.get_time() - 2 * options_.retry_timeout, is_needed),
              FailsWith(ErrorCode::not_found, "removed"));
}

TEST_F(LazyStartFaultTest, RestartedNodeReadsThePackWithoutTheRegistry) {
  options_.retry_timeout = 20s;
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  std::optional<Chain> chain = start_image(0, reference).value();
  const Digest chain_id = chain->get_chain_id();
  wait_for_held_request();
  ASSERT_THAT(read_file(*chain, kPackedPath), IsOk());
  chain.reset();
  registry_.set_available(false);
  restart_store(0);
  EXPECT_EQ(read_file(get_store().open_chain("a", chain_id).value(), kPackedPath),
            layer_.entries[3].contents);
}

TEST_F(LazyStartFaultTest, RestartedNodeReadsThePackAfterTheEvictionOfTheIndex) {
  options_.retry_timeout = 20s;
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  const Digest chain_id = start_image(0, reference).value().get_chain_id();
  wait_for_held_request();
  stores_[0].reset();
  registry_.set_available(false);
  Session session = nodes_[0].open_session().value();
  const Digest index_digest = registry::compute_digest(to_bytes(encode_statement(statement_)));
  const std::string page_name =
      make_index_name("start-index", {.tenant = "a", .reference = reference}, index_digest) + "/0";
  ASSERT_THAT(page_cache::erase_page(session, make_shared_key(page_name)), IsOk());
  restart_store(0);
  collect_records();
  EXPECT_EQ(read_file(get_store().open_chain("a", chain_id).value(), kPackedPath),
            layer_.entries[3].contents);
}

// The clock stands still, so no retry delay of the fill ever ends.
class RestoredAccessTest : public LazyStartFaultTest {
 protected:
  // Returns once the fill has been denied. The registry then serves all blobs again.
  Chain start_denied_image() {
    static ManualClock clock;
    options_.refetch_clock = &clock;
    start_rack(2);
    reference_ = push_app();
    registry_.set_layer_hook(
        [digest = layer_.digest.to_string()](const MockRequest& request, MockResponse& response) {
          if (request.target.ends_with(digest)) response = {.status = 403};
        });
    Chain chain = start_image(0, reference_).value();
    lease_tree(chain);
    EXPECT_TRUE(clock.wait_for_waiters());
    EXPECT_THAT(read_file(chain, kOtherPath), FailsWith(ErrorCode::access_denied));
    registry_.set_layer_hook([](const MockRequest&, MockResponse&) {});
    return chain;
  }

  registry::Reference reference_;
};

TEST_F(RestoredAccessTest, ReadSucceedsAfterAPullOnTheSameNode) {
  const Chain chain = start_denied_image();
  ASSERT_THAT(mount_image(0, reference_), IsOk());
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
}

TEST_F(RestoredAccessTest, ReadSucceedsAfterAPullOnAnotherNode) {
  const Chain chain = start_denied_image();
  ASSERT_THAT(mount_image(1, reference_), IsOk());
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
}

TEST_F(RestoredAccessTest, ReadSucceedsAfterAPullOfAnotherImageOfTheRepository) {
  const Chain chain = start_denied_image();
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {make_layer("other", 1)})), IsOk());
  EXPECT_THAT(verify_files(chain, layer_), IsOk());
}

TEST_F(RestoredAccessTest, FillOfADeletedRepositoryUsesOnlyTheTenantsOtherRepository) {
  const Chain chain = start_denied_image();
  registry_.delete_repository("app");
  const auto release = registry_.push_image("release", {layer_});
  ASSERT_THAT(mount_image(0, release, "b"), IsOk());
  ASSERT_THAT(read_file(chain, kOtherPath), FailsWith(ErrorCode::access_denied));

  ASSERT_THAT(mount_image(0, release), IsOk());
  ASSERT_THAT(verify_files(chain, layer_), IsOk());
  ASSERT_THAT(wait_until_verified(0, chain), IsOk());
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
  // The deleted repository has not become an origin of the layer.
  EXPECT_THAT(mount_image(0, registry_.push_image("app", {layer_}, /*has_blobs=*/false), "c"),
              FailsWith(ErrorCode::access_denied));
}

class ChangedPasswordTest : public LazyStartFaultTest {
 protected:
  void write_password(const std::string& password, std::chrono::seconds age) {
    const std::filesystem::path auth_file = directory_ / "auth.json";
    std::ofstream(auth_file) << R"({"auths": {")" << registry_.get_host() << R"(": {"auth": ")"
                             << registry::encode_base64("user:" + password) << R"("}}})";
    std::filesystem::last_write_time(auth_file, std::chrono::file_clock::now() - age);
  }

  // The registry's password changes from "old" to "new" before the fill requests a layer.
  Chain start_denied_image() {
    start_rack(1);
    const auto reference = push_app();
    write_password("old", 10s);
    hold_blob(statement_.pack.digest);
    const Image image = get_store()
                            .pull({.tenant = "a",
                                   .reference = reference,
                                   .keychain = registry_.set_password("app", "old"),
                                   .auth_file = directory_ / "auth.json",
                                   .is_for_start = true})
                            .value();
    Chain chain = get_store().open_chain("a", image.tree_chain_id).value();
    wait_for_held_request();
    registry_.set_password("app", "new");
    release_blobs();
    return chain;
  }
};

TEST_F(ChangedPasswordTest, ReadAfterADenialUsesTheUpdatedAuthenticationFile) {
  const Chain chain = start_denied_image();
  ASSERT_THAT(read_file(chain, kOtherPath), FailsWith(ErrorCode::access_denied));
  write_password("new", 0s);
  EXPECT_THAT(read_file(chain, kOtherPath), IsOk());
}

TEST_F(ChangedPasswordTest, ReadSucceedsAfterTheFillHasRetriedWithTheUpdatedFile) {
  static ManualClock clock;
  options_.refetch_clock = &clock;
  const Chain chain = start_denied_image();
  ASSERT_TRUE(clock.wait_for_waiters());
  // Each fails twice. The fill then retries by 300 ms, and the read's fetch at 390 ms.
  for (const auto duration : {90ms, 10ms, 90ms}) {
    clock.advance_time(duration);
    ASSERT_THAT(read_file(chain, kOtherPath), FailsWith(ErrorCode::access_denied));
    ASSERT_TRUE(clock.wait_for_waiters());
  }
  write_password("new", 0s);
  const auto request_count = std::make_shared<std::atomic<int>>(0);
  registry_.set_layer_hook([request_count, digest = layer_.digest.to_string()](
                               const MockRequest& request, MockResponse&) {
    // The fill's request stays incomplete while the read begins.
    if (request.target.ends_with(digest) && ++*request_count == 1) std::this_thread::sleep_for(1s);
  });
  ASSERT_TRUE(wait_until([&] {
    if (clock.get_waiter_count() != 0) clock.advance_time(10ms);
    return *request_count != 0;
  }));
  EXPECT_THAT(read_file(chain, kOtherPath), IsOk());
}

class DeniedFillTest : public LazyStartFaultTest {
 protected:
  // The pool then holds the start pack, and the registry denies the rest.
  Chain start_denied_image() {
    start_rack(1);
    const auto reference = push_app();
    registry_.set_layer_hook([is_denied = is_denied_, digest = layer_.digest.to_string()](
                                 const MockRequest& request, MockResponse& response) {
      if (*is_denied || request.target.ends_with(digest)) response = {.status = 403};
    });
    Chain chain = start_image(0, reference).value();
    EXPECT_THAT(read_file(chain, kPackedPath), IsOk());
    EXPECT_THAT(read_file(chain, kOtherPath), FailsWith(ErrorCode::access_denied));
    *is_denied_ = true;
    return chain;
  }

  // Restores the link once the registry has denied the read, and the read has polled often since.
  Status read_until_rejoin(const Chain& chain) {
    const std::size_t request_count = registry_.count_requests();
    int poll_count = 0;
    const auto is_needed = [&] {
      if (registry_.count_requests() > request_count && ++poll_count == 50)
        inject_fault(0, LinkFault::heal);
      return true;
    };
    const MergedTree tree(chain.get_tree());
    std::array<std::byte, 1> byte{};
    return chain.read(tree.find_file(kPackedPath).value()->get_range(0, byte),
                      std::chrono::steady_clock::now(), is_needed);
  }

  const std::shared_ptr<std::atomic<bool>> is_denied_ = std::make_shared<std::atomic<bool>>();
};

TEST_F(DeniedFillTest, ReadOfAPooledPageWaitsForTheRejoin) {
  const Chain chain = start_denied_image();
  inject_fault(0, LinkFault::cut);
  EXPECT_THAT(read_until_rejoin(chain), IsOk());
  EXPECT_THAT(read_file(chain, kOtherPath), FailsWith(ErrorCode::access_denied));
}

TEST_F(DeniedFillTest, NodeThatRestartsWithoutThePoolReadsThePackAfterTheRejoin) {
  const Digest chain_id = start_denied_image().get_chain_id();
  inject_fault(0, LinkFault::cut);
  restart_store(0);
  EXPECT_THAT(read_until_rejoin(get_store().open_chain("a", chain_id).value()), IsOk());
}

TEST_F(LazyStartFaultTest, IndexWithoutItsBlobsEndsNoOutageGrace) {
  start_rack(1);
  const auto tag = push_app();
  registry_.set_layer_hook(
      [digest = layer_.digest.to_string()](const MockRequest& request, MockResponse& response) {
        if (!request.target.ends_with(digest)) response = {.status = 404};
      });
  ASSERT_FALSE(start_image(0, tag).value().is_provisional());
  registry_.set_available(false);
  EXPECT_THAT(start_image(0, {tag.repository, "", statement_.manifest_digest}), IsOk());
}

TEST_F(LazyStartFaultTest, ConfirmedTreeRefetchesFromEachRepositoryOfItsImage) {
  start_rack(1);
  const auto reference = push_app("staging");
  hold_blob(layer_.digest);
  const Chain first = start_image(0, reference).value();
  lease_tree(first);
  release_blobs();
  ASSERT_THAT(wait_until_verified(0, first), IsOk());
  const auto production = registry_.push_image("production", {layer_});
  const Chain second = start_image(0, production).value();
  ASSERT_EQ(second.get_chain_id(), first.get_chain_id());
  ASSERT_THAT(get_store().remove_image("a", production), IsOk());
  registry_.delete_repository("staging");
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(second, layer_), IsOk());
}

TEST_F(LazyStartFaultTest, SecondFillKeepsTheSourceOfAConfirmedTree) {
  start_rack(1);
  const auto reference = push_app();
  hold_blob(layer_.digest);
  std::optional<Chain> chain = start_image(0, reference).value();
  const Digest chain_id = chain->get_chain_id();
  lease_tree(*chain);
  release_blobs();
  ASSERT_THAT(wait_until_verified(0, *chain), IsOk());
  chain.reset();
  ASSERT_THAT(get_store().remove_image("a", reference), IsOk());
  restart_store(0);
  chain = get_store().open_chain("a", chain_id).value();
  evict_all_pages();
  Session session = nodes_[0].open_session().value();
  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());

  hold_blob(statement_.pack.digest);
  ASSERT_EQ(start_image(0, reference).value().get_chain_id(), chain_id);
  collect_records();
  EXPECT_THAT(verify_files(*chain, layer_), IsOk());
}

// Applies one random sequence to a tenant whose images have indexes, and to one whose have none.
class LazyStartEquivalenceTest : public LazyStartFaultTest,
                                 public ::testing::WithParamInterface<unsigned> {
 protected:
  struct Container {
    std::size_t node_index = 0;
    Digest chain_id;
    const TestLayer* layer = nullptr;
  };

  struct Tenant {
    std::string name;
    std::array<TestLayer, 2> versions;
    // By repository. Null if that is deleted.
    std::array<const TestLayer*, 2> tagged_layers{};
    std::vector<Container> containers;

    [[nodiscard]] std::string get_repository(std::size_t index) const {
      return concatenate(name, index);
    }
    [[nodiscard]] registry::Reference get_reference(const std::string& host,
                                                    std::size_t index) const {
      return registry::Reference::parse(host + "/" + get_repository(index)).value();
    }
  };

  void move_tag(Tenant& tenant, std::size_t repository_index, std::size_t version) {
    const TestLayer& layer = tenant.versions[version];
    const std::string repository = tenant.get_repository(repository_index);
    if (tenant.name == "indexed") {
      push_indexed_image(repository, {layer});
    } else {
      registry_.push_image(repository, {layer});
    }
    tenant.tagged_layers[repository_index] = &layer;
  }

  bool start_container(Tenant& tenant, std::size_t node_index, std::size_t repository_index) {
    const auto chain = start_image(
        node_index, tenant.get_reference(registry_.get_host(), repository_index), tenant.name);
    if (!chain) return false;
    lease_tree(*chain, node_index);
    EXPECT_THAT(wait_until_verified(node_index, *chain), IsOk());
    tenant.containers.push_back(
        {node_index, chain->get_chain_id(), tenant.tagged_layers[repository_index]});
    return true;
  }

  std::vector<bool> read_containers(const Tenant& tenant) {
    std::vector<bool> results;
    for (const Container& container : tenant.containers) {
      const auto chain =
          get_store(container.node_index).open_chain(tenant.name, container.chain_id);
      results.push_back(chain && verify_files(*chain, *container.layer));
    }
    return results;
  }

  static TestLayer make_version(std::uint64_t seed) {
    return TestLayer({make_file("file", make_random_bytes(1200 << 10, seed))});
  }
};

TEST_P(LazyStartEquivalenceTest, ContainersReadWhatTheyReadWithoutIndexes) {
  start_rack(2);
  std::array tenants{Tenant{"indexed", {make_version(1), make_version(2)}},
                     Tenant{"plain", {make_version(3), make_version(4)}}};
  auto& [indexed, plain] = tenants;
  for (Tenant& tenant : tenants) move_tag(tenant, 0, 0), move_tag(tenant, 1, 0);
  std::mt19937 random(GetParam());
  for (int step = 0; step < 16; ++step) {
    const std::size_t action = step < 2 ? 0 : random() % 8;
    const std::size_t node_index = random() % 2;
    const std::size_t repository_index = random() % 2;
    const std::size_t version = random() % 2;
    SCOPED_TRACE(concatenate("step ", step, ", action ", action));
    if (action < 3) {
      ASSERT_EQ(start_container(indexed, node_index, repository_index),
                start_container(plain, node_index, repository_index));
    } else if (action == 3) {
      for (Tenant& tenant : tenants) move_tag(tenant, repository_index, version);
    } else if (action == 4) {
      restart_store(node_index);
    } else if (action == 5) {
      for (Tenant& tenant : tenants) {
        registry_.delete_repository(tenant.get_repository(repository_index));
        tenant.tagged_layers[repository_index] = nullptr;
      }
    } else if (action == 6) {
      for (const Tenant& tenant : tenants) {
        std::ignore = get_store(node_index)
                          .remove_image(tenant.name, tenant.get_reference(registry_.get_host(),
                                                                          repository_index));
      }
    }
    collect_records(node_index);
    if (action >= 5) evict_all_pages();
    const std::vector<bool> expected = read_containers(plain);
    const std::vector<bool> results = read_containers(indexed);
    for (std::size_t index = 0; index < expected.size(); ++index)
      ASSERT_TRUE(results[index] || !expected[index]) << "container " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LazyStartEquivalenceTest, ::testing::Range(1U, 9U));

}  // namespace
}  // namespace rackpool::image::testing
