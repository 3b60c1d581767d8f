#include "image/table_store.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>

#include "base/errors.h"
#include "image/page_inserter.h"

namespace rackpool::image {
namespace {

// Exceeds any table within the default limits, and bounds the work that a damaged head causes.
constexpr std::uint64_t kMaxTableBytes = std::uint64_t{16} << 30;
constexpr std::size_t kCopyBufferBytes = page_cache::kMaxPageBatchSize * kPageBytes;

std::string make_body_name(const std::string& name, std::uint64_t checksum, std::uint64_t offset) {
  return name + "/" + std::to_string(checksum) + "/" + std::to_string(offset / kPageBytes);
}

}  // namespace

Result<MappedTable> TableStore::create_table(const std::string& name,
                                             const std::function<Status(int)>& write_table) {
  // There is no fsync: a table that a power loss has truncated fails its checksum and is rebuilt.
  std::string temporary_path = directory_ / "incomplete.XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot create a file in ", directory_));
  auto table = write_table(file.get()).and_then([&] { return MappedTable::map(file.get()); });
  if (table && std::rename(temporary_path.c_str(), (directory_ / name).c_str()) != 0) {
    table = make_system_error(concatenate("cannot rename ", temporary_path));
  }
  if (!table) ::unlink(temporary_path.c_str());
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

Result<std::optional<MappedTable>> TableStore::find_table(const std::string& name) {
  if (const FileDescriptor file(::open((directory_ / name).c_str(), O_RDONLY | O_CLOEXEC)); file) {
    if (auto table = MappedTable::map(file.get())) return *table;
  }
  RACKPOOL_ASSIGN(head, read_head(name));
  if (!head) return std::nullopt;
  auto table =
      create_table(name, [&](int descriptor) { return copy_from_pool(name, *head, descriptor); });
  if (has_error(table, ErrorCode::not_found) || has_error(table, ErrorCode::corrupt)) {
    return std::nullopt;
  }
  return table;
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

bool TableStore::is_on_disk(const std::string& name) const {
  return ::access((directory_ / name).c_str(), F_OK) == 0;
}

Result<std::vector<NamedPage>> TableStore::list_pages(const std::string& name) {
  RACKPOOL_ASSIGN(head, read_head(name));
  std::vector<NamedPage> pages;
  if (!head) return pages;
  pages.push_back({name, sizeof(Head)});
  for (std::uint64_t offset = 0; offset < head->size; offset += kPageBytes) {
    pages.push_back({make_body_name(name, head->checksum, offset),
                     std::min<std::uint64_t>(kPageBytes, head->size - offset)});
  }
  return pages;
}

void TableStore::remove_unused_files(const std::function<bool(const std::string&)>& is_used) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    if (!is_used(entry.path().filename())) std::filesystem::remove(entry.path(), error);
  }
}

}  // namespace rackpool::image
