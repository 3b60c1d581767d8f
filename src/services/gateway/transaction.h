// Makes any sequence of reads and writes of one tenant's keys take effect at one instant.
//
// The commands run on private copies. Their first run only finds out which keys they read. Those
// are loaded as a snapshot, the commands run again, and their writes are published on the condition
// that no key that they have read has changed. After a conflict, it loads and runs again.
#pragma once

#include <functional>
#include <unordered_map>

#include "services/gateway/expiry_converter.h"
#include "services/gateway/tenant_store.h"

namespace rackpool::gateway {

// One object serves one call of `run_commands`.
class Transaction {
 public:
  struct Value {
    std::string_view bytes;
    ExpiryTime expiry = ExpiryTime::never;
  };

  static constexpr std::size_t kPlaceholderBytes = 16;

  explicit Transaction(TenantStore& store)
      : store_(store), charge_(store.get_tenant().buffer_bytes) {}

  // Calls `run` until the reads and writes of its last call have taken effect. After an error, none
  // of them has, unless that is `outcome_unknown`.
  [[nodiscard]] Status run_commands(const std::function<void()>& run);

  // The rest is for `run`. A failure there, such as of an invalid key, fails `run_commands`.
  [[nodiscard]] std::optional<Value> find_value(std::string_view key);
  // Call it before adding a value to the reply. Returns false if that exceeds a limit.
  [[nodiscard]] bool reserve_reply_value(std::size_t value_bytes);
  // Call it after each command, with the size of the reply so far. If it returns false, `run` must
  // return.
  [[nodiscard]] bool finish_command(std::size_t reply_bytes);
  // Returns nullopt for an absent key. Neither of these two loads the value's bytes.
  [[nodiscard]] std::optional<ExpiryTime> find_expiry(std::string_view key);
  // Both are as before the first write of `run`. The version may be that of a placeholder.
  [[nodiscard]] Version find_version(std::string_view key);
  [[nodiscard]] std::optional<Value> find_placeholder(std::string_view key);
  // Whether this run has read a key that is not loaded, and so will be repeated.
  [[nodiscard]] bool needs_load() const { return needs_load_; }
  // The bytes of `key` and `value` must outlive `run_commands`, or be those of the key's value.
  void put_value(std::string_view key, Value value);
  // The same, but it copies the bytes of `value`.
  void put_copy(std::string_view key, Value value);
  // Returns whether the key had a value.
  bool erase_value(std::string_view key);
  void erase_placeholder(std::string_view key);
  [[nodiscard]] ExpiryTime compute_expiry(Duration time_to_live);
  [[nodiscard]] Duration get_time_to_live(ExpiryTime expiry);

 private:
  struct Entry {
    std::string_view key;
    // What the commands have asked for in any run.
    bool is_read = false;
    bool needs_bytes = false;
    // Set by a load.
    std::optional<Value> stored;
    std::optional<Value> placeholder;
    Version version = kAbsent;
    std::size_t buffer_bytes = 0;
    // Of the current run. `written` is empty for an erase.
    bool is_written = false;
    std::optional<Value> written;
    // Of the last `put_copy`. Unlike a string's, they stay in place when the entry moves.
    std::vector<char> copied_bytes;
  };

  Entry& get_entry(std::string_view key);
  const std::optional<Value>& read_entry(std::string_view key, bool needs_bytes);
  void begin_run();
  Status load_entries(TimePoint deadline);
  // Fails with `conflict` if the commands must run again.
  Status commit_writes();
  Status commit_entry(const Entry& entry);
  // Charges `loaded_bytes`, the entries and the reply to the tenant.
  Status reserve_memory(std::size_t loaded_bytes);

  TenantStore& store_;
  Session* session_ = nullptr;
  Charge charge_;
  std::vector<Entry> entries_;
  std::unordered_map<std::string_view, std::size_t> entry_indexes_;
  ByteQueue loaded_values_;
  // The capacity of all entries' `copied_bytes`.
  std::size_t copied_bytes_ = 0;
  // Of the current run.
  Status status_;
  bool needs_load_ = false;
  std::size_t reply_bytes_ = 0;
  std::size_t reply_value_bytes_ = 0;
  std::size_t command_count_ = 0;
  TimePoint run_deadline_ = TimePoint::max();
  ExpiryConverter converter_;
};

}  // namespace rackpool::gateway
