// Checks P7 and P8 for pages: a read returns its own namespace's bytes, and no two unrevoked
// incarnations load one page at the same time.
#pragma once

#include <list>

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

  struct Load {
    Incarnation incarnation;
    std::uint32_t source_index;
    std::uint64_t offset;
    std::uint64_t size;
  };

  PageChecker(Recorder& recorder, FenceChecker& fences, ValueChecker& values)
      : recorder_(recorder), fences_(fences), values_(values) {}

  void add_source(std::string tenant, std::string name, std::size_t size);
  [[nodiscard]] const Source& get_source(std::uint32_t index) const { return sources_[index]; }
  // Concurrent loads are allowed once a loader seems stalled or the table of load locks is full.
  void allow_concurrent_loads() { are_loads_exclusive_ = false; }

  // Bracket one call of a loader.
  [[nodiscard]] std::list<Load>::iterator begin_load(const Load& load);
  void finish_load(std::list<Load>::iterator load) { running_loads_.erase(load); }
  void check_bytes(std::uint32_t source_index, std::uint64_t offset, Bytes output);

 private:
  Recorder& recorder_;
  FenceChecker& fences_;
  ValueChecker& values_;
  std::deque<Source> sources_;
  std::list<Load> running_loads_;
  bool are_loads_exclusive_ = true;
};

}  // namespace rackpool::simulation
