#include "core/reclamation/object_copier.h"

#include <algorithm>
#include <map>

namespace rackpool {
namespace {

constexpr std::size_t kHeaderBatchSize = 4096;

// The incarnation and the sequence number.
using VersionKey = std::pair<std::uint64_t, std::uint64_t>;

VersionKey make_version_key(const ObjectHeader& header) {
  return {std::uint64_t{header.incarnation}, std::uint64_t{header.sequence}};
}

}  // namespace

std::span<const LinkedObject> ObjectCopier::take_batch(std::span<const LinkedObject>& objects) {
  std::size_t count = 0;
  for (std::uint64_t bytes = 0; count < objects.size() && bytes < kBatchBytes; ++count)
    bytes += get_block_bytes(objects[count].size_class);
  return std::exchange(objects, objects.subspan(count)).first(count);
}

template <typename GetOffset>
MutableBytes ObjectCopier::load_blocks(std::span<const LinkedObject> objects, GetOffset get_offset,
                                       std::vector<std::byte>& buffer) {
  std::uint64_t total_bytes = 0;
  for (const LinkedObject& object : objects) total_bytes += get_block_bytes(object.size_class);
  buffer.resize(std::max(buffer.size(), total_bytes));
  loads_.clear();
  std::uint64_t position = 0;
  for (const LinkedObject& object : objects) {
    const PoolOffset offset = get_offset(object);
    if (loads_.empty() || loads_.back().offset + loads_.back().output.size() != offset) {
      loads_.push_back({offset, std::span(buffer).subspan(position, 0), true});
      if (RACKPOOL_MUTANT(skip_copy_invalidate) && offset == object.slot.get_offset())
        loads_.back().invalidate_first = false;
    }
    position += get_block_bytes(object.size_class);
    loads_.back().output = {loads_.back().output.data(), buffer.data() + position};
  }
  port_.load_batch(loads_);
  return std::span(buffer).first(total_bytes);
}

Bytes ObjectCopier::load_relocated(std::span<const LinkedObject> objects, PoolOffset destination,
                                   std::vector<std::byte>& buffer) {
  const MutableBytes blocks = load_blocks(
      objects, [](const LinkedObject& object) { return object.slot.get_offset(); }, buffer);
  std::uint64_t position = 0;
  for (const LinkedObject& object : objects) {
    const MutableBytes block = blocks.subspan(position, get_block_bytes(object.size_class));
    relocate_object(block, object.slot.get_offset(), destination + object.copy_position);
    position += block.size();
  }
  return blocks;
}

void ObjectCopier::store_copies(std::span<const LinkedObject> objects, PoolOffset destination) {
  const Bytes copies = load_relocated(objects, destination, copies_);
  port_.store_and_flush({{LineWrite{destination + objects[0].copy_position, copies}}});
  port_.barrier();
}

void ObjectCopier::store_filler(PoolRange range) {
  if (range.size == 0) return;
  const FillerLine line = make_filler_line(range.offset, range.size);
  port_.store_and_flush({{LineWrite{range.offset, std::as_bytes(std::span(line))}}});
  port_.barrier();
}

bool ObjectCopier::verify_copies(std::span<const LinkedObject> objects, PoolOffset destination) {
  if (RACKPOOL_MUTANT(skip_copy_read_back)) return true;
  const Bytes expected = load_relocated(objects, destination, expected_copies_);
  const Bytes actual = load_blocks(
      objects, [&](const LinkedObject& object) { return destination + object.copy_position; },
      copies_);
  return actual.size() == expected.size() &&
         std::memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

std::vector<ObjectHeader> ObjectCopier::load_headers(std::span<const PoolOffset> offsets) {
  std::vector<ObjectHeader> headers(offsets.size());
  for (std::size_t first = 0; first < offsets.size(); first += kHeaderBatchSize) {
    loads_.clear();
    for (std::size_t index = first; index < std::min(first + kHeaderBatchSize, offsets.size());
         ++index) {
      loads_.push_back({offsets[index], std::as_writable_bytes(std::span(&headers[index], 1)),
                        /*invalidate_first=*/true});
    }
    port_.load_batch(loads_);
  }
  return headers;
}

void ObjectCopier::match_copies(std::vector<LinkedObject>& objects,
                                std::span<const PoolOffset> copies, PoolOffset destination) {
  // Of two blocks with one version, the later is left from an earlier use of the destination.
  std::map<VersionKey, PoolOffset> copy_offsets;
  for (std::size_t index = 0; const ObjectHeader& header : load_headers(copies))
    copy_offsets.emplace(make_version_key(header), copies[index++]);

  std::vector<PoolOffset> sources(objects.size());
  std::ranges::transform(objects, sources.begin(),
                         [](const LinkedObject& object) { return object.slot.get_offset(); });
  std::vector<LinkedObject> matched;
  for (std::size_t index = 0; const ObjectHeader& header : load_headers(sources)) {
    const LinkedObject& object = objects[index++];
    if (const auto copy = copy_offsets.find(make_version_key(header)); copy != copy_offsets.end())
      matched.emplace_back(object).set_copy_position(copy->second - destination);
  }
  objects = std::move(matched);
}

}  // namespace rackpool
