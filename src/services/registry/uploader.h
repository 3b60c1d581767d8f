// Pushing blobs and referrers to a repository. The error codes are those of client.h.
#pragma once

#include "services/registry/endpoint_client.h"
#include "services/registry/json_document.h"

namespace rackpool::registry {

// Sends every request to the registry itself, never to a mirror. Thread-safe.
class Uploader {
 public:
  Uploader(ClientOptions options, Repository repository, Keychain keychain);

  // Fails unless the credentials may push to the repository.
  [[nodiscard]] Status check_push_access();
  // Does nothing if the repository has the blob. `digest` is that of `bytes`.
  [[nodiscard]] Status push_blob(const ContentDigest& digest, Bytes bytes);

  struct Artifact {
    std::string type;
    // They have been pushed.
    std::vector<Descriptor> blobs;
    std::map<std::string, std::string> annotations;
  };
  // Pushes a manifest of `artifact` that refers to the manifest `subject`, and returns its digest.
  // A registry without the referrers API gets an entry in the list under the fallback tag, from
  // which the call removes the referrers `replaced_digests`.
  [[nodiscard]] Result<Digest> push_referrer(const Digest& subject, const Artifact& artifact,
                                             std::span<const ContentDigest> replaced_digests);

 private:
  struct Message;
  struct Reply {
    HttpResponse response;
    std::string text;
  };

  [[nodiscard]] Attempt<Reply> attempt_message(const Message& message);
  // Repeats `attempt` after transient failures.
  [[nodiscard]] Result<Reply> run_with_retries(const std::function<Attempt<Reply>()>& attempt);
  [[nodiscard]] Result<Reply> send_message(const Message& message);
  [[nodiscard]] Status update_fallback_tag(const Digest& subject, const Json& entry,
                                           std::span<const ContentDigest> replaced_digests);

  const ClientOptions options_;
  const Repository repository_;
  const Keychain keychain_;
  HttpTransport transport_{options_};
  EndpointClient endpoint_client_{options_, transport_};
};

}  // namespace rackpool::registry
