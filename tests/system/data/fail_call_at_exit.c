// Fails a call in a handler that runs after the destructors of thread-local objects, and then saves
// a pending put by closing the session. Usage: fail_call_at_exit RACK atexit|thread_key
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "rackpool/rackpool.h"

static rackpool_node* node;
static rackpool_session* session;

static void fail_call(void) {
  const rackpool_key invalid_key = {"default", "", 0};
  if (rackpool_erase(session, &invalid_key) != RACKPOOL_INVALID_ARGUMENT) _exit(3);
  if (strstr(rackpool_get_error_message(), "key") == NULL) _exit(4);
}

static void close_session(void) {
  if (strstr(rackpool_get_error_message(), "key") == NULL) _exit(5);
  fail_call();
  rackpool_close_session(session);
}

static void close_thread_session(void* unused) {
  (void)unused;
  close_session();
}

static void* open_session(void* thread_key) {
  if (rackpool_open_session(node, -1, &session) != RACKPOOL_OK) _exit(2);
  fail_call();
  const rackpool_write write = {.key = {"default", "pending", 7}, .value = "1", .value_size = 1};
  if (rackpool_put_async(session, &write, 0) != RACKPOOL_OK) _exit(2);
  if (thread_key != NULL) pthread_setspecific(*(pthread_key_t*)thread_key, session);
  return NULL;
}

int main(int argc, char** argv) {
  if (argc != 3 || rackpool_join(argv[1], &node) != RACKPOOL_OK) return 2;
  if (strcmp(argv[2], "atexit") == 0) {
    open_session(NULL);
    return atexit(close_session);
  }
  pthread_key_t thread_key;
  pthread_t thread;
  return pthread_key_create(&thread_key, close_thread_session) != 0 ||
         pthread_create(&thread, NULL, open_session, &thread_key) != 0 ||
         pthread_join(thread, NULL) != 0;
}
