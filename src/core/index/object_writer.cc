#include "core/index/object_writer.h"

#include <algorithm>

namespace rackpool {
namespace {

[[gnu::always_inline]] inline std::byte* append_bytes(std::byte* position, Bytes bytes) {
  copy_short_bytes(bytes, position);
  return position + bytes.size();
}

}  // namespace

void ObjectWriter::add_object(Slot slot, const Probe& probe, const ObjectHeader& header,
                              Bytes value, ExpiryTime expiry) {
  const PoolOffset offset = slot.get_offset();
  const std::uint64_t identity = header.compute_identity(probe.hash);
  const std::size_t size = header.is_large() ? header.get_value_position() : slot.get_block_bytes();
  if (staged_.size == 0) staged_.offset = offset;
  grow_to(buffer_, staged_.size + size);
  std::byte* const start = buffer_.data() + staged_.size;
  staged_.size += size;

  // The padding is less than a line, except in a block above 2 KiB.
  if (!RACKPOOL_MUTANT(skip_zero_fill)) {
    const std::size_t filled_bytes = header.get_key_end() + (header.is_large() ? 0 : value.size());
    for (std::size_t line = filled_bytes / kLineBytes * kLineBytes; line < size;
         line += kLineBytes) {
      std::memset(start + line, 0, kLineBytes);
    }
  }
  ObjectHeader& stored = *new (start) ObjectHeader(header);
  stored.check = ObjectHeader::compute_check(identity, offset);
  if (!header.is_large())
    stored.value_checksum = ObjectHeader::compute_checksum(identity, 0, value);
  if (header.has_expiry)
    new (start + sizeof header) std::uint64_t(ObjectHeader::encode_expiry(expiry));
  std::byte* const key_end =
      append_bytes(append_bytes(start + header.get_key_position(), to_bytes(probe.key.tenant)),
                   to_bytes(probe.key.name));
  if (header.is_large()) {
    store_chunks(offset + size, identity, value, start + header.get_table_position());
    store_staged_bytes();
  } else {
    append_bytes(key_end, value);
  }
}

void ObjectWriter::store_chunks(PoolOffset offset, std::uint64_t identity, Bytes value,
                                std::byte* checksums) {
  for (std::size_t index = 0; index * kChunkBytes < value.size(); ++index) {
    appender_.get_progress().increment_count();
    const Bytes rest = value.subspan(index * kChunkBytes);
    const std::uint64_t checksum = ObjectHeader::compute_checksum(
        identity, index, rest.first(std::min(kChunkBytes, rest.size())));
    std::memcpy(checksums + index * kWordBytes, &checksum, kWordBytes);
  }
  const std::size_t whole_bytes = value.size() / kLineBytes * kLineBytes;
  std::array<std::byte, kLineBytes> last_line{};
  std::ranges::copy(value.subspan(whole_bytes), last_line.begin());
  const std::array parts{LineWrite{offset, value.first(whole_bytes)},
                         LineWrite{offset + whole_bytes, last_line}};
  const std::span writes = std::span(parts).first(whole_bytes == value.size() ? 1 : 2);
  if (gathered_ != nullptr) {
    gathered_->writes.push_back(writes[0]);
    if (writes.size() == 2) gather_copy(writes[1]);
    return;
  }
  // The cache would add a copy, and lose lines that readers need.
  if (!port_.has_network_latency()) return port_.commit(writes, {});
  // Each part may take a round trip, which a slow network must not count as a stall.
  constexpr std::size_t kStoreBytes = 32 * kChunkBytes;
  for (const LineWrite& write : writes) {
    for (std::size_t first = 0; first < write.bytes.size(); first += kStoreBytes) {
      appender_.get_progress().increment_count();
      port_.store(write.offset + first,
                  write.bytes.subspan(first, std::min(kStoreBytes, write.bytes.size() - first)));
    }
  }
  if (!RACKPOOL_MUTANT(skip_object_flush)) port_.flush(offset, round_up(value.size(), kLineBytes));
}

void ObjectWriter::store_staged_bytes() {
  if (staged_.size == 0) return;
  const LineWrite write{staged_.offset, {buffer_.data(), std::exchange(staged_.size, 0)}};
  if (gathered_ != nullptr) return gather_copy(write);
  if (RACKPOOL_MUTANT(skip_object_flush)) return port_.store(write.offset, write.bytes);
  if (!RACKPOOL_MUTANT(skip_flush_barrier) && appender_.try_defer_lines(write)) return;
  port_.store_and_flush({&write, 1});
}

void ObjectWriter::gather_copy(const LineWrite& write) {
  auto* const copy =
      static_cast<std::byte*>(gathered_->copies.allocate(write.bytes.size(), kLineBytes));
  std::ranges::copy(write.bytes, copy);
  gathered_->writes.push_back({write.offset, {copy, write.bytes.size()}});
}

void ObjectWriter::gather_objects(const std::function<void()>& add_objects) {
  GatheredLines gathered;
  const auto end_gathering = [](GatheredLines** pointer) { *pointer = nullptr; };
  const std::unique_ptr<GatheredLines*, decltype(end_gathering)> scope(&gathered_);
  gathered_ = &gathered;
  add_objects();
  appender_.get_progress().increment_count();
  port_.commit(gathered.writes, {});
}

void ObjectWriter::flush_objects() {
  store_staged_bytes();
  // The stores reach the pool before the compare-exchange that publishes them.
  if (!RACKPOOL_MUTANT(skip_flush_barrier)) port_.barrier();
}

}  // namespace rackpool
