#include "index/object_reader.h"

#include <algorithm>

#include "base/errors.h"

namespace rackpool {
namespace {

// How far a streamed load prefetches ahead of the chunk that it hashes.
constexpr std::size_t kStreamPrefetchBytes = 3 * kChunkBytes;
// One line this much further ahead starts the host's page walk early.
constexpr std::size_t kTranslationPrefetchBytes = 18 * kChunkBytes;

std::uint64_t read_checksum(Bytes table, std::size_t index) {
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, &table[index * kWordBytes], kWordBytes);
  return checksum;
}

}  // namespace

std::optional<IdentifiedObject> identify_object(const Layout& layout, Slot slot, Bytes object) {
  const ObjectHeader header = ObjectHeader::decode(object.data());
  if (header.get_key_end() > object.size()) return std::nullopt;
  const Probe probe(layout, slot.get_kind(), header.get_key(object.data()));
  if (probe.tag != slot.get_tag() || !match_object(probe, slot, object)) return std::nullopt;
  return IdentifiedObject{header, probe};
}

Bytes load_prefix(Port& port, Slot slot, MutableBytes buffer) {
  const CachedLoad load{slot.get_offset(),
                        buffer.first(std::min<std::size_t>(buffer.size(), slot.get_block_bytes())),
                        !RACKPOOL_MUTANT(skip_prefix_invalidate)};
  RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
  port.prefetch_cached(load.offset, load.output.size());
  port.load_batch({&load, 1});
  return load.output;
}

std::optional<IdentifiedObject> load_identity(Port& port, const Layout& layout, Slot slot,
                                              PrefixBuffer& buffer) {
  if (!slot.is_in_bounds(layout)) return std::nullopt;
  return identify_object(layout, slot, load_prefix(port, slot, buffer));
}

RangeReader::ChunkPlan::ChunkPlan(const Request& request, std::byte* scratch)
    : first_chunk(request.offset / kChunkBytes) {
  const std::size_t value_size = request.header.value_size;
  const std::size_t begin = request.offset;
  const std::size_t end = begin + request.output.size();
  const std::size_t outer_end = std::min(round_up(end, kChunkBytes), value_size);
  const std::size_t middle_begin = std::min(round_up(begin, kChunkBytes), outer_end);
  const std::size_t middle_end =
      end == outer_end ? end : std::max(end / kChunkBytes * kChunkBytes, middle_begin);

  const std::size_t chunk_count = round_up(end, kChunkBytes) / kChunkBytes - first_chunk;
  checksums = {scratch, request.header.is_large() ? chunk_count * kWordBytes : 0};
  head = {checksums.data() + checksums.size(), middle_begin - first_chunk * kChunkBytes};
  tail = {head.data() + head.size(), outer_end - middle_end};
  if (middle_end > middle_begin) {
    middle = request.output.subspan(middle_begin - begin, middle_end - middle_begin);
  }
  scratch_bytes = checksums.size() + head.size() + tail.size();
}

void RangeReader::read(std::span<Request> requests) {
  constexpr std::size_t kMaxScratchBytes =
      2 * kChunkBytes + (kMaxValueBytes / kChunkBytes * 2) * kWordBytes;
  if (scratch_.size() < requests.size() * kMaxScratchBytes) {
    scratch_.resize(requests.size() * kMaxScratchBytes);
  }
  plans_.clear();
  loads_.clear();
  std::byte* scratch = scratch_.data();
  for (const Request& request : requests) {
    ChunkPlan& plan = plans_.emplace_back(request, scratch);
    plan.is_streamed = plan.middle.size() > kStreamPrefetchBytes && port_.get_prefetch_base() != 0;
    scratch += plan.scratch_bytes;
    add_loads(request, plan);
    plan.end_load_index = loads_.size();
  }
  const std::size_t intact_count = load_and_verify(requests);

  for (std::size_t index = 0; index < requests.size(); ++index) {
    Request& request = requests[index];
    const ChunkPlan& plan = plans_[index];
    request.is_intact =
        index < intact_count || verify_chunks(request, plan) || RACKPOOL_MUTANT(skip_checksums);
    if (!request.is_intact) {
      std::ranges::fill(request.output, std::byte{0});
      continue;
    }
    MutableBytes output = request.output;
    if (!plan.head.empty()) {
      const Bytes head = plan.head.subspan(request.offset % kChunkBytes);
      const std::size_t count = std::min(head.size(), output.size());
      std::memcpy(output.data(), head.data(), count);
      output = output.subspan(count);
    }
    output = output.subspan(plan.middle.size());
    std::copy_n(plan.tail.begin(), output.size(), output.begin());
  }
}

// Over a network, each range is hashed while the later ones are in flight.
std::size_t RangeReader::load_and_verify(std::span<const Request> requests) {
  struct {
    std::span<const Request> requests;
    std::size_t count = 0;
    bool is_intact = true;
  } verified{requests};
  // At least the last load is incomplete at each call, so the loop ends before the last request.
  port_.stream_batch(loads_, [this, &verified](std::size_t load_count) {
    while (verified.is_intact && plans_[verified.count].end_load_index <= load_count) {
      verified.is_intact = verify_chunks(verified.requests[verified.count], plans_[verified.count]);
      verified.count += verified.is_intact ? 1 : 0;
    }
  });
  // A lost link overwrites outputs that were already verified.
  return verified.count != 0 && port_.confirm_round_trips() ? verified.count : 0;
}

// Large ranges are invalidated on every read. They outsize the cache, so a stamp would save little.
void RangeReader::add_loads(const Request& request, const ChunkPlan& plan) {
  const auto add_load = [this](PoolOffset offset, MutableBytes output) {
    if (!output.empty())
      loads_.push_back({offset, output, !RACKPOOL_MUTANT(skip_range_invalidate)});
  };
  const PoolOffset object = request.slot.get_offset();
  add_load(object + request.header.get_table_position() + plan.first_chunk * kWordBytes,
           plan.checksums);
  PoolOffset offset = object + request.header.get_value_position() + plan.first_chunk * kChunkBytes;
  for (const MutableBytes part : {plan.head, plan.middle, plan.tail}) {
    if (!plan.is_streamed || part.data() != plan.middle.data()) add_load(offset, part);
    offset = offset + part.size();
  }
}

// Alternates between loading 4 KiB and hashing it while a later part is prefetched, so that the
// memory latency, the copy and the checksum overlap. See journal/warm-start.md.
bool RangeReader::stream_middle(const Request& request, const ChunkPlan& plan) {
  const std::size_t skipped_count = plan.head.empty() ? 0 : 1;
  const std::size_t first_chunk = plan.first_chunk + skipped_count;
  const PoolOffset object = request.slot.get_offset();
  const PoolOffset begin = object + request.header.get_value_position() + first_chunk * kChunkBytes;
  const std::uintptr_t prefetch_base = port_.get_prefetch_base() + to_integer(object);
  const std::size_t object_bytes = request.header.get_object_bytes();
  const std::size_t size = plan.middle.size();
  bool is_intact = true;
  for (std::size_t position = 0, loaded_bytes = 0; position < size; position += kChunkBytes) {
    const Bytes chunk = plan.middle.subspan(position, std::min(kChunkBytes, size - position));
    if (loaded_bytes < position + chunk.size()) {
      // Pieces end where the cache's frames do. The first one covers what nothing has prefetched.
      const PoolOffset minimum_end =
          begin + std::max(position + chunk.size(), kStreamPrefetchBytes - kChunkBytes);
      const std::size_t end =
          std::min(size, round_up(to_integer(minimum_end), kChunkBytes) - to_integer(begin));
      const CachedLoad load{begin + loaded_bytes,
                            plan.middle.subspan(loaded_bytes, end - loaded_bytes),
                            !RACKPOOL_MUTANT(skip_range_invalidate), end < size};
      port_.load_batch({&load, 1});
      loaded_bytes = end;
    }
    // The next block of a page segment is likely to be read next.
    std::uint64_t ahead = begin - object + position + kStreamPrefetchBytes;
    if (ahead >= object_bytes) ahead += request.slot.get_block_bytes() - object_bytes;
    port_.prefetch_line(object + ahead + kTranslationPrefetchBytes);
    const std::uint64_t hash = hash_with_prefetch(chunk, prefetch_base + ahead);
    const std::size_t index = position / kChunkBytes;
    const std::uint64_t expected = read_checksum(plan.checksums, skipped_count + index);
    is_intact &=
        expected == ObjectHeader::bind_checksum(request.identity, first_chunk + index, hash);
  }
  return is_intact;
}

bool RangeReader::verify_chunks(const Request& request, const ChunkPlan& plan) {
  if (plan.is_streamed && !stream_middle(request, plan)) return false;
  std::size_t index = 0;
  for (Bytes part : {plan.head, plan.middle, plan.tail}) {
    if (plan.is_streamed && part.data() == plan.middle.data()) {
      index += part.size() / kChunkBytes;
      continue;
    }
    for (; !part.empty(); ++index) {
      const Bytes chunk = part.first(std::min(part.size(), kChunkBytes));
      part = part.subspan(chunk.size());
      const std::uint64_t expected = request.header.is_large()
                                         ? read_checksum(plan.checksums, index)
                                         : request.header.value_checksum;
      if (expected !=
          ObjectHeader::compute_checksum(request.identity, plan.first_chunk + index, chunk)) {
        return false;
      }
    }
  }
  return true;
}

bool is_range_intact(const ObjectHeader& header, std::uint64_t identity, Bytes object,
                     std::size_t offset, std::size_t size) {
  const Bytes value = object.subspan(header.get_value_position(), header.value_size);
  if (!header.is_large()) {
    return header.value_checksum == ObjectHeader::compute_checksum(identity, 0, value);
  }
  const Bytes checksums = object.subspan(header.get_table_position());
  for (std::size_t index = offset / kChunkBytes; index * kChunkBytes < offset + size; ++index) {
    const std::size_t position = index * kChunkBytes;
    const Bytes chunk = value.subspan(position, std::min(kChunkBytes, value.size() - position));
    if (read_checksum(checksums, index) != ObjectHeader::compute_checksum(identity, index, chunk)) {
      return false;
    }
  }
  return true;
}

bool copy_verified_range(const RangeReader::Request& request, Bytes object) {
  const MutableBytes output = request.output;
  if (!is_range_intact(request.header, request.identity, object, request.offset, output.size()) &&
      !RACKPOOL_MUTANT(skip_checksums)) {
    std::ranges::fill(output, std::byte{0});
    return false;
  }
  std::memcpy(output.data(), &object[request.header.get_value_position() + request.offset],
              output.size());
  return true;
}

}  // namespace rackpool
