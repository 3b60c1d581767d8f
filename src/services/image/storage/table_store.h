// Tables by name, on this node's disk and in the pool. Either copy may be lost at any time.
//
// In the pool, a table is a head page, which is published last, and body pages whose keys contain
// the table's checksum. Two tables of one name, for example with different checkpoints, never mix.
//
// On disk, the tables that nobody holds are a cache. The oldest are deleted when the tables exceed
// their budget or the file system is nearly full. A tenant may hold half of what the other tenants
// leave of the budget.
//
// A held table that turns out to be damaged counts as absent. Creating or finding it again repairs
// it for those who have it open.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "services/image/format/table_reader.h"
#include "services/image/storage/pool_access.h"
#include "services/support/channel.h"

namespace rackpool::image {

// Thread-safe.
class TableStore {
 public:
  // `budget_bytes` is StoreOptions::table_budget_bytes.
  TableStore(PoolAccess& pool, std::filesystem::path directory, std::uint64_t budget_bytes);

  // Keeps the tables on disk, and open once they are found, for as long as the result exists.
  // They need not exist yet. The result may outlive the store.
  // They count towards the share of `tenant`, unless that is empty.
  [[nodiscard]] std::shared_ptr<const void> hold_tables(std::span<const std::string> names,
                                                        const std::string& tenant = {});
  // As hold_tables, but fails with `full` if it adds bytes beyond the share of `tenant`.
  [[nodiscard]] Result<std::shared_ptr<const void>> try_hold_tables(
      std::span<const std::string> names, const std::string& tenant);

  // Stores on disk the table that `write_table` writes to the descriptor that it receives. Fails
  // with `full` if the held tables then exceed the budget, or the share of each tenant that holds
  // it.
  [[nodiscard]] Result<TablePointer> create_table(const std::string& name,
                                                  const std::function<Status(int)>& write_table);
  // As create_table, but it writes to memory first, and returns that copy if the table cannot be
  // stored on disk.
  [[nodiscard]] Result<TablePointer> create_table_through_memory(
      const std::string& name, const std::function<Status(int)>& write_table);
  // Copies `table` to the pool, as far as it fits. Up to `device_count` devices then share the
  // reads of this and the node's other tables, at the cost of a partly filled segment for each.
  [[nodiscard]] Status publish_table(const std::string& name, const TablePointer& table,
                                     std::uint64_t device_count = 1);
  // This and the next two return null for an absent table.
  [[nodiscard]] TablePointer find_on_disk(const std::string& name);
  // Returns the table from disk, or else copies it from the pool to disk.
  [[nodiscard]] Result<TablePointer> find_table(const std::string& name);
  // As find_table, but it stores nothing on disk.
  [[nodiscard]] Result<TablePointer> read_table(const std::string& name);

  // Returns the table's pages in the pool, or none if its head is absent.
  [[nodiscard]] Result<std::vector<std::string>> list_page_names(const std::string& name);
  // Deletes each table on disk that `list_used_names` omits. Returns false if it had to keep one
  // because it is held. One thread calls it at a time.
  [[nodiscard]] bool delete_unused_tables(
      const std::function<std::set<std::string>()>& list_used_names);

  [[nodiscard]] std::uint64_t get_damaged_table_count() const { return damaged_table_count_; }

 private:
  struct Head {
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
  };

  struct HeldTable {
    TablePointer table;
    // Whether the file of the damaged `table` has been deleted.
    bool is_discarded = false;
    // By tenant. Each expires with that tenant's last hold.
    std::map<std::string, std::weak_ptr<const void>> tenant_holds;

    [[nodiscard]] bool is_held_by(const std::string& tenant) const;
  };

  void report_damage(const std::string& name, std::string_view cause);
  // Checks the table's checksum, and reports a mismatch.
  [[nodiscard]] Result<TablePointer> open_table(const std::string& name, int descriptor);
  // Deletes cached tables until `size` more bytes fit. This and the next six require `mutex_`.
  [[nodiscard]] Status reserve_space(std::uint64_t size);
  [[nodiscard]] Status check_tenant_share(const std::string& tenant, std::uint64_t added_bytes,
                                          const std::set<std::string>& added_names) const;
  [[nodiscard]] Status check_holder_shares(const std::string& name,
                                           std::uint64_t added_bytes) const;
  [[nodiscard]] std::shared_ptr<const void> add_holds(std::span<const std::string> names,
                                                      const std::string& tenant);
  [[nodiscard]] std::shared_ptr<HeldTable> find_hold(const std::string& name) const;
  void delete_file(const std::filesystem::path& path);
  // Returns the table that the holders of `name` use from now on, which may be a repaired one.
  [[nodiscard]] TablePointer keep_table(const std::string& name, const TablePointer& table);
  [[nodiscard]] bool is_held_table_damaged(const std::string& name);
  [[nodiscard]] Result<TablePointer> create_file(const std::string& name,
                                                 const std::function<Status(int)>& write_table);
  [[nodiscard]] Result<std::optional<Head>> read_head(const std::string& name);
  // Fails with `not_found` if a page is absent.
  [[nodiscard]] Status copy_from_pool(const std::string& name, const Head& head, int descriptor);
  [[nodiscard]] Status copy_part(const std::string& name, const Head& head, std::uint64_t start,
                                 int descriptor);

  PoolAccess& pool_;
  const std::filesystem::path directory_;
  const std::uint64_t budget_bytes_;
  std::atomic<std::uint64_t> damaged_table_count_{0};
  // An item for each part that the node is reading over a network. Its capacity bounds the bytes
  // that its read sections wait for.
  Channel<bool> running_parts_{16};

  // Also orders the renames and deletions in `directory_`.
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<HeldTable>> holds_;
  std::uint64_t stored_bytes_ = 0;
};

}  // namespace rackpool::image
