#include "simulator/engine/incoherent_memory.h"

#include <sys/mman.h>

#include <set>

#include "core/fabric/transport/native/host_table.h"
#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {
namespace {

constexpr std::uint32_t kInstructionSite = 1U << 23;
constexpr std::uint32_t kInsideFenceSite = 1;

IncoherentMemory* instance = nullptr;

}  // namespace

// Each has addresses of its own, by which the instructions find it.
class IncoherentMemory::SimulatedMapping final : public native::Mapping {
 public:
  SimulatedMapping(IncoherentMemory& memory, HostState& host, const Process& process,
                   Incarnation incarnation, bool is_server)
      : memory(memory),
        host(host),
        process(process),
        incarnation(incarnation),
        is_server(is_server) {
    void* const address =
        mmap(nullptr, memory.layout_.file_bytes, PROT_READ, MAP_SHARED, memory.file_.get(), 0);
    RACKPOOL_ASSERT(address != MAP_FAILED);
    file_memory = static_cast<std::byte*>(address);
    memory.mappings_.push_front(this);
  }
  ~SimulatedMapping() override {
    SimulatedMapping::close();
    munmap(file_memory, memory.layout_.file_bytes);
    memory.mappings_.remove(this);
  }

  bool set_writable(std::uint64_t position, std::uint64_t size, bool is_writable) override {
    if (size == 0) return true;
    memory.take_step(0, *this, position);
    memory.drain_buffers(*this);
    for (std::uint64_t line = position / kLineBytes; line < (position + size) / kLineBytes;
         ++line) {
      is_writable ? void(writable_lines.insert(line)) : void(writable_lines.erase(line));
    }
    return true;
  }
  void close() override {
    memory.drain_buffers(*this);
    is_closed = true;
  }

  IncoherentMemory& memory;
  HostState& host;
  const Process& process;
  Incarnation incarnation;
  bool is_server;
  bool is_closed = false;
  std::set<std::uint64_t> writable_lines;
};

class IncoherentMemory::SimulatedHost final : public native::Host {
 public:
  SimulatedHost(IncoherentMemory& memory, std::size_t index, Process& process, Runtime& runtime)
      : memory_(memory),
        host_(memory.hosts_[index]),
        id_{index + 1, (index + 1) << 32 | host_.boot_count, 1},
        process_(process),
        runtime_(runtime) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return memory_.geometry_; }
  [[nodiscard]] HostId get_id() const override { return id_; }
  [[nodiscard]] std::string get_name() const override { return std::to_string(id_.machine - 1); }
  [[nodiscard]] Runtime& get_runtime() const override { return runtime_; }

  Result<std::unique_ptr<native::Mapping>> map_pool(Incarnation incarnation) override {
    if (is_locked(incarnation) && incarnation != Incarnation::none) {
      return make_port_conflict_error(get_node_id(incarnation));
    }
    return std::make_unique<SimulatedMapping>(memory_, host_, process_, incarnation, false);
  }
  [[nodiscard]] bool is_locked(Incarnation incarnation) const override {
    return has_mapping([&](const SimulatedMapping& other) {
      return (other.is_server ? kServerLock : other.incarnation) == incarnation;
    });
  }
  Result<std::unique_ptr<native::Mapping>> map_pool_for_server() override {
    if (has_mapping([](const SimulatedMapping& other) { return other.is_server; })) {
      return make_error(ErrorCode::conflict, "this host has a pool process");
    }
    return std::make_unique<SimulatedMapping>(memory_, host_, process_, Incarnation::none, true);
  }

 private:
  template <typename Predicate>
  [[nodiscard]] bool has_mapping(Predicate predicate) const {
    memory_.scheduler_.take_step(kInstructionSite);
    return std::ranges::any_of(memory_.mappings_, [&](const SimulatedMapping* mapping) {
      return &mapping->host == &host_ && !mapping->is_closed && predicate(*mapping);
    });
  }

  IncoherentMemory& memory_;
  HostState& host_;
  HostId id_;
  Process& process_;
  Runtime& runtime_;
};

IncoherentMemory::IncoherentMemory(Scheduler& scheduler, Recorder& recorder,
                                   const Geometry& geometry, std::size_t host_count,
                                   std::uint64_t seed, LandingObserver observer)
    : scheduler_(scheduler),
      recorder_(recorder),
      geometry_(geometry),
      layout_(geometry),
      random_(seed),
      observer_(std::move(observer)),
      file_(memfd_create("device", MFD_CLOEXEC)),
      hosts_(host_count) {
  RACKPOOL_ASSERT(ftruncate(file_.get(), static_cast<off_t>(layout_.file_bytes)) == 0);
  void* const address =
      mmap(nullptr, layout_.file_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  RACKPOOL_ASSERT(address != MAP_FAILED && instance == nullptr);
  words_ = static_cast<std::uint64_t*>(address);
  new (address) PoolHeader{.geometry = geometry};
  instance = this;
}

IncoherentMemory::~IncoherentMemory() {
  for (SimulatedMapping* mapping : mappings_) munmap(mapping->file_memory, layout_.file_bytes);
  munmap(words_, layout_.file_bytes);
  instance = nullptr;
}

std::shared_ptr<native::Host> IncoherentMemory::open_host(std::size_t host_index, Process& process,
                                                          Runtime& runtime) {
  hosts_[host_index].processes.push_back(&process);
  return std::make_shared<SimulatedHost>(*this, host_index, process, runtime);
}

void IncoherentMemory::kill_process(Process& process) {
  process.is_crashed = true;
  for (SimulatedMapping* mapping : mappings_) {
    if (&mapping->process == &process) mapping->close();
  }
}

bool IncoherentMemory::is_inside_fence(std::uint32_t site) {
  return site >> 4 == (kInstructionSite >> 4 | kInsideFenceSite);
}

void IncoherentMemory::crash_host(std::size_t host_index) {
  HostState& host = hosts_[host_index];
  const std::uint64_t percent = random_.draw_from({0, 50, 90});
  for (const SimulatedMapping* mapping : mappings_) {
    if (&mapping->host == &host) drain_buffers(*mapping, percent);
  }
  for (Process* process : host.processes) kill_process(*process);
  host = {.boot_count = host.boot_count + 1};
}

void IncoherentMemory::set_host_frozen(std::size_t host_index, bool is_frozen) {
  for (Process* process : hosts_[host_index].processes)
    is_frozen ? void(process->is_paused = true) : scheduler_.resume_process(*process);
}

void IncoherentMemory::remove_device(std::size_t host_index, const Process& survivor) {
  HostState& host = hosts_[host_index];
  for (Process* process : host.processes) {
    if (process != &survivor) kill_process(*process);
  }
  host.loss_time = time_;
  if (random_.draw_percent(50)) host.word_after_loss = random_.draw_percent(50) ? 0 : kAllOnes;
}

bool IncoherentMemory::has_fence_target(std::size_t host_index) const {
  using native::HostRecord;
  for (std::size_t index = 0;; ++index) {
    const std::uint64_t record = layout_.get_host_record(index);
    if (get_word(record + offsetof(HostRecord, gate)) == 0) return false;
    if (get_word(record + offsetof(HostRecord, id.machine)) == host_index + 1 &&
        get_word(record + offsetof(HostRecord, fence_target)) != 0) {
      return true;
    }
  }
}

void IncoherentMemory::store_wild_line() {
  for (SimulatedMapping* mapping : mappings_) {
    const std::set<std::uint64_t>& lines = mapping->writable_lines;
    if (mapping->is_closed || mapping->incarnation == Incarnation::none || lines.empty()) continue;
    const std::uint64_t line = *std::next(lines.begin(), random_.draw_below(lines.size()));
    // A damaged ring ends its incarnation, so it is seldom hit.
    if (random_.draw_percent(80)) continue;
    RACKPOOL_TRACE(recorder_, "wild store at ", format_hex(line * kLineBytes));
    mapping->host.dirty_lines[line] = {mapping->incarnation, {random_.draw_bits()}};
  }
}

void IncoherentMemory::write_back_random_line() {
  HostState& host = hosts_[random_.draw_below(hosts_.size())];
  if (host.dirty_lines.empty()) return;
  write_back(
      host,
      std::next(host.dirty_lines.begin(), random_.draw_below(host.dirty_lines.size()))->first);
}

IncoherentMemory::SimulatedMapping& IncoherentMemory::find_mapping(const std::byte* address) const {
  for (SimulatedMapping* mapping : mappings_) {
    if (address >= mapping->file_memory && address < mapping->file_memory + layout_.file_bytes) {
      return *mapping;
    }
  }
  recorder_.report_violation("page_fault", "an access outside every mapping");
}

IncoherentMemory::Core& IncoherentMemory::get_core() {
  const std::size_t id = scheduler_.get_current_task().id;
  if (id >= cores_.size()) cores_.resize(id + 1, {.fence_time = time_});
  return cores_[id];
}

void IncoherentMemory::take_step(std::uint32_t site, const SimulatedMapping& mapping,
                                 std::uint64_t position) {
  const std::uint32_t region =
      int{position >= layout_.sleep_word} + int{position >= layout_.request_areas} +
      int{position >= layout_.log} + int{position >= layout_.line_queues} +
      int{position >= layout_.response_areas} + int{position >= layout_.address_space} +
      int{position >= layout_.get_position(geometry_.get_control_offset())};
  scheduler_.take_step(kInstructionSite | site << 4 | region << 1 | int{mapping.is_server});
}

void IncoherentMemory::land_word(HostState& host, Incarnation writer, std::uint64_t position,
                                 std::uint64_t value) {
  if (host.loss_time) return;
  if (get_word(position) != value) {
    RACKPOOL_TRACE(recorder_, "  ", format_hex(position), " = ", format_hex(value));
    observer_(writer, position, value);
    Line previous;
    std::copy_n(words_ + position / kLineBytes * kWordsPerLine, kWordsPerLine, previous.begin());
    history_[position / kLineBytes].emplace_back(++time_, previous);
    words_[position / kWordBytes] = value;
  }
  // The caches of one host are coherent with its own stores.
  host.get_line(position / kLineBytes).fill_time = time_;
}

void IncoherentMemory::land_buffered_word(const BufferedWord& word) {
  write_back(word.mapping->host, word.position / kLineBytes);
  land_word(word.mapping->host, word.mapping->incarnation, word.position, word.value);
}

void IncoherentMemory::drain_buffers(const SimulatedMapping& mapping, std::uint64_t percent) {
  for (Core& core : cores_) {
    std::erase_if(core.buffered_words, [&](const BufferedWord& word) {
      if (word.mapping == &mapping && random_.draw_percent(percent)) land_buffered_word(word);
      return word.mapping == &mapping;
    });
  }
}

void IncoherentMemory::write_back(HostState& host, std::uint64_t line_index) {
  const auto line = host.dirty_lines.extract(line_index);
  if (line.empty()) return;
  RACKPOOL_COUNT_CASE("native.dirty_line_landed");
  for (std::size_t index = 0; index < kWordsPerLine; ++index) {
    land_word(host, line.mapped().writer, line_index * kLineBytes + index * kWordBytes,
              line.mapped().words[index]);
  }
}

void IncoherentMemory::complete_flush(HostState& host, std::uint64_t line_index,
                                      std::uint64_t earliest_time) {
  write_back(host, line_index);
  CachedLine& line = host.get_line(line_index);
  line = {std::max<std::uint64_t>(line.fill_time, earliest_time), random_.draw_percent(60)};
}

void IncoherentMemory::flush_line(const std::byte* address) {
  SimulatedMapping& mapping = find_mapping(address);
  if (mapping.is_closed) return;
  const std::uint64_t line_index = (address - mapping.file_memory) / kLineBytes;
  if (random_.draw_percent(25))
    return complete_flush(mapping.host, line_index, get_core().fence_time);
  get_core().pending_flushes.emplace_back(&mapping.host, line_index);
}

void IncoherentMemory::fence(bool completes_flushes) {
  Core& core = get_core();
  std::vector<BufferedWord>& words = core.buffered_words;
  scheduler_.take_step(kInstructionSite | kRoundTripSite | int{completes_flushes});
  while (!words.empty()) {
    std::swap(words[random_.draw_below(words.size())], words.back());
    const BufferedWord word = words.back();
    words.pop_back();
    land_buffered_word(word);
    if (random_.draw_below(words.size() + 1) < 2)
      take_step(kInsideFenceSite, *word.mapping, word.position);
  }
  if (!completes_flushes) return;
  for (const auto& [host, line_index] : std::exchange(core.pending_flushes, {})) {
    complete_flush(*host, line_index, core.fence_time);
  }
  core.fence_time = time_;
}

IncoherentMemory::Line IncoherentMemory::load_line(HostState& host, std::uint64_t line_index) {
  if (const auto dirty = host.dirty_lines.find(line_index); dirty != host.dirty_lines.end()) {
    return dirty->second.words;
  }
  CachedLine& cached = host.get_line(line_index);
  if (!cached.is_present || random_.draw_percent(eviction_percent_)) cached = {time_, true};
  cached.fill_time = std::min<std::uint64_t>(cached.fill_time, host.loss_time.value_or(kAllOnes));
  if (Line line{}; host.word_after_loss) {
    line.fill(*host.word_after_loss);
    return line;
  }
  if (const auto changes = history_.find(line_index); changes != history_.end()) {
    const auto change = std::ranges::upper_bound(changes->second, cached.fill_time, {},
                                                 &std::pair<std::uint64_t, Line>::first);
    if (change != changes->second.end()) {
      RACKPOOL_COUNT_CASE("native.stale_line_loaded");
      return change->second;
    }
  }
  Line line;
  std::copy_n(words_ + line_index * kWordsPerLine, kWordsPerLine, line.begin());
  return line;
}

// The words of a range are loaded in two random groups, between which other tasks may run.
void IncoherentMemory::load_bytes(const std::byte* address, MutableBytes output) {
  SimulatedMapping& mapping = find_mapping(address);
  const std::uint64_t begin = address - mapping.file_memory;
  RACKPOOL_ASSERT((begin | output.size()) % kWordBytes == 0);
  const bool is_split = output.size() > kWordBytes && random_.draw_percent(25);
  const std::uint64_t first_mask = is_split ? random_.draw_bits() : kAllOnes;
  for (const std::uint64_t mask : {first_mask, ~first_mask}) {
    if (mask == 0) return;
    take_step(2, mapping, begin);
    Line line{};
    for (std::uint64_t position = begin; position < begin + output.size(); position += kWordBytes) {
      if (!mapping.is_closed && (position == begin || position % kLineBytes == 0)) {
        line = load_line(mapping.host, position / kLineBytes);
      }
      if ((mask >> position / kWordBytes % 64 & 1) == 0) continue;
      std::memcpy(&output[position - begin], &line[position % kLineBytes / kWordBytes], kWordBytes);
    }
  }
}

void IncoherentMemory::store_bytes(const std::byte* address, Bytes bytes, bool is_cached) {
  SimulatedMapping& mapping = find_mapping(address);
  const std::uint64_t begin = address - mapping.file_memory;
  take_step(3, mapping, begin);
  if (mapping.is_closed) return;
  const std::uint64_t early_percent = random_.draw_from({0, 0, 50, 100});
  std::vector<BufferedWord>& words = get_core().buffered_words;
  for (std::uint64_t position = begin; position < begin + bytes.size(); position += kWordBytes) {
    if (!mapping.is_server && !mapping.writable_lines.contains(position / kLineBytes)) {
      recorder_.report_violation("page_fault", "a store to the read-only ", format_hex(position));
    }
    BufferedWord word{&mapping, position, 0};
    std::memcpy(&word.value, &bytes[position - begin], kWordBytes);
    if (is_cached) {
      DirtyLine& line = mapping.host.dirty_lines[position / kLineBytes];
      line.writer = mapping.incarnation;
      line.words[position % kLineBytes / kWordBytes] = word.value;
      continue;
    }
    std::erase_if(words, [&](const BufferedWord& other) { return other.position == position; });
    random_.draw_percent(early_percent) ? land_buffered_word(word) : words.push_back(word);
  }
}

}  // namespace rackpool::simulation

namespace rackpool::native {

using simulation::instance;

void flush_line(const std::byte* line) { instance->flush_line(line); }
void fence_memory() { instance->fence(/*completes_flushes=*/true); }
void fence_stores() { instance->fence(/*completes_flushes=*/false); }
void load_cached_lines(const std::byte* address, MutableBytes output) {
  instance->load_bytes(address, output);
}
void load_cached_bytes(const std::byte* address, MutableBytes output) {
  instance->load_bytes(address, output);
}
std::uint64_t load_cached_word(const std::byte* address) {
  std::uint64_t value = 0;
  instance->load_bytes(address, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}
void store_cached_lines(std::byte* address, Bytes lines) {
  instance->store_bytes(address, lines, /*is_cached=*/true);
}
void stream_lines(std::byte* address, Bytes lines) {
  instance->store_bytes(address, lines, /*is_cached=*/false);
}
void stream_word(std::byte* address, std::uint64_t value) {
  stream_lines(address, std::as_bytes(std::span(&value, 1)));
}

}  // namespace rackpool::native
