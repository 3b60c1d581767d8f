// Merges the history files of one or more machines into one stream, in slices of bounded size.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "qualification/torture/history/clock_alignment.h"
#include "qualification/torture/history/history_file.h"

namespace rackpool::torture {

struct HistorySlice {
  // Events and completed calls, on the reference clock and in no particular order. A call whose
  // process died has the outcome `unknown`.
  std::vector<Record> records;
  // Every call that started before this time is in this slice or in an earlier one.
  Timestamp watermark = kMinTimestamp;
  // The node whose client holds `watermark` back, if any.
  std::optional<std::uint16_t> slowest_node;
  // The most by which the conversion to the reference clock moved one end of a call.
  Duration clock_uncertainty{};
};

class HistoryMerger {
 public:
  enum class Source {
    // The files are still being written.
    live,
    // The files are complete, so a client whose records end has died.
    complete,
  };
  explicit HistoryMerger(Source source) : source_(source) {}

  // Adds every history file in `directory`.
  [[nodiscard]] Status add_directory(const std::filesystem::path& directory,
                                     ClockAlignment alignment,
                                     std::optional<off_t> retained_file_bytes = {});

  // Returns the records that were written up to `limit`, which for live files must be in the past.
  // A limit of kMaxTimestamp declares the files complete.
  [[nodiscard]] Result<HistorySlice> read_slice(Timestamp limit);
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }

 private:
  struct File {
    HistoryCursor cursor;
    std::shared_ptr<const ClockAlignment> alignment;
    // The latest record of each running client. The client's next call starts no earlier.
    std::map<std::uint8_t, Record> last_records;
    // The calls that have not returned. Those of one batch have the same client and start.
    std::vector<Record> invocations;
  };
  [[nodiscard]] Status read_file(File& file, Timestamp limit, HistorySlice& slice);
  static void close_clients(File& file, HistorySlice& slice);

  Source source_;
  std::vector<File> files_;
  bool is_exhausted_ = false;
  Timestamp watermark_ = kMinTimestamp;
};

}  // namespace rackpool::torture
