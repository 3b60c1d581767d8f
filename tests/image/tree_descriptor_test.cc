// Chains on nodes that map layers, which are opened without their tree tables.
#include <future>

#include "image/store_fixture.h"
#include "services/image/pull/tree_provider.h"
#include "services/mount/prefetch/file_read_ahead.h"

namespace rackpool::image::testing {
namespace {

class TreeDescriptorTest : public StoreFixture {
 protected:
  TreeDescriptorTest() {
    options_.is_layer_mapped = [](const Digest&) { return true; };
    // No background step copies a table during a test.
    options_.protection_interval = std::chrono::hours(1);
    start_rack(2);
    image_ = get_store(0).pull({"a", reference_}).value();
    image_.hold.reset();
  }

  static bool has_tables(const Chain& chain) { return chain.get_tree().layers.at(0).has_table(); }

  const TestLayer base_ = make_layer("base", 1);
  const TestLayer top_ = make_layer("top", 1);
  const registry::Reference reference_ = registry_.push_image("app", {base_, top_});
  Image image_;
};

TEST_F(TreeDescriptorTest, TablesAreCopiedOnlyByTheFirstRead) {
  const Chain chain = start_image(1, reference_).value();
  ASSERT_FALSE(has_tables(chain));
  EXPECT_EQ(count_files(1, "tables"), 1);
  const LayerTree& descriptor_only = chain.get_tree().layers[1];
  std::array<std::byte, 16> bytes{};
  EXPECT_FALSE(chain.read_cached({1, 0, bytes}));

  auto concurrent_load = std::async(std::launch::async, [&] { return chain.load_tables(); });
  ASSERT_THAT(chain.read({1, 0, bytes}), IsOk());
  ASSERT_THAT(concurrent_load.get(), IsOk());
  EXPECT_EQ(count_files(1, "tables"), 3);
  EXPECT_EQ(descriptor_only.get_image_bytes(), chain.get_tree().layers[1].get_image_bytes());
  EXPECT_THAT(verify_files(chain, top_), IsOk());
}

TEST_F(TreeDescriptorTest, ChainIsRestoredWithoutPoolAndRegistryAndRebuildsItsTablesLater) {
  ASSERT_THAT(start_image(1, reference_), IsOk());
  // A removal deletes all unused tables.
  const auto other_reference = registry_.push_image("other", {top_});
  ASSERT_THAT(get_store(1).pull({"a", other_reference}), IsOk());
  ASSERT_THAT(get_store(1).remove_image("a", other_reference), IsOk());
  restart_store(1);
  evict_all_pages();
  registry_.set_available(false);
  const Chain chain = get_store(1).open_chain("a", image_.chain_id).value();
  EXPECT_FALSE(chain.load_tables());
  registry_.set_available(true);
  ASSERT_THAT(chain.load_tables(), IsOk());
  EXPECT_THAT(verify_refetched_files(chain, base_), IsOk());
}

TEST_F(TreeDescriptorTest, FirstReadOnACutLinkWaitsForThePoolAfterADenial) {
  const Chain chain = start_image(1, reference_).value();
  ASSERT_FALSE(has_tables(chain));
  std::ignore = registry_.set_password("app", "rotated");
  inject_fault(1, LinkFault::cut);
  const std::size_t request_count = registry_.count_requests();
  std::array<std::byte, 16> bytes{};
  auto read = std::async(std::launch::async, [&] { return chain.read({1, 0, bytes}); });
  EXPECT_TRUE(wait_until([&] { return registry_.count_requests() > request_count; }));
  EXPECT_EQ(read.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  inject_fault(1, LinkFault::heal);
  ASSERT_THAT(read.get(), IsOk());
  EXPECT_THAT(verify_files(chain, top_), IsOk());
}

TEST_F(TreeDescriptorTest, StopRequestEndsOnlyTheLoadOfItsOwnCopy) {
  const Chain chain = start_image(1, reference_).value();
  evict_all_pages();
  std::stop_source stop_source;
  registry_.set_layer_hook([&](const auto&, auto& response) {
    if (stop_source.request_stop()) response.before_chunk = [] { return false; };
  });
  EXPECT_FALSE(chain.bind_stop_token(stop_source.get_token()).load_tables());
  EXPECT_THAT(chain.load_tables(), IsOk());
}

TEST_F(TreeDescriptorTest, DescriptorsOfAnotherChainAreIgnored) {
  const auto other_layers =
      get_store(0).pull({"a", registry_.push_image("other", {top_, base_})})->layers;
  restart_store(0);
  const std::filesystem::path tables = directory_ / "0/tables";
  std::filesystem::rename(tables / make_descriptor_table_name(other_layers.back()),
                          tables / make_descriptor_table_name(image_.layers.back()));
  const Chain chain = get_store(0).open_chain("a", image_.chain_id).value();
  EXPECT_TRUE(chain.get_tree().layers[1].has_origin(chain.list_diff_ids()));
}

TEST_F(TreeDescriptorTest, DescriptorsGiveAnotherTenantNoAccess) {
  std::ignore = registry_.set_password("app", "secret");
  EXPECT_FALSE(start_image(1, reference_, "b"));
  EXPECT_FALSE(get_store(0).open_chain("b", image_.chain_id));
}

TEST_F(TreeDescriptorTest, ReadAheadAcceptsARecordFromAnotherChainsTable) {
  const auto other_reference = registry_.push_image("other", {make_layer("other", 1), top_});
  ASSERT_THAT(get_store(0).pull({"a", other_reference}), IsOk());
  const std::array chains{start_image(1, reference_).value(),
                          start_image(1, other_reference).value()};
  mount::ServedLayers layers;
  layers.add_tree(std::make_shared<mount::Tree>(mount::Tree{1, "a", chains[0], {1, 3}}));
  layers.add_tree(std::make_shared<mount::Tree>(mount::Tree{2, "a", chains[1], {2, 3}}));
  const auto layer = layers.find_layer(3);

  ASSERT_THAT(chains[1].load_tables(), IsOk());
  const TablePointer table = layer->get_tree().get_table();
  const FileRecord file = layer->get_tree().read_files()->back();
  ASSERT_THAT(chains[0].load_tables(), IsOk());
  ASSERT_NE(table, layer->get_tree().get_table());
  EXPECT_TRUE(mount::choose_read_ahead(*layer, file).empty());
  EXPECT_TRUE(layer->is_file_requested->back());
}

TEST_F(TreeDescriptorTest, MountCommandKeepsTheTablesOnDisk) {
  ASSERT_THAT(
      get_store(1).pull({.tenant = "a", .reference = reference_, .owner = Owner::mount_command}),
      IsOk());
  EXPECT_TRUE(exists(directory_ / "1/tables" / make_tree_table_name(image_.layers[0])));
}

}  // namespace
}  // namespace rackpool::image::testing
