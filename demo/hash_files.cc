// Runs inside a container. Prints "started", then "<SHA-256> <path>" for each regular file of the
// root file system. Each record ends with a zero byte. With any argument it ends after "started".

// The EVP interface would need dlopen, which a static program lacks.
#define OPENSSL_SUPPRESS_DEPRECATED

#include <err.h>
#include <fcntl.h>
#include <ftw.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <array>
#include <cstdio>

namespace {

int print_digest(const char* path, const struct stat* status, int type, FTW* position) {
  // FTW_MOUNT would skip every file, because a file has the st_dev of its layer.
  if (struct statx attributes{};
      position->level > 0 && ::statx(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, 0, &attributes) == 0 &&
      (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return FTW_SKIP_SUBTREE;
  }
  if (type == FTW_DNR || type == FTW_NS) ::err(1, "%s", path);
  if (!S_ISREG(status->st_mode)) return 0;
  const int file = ::open(path, O_RDONLY);
  if (file < 0) ::err(1, "open %s", path);
  SHA256_CTX context;
  ::SHA256_Init(&context);
  static std::array<char, 128 << 10> buffer;
  while (const ssize_t byte_count = ::read(file, buffer.data(), buffer.size())) {
    if (byte_count < 0) ::err(1, "read %s", path);
    ::SHA256_Update(&context, buffer.data(), byte_count);
  }
  ::close(file);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  ::SHA256_Final(digest.data(), &context);
  for (const unsigned char byte : digest) std::printf("%02x", byte);
  std::printf(" %s%c", path, '\0');
  return 0;
}

}  // namespace

int main(int argument_count, char** /*arguments*/) {
  std::printf("started%c", '\0');
  std::fflush(stdout);
  if (argument_count == 1 && ::nftw("/", print_digest, 256, FTW_PHYS | FTW_ACTIONRETVAL) != 0) {
    ::err(1, "walk /");
  }
  return 0;
}
