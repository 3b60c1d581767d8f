#include "simulator/rack/plausible_damage.h"

#include <cstring>

#include "core/heap/segment_state.h"
#include "core/index/object_format.h"
#include "core/layout/node_record.h"
#include "core/layout/tenant_format.h"
#include "simulator/engine/simulated_link.h"

namespace rackpool::simulation {
namespace {

using Kind = WordOperation::Kind;

class Forger {
 public:
  Forger(World& world, NodeId id, Random& random)
      : world_(world),
        layout_(world.layout),
        random_(random),
        id_(id),
        incarnation_(world.pool.get_device().load_port(id).incarnation) {}

  void forge_lease() {
    RACKPOOL_COUNT_CASE("fault_box.forged_lease");
    const std::uint64_t epoch = world_.pool.get_device().get_word(layout_.epoch);
    const Epoch forged{random_.draw_from<std::uint64_t>(
        {kEpochMask, epoch + (1ULL << 32), 0, epoch, epoch + random_.draw_below(64)})};
    execute({Kind::store, layout_.geometry.get_record_offset(id_), encode_lease(id_, forged)});
  }

  void forge_statistics() {
    for (std::uint64_t position = kWordBytes; position < kRecordBytes; position += kWordBytes) {
      const auto word =
          random_.draw_from<std::uint64_t>({kAllOnes, kAllOnes - 1, to_integer(incarnation_)});
      execute({Kind::store, layout_.geometry.get_record_offset(id_) + position, word});
    }
  }

  // Changes a word that steers cleaning or recovery, and that must never decide about reuse.
  void forge_control_word() {
    RACKPOOL_COUNT_CASE("fault_box.forged_control_word");
    const std::uint64_t segment_count = layout_.geometry.segment_count;
    const auto [first, word_count] = random_.draw_from<std::pair<PoolOffset, std::uint64_t>>(
        {{layout_.segment_words, segment_count * kSegmentWordCount},
         {layout_.segment_words, segment_count * kSegmentWordCount},
         {layout_.segment_usage, segment_count * kUsageWordCount},
         {layout_.tenants, layout_.tenant_bucket_count * kTenantBucketBytes / kWordBytes},
         {layout_.recovery_words, layout_.geometry.port_count},
         {layout_.signals, to_integer(Signal::count)}});
    const PoolOffset offset = first + random_.draw_below(word_count) * kWordBytes;
    const auto word = random_.draw_from<std::uint64_t>({0, 1, kAllOnes, random_.draw_bits()});
    execute({Kind::compare_exchange, offset, word, execute({.offset = offset})});
  }

  // Overwrites one of the node's own objects with another object, or gives it other sizes.
  void forge_header() {
    std::vector<PoolOffset> blocks = world_.blocks.list_linked_blocks(world_.list_index_slots());
    if (blocks.empty()) return;
    const PoolOffset source = blocks[random_.draw_below(blocks.size())];
    std::erase_if(blocks, [&](PoolOffset block) {
      const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
      return to_integer(block) % segment_bytes <
             load_permission(block).get_read_only_bytes(incarnation_, segment_bytes);
    });
    if (blocks.empty()) return;
    RACKPOOL_COUNT_CASE("fault_box.forged_header");
    const PoolOffset target = blocks[random_.draw_below(blocks.size())];
    const bool is_copy = random_.draw_percent(50);
    std::array<std::byte, kLineBytes> line{};
    std::memcpy(line.data(), world_.pool.get_device().get_address(is_copy ? source : target),
                kLineBytes);
    if (!is_copy) {
      ObjectHeader header = ObjectHeader::decode(line.data());
      header.value_size =
          random_.draw_from<std::uint64_t>({0, header.value_size + 64U, kMaxValueBytes});
      header.name_size =
          random_.draw_from<std::uint64_t>({header.name_size, header.name_size, 2047});
      header.sequence += random_.draw_below(2);
      std::memcpy(line.data(), &header, sizeof header);
    }
    const LineWrite write{target, line};
    create_link().write_lines({&write, 1});
  }

 private:
  [[nodiscard]] Permission load_permission(PoolOffset block) const {
    const PoolOffset word = layout_.geometry.get_permission_offset(layout_.get_segment_id(block));
    return Permission::decode(world_.pool.get_device().get_word(word));
  }

  std::uint64_t execute(WordOperation operation) {
    create_link().execute({&operation, 1});
    return operation.result;
  }

  // The node may destroy its own link at any step.
  SimulatedLink create_link() { return {world_.pool, incarnation_, Duration::zero()}; }

  World& world_;
  const Layout& layout_;
  Random& random_;
  NodeId id_;
  Incarnation incarnation_;
};

}  // namespace

void overwrite_line(World& world, Incarnation issuer, PoolOffset offset) {
  RACKPOOL_COUNT_CASE("fault_box.damaged_copy");
  std::array<std::byte, kLineBytes> line{};
  line.fill(std::byte{0x77});
  const LineWrite write{offset, line};
  SimulatedLink(world.pool, issuer, Duration::zero()).write_lines({&write, 1});
}

void inject_plausible_damage(World& world, NodeId id, Random& random) {
  Forger forger(world, id, random);
  for (std::uint64_t count = random.draw_below(8); count > 0; --count) forger.forge_control_word();
  for (std::uint64_t count = random.draw_below(3); count > 0; --count) forger.forge_header();
  if (random.draw_percent(30)) forger.forge_statistics();
  if (random.draw_percent(60)) forger.forge_lease();
}

}  // namespace rackpool::simulation
