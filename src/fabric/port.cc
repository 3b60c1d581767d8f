#include "fabric/port.h"

#include <cstring>
#include <mutex>

#include "base/errors.h"

namespace rackpool {
namespace {

constinit const std::atomic<std::uint64_t> kNoDirectAccess{1};
constinit std::atomic<std::uint64_t> last_port_serial{0};

}  // namespace

Port::Port(std::unique_ptr<Link> link, const Geometry& geometry, Runtime& runtime,
           CacheMode cache_mode, std::size_t cache_bytes)
    : fault_word_(&kNoDirectAccess),
      end_offset_(geometry.get_end_offset()),
      loss_flag_(link->get_loss_flag()),
      incarnation_(link->get_incarnation()),
      storage_(cache_bytes, end_offset_),
      geometry_(geometry),
      link_(std::move(link)),
      metered_link_(*link_),
      link_cache_(storage_, metered_link_, runtime, geometry, cache_mode) {
  link_->set_dirty_line_source([this] { return storage_.list_dirty_lines(); });
  const DirectAccess direct = link_->get_direct_access();
  if (direct.device != nullptr || is_remote()) serial_ = last_port_serial.fetch_add(1) + 1;
  if (direct.device == nullptr) return;
  device_ = direct.device;
  fault_word_ = direct.fault_word;
  memory_ = device_->get_address(PoolOffset{0});
  port_word_ = reinterpret_cast<std::uint64_t*>(
      device_->get_address(Geometry::get_port_offset(get_node_id(incarnation_))));
  attached_word_ = PortWord{incarnation_, PortState::attached}.encode();
  if (cache_mode == CacheMode::fast) direct_cache_.emplace(storage_, *device_, incarnation_);
}

Port::~Port() = default;

void Port::load_batch_through_link(std::span<const CachedLoad> loads,
                                   const LoadObserver& observer) {
  RACKPOOL_SCHEDULE_POINT();
  const bool is_in_range = std::ranges::all_of(loads, [&](const CachedLoad& load) {
    return is_range_below(load.offset, load.output.size(), end_offset_);
  });
  if (is_in_range) return link_cache_.load_batch(loads, observer);
  detach();
  for (const CachedLoad& load : loads) std::ranges::fill(load.output, std::byte{0xff});
}

void Port::store(PoolOffset offset, Bytes bytes) {
  RACKPOOL_SCHEDULE_POINT();
  RACKPOOL_ASSERT((to_integer(offset) | bytes.size()) % kLineBytes == 0);
  if (!is_range_below(offset, bytes.size(), end_offset_)) return detach();
  if (direct_cache_ && is_direct() && direct_cache_->store(offset, bytes)) return;
  link_cache_.store(offset, bytes);
}

void Port::flush_range(PoolRange range, bool should_invalidate) {
  RACKPOOL_SCHEDULE_POINT();
  if (!is_range_below(range.offset, range.size, end_offset_)) return detach();
  if (direct_cache_ && is_direct() &&
      direct_cache_->flush(range.offset, range.size, should_invalidate)) {
    return;
  }
  link_cache_.flush(range, should_invalidate);
}

std::uint64_t Port::execute_one(WordOperation operation) {
  execute({&operation, 1});
  return operation.result;
}

void Port::execute(std::span<WordOperation> operations) {
  if (operations.empty()) return;
  // The link also changes the page tables.
  if (device_ != nullptr && std::ranges::any_of(operations, [&](const WordOperation& operation) {
        return device_->is_permission_change(operation);
      })) {
    const std::scoped_lock lock(permission_mutex_);
    return is_direct() ? link_->execute(operations) : metered_link_.execute(operations);
  }
  if (!is_direct()) return metered_link_.execute(operations);
  for (WordOperation& operation : operations) device_->execute(incarnation_, operation);
}

void Port::load_words(PoolOffset offset, std::span<std::uint64_t> words) {
  if (words.empty()) return;
  const auto read_lines = [&](const LineRead& read) {
    is_direct() ? device_->read_lines(incarnation_, read) : metered_link_.read_lines({&read, 1});
  };
  const MutableBytes output = std::as_writable_bytes(words);
  const std::uint64_t skipped_bytes = to_integer(offset) % kLineBytes;
  if (skipped_bytes == 0 && output.size() % kLineBytes == 0) return read_lines({offset, output});
  std::vector<std::byte> lines(round_up(skipped_bytes + output.size(), kLineBytes));
  read_lines({PoolOffset{to_integer(offset) - skipped_bytes}, lines});
  std::memcpy(output.data(), lines.data() + skipped_bytes, output.size());
}

void Port::load_word_lines_through_link(std::span<const PoolOffset> lines,
                                        std::span<std::uint64_t> words) {
  if (lines.empty()) return;
  const MutableBytes output = std::as_writable_bytes(words);
  std::vector<LineRead> reads(lines.size());
  for (std::size_t index = 0; index < lines.size(); ++index) {
    reads[index] = {lines[index], output.subspan(index * kLineBytes, kLineBytes)};
  }
  metered_link_.read_lines(reads);
}

bool Port::is_attached_through_link() {
  const std::uint64_t word = load_word(Geometry::get_port_offset(get_node_id(incarnation_)));
  if (incarnation_ == Incarnation::none) return word != kAllOnes;
  return word == PortWord{incarnation_, PortState::attached}.encode();
}

}  // namespace rackpool
