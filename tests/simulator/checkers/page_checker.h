// Checks P7 and P8 for pages: a read returns its own namespace's bytes, and no two unrevoked
// incarnations load one page at the same time.
#pragma once

#include "rackpool/page_cache.h"
#include "simulator/checkers/value_checker.h"

namespace rackpool::simulation {

class PageChecker {
 public:
  struct Source {
    std::string tenant;
    std::string name;
    std::size_t size;
    ValueId pattern;
    std::uint64_t load_count = 0;

    [[nodiscard]] Key get_key() const { return {tenant, name}; }
  };

  PageChecker(Recorder& recorder, FenceChecker& fences, ValueChecker& values)
      : recorder_(recorder), fences_(fences), values_(values) {}

  void add_source(std::string tenant, std::string name, std::size_t size);
  [[nodiscard]] const Source& get_source(std::uint32_t index) const { return sources_[index]; }
  // Concurrent loads are allowed once a loader seems stalled or the table of load locks is full.
  void allow_concurrent_loads() { are_loads_exclusive_ = false; }

  // Bracket one call of the loader by `call`.
  void begin_load(const Call& call, std::uint32_t source_index, std::uint64_t offset);
  void finish_load(const Call& call);
  void check_bytes(std::uint32_t source_index, std::uint64_t offset, Bytes output);

 private:
  struct Load {
    Call call;
    std::uint32_t source_index;
    std::uint64_t offset;
  };

  Recorder& recorder_;
  FenceChecker& fences_;
  ValueChecker& values_;
  std::deque<Source> sources_;
  std::vector<Load> running_loads_;
  bool are_loads_exclusive_ = true;
};

}  // namespace rackpool::simulation
