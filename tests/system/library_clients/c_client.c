// Tests each function of the C interface, and saves the key "c_client".

#include <rackpool/rackpool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) check_condition(condition, #condition, __LINE__)

static const rackpool_key kKey = {"default", "c_client", 8};

static void check_condition(int is_true, const char* text, int line) {
  if (is_true) return;
  printf("line %d: %s is false; last error: %s\n", line, text, rackpool_get_error_message());
  exit(1);
}

static void test_values(rackpool_session* session) {
  const rackpool_version absent = {0, 0};
  rackpool_version version;
  char buffer[3];
  rackpool_lookup lookups[2] = {{.key = kKey, .buffer = buffer, .buffer_size = 3, .offset = 1},
                                {.key = {"other", "c_client", 8}}};
  EXPECT(rackpool_get(session, lookups) == RACKPOOL_NOT_FOUND);
  EXPECT(rackpool_put(session, &kKey, "first", 5, &absent, &version) == RACKPOOL_OK);
  EXPECT(rackpool_put(session, &kKey, "other", 5, &absent, NULL) == RACKPOOL_CONFLICT);
  EXPECT(rackpool_get_batch(session, lookups, 2) == RACKPOOL_OK);
  EXPECT(lookups[0].code == RACKPOOL_OK && lookups[1].code == RACKPOOL_NOT_FOUND);
  EXPECT(lookups[0].value_size == 5 && memcmp(buffer, "irs", 3) == 0);
  EXPECT(memcmp(&lookups[0].version, &version, sizeof version) == 0);
  EXPECT(rackpool_put(session, &kKey, NULL, 0, &version, NULL) == RACKPOOL_OK);
  EXPECT(rackpool_erase(session, &kKey) == RACKPOOL_OK);
  EXPECT(rackpool_erase(session, &kKey) == RACKPOOL_NOT_FOUND);
  EXPECT(rackpool_put(session, &kKey, "saved", 5, NULL, NULL) == RACKPOOL_OK);
  EXPECT(rackpool_put(session, &kKey, NULL, 5, NULL, NULL) == RACKPOOL_INVALID_ARGUMENT);
  EXPECT(rackpool_erase(session, NULL) == RACKPOOL_INVALID_ARGUMENT);
  EXPECT(strstr(rackpool_get_error_message(), "null") != NULL);
}

static void test_writes(rackpool_session* session) {
  const rackpool_version absent = {0, 0};
  rackpool_write writes[2] = {{.key = {"first", "a", 1}, .value = "1", .value_size = 1},
                              {.key = {"second", "a", 1}, .expected_version = &absent}};
  rackpool_lookup lookup = {.key = writes[0].key};
  EXPECT(rackpool_put_atomic(session, writes, 2) == RACKPOOL_OK);
  const rackpool_version version = writes[0].version;
  EXPECT(rackpool_put_atomic(session, writes, 2) == RACKPOOL_CONFLICT);
  EXPECT(writes[0].code == RACKPOOL_CONFLICT && rackpool_get(session, &lookup) == RACKPOOL_OK);
  EXPECT(memcmp(&lookup.version, &version, sizeof version) == 0);
  EXPECT(rackpool_put_batch(session, writes, 2) == RACKPOOL_CONFLICT);
  EXPECT(writes[0].code == RACKPOOL_OK && rackpool_get(session, &lookup) == RACKPOOL_OK);
  EXPECT(memcmp(&lookup.version, &writes[0].version, sizeof version) == 0);
  writes[1].value_size = 1;
  EXPECT(rackpool_put_batch(session, writes, 2) == RACKPOOL_INVALID_ARGUMENT);
  EXPECT(writes[0].code == RACKPOOL_INVALID_ARGUMENT);
}

// `context` points to the session. Erases the visited version, and ends the scan.
static bool erase_entry(void* context, const rackpool_scan_entry* entry) {
  const rackpool_version other = {entry->version.writer, entry->version.sequence + 1};
  EXPECT(strcmp(entry->key.tenant, "scanned") == 0 && entry->tenant_size == 7);
  EXPECT(entry->value_size == 5 && memcmp(entry->value, "value", 5) == 0);
  EXPECT(rackpool_erase_version(context, &entry->key, &other) == RACKPOOL_CONFLICT);
  EXPECT(rackpool_erase_version(context, &entry->key, &entry->version) == RACKPOOL_OK);
  return false;
}

static void test_scan(rackpool_session* session) {
  const rackpool_key keys[2] = {{"scanned", "a1", 2}, {"scanned", "b1", 2}};
  rackpool_scan_options options = {"scanned", "a", 1, true, 0, 0};
  EXPECT(rackpool_put(session, &keys[0], "value", 5, NULL, NULL) == RACKPOOL_OK);
  EXPECT(rackpool_put(session, &keys[1], "other", 5, NULL, NULL) == RACKPOOL_OK);
  EXPECT(rackpool_scan(session, &options, erase_entry, session) == RACKPOOL_OK);
  EXPECT(rackpool_erase(session, &keys[0]) == RACKPOOL_NOT_FOUND);
  EXPECT(rackpool_erase(session, &keys[1]) == RACKPOOL_OK);
  options.tenant = "";
  EXPECT(rackpool_scan(session, &options, erase_entry, session) == RACKPOOL_INVALID_ARGUMENT);
}

// `context` points to the code to return.
static rackpool_code load_bytes(void* context, uint64_t offset, void* buffer, size_t size) {
  for (size_t index = 0; index < size; ++index) ((char*)buffer)[index] = (offset + index) % 101;
  return *(rackpool_code*)context;
}

static void test_pages(rackpool_session* session) {
  rackpool_code loader_code = RACKPOOL_ACCESS_DENIED;
  const rackpool_page_source source = {{"default", "pages", 5}, 5000, load_bytes, &loader_code};
  char byte = 0;
  EXPECT(rackpool_read_pages(session, &source, 102, &byte, 1) == RACKPOOL_ACCESS_DENIED);
  loader_code = RACKPOOL_OK;
  EXPECT(rackpool_read_pages(session, &source, 102, &byte, 1) == RACKPOOL_OK && byte == 1);
  loader_code = RACKPOOL_IO_ERROR;
  EXPECT(rackpool_read_pages(session, &source, 103, &byte, 1) == RACKPOOL_OK && byte == 2);
}

int main(void) {
  rackpool_node* node;
  rackpool_session* session;
  rackpool_lock* lock;
  uint64_t tokens[2];
  EXPECT(rackpool_join_address("no port", NULL, &node) == RACKPOOL_INVALID_ARGUMENT && !node);
  EXPECT(rackpool_join(NULL, &node) == RACKPOOL_OK);
  EXPECT(rackpool_open_session(node, -1, &session) == RACKPOOL_OK);
  test_values(session);
  test_writes(session);
  test_scan(session);
  test_pages(session);

  EXPECT(rackpool_acquire_lock(session, &kKey, -1, &lock, &tokens[0]) == RACKPOOL_OK);
  rackpool_lock* second_lock;
  EXPECT(rackpool_acquire_lock(session, &kKey, 1, &second_lock, NULL) == RACKPOOL_TIMEOUT);
  EXPECT(rackpool_release_lock(lock) == RACKPOOL_OK);
  EXPECT(rackpool_acquire_lock(session, &kKey, 0, &lock, &tokens[1]) == RACKPOOL_OK);
  EXPECT(tokens[1] > tokens[0]);

  rackpool_leave(node);
  EXPECT(rackpool_erase(session, &kKey) == RACKPOOL_FENCED);
  EXPECT(rackpool_release_lock(lock) == RACKPOOL_FENCED);
  rackpool_close_session(session);
  return 0;
}
