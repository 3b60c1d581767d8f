// P6 under load: a node's wild stores, through the fabric or through a stray pointer, reach no
// saved value.

#include <csetjmp>
#include <csignal>
#include <fstream>
#include <random>

#include "core/node/access.h"
#include "promises/pool_memory.h"
#include "promises/rack_test.h"

namespace rackpool::promises {
namespace {

constexpr std::uint32_t kRoundCount = 20;
constexpr std::uint32_t kInjectionsPerRound = 500;

// A writer's role is also the index of its number of saved keys in SharedState::counters.
enum Role : std::uint32_t { kOffender, kBystander, kReader };

// The id of each value is its key plus 1.
std::uint32_t get_key(Role writer, std::uint64_t index) { return 2 * index + writer; }

// Stores through the library's own mapping of the pool, as a stray pointer of its program would.
class StrayPointer {
 public:
  explicit StrayPointer(const std::filesystem::path& pool_path)
      : file_address_(find_mapping(canonical(pool_path))), memory_(pool_path) {
    struct sigaction action = {};
    action.sa_handler = [](int) { ::siglongjmp(fault_target, 1); };
    ::sigaction(SIGSEGV, &action, &previous_action_);
  }
  StrayPointer(const StrayPointer&) = delete;
  ~StrayPointer() { ::sigaction(SIGSEGV, &previous_action_, nullptr); }

  // A second mapping, from which to choose the targets.
  [[nodiscard]] const PoolMemory& get_memory() const { return memory_; }

  // Returns false if the processor has blocked the store.
  __attribute__((no_sanitize("thread"))) bool store_word(const void* target,
                                                         std::uint64_t word) const {
    if (sigsetjmp(fault_target, 1) != 0) return false;
    *reinterpret_cast<volatile std::uint64_t*>(file_address_ + memory_.get_file_offset(target)) =
        word;
    return true;
  }

 private:
  static std::uintptr_t find_mapping(const std::filesystem::path& pool_path) {
    std::ifstream mappings("/proc/self/maps");
    for (std::string line; std::getline(mappings, line);) {
      if (line.ends_with(pool_path.native())) return std::stoull(line, nullptr, 16);
    }
    throw std::runtime_error("this process does not map the pool");
  }

  static inline thread_local sigjmp_buf fault_target;
  const std::uintptr_t file_address_;
  const PoolMemory memory_;
  struct sigaction previous_action_ = {};
};

// Saves one new key after another, so that the node's newest segment is never idle.
std::jthread start_writer(NodeContext& context, Role role) {
  return std::jthread([&context, role](const std::stop_token& stop) {
    std::atomic<std::uint64_t>& saved_count = context.shared.counters[role];
    while (!stop.stop_requested()) {
      Session session = get_or_throw(context.node->open_session(60s));
      for (; !stop.stop_requested(); ++saved_count, std::this_thread::sleep_for(500us)) {
        const std::uint32_t key = get_key(role, saved_count);
        if (!put_value(session, key, key + 1)) break;
      }
    }
  });
}

void check_keys(NodeContext& context, std::span<const std::uint32_t> keys) {
  for (auto key = keys.begin();
       const Result<std::uint64_t>& id : get_value_ids(*context.session, keys)) {
    ASSERT_EQ(id.value_or(0), *key + 1) << "key " << *key << ": " << get_outcome(id);
    ++key;
  }
}

// Reads in batches. Single lookups over TCP can be slower than the writers, so that each round
// takes longer than the last, until the pool is full.
void check_saved_keys(NodeContext& context) {
  constexpr std::size_t kBatchSize = 128;
  for (const Role role : {kOffender, kBystander}) {
    std::vector<std::uint32_t> keys;
    for (std::uint64_t index = context.shared.counters[role]; index-- > 0;) {
      keys.push_back(get_key(role, index));
      if (index % kBatchSize == 0) check_keys(context, std::exchange(keys, {}));
    }
  }
}

class WildStoreTest : public RackTest {
 protected:
  // Calls `inject(context, round)` on the offender in each round, and then checks every saved key.
  void expect_saved_values_intact(void (*inject)(NodeContext&, std::uint32_t)) {
    start_rack(3);
    get_node(kBystander).start_function([](NodeContext& context) {
      const std::jthread writer = start_writer(context, kBystander);
      context.reach_checkpoint();
    });
    get_node(kOffender).start_function([inject](NodeContext& context) {
      const std::jthread writer = start_writer(context, kOffender);
      const std::atomic<std::uint64_t>& saved_count = context.shared.counters[kOffender];
      for (std::uint32_t round = 0; round < kRoundCount; ++round) {
        // The node then has both sealed and unsealed values.
        std::this_thread::sleep_for(100ms);
        inject(context, round);
        wait_until("a further put",
                   [&, count = saved_count.load()] { return saved_count > count; });
        context.reach_checkpoint();
      }
    });
    get_node(kReader).start_function([](NodeContext& context) {
      for (std::uint32_t round = 0; round <= kRoundCount; ++round) {
        context.reach_checkpoint();
        check_saved_keys(context);
      }
    });
    get_node(kReader).wait_for_checkpoint();
    for (std::uint32_t round = 0; round < kRoundCount; ++round) {
      get_node(kOffender).wait_for_checkpoint();
      get_node(kReader).pass_checkpoint();
      get_node(kReader).wait_for_checkpoint();
      get_node(kOffender).pass_checkpoint();
    }
    get_node(kOffender).wait_for_result();
    get_node(kReader).pass_checkpoint();
    get_node(kReader).wait_for_result();
    EXPECT_GE(shared_->counters[kOffender], kRoundCount);
    EXPECT_FALSE(is_falsely_fenced(get_node(kBystander)));
  }
};

TEST_P(WildStoreTest, FabricStoresDamageNoSavedValue) {
  expect_saved_values_intact([](NodeContext& context, std::uint32_t round) {
    // Three stores stay inside the fault box. The last injection leaves it, and detaches the node.
    for (std::uint32_t number = 1; number <= kInjectionsPerRound; ++number) {
      detail::Access::inject_wild_stores(*context.node, round * kInjectionsPerRound + number,
                                         number == kInjectionsPerRound && round % 4 == 3 ? 64 : 3);
    }
  });
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(WildStoreTest);

// Over TCP a node has no pointer into the pool.
using StrayPointerTest = WildStoreTest;

TEST_P(StrayPointerTest, SegmentStoresDamageNoSavedValue) {
  expect_saved_values_intact([](NodeContext& context, std::uint32_t round) {
    const StrayPointer pointer(context.location.rack_directory / "pool");
    const MutableBytes segments = pointer.get_memory().get_segments();
    std::mt19937_64 random(round);
    std::uint32_t allowed_count = 0;
    for (std::uint32_t count = 0; count < kInjectionsPerRound;) {
      const Bytes target = segments.subspan(random() % segments.size() & -kWordBytes, kWordBytes);
      // Most of the pool is unused, so nine stores in ten aim at an object.
      if (count % 10 != 0 && torture::is_filled_with(target, std::byte{0})) continue;
      allowed_count += pointer.store_word(target.data(), random());
      ++count;
    }
    EXPECT_EQ(allowed_count, 0) << "round " << round;
  });
}

constexpr std::uint32_t kControlKeyCount = 4000;

// Returns how many keys read as corrupt. Every other one must have its value.
std::uint64_t count_corrupt_keys(NodeContext& context) {
  std::uint64_t corrupt_count = 0;
  for (std::uint32_t key = 0; key < kControlKeyCount && !testing::Test::HasFailure(); ++key) {
    const Result<std::uint64_t> id = get_value_id(*context.session, key);
    if (has_error(id, ErrorCode::corrupt)) {
      ++corrupt_count;
    } else {
      EXPECT_EQ(id.value_or(0), key + 1) << "key " << key << ": " << get_outcome(id);
    }
  }
  return corrupt_count;
}

// Returns a word that a program's defect is likely to store over `words[index]`.
std::uint64_t choose_stray_word(std::span<const std::atomic<std::uint64_t>> words,
                                std::size_t index, std::mt19937_64& random) {
  const std::array<std::uint64_t, 8> choices{0,
                                             1,
                                             UINT64_MAX,
                                             random(),
                                             random() % 4096,
                                             reinterpret_cast<std::uintptr_t>(&random),
                                             words[index] ^ std::uint64_t{1} << random() % 64,
                                             words[random() % words.size()]};
  return choices[random() % choices.size()];
}

class ControlWordTest : public RackTest {
 protected:
  // The index has two words for each key of its capacity.
  static constexpr std::size_t kIndexWordCount = 2 * kControlKeyCount + 1000;

  ControlWordTest() {
    start_rack(
        3, {.application_count = 1, .index_capacity = kIndexWordCount / 2, .lock_capacity = 64});
    get_node(kBystander).run_function([](NodeContext& context) {
      for (std::uint32_t key = 0; key < kControlKeyCount; ++key) {
        get_or_throw(put_value(*context.session, key, key + 1, 2000));
      }
    });
  }

  // Returns how many stores the processor has allowed. `is_forced` stores through a writable
  // mapping, as a node of version 0.2.0 has one.
  std::uint64_t store_stray_words(bool is_in_index, std::uint32_t store_count,
                                  bool is_forced = false) {
    return get_node(kOffender).run_function([=](NodeContext& context) {
      const StrayPointer pointer(context.location.rack_directory / "pool");
      const std::span index_words = pointer.get_memory().get_index_words();
      const std::span words = is_in_index ? index_words : pointer.get_memory().get_control_words();
      std::mt19937_64 random(store_count);
      std::uint64_t allowed_count = 0;
      for (std::uint32_t count = 0; count < store_count;) {
        const std::size_t index = random() % words.size();
        if (!is_in_index && &words[index] >= index_words.data() &&
            &words[index] <= &index_words.back()) {
          continue;
        }
        // Most words outside the index are unused, so every second store aims at a used one.
        if (count % 2 == 0 && words[index] == 0) continue;
        const std::uint64_t word = choose_stray_word(words, index, random);
        if (is_forced) words[index] = word;
        allowed_count += is_forced || pointer.store_word(&words[index], word);
        ++count;
        // Two wrong replicas of the epoch within one tick stop the rack, as documented.
        if (!is_in_index) std::this_thread::sleep_for(20ms);
      }
      return allowed_count;
    });
  }

  // Reuses every free byte of the pool several times.
  void churn_pool() {
    get_node(kBystander).run_function([](NodeContext& context) {
      for (std::uint32_t count = 0; count < 3 * kPoolBytes / kLargeValueBytes; ++count) {
        const Result<Version> version =
            put_value(*context.session, kControlKeyCount + count % 16, 1, kLargeValueBytes);
        if (!has_error(version, ErrorCode::corrupt)) get_or_throw(version);
      }
    });
  }
};

TEST_P(ControlWordTest, ControlStoresAreBlocked) {
  EXPECT_EQ(store_stray_words(/*is_in_index=*/true, 500), 0);
  EXPECT_EQ(store_stray_words(/*is_in_index=*/false, 200), 0);
  churn_pool();
  EXPECT_EQ(get_node(kReader).run_function(&count_corrupt_keys), 0);
  EXPECT_EQ(get_or_throw(inspector_->check()).problem_count, 0);
}

class DamagedControlWordTest : public ControlWordTest {};

TEST_P(DamagedControlWordTest, OtherControlStoresLoseNoValue) {
  store_stray_words(/*is_in_index=*/false, 200, /*is_forced=*/true);
  churn_pool();
  EXPECT_EQ(get_node(kReader).run_function(&count_corrupt_keys), 0);
}

INSTANTIATE_TEST_SUITE_P(, DamagedControlWordTest, testing::Values(daemon::Transport::file),
                         testing::PrintToStringParamName());

constexpr std::array kMappingTransports{daemon::Transport::file, daemon::Transport::native};
INSTANTIATE_TEST_SUITE_P(, StrayPointerTest, testing::ValuesIn(kMappingTransports),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, ControlWordTest, testing::ValuesIn(kMappingTransports),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace rackpool::promises
