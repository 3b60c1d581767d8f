// The bytes of an object.
//
//   small value: header | expiry | tenant | name | value | zeros to the end of the line
//   large value: header | expiry | tenant | name | chunk checksums | zeros | value | zeros
//
// Only a value that expires has the expiry word. The header and that word each hold a check of it.
// The header's check covers the key, the header and the object's address, so an object's identity
// is known even when its value is damaged, and a copy at the wrong address is damage. Each value
// checksum covers the key, the version and one chunk.
#pragma once

#include <cstring>
#include <vector>

#include "core/fabric/port.h"
#include "core/index/slot.h"

namespace rackpool {

inline constexpr std::size_t kChunkBytes = 4096;
inline constexpr int kExpiryBits = 47;
inline constexpr ExpiryTime kMaxExpiry{(std::uint64_t{1} << kExpiryBits) - 1};

struct [[gnu::may_alias, gnu::packed]] ObjectHeader {
  // Of a small value. Zero for a large one.
  std::uint64_t value_checksum;
  std::uint64_t check : 32;
  std::uint64_t value_size : 21;
  std::uint64_t name_size : 11;
  std::uint64_t incarnation : kIncarnationBits;
  std::uint64_t tenant_size : 8;
  // Whether the publish had no condition.
  std::uint64_t is_unconditional : 1;
  // Whether a transaction published it.
  std::uint64_t is_atomic : 1;
  std::uint64_t has_expiry : 1;
  std::uint64_t expiry_check : 64 - kExpiryBits;
  std::uint64_t sequence;

  // `object` is in private memory.
  [[nodiscard]] static const ObjectHeader& get_view(const std::byte* object) {
    return *reinterpret_cast<const ObjectHeader*>(object);
  }
  [[nodiscard]] static ObjectHeader decode(const std::byte* object) {
    ObjectHeader header;
    std::memcpy(&header, object, sizeof header);
    return header;
  }

  // Sets the second and third words, whose other fields become zero. The sizes must be within the
  // limits of rackpool/types.h. It stores whole words, because assigning one bit field after
  // another stalls on store forwarding.
  void set_fields(const Key& key, std::uint64_t value_bytes, Incarnation writer,
                  bool has_no_condition) {
    const std::uint64_t sizes = value_bytes << 32 | key.name.size() << 53;
    const std::uint64_t origin = to_integer(writer) | key.tenant.size() << kIncarnationBits |
                                 std::uint64_t{has_no_condition} << (kIncarnationBits + 8);
    std::memcpy(reinterpret_cast<std::byte*>(this) + kWordBytes, &sizes, kWordBytes);
    std::memcpy(reinterpret_cast<std::byte*>(this) + 2 * kWordBytes, &origin, kWordBytes);
  }
  // Call it after `set_fields`. `expiry` is from 1 to kMaxExpiry.
  void set_expiry(ExpiryTime expiry) {
    has_expiry = 1;
    expiry_check = hash_expiry(expiry);
  }
  // `object` has at least one line.
  [[nodiscard]] ExpiryTime get_expiry(const std::byte* object) const {
    return ExpiryTime{has_expiry ? load_expiry_word(object) & to_integer(kMaxExpiry) : 0};
  }
  [[nodiscard]] bool is_expiry_intact(const std::byte* object) const {
    if (!has_expiry) [[likely]] {
      return true;
    }
    const ExpiryTime expiry = get_expiry(object);
    return load_expiry_word(object) == encode_expiry(expiry) &&
           expiry_check == hash_expiry(expiry) << kExpiryBits >> kExpiryBits;
  }
  [[nodiscard]] static std::uint64_t encode_expiry(ExpiryTime expiry) {
    return to_integer(expiry) | (hash_expiry(expiry) & ~to_integer(kMaxExpiry));
  }
  [[nodiscard]] static std::uint64_t hash_expiry(ExpiryTime expiry) {
    return mix_bits(~to_integer(expiry));
  }
  [[nodiscard]] static std::uint64_t load_expiry_word(const std::byte* object) {
    std::uint64_t word = 0;
    std::memcpy(&word, object + sizeof(ObjectHeader), kWordBytes);
    return word;
  }

  [[nodiscard]] bool is_large() const { return value_size > kChunkBytes; }
  [[nodiscard]] std::size_t get_key_position() const {
    return sizeof *this + has_expiry * kWordBytes;
  }
  [[nodiscard]] std::size_t get_key_end() const {
    return get_key_position() + tenant_size + name_size;
  }
  // `object` has at least `get_key_end()` bytes.
  [[nodiscard]] Key get_key(const std::byte* object) const {
    const auto* tenant = reinterpret_cast<const char*>(object) + get_key_position();
    return {{tenant, tenant_size}, {tenant + tenant_size, name_size}};
  }
  [[nodiscard]] std::size_t get_table_position() const {
    return round_up(get_key_end(), kWordBytes);
  }
  [[nodiscard]] std::size_t get_value_position() const {
    if (!is_large()) return get_key_end();
    const std::size_t chunk_count = round_up(value_size, kChunkBytes) / kChunkBytes;
    return round_up(get_table_position() + chunk_count * kWordBytes, kLineBytes);
  }
  [[nodiscard]] std::size_t get_object_bytes() const { return get_value_position() + value_size; }

  // The pool's identity is part of a version, so that none matches in a replacement pool.
  [[nodiscard]] Version get_version(const Layout& layout) const {
    return {incarnation | layout.geometry.pool_id << kIncarnationBits, sequence};
  }

  // A hash of the key and of every field but the two checks.
  [[nodiscard]] std::uint64_t compute_identity(std::uint64_t key_hash) const {
    const auto get_word = [this](std::size_t index) {
      std::uint64_t word = 0;
      std::memcpy(&word, reinterpret_cast<const std::byte*>(this) + index * kWordBytes, kWordBytes);
      return word;
    };
    return multiply_and_fold(key_hash + sequence, kOddMultiplier) ^
           multiply_and_fold(~key_hash + get_word(2) + (get_word(1) >> 32) * kOddMultiplier,
                             0xd6e8feb86659fd93);
  }
  [[nodiscard]] static std::uint32_t compute_check(std::uint64_t identity, PoolOffset offset) {
    return (identity ^ to_integer(offset) * kOddMultiplier) >> 32;
  }
  [[nodiscard, gnu::always_inline]] static std::uint64_t compute_checksum(std::uint64_t identity,
                                                                          std::size_t chunk_index,
                                                                          Bytes chunk) {
    return bind_checksum(identity, chunk_index, hash_bytes(chunk));
  }
  [[nodiscard]] static std::uint64_t bind_checksum(std::uint64_t identity, std::size_t chunk_index,
                                                   std::uint64_t chunk_hash) {
    return chunk_hash ^ (identity + chunk_index * kOddMultiplier);
  }

  static constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
};
static_assert(sizeof(ObjectHeader) == 32);

// The lines that hold any header and key.
inline constexpr std::size_t kMaxPrefixBytes =
    round_up(sizeof(ObjectHeader) + kWordBytes + kMaxTenantBytes + kMaxKeyBytes, kLineBytes);
// The largest block that can hold a small value.
inline constexpr std::size_t kMaxSmallBlockBytes =
    get_block_bytes(get_size_class(kMaxPrefixBytes + kChunkBytes));

// Returns a header with the sizes set.
[[nodiscard]] inline ObjectHeader make_header(const Key& key, std::size_t value_size,
                                              bool has_expiry = false) {
  ObjectHeader header{};
  header.has_expiry = has_expiry;
  header.value_size = value_size;
  header.name_size = key.name.size();
  header.tenant_size = key.tenant.size();
  return header;
}

// Adjusts a private copy of the block at `source`, so that it can be stored at `destination`. A
// damaged object stays damaged.
void relocate_object(MutableBytes block, PoolOffset source, PoolOffset destination);

}  // namespace rackpool
