// Reading and verifying the object that a slot references. The caller has loaded the slot inside a
// read section that is still open. Every byte from the pool is untrusted, and every result is
// valid only if `is_attached` succeeds afterwards.
#pragma once

#include <optional>
#include <vector>

#include "core/index/object_format.h"
#include "rackpool/result.h"

namespace rackpool {

// Most keys are short enough to save the call of memcmp.
[[nodiscard, gnu::always_inline]] inline bool is_equal_text(std::string_view first,
                                                            std::string_view second) {
  const std::size_t size = first.size();
  const auto has_equal_ends = [&]<std::size_t kCount>() {
    return std::memcmp(&first.front(), &second.front(), kCount) == 0 &&
           std::memcmp(&first[size - kCount], &second[size - kCount], kCount) == 0;
  };
  if (size != second.size()) return false;
  if (size >= 8 && size <= 16) return has_equal_ends.operator()<8>();
  if (size >= 4 && size < 8) return has_equal_ends.operator()<4>();
  if (size >= 2 && size < 4) return has_equal_ends.operator()<2>();
  return first == second;
}

// Whether `object`, the first bytes of the block of `slot`, belongs to `key` and its `header` is
// intact. `identity` is computed from that header and the hash of `key`.
[[nodiscard, gnu::always_inline]] inline bool is_object_of_key(const Key& key,
                                                               const ObjectHeader& header,
                                                               std::uint64_t identity, Slot slot,
                                                               Bytes object) {
  if (header.get_key_end() > object.size() || header.get_object_bytes() > slot.get_block_bytes()) {
    return false;
  }
  Key stored = header.get_key(object.data());
  std::uint32_t check = ObjectHeader::compute_check(identity, slot.get_offset());
  if (RACKPOOL_MUTANT(skip_tenant_comparison)) stored.tenant = key.tenant;
  if (RACKPOOL_MUTANT(skip_checksums)) check = header.check;
  return is_equal_text(key.tenant, stored.tenant) && is_equal_text(key.name, stored.name) &&
         header.check == check && header.is_expiry_intact(object.data());
}

// Returns the header if `object` belongs to the key of `probe`.
[[nodiscard, gnu::always_inline]] inline std::optional<ObjectHeader> match_object(
    const Probe& probe, Slot slot, Bytes object) {
  const ObjectHeader header = ObjectHeader::decode(object.data());
  if (!is_object_of_key(probe.key, header, header.compute_identity(probe.hash), slot, object))
    return std::nullopt;
  return header;
}

// An object whose header is intact. The key in `probe` points into the bytes it was parsed from.
struct IdentifiedObject {
  ObjectHeader header;
  Probe probe;
};

// Returns the object's own key, or nullopt if its header or key is damaged. `object` holds the
// block, or at least its first kMaxPrefixBytes.
[[nodiscard]] std::optional<IdentifiedObject> identify_object(const Layout& layout, Slot slot,
                                                              Bytes object);

// Returns the probe for the key of the object at `offset`, or nullopt if its header or key is
// damaged. `object` has at least one line, and the key in the probe points into it.
[[nodiscard, gnu::always_inline]] inline std::optional<Probe> parse_key(const Layout& layout,
                                                                        ObjectKind kind,
                                                                        PoolOffset offset,
                                                                        Bytes object) {
  const ObjectHeader& header = ObjectHeader::get_view(object.data());
  if (header.incarnation == 0 || header.name_size > kMaxKeyBytes ||
      header.value_size > kMaxValueBytes || header.get_key_end() > object.size() ||
      !header.is_expiry_intact(object.data())) {
    return std::nullopt;
  }
  const Key key = header.get_key(object.data());
  const std::uint64_t hash = KeyHasher(layout, kind).hash_key(key);
  if (header.check != ObjectHeader::compute_check(header.compute_identity(hash), offset))
    return std::nullopt;
  return std::make_optional<Probe>(layout, kind, key, hash);
}

// Invalidates and loads as many of the block's first bytes as `buffer` holds, and returns them.
[[nodiscard]] Bytes load_prefix(Port& port, Slot slot, MutableBytes buffer);

using PrefixBuffer = std::array<std::byte, kMaxPrefixBytes>;

// Loads and identifies the object, after checking the bounds of `slot`.
[[nodiscard]] std::optional<IdentifiedObject> load_identity(Port& port, const Layout& layout,
                                                            Slot slot, PrefixBuffer& buffer);

// Copies ranges of values out of the pool and verifies each chunk that they touch. One thread uses
// it at a time.
class RangeReader {
 public:
  struct Request {
    Slot slot;
    ObjectHeader header;
    std::uint64_t identity;
    // `output` is non-empty, and the range lies inside the value.
    std::size_t offset;
    MutableBytes output;
    // Set by `read`. The output of a damaged range is zeroed.
    bool is_intact = false;
  };

  explicit RangeReader(Port& port) : port_(port) {}

  void reserve_scratch(std::size_t request_count);
  // Performs all `requests` in one round trip for each 8 MiB.
  void read(std::span<Request> requests);

 private:
  // The chunks that a range touches. Those that it covers only in part are loaded into `scratch_`.
  struct ChunkPlan {
    ChunkPlan(const Request& request, std::byte* scratch);

    std::size_t first_chunk;
    std::size_t chunk_count;
    MutableBytes checksums;
    MutableBytes head;
    MutableBytes middle;
    MutableBytes tail;
    std::size_t scratch_bytes;
    // The position in `hashes_` of the first chunk's hash.
    std::size_t first_hash_index = 0;
  };

  // Performs a non-empty prefix of `requests`, as far as the scratch holds it, and returns its
  // size.
  std::size_t read_prefix(std::span<Request> requests);
  void add_loads(const Request& request, ChunkPlan& plan);
  [[nodiscard]] bool verify_chunks(const Request& request, const ChunkPlan& plan) const;

  Port& port_;
  std::vector<std::byte> scratch_;
  std::vector<ChunkPlan> plans_;
  std::vector<CachedLoad> loads_;
  std::vector<std::uint64_t> hashes_;
};

// Verifies the value of `object`, which is loaded whole.
[[nodiscard]] bool is_value_intact(const ObjectHeader& header, std::uint64_t identity,
                                   Bytes object);

// Returns the range of the object, from its first byte, with the chunks that `request` touches.
[[nodiscard]] std::pair<std::size_t, std::size_t> find_chunk_range(
    const RangeReader::Request& request);

// Performs `request` on loaded bytes: `prefix` is the object up to its value, and `chunks` is the
// range of `find_chunk_range`. Returns false, with the output zeroed, if that is damaged.
[[nodiscard]] bool copy_verified_range(const RangeReader::Request& request, Bytes prefix,
                                       Bytes chunks);

}  // namespace rackpool
