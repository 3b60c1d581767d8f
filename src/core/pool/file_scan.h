// Reads the values of a pool file whose file system is read-only, so that no process can join it.
#pragma once

#include <filesystem>
#include <memory>

#include "core/quota/quota_table.h"
#include "rackpool/session.h"

namespace rackpool {

// It needs no executor, and works beside the nodes that opened the file earlier. No read section
// protects it, so it relies on the objects' checks, and repeats a step that finds damage.
class FileScan {
 public:
  // `expiry_time` is in Unix milliseconds, or 0 if the value never expires.
  using Visitor = std::function<Status(const ScanEntry& entry, std::uint64_t expiry_time)>;

  // Fails, with the advice to export, if the file system of `path` is read-only.
  [[nodiscard]] static Status check_file_system(const std::filesystem::path& path);
  [[nodiscard]] static Result<FileScan> open(const std::filesystem::path& path);

  [[nodiscard]] QuotaTable load_quotas() const { return load_quota_table(*port_, *layout_); }
  // Visits each unexpired value, until `visit` fails. It fails with `corrupt` only after the last
  // one, if it has skipped damaged values or may have seen a part of an atomic publish.
  [[nodiscard]] Status scan_values(const ScanOptions& options, const Visitor& visit) const;

 private:
  FileScan(std::shared_ptr<Port> port, std::shared_ptr<const Layout> layout)
      : port_(std::move(port)), layout_(std::move(layout)) {}

  [[nodiscard]] std::vector<std::uint64_t> load_transaction_states() const;

  std::shared_ptr<Port> port_;
  std::shared_ptr<const Layout> layout_;
};

}  // namespace rackpool
