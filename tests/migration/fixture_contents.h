// What the pools in fixtures/format-2.tar.xz and fixtures/format-3.tar.xz hold.
#pragma once

#include <optional>
#include <string>

namespace rackpool::migration {

inline constexpr int kKeyCount = 300;
inline constexpr int kPageCount = 8;
// Each node has acquired the lock {"a", "lock"} this often, and the last one died holding it.
inline constexpr int kAcquisitionCount = 5;
inline constexpr int kNodeCount = 2;

inline std::string get_tenant(int index) { return index % 2 == 0 ? "a" : "b"; }
// Both tenants use the same names.
inline std::string get_name(int index) { return "key-" + std::to_string(index / 2); }

inline std::string make_bytes(int index, std::size_t size) {
  std::string bytes = std::to_string(index) + ",";
  while (bytes.size() < size) bytes += bytes;
  return bytes.substr(0, size);
}

// Returns nullopt for a key that was written and then erased.
inline std::optional<std::string> get_final_value(int index) {
  if (index % 7 == 6) return std::nullopt;
  return make_bytes(index, index == 1 ? 1 << 20 : index % 50 == 0 ? index * 200 : index);
}

inline std::string make_page(int index) { return make_bytes(-index, 64 << 10); }

// The tenant "group" has these keys, which one atomic publish after another has set to its number.
inline constexpr int kGroupKeyCount = 8;

// The pools of write_full_pool.cc have only the values and pages of `make_full_value`, whose tenant
// is "full". The values fill 80% of the pool, or half of that beside the pages.
inline constexpr int kFullValueCount = 440;
inline constexpr int kFullPageCount = 200;
inline std::string make_full_value(int index) { return make_bytes(index, 60'000); }

}  // namespace rackpool::migration
