#include "services/image/read_ahead/miss_reader.h"

#include <algorithm>
#include <deque>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;
using page_cache::LocatedRead;
using page_cache::PageLocation;

// How long a predicted page is kept, and how long a loaded page is not predicted as a neighbour.
constexpr Duration kPageLifetime = 20s;
// The miss of a file below this size loads its neighbours. A round trip costs the same for any
// file, so only the smallest are worth the link's time as neighbours.
constexpr std::uint64_t kMaxSmallFileBytes = 256 << 10;
constexpr std::uint64_t kMaxNeighbourFileBytes = 16 << 10;
// In files, to either side.
constexpr std::uint64_t kMaxNeighbourDistance = 256;

// Finds the locations of one tree's pages, with one search of the cache for a run of them.
class LocationCursor {
 public:
  LocationCursor(LocationCache& cache, const FileTree& tree) : cache_(cache), tree_(tree) {}

  // Moves to a page, and returns whether its location is known.
  [[nodiscard]] bool seek_page(std::uint32_t layer_index, std::uint32_t page_index) {
    if (layer_index >= tree_.layers.size()) return false;
    const std::pair key(layer_index, page_index / LocationChunk::kPageCount);
    if (std::exchange(key_, key) != key)
      chunk_ = cache_.find_chunk(tree_.layers[layer_index], page_index);
    index_ = page_index % LocationChunk::kPageCount;
    return chunk_ && index_ < chunk_->locations.size() && get_location().is_known();
  }
  // Both require that `seek_page` has succeeded.
  [[nodiscard]] const PageLocation& get_location() const { return chunk_->locations[index_]; }
  [[nodiscard]] std::atomic<TimePoint>& get_load_time() const { return chunk_->load_times[index_]; }

 private:
  LocationCache& cache_;
  const FileTree& tree_;
  std::optional<std::pair<std::uint32_t, std::uint32_t>> key_;
  std::shared_ptr<const LocationChunk> chunk_;
  std::size_t index_ = 0;
};

}  // namespace

// The reads of one round trip.
class MissReader::Batch {
 public:
  explicit Batch(MissReader& reader) : reader_(reader) {}

  // Answers `miss` from the buffer, or adds the slices that this lacks. Returns false if one of
  // those has no location.
  [[nodiscard]] bool add_miss(Miss& miss) {
    LocationCursor cursor(reader_.locations_, *miss.tree);
    PendingMiss pending{&miss, reads_.size(), reads_.size()};
    bool has_locations = true;
    for (const PageSlice& slice : miss.slices) {
      if (reader_.buffer_.take_slice(slice)) continue;
      if (slice.offset + slice.output.size() > slice.page.size ||
          !cursor.seek_page(slice.layer_index, slice.page_index)) {
        reader_.locations_.request_chunk(miss.tree->layers[slice.layer_index], slice.page_index);
        has_locations = false;
        continue;
      }
      cursor.get_load_time() = now_;
      reads_.push_back({make_content_key(slice.page.digest), cursor.get_location(), slice.page.size,
                        slice.offset, slice.output});
      slices_.push_back(&slice);
      total_bytes_ += slice.output.size();
      ++pending.end_index;
    }
    if (!has_locations) return false;
    miss.is_answered = pending.begin_index == pending.end_index;
    if (!miss.is_answered) {
      misses_.push_back(pending);
    } else {
      miss.policy->record_saved_round_trip(link_bytes_);
      ++reader_.buffered_count_;
    }
    return true;
  }

  [[nodiscard]] bool has_reads() const { return !reads_.empty(); }

  [[nodiscard]] Status read_pages(Session& session) {
    max_total_bytes_ = page_cache::get_max_read_bytes(session);
    for (const PendingMiss& miss : misses_) add_predictions(miss);
    const TimePoint start_time = std::chrono::steady_clock::now();
    RACKPOOL_TRY(page_cache::read_located_pages(session, reads_));
    reader_.link_.record_round_trip(total_bytes_, std::chrono::steady_clock::now() - start_time);

    for (const auto& [miss, begin_index, end_index] : misses_) {
      miss->is_answered = true;
      for (std::size_t index = begin_index; index < end_index; ++index) {
        if (reads_[index].is_hit) continue;
        miss->is_answered = false;
        reader_.locations_.discard_chunk(miss->tree->layers[slices_[index]->layer_index],
                                         slices_[index]->page_index);
      }
      if (miss->is_answered) ++reader_.located_count_;
    }
    for (std::size_t index = slices_.size(); PredictedPage & page : predicted_pages_) {
      if (reads_[index++].is_hit)
        reader_.buffer_.add_page(page.record, page.kind, std::move(page.bytes));
    }
    return {};
  }

 private:
  struct PendingMiss {
    Miss* miss;
    // In `reads_` and `slices_`.
    std::size_t begin_index;
    std::size_t end_index;
  };
  struct PredictedPage {
    PageRecord record;
    PredictionKind kind;
    std::unique_ptr<std::byte[]> bytes;
  };

  // A prediction can do without the files of a damaged table.
  void add_predictions(const PendingMiss& pending) {
    const Miss& miss = *pending.miss;
    miss.policy->record_miss(link_bytes_);
    const LayerTree& layer = miss.tree->layers[miss.range.layer_index];
    const std::uint64_t file_count =
        layer.count_files_up_to(miss.range.offset / erofs::kBlockBytes).value_or(0);
    if (file_count == 0) return;
    const Result<FileRecord> file = layer.read_file(file_count - 1);
    if (!file) return;
    const ShardId shard = reads_[pending.end_index - 1].location.shard;
    if (file->size > kMaxPackedFileBytes) add_rest_of_file(pending, *file, shard);
    if (file->size < kMaxSmallFileBytes) add_neighbours(miss, file_count - 1, shard);
  }

  void add_rest_of_file(const PendingMiss& pending, const FileRecord& file, ShardId shard) {
    const Miss& miss = *pending.miss;
    const PageSlice& last = miss.slices.back();
    const std::uint64_t end_page = file.first_page + (file.size - 1) / kPageBytes + 1;
    // The next miss needs the rest of a page that this one has only begun.
    std::uint32_t page_index =
        last.page_index + (last.offset + last.output.size() == last.page.size ? 1 : 0);
    if (last.layer_index != file.layer_index || page_index < file.first_page ||
        page_index >= end_page) {
      return;
    }
    const std::uint32_t first_page = slices_[pending.begin_index]->page_index;
    const std::size_t window_bytes = miss.policy->choose_window_bytes(
        {file.layer_index, first_page, last.page_index + 1}, link_bytes_);
    if (window_bytes < kPageBytes) return;
    LocationCursor cursor(reader_.locations_, *miss.tree);
    // A round trip waits for its slowest device, so a window crosses into at most one other shard.
    int shard_change_count = 0;
    for (std::size_t remaining_bytes = window_bytes; page_index < end_page; ++page_index) {
      if (!cursor.seek_page(file.layer_index, page_index)) break;
      const ShardId page_shard = cursor.get_location().shard;
      if (std::exchange(shard, page_shard) != page_shard && ++shard_change_count > 1) break;
      if (!add_page(miss, file.layer_index, page_index, cursor, PredictionKind::rest_of_file,
                    remaining_bytes)) {
        break;
      }
    }
    miss.policy->record_window({file.layer_index, first_page, page_index}, window_bytes);
  }

  // Adds the nearest small files in `shard`. The first is the missed file, whose page may be
  // shared.
  void add_neighbours(const Miss& miss, std::uint64_t file_index, ShardId shard) {
    const LayerTree& layer = miss.tree->layers[miss.range.layer_index];
    LocationCursor cursor(reader_.locations_, *miss.tree);
    std::size_t remaining_bytes = miss.policy->choose_neighbour_bytes(link_bytes_);
    for (std::uint64_t step = 0; step <= 2 * kMaxNeighbourDistance; ++step) {
      const std::uint64_t index =
          step % 2 == 1 ? file_index + (step + 1) / 2 : file_index - step / 2;
      if (index >= layer.get_descriptor().file_count) continue;
      const Result<FileRecord> file = layer.read_file(index);
      if (!file) return;
      if (file->size > (step == 0 ? kMaxPackedFileBytes : kMaxNeighbourFileBytes) ||
          !cursor.seek_page(file->layer_index, file->first_page) ||
          cursor.get_location().shard != shard ||
          (step != 0 && cursor.get_load_time().load() > now_ - kPageLifetime)) {
        continue;
      }
      if (!add_page(miss, file->layer_index, file->first_page, cursor, PredictionKind::neighbour,
                    remaining_bytes)) {
        return;
      }
    }
  }

  // `cursor` is at the page. Returns false if it exceeds `remaining_bytes` or the section's budget.
  [[nodiscard]] bool add_page(const Miss& miss, std::uint32_t layer_index, std::uint32_t page_index,
                              const LocationCursor& cursor, PredictionKind kind,
                              std::size_t& remaining_bytes) {
    const Result<PageRecord> record = miss.tree->read_page(layer_index, page_index);
    // A page's header, and its entry in a request, cost the link about this much.
    constexpr std::size_t kPageOverheadBytes = 256;
    if (!record || record->size > kPageBytes) return false;
    const std::size_t cost_bytes = record->size + kPageOverheadBytes;
    if (record->size > remaining_bytes || total_bytes_ + cost_bytes > max_total_bytes_ ||
        reads_.size() >= kMaxReadCount) {
      return false;
    }
    remaining_bytes -= record->size;
    cursor.get_load_time() = now_;
    if (reader_.buffer_.has_page(record->digest) ||
        !predicted_digests_.insert(record->digest).second)
      return true;
    total_bytes_ += cost_bytes;
    miss.policy->spend_credit(cost_bytes);
    reader_.predicted_bytes_ += record->size;
    const PredictedPage& page = predicted_pages_.emplace_back(
        PredictedPage{*record, kind, std::make_unique_for_overwrite<std::byte[]>(record->size)});
    reads_.push_back({.key = make_content_key(page.record.digest),
                      .location = cursor.get_location(),
                      .page_bytes = record->size,
                      .output = {page.bytes.get(), record->size},
                      .is_speculative = true});
    return true;
  }

  // The words of this many segments fit one request.
  static constexpr std::size_t kMaxReadCount = 512;

  MissReader& reader_;
  const TimePoint now_ = std::chrono::steady_clock::now();
  const std::size_t link_bytes_ = reader_.link_.get_bytes();
  std::vector<PendingMiss> misses_;
  // One for each of `slices_`, and then one for each of `predicted_pages_`.
  std::vector<LocatedRead> reads_;
  std::vector<const PageSlice*> slices_;
  // The keys of `reads_` point into it.
  std::deque<PredictedPage> predicted_pages_;
  DigestSet predicted_digests_;
  std::size_t total_bytes_ = 0;
  std::size_t max_total_bytes_ = 0;
};

void MissReader::answer_misses(std::span<Miss> misses) {
  Batch batch(*this);
  bool has_locations = true;
  for (Miss& miss : misses) {
    has_locations &= batch.add_miss(miss);
    record_small_file_read(miss);
  }
  // The round trips of one miss's lookup serve the others too. So does its error after a fence.
  if (has_locations && batch.has_reads())
    static_cast<void>(pool_.run_once([&](Session& session) { return batch.read_pages(session); }));
  unanswered_count_ += std::ranges::count(misses, false, &Miss::is_answered);
}

void MissReader::record_small_file_read(const Miss& miss) {
  if (miss.small_files == nullptr) return;
  const std::uint64_t block = miss.range.offset / erofs::kBlockBytes;
  const std::optional<FileRecord> file = miss.tree->layers[miss.range.layer_index].find_file(block);
  if (!file || file->first_block != block || file->size > kPageBytes) return;
  small_file_loader_.record_read(*miss.small_files, *miss.tree, !miss.is_answered,
                                 link_.get_bytes());
}

bool MissReader::remove_expired_pages() {
  return buffer_.remove_pages_added_before(std::chrono::steady_clock::now() - kPageLifetime) != 0;
}

MissCounters MissReader::get_counters() const {
  return {buffered_count_, located_count_, unanswered_count_,
          predicted_bytes_ + small_file_loader_.get_loaded_bytes()};
}

}  // namespace rackpool::image
