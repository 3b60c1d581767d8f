#include "index/object_format.h"

#include <algorithm>

namespace rackpool {
namespace {

std::byte* append(std::byte* position, Bytes bytes) {
  return std::copy(bytes.begin(), bytes.end(), position);
}

}  // namespace

void write_object(Port& port, PoolOffset offset, const Probe& probe, ObjectHeader header,
                  Bytes value, std::vector<std::byte>& buffer) {
  const std::uint64_t identity = header.compute_identity(probe.hash);
  const std::size_t value_position = header.get_value_position();
  const std::size_t total_bytes = round_up(header.get_object_bytes(), kLineBytes);
  const std::size_t staged_bytes = header.is_large() ? value_position : total_bytes;
  if (buffer.size() < staged_bytes) buffer.resize(staged_bytes);
  std::byte* const start = buffer.data();

  header.check = ObjectHeader::compute_check(identity, offset);
  if (!header.is_large())
    header.value_checksum = ObjectHeader::compute_checksum(identity, 0, value);
  std::byte* end = append(start, std::as_bytes(std::span(&header, 1)));
  end = append(append(end, to_bytes(probe.key.tenant)), to_bytes(probe.key.name));
  if (!header.is_large()) end = append(end, value);
  if (!RACKPOOL_MUTANT(skip_zero_fill)) std::fill(end, start + staged_bytes, std::byte{0});

  // Each chunk is stored right after it is hashed, while the processor still caches it.
  for (std::size_t index = 0; header.is_large() && index * kChunkBytes < value.size(); ++index) {
    const std::size_t position = index * kChunkBytes;
    const Bytes chunk = value.subspan(position, std::min(kChunkBytes, value.size() - position));
    const std::uint64_t checksum = ObjectHeader::compute_checksum(identity, index, chunk);
    std::memcpy(start + header.get_table_position() + index * kWordBytes, &checksum, kWordBytes);

    const std::size_t whole_bytes = chunk.size() / kLineBytes * kLineBytes;
    const PoolOffset chunk_offset = offset + value_position + position;
    if (whole_bytes != 0) port.store(chunk_offset, chunk.first(whole_bytes));
    if (whole_bytes != chunk.size()) {
      std::array<std::byte, kLineBytes> last_line{};
      append(last_line.data(), chunk.subspan(whole_bytes));
      port.store(chunk_offset + whole_bytes, last_line);
    }
  }
  port.store(offset, {start, staged_bytes});
  // The stores reach the pool before the compare-exchange that publishes them.
  if (!RACKPOOL_MUTANT(skip_object_flush)) port.flush(offset, total_bytes);
  if (!RACKPOOL_MUTANT(skip_flush_barrier)) port.barrier();
}

void relocate_object(MutableBytes block, PoolOffset source, PoolOffset destination) {
  ObjectHeader header = ObjectHeader::decode(block.data());
  header.check ^=
      ObjectHeader::compute_check(0, source) ^ ObjectHeader::compute_check(0, destination);
  std::memcpy(block.data(), &header, sizeof header);
  // The lines after the object hold whatever an earlier object left there.
  const std::size_t size = std::min(block.size(), round_up(header.get_object_bytes(), kLineBytes));
  std::ranges::fill(block.subspan(size), std::byte{0});
}

}  // namespace rackpool
