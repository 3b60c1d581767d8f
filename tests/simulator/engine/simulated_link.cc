#include "simulator/engine/simulated_link.h"

#include <cstring>
#include "core/fabric/executor/exchange_chain.h"

namespace rackpool::simulation {
namespace {

// A site is an operation kind and a region. The first kinds are those of WordOperation.
constexpr std::uint32_t kReadKind = 4;
constexpr std::uint32_t kWriteKind = 5;
constexpr std::uint32_t kRevokeKind = 6;
constexpr std::uint32_t kLinkSite = 1U << 20;
constexpr std::uint32_t kInsideBatchSite = 1U << 21;
constexpr std::uint32_t kResponseSite = 1U << 22;

}  // namespace

SimulatedLink::SimulatedLink(SimulatedPool& pool, Incarnation incarnation, Duration timeout)
    : pool_(pool),
      process_(*pool.scheduler_.get_current_task().process),
      incarnation_(incarnation),
      timeout_(timeout) {}

SimulatedLink::~SimulatedLink() {
  if (incarnation_ == Incarnation::none) return;
  SimulatedLink*& latest = pool_.ports_[to_integer(get_node_id(incarnation_))].link;
  if (latest != this) return;
  detach();
  latest = nullptr;
}

std::uint32_t SimulatedLink::get_site(std::uint32_t operation_kind, PoolOffset offset) const {
  const Geometry& geometry = pool_.get_geometry();
  const std::uint32_t region = int{offset >= geometry.get_permission_offset(SegmentId{0})} +
                               int{offset >= geometry.get_record_offset(NodeId{0})} +
                               int{offset >= geometry.get_control_offset()} +
                               int{offset >= geometry.get_segment_offset(SegmentId{0})};
  return kLinkSite | operation_kind << 4 | region;
}

bool SimulatedLink::begin_round_trip(std::uint32_t site) {
  Scheduler& scheduler = pool_.scheduler_;
  if (incarnation_ != Incarnation::none) {
    const auto& conditions = pool_.ports_[to_integer(get_node_id(incarnation_))];
    const Duration start = scheduler.get_time();
    while (is_attached()) {
      const Duration waited = scheduler.get_time() - start;
      if (!conditions.is_stalled && waited >= conditions.delay) break;
      const Duration timeout = timeout_ > Duration::zero() ? timeout_ : Duration::max();
      if (waited >= timeout) detach();
      const Duration end = conditions.is_stalled ? timeout : std::min(timeout, conditions.delay);
      scheduler.wait_on(&conditions, end - waited);
    }
  }
  const bool is_issued = is_attached();
  take_step(site | kRoundTripSite);
  return is_issued;
}

void SimulatedLink::finish_round_trip(std::uint32_t site) {
  const bool is_acknowledged = is_attached();
  take_step(site | kResponseSite);
  if (!is_acknowledged) has_lost_round_trip_.store(true);
}

void SimulatedLink::execute(std::span<WordOperation> operations) {
  if (operations.empty()) return;
  const std::uint32_t site = get_site(to_integer(operations[0].kind), operations[0].offset);
  bool is_issued = begin_round_trip(site);
  ExchangeChain chain;
  for (WordOperation& operation : operations) {
    if (&operation != operations.data()) {
      is_issued = is_attached();
      take_step(site | kInsideBatchSite);
    }
    if (is_issued) {
      chain.execute_operation(operation, [this](WordOperation& plain) {
        pool_.apply_word_operation(incarnation_, plain);
      });
    }
    if (is_attached()) continue;
    if (pool_.options_.is_native && operation.kind != WordOperation::Kind::load) detach();
    const bool is_loaded = can_load() && pool_.device_.is_word(operation.offset);
    operation.result = is_loaded ? pool_.device_.get_word(operation.offset).load() : kAllOnes;
  }
  finish_round_trip(site);
}

void SimulatedLink::read_lines(std::span<const LineRead> reads) {
  if (reads.empty()) return;
  const std::uint32_t site = get_site(kReadKind, reads[0].offset);
  begin_round_trip(site);
  const bool is_reversed = pool_.random_.draw_percent(50);
  for (std::size_t index = 0; index < reads.size(); ++index) {
    const LineRead& read =
        reads[is_reversed && index + 1 < reads.size() ? reads.size() - 2 - index : index];
    if (index > 0 && pool_.random_.draw_below(reads.size()) < 2) take_step(site | kInsideBatchSite);
    if (is_attached() && !pool_.device_.is_line_range(read.offset, read.bytes.size())) {
      pool_.executor_.read_lines(incarnation_, read);
      pool_.notify_denial(incarnation_, read.offset);
    } else if (is_attached() && pool_.holds_words(read.offset)) {
      read_uncached_lines(read, site);
    } else {
      pool_.executor_.read_lines(incarnation_, read);
    }
    if (!can_load()) {
      std::ranges::fill(read.bytes, std::byte{0xff});
    } else if (!is_attached()) {
      RACKPOOL_COUNT_CASE("fabric.line_loaded_after_detachment");
      pool_.executor_.read_lines(Incarnation::none, read);
    }
  }
  finish_round_trip(site);
}

// Reads a random subset of the words, lets other tasks run, and reads the remaining words.
void SimulatedLink::read_uncached_lines(const LineRead& read, std::uint32_t site) {
  const bool is_split = pool_.random_.draw_percent(30);
  const std::uint64_t mask = is_split ? pool_.random_.draw_bits() : kAllOnes;
  for (const std::uint64_t pass_mask : {mask, ~mask}) {
    for (std::size_t done = 0; done < read.bytes.size(); done += kLineBytes) {
      read_words(read.offset + done, &read.bytes[done], std::rotr(pass_mask, done / kWordBytes));
    }
    if (!is_split || pass_mask != mask) return;
    take_step(site | kInsideBatchSite);
    if (!is_attached()) return;
  }
}

void SimulatedLink::read_words(PoolOffset offset, std::byte* line, std::uint64_t word_mask) {
  for (std::size_t done = 0; done < kLineBytes; done += kWordBytes, word_mask >>= 1) {
    if ((word_mask & 1) == 0) continue;
    const std::uint64_t word = pool_.device_.get_word(offset + done).load();
    std::memcpy(line + done, &word, kWordBytes);
    if (word == 0) continue;
    for (PoolObserver* observer : pool_.observers_) {
      observer->handle_word_load(incarnation_, offset + done, word);
    }
  }
}

void SimulatedLink::write_lines(std::span<const LineWrite> writes) {
  if (writes.empty()) return;
  const std::uint32_t site = get_site(kWriteKind, writes[0].offset);
  bool is_issued = begin_round_trip(site) || can_load();
  for (const LineWrite& write : writes) {
    const std::size_t line_count = (write.bytes.size() + kLineBytes - 1) / kLineBytes;
    for (std::size_t index = 0; index < line_count && is_issued; ++index) {
      const Bytes rest = write.bytes.subspan(index * kLineBytes);
      pool_.apply_line_write(incarnation_, write.offset + index * kLineBytes,
                             rest.first(std::min<std::size_t>(kLineBytes, rest.size())));
      is_issued = can_load();
      if (pool_.random_.draw_below(line_count * writes.size() + 1) == 0) {
        take_step(site | kInsideBatchSite);
      }
    }
  }
  finish_round_trip(site);
}

void SimulatedLink::revoke(std::span<const Incarnation> incarnations) {
  const std::uint32_t site = get_site(kRevokeKind, PoolOffset{});
  begin_round_trip(site);
  if (!is_attached() || incarnation_ == Incarnation::none) return finish_round_trip(site);
  for (const Incarnation target : incarnations) pool_.begin_revocation(target, incarnation_);
  pool_.scheduler_.sleep_for(pool_.random_.draw_duration(pool_.options_.max_revocation_time));
  for (const Incarnation target : incarnations) {
    take_step(site | kInsideBatchSite | kRoundTripSite);
    pool_.finish_revocation(target, incarnation_);
  }
  finish_round_trip(site);
}

void SimulatedLink::detach() {
  if (incarnation_ == Incarnation::none) return;
  const bool was_attached = is_attached();
  is_latched_ = true;
  has_lost_round_trip_.store(true);
  if (!pool_.options_.is_remote) pool_.executor_.detach(incarnation_);
  if (was_attached) pool_.notify_port_change(incarnation_, PortState::detached, incarnation_);
}

void SimulatedLink::write_back_random_lines() {
  if (!is_attached()) return;
  for (const LineWrite& write : list_dirty_lines()) {
    if (pool_.random_.draw_percent(50)) {
      pool_.add_late_line(incarnation_, write);
      continue;
    }
    RACKPOOL_COUNT_CASE("fabric.write_back_at_crash");
    pool_.apply_line_write(incarnation_, write.offset, write.bytes);
  }
}

}  // namespace rackpool::simulation
