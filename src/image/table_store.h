// Tables by name, on this node's disk and in the pool. Either copy may be lost at any time.
//
// In the pool, a table is a head page, which is published last, and body pages whose keys contain
// the table's checksum. Two tables of one name, for example with different checkpoints, never mix.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "image/pool_access.h"
#include "image/table_file.h"

namespace rackpool::image {

struct NamedPage {
  std::string name;
  std::uint64_t size = 0;
};

// Thread-safe.
class TableStore {
 public:
  TableStore(PoolAccess& pool, std::filesystem::path directory)
      : pool_(pool), directory_(std::move(directory)) {}

  // Stores on disk the table that `write_table` writes to the descriptor that it receives.
  [[nodiscard]] Result<MappedTable> create_table(const std::string& name,
                                                 const std::function<Status(int)>& write_table);
  // Copies `table` to the pool, as far as it fits.
  [[nodiscard]] Status publish_table(const std::string& name, const MappedTable& table);
  // Returns the table from disk, or else copies it from the pool to disk.
  [[nodiscard]] Result<std::optional<MappedTable>> find_table(const std::string& name);

  [[nodiscard]] bool is_on_disk(const std::string& name) const;
  // Returns the table's pages in the pool, or none if its head is absent.
  [[nodiscard]] Result<std::vector<NamedPage>> list_pages(const std::string& name);
  // Deletes each file for whose name `is_used` returns false. No other call may be in progress.
  void remove_unused_files(const std::function<bool(const std::string&)>& is_used);

 private:
  struct Head {
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
  };

  [[nodiscard]] Result<std::optional<Head>> read_head(const std::string& name);
  // Fails with `not_found` if a page is absent.
  [[nodiscard]] Status copy_from_pool(const std::string& name, const Head& head, int descriptor);

  PoolAccess& pool_;
  const std::filesystem::path directory_;
};

}  // namespace rackpool::image
