// What the pools in fixtures/format-2.tar.xz hold.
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
  std::string bytes;
  while (bytes.size() < size) bytes += std::to_string(index) + ",";
  return bytes.substr(0, size);
}

// Returns nullopt for a key that was written and then erased.
inline std::optional<std::string> get_final_value(int index) {
  if (index % 7 == 6) return std::nullopt;
  return make_bytes(index, index == 1 ? 1 << 20 : index % 50 == 0 ? index * 200 : index);
}

inline std::string make_page(int index) { return make_bytes(-index, 64 << 10); }

}  // namespace rackpool::migration
