#include "services/image/fill/page_receipts.h"

#include <map>

#include "services/image/fill/provisional_layer.h"

namespace rackpool::image {
namespace {

// Of the stream. A miss fetches its whole group, which costs less than a second round trip.
constexpr std::uint64_t kMinSpanGroupBytes = 1 << 20;

}  // namespace

PageReceipts::PageReceipts(PoolAccess& pool, const ImageRecord& record, const IndexedImage& image)
    : pool_(pool) {
  const std::string name = make_index_name("receipt", record, image.index.statement.digest);
  // Ordered, because an index can choose digests that all have one hash.
  std::map<Digest, std::uint32_t> digest_indexes;
  for (const auto& [layer_index, table] : image.tables) {
    std::vector<PageEntry>& entries = pages_[layer_index];
    for (const PageRecord& page : table.table.shared.pages) {
      const auto [entry, is_new] = digest_indexes.try_emplace(page.digest, page_sizes_.size());
      entries.push_back({entry->second});
      if (is_new) missing_bytes_ += page_sizes_.emplace_back(page.size);
    }
    add_span_groups(name, layer_index, table);
  }
  is_supplied_ = std::vector<std::atomic<bool>>(page_sizes_.size());
  pack_groups_.resize(page_sizes_.size());

  for (const PackFrame& frame : image.index.pack_frames) {
    const auto entries = pages_.find(frame.layer_index);
    if (entries == pages_.end()) continue;
    Group& group = groups_.emplace_back(concatenate(name, "/pack/", frame.range.offset));
    for (const std::uint32_t page_index : frame.page_indexes) {
      // decode_pack_frame refuses the frame, so its other pages are fetched from their spans.
      if (page_index >= entries->second.size()) continue;
      const std::uint32_t digest_index = entries->second[page_index].digest_index;
      group.digest_indexes.push_back(digest_index);
      if (pack_groups_[digest_index] == nullptr) pack_groups_[digest_index] = &group;
    }
  }
}

void PageReceipts::add_span_groups(const std::string& name, std::size_t layer_index,
                                   const IndexTable& table) {
  const auto get_span_offset = [&](std::uint32_t page_index) {
    const SpanReader& reader = table.reader;
    return reader.get_span_start(reader.find_span(page_index).value_or(0)).stream_offset;
  };
  for (std::span<const std::uint32_t> rest = table.ordered_pages; !rest.empty();) {
    const std::uint64_t offset = get_span_offset(rest.front());
    const auto end =
        std::ranges::lower_bound(rest, offset + kMinSpanGroupBytes, {}, get_span_offset);
    Group& group = groups_.emplace_back(concatenate(name, '/', layer_index, '/', offset),
                                        rest.first(std::max<std::size_t>(end - rest.begin(), 1)));
    for (const std::uint32_t page_index : group.page_indexes) {
      PageEntry& entry = pages_[layer_index][page_index];
      entry.span_group = &group;
      group.digest_indexes.push_back(entry.digest_index);
    }
    rest = rest.subspan(group.page_indexes.size());
  }
}

PageReceipts::Group* PageReceipts::find_span_group(PageId page) const {
  return pages_.at(page.layer_index).at(page.page_index).span_group;
}

PageReceipts::Group* PageReceipts::find_pack_group(PageId page) const {
  return pack_groups_[get_digest_index(page)];
}

bool PageReceipts::check_supplied(PageId page) {
  if (is_supplied(page)) return true;
  std::vector groups{find_pack_group(page), find_span_group(page)};
  std::erase(groups, nullptr);
  read_receipts(groups);
  return is_supplied(page);
}

bool PageReceipts::read_receipts(std::span<Group* const> groups) {
  std::vector<Lookup> lookups;
  for (const Group* group : groups) lookups.push_back({make_shared_key(group->name)});
  const auto look_up = [&](Session& session) {
    return page_cache::look_up_pages(session, lookups, page_cache::PageAccess::probe);
  };
  if (lookups.empty() || !pool_.run_once(look_up)) return false;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (!is_page_hit(lookups[index])) continue;
    groups[index]->has_receipt = true;
    for (const std::uint32_t digest_index : groups[index]->digest_indexes)
      set_supplied(digest_index);
  }
  return std::ranges::all_of(lookups, is_page_hit);
}

void PageReceipts::read_all_receipts() {
  std::vector<Group*> batch;
  for (Group& group : groups_) {
    if (!group.has_receipt) batch.push_back(&group);
    if (batch.size() == page_cache::kMaxPageBatchSize) read_receipts(std::exchange(batch, {}));
  }
  read_receipts(batch);
}

void PageReceipts::set_supplied(std::uint32_t digest_index) {
  if (!is_supplied_[digest_index].exchange(true)) missing_bytes_ -= page_sizes_[digest_index];
}

Result<std::uint64_t> PageReceipts::record_pages(std::span<const PageId> pages) {
  std::vector<PageWrite> receipts;
  for (const PageId page : pages) {
    set_supplied(get_digest_index(page));
    for (Group* group : {find_pack_group(page), find_span_group(page)}) {
      if (group != nullptr && is_complete(*group) && !group->has_receipt.exchange(true))
        receipts.push_back({make_shared_key(group->name), to_bytes("1")});
    }
  }
  return pool_.insert_pages(receipts);
}

bool PageReceipts::is_complete(Group& group) {
  std::size_t count = group.supplied_count;
  while (count < group.digest_indexes.size() && is_supplied_[group.digest_indexes[count]]) ++count;
  group.supplied_count = count;
  return count == group.digest_indexes.size();
}

}  // namespace rackpool::image
