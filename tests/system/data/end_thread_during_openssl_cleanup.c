// Initialises OpenSSL, loads the library with dlopen, and lets a thread that has used the node end
// during OpenSSL's cleanup. Exits with 2 if that thread frees OpenSSL's memory, as the cleanup
// does. Usage: PROGRAM LIBRARY RACK_DIRECTORY.
#include <dlfcn.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <unistd.h>

#include "rackpool/rackpool.h"

#ifndef CLEANUP_DURATION_MS
#define CLEANUP_DURATION_MS 200
#endif

#define FIND_FUNCTION(name) ((__typeof__(&(name)))dlsym(library, #name))

static void* library;
static rackpool_node* node;
static pthread_t worker;
static sem_t value_stored, cleanup_begun;
static _Thread_local int is_ending;

static void free_memory(void* memory, const char* file, int line) {
  if (is_ending) _exit(2);
  free(memory);
}

static void* put_value(void* unused) {
  rackpool_session* session = NULL;
  const rackpool_key key = {"default", "key", 3};
  if (FIND_FUNCTION(rackpool_open_session)(node, -1, &session) != 0 ||
      FIND_FUNCTION(rackpool_put)(session, &key, "value", 5, NULL, NULL) != 0)
    _exit(1);
  FIND_FUNCTION(rackpool_close_session)(session);
  sem_post(&value_stored);
  sem_wait(&cleanup_begun);
  is_ending = 1;
  return unused;
}

static void release_worker(void) {
  sem_post(&cleanup_begun);
  usleep(CLEANUP_DURATION_MS * 1000);
}

static void join_worker(void) { pthread_join(worker, NULL); }

int main(int argument_count, char** arguments) {
  // Handlers run in reverse order: OpenSSL's cleanup, with the library's handler and then
  // release_worker, precedes join_worker.
  if (argument_count != 3 || sem_init(&value_stored, 0, 0) != 0 ||
      sem_init(&cleanup_begun, 0, 0) != 0 || !CRYPTO_set_mem_functions(NULL, NULL, free_memory) ||
      atexit(join_worker) != 0 || !OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL) ||
      !OPENSSL_atexit(release_worker))
    _exit(1);
  library = dlopen(arguments[1], RTLD_NOW);
  if (library == NULL || FIND_FUNCTION(rackpool_join)(arguments[2], &node) != 0 ||
      pthread_create(&worker, NULL, put_value, NULL) != 0)
    _exit(1);
  sem_wait(&value_stored);
  return 0;
}
