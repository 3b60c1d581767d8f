// A device with no atomics, permissions or revocation, under hosts whose caches are not coherent.
// It defines the functions of core/fabric/instructions.h, with all the freedom that the processor
// manuals leave:
//
// - A line may be filled again right after any flush, and then stays cached for any time.
// - A flush takes effect at any time between its thread's previous and next `fence_memory`.
// - The words of non-temporal stores land in any order, at the latest at the thread's next fence.
// - A dirty line outlives its process, and lands at any time until its host flushes it or fails.
#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "core/base/file_descriptor.h"
#include "core/fabric/transport/native/host.h"
#include "simulator/engine/random.h"
#include "simulator/engine/recorder.h"

namespace rackpool::simulation {

class IncoherentMemory {
 public:
  // Called before a word changes in the device. `writer` is the incarnation of the mapping that the
  // store went through. It must not take a step.
  using LandingObserver =
      std::function<void(Incarnation writer, std::uint64_t position, std::uint64_t value)>;

  // At most one exists at a time.
  IncoherentMemory(Scheduler& scheduler, Recorder& recorder, const Geometry& geometry,
                   std::size_t host_count, std::uint64_t seed, LandingObserver observer);
  ~IncoherentMemory();

  // Returns the operating system of `process`, which runs on the host `host_index`.
  [[nodiscard]] std::shared_ptr<native::Host> open_host(std::size_t host_index, Process& process,
                                                        Runtime& runtime);
  // The device's word at a position of the file. It takes no step.
  [[nodiscard]] std::uint64_t get_word(std::uint64_t position) const {
    return words_[position / kWordBytes];
  }

  void kill_process(Process& process);
  // Kills the host's processes, loses a random part of their stores, and starts a new boot.
  // Whether a step at `site` lies between two stores that one fence completes.
  [[nodiscard]] static bool is_inside_fence(std::uint32_t site);
  void crash_host(std::size_t host_index);
  void set_host_frozen(std::size_t host_index, bool is_frozen);
  // Until the host's next boot, its stores are dropped, and its loads return zeros, all-ones or the
  // device's present contents. Of its processes, only `survivor` runs on.
  void remove_device(std::size_t host_index, const Process& survivor);
  // Whether the device shows that the host may be powering another one off.
  [[nodiscard]] bool has_fence_target(std::size_t host_index) const;
  // An ordinary store to a random line that a node's page tables allow.
  void store_wild_line();
  void write_back_random_line();

  // The instructions, for the current task.
  void flush_line(const std::byte* address);
  void fence(bool completes_flushes);
  void load_bytes(const std::byte* address, MutableBytes output);
  void store_bytes(const std::byte* address, Bytes bytes, bool is_cached);

 private:
  class SimulatedHost;
  class SimulatedMapping;
  using Line = std::array<std::uint64_t, kWordsPerLine>;

  struct CachedLine {
    // The line holds the device's contents as of this time. It never decreases.
    std::uint64_t fill_time : 63 = 0;
    bool is_present : 1 = false;
  };
  struct DirtyLine {
    Incarnation writer;
    Line words;
  };
  struct HostState {
    // Flushes cover long ranges, which an entry for each line would make slow.
    static constexpr std::size_t kLinesPerChunk = 64;

    CachedLine& get_line(std::uint64_t index) {
      return line_chunks[index / kLinesPerChunk][index % kLinesPerChunk];
    }

    std::uint64_t boot_count = 0;
    std::unordered_map<std::uint64_t, std::array<CachedLine, kLinesPerChunk>> line_chunks;
    std::map<std::uint64_t, DirtyLine> dirty_lines;
    std::vector<Process*> processes;
    // Set once the host has lost the device.
    std::optional<std::uint64_t> loss_time;
    std::optional<std::uint64_t> word_after_loss;
  };
  struct BufferedWord {
    const SimulatedMapping* mapping;
    std::uint64_t position;
    std::uint64_t value;
  };
  struct Core {
    std::uint64_t fence_time = 0;
    std::vector<BufferedWord> buffered_words;
    std::vector<std::pair<HostState*, std::uint64_t>> pending_flushes;
  };

  [[nodiscard]] SimulatedMapping& find_mapping(const std::byte* address) const;
  [[nodiscard]] Core& get_core();
  void take_step(std::uint32_t site, const SimulatedMapping& mapping, std::uint64_t position);
  void land_word(HostState& host, Incarnation writer, std::uint64_t position, std::uint64_t value);
  void land_buffered_word(const BufferedWord& word);
  // As the interrupt that changes page tables does. Each word lands with a chance of `percent`.
  void drain_buffers(const SimulatedMapping& mapping, std::uint64_t percent = 100);
  void write_back(HostState& host, std::uint64_t line_index);
  void complete_flush(HostState& host, std::uint64_t line_index, std::uint64_t earliest_time);
  [[nodiscard]] Line load_line(HostState& host, std::uint64_t line_index);

  Scheduler& scheduler_;
  Recorder& recorder_;
  Geometry geometry_;
  native::NativeLayout layout_;
  Random random_;
  // The chance that a load finds its line evicted. A real cache may keep a polled line for ever.
  std::uint64_t eviction_percent_ = random_.draw_from({0, 2});
  LandingObserver observer_;
  FileDescriptor file_;
  std::uint64_t* words_ = nullptr;
  // Counts the landed words.
  std::uint64_t time_ = 0;
  // By line index: the contents that each change replaced, with its time.
  std::unordered_map<std::uint64_t, std::vector<std::pair<std::uint64_t, Line>>> history_;
  std::vector<HostState> hosts_;
  std::deque<Core> cores_;
  std::list<SimulatedMapping*> mappings_;
};

}  // namespace rackpool::simulation
