#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace rackpool::gateway {

// The table [gateway] of the settings.
struct Options {
  // Each is HOST:PORT, or the absolute path of a Unix socket. Empty: the node has no gateway.
  std::vector<std::string> addresses;
  // With both PEM files, each TCP address speaks only TLS.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // Totals of all tenants. One tenant may hold as much as then remains free.
  std::uint32_t max_connection_count = 8192;
  std::uint64_t max_buffer_bytes = std::uint64_t{512} << 20;
  // Zero: a quarter of the cores, from 1 to 8.
  std::uint32_t max_tenant_thread_count = 0;
};

[[nodiscard]] inline bool is_socket_path(std::string_view address) {
  return address.starts_with('/');
}

}  // namespace rackpool::gateway
