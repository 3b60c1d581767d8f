// hold_mapping FILE [FIFO]: maps the first 64 KiB of FILE. It then moves references to the mapped
// pages into FIFO and exits, or else prints a line and keeps the mapping for ever. With
// EXIT_MAIN_THREAD in the environment, only a second thread remains. With COPY_UP, it changes the
// mapped file's mode, so that an overlay copies that file to its upper layer.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static void* wait_for_signal(void* argument) {
  pause();
  return argument;
}

int main(int argument_count, char** arguments) {
  const size_t size = 64 << 10;
  const struct iovec range = {
      mmap(NULL, size, PROT_READ, MAP_SHARED | MAP_POPULATE, open(arguments[1], O_RDONLY), 0),
      size};
  if (range.iov_base == MAP_FAILED) return 1;
  if (argument_count > 2) return vmsplice(open(arguments[2], O_WRONLY), &range, 1, 0) != size;
  if (getenv("COPY_UP") != NULL && chmod(arguments[1], 0600) != 0) return 1;
  write(STDOUT_FILENO, "mapped\n", 7);
  if (getenv("EXIT_MAIN_THREAD") == NULL) return pause();
  pthread_t thread;
  if (pthread_create(&thread, NULL, wait_for_signal, NULL) != 0) return 1;
  pthread_exit(NULL);
}
