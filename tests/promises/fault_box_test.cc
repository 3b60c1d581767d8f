// P6: damage to a node's fault box does not spread to the rest of the pool.

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "core/layout/node_record.h"
#include "core/node/access.h"
#include "promises/pool_memory.h"
#include "promises/rack_test.h"
#include "rackpool/page_cache.h"

namespace rackpool::promises {
namespace {

// The victim writes the keys below this, and the healthy node as many after them.
constexpr std::uint32_t kKeyCount = 64;

void fill_words(MutableBytes bytes, std::uint64_t word) {
  for (std::size_t offset = 0; offset + kWordBytes <= bytes.size(); offset += kWordBytes) {
    std::memcpy(&bytes[offset], &word, kWordBytes);
  }
}

class FaultBoxTest : public RackTest {
 protected:
  FaultBoxTest() {
    start_rack(3);
    write_values(get_healthy_node(), kKeyCount);
    get_healthy_node().run_function([](NodeContext& context) {
      context.lock = get_or_throw(context.session->acquire_lock({"tenant", "lock"}));
      get_or_throw(page_cache::insert_page(*context.session, {"tenant", "page"}, to_bytes("page")));
    });
  }

  NodeProcess& get_victim() { return get_node(0); }
  NodeProcess& get_healthy_node() { return get_node(1); }
  NodeProcess& get_reader() { return get_node(2); }
  [[nodiscard]] std::filesystem::path get_pool_path() const { return directory_ / "pool"; }

  // The id of each value is its key plus `id_offset`.
  static void write_values(NodeProcess& node, std::uint32_t first_key,
                           std::uint64_t id_offset = 1) {
    node.run_function([=](NodeContext& context) {
      for (std::uint32_t key = first_key; key < first_key + kKeyCount;) {
        if (put_value(*context.session, key, key + id_offset)) {
          ++key;
        } else {
          context.reopen_session();
        }
      }
    });
  }

  // Each of the victim's values is right or reads as corrupt. Returns how many are corrupt.
  std::uint64_t count_corrupt_values(std::uint64_t id_offset = 1) {
    return get_reader().run_function([=](NodeContext& context) {
      std::uint64_t corrupt_count = 0;
      for (std::uint32_t key = 0; key < 2 * kKeyCount; ++key) {
        const Result<std::uint64_t> id = get_value_id(*context.session, key);
        if (key < kKeyCount && has_error(id, ErrorCode::corrupt)) {
          ++corrupt_count;
        } else {
          EXPECT_EQ(get_outcome(id), "ok") << "key " << key;
          EXPECT_EQ(id.value_or(0), key + (key < kKeyCount ? id_offset : 1)) << "key " << key;
        }
      }
      return corrupt_count;
    });
  }

  // The other nodes keep their incarnation, lock, page and values, and can reuse the whole pool.
  // At most `max_destroyed_count` of the victim's values need a repair, for a destroyed header.
  void expect_no_other_damage(std::uint64_t max_destroyed_count = 0) {
    get_healthy_node().run_function([=](NodeContext& context) {
      Session& session = *context.session;
      get_or_throw(context.lock->check_held());
      std::array<std::byte, 4> page{};
      EXPECT_EQ(get_or_throw(page_cache::read_page(session, {"tenant", "page"}, 0, page)), 4);
      for (std::uint32_t key = 0; key < kKeyCount; key += 2) {
        get_or_throw(put_value(session, key, 7));
        EXPECT_EQ(get_or_throw(get_value_id(session, key)), 7);
      }
      const std::uint64_t repaired_count =
          get_or_throw(detail::Access::erase_damaged_slots(session));
      EXPECT_LE(repaired_count, max_destroyed_count);
      std::uint64_t absent_count = 0;
      for (std::uint32_t key = 0; key < kKeyCount; ++key) {
        const std::string_view outcome = get_outcome(erase_value(session, key));
        if (outcome == "ok") continue;
        EXPECT_TRUE(outcome == "not_found" && key % 2 == 1) << "key " << key << ": " << outcome;
        ++absent_count;
      }
      EXPECT_LE(absent_count, repaired_count);
      for (std::uint64_t id = 1; id * kLargeValueBytes < 2 * kPoolBytes; ++id) {
        get_or_throw(put_value(session, 0, id, kLargeValueBytes));
      }
      get_or_throw(erase_value(session, 0));
      for (std::uint32_t key = kKeyCount; key < 2 * kKeyCount; ++key) {
        EXPECT_EQ(get_or_throw(get_value_id(session, key)), key + 1);
        get_or_throw(erase_value(session, key));
      }
      get_or_throw(page_cache::evict_all_pages(session));
    });
    wait_for_empty_pool();
    EXPECT_FALSE(is_falsely_fenced(get_healthy_node()));
    EXPECT_FALSE(is_falsely_fenced(get_reader()));
  }
};

TEST_P(FaultBoxTest, RandomStoresDamageNoSavedValue) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    write_values(get_victim(), 0, seed);
    get_victim().run_function([seed](NodeContext& context) {
      detail::Access::inject_wild_stores(*context.node, seed, 1U << (seed % 12));
    });
    EXPECT_EQ(count_corrupt_values(seed), 0) << "seed " << seed;
  }
  EXPECT_TRUE(is_revoked(get_victim())) << "no store was refused";
  expect_no_other_damage();
}

TEST_P(FaultBoxTest, SealedValuesAreOutsideFaultBox) {
  write_values(get_victim(), 0);
  // The byte counts of a node are up to 0.5 s old.
  std::this_thread::sleep_for(600ms);
  wait_until("the idle segments to be sealed",
             [&] { return get_status().nodes[0].exposed_bytes == 0; });
  get_victim().run_function(
      [](NodeContext& context) { detail::Access::inject_wild_stores(*context.node, 1, 10'000); });
  EXPECT_EQ(count_corrupt_values(), 0);
  expect_no_other_damage();
}

// A forged record must neither keep a failed node in the rack nor get a healthy one fenced.
TEST_P(FaultBoxTest, ForgedRecordOfPausedNodeIsFenced) {
  const PoolMemory memory(get_pool_path());
  write_values(get_victim(), 0);
  std::vector<NodeProcess*> victims{&get_victim()};
  const std::vector<std::function<void(MutableBytes)>> forgeries{
      [](MutableBytes record) { fill_words(record, UINT64_MAX); },
      [](MutableBytes record) { fill_words(record, INT64_MAX); },
      [](MutableBytes record) { fill_words(record, 0); },
      [&](MutableBytes record) {
        std::ranges::copy(memory.get_record(get_healthy_node().get_id()), record.begin());
      }};
  for (const auto& forge_record : forgeries) {
    if (victims.back() == nullptr) victims.back() = &join_node(0);
    victims.back()->pause_process();
    forge_record(memory.get_record(NodeId{0}));
    wait_for_recovery(*victims.back());
    end_quarantine(*victims.back());
    victims.push_back(nullptr);
  }
  EXPECT_EQ(count_corrupt_values(), 0);
  expect_no_other_damage();
}

TEST_P(FaultBoxTest, LeaseFromDistantFutureIsFenced) {
  write_values(get_victim(), 0);
  get_victim().pause_process();
  fill_words(PoolMemory(get_pool_path()).get_record(NodeId{0}).first(kWordBytes),
             encode_lease(NodeId{0}, Epoch{std::uint64_t{1} << 42}));
  wait_for_recovery(get_victim());
  EXPECT_LT(get_status().safe_epoch, 1U << 30);
  end_quarantine(get_victim());
  EXPECT_EQ(count_corrupt_values(), 0);
  expect_no_other_damage();
}

// Neither mismatch reaches a caller: the page reads as absent, and the put succeeds.
TEST_P(FaultBoxTest, RepairedDamageIsCounted) {
  const PoolMemory memory(get_pool_path());
  get_victim().run_function([](NodeContext& context) {
    get_or_throw(put_value(*context.session, 0, 1));
    std::vector<std::byte> page(kDefaultValueBytes);
    torture::fill_value({2, Incarnation::none, 0, kDefaultValueBytes, kDefaultValueBytes}, page);
    get_or_throw(page_cache::insert_page(*context.session, {"tenant", "damaged"}, page));
  });
  fill_words(memory.find_object(0, 1), UINT64_MAX);
  memory.find_object(0, 2).back() ^= std::byte{1};
  get_reader().run_function([](NodeContext& context) {
    EXPECT_EQ(context.node->get_counters().damage_count, 0);
    std::vector<std::byte> page(kDefaultValueBytes);
    EXPECT_EQ(get_outcome(page_cache::read_page(*context.session, {"tenant", "damaged"}, 0, page)),
              "not_found");
    const std::uint64_t page_damage_count = context.node->get_counters().damage_count;
    EXPECT_GT(page_damage_count, 0);
    get_or_throw(put_value(*context.session, 0, 3));
    EXPECT_GT(context.node->get_counters().damage_count, page_damage_count);
  });
}

TEST_P(FaultBoxTest, ForgedHeaderFieldsReadAsCorrupt) {
  constexpr std::array<std::uint32_t, 4> kFields{0, UINT32_MAX, INT32_MAX, 1 << 20};
  const PoolMemory memory(get_pool_path());
  write_values(get_victim(), 0);
  std::uint64_t changed_count = 0;
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    const MutableBytes field = memory.find_object(key, key + 1).subspan(key % 16 * 4, 4);
    const Bytes forged = std::as_bytes(std::span(&kFields[key / 16], 1));
    changed_count += std::ranges::equal(field, forged) ? 0 : 1;
    std::ranges::copy(forged, field.begin());
  }
  const std::uint64_t corrupt_count = count_corrupt_values();
  EXPECT_GT(corrupt_count, changed_count / 2);
  get_victim().kill_process();
  wait_for_recovery(get_victim());
  expect_no_other_damage(corrupt_count);
}

// A stray copy leaves an object whose checksum is valid.
TEST_P(FaultBoxTest, CopyOfAnotherObjectReadsAsCorrupt) {
  const PoolMemory memory(get_pool_path());
  write_values(get_victim(), 0);
  const MutableBytes other_tenants_object = memory.find_object(kKeyCount + 1, kKeyCount + 2);
  const MutableBytes same_tenants_object = memory.find_object(kKeyCount + 4, kKeyCount + 5);
  for (const auto& [key, source] : {std::pair(0, other_tenants_object), {4, same_tenants_object}}) {
    std::memcpy(memory.find_object(key, key + 1).data(), source.data(), source.size());
  }
  EXPECT_EQ(count_corrupt_values(), 2);
  expect_no_other_damage(2);
}

TEST_P(FaultBoxTest, CopyOfEarlierVersionReadsAsCorrupt) {
  const PoolMemory memory(get_pool_path());
  write_values(get_victim(), 0);
  const MutableBytes object = memory.find_object(0, 1);
  const std::vector<std::byte> earlier_version(object.begin(), object.end());
  write_values(get_victim(), 0, 1000);
  std::ranges::copy(earlier_version, memory.find_object(0, 1000).begin());
  EXPECT_EQ(count_corrupt_values(1000), 1);
  expect_no_other_damage(1);
}

// `conflict` would mean that another writer had replaced the value.
TEST_P(FaultBoxTest, ConditionalPublishOnDamagedValueReportsCorruption) {
  const PoolMemory memory(get_pool_path());
  get_victim().run_function([](NodeContext& context) {
    const Version version = get_or_throw(put_value(*context.session, 0, 1));
    context.shared.counters[0] = version.writer;
    context.shared.counters[1] = version.sequence;
  });
  fill_words(memory.find_object(0, 1), UINT64_MAX);
  get_reader().run_function([](NodeContext& context) {
    const torture::KeyName name(0);
    const Version version{context.shared.counters[0], context.shared.counters[1]};
    EXPECT_EQ(get_outcome(context.session->put(name.get_key(), {}, version)), "corrupt");
    EXPECT_EQ(get_outcome(context.session->put(name.get_key(), {}, kAbsent)), "corrupt");
  });
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(FaultBoxTest);

}  // namespace
}  // namespace rackpool::promises
