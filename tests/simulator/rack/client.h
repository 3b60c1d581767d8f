// One application thread. Each method performs calls of the public API and passes what was sent and
// returned to the checkers.
#pragma once

#include "rackpool/node.h"
#include "simulator/rack/world.h"

namespace rackpool::simulation {

// After the workload's keys come this many, which are only ever published together, or else pass
// a token among them.
inline constexpr std::size_t kGroupKeyCount = 3;

class Client {
 public:
  Client(World& world, Node& node)
      : world_(world), node_(node), random_(world.random.draw_bits()) {}

  // Opens a session unless the client has one that is not known to be fenced. Every other method
  // needs a session.
  [[nodiscard]] bool ensure_session(Duration timeout);
  void close_session() { session_.reset(); }
  [[nodiscard]] Session& get_session() { return *session_; }

  // Each of these returns whether the operation succeeded.
  bool get_value(KeyIndex key);
  bool put_value(KeyIndex key, std::size_t size, std::optional<Version> expected = {},
                 bool may_time_out = false);
  // On the version that this client last saw, or on the key's absence.
  bool put_conditionally(KeyIndex key, std::size_t size);
  // Stores the value in pieces, leaves a gap, and sometimes abandons the draft.
  bool publish_draft(KeyIndex key, std::size_t size);
  bool erase_value(KeyIndex key, std::optional<Version> expected = {});
  bool grow_index(std::uint64_t capacity);
  // Erases each value whose header is damaged.
  bool repair_index();
  void get_batch(std::span<const KeyIndex> keys);
  void put_batch(std::span<const KeyIndex> keys, std::size_t size);
  // `keys` are distinct. That percentage of them has a condition. The first value may have a size
  // of its own.
  bool put_atomic(std::span<const KeyIndex> keys, std::size_t size, int condition_percent,
                  std::optional<std::size_t> first_size = {});
  void publish_group();
  // Moves the token to another key of the group atomically, and then erases or overwrites the
  // source.
  void move_token();
  // Requires one batch to find the values of one `publish_group`, or one token. Returns its key.
  std::optional<KeyIndex> read_group();
  // A scan counts as a read of each key. An amended one, as in an export, is also like
  // `read_group`.
  void scan_values(bool is_amended);
  // Finds `keys` in nested sections and loads the views `hold_duration` later.
  void read_views(std::span<const KeyIndex> keys, Duration hold_duration);
  // Calls `critical_section` while it holds the lock.
  bool run_under_lock(std::uint32_t lock_index, Duration timeout,
                      const std::function<void()>& critical_section);
  // With `is_random`, reads a random range and the loader sometimes fails.
  bool read_pages(std::uint32_t source_index, bool is_random);
  // Reads a random range in pieces through a PageReader, which loads ahead on other threads.
  void stream_pages(std::uint32_t source_index);
  // Inserts, reads, erases or protects a single page, or evicts all pages.
  void change_pages(std::uint32_t source_index);
  // Pins and maps a page, unmaps pages and releases their pins, or evicts all pages.
  void change_pins(std::uint32_t source_index);

 private:
  static constexpr std::byte kUnwrittenByte{0x5c};
  static constexpr std::size_t kGroupValueBytes = 16;
  static constexpr std::size_t kTokenBytes = 24;
  struct WriteSet;
  struct ReadValue {
    Result<ValueInfo> result = make_error(ErrorCode::not_found);
    std::vector<std::byte> bytes;
  };

  [[nodiscard]] Call begin_call(const char* name);
  template <typename T>
  bool note_result(const Result<T>& result) {
    is_fenced_ |= has_error(result, ErrorCode::fenced);
    return result.has_value();
  }
  // Returns an output buffer, which is not zero, and an offset for a whole or partial read.
  std::pair<std::vector<std::byte>, std::size_t> draw_read_range();
  void run_lookups(std::span<const KeyIndex> keys, std::span<Lookup> lookups);
  WriteSet begin_writes(const char* name, std::span<const KeyIndex> keys, std::size_t size,
                        int condition_percent, std::optional<std::size_t> first_size = {});
  [[nodiscard]] std::array<KeyIndex, kGroupKeyCount> get_group_keys() const;
  // `had_token` says whether any client had seen the token before `values` were read.
  std::optional<KeyIndex> check_group(std::span<const ReadValue> values, bool had_token);
  void find_view(ReadSection& section, std::span<const KeyIndex> keys, Duration hold_duration);
  // `has_failed`, if not null, lets loads fail and records that one has.
  PageSource make_page_source(std::uint32_t source_index, bool* has_failed);
  template <typename Read>
  bool check_page_read(std::uint32_t source_index, std::size_t offset, std::size_t size,
                       const bool& has_loader_failed, const Read& read);
  void flush_sealed_pages();
  void map_page(std::uint32_t source_index, std::uint64_t host_token);
  void unmap_pages(std::uint64_t host_token);
  bool store_range(Draft& draft, ValueId value, std::size_t begin, std::size_t end);

  World& world_;
  Node& node_;
  Random random_;
  std::optional<Session> session_;
  bool is_fenced_ = false;
  std::map<KeyIndex, Version> seen_versions_;
};

}  // namespace rackpool::simulation
