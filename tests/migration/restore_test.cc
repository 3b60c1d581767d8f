// After `restore_pool`, a file with pages of different ages keeps every value that is intact.
#include <fstream>
#include <map>
#include <random>
#include <set>

#include "core/fabric/pool_file/pool_file.h"
#include "core/index/object_format.h"
#include "core/index/slot.h"
#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"

namespace rackpool::migration {
namespace {

constexpr int kKeyCount = 1500;
constexpr std::size_t kPageBytes = 4096;

// Returns the committed slots by their offset.
std::map<PoolOffset, Slot> read_slots(const PoolFile& file, const Layout& layout) {
  std::vector<std::uint64_t> words((layout.index.get_end_offset() - layout.index.offset) /
                                   kWordBytes);
  get_or_throw(file.read_words(layout.index.offset, words));
  std::map<PoolOffset, Slot> slots;
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (const Slot slot(words[index]); slot.is_committed())
      slots[layout.index.offset + index * kWordBytes] = slot;
  }
  return slots;
}

std::set<SegmentId> list_unreferenced_segments(const PoolFile& file, const Layout& layout) {
  std::set<SegmentId> segments;
  for (std::uint32_t id = 0; id < layout.geometry.segment_count; ++id)
    segments.insert(SegmentId{id});
  for (const auto& [offset, slot] : read_slots(file, layout))
    segments.erase(layout.get_segment_id(slot.get_offset()));
  return segments;
}

// Moves one value to the start of each free segment, as if an old slot referenced it there.
// Unless `leaves_gap`, all free space then follows the last value of its segment.
void reference_all_segments(const PoolFile& file, const Layout& layout, bool leaves_gap) {
  std::map<PoolOffset, Slot> slots = read_slots(file, layout);
  const PoolFileLayout positions(layout.geometry);
  for (const SegmentId segment : list_unreferenced_segments(file, layout)) {
    const auto [first, last] = std::ranges::minmax_element(
        slots, {}, [](const auto& pair) { return pair.second.get_offset(); });
    const auto entry = slots.extract(leaves_gap ? first : last);
    const Slot slot = entry.mapped();
    const PoolOffset offset = layout.get_segment_offset(segment);
    std::vector<std::byte> block(slot.get_block_bytes());
    get_or_throw(file.read_bytes(positions.get_position(slot.get_offset()), block));
    relocate_object(block, slot.get_offset(), offset);
    get_or_throw(file.write_bytes(positions.get_position(offset), block));
    const std::uint64_t word = Slot(slot.get_tag(), offset, slot.get_size_class()).get_word();
    get_or_throw(file.write_words(entry.key(), {&word, 1}));
  }
}

class RestoreTest : public test::RackFixture, public testing::WithParamInterface<unsigned> {
 protected:
  // A value depends only on its key and size, so that each read can be verified.
  void put_value(Session& session, int index) {
    get_or_throw(session.put({"a", std::to_string(index)},
                             to_bytes(test::make_value(index, random_() % 1000))));
  }

  void change_random_keys(Session& session, int change_count) {
    for (int count = 0; count < change_count; ++count) {
      const int index = static_cast<int>(random_() % kKeyCount);
      if (count % 3 == 0) {
        std::ignore = session.erase({"a", std::to_string(index)});
      } else if (count % 50 == 1 && GetParam() % 2 == 0) {
        std::ignore = page_cache::insert_page(session, {"a", std::to_string(random_())},
                                              to_bytes(test::make_value(0, 20'000)));
      } else {
        put_value(session, index);
      }
    }
  }

  [[nodiscard]] std::string read_pool_file() const {
    std::string bytes(file_size(path_), '\0');
    std::ifstream(path_).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  void create_small_rack() {
    create_rack({.pool_bytes = 2 * test::kMebibyte,
                 .application_count = 1,
                 .index_capacity = 4000,
                 .lock_capacity = 16,
                 .segment_bytes = 64 << 10});
  }

  // Each page comes from a random one of several copies, which were made while the pool was in use.
  void write_torn_pool() {
    create_small_rack();
    std::vector<std::string> copies;
    {
      Node node = join_node(0);
      Session session = get_or_throw(node.open_session());
      while (copies.size() < 8) {
        change_random_keys(session, copies.empty() ? 6000 : 1000);
        copies.push_back(read_pool_file());
      }
    }
    std::fstream file(path_);
    for (std::size_t offset = 0; offset < copies[0].size(); offset += kPageBytes) {
      file << copies[random_() % copies.size()].substr(offset, kPageBytes);
    }
  }

  static std::map<int, std::string> read_intact_values(Session& session) {
    std::map<int, std::string> values;
    for (int index = 0; index < kKeyCount; ++index) {
      const Result<std::string> value = session.get_string({"a", std::to_string(index)});
      if (!value) continue;
      EXPECT_TRUE(*value == test::make_value(index, value->size())) << "key " << index;
      values[index] = *value;
    }
    return values;
  }

  const std::filesystem::path path_ = directory_ / "pool";
  std::mt19937 random_{GetParam()};
};

TEST_P(RestoreTest, IntactValuesSurviveLaterWritesAndStayErased) {
  write_torn_pool();
  ASSERT_THAT(restore_pool(path_), IsOk());
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  const std::map<int, std::string> values = read_intact_values(session);
  EXPECT_GT(values.size(), kKeyCount / 10);
  for (int count = 0; count < 10'000; ++count) put_value(session, kKeyCount + count % 100);
  EXPECT_TRUE(read_intact_values(session) == values);

  for (const auto& [index, value] : values) {
    get_or_throw(session.erase({"a", std::to_string(index)}));
    ASSERT_THAT(session.get_string({"a", std::to_string(index)}), FailsWith(ErrorCode::not_found));
  }
  get_or_throw(page_cache::evict_all_pages(session));
  for (int count = 0; count < 100; ++count) {
    get_or_throw(session.erase({"a", std::to_string(kKeyCount + count)}));
  }
  expect_all_free();
}

TEST_P(RestoreTest, AFlippedBitOfASlotDoesNotMakeItsKeyAbsent) {
  create_small_rack();
  // The kind, the tentative bit and the fingerprint.
  constexpr int kFirstTagBit = 46;
  constexpr int kTagBitCount = 18;
  {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    for (int index = 0; index < kTagBitCount; ++index) put_value(session, index);
  }
  {
    const PoolFile file = get_or_throw(PoolFile::open(path_));
    const Layout layout = get_or_throw(Layout::parse(file.get_geometry()));
    for (int bit = kFirstTagBit; const auto& [offset, slot] : read_slots(file, layout)) {
      const std::uint64_t word = slot.get_word() ^ std::uint64_t{1} << bit++;
      if (Slot(word).get_fingerprint() != 0) get_or_throw(file.write_words(offset, {&word, 1}));
    }
  }
  ASSERT_THAT(restore_pool(path_), IsOk());
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (int index = 0; index < kTagBitCount; ++index) {
    EXPECT_THAT(session.get_string({"a", std::to_string(index)}),
                testing::AnyOf(IsOk(), FailsWith(ErrorCode::corrupt)));
  }
}

TEST_P(RestoreTest, AnOverwrittenSlotDoesNotMakeItsKeyAbsent) {
  create_small_rack();
  constexpr int kValueCount = 200;
  {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    for (int index = 0; index < kValueCount; ++index) put_value(session, index);
  }
  {
    const PoolFile file = get_or_throw(PoolFile::open(path_));
    const Layout layout = get_or_throw(Layout::parse(file.get_geometry()));
    for (int index = 0; const auto& [offset, slot] : read_slots(file, layout)) {
      if (to_integer(offset) % kLineBytes != 0) continue;
      std::array<std::uint64_t, kWordsPerLine> words{};
      get_or_throw(file.read_words(offset, words));
      // The fingerprint alone, the whole tag, or the whole word.
      const std::array low_bits{slot.get_word() & Slot::kRangeMask,
                                (slot.get_word() & Slot::kRangeMask) | (random_() % 4)
                                                                           << Slot::kTagShift,
                                std::uint64_t{0x7f3a'5c01'2340}};
      const std::uint64_t fingerprint =
          slot.get_fingerprint() ^ (slot.get_fingerprint() == 0xff ? 0xff00 : 0xff);
      words[0] = fingerprint << 48 | low_bits[index++ % low_bits.size()];
      get_or_throw(file.write_words(offset, words));
    }
  }
  ASSERT_THAT(restore_pool(path_), IsOk());
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (int index = 0; index < kValueCount; ++index) {
    EXPECT_THAT(session.get_string({"a", std::to_string(index)}),
                testing::AnyOf(IsOk(), FailsWith(ErrorCode::corrupt)));
  }
}

TEST_P(RestoreTest, EmptiesOneSegmentIfSlotsReferenceAll) {
  create_small_rack();
  std::map<int, std::string> values;
  {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    for (int index = 0; index < 50; ++index) put_value(session, index);
    values = read_intact_values(session);
  }
  {
    const PoolFile file = get_or_throw(PoolFile::open(path_));
    const Layout layout = get_or_throw(Layout::parse(file.get_geometry()));
    reference_all_segments(file, layout, GetParam() % 2 == 0);
    ASSERT_THAT(list_unreferenced_segments(file, layout), testing::IsEmpty());
    ASSERT_THAT(restore_pool(path_), IsOk());
    EXPECT_THAT(list_unreferenced_segments(file, layout), testing::SizeIs(1));
  }
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  for (int count = 0; count < 10'000; ++count) put_value(session, kKeyCount + count % 100);
  EXPECT_TRUE(read_intact_values(session) == values);
}

INSTANTIATE_TEST_SUITE_P(, RestoreTest, testing::Range(0U, 4U));

}  // namespace
}  // namespace rackpool::migration
