// The signed root of a start index (docs/formats.md). It travels in the annotations of an OCI
// referrer, which a list of referrers repeats, so one request finds and authenticates it.
#pragma once

#include "services/image/start_index/signer_keys.h"
#include "services/registry/manifest.h"

namespace rackpool::image {

inline constexpr std::string_view kStartIndexArtifactType =
    "application/vnd.rackpool.start-index.v1";
inline constexpr std::string_view kStatementAnnotation = "io.rackpool.start-index.statement";
// In base64.
inline constexpr std::string_view kSignatureAnnotation = "io.rackpool.start-index.signature";

inline constexpr std::size_t kMaxStatementBytes = 4 << 10;
// A node holds the tables blob in memory.
inline constexpr std::uint64_t kMaxTablesBlobBytes = 256 << 20;

struct StartIndexStatement {
  // Of the statement's text. It identifies the index, and covers all four blobs.
  registry::Digest digest;
  // As SigningKey::get_key_id.
  registry::Digest key_id;
  // The image that the index describes. The blobs are in the same repository.
  registry::Repository repository;
  registry::Digest manifest_digest;
  // Seconds since 1970. Among valid indexes, the latest one is used.
  std::uint64_t creation_time_s = 0;
  // The layer tables, the trace and the directories of the other blobs. It is read whole.
  registry::Descriptor tables;
  // These three are read by range: the inflate windows, the tar headers and the start pack.
  registry::Descriptor windows;
  registry::Descriptor headers;
  registry::Descriptor pack;
  // As in kSignatureAnnotation. Only `verify_statement` sets it.
  std::string signature;
};

// Returns the text to sign. It omits `statement.digest` and `statement.signature`.
[[nodiscard]] std::string encode_statement(const StartIndexStatement& statement);
// Accepts any bytes, and authenticates nothing. Fails with `corrupt` or `invalid_argument`.
[[nodiscard]] Result<StartIndexStatement> parse_statement(std::string_view text);

// Returns the statement in `text` if a key that `keys` trusts for `repository` has signed it, and
// it names `repository` and `manifest_digest`. Otherwise the error states the cause.
[[nodiscard]] Result<StartIndexStatement> verify_statement(std::string_view text,
                                                           std::string_view base64_signature,
                                                           const SignerKeys& keys,
                                                           const registry::Repository& repository,
                                                           const registry::Digest& manifest_digest);

}  // namespace rackpool::image
