// The C interface. Each call behaves as its counterpart in node.h, session.h or page_cache.h.
//
// A pointer may be null only where that is stated, or if the size that goes with it is 0.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// NOLINTBEGIN(readability-identifier-naming): C has no namespaces.

typedef enum rackpool_code {
  RACKPOOL_OK,
  RACKPOOL_INVALID_ARGUMENT,
  RACKPOOL_NOT_FOUND,
  RACKPOOL_CONFLICT,
  // The call had no effect. Close the session and open a new one.
  RACKPOOL_FENCED,
  // The node was fenced during a write, which took effect once or never.
  RACKPOOL_OUTCOME_UNKNOWN,
  RACKPOOL_UNAVAILABLE,
  RACKPOOL_TIMEOUT,
  RACKPOOL_FULL,
  RACKPOOL_CORRUPT,
  RACKPOOL_ACCESS_DENIED,
  RACKPOOL_IO_ERROR,
} rackpool_code;

// A node is thread-safe. A session or a lock is used by one thread at a time.
typedef struct rackpool_node rackpool_node;
typedef struct rackpool_session rackpool_session;
typedef struct rackpool_lock rackpool_lock;

typedef struct rackpool_key {
  // Ends with a zero byte.
  const char* tenant;
  const void* name;
  size_t name_size;
} rackpool_key;

// All zero is the version of a key that has no value.
typedef struct rackpool_version {
  uint64_t writer;
  uint64_t sequence;
} rackpool_version;

// Copies up to `buffer_size` bytes of the key's value, from `offset`.
typedef struct rackpool_lookup {
  rackpool_key key;
  void* buffer;
  size_t buffer_size;
  size_t offset;
  // Set by the call. `value_size` is the full size, and may exceed `buffer_size`.
  size_t value_size;
  rackpool_version version;
  rackpool_code code;
} rackpool_lookup;

// One put of a batch or of an atomic publish.
typedef struct rackpool_write {
  rackpool_key key;
  const void* value;
  size_t value_size;
  // Null: no condition.
  const rackpool_version* expected_version;
  // Set by the call.
  rackpool_version version;
  rackpool_code code;
} rackpool_write;

// The result of one rackpool_put_async.
typedef struct rackpool_completion {
  uint64_t tag;
  rackpool_version version;
  rackpool_code code;
} rackpool_completion;

// Which values rackpool_scan visits. All zero selects the keys of every tenant.
typedef struct rackpool_scan_options {
  // Null: every tenant.
  const char* tenant;
  const void* prefix;
  size_t prefix_size;
  bool reads_values;
  uint64_t part_index;
  // 0 means 1.
  uint64_t part_count;
} rackpool_scan_options;

// Its pointers are valid until the visitor returns. `value` is null without `reads_values`.
typedef struct rackpool_scan_entry {
  rackpool_key key;
  // A tenant name that was written through the C++ interface may contain zero bytes.
  size_t tenant_size;
  const void* value;
  size_t value_size;
  rackpool_version version;
} rackpool_scan_entry;

// An immutable byte sequence for the page cache.
typedef struct rackpool_page_source {
  rackpool_key key;
  uint64_t size;
  // Fills `buffer` with the `size` bytes at `offset`.
  rackpool_code (*load)(void* context, uint64_t offset, void* buffer, size_t size);
  void* context;
} rackpool_page_source;

// NOLINTEND(readability-identifier-naming)

// Describes the calling thread's latest failure. Valid until its next one.
const char* rackpool_get_error_message(void);

// A null `rack_directory` means $RACKPOOL_RACK, or else the default rack.
rackpool_code rackpool_join(const char* rack_directory, rackpool_node** node);
// Joins through the pool process at HOST:PORT. `credentials_directory` is required.
rackpool_code rackpool_join_address(const char* address, const char* credentials_directory,
                                    rackpool_node** node);
// Frees `node`, which may be null. Its sessions and locks become fenced, and must still be freed.
// It frees `node` also if it fails, which means that the pool would not survive a reboot.
rackpool_code rackpool_leave(rackpool_node* node);

// Here and below, a negative `timeout_ms` means no limit.
rackpool_code rackpool_open_session(rackpool_node* node, int64_t timeout_ms,
                                    rackpool_session** session);
// `session` may be null.
void rackpool_close_session(rackpool_session* session);

// Returns `lookup->code`.
rackpool_code rackpool_get(rackpool_session* session, rackpool_lookup* lookup);
// Performs all lookups in the round trips of one, and sets the `code` of each.
rackpool_code rackpool_get_batch(rackpool_session* session, rackpool_lookup* lookups,
                                 size_t lookup_count);
// Calls `visit` for each selected value, until it returns false.
rackpool_code rackpool_scan(rackpool_session* session, const rackpool_scan_options* options,
                            bool (*visit)(void* context, const rackpool_scan_entry* entry),
                            void* context);
// Unless `expected_version` is null, fails with RACKPOOL_CONFLICT if the key has another version.
// `new_version` may be null.
rackpool_code rackpool_put(rackpool_session* session, const rackpool_key* key, const void* value,
                           size_t value_size, const rackpool_version* expected_version,
                           rackpool_version* new_version);
// The same, but the value expires after `time_to_live_ms`, which must be positive.
rackpool_code rackpool_put_expiring(rackpool_session* session, const rackpool_key* key,
                                    const void* value, size_t value_size, int64_t time_to_live_ms,
                                    const rackpool_version* expected_version,
                                    rackpool_version* new_version);
// Stores -1 for a value that never expires.
rackpool_code rackpool_get_time_to_live(rackpool_session* session, const rackpool_key* key,
                                        int64_t* time_to_live_ms);
// Saves each write on its own, sets the `code` of each, and returns the first that is not
// RACKPOOL_OK.
rackpool_code rackpool_put_batch(rackpool_session* session, rackpool_write* writes,
                                 size_t write_count);
// Publishes all of up to 64 distinct keys at one instant, or none of them.
rackpool_code rackpool_put_atomic(rackpool_session* session, rackpool_write* writes,
                                  size_t write_count);
// Submits a copy of `write`. If it returns RACKPOOL_OK, one completion with `tag` reports the put's
// result. It fails only for a null pointer or for lack of memory.
rackpool_code rackpool_put_async(rackpool_session* session, const rackpool_write* write,
                                 uint64_t tag);
// Both store up to `capacity` completions in the order of submission, and their number in
// `completion_count`. They return the first `code` among them that is not RACKPOOL_OK. The second
// waits until it has stored `capacity` completions or no put is pending.
rackpool_code rackpool_poll_completions(rackpool_session* session, rackpool_completion* completions,
                                        size_t capacity, size_t* completion_count);
rackpool_code rackpool_wait_for_completions(rackpool_session* session,
                                            rackpool_completion* completions, size_t capacity,
                                            size_t* completion_count);
rackpool_code rackpool_erase(rackpool_session* session, const rackpool_key* key);
// Fails with RACKPOOL_CONFLICT if the key has a value of another version.
rackpool_code rackpool_erase_version(rackpool_session* session, const rackpool_key* key,
                                     const rackpool_version* expected_version);

// `fencing_token` may be null.
rackpool_code rackpool_acquire_lock(rackpool_session* session, const rackpool_key* name,
                                    int64_t timeout_ms, rackpool_lock** lock,
                                    uint64_t* fencing_token);
// Always frees `lock`. Fails with RACKPOOL_FENCED if the lock had been lost.
rackpool_code rackpool_release_lock(rackpool_lock* lock);

// Fills `buffer` from `offset` of `source`. Each missing page is loaded once in the rack.
rackpool_code rackpool_read_pages(rackpool_session* session, const rackpool_page_source* source,
                                  uint64_t offset, void* buffer, size_t size);

#ifdef __cplusplus
}
#endif
