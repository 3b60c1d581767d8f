// Initialises OpenSSL, loads the library with dlopen, and opens a new connection during `exit`.
// Usage: PROGRAM LIBRARY RACK_DIRECTORY.
#include <dlfcn.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

#include "rackpool/rackpool.h"

#define FIND_FUNCTION(name) ((__typeof__(&(name)))dlsym(library, #name))

static void* library;
static rackpool_node* node;

static void* put_value(void* unused) {
  rackpool_session* session = NULL;
  const rackpool_key key = {"default", "key", 3};
  if (FIND_FUNCTION(rackpool_open_session)(node, -1, &session) != 0 ||
      FIND_FUNCTION(rackpool_put)(session, &key, "late", 4, NULL, NULL) != 0)
    _exit(1);
  return unused;
}

static void run_final_thread(void) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, put_value, NULL) != 0) _exit(1);
  pthread_join(thread, NULL);
}

int main(int argument_count, char** arguments) {
  const struct rlimit core_limit = {0, 0};
  // Exit handlers run in reverse order, so OpenSSL's precedes run_final_thread.
  if (argument_count != 3 || setrlimit(RLIMIT_CORE, &core_limit) != 0 ||
      atexit(run_final_thread) != 0 || !OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL))
    _exit(1);
  library = dlopen(arguments[1], RTLD_NOW);
  if (library == NULL || FIND_FUNCTION(rackpool_join)(arguments[2], &node) != 0) _exit(1);
  return 0;
}
