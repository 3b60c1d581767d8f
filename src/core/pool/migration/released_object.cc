#include "core/pool/migration/released_object.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/hash.h"

namespace rackpool::migration {
namespace {

constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr std::size_t kChunkSize = 4096;

struct Header {
  // The checksum of a value of up to kChunkSize bytes.
  std::uint64_t value_checksum;
  std::uint64_t check : 32;
  std::uint64_t value_size : 21;
  std::uint64_t name_size : 11;
  std::uint64_t writer_id : 11;
  std::uint64_t writer_attach_count : 25;
  std::uint64_t tenant_size : 8;
  std::uint64_t flags : 20;
  std::uint64_t sequence;
};

}  // namespace

std::optional<ReleasedObject> ReleasedObject::parse(const ReleasedLayout& layout, bool is_page,
                                                    std::uint64_t offset, Bytes bytes) {
  std::array<std::uint64_t, 4> words{};
  std::memcpy(words.data(), bytes.data(), sizeof words);
  const auto header = std::bit_cast<Header>(words);
  const std::size_t value_size = header.value_size;
  const std::size_t key_end = sizeof header + header.tenant_size + header.name_size;
  ReleasedObject object{.writer_id = header.writer_id,
                        .writer_attach_count = header.writer_attach_count,
                        .value_position = key_end};
  if (value_size > kChunkSize) {
    object.checksums_position = (key_end + 7) / 8 * 8;
    const std::size_t chunk_count = (value_size + kChunkSize - 1) / kChunkSize;
    object.value_position = (object.checksums_position + chunk_count * 8 + 63) / 64 * 64;
  }
  if (header.writer_attach_count == 0 || header.name_size > 1024 || value_size > 1 << 20 ||
      object.value_position + value_size > bytes.size()) {
    return std::nullopt;
  }
  object.bytes = bytes.first(object.value_position + value_size);

  const auto* const tenant = reinterpret_cast<const char*>(bytes.data()) + sizeof header;
  const std::uint64_t hash =
      hash_text({tenant + header.tenant_size, header.name_size},
                hash_text({tenant, header.tenant_size}, layout.parameters.hash_seed + is_page));
  object.identity =
      multiply_and_fold(hash + header.sequence, kMultiplier) ^
      multiply_and_fold(~hash + words[2] + (words[1] >> 32) * kMultiplier, 0xd6e8feb86659fd93);
  if (header.check != (object.identity ^ offset * kMultiplier) >> 32) return std::nullopt;

  object.key_hash = hash;
  object.fingerprint =
      std::max<std::uint64_t>(hash % (1U << layout.parameters.fingerprint_bits), 1);
  const std::uint64_t first = reduce_to_range(hash, layout.bucket_count);
  const std::uint64_t second = reduce_to_range(hash * kMultiplier, layout.bucket_count - 1);
  object.bucket_indexes = {first, second + (second >= first ? 1 : 0)};
  return object;
}

bool ReleasedObject::is_intact() const {
  Bytes value = bytes.subspan(value_position);
  for (std::size_t index = 0; index == 0 || !value.empty(); ++index) {
    const Bytes chunk = value.first(std::min(kChunkSize, value.size()));
    std::uint64_t checksum = 0;
    std::memcpy(&checksum, &bytes[checksums_position + index * sizeof checksum], sizeof checksum);
    if (checksum != (hash_bytes(chunk) ^ (identity + index * kMultiplier))) return false;
    value = value.subspan(chunk.size());
  }
  return true;
}

}  // namespace rackpool::migration
