#include "services/image/storage/table_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <deque>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/support/file_replacement.h"

namespace rackpool::image {
namespace {

namespace fs = std::filesystem;

// Exceeds any table within the default limits, and bounds the work that a damaged head causes.
constexpr std::uint64_t kMaxTableBytes = std::uint64_t{16} << 30;
// A table is copied to and from the pool in parts of this size.
constexpr std::size_t kPartBytes = 16 * kPageBytes;
constexpr std::size_t kPartThreadCount = 8;
// Cached tables leave a tenth of the file system free, or this much.
constexpr std::uint64_t kMaxReservedBytes = 1 << 30;

std::vector<fs::path> list_table_files(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> paths(fs::directory_iterator(directory, error), {});
  std::erase_if(paths, FileReplacement::is_temporary_path);
  return paths;
}

// Returns zero for an absent file.
std::uint64_t get_file_size(const fs::path& path) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

Result<TablePointer> ignore_lost_copy(Result<TablePointer> table) {
  if (has_error(table, ErrorCode::not_found) || has_error(table, ErrorCode::corrupt))
    return nullptr;
  return table;
}

// Calls `visit_page` with the offset and the bytes of each kPageBytes of `table`.
Status visit_pages(TableReader& table,
                   const std::function<Status(std::uint64_t, Bytes)>& visit_page) {
  for (std::uint64_t offset = 0; offset < table.get_size(); offset += kPageBytes) {
    RACKPOOL_ASSIGN(
        page,
        table.read_range({offset, std::min<std::uint64_t>(kPageBytes, table.get_size() - offset)}));
    RACKPOOL_TRY(visit_page(offset, page.get_bytes()));
  }
  return {};
}

std::size_t count_parts(std::uint64_t size) { return (size + kPartBytes - 1) / kPartBytes; }

std::string make_body_name(const std::string& name, std::uint64_t checksum, std::uint64_t offset) {
  return name + "/" + std::to_string(checksum) + "/" + std::to_string(offset / kPageBytes);
}

}  // namespace

TableStore::TableStore(PoolAccess& pool, fs::path directory, std::uint64_t budget_bytes)
    : pool_(pool),
      directory_(std::move(directory)),
      budget_bytes_(budget_bytes != 0 ? budget_bytes : fs::space(directory_).capacity / 2) {
  for (const fs::path& path : fs::directory_iterator(directory_)) {
    stored_bytes_ += get_file_size(path);
    if (FileReplacement::is_temporary_path(path)) delete_file(path);
  }
}

bool TableStore::HeldTable::is_held_by(const std::string& tenant) const {
  const auto entry = tenant_holds.find(tenant);
  return entry != tenant_holds.end() && !entry->second.expired();
}

std::shared_ptr<const void> TableStore::hold_tables(std::span<const std::string> names,
                                                    const std::string& tenant) {
  const std::lock_guard lock(mutex_);
  return add_holds(names, tenant);
}

Result<std::shared_ptr<const void>> TableStore::try_hold_tables(std::span<const std::string> names,
                                                                const std::string& tenant) {
  const std::lock_guard lock(mutex_);
  if (stored_bytes_ > budget_bytes_ / 2) {
    std::uint64_t added_bytes = 0;
    std::set<std::string> added_names;
    for (const std::string& name : std::set(names.begin(), names.end())) {
      const auto hold = find_hold(name);
      if (hold && hold->is_held_by(tenant)) continue;
      added_bytes += get_file_size(directory_ / name);
      added_names.insert(name);
    }
    if (added_bytes != 0) RACKPOOL_TRY(check_tenant_share(tenant, added_bytes, added_names));
  }
  return add_holds(names, tenant);
}

std::shared_ptr<const void> TableStore::add_holds(std::span<const std::string> names,
                                                  const std::string& tenant) {
  const auto holds = std::make_shared<std::vector<std::shared_ptr<const void>>>();
  for (const std::string& name : names) {
    std::shared_ptr<HeldTable> table = find_hold(name);
    if (!table) holds_[name] = table = std::make_shared<HeldTable>();
    holds->push_back(table);
    if (tenant.empty()) continue;
    std::erase_if(table->tenant_holds, [](const auto& entry) { return entry.second.expired(); });
    auto& tenant_hold = holds->emplace_back(table->tenant_holds[tenant].lock());
    if (!tenant_hold) table->tenant_holds[tenant] = tenant_hold = std::make_shared<char>();
  }
  return holds;
}

Status TableStore::check_tenant_share(const std::string& tenant, std::uint64_t added_bytes,
                                      const std::set<std::string>& added_names) const {
  std::uint64_t own_bytes = added_bytes;
  std::uint64_t other_bytes = 0;
  for (const auto& [name, pointer] : holds_) {
    // A table that the tenant is about to hold too is already in `added_bytes`.
    if (const auto hold = pointer.lock(); hold && !added_names.contains(name))
      (hold->is_held_by(tenant) ? own_bytes : other_bytes) += get_file_size(directory_ / name);
  }
  const std::uint64_t share_bytes = (budget_bytes_ - std::min(other_bytes, budget_bytes_)) / 2;
  if (own_bytes <= share_bytes) return {};
  return make_error(ErrorCode::full,
                    concatenate("the tables of the tenant's open images need ", own_bytes,
                                " bytes, but its share of the budget for ", directory_, " is ",
                                share_bytes, " while other tenants use ", other_bytes));
}

Status TableStore::check_holder_shares(const std::string& name, std::uint64_t added_bytes) const {
  const auto hold = find_hold(name);
  if (!hold || stored_bytes_ + added_bytes <= budget_bytes_ / 2) return {};
  Status status;
  for (const auto& [tenant, tenant_hold] : hold->tenant_holds) {
    if (tenant_hold.expired()) continue;
    status = check_tenant_share(tenant, added_bytes, {name});
    if (status) break;
  }
  return status;
}

std::shared_ptr<TableStore::HeldTable> TableStore::find_hold(const std::string& name) const {
  const auto entry = holds_.find(name);
  return entry == holds_.end() ? nullptr : entry->second.lock();
}

TablePointer TableStore::keep_table(const std::string& name, const TablePointer& table) {
  const std::shared_ptr<HeldTable> hold = find_hold(name);
  if (!hold) return table;
  if (!hold->table || !hold->table->repair_from(*table)) hold->table = table;
  hold->is_discarded = false;
  return hold->table;
}

bool TableStore::is_held_table_damaged(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<HeldTable> hold = find_hold(name);
  return hold && hold->table && hold->table->is_damaged();
}

Result<TablePointer> TableStore::create_table(const std::string& name,
                                              const std::function<Status(int)>& write_table) {
  // The table's readers wait, and the disk may still be failing.
  return is_held_table_damaged(name) ? create_table_through_memory(name, write_table)
                                     : create_file(name, write_table);
}

Result<TablePointer> TableStore::create_file(const std::string& name,
                                             const std::function<Status(int)>& write_table) {
  {
    const std::lock_guard lock(mutex_);
    RACKPOOL_TRY(reserve_space(0));
  }
  // There is no fsync: a table that a power loss has truncated fails its checksum and is rebuilt.
  RACKPOOL_ASSIGN(file, FileReplacement::create(directory_ / name));
  RACKPOOL_TRY(catch_exceptions([&] { return write_table(file.get_descriptor()); }));
  RACKPOOL_ASSIGN(table, open_table(name, file.get_descriptor()));
  const std::lock_guard lock(mutex_);
  delete_file(directory_ / name);
  RACKPOOL_TRY(check_holder_shares(name, table->get_size()));
  RACKPOOL_TRY(reserve_space(table->get_size()));
  RACKPOOL_TRY(file.commit(Durability::process_crash));
  stored_bytes_ += table->get_size();
  return keep_table(name, table);
}

Result<TablePointer> TableStore::create_table_through_memory(
    const std::string& name, const std::function<Status(int)>& write_table) {
  const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  if (!file) return make_system_error("cannot create a memory file");
  RACKPOOL_TRY(catch_exceptions([&] { return write_table(file.get()); }));
  RACKPOOL_ASSIGN(table, open_table(name, file.get()));
  const bool is_repair = is_held_table_damaged(name);
  const Result<TablePointer> stored_table = create_file(name, [&](int descriptor) {
    return visit_pages(*table, std::bind_front(write_at_offset, descriptor));
  });
  if (!is_repair) return stored_table.value_or(table);
  // A table that the disk has lost once is read from memory until it is closed.
  const std::lock_guard lock(mutex_);
  return keep_table(name, table);
}

void TableStore::report_damage(const std::string& name, std::string_view cause) {
  if (const std::uint64_t count = ++damaged_table_count_; std::has_single_bit(count))
    spdlog::warn("discarding damaged table {} ({} so far): {}", name, count, cause);
}

Result<TablePointer> TableStore::open_table(const std::string& name, int descriptor) {
  Result<TablePointer> table = TableReader::open(descriptor);
  if (has_error(table, ErrorCode::corrupt)) report_damage(name, table.error().describe());
  return table;
}

Status TableStore::publish_table(const std::string& name, const TablePointer& table,
                                 std::uint64_t device_count) {
  const Head head{table->get_size(), table->get_checksum()};
  std::atomic<std::uint64_t> uncached_count = 0;
  const auto publish_batch = [&](std::size_t batch_index) -> Status {
    const std::uint64_t start = batch_index * kPartBytes;
    RACKPOOL_ASSIGN(part, table->read_range({start, std::min(kPartBytes, head.size - start)}));
    const Bytes bytes = part.get_bytes();
    PlacementHint hint;
    if (device_count > 1)
      hint = to_integer(pool_.get_node_id()) + (head.checksum + batch_index) % device_count;
    std::deque<std::string> page_names;
    std::vector<PageWrite> writes;
    for (std::size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
      writes.push_back(
          {make_shared_key(
               page_names.emplace_back(make_body_name(name, head.checksum, start + offset))),
           bytes.subspan(offset, std::min<std::size_t>(kPageBytes, bytes.size() - offset)), hint,
           /*keeps_two_copies=*/true});
    }
    return pool_.insert_pages(writes).map([&](std::uint64_t count) { uncached_count += count; });
  };
  RACKPOOL_TRY(run_in_parallel(count_parts(head.size), kPartThreadCount, publish_batch));
  if (uncached_count > 0) return {};
  return pool_.replace_page(make_shared_key(name), std::as_bytes(std::span(&head, 1)))
      .map([](bool) {});
}

TablePointer TableStore::find_on_disk(const std::string& name) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<HeldTable> hold = find_hold(name);
  if (hold && hold->table) {
    if (!hold->table->is_damaged()) return hold->table;
    if (!std::exchange(hold->is_discarded, true)) {
      report_damage(name, "the disk changed a block, or cannot read it");
      delete_file(directory_ / name);
    }
    return nullptr;
  }
  const FileDescriptor file(::open((directory_ / name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return nullptr;
  lock.unlock();
  const Result<TablePointer> table = open_table(name, file.get());
  lock.lock();
  if (hold && hold->table) return hold->table;
  if (has_error(table, ErrorCode::corrupt)) delete_file(directory_ / name);
  return table ? keep_table(name, *table) : nullptr;
}

Result<TablePointer> TableStore::find_table(const std::string& name) {
  if (TablePointer table = find_on_disk(name)) return table;
  RACKPOOL_ASSIGN(head, read_head(name));
  if (!head) return nullptr;
  return ignore_lost_copy(
      create_table(name, [&](int descriptor) { return copy_from_pool(name, *head, descriptor); }));
}

Result<TablePointer> TableStore::read_table(const std::string& name) {
  if (TablePointer table = find_on_disk(name)) return table;
  RACKPOOL_ASSIGN(head, read_head(name));
  if (!head) return nullptr;
  const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  if (!file) return make_system_error("cannot create a memory file");
  return ignore_lost_copy(copy_from_pool(name, *head, file.get()).and_then([&] {
    return open_table(name, file.get());
  }));
}

Result<std::optional<TableStore::Head>> TableStore::read_head(const std::string& name) {
  Head head;
  RACKPOOL_ASSIGN(is_present, pool_.probe_page(make_shared_key(name), 0,
                                               std::as_writable_bytes(std::span(&head, 1))));
  if (!is_present || head.size > kMaxTableBytes) return std::nullopt;
  return head;
}

Status TableStore::copy_from_pool(const std::string& name, const Head& head, int descriptor) {
  const bool is_remote = pool_.get_properties().has_network_latency;
  std::atomic<bool> has_failed = false;
  const auto run_step = [&](std::size_t index) {
    if (has_failed) return Status{};
    if (is_remote) running_parts_.push(true);
    Status status =
        catch_exceptions([&] { return copy_part(name, head, index * kPartBytes, descriptor); });
    if (is_remote) static_cast<void>(running_parts_.try_pop());
    if (!status) has_failed = true;
    return status;
  };
  return run_in_parallel(count_parts(head.size), is_remote ? kPartThreadCount : 1, run_step);
}

Status TableStore::copy_part(const std::string& name, const Head& head, std::uint64_t start,
                             int descriptor) {
  std::vector<std::byte> part(std::min<std::uint64_t>(kPartBytes, head.size - start));
  std::array<std::string, kPartBytes / kPageBytes> page_names;
  std::vector<Lookup> lookups;
  for (std::size_t offset = 0; offset < part.size(); offset += kPageBytes) {
    std::string& page_name = page_names[lookups.size()];
    page_name = make_body_name(name, head.checksum, start + offset);
    lookups.push_back(
        {make_shared_key(page_name),
         std::span(part).subspan(offset, std::min<std::size_t>(kPageBytes, part.size() - offset))});
  }
  RACKPOOL_TRY(pool_.look_up_pages(lookups, page_cache::PageAccess::read));
  if (!std::ranges::all_of(lookups, is_page_hit)) return make_error(ErrorCode::not_found);
  return write_at_offset(descriptor, start, part);
}

Result<std::vector<std::string>> TableStore::list_page_names(const std::string& name) {
  RACKPOOL_ASSIGN(head, read_head(name));
  std::vector<std::string> pages;
  if (!head) return pages;
  pages.push_back(name);
  for (std::uint64_t offset = 0; offset < head->size; offset += kPageBytes) {
    pages.push_back(make_body_name(name, head->checksum, offset));
  }
  return pages;
}

// A pull adds its record before it releases its hold, and may do both while the names are listed.
// Its entry then still is in `holds_`, since expired entries are erased only before the listing.
bool TableStore::delete_unused_tables(
    const std::function<std::set<std::string>()>& list_used_names) {
  std::unique_lock lock(mutex_);
  std::erase_if(holds_, [](const auto& entry) { return entry.second.expired(); });
  lock.unlock();
  const std::set<std::string> used_names = list_used_names();
  std::vector<fs::path> paths = list_table_files(directory_);
  std::erase_if(paths, [&](const fs::path& path) { return used_names.contains(path.filename()); });
  lock.lock();
  const std::size_t held_count =
      std::erase_if(paths, [&](const fs::path& path) { return holds_.contains(path.filename()); });
  for (const fs::path& path : paths) delete_file(path);
  return held_count == 0;
}

Status TableStore::reserve_space(std::uint64_t size) {
  const auto lacks_space = [&] {
    std::error_code error;
    const fs::space_info space = fs::space(directory_, error);
    return stored_bytes_ + size > budget_bytes_ ||
           space.available < std::min(space.capacity / 10, kMaxReservedBytes);
  };
  if (!lacks_space()) return {};
  std::multimap<fs::file_time_type, fs::path> cached_files;
  for (const fs::path& path : list_table_files(directory_)) {
    std::error_code error;
    if (!find_hold(path.filename())) cached_files.emplace(fs::last_write_time(path, error), path);
  }
  for (auto file = cached_files.begin(); file != cached_files.end() && lacks_space(); ++file) {
    delete_file(file->second);
  }
  if (stored_bytes_ + size <= budget_bytes_) return {};
  return make_error(ErrorCode::full,
                    concatenate("the tables of this node's open images need ", stored_bytes_ + size,
                                " bytes, but the budget for ", directory_, " is ", budget_bytes_));
}

void TableStore::delete_file(const fs::path& path) {
  stored_bytes_ -= std::min(stored_bytes_, get_file_size(path));
  ::unlink(path.c_str());
}

}  // namespace rackpool::image
