#include "fabric/contract_suite.h"

#include <random>

#include "core/base/hash.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using Kind = WordOperation::Kind;
using ByteVector = std::vector<std::byte>;

const Geometry kGeometry = make_test_geometry();
const PoolOffset kControl = kGeometry.get_control_offset();
constexpr TestPort::Options kAdversarial{.cache_mode = CacheMode::adversarial};

// Defines a test whose body has the parameters `fabric` and `runtime`.
#define CONTRACT_TEST(name)                                              \
  struct name {                                                          \
    static void run(Fabric& fabric, Runtime& runtime);                   \
  };                                                                     \
  TEST_P(FabricContract, name) { GetParam().run(kGeometry, name::run); } \
  void name::run(Fabric& fabric, [[maybe_unused]] Runtime& runtime)

bool is_native() { return FabricContract::GetParam().is_native; }

void run_threads(Runtime& runtime, int thread_count, const std::function<void(int)>& body) {
  std::vector<std::unique_ptr<Thread>> threads;
  threads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads.push_back(
        runtime.start_thread("contract", ThreadPriority::normal, [&body, index] { body(index); }));
  }
}

CONTRACT_TEST(AttachResetsTheRecordAndCountsIncarnations) {
  const PoolOffset record = kGeometry.get_record_offset(NodeId{3});
  TestPort observer(fabric, runtime, 0);
  TestPort first(fabric, runtime, 3);
  first.store_word(record + 8, 77);
  EXPECT_EQ(observer.load_word(record + 8), 77U);
  EXPECT_TRUE(has_error(fabric.attach({.node_id = NodeId{3}}), ErrorCode::conflict));
  EXPECT_TRUE(has_error(fabric.attach({.node_id = NodeId{8}}), ErrorCode::invalid_argument));

  const auto make_word = [] { return std::uint64_t{55}; };
  if (is_native()) first.detach();
  const auto second = fabric.attach({NodeId{3}, make_word, 60s, first.get_incarnation()}).value();
  EXPECT_GT(second->get_incarnation(), first.get_incarnation());
  EXPECT_EQ(get_node_id(second->get_incarnation()), NodeId{3});
  EXPECT_TRUE(observer.load_port_word(3).has_revoked(first.get_incarnation()));
  EXPECT_FALSE(first.is_attached());
  EXPECT_EQ(observer.load_word(record), 55U);
  EXPECT_EQ(observer.load_word(record + 8), 0U);
}

CONTRACT_TEST(BatchExecutesInOrder) {
  TestPort port(fabric, runtime, 0);
  std::array<WordOperation, 4> batch{{{Kind::fetch_add, kControl, 5},
                                      {Kind::compare_exchange, kControl, 9, 5},
                                      {Kind::compare_exchange, kControl, 1, 5},
                                      {Kind::load, kControl}}};
  port.execute(batch);
  EXPECT_EQ(batch[0].result, 0U);
  EXPECT_EQ(batch[1].result, 5U);
  EXPECT_EQ(batch[2].result, 9U);
  EXPECT_EQ(batch[3].result, 9U);
}

CONTRACT_TEST(ChainEndsAtItsFirstFailure) {
  TestPort port(fabric, runtime, 0);
  constexpr Kind kChained = Kind::chained_compare_exchange;
  std::array<WordOperation, 8> batch{{{kChained, kControl, 1, 0},
                                      {Kind::compare_exchange, kControl + 8, 2, 0},
                                      {kChained, kControl + 16, 3, 0},
                                      {kChained, kControl + 24, 4, 9},
                                      {kChained, kControl + 32, 5, 0},
                                      {kChained, kControl + 40, 6, 0},
                                      {Kind::compare_exchange, kControl + 48, 7, 0},
                                      {kChained, kControl + 48, 8, 7}}};
  port.execute(batch);
  constexpr std::array<std::uint64_t, 7> kExpectedWords{0, 2, 3, 0, 0, 0, 8};
  for (std::size_t index = 0; index < kExpectedWords.size(); ++index) {
    EXPECT_EQ(port.load_word(kControl + index * 8), kExpectedWords[index]) << index;
    EXPECT_EQ(batch[index].result == batch[index].expected, kExpectedWords[index] != 0) << index;
  }
  // No chain continues that of an earlier call.
  port->execute({batch.data(), 1});
  EXPECT_EQ(port.load_word(kControl), 0U);
}

CONTRACT_TEST(CommitStoresItsLinesAndExecutesItsOperations) {
  TestPort port(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = port.claim_segment(0);
  const ByteVector small = make_pattern(1, 128);
  const ByteVector large = make_pattern(2, 2048);
  std::array<WordOperation, 2> exchanges{
      {{Kind::compare_exchange, kControl, 1, 0}, {Kind::compare_exchange, kControl + 8, 2, 9}}};
  port->commit({{LineWrite{offset, small}, LineWrite{offset + 1024, large}}}, exchanges);
  EXPECT_EQ(exchanges[0].result, 0U);
  EXPECT_EQ(exchanges[1].result, 0U);
  EXPECT_EQ(reader.load_word(kControl), 1U);
  EXPECT_EQ(reader.load_word(kControl + 8), 0U);
  EXPECT_TRUE(reader.load_fresh_bytes(offset, small.size()) == small);
  EXPECT_TRUE(reader.load_fresh_bytes(offset + 1024, large.size()) == large);
}

CONTRACT_TEST(RangesAndWordsAreLoadedTogether) {
  TestPort port(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = port.claim_segment(0);
  const ByteVector lines = make_pattern(1, 2048);
  WordOperation addition{Kind::fetch_add, kControl + 8, 7};
  port->commit({{LineWrite{offset + 1024, lines}}}, {&addition, 1});
  const PoolOffset permission_offset = kGeometry.get_permission_offset(SegmentId{0});
  std::array<WordOperation, 2> loads{{{Kind::load, permission_offset}, {Kind::load, kControl + 8}}};
  ByteVector output(lines.size());
  reader->load_ranges_and_words({{LineRead{offset + 1024, output}}}, loads);
  EXPECT_TRUE(output == lines);
  EXPECT_EQ(loads[0].result, port.load_word(permission_offset));
  EXPECT_EQ(loads[1].result, 7U);

  reader.detach();
  reader->load_ranges_and_words({{LineRead{offset + 1024, output}}}, loads);
  EXPECT_TRUE(output == ByteVector(lines.size(), std::byte{0xff}));
  EXPECT_EQ(loads[1].result, kAllOnes);
}

CONTRACT_TEST(CommitKeepsItsChains) {
  TestPort port(fabric, runtime, 0);
  const PoolOffset offset = port.claim_segment(0);
  const ByteVector lines = make_pattern(1, 128);
  constexpr Kind kChained = Kind::chained_compare_exchange;
  std::array<WordOperation, 4> batch{{{Kind::compare_exchange, kControl, 1, 0},
                                      {kChained, kControl + 8, 2, 0},
                                      {Kind::compare_exchange, kControl + 16, 3, 9},
                                      {kChained, kControl + 24, 4, 0}}};
  port->commit({{LineWrite{offset, lines}}}, batch);
  constexpr std::array<std::uint64_t, 4> kExpectedWords{1, 2, 0, 0};
  for (std::size_t index = 0; index < kExpectedWords.size(); ++index)
    EXPECT_EQ(port.load_word(kControl + index * 8), kExpectedWords[index]) << index;
}

CONTRACT_TEST(LoadsWordRangesAndLines) {
  TestPort port(fabric, runtime, 0);
  for (std::uint64_t index = 0; index < 32; ++index) port.fetch_add(kControl + index * 8, index);
  std::array<std::uint64_t, 16> words{};
  port.load_words(kControl + 24, std::span(words).first(11));
  for (std::uint64_t index = 0; index < 11; ++index) EXPECT_EQ(words[index], index + 3);
  port.load_word_lines({{kControl + 192, kControl + 64}}, words);
  for (std::uint64_t index = 0; index < 8; ++index) {
    EXPECT_EQ(words[index], index + 24);
    EXPECT_EQ(words[index + 8], index + 8);
  }
}

CONTRACT_TEST(AtomicsOfManyNodesAndThreadsAreNotLost) {
  std::array<TestPort, 2> ports{TestPort(fabric, runtime, 0), TestPort(fabric, runtime, 1)};
  run_threads(runtime, 8, [&](int index) {
    TestPort& port = ports[index % 2];
    port.register_thread();
    for (int round = 0; round < 200; ++round) port.fetch_add(kControl, 1);
  });
  EXPECT_EQ(ports[0].load_word(kControl), 1600U);
}

CONTRACT_TEST(CachesAreNotCoherent) {
  if (is_native()) GTEST_SKIP() << "the cache is not simulated";
  TestPort writer(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = writer.claim_segment(0);
  const ByteVector zeros(256);
  const ByteVector value = make_pattern(1, 256);
  writer.store(offset, value);
  EXPECT_EQ(writer.load_bytes(offset, 256), value);
  EXPECT_EQ(reader.load_bytes(offset, 256), zeros) << "the store was not flushed";
  writer.flush(offset, 256);
  writer.barrier();
  EXPECT_EQ(reader.load_bytes(offset, 256), zeros) << "the line was not invalidated";
  reader.invalidate(offset, 256);
  reader.barrier();
  EXPECT_EQ(reader.load_bytes(offset, 256), value);
}

CONTRACT_TEST(InvalidationWritesBackDirtyLines) {
  TestPort writer(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = writer.claim_segment(0);
  writer.store(offset, make_pattern(1, 128));
  writer.invalidate(offset, 128);
  writer.barrier();
  EXPECT_EQ(reader.load_fresh_bytes(offset, 128), make_pattern(1, 128));
  writer.store(offset, make_pattern(2, 128));
  EXPECT_EQ(writer.load_fresh_bytes(offset, 128), make_pattern(2, 128));
  EXPECT_EQ(reader.load_fresh_bytes(offset, 128), make_pattern(2, 128));
}

CONTRACT_TEST(BatchesStoreAndHashEveryChunk) {
  constexpr std::size_t kChunkBytes = Port::kHashChunkBytes;
  TestPort writer(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = writer.claim_segment(0);
  const ByteVector stored = make_pattern(1, 20 * kChunkBytes);
  const Bytes expected = stored;
  writer->store_and_flush(
      {{LineWrite{offset + 128, expected.subspan(128)}, LineWrite{offset, expected.first(128)}}});
  writer.barrier();
  ByteVector small(100);
  ByteVector large(10 * kChunkBytes + 5);
  std::array<std::uint64_t, 12> hashes{};
  reader->load_and_hash({{CachedLoad{offset + 3, small, true}, {offset + 777, large, true}}},
                        hashes);
  EXPECT_TRUE(std::ranges::equal(large, expected.subspan(777, large.size())));
  EXPECT_EQ(hashes[0], hash_bytes(expected.subspan(3, 100)));
  for (std::size_t chunk = 0; chunk <= 10; ++chunk) {
    EXPECT_EQ(hashes[1 + chunk], hash_bytes(expected.subspan(777 + chunk * kChunkBytes,
                                                             chunk < 10 ? kChunkBytes : 5)));
  }
}

// Each thread stores into a segment of its own, so that its loads have one right answer, while all
// threads evict and write back each other's lines.
void check_against_model(TestPort& writer, TestPort& reader, std::uint32_t segment) {
  writer.register_thread();
  reader.register_thread();
  const PoolOffset base = writer.claim_segment(segment);
  std::mt19937_64 generator(segment);
  ByteVector model(24576);
  for (int round = 0; round < 300; ++round) {
    const std::size_t begin = generator() % model.size();
    const std::size_t limit = generator() % 8 == 0 ? model.size() : 600;
    const std::size_t size = std::min(generator() % limit, model.size() - begin);
    const ByteVector expected(model.begin() + begin, model.begin() + begin + size);
    switch (generator() % 5) {
      case 0:
        ASSERT_EQ(writer.load_bytes(base + begin, size), expected);
        break;
      case 1:
        ASSERT_EQ(writer.load_fresh_bytes(base + begin, size), expected);
        break;
      case 2:
        writer.flush(base + begin, size);
        writer.barrier();
        ASSERT_EQ(reader.load_fresh_bytes(base + begin, size), expected);
        break;
      default: {
        const std::size_t aligned = begin / kLineBytes * kLineBytes;
        const ByteVector bytes = make_pattern(generator(), size / kLineBytes * kLineBytes);
        writer.store(base + aligned, bytes);
        std::ranges::copy(bytes, model.begin() + aligned);
      }
    }
  }
}

void check_threads_against_model(Fabric& fabric, Runtime& runtime, TestPort::Options options) {
  TestPort writer(fabric, runtime, 0, options);
  TestPort reader(fabric, runtime, 1, options);
  run_threads(runtime, 8, [&](int index) { check_against_model(writer, reader, index); });
  EXPECT_TRUE(writer.is_attached());
}

CONTRACT_TEST(FastCacheMatchesTheModel) { check_threads_against_model(fabric, runtime, {}); }

CONTRACT_TEST(TinyCacheMatchesTheModel) {
  check_threads_against_model(fabric, runtime, {.cache_bytes = 1024});
}

CONTRACT_TEST(AdversarialCacheMatchesTheModel) {
  check_threads_against_model(fabric, runtime, kAdversarial);
}

CONTRACT_TEST(CacheMatchesTheModelWhileDelaysComeAndGo) {
  std::atomic<bool> is_done{false};
  const auto injector = runtime.start_thread("injector", ThreadPriority::normal, [&] {
    for (int round = 0; !is_done.load(); ++round) {
      EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::delay, round % 2 * 20us));
      runtime.sleep_for(100us);
    }
  });
  check_threads_against_model(fabric, runtime, {});
  is_done.store(true);
}

CONTRACT_TEST(NoEarlierFillLandsAfterAnInvalidation) {
  TestPort writer(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1, kAdversarial);
  const PoolOffset offset = writer.claim_segment(0);
  std::atomic<bool> is_done{false};
  run_threads(runtime, 3, [&](int index) {
    writer.register_thread();
    reader.register_thread();
    while (index != 0 && !is_done.load()) reader.load_fresh_bytes(offset, 128);
    for (int round = 0; index == 0 && round < 500; ++round) {
      writer.write_through(offset, make_pattern(round, 128));
      reader.invalidate(offset, 128);
      reader.barrier();
      for (int repeat = 0; repeat < 3; ++repeat) {
        EXPECT_EQ(reader.load_bytes(offset, 128), make_pattern(round, 128));
      }
    }
    is_done.store(true);
  });
}

CONTRACT_TEST(AdversarialCacheExposesEachMissingStep) {
  if (is_native()) GTEST_SKIP() << "the cache is not simulated";
  TestPort writer(fabric, runtime, 0, kAdversarial);
  TestPort reader(fabric, runtime, 1, kAdversarial);
  const PoolOffset offset = writer.claim_segment(0);
  enum Step { flush, flush_barrier, invalidate, invalidate_barrier, ordering, nothing };
  std::uint64_t seed = 0;
  for (const Step missing :
       {flush, flush_barrier, invalidate, invalidate_barrier, ordering, nothing}) {
    int stale_count = 0;
    for (int round = 0; round < 200; ++round) {
      const ByteVector value = make_pattern(++seed, 64);
      const auto invalidate_reader = [&] {
        if (missing != invalidate) reader.invalidate(offset, 64);
        if (missing != invalidate_barrier) reader.barrier();
      };
      // An invalidation before the write is defeated by a speculative fill only.
      if (missing == ordering) invalidate_reader();
      writer.store(offset, value);
      if (missing != flush) writer.flush(offset, 64);
      if (missing != flush_barrier) writer.barrier();
      if (missing != ordering) invalidate_reader();
      stale_count += reader.load_bytes(offset, 64) != value;
      writer.barrier();
      reader.barrier();
    }
    EXPECT_EQ(stale_count > 0, missing != nothing) << "step " << missing;
    EXPECT_TRUE(missing != flush || stale_count < 200) << "no unrequested write-back";
  }
}

// Stores `value` into a field of a valid operation, as a stray store would, and executes that.
template <typename Field>
void execute_damaged(TestPort& port, Field WordOperation::* field, Field value) {
  WordOperation operation{Kind::compare_exchange, kControl, 1, 2};
  operation.*field = value;
  port->execute({&operation, 1});
  EXPECT_EQ(operation.result, kAllOnes);
}

CONTRACT_TEST(DeniedOperationsAreDroppedAndDetach) {
  TestPort owner(fabric, runtime, 0);
  const PoolOffset owned = owner.claim_segment(0);
  const PoolOffset unowned = kGeometry.get_segment_offset(SegmentId{1});
  const Permission owners{owner.get_incarnation(), true};
  const ByteVector line = make_pattern(1, 64);
  const std::vector<std::function<void(TestPort&)>> offences{
      [&](TestPort& port) { port.write_through(owned, line); },
      [&](TestPort& port) { port.write_through(unowned, line); },
      [&](TestPort& port) { port.write_through(kControl, line); },
      [&](TestPort& port) { port.write_through(kGeometry.get_end_offset(), line); },
      [&](TestPort& port) {
        WordOperation increment{Kind::fetch_add, kControl, 1};
        port->commit({{LineWrite{unowned, line}}}, {&increment, 1});
      },
      [&](TestPort& port) { port.store_word(kControl, 1); },
      [&](TestPort& port) { execute_damaged(port, &WordOperation::operand, std::uint64_t{3}); },
      [&](TestPort& port) { execute_damaged(port, &WordOperation::expected, std::uint64_t{0}); },
      [&](TestPort& port) { execute_damaged(port, &WordOperation::offset, kControl + 8); },
      [&](TestPort& port) { execute_damaged(port, &WordOperation::kind, Kind::fetch_add); },
      [&](TestPort& port) { execute_damaged(port, &WordOperation::kind, Kind::load); },
      [&](TestPort& port) { port.store_word(owned, 1); },
      [&](TestPort& port) { port.store_word(kGeometry.get_record_offset(NodeId{0}), 1); },
      [&](TestPort& port) { port.fetch_add(owned, 1); },
      [&](TestPort& port) { port.fetch_add(kControl + 4, 1); },
      [&](TestPort& port) { port.fetch_add(Geometry::get_port_offset(NodeId{0}), 1); },
      [&](TestPort& port) { port.fetch_add(kGeometry.get_permission_offset(SegmentId{0}), 1); },
      [&](TestPort& port) { port.change_permission(0, owners, {port.get_incarnation(), true}); },
      [&](TestPort& port) { port.change_permission(1, {}, owners); },
      [&](TestPort& port) { EXPECT_EQ(port.load_word(PoolOffset{kAllOnes - 7}), kAllOnes); },
      [&](TestPort& port) { port.load_bytes(PoolOffset{kAllOnes - 7}, 64); },
  };
  const auto take_snapshot = [&] {
    const PoolOffset first = kGeometry.get_permission_offset(SegmentId{0});
    std::vector<std::uint64_t> words((unowned + 64 - first) / kWordBytes);
    owner.load_words(first, words);
    return words;
  };
  const auto before = take_snapshot();
  Incarnation predecessor = Incarnation::none;
  for (std::size_t index = 0; index < offences.size(); ++index) {
    owner.revoke_one(predecessor);
    TestPort offender(fabric, runtime, 1);
    predecessor = offender.get_incarnation();
    offences[index](offender);
    EXPECT_FALSE(offender.is_attached()) << "offence " << index;
    EXPECT_TRUE(take_snapshot() == before) << "offence " << index;
  }
  EXPECT_TRUE(owner.is_attached());
}

CONTRACT_TEST(SealedSegmentRefusesItsOwner) {
  TestPort owner(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = owner.claim_segment(0);
  owner.write_through(offset, make_pattern(1, 64));
  const Incarnation self = owner.get_incarnation();
  EXPECT_TRUE(owner.change_permission(0, {self, true}, {self, false, 7}));
  owner.write_through(offset, make_pattern(2, 64));
  EXPECT_FALSE(owner.is_attached());
  EXPECT_EQ(reader.load_fresh_bytes(offset, 64), make_pattern(1, 64));
}

CONTRACT_TEST(SealedPrefixRefusesItsOwner) {
  TestPort owner(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset boundary = owner.claim_segment(0) + 2 * kSealBytes;
  const PoolOffset last_sealed_line{to_integer(boundary) - kLineBytes};
  owner.write_through(last_sealed_line, make_pattern(1, 64));
  const Incarnation self = owner.get_incarnation();
  EXPECT_TRUE(owner.change_permission(0, {self, true}, {self, true, 0, 2 * kSealBytes}));
  EXPECT_FALSE(owner.change_permission(0, {self, true}, {}));
  owner.write_through(boundary, make_pattern(2, 64));
  EXPECT_TRUE(owner.is_attached());
  owner.write_through(last_sealed_line, make_pattern(3, 64));
  EXPECT_FALSE(owner.is_attached());
  EXPECT_EQ(reader.load_fresh_bytes(last_sealed_line, 64), make_pattern(1, 64));
  EXPECT_EQ(reader.load_fresh_bytes(boundary, 64), make_pattern(2, 64));
}

CONTRACT_TEST(WriteOnceSegmentAcceptsEachLineOnce) {
  TestPort owner(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = kGeometry.get_segment_offset(SegmentId{0});
  const Permission open{owner.get_incarnation(), true, 1};
  EXPECT_TRUE(owner.change_permission(0, {}, open));
  owner.write_through(offset, make_pattern(1, 2 * kSealBytes));
  EXPECT_TRUE(owner.change_permission(0, open, {}));
  EXPECT_TRUE(owner.change_permission(0, {}, open));
  // The range crosses a word of the executor's bitmap.
  const PoolOffset first = offset + (8192 - kLineBytes);
  for (const PoolOffset target : {offset, first, first})
    owner.write_through(target, make_pattern(2, 2 * kLineBytes));
  const std::array<std::uint64_t, kWordsPerLine> replacement{0, 0, 0, 0,
                                                             0, 0, 0, get_overwrite_key(first)};
  owner.write_through(first, std::as_bytes(std::span(replacement)));
  EXPECT_TRUE(owner.change_permission(0, open, {open.owner, true, 1, kSealBytes}));
  EXPECT_EQ(reader.load_word(first), 0U);
  const std::uint64_t saved_word = reader.load_word(first + kLineBytes);

  owner.write_through(first + kLineBytes, make_pattern(3, kLineBytes));
  EXPECT_FALSE(owner.is_attached());
  EXPECT_EQ(reader.load_word(first + kLineBytes), saved_word);
}

CONTRACT_TEST(OverwriteKeyAdmitsASealedLineOnlyWhileItsSegmentIsOpen) {
  TestPort owner(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset offset = kGeometry.get_segment_offset(SegmentId{0});
  const Permission open{owner.get_incarnation(), true, 1};
  const Permission sealed{open.owner, true, 1, kSealBytes};
  const auto replace_line = [&](PoolOffset line) {
    const std::array<std::uint64_t, kWordsPerLine> words{0, 0, 0, 0,
                                                         0, 0, 0, get_overwrite_key(line)};
    owner.write_through(line, std::as_bytes(std::span(words)));
  };
  EXPECT_TRUE(owner.change_permission(0, {}, open));
  owner.write_through(offset, make_pattern(1, kSealBytes));
  EXPECT_TRUE(owner.change_permission(0, open, sealed));
  replace_line(offset);
  EXPECT_EQ(reader.load_word(offset), 0U);

  EXPECT_TRUE(owner.change_permission(0, sealed, {open.owner, false, 1, kSealBytes}));
  replace_line(offset + kLineBytes);
  EXPECT_FALSE(owner.is_attached());
  EXPECT_NE(reader.load_word(offset + kLineBytes), 0U);
}

CONTRACT_TEST(RevokedPortIsSilentAndLosesItsSegments) {
  if (is_native()) GTEST_SKIP() << "NativeTest covers the quarantine";
  TestPort victim(fabric, runtime, 0);
  TestPort revoker(fabric, runtime, 1);
  const PoolOffset offset = victim.claim_segment(0);
  victim.write_through(offset, make_pattern(1, 64));
  victim.store(offset + 64, make_pattern(2, 64));

  revoker.revoke_one(victim.get_incarnation());
  EXPECT_EQ(revoker.load_port_word(0).state, PortState::revoked);
  EXPECT_EQ(victim.load_bytes(offset, 64), make_pattern(1, 64)) << "a hit still succeeds";
  EXPECT_EQ(victim.load_bytes(offset + 128, 64), ByteVector(64, std::byte{0xff}));
  EXPECT_EQ(victim.fetch_add(kControl, 1), kAllOnes);
  EXPECT_EQ(victim.compare_exchange(kControl, 0, 1), kAllOnes);
  std::array<std::uint64_t, 8> words{};
  victim.load_word_lines({{kControl}}, words);
  EXPECT_EQ(words[7], kAllOnes);
  victim.flush(offset + 64, 64);
  victim.barrier();
  victim.revoke_one(revoker.get_incarnation());
  EXPECT_FALSE(victim.is_attached());

  EXPECT_TRUE(revoker.is_attached());
  EXPECT_EQ(revoker.load_word(kControl), 0U);
  EXPECT_EQ(revoker.load_fresh_bytes(offset + 64, 64), ByteVector(64));
  EXPECT_TRUE(revoker.change_permission(0, {victim.get_incarnation(), true},
                                        {revoker.get_incarnation(), true}));
}

CONTRACT_TEST(NothingLandsAfterRevokeReturns) {
  TestPort revoker(fabric, runtime, 0);
  for (int trial = 0; trial < 20; ++trial) {
    TestPort victim(fabric, runtime, 1);
    const std::uint64_t initial = revoker.load_word(kControl);
    std::uint64_t at_revocation = 0;
    run_threads(runtime, 4, [&](int index) {
      victim.register_thread();
      revoker.register_thread();
      while (index != 0 && victim.fetch_add(kControl, 1) != kAllOnes) {
      }
      if (index != 0) return;
      while (revoker.load_word(kControl) < initial + 10) runtime.sleep_for(10us);
      revoker.revoke_one(victim.get_incarnation());
      at_revocation = revoker.load_word(kControl);
    });
    EXPECT_EQ(revoker.load_word(kControl), at_revocation);
  }
}

CONTRACT_TEST(NodeRevokesItself) {
  TestPort port(fabric, runtime, 0);
  TestPort observer(fabric, runtime, 1);
  port.revoke_one(port.get_incarnation());
  EXPECT_FALSE(port.is_attached());
  EXPECT_EQ(observer.load_port_word(0).state, PortState::revoked);
}

CONTRACT_TEST(CutDetachesAndRefusesAttachUntilHealed) {
  TestPort port(fabric, runtime, 0);
  EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::cut, {}));
  EXPECT_EQ(port.fetch_add(kControl, 1), kAllOnes);
  EXPECT_TRUE(has_error(fabric.attach({.node_id = NodeId{0}}), ErrorCode::unavailable));
  EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::heal, {}));
  EXPECT_FALSE(port.is_attached()) << "detachment is latched";
  EXPECT_EQ(TestPort(fabric, runtime, 0).load_word(kControl), 0U);
}

CONTRACT_TEST(StallLosesNothing) {
  TestPort port(fabric, runtime, 0);
  TestPort observer(fabric, runtime, 1);
  EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::stall, {}));
  run_threads(runtime, 3, [&](int index) {
    port.register_thread();
    observer.register_thread();
    if (index != 0) return static_cast<void>(port.fetch_add(kControl, 1));
    runtime.sleep_for(50ms);
    EXPECT_EQ(observer.load_word(kControl), 0U);
    EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::heal, {}));
  });
  EXPECT_EQ(port.load_word(kControl), 2U);
}

CONTRACT_TEST(StallEndsByTimeoutOrDetach) {
  TestPort expiring(fabric, runtime, 0, {.link_timeout = 1s});
  TestPort released(fabric, runtime, 1, {.link_timeout = 1h});
  for (const NodeId node_id : {NodeId{0}, NodeId{1}}) {
    EXPECT_TRUE(fabric.inject_fault(node_id, LinkFault::stall, {}));
  }
  const auto blocked = runtime.start_thread("blocked", ThreadPriority::normal, [&] {
    released.register_thread();
    EXPECT_EQ(released.load_word(kControl), kAllOnes);
  });
  const TimePoint start = runtime.get_time();
  EXPECT_EQ(expiring.load_word(kControl), kAllOnes);
  EXPECT_GE(runtime.get_time() - start, 1s);
  released.detach();
}

CONTRACT_TEST(DelayAppliesOncePerRoundTrip) {
  TestPort port(fabric, runtime, 0);
  const PoolOffset offset = port.claim_segment(0);
  EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::delay, 5ms));
  const TimePoint start = runtime.get_time();
  const std::uint64_t before = port.get_counters().round_trip_count;
  for (const std::uint64_t position : {0, 4096}) {
    port.store(offset + position, make_pattern(1, 128));
    port.flush(offset + position, 128);
  }
  port.barrier();
  ByteVector output(200);
  port.load_batch({{CachedLoad{offset, std::span(output).first(100), true},
                    CachedLoad{offset + 9000, std::span(output).last(100), false}}});
  std::array<std::uint64_t, 16> words{};
  port.load_word_lines({{kControl, kControl + 640}}, words);
  EXPECT_EQ(port.get_counters().round_trip_count - before, is_native() ? 0U : 3U);
  EXPECT_GE(runtime.get_time() - start, 15ms);
}

CONTRACT_TEST(WildStoresStayInTheFaultBox) {
  TestPort offender(fabric, runtime, 0);
  TestPort neighbour(fabric, runtime, 1);
  const std::size_t size = kGeometry.get_segment_bytes();
  const PoolOffset own = offender.claim_segment(0);
  const PoolOffset other = neighbour.claim_segment(1);
  offender.inject_wild_stores(1, 400);
  EXPECT_FALSE(offender.is_attached());
  EXPECT_TRUE(neighbour.load_fresh_bytes(own, size) != ByteVector(size));
  EXPECT_TRUE(neighbour.load_fresh_bytes(other, size) == ByteVector(size));
  std::vector<std::uint64_t> control(kGeometry.control_bytes / kWordBytes);
  neighbour.load_words(kControl, control);
  EXPECT_EQ(control, std::vector<std::uint64_t>(control.size()));
}

CONTRACT_TEST(InspectionLinkOnlyReads) {
  TestPort port(fabric, runtime, 0);
  port.fetch_add(kControl, 4);
  EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::stall, {}));
  const auto inspection = open_inspection_port(fabric, runtime);
  EXPECT_TRUE(inspection->is_attached());
  EXPECT_EQ(inspection->load_word(kControl), 4U);
  EXPECT_EQ(inspection->fetch_add(kControl, 1), kAllOnes);
  EXPECT_TRUE(fabric.inject_fault(NodeId{0}, LinkFault::heal, {}));
  EXPECT_EQ(port.load_word(kControl), 4U);
}

}  // namespace
}  // namespace rackpool
