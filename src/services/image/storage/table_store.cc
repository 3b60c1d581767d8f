#include "services/image/storage/table_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/image/storage/page_inserter.h"
#include "services/support/file_replacement.h"

namespace rackpool::image {
namespace {

namespace fs = std::filesystem;

// Exceeds any table within the default limits, and bounds the work that a damaged head causes.
constexpr std::uint64_t kMaxTableBytes = std::uint64_t{16} << 30;
constexpr std::size_t kCopyBufferBytes = page_cache::kMaxPageBatchSize * kPageBytes;
// Cached tables leave a tenth of the file system free, or this much.
constexpr std::uint64_t kMaxReservedBytes = 1 << 30;
// A table that keeps its private copy is also safe from later failures of the disk.
constexpr std::size_t kRetainedCopyBytes = 64 << 20;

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

Result<std::optional<MappedTable>> ignore_lost_copy(Result<MappedTable> table) {
  if (has_error(table, ErrorCode::not_found) || has_error(table, ErrorCode::corrupt)) {
    return std::nullopt;
  }
  return table;
}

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
  if (stored_bytes_ > tenant_share_bytes_) {
    std::uint64_t added_bytes = 0;
    for (const std::string& name : std::set(names.begin(), names.end())) {
      const auto hold = find_hold(name);
      if (!hold || !hold->is_held_by(tenant)) added_bytes += get_file_size(directory_ / name);
    }
    if (added_bytes != 0) RACKPOOL_TRY(check_tenant_share(tenant, added_bytes));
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

Status TableStore::check_tenant_share(const std::string& tenant, std::uint64_t added_bytes) const {
  std::uint64_t held_bytes = added_bytes;
  for (const auto& [name, pointer] : holds_) {
    if (const auto hold = pointer.lock(); hold && hold->is_held_by(tenant))
      held_bytes += get_file_size(directory_ / name);
  }
  if (held_bytes <= tenant_share_bytes_) return {};
  return make_error(ErrorCode::full,
                    concatenate("the tables of the tenant's open images need ", held_bytes,
                                " bytes, but its share of the budget for ", directory_, " is ",
                                tenant_share_bytes_));
}

Status TableStore::check_holder_shares(const std::string& name, std::uint64_t added_bytes) const {
  const auto hold = find_hold(name);
  if (!hold || stored_bytes_ + added_bytes <= tenant_share_bytes_) return {};
  Status status;
  for (const auto& [tenant, tenant_hold] : hold->tenant_holds) {
    if (tenant_hold.expired()) continue;
    status = check_tenant_share(tenant, added_bytes);
    if (status) break;
  }
  return status;
}

std::shared_ptr<TableStore::HeldTable> TableStore::find_hold(const std::string& name) const {
  const auto entry = holds_.find(name);
  return entry == holds_.end() ? nullptr : entry->second.lock();
}

Result<MappedTable> TableStore::create_table(const std::string& name,
                                             const std::function<Status(int)>& write_table) {
  {
    const std::lock_guard lock(mutex_);
    RACKPOOL_TRY(reserve_space(0));
  }
  // There is no fsync: a table that a power loss has truncated fails its checksum and is rebuilt.
  RACKPOOL_ASSIGN(file, FileReplacement::create(directory_ / name));
  RACKPOOL_TRY(catch_exceptions([&] { return write_table(file.get_descriptor()); }));
  RACKPOOL_ASSIGN(table, map_table(name, file.get_descriptor()));
  const std::lock_guard lock(mutex_);
  delete_file(directory_ / name);
  RACKPOOL_TRY(check_holder_shares(name, table.get_bytes().size()));
  RACKPOOL_TRY(reserve_space(table.get_bytes().size()));
  RACKPOOL_TRY(file.commit(Durability::process_crash));
  stored_bytes_ += table.get_bytes().size();
  if (const auto hold = find_hold(name)) hold->table = table;
  track_private_copy(name, table);
  return table;
}

Result<MappedTable> TableStore::create_table_through_memory(
    const std::string& name, const std::function<Status(int)>& write_table) {
  const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  if (!file) return make_system_error("cannot create a memory file");
  RACKPOOL_TRY(catch_exceptions([&] { return write_table(file.get()); }));
  RACKPOOL_ASSIGN(table, map_table(name, file.get()));
  const auto copy_table = [&](int descriptor) {
    return write_at_offset(descriptor, 0, table.get_bytes());
  };
  return create_table(name, copy_table).value_or(table);
}

Result<MappedTable> TableStore::map_table(const std::string& name, int descriptor) {
  Result<MappedTable> table = MappedTable::map(descriptor);
  if (has_error(table, ErrorCode::corrupt) && std::has_single_bit(++damaged_table_count_)) {
    spdlog::warn("discarding damaged table {} ({} so far): {}", name, damaged_table_count_.load(),
                 table.error().describe());
  }
  return table;
}

Status TableStore::publish_table(const std::string& name, const MappedTable& table) {
  const Bytes bytes = table.get_bytes();
  const Head head{bytes.size(), table.get_checksum()};
  PageInserter inserter(pool_);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
    const Bytes page = bytes.subspan(offset, std::min<std::size_t>(kPageBytes, head.size - offset));
    RACKPOOL_TRY(inserter.add_page(make_body_name(name, head.checksum, offset), page));
  }
  RACKPOOL_ASSIGN(uncached_count, inserter.finish());
  if (uncached_count > 0) return {};
  return pool_.replace_page(make_shared_key(name), std::as_bytes(std::span(&head, 1)))
      .map([](bool) {});
}

std::optional<MappedTable> TableStore::find_on_disk(const std::string& name) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<HeldTable> hold = find_hold(name);
  if (hold && hold->table) return hold->table;
  const FileDescriptor file(::open((directory_ / name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return std::nullopt;
  lock.unlock();
  const Result<MappedTable> table = map_table(name, file.get());
  lock.lock();
  if (hold && hold->table) return hold->table;
  if (has_error(table, ErrorCode::corrupt)) delete_file(directory_ / name);
  if (!table) return std::nullopt;
  if (hold) hold->table = *table;
  track_private_copy(name, *table);
  return *table;
}

Result<std::optional<MappedTable>> TableStore::find_table(const std::string& name) {
  if (auto table = find_on_disk(name)) return table;
  RACKPOOL_ASSIGN(head, read_head(name));
  if (!head) return std::nullopt;
  return ignore_lost_copy(
      create_table(name, [&](int descriptor) { return copy_from_pool(name, *head, descriptor); }));
}

Result<std::optional<MappedTable>> TableStore::read_table(const std::string& name) {
  if (auto table = find_on_disk(name)) return table;
  RACKPOOL_ASSIGN(head, read_head(name));
  if (!head) return std::nullopt;
  const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  if (!file) return make_system_error("cannot create a memory file");
  return ignore_lost_copy(copy_from_pool(name, *head, file.get()).and_then([&] {
    return map_table(name, file.get());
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
  std::vector<std::byte> buffer(std::min<std::uint64_t>(kCopyBufferBytes, head.size));
  for (std::uint64_t start = 0; start < head.size; start += buffer.size()) {
    const auto part = std::span(buffer).first(std::min(buffer.size(), head.size - start));
    std::array<std::string, page_cache::kMaxPageBatchSize> page_names;
    std::vector<Lookup> lookups;
    for (std::size_t offset = 0; offset < part.size(); offset += kPageBytes) {
      std::string& page_name = page_names[lookups.size()];
      page_name = make_body_name(name, head.checksum, start + offset);
      lookups.push_back(
          {make_shared_key(page_name),
           part.subspan(offset, std::min<std::size_t>(kPageBytes, part.size() - offset))});
    }
    RACKPOOL_TRY(pool_.look_up_pages(lookups, page_cache::PageAccess::read));
    if (!std::ranges::all_of(lookups, is_page_hit)) return make_error(ErrorCode::not_found);
    RACKPOOL_TRY(write_at_offset(descriptor, start, part));
  }
  return {};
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

void TableStore::track_private_copy(const std::string& name, const MappedTable& table) {
  if (const auto& mapping = table.get_mapping(); mapping && mapping->has_private_copy()) {
    private_copies_.emplace_back(name, mapping);
  }
}

void TableStore::release_private_copies(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  std::erase_if(private_copies_, [](const auto& entry) { return entry.second.expired(); });
  for (auto count = private_copies_.size(); count > 0 && !stop_token.stop_requested(); --count) {
    if (TableMapping::get_private_copy_bytes() <= kRetainedCopyBytes) return;
    // Other threads only append entries.
    const auto entry = private_copies_.begin();
    lock.unlock();
    Status status;
    if (const auto mapping = entry->second.lock()) {
      status = mapping->release_private_copy(directory_ / entry->first);
    }
    const bool is_permanent = has_error(status, ErrorCode::corrupt);
    if (is_permanent) spdlog::warn("keeping a table in memory: {}", status.error().describe());
    lock.lock();
    if (status || is_permanent) {
      private_copies_.erase(entry);
    } else {
      private_copies_.splice(private_copies_.end(), private_copies_, entry);
    }
  }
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
