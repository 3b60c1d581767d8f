// What lookups and writes answer when the index, or the header that it references, is destroyed.
#include <fcntl.h>
#include <sys/stat.h>

#include <random>

#include "core/fabric/link.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/index/bucket_check.h"
#include "core/node/access.h"
#include "core/pool/creation/initial_words.h"
#include "core/rack_fixture.h"
#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

class IndexDamageTest : public RackFixture {
 protected:
  void format_pool(std::uint64_t index_capacity, const FormatTuning& tuning) {
    const PoolOptions options{.pool_bytes = 64 * kMebibyte,
                              .node_count = 4,
                              .index_capacity = index_capacity,
                              .cache_mode = CacheMode::adversarial};
    layout_ = get_or_throw(plan_pool(options, 1, 1, tuning).and_then(Layout::parse));
    ASSERT_THAT(
        create_pool_file(directory_ / "pool", layout_.geometry, make_initial_fills(layout_)),
        IsOk());
    file_ = FileDescriptor(::open((directory_ / "pool").c_str(), O_RDWR | O_CLOEXEC));
  }

  [[nodiscard]] off_t get_file_offset(PoolOffset offset) const {
    return PoolFileLayout(layout_.geometry).address_space + to_integer(offset);
  }
  void punch_hole(PoolOffset offset, std::uint64_t size) const {
    ASSERT_EQ(::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                          get_file_offset(offset), size),
              0);
  }

  [[nodiscard]] std::vector<std::uint64_t> read_index() const {
    std::vector<std::uint64_t> words(layout_.index.bucket_count * kWordsPerLine);
    const std::size_t size = words.size() * kWordBytes;
    EXPECT_EQ(::pread(file_.get(), words.data(), size, get_file_offset(layout_.index.offset)),
              size);
    return words;
  }
  void overwrite_slot(std::size_t index, std::uint64_t word) const {
    ASSERT_EQ(::pwrite(file_.get(), &word, sizeof word,
                       get_file_offset(layout_.index.offset + index * kWordBytes)),
              sizeof word);
  }

  // Returns the value, or the name of the error.
  static std::string get_answer(Session& session, Key key) {
    std::string output(100, '\0');
    const Result<ValueInfo> info = session.get(key, to_mutable_bytes(output));
    return info ? output.substr(0, info->size) : std::string(to_string(info.error().code));
  }

  static constexpr int kKeyCount = 2000;

  static void put_keys(Session& session) {
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string name = std::to_string(index);
      ASSERT_THAT(session.put({"t", name}, to_bytes(name)), IsOk());
    }
  }

  // Returns the keys that read as `corrupt`. Every other one must have its value.
  static std::vector<std::string> list_lost_keys(Session& session) {
    std::vector<std::string> names;
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string name = std::to_string(index);
      const std::string answer = get_answer(session, {"t", name});
      EXPECT_THAT(answer, testing::AnyOf(name, "corrupt"));
      if (answer != name) names.push_back(name);
    }
    return names;
  }

  Layout layout_{};
  FileDescriptor file_;
};

// With few fingerprint bits, most misses first examine another key's object.
class LostIndexTest : public IndexDamageTest, public testing::WithParamInterface<std::uint64_t> {
  void SetUp() override { format_pool(4096, {.fingerprint_bits = GetParam()}); }
};

TEST_P(LostIndexTest, NoSavedKeyReadsAsAbsent) {
  std::vector<std::string> lost_names;
  {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    put_keys(session);
    punch_hole(PoolOffset{round_up(to_integer(layout_.index.offset), 4096)}, 4096);
    lost_names = list_lost_keys(session);
    ASSERT_FALSE(lost_names.empty());
    for (const std::string& name : lost_names) {
      EXPECT_THAT(session.erase({"t", name}), FailsWith(ErrorCode::corrupt, "lost its memory"));
      EXPECT_THAT(session.put({"t", name}, {}, kAbsent), FailsWith(ErrorCode::corrupt));
    }
    // Neither values nor pages that come and go make the loss look like an absence.
    CountingSource("s", 3 * 64 * kMebibyte).read_all(session);
    for (int index = 0; index < 4 * kKeyCount; ++index) {
      const std::string name = std::to_string(index);
      if (session.put({"other", name}, {})) {
        ASSERT_THAT(session.erase({"other", name}), IsOk());
      }
    }
  }
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  EXPECT_EQ(list_lost_keys(session), lost_names);
  EXPECT_THAT(get_or_throw(open_inspector().check()).problems,
              testing::ElementsAre("512 index slots have lost their memory"));
}

TEST_P(LostIndexTest, NoMalformedSlotMakesItsKeyAbsent) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Inspector inspector = open_inspector();
  put_keys(session);
  const std::vector<std::uint64_t> earlier_words = read_index();
  ASSERT_THAT(session.put({"t", "key"}, {}), IsOk());
  const std::vector<std::uint64_t> words = read_index();
  const std::size_t index = std::ranges::mismatch(words, earlier_words).in1 - words.begin();
  std::vector<std::uint64_t> stores{0, 1, kAllOnes, earlier_words[index] ^ 1 << 17,
                                    words[index] ^ Slot::kTentativeBit};
  std::mt19937_64 random(1);
  std::generate_n(std::back_inserter(stores), 64, random);
  for (const std::uint64_t word : stores) {
    SCOPED_TRACE(testing::Message() << std::hex << words[index] << " became " << word);
    overwrite_slot(index, word);
    ASSERT_EQ(get_answer(session, {"t", "key"}), "corrupt");
    ASSERT_NE(get_or_throw(inspector.check()).problem_count, 0);
    ASSERT_THAT(session.scan({}, [](const ScanEntry&) { return true; }),
                FailsWith(ErrorCode::corrupt));
    ASSERT_THAT(session.erase({"t", "key"}), FailsWith(ErrorCode::corrupt));
  }
}

TEST_P(LostIndexTest, RepairGivesUpOnlyTheLostKeys) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  put_keys(session);
  EXPECT_EQ(get_or_throw(detail::Access::erase_damaged_slots(session)), 0);
  punch_hole(PoolOffset{round_up(to_integer(layout_.index.offset), 4096)}, 4096);
  const std::vector<std::string> lost_names = list_lost_keys(session);
  EXPECT_EQ(get_or_throw(detail::Access::erase_damaged_slots(session)), 512);
  expect_consistent();
  for (const std::string& name : lost_names)
    ASSERT_THAT(session.put({"t", name}, to_bytes(name), kAbsent), IsOk());
  EXPECT_THAT(list_lost_keys(session), testing::IsEmpty());
}

TEST_P(LostIndexTest, PagesAreServedWithoutAnyIndex) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  CountingSource source("s", 3 * kMebibyte);
  source.read_all(session);
  punch_hole(layout_.index.offset, layout_.index.bucket_count * kLineBytes);
  EXPECT_GE(source.read_all(session), 3 * kMebibyte);
  EXPECT_THAT(session.put({"t", "new"}, {}), FailsWith(ErrorCode::corrupt, "lost its memory"));
}

INSTANTIATE_TEST_SUITE_P(FingerprintBits, LostIndexTest, testing::Values(16, 2));

TEST_F(IndexDamageTest, LostSlotAffectsOnlyTheKeysOfItsBucket) {
  format_pool(64, {});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const auto count_corrupt_keys = [&] {
    int corrupt_count = 0;
    for (int index = 0; index < kKeyCount; ++index)
      corrupt_count += get_answer(session, {"t", std::to_string(index)}) == "corrupt" ? 1 : 0;
    return corrupt_count;
  };
  overwrite_slot(0, kLostSlot.get_word());
  const int expected_count = count_corrupt_keys();
  ASSERT_GT(expected_count, 0);
  for (int index = 0; index < 200; ++index)
    CountingSource(std::to_string(index), 1).read_all(session);
  EXPECT_EQ(count_corrupt_keys(), expected_count);
}

TEST_F(IndexDamageTest, SparsePoolKeepsItsZeroSlots) {
  format_pool(4096, {.empty_slot_word = 0});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  put_keys(session);
  EXPECT_THAT(list_lost_keys(session), testing::IsEmpty());
  ASSERT_THAT(session.erase({"t", "0"}), IsOk());
  EXPECT_EQ(get_answer(session, {"t", "0"}), "not_found");
  expect_consistent();
}

TEST_F(IndexDamageTest, PoolIsFullyAllocatedOrRefused) {
  const std::filesystem::path path = directory_ / "pool";
  EXPECT_THAT(create_pool(path, {.pool_bytes = std::uint64_t{8} << 40, .index_capacity = 4096}),
              FailsWith(ErrorCode::full));
  ASSERT_THAT(create_pool(path, {.pool_bytes = 64 * kMebibyte}), IsOk());
  struct stat file_status{};
  ASSERT_EQ(::stat(path.c_str(), &file_status), 0);
  EXPECT_GE(file_status.st_blocks * 512, file_status.st_size);
}

TEST_F(IndexDamageTest, MissInABucketThatWasFullLoadsNoObject) {
  format_pool(64, {});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (int index = 0; index < 1000; ++index)
    std::ignore = session.put({"t", std::to_string(index)}, {});
  ASSERT_THAT(session.erase({"t", "0"}), IsOk());
  // A miss that loaded any object would report it as damaged.
  punch_hole(layout_.data_begin, layout_.get_data_bytes());
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ(get_answer(session, {"other", std::to_string(index)}), "not_found");
}

// A lookup first loads only as much of a large block as its own key needs.
TEST_F(IndexDamageTest, LargeValueOfALongerKeyIsNoDamage) {
  format_pool(8, {.fingerprint_bits = 1});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string long_name(kMaxKeyBytes, 'k');
  const std::string value(100'000, 'v');
  ASSERT_THAT(session.put({"t", long_name}, to_bytes(value)), IsOk());
  EXPECT_EQ(get_answer(session, {"t", "k"}), "not_found");
  ASSERT_THAT(session.put({"t", "k"}, to_bytes(value)), IsOk());
  EXPECT_EQ(get_answer(session, {"t", "k"}), value.substr(0, 100));
  EXPECT_EQ(get_answer(session, {"t", long_name}), value.substr(0, 100));
}

// With two buckets and one fingerprint, the index cannot tell any two keys apart.
class DestroyedHeaderTest : public IndexDamageTest {
 protected:
  static constexpr Key kDamagedKey{"a", "key"};
  static constexpr Key kIntactKey{"b", "key"};
  static constexpr Key kAbsentKey{"c", "key"};

  void SetUp() override {
    format_pool(8, {.fingerprint_bits = 1});
    Node writer = join_node(0);
    Session session = get_or_throw(writer.open_session());
    ASSERT_THAT(session.put(kDamagedKey, to_bytes("secret of a")), IsOk());
    std::array<std::uint64_t, kPairSlotCount> words{};
    ASSERT_EQ(
        ::pread(file_.get(), words.data(), sizeof words, get_file_offset(layout_.index.offset)),
        sizeof words);
    ASSERT_THAT(session.put(kIntactKey, to_bytes("value of b")), IsOk());
    // The key and the value after the header stay readable.
    punch_hole(Slot(std::ranges::max(words)).get_offset(), 32);
    session_.emplace(get_or_throw(node_.emplace(join_node(1)).open_session()));
  }

  std::optional<Node> node_;
  std::optional<Session> session_;
};

TEST_F(DestroyedHeaderTest, NoTenantGetsItsBytesAndIntactValuesAreUnaffected) {
  EXPECT_EQ(get_answer(*session_, kDamagedKey), "corrupt");
  EXPECT_EQ(get_answer(*session_, kAbsentKey), "corrupt");
  EXPECT_EQ(get_answer(*session_, kIntactKey), "value of b");
  ASSERT_THAT(session_->put(kIntactKey, to_bytes("second value of b")), IsOk());
  EXPECT_EQ(get_answer(*session_, kDamagedKey), "corrupt");

  EXPECT_THAT(session_->erase(kDamagedKey), FailsWith(ErrorCode::corrupt, "rackpool repair"));
  EXPECT_EQ(get_or_throw(detail::Access::erase_damaged_slots(*session_)), 1);
  EXPECT_EQ(get_answer(*session_, kDamagedKey), "not_found");
  EXPECT_EQ(get_answer(*session_, kAbsentKey), "not_found");
  EXPECT_EQ(get_answer(*session_, kIntactKey), "second value of b");
  expect_consistent();
  ASSERT_THAT(session_->erase(kIntactKey), IsOk());
  expect_all_free();
}

TEST_F(DestroyedHeaderTest, NoWriteOfAnotherKeyMakesItsKeyAbsent) {
  EXPECT_THAT(session_->put(kAbsentKey, {}, kAbsent), FailsWith(ErrorCode::corrupt));
  EXPECT_THAT(session_->erase(kAbsentKey), FailsWith(ErrorCode::corrupt));
  for (const bool is_atomic : {false, true}) {
    Write write{kAbsentKey, to_bytes("value of c")};
    ASSERT_THAT(is_atomic ? session_->put_atomic({&write, 1}) : session_->put_batch({&write, 1}),
                IsOk());
    EXPECT_EQ(get_answer(*session_, kAbsentKey), "value of c");
    EXPECT_EQ(get_answer(*session_, kDamagedKey), "corrupt");
    ASSERT_THAT(session_->erase(kAbsentKey), IsOk());
    EXPECT_EQ(get_answer(*session_, kDamagedKey), "corrupt");
  }
  EXPECT_EQ(get_answer(*session_, kIntactKey), "value of b");
}

TEST_F(DestroyedHeaderTest, ItsKeyGetsANewSlotThatTheRepairKeeps) {
  ASSERT_THAT(session_->put(kDamagedKey, to_bytes("second value of a")), IsOk());
  EXPECT_EQ(get_answer(*session_, kDamagedKey), "second value of a");
  // Otherwise a node that still caches the old object could return it.
  EXPECT_EQ(
      std::ranges::count_if(read_index(), [](auto word) { return Slot(word).is_destroyed(); }), 1);
  EXPECT_EQ(get_or_throw(detail::Access::erase_damaged_slots(*session_)), 1);
  EXPECT_EQ(get_answer(*session_, kDamagedKey), "second value of a");
  expect_consistent();
}

}  // namespace
}  // namespace rackpool::test
