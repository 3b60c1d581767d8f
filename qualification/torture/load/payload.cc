#include "qualification/torture/load/payload.h"

#include <algorithm>
#include <cstring>

#include "qualification/load/content.h"
#include "rackpool/page_cache.h"

namespace rackpool::torture {
namespace {

constexpr std::array<std::string_view, kTenantCount> kTenants{"torture", "torture1", "torture11",
                                                              "torture111"};
constexpr std::uint64_t kNamespaceCount = kTenantCount + 1;

std::uint64_t get_value_seed(const ValueHeader& header) {
  const std::uint64_t sizes = std::uint64_t{header.size} << 32 | header.stored_bytes;
  return mix_bits(mix_bits(header.id + static_cast<std::uint64_t>(header.writer)) +
                  (sizes * kGoldenRatio) + header.key);
}

}  // namespace

KeyName::KeyName(std::uint32_t index) : index_(index), rank_(index / kTenantCount) {
  if (index >= kFirstBulkKey) return;
  name_ = std::string(rank_ % kTenantCount, '1') + "key" + std::to_string(rank_ / kTenantCount);
  // Some names are as long as allowed, and differ only in their last bytes.
  if (rank_ % 37 == 36) name_.insert(0, kMaxKeyBytes - name_.size(), '\0');
}

Key KeyName::get_key() const {
  const std::string_view bulk_name(reinterpret_cast<const char*>(&rank_), sizeof(rank_));
  return {kTenants[index_ % kTenantCount], index_ >= kFirstBulkKey ? bulk_name : name_};
}

void fill_value(ValueHeader header, MutableBytes output) {
  const std::uint64_t seed = get_value_seed(header);
  header.checksum = static_cast<std::uint32_t>(seed);
  std::memcpy(output.data(), &header, sizeof(header));
  generate_pattern(seed, sizeof(header), output.first(header.stored_bytes).subspan(sizeof(header)));
}

Outcome verify_value(std::uint32_t key, std::size_t size, Bytes prefix, ValueHeader& header) {
  if (prefix.size() < sizeof(header)) return Outcome::wrong_bytes;
  std::memcpy(&header, prefix.data(), sizeof(header));
  if (header.checksum != static_cast<std::uint32_t>(get_value_seed(header))) {
    return Outcome::wrong_bytes;
  }
  if (header.key % kTenantCount != key % kTenantCount) return Outcome::wrong_tenant;
  const bool is_right = header.key == key && header.size == size &&
                        is_value_range(header, sizeof(header), prefix.subspan(sizeof(header)));
  return is_right ? Outcome::ok : Outcome::wrong_bytes;
}

bool is_value_range(const ValueHeader& header, std::size_t offset, Bytes bytes) {
  const std::size_t stored_bytes =
      std::min(bytes.size(), std::max<std::size_t>(header.stored_bytes, offset) - offset);
  return matches_pattern(get_value_seed(header), offset, bytes.first(stored_bytes)) &&
         is_filled_with(bytes.subspan(stored_bytes), std::byte{0});
}

SourceContent::SourceContent(std::uint64_t index)
    : index_(index),
      tenant_(index % kNamespaceCount == kTenantCount ? kSharedNamespace
                                                      : kTenants[index % kNamespaceCount]),
      name_("torture-source" + std::to_string(index / kNamespaceCount)) {}

std::uint64_t SourceContent::get_size() const {
  if (index_ == kColdSource) return 2 * kMeanSourceBytes;
  return 1 + (mix_bits((index_ / kNamespaceCount) + 1) % (2 * kMeanSourceBytes));
}

void SourceContent::fill_range(std::uint64_t offset, MutableBytes output) const {
  generate_pattern(mix_bits(~index_), offset, output);
}

Outcome SourceContent::verify_range(std::uint64_t offset, Bytes bytes) const {
  if (matches_pattern(mix_bits(~index_), offset, bytes)) return Outcome::ok;
  const std::uint64_t first = index_ - (index_ % kNamespaceCount);
  for (std::uint64_t other = first; other < first + kNamespaceCount; ++other) {
    if (matches_pattern(mix_bits(~other), offset, bytes)) return Outcome::wrong_tenant;
  }
  return Outcome::wrong_bytes;
}

bool is_filled_with(Bytes bytes, std::byte expected) {
  return bytes.empty() || (bytes.front() == expected &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace rackpool::torture
