// Opens a session on a new thread, and so a new connection, during the handlers of `exit`.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

#include "rackpool/rackpool.h"

static rackpool_node* node;

static void* put_value(void* unused) {
  rackpool_session* session = NULL;
  const rackpool_key key = {"default", "key", 3};
  if (rackpool_open_session(node, -1, &session) != 0 ||
      rackpool_put(session, &key, "late", 4, NULL, NULL) != 0)
    _exit(1);
  return unused;
}

static void run_final_thread(void) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, put_value, NULL) != 0) _exit(1);
  pthread_join(thread, NULL);
}

int main(int argument_count, char** arguments) {
  return argument_count != 2 || atexit(run_final_thread) != 0 ||
         rackpool_join(arguments[1], &node) != 0;
}
