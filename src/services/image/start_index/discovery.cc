#include "services/image/start_index/discovery.h"

#include <algorithm>

namespace rackpool::image {
namespace {

constexpr std::size_t kMaxCauseCount = 8;
// Bounds the processor time that a flood of forged referrers costs.
constexpr std::size_t kMaxSignatureCheckCount = 256;

struct Candidate {
  const registry::Referrer* referrer = nullptr;
  std::uint64_t creation_time_s = 0;
  Digest statement_digest;
};

}  // namespace

StartIndexSearch find_start_index(registry::Client& client, const SignerKeys& keys,
                                  const registry::Repository& repository,
                                  const registry::Keychain& keychain, const Digest& manifest_digest,
                                  const std::stop_token& stop_token,
                                  const std::function<bool(const Digest&)>& is_rejected) {
  if (!keys.has_key_for(repository)) return {};
  const auto referrers = client.list_referrers(repository, keychain, manifest_digest,
                                               kStartIndexArtifactType, stop_token);
  if (!referrers) return {.causes = {"cannot list the referrers: " + referrers.error().describe()}};
  StartIndexSearch search;
  const auto add_cause = [&](const registry::Referrer& referrer, const std::string& cause) {
    if (search.causes.size() < kMaxCauseCount)
      search.causes.push_back(concatenate("referrer ", referrer.digest.to_string(), ": ", cause));
  };
  std::vector<Candidate> candidates;
  for (const registry::Referrer& referrer : *referrers) {
    if (const auto claim = parse_statement(referrer.get_annotation(kStatementAnnotation))) {
      candidates.push_back({&referrer, claim->creation_time_s, claim->digest});
    } else {
      add_cause(referrer, claim.error().describe());
    }
  }
  // The digest breaks ties, so that all nodes choose one index whatever the list's order.
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::tie(candidate.creation_time_s, candidate.statement_digest);
  });
  for (std::size_t check_count = 0; const Candidate& candidate : candidates) {
    const registry::Referrer& referrer = *candidate.referrer;
    auto statement = verify_statement(referrer.get_annotation(kStatementAnnotation),
                                      referrer.get_annotation(kSignatureAnnotation), keys,
                                      repository, manifest_digest);
    if (statement && !(is_rejected && is_rejected(statement->digest))) {
      search.statement = std::move(*statement);
      break;
    }
    add_cause(referrer, statement ? "it has been found to disagree with the image"
                                  : statement.error().describe());
    if ((statement || has_error(statement, ErrorCode::corrupt)) &&
        ++check_count == kMaxSignatureCheckCount) {
      search.causes.back() = concatenate("the search has ended after ", check_count, " signatures");
      break;
    }
  }
  return search;
}

Result<StartIndex> fetch_start_index(registry::Client& client, const registry::Keychain& keychain,
                                     const StartIndexStatement& statement, std::size_t layer_count,
                                     const ImageLimits& limits, const std::stop_token& stop_token) {
  RACKPOOL_TRY(check_table_bytes(statement.tables.size, limits));
  std::string blob;
  const auto append_bytes = [&](Bytes bytes) {
    blob.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return Status{};
  };
  RACKPOOL_TRY(client.stream_blob(statement.repository, keychain, statement.tables, append_bytes,
                                  stop_token));
  return StartIndex::parse(statement, std::move(blob), layer_count, limits);
}

}  // namespace rackpool::image
