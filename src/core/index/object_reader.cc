#include "core/index/object_reader.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/index/scratch.h"

namespace rackpool {
namespace {

static_assert(kChunkBytes == Port::kHashChunkBytes);

constexpr std::size_t kMaxRequestChunkCount = 2 * kMaxValueBytes / kChunkBytes;
constexpr std::size_t kMaxScratchBytes = 2 * kChunkBytes + kMaxRequestChunkCount * kWordBytes;
// A round trip ends with the request that reaches this many chunks.
constexpr std::size_t kMaxChunkCount = 2048;

std::uint64_t read_checksum(Bytes table, std::size_t index) {
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, &table[index * kWordBytes], kWordBytes);
  return checksum;
}

// `chunks` are those of the value from `first_chunk` on. `prefix` is the object up to its value.
bool are_chunks_intact(const ObjectHeader& header, std::uint64_t identity, Bytes prefix,
                       std::size_t first_chunk, Bytes chunks) {
  if (RACKPOOL_MUTANT(skip_checksums)) return true;
  if (!header.is_large())
    return header.value_checksum == ObjectHeader::compute_checksum(identity, 0, chunks);
  const Bytes checksums = prefix.subspan(header.get_table_position());
  for (std::size_t index = first_chunk; !chunks.empty(); ++index) {
    const Bytes chunk = chunks.first(std::min(kChunkBytes, chunks.size()));
    if (read_checksum(checksums, index) != ObjectHeader::compute_checksum(identity, index, chunk))
      return false;
    chunks = chunks.subspan(chunk.size());
  }
  return true;
}

bool shares_output(const RangeReader::Request& request,
                   std::span<const RangeReader::Request> requests) {
  return std::ranges::any_of(requests, [&](const RangeReader::Request& other) {
    return &other != &request &&
           std::less()(other.output.data(), std::to_address(request.output.end())) &&
           std::less()(request.output.data(), std::to_address(other.output.end()));
  });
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
  CachedLoad load{slot.get_offset(),
                  buffer.first(std::min<std::size_t>(buffer.size(), slot.get_block_bytes())), true};
  if (RACKPOOL_MUTANT(skip_prefix_invalidate)) load.invalidate_first = false;
  RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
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

  chunk_count = round_up(end, kChunkBytes) / kChunkBytes - first_chunk;
  checksums = {scratch, request.header.is_large() ? chunk_count * kWordBytes : 0};
  head = {checksums.data() + checksums.size(), middle_begin - first_chunk * kChunkBytes};
  tail = {head.data() + head.size(), outer_end - middle_end};
  if (middle_end > middle_begin) {
    middle = request.output.subspan(middle_begin - begin, middle_end - middle_begin);
  }
  scratch_bytes = checksums.size() + head.size() + tail.size();
}

void RangeReader::reserve_scratch(std::size_t request_count) {
  scratch_.reserve(request_count * kMaxScratchBytes);
  plans_.reserve(request_count);
  loads_.reserve(4 * request_count);
  hashes_.reserve(kMaxChunkCount + 2 * kMaxRequestChunkCount);
}

void RangeReader::read(std::span<Request> requests) {
  grow_to(scratch_, requests.size() * kMaxScratchBytes);
  while (!requests.empty()) {
    const std::span group = requests.first(read_prefix(requests));
    // A port may hash the outputs after it has loaded all of them.
    for (Request& request : group) {
      if (!request.is_intact && shares_output(request, group)) read_prefix({&request, 1});
    }
    requests = requests.subspan(group.size());
  }
}

std::size_t RangeReader::read_prefix(std::span<Request> requests) {
  plans_.clear();
  loads_.clear();
  hashes_.clear();
  std::byte* scratch = scratch_.data();
  for (const Request& request : requests) {
    ChunkPlan& plan = plans_.emplace_back(request, scratch);
    scratch += plan.scratch_bytes;
    add_loads(request, plan);
    if (hashes_.size() >= kMaxChunkCount) break;
  }
  port_.load_and_hash(loads_, hashes_);

  for (std::size_t index = 0; index < plans_.size(); ++index) {
    Request& request = requests[index];
    const ChunkPlan& plan = plans_[index];
    request.is_intact = verify_chunks(request, plan);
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
  return plans_.size();
}

// Large ranges are invalidated on every read. They outsize the cache, so a stamp would save little.
void RangeReader::add_loads(const Request& request, ChunkPlan& plan) {
  const auto add_load = [this](PoolOffset offset, MutableBytes output) {
    if (output.empty()) return;
    loads_.push_back({offset, output, true});
    if (RACKPOOL_MUTANT(skip_range_invalidate)) loads_.back().invalidate_first = false;
    hashes_.resize(hashes_.size() + round_up(output.size(), kChunkBytes) / kChunkBytes);
  };
  const PoolOffset object = request.slot.get_offset();
  add_load(object + request.header.get_table_position() + plan.first_chunk * kWordBytes,
           plan.checksums);
  plan.first_hash_index = hashes_.size();
  PoolOffset offset = object + request.header.get_value_position() + plan.first_chunk * kChunkBytes;
  for (const MutableBytes part : {plan.head, plan.middle, plan.tail}) {
    add_load(offset, part);
    offset = offset + part.size();
  }
}

bool RangeReader::verify_chunks(const Request& request, const ChunkPlan& plan) const {
  if (RACKPOOL_MUTANT(skip_checksums)) return true;
  for (std::size_t index = 0; index < plan.chunk_count; ++index) {
    const std::uint64_t expected = request.header.is_large() ? read_checksum(plan.checksums, index)
                                                             : request.header.value_checksum;
    if (expected != ObjectHeader::bind_checksum(request.identity, plan.first_chunk + index,
                                                hashes_[plan.first_hash_index + index])) {
      return false;
    }
  }
  return true;
}

bool is_value_intact(const ObjectHeader& header, std::uint64_t identity, Bytes object) {
  return are_chunks_intact(header, identity, object, 0,
                           object.subspan(header.get_value_position(), header.value_size));
}

std::pair<std::size_t, std::size_t> find_chunk_range(const RangeReader::Request& request) {
  const std::size_t position = request.header.get_value_position();
  const std::size_t end = round_up(request.offset + request.output.size(), kChunkBytes);
  return {position + request.offset / kChunkBytes * kChunkBytes,
          position + std::min<std::size_t>(end, request.header.value_size)};
}

bool copy_verified_range(const RangeReader::Request& request, Bytes prefix, Bytes chunks) {
  const MutableBytes output = request.output;
  if (!are_chunks_intact(request.header, request.identity, prefix, request.offset / kChunkBytes,
                         chunks)) {
    std::ranges::fill(output, std::byte{0});
    return false;
  }
  std::memcpy(output.data(), &chunks[request.offset % kChunkBytes], output.size());
  return true;
}

}  // namespace rackpool
