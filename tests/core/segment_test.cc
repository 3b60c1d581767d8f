// The life cycle of segments: sealing, sharing, cleaning, and damage to the words that steer them.
#include <fcntl.h>

#include "core/fabric/pool_file/pool_file.h"
#include "core/heap/segment_state.h"
#include "core/hooked_port.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "page_cache/page_fixture.h"

namespace rackpool {

struct SegmentCleanerAccess {
  static LinkedObject& get_first_object(SegmentCleaner& cleaner) { return cleaner.objects_.at(0); }
  static bool has_changes(const SegmentCleaner& cleaner) { return !cleaner.changes_.empty(); }
  static WordOperation& get_first_change(SegmentCleaner& cleaner) { return cleaner.changes_.at(0); }
};

}  // namespace rackpool

namespace rackpool::test {
namespace {

constexpr std::uint64_t kSegmentBytes = 256 << 10;
constexpr std::uint64_t kSegmentCount = 32;
constexpr std::size_t kValueBytes = 2000;
constexpr int kKeyCount = 1500;

class SegmentTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.pool_bytes = kSegmentCount * kSegmentBytes, .segment_bytes = kSegmentBytes});
    layout_ = get_or_throw(Layout::parse(get_or_throw(open_fabric({directory_}))->get_geometry()));
    file_ = FileDescriptor(::open((directory_ / "pool").c_str(), O_RDWR | O_CLOEXEC));
  }

  [[nodiscard]] off_t get_file_offset(PoolOffset offset) const {
    return PoolFileLayout(layout_.geometry).address_space + to_integer(offset);
  }
  [[nodiscard]] std::uint64_t read_word(PoolOffset offset) const {
    std::uint64_t word = 0;
    EXPECT_EQ(::pread(file_.get(), &word, sizeof word, get_file_offset(offset)), sizeof word);
    return word;
  }
  void write_word(PoolOffset offset, std::uint64_t word) const {
    ASSERT_EQ(::pwrite(file_.get(), &word, sizeof word, get_file_offset(offset)), sizeof word);
  }
  [[nodiscard]] std::vector<Segment> list_used_segments() const {
    std::vector<Segment> segments;
    for (std::uint32_t id = 0; id < kSegmentCount; ++id) {
      const std::uint64_t word = read_word(layout_.geometry.get_permission_offset(SegmentId{id}));
      if (word != 0) segments.push_back({SegmentId{id}, Permission::decode(word)});
    }
    return segments;
  }

  static void write_values(Session& session, std::string_view tenant, int count) {
    for (int index = 0; index < count; ++index) {
      get_or_throw(
          session.put({tenant, std::to_string(index)}, to_bytes(make_value(index, kValueBytes))));
    }
  }
  static void verify_and_erase_values(Session& session, std::string_view tenant, int count) {
    for (int index = 0; index < count; ++index) {
      const std::string name = std::to_string(index);
      ASSERT_EQ(get_or_throw(session.get_string({tenant, name})), make_value(index, kValueBytes));
      get_or_throw(session.erase({tenant, name}));
    }
  }
  // Writes three times the size of the pool.
  static void reuse_free_segments(Session& session) {
    for (int round = 0; round < 8; ++round) write_values(session, "churn", kKeyCount);
    verify_and_erase_values(session, "churn", kKeyCount);
  }

  Layout layout_{};
  FileDescriptor file_;
};

TEST_F(SegmentTest, OpenDraftDoesNotDelaySealing) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Draft draft = get_or_throw(session.allocate({"tenant", "draft"}, 100));
  write_values(session, "tenant", 1);
  EXPECT_TRUE(wait_until([this] { return get_status().nodes[0].exposed_bytes == 0; }));
  ASSERT_THAT(session.publish(std::move(draft)), IsOk());
  EXPECT_EQ(get_or_throw(session.get_string({"tenant", "draft"})), std::string(100, '\0'));
  EXPECT_TRUE(wait_until([this] { return get_status().nodes[0].exposed_bytes == 0; }));
}

TEST_F(SegmentTest, DraftsOfOneNodeCannotExceedThePool) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::vector<Draft> drafts;
  while (drafts.size() < 2 * kSegmentCount) {
    Result<Draft> draft = session.allocate({"tenant", "key"}, kSegmentBytes - 4096);
    if (has_error(draft, ErrorCode::full)) break;
    drafts.push_back(get_or_throw(std::move(draft)));
  }
  EXPECT_NEAR(drafts.size(), kSegmentCount - 1, 1);
  drafts.clear();
  EXPECT_THAT(session.allocate({"tenant", "key"}, kSegmentBytes - 4096), IsOk());
}

TEST_F(SegmentTest, ShortLivedWritersShareOneSegmentAndNeedNoRecovery) {
  std::atomic<int> recovery_count = 0;
  Node observer =
      get_or_throw(Node::join({.location = {directory_}, .on_event = [&](const NodeEvent& event) {
                                 if (event.kind == NodeEvent::Kind::recovered) ++recovery_count;
                               }}));
  for (int index = 0; index < 30; ++index) {
    Node node = get_or_throw(Node::join({.location = {directory_}}));
    get_or_throw(get_or_throw(node.open_session()).put({"tenant", std::to_string(index)}, {}));
    if (index % 2 == 0) std::this_thread::sleep_for(10ms);
  }
  const std::uint64_t epoch = get_status().epoch;
  ASSERT_TRUE(wait_until([&] { return get_status().safe_epoch > epoch + 20; }));
  EXPECT_EQ(recovery_count, 0);
  EXPECT_EQ(list_used_segments().size(), 1);
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, 30);
}

TEST_F(SegmentTest, OverwrittenSegmentsAreFreedAlthoughNoSpaceIsNeeded) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  // Each round leaves one value behind in about half a segment.
  for (int round = 0; round < 20; ++round) {
    write_values(session, "overwritten", 60);
    write_values(session, std::to_string(round), 1);
  }
  EXPECT_TRUE(wait_until([this] { return list_used_segments().size() <= 3; }));
  for (int round = 0; round < 20; ++round)
    verify_and_erase_values(session, std::to_string(round), 1);
}

TEST_F(SegmentTest, PagesInTheOpenSegmentOfAFailedNodeStayCached) {
  Node survivor = join_node(0);
  Node victim = join_node(1);
  Session session = get_or_throw(victim.open_session());
  CountingSource source("source", 10'000);
  source.read_all(session);
  get_or_throw(open_inspector().inject_fault(NodeId{1}, LinkFault::cut));
  ASSERT_TRUE(wait_until([this] {
    return get_status().nodes[1].is_revoked &&
           std::ranges::all_of(list_used_segments(), &Segment::is_closed);
  }));
  session = get_or_throw(survivor.open_session());
  EXPECT_EQ(source.read_all(session), 0);
}

TEST_F(SegmentTest, CleanerThatMakesNoProgressIsOvertaken) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  write_values(session, "tenant", 2 * kKeyCount);
  for (const Segment& segment : list_used_segments()) {
    write_word(layout_.segment_words + to_integer(segment.id) * sizeof(SegmentWords) +
                   offsetof(SegmentWords, cleaner),
               get_status().epoch << 32 | 1);
  }
  write_values(session, "tenant", 2 * kKeyCount);
  verify_and_erase_values(session, "tenant", 2 * kKeyCount);
  expect_all_free();
}

struct StrayStore {
  const char* name;
  // An offsetof in SegmentWords, or nullopt for the permission word.
  std::optional<std::size_t> field_position;
  std::uint64_t (*change_word)(std::uint64_t word);

  friend std::ostream& operator<<(std::ostream& stream, const StrayStore& store) {
    return stream << store.name;
  }
};

template <std::uint64_t kWord>
std::uint64_t replace_word(std::uint64_t) {
  return kWord;
}
template <std::uint64_t kLabel>
std::uint64_t flip_label(std::uint64_t word) {
  return word ^ kLabel << Permission::kLabelShift;
}
std::uint64_t shorten_prefix(std::uint64_t word) {
  Permission permission = Permission::decode(word);
  permission.sealed_bytes = kSealBytes;
  return permission.encode();
}

class StrayStoreTest : public SegmentTest, public testing::WithParamInterface<StrayStore> {};

TEST_P(StrayStoreTest, LosesNoValueAndLeaksNoSegment) {
  // It keeps the pool running, because a changed word of a stopped pool makes its file torn.
  const Node idle_node = join_node(2);
  {
    Node writer = join_node(1);
    Session session = get_or_throw(writer.open_session());
    write_values(session, "tenant", kKeyCount);
  }
  const StrayStore& store = GetParam();
  for (const Segment& segment : list_used_segments()) {
    const PoolOffset offset = store.field_position
                                  ? layout_.segment_words +
                                        to_integer(segment.id) * sizeof(SegmentWords) +
                                        *store.field_position
                                  : layout_.geometry.get_permission_offset(segment.id);
    write_word(offset, store.change_word(read_word(offset)));
  }
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  reuse_free_segments(session);
  verify_and_erase_values(session, "tenant", kKeyCount);
  // Every segment is usable again.
  constexpr int kFullCount = kSegmentCount * kSegmentBytes / 2048 * 85 / 100;
  write_values(session, "tenant", kFullCount);
  verify_and_erase_values(session, "tenant", kFullCount);
  expect_consistent();
}

INSTANTIATE_TEST_SUITE_P(
    Words, StrayStoreTest,
    testing::Values(
        StrayStore{"ZeroPermission", {}, replace_word<0>},
        StrayStore{"OnePermission", {}, replace_word<1>},
        StrayStore{"RandomPermission", {}, replace_word<0x8f3c71a6d24b95e7>},
        StrayStore{"ShortPrefix", {}, shorten_prefix},
        StrayStore{"PageLabel", {}, flip_label<kValueLabel | kPageLabel>},
        StrayStore{"RetiredLabel", {}, flip_label<kRetiredLabel>},
        StrayStore{"CopyLabel", {}, flip_label<kCopyLabel>},
        StrayStore{"ZeroGarbage", offsetof(SegmentWords, garbage), replace_word<0>},
        StrayStore{"OnesCleaner", offsetof(SegmentWords, cleaner), replace_word<kAllOnes>},
        StrayStore{"OnesAuxiliary", offsetof(SegmentWords, auxiliary), replace_word<kAllOnes>},
        StrayStore{"ZeroSummary", offsetof(SegmentWords, summary), replace_word<0>}),
    testing::PrintToStringParamName());

// Stray stores whose words are well-formed. Node 0 survives, and node 1 may fail.
class PlausibleWordTest : public SegmentTest {
 protected:
  void SetUp() override {
    SegmentTest::SetUp();
    for (const std::uint32_t id : {0, 1}) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
    }
  }

  Member& get_member(std::size_t id) {
    return detail::Access::get_state(sessions_[id]).get_member();
  }
  void wait_until_all_closed() {
    ASSERT_TRUE(wait_until(
        [this] { return std::ranges::all_of(list_used_segments(), &Segment::is_closed); }));
  }
  // Moves every value once.
  void clean_only_segment() {
    wait_until_all_closed();
    const std::vector<Segment> segments = list_used_segments();
    ASSERT_EQ(segments.size(), 1);
    Member& member = get_member(0);
    const Garbage garbage{segments[0].id, kSegmentBytes, 0};
    member.cleaning.enqueue_segments(member.segments.add_garbage({&garbage, 1}));
    ASSERT_TRUE(wait_until([&] { return member.segments.load_state(garbage.segment).is_free(); }));
  }
  void flip_slot_bit(const Key& key, int bit) {
    const Probe probe(layout_, ObjectKind::value, key);
    for (std::size_t position = 0; position < kPairSlotCount; ++position) {
      const PoolOffset offset = probe.buckets.get_slot_offset(position);
      if (Slot(read_word(offset)).get_tag() == probe.tag)
        return write_word(offset, read_word(offset) ^ std::uint64_t{1} << bit);
    }
    FAIL() << "the key '" << key.name << "' has no slot";
  }
  void fail_and_recover_node() {
    get_or_throw(open_inspector().inject_fault(NodeId{1}, LinkFault::cut));
    wait_until_all_closed();
  }

  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
  DestinationClaims claims_;
};

TEST_F(PlausibleWordTest, SmallerSizeClassInASlotLosesNoValue) {
  // Blocks of six and of two lines. The stray store removes two lines from the first.
  const std::string first = make_value(1, 5 * kLineBytes);
  const std::string second = make_value(2, kLineBytes);
  get_or_throw(sessions_[0].put({"tenant", "first"}, to_bytes(first)));
  get_or_throw(sessions_[0].put({"tenant", "second"}, to_bytes(second)));
  flip_slot_bit({"tenant", "first"}, Slot::kClassShift + 1);
  clean_only_segment();
  clean_only_segment();
  reuse_free_segments(sessions_[0]);
  EXPECT_EQ(get_or_throw(sessions_[1].get_string({"tenant", "second"})), second);
  EXPECT_EQ(get_or_throw(sessions_[1].get_string({"tenant", "first"})), first);
}

TEST_F(PlausibleWordTest, AuditDoesNotEraseAValueWhoseSlotHasThePageKind) {
  write_values(sessions_[0], "tenant", 1);
  flip_slot_bit({"tenant", "0"}, Slot::kTagShift);
  wait_until_all_closed();
  get_member(0).segments.request_audit(list_used_segments());
  wait_until_all_closed();
  EXPECT_THAT(sessions_[1].get_string({"tenant", "0"}), FailsWith(ErrorCode::corrupt));
}

TEST_F(PlausibleWordTest, TakeoverFreesNoSegmentThatWasNeverRetired) {
  write_values(sessions_[0], "tenant", 100);
  wait_until_all_closed();
  const Permission retired{sessions_[1].get_incarnation(), false, kValueLabel | kRetiredLabel};
  for (const Segment& segment : list_used_segments())
    write_word(layout_.geometry.get_permission_offset(segment.id), retired.encode());
  fail_and_recover_node();
  reuse_free_segments(sessions_[0]);
  verify_and_erase_values(sessions_[0], "tenant", 100);
}

TEST_F(PlausibleWordTest, TakeoverKeepsCopiesBeyondAShortenedPrefix) {
  write_values(sessions_[0], "tenant", 50);
  wait_until_all_closed();
  Member& member = get_member(1);
  SegmentCleaner cleaner(member.port, member.layout, member.runtime, member.segments,
                         member.membership.get_sections(), member.damage, claims_);
  const SegmentState victim = member.segments.load_state(list_used_segments().at(0).id);
  ASSERT_TRUE(cleaner.clean_segment(victim, [] { return true; }).retired);
  for (const Segment& segment : list_used_segments()) {
    const PoolOffset offset = layout_.geometry.get_permission_offset(segment.id);
    if (segment.permission.is_writable) write_word(offset, shorten_prefix(read_word(offset)));
  }
  fail_and_recover_node();
  reuse_free_segments(sessions_[0]);
  verify_and_erase_values(sessions_[0], "tenant", 50);
}

// Stray stores into the private lists of a cleaner.
class CleanerListTest : public PlausibleWordTest {
 protected:
  void SetUp() override {
    PlausibleWordTest::SetUp();
    write_values(sessions_[0], "tenant", 50);
    wait_until_all_closed();
    Member& member = get_member(1);
    port_ = std::make_unique<HookedPort>(member.port);
    cleaner_ =
        std::make_unique<SegmentCleaner>(*port_, member.layout, member.runtime, member.segments,
                                         member.membership.get_sections(), member.damage, claims_);
  }

  void clean_and_verify_values(const std::function<bool()>& on_progress = [] { return true; }) {
    const SegmentState victim = get_member(1).segments.load_state(list_used_segments().at(0).id);
    EXPECT_FALSE(cleaner_->clean_segment(victim, on_progress).retired);
    cleaner_->close_destination();
    reuse_free_segments(sessions_[0]);
    verify_and_erase_values(sessions_[0], "tenant", 50);
  }

  std::unique_ptr<HookedPort> port_;
  std::unique_ptr<SegmentCleaner> cleaner_;
};

TEST_F(CleanerListTest, DamagedOperandIsNotWrittenToASlot) {
  // The claim is checked between the planning and the execution of the changes.
  port_->before_execute = [this] {
    if (SegmentCleanerAccess::has_changes(*cleaner_))
      SegmentCleanerAccess::get_first_change(*cleaner_).operand = 0;
  };
  clean_and_verify_values();
}

TEST_F(CleanerListTest, DamagedExpectedWordDoesNotRetireTheVictim) {
  port_->before_execute_unordered = [this] {
    SegmentCleanerAccess::get_first_change(*cleaner_).expected = 0;
  };
  clean_and_verify_values();
}

TEST_F(CleanerListTest, OperandDamagedDuringExecutionIsNotWrittenToASlot) {
  port_->before_execute_unordered = [this] {
    SegmentCleanerAccess::get_first_change(*cleaner_).operand = 0;
  };
  const SegmentState victim = get_member(1).segments.load_state(list_used_segments().at(0).id);
  EXPECT_FALSE(cleaner_->clean_segment(victim, [] { return true; }).retired);
  EXPECT_FALSE(get_member(1).port.is_attached());
  verify_and_erase_values(sessions_[0], "tenant", 50);
}

TEST_F(CleanerListTest, DamagedBucketBufferDoesNotRetireTheVictim) {
  // The stray stores repeat, always into the same buffer.
  const std::uint64_t* damaged_buffer = nullptr;
  port_->after_load_word_lines = [&](std::span<std::uint64_t> words) {
    if (damaged_buffer == nullptr) damaged_buffer = words.data();
    if (damaged_buffer == words.data()) std::ranges::fill(words.first(kPairSlotCount), 0);
  };
  clean_and_verify_values();
}

TEST_F(CleanerListTest, DamagedSlotOffsetDoesNotRetireTheVictim) {
  clean_and_verify_values([this] {
    SegmentCleanerAccess::get_first_object(*cleaner_).offset = layout_.segment_words;
    return true;
  });
}

}  // namespace
}  // namespace rackpool::test
