// Runs the registry client alone, for tests/system/test_registry_client.py: resolves an image,
// streams and verifies its layers, and prints the manifest's digest or the error.
#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "services/registry/client.h"

namespace rackpool::registry {
namespace {

Result<Digest> verify_image(const char* image_name, const char* auth_file,
                            const char* certificates_directory) {
  RACKPOOL_ASSIGN(reference, Reference::parse(image_name));
  RACKPOOL_ASSIGN(keychain, Keychain::load(auth_file, reference.repository.registry));
  Client client({.certificates_directory = certificates_directory});
  RACKPOOL_ASSIGN(image, client.resolve_image(reference, keychain));
  for (const Layer& layer : image.layers) {
    RACKPOOL_TRY(client.check_blob_access(reference.repository, keychain, layer.blob));
    Hasher hasher;
    const BlobSink sink = [&](Bytes bytes) {
      hasher.update(bytes);
      return Status{};
    };
    const ByteRange head{0, layer.blob.size / 3};
    for (const ByteRange range : {head, {head.length, layer.blob.size - head.length}}) {
      RACKPOOL_TRY(
          client.stream_blob_range(reference.repository, keychain, layer.blob, range, sink));
    }
    if (hasher.finish() != layer.blob.digest) return make_error(ErrorCode::corrupt, "wrong bytes");
  }
  return image.manifest_digest;
}

}  // namespace
}  // namespace rackpool::registry

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: registry_probe IMAGE AUTH_FILE CERTIFICATES_DIRECTORY\n";
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  const auto digest = rackpool::registry::verify_image(arguments[1], arguments[2], arguments[3]);
  if (digest) {
    std::cout << digest->to_string();
  } else {
    std::cout << to_string(digest.error().code) << ": " << digest.error().message;
  }
  return digest ? 0 : 1;
}
