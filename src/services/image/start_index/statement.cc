#include "services/image/start_index/statement.h"

#include <sstream>

#include "core/base/errors.h"
#include "services/image/format/limits.h"
#include "services/registry/base64.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

// It also keeps a signature that the key has made for another purpose from being accepted.
constexpr std::string_view kFirstLine = "rackpool start index 1\n";

std::string encode_blob(std::string_view name, const registry::Descriptor& blob) {
  return concatenate(name, " ", blob.digest.to_string(), " ", blob.size, "\n");
}

}  // namespace

std::string encode_statement(const StartIndexStatement& statement) {
  return concatenate(
      kFirstLine, "key ", statement.key_id.to_string(), "\nrepository ",
      statement.repository.to_string(), "\nmanifest ", statement.manifest_digest.to_string(),
      "\ncreated ", statement.creation_time_s, "\n", encode_blob("tables", statement.tables),
      encode_blob("windows", statement.windows), encode_blob("headers", statement.headers),
      encode_blob("pack", statement.pack));
}

Result<StartIndexStatement> parse_statement(std::string_view text) {
  RACKPOOL_TRY(check_limit("the size of its statement", text.size(), kMaxStatementBytes));
  if (!text.starts_with(kFirstLine))
    return make_error(ErrorCode::invalid_argument, "it has no statement of version 1");
  std::istringstream input{std::string(text.substr(kFirstLine.size()))};
  const auto read_value = [&] {
    std::string name;
    std::string value;
    input >> name >> value;
    return value;
  };
  const auto read_digest = [&] { return Digest::parse(read_value()).value_or(Digest()); };
  StartIndexStatement statement{.digest = registry::compute_digest(to_bytes(text))};
  statement.key_id = read_digest();
  const std::string repository = read_value();
  const std::size_t slash = repository.find('/');
  statement.repository = {repository.substr(0, slash), repository.substr(slash + 1)};
  statement.manifest_digest = read_digest();
  std::istringstream(read_value()) >> statement.creation_time_s;
  for (registry::Descriptor* blob :
       {&statement.tables, &statement.windows, &statement.headers, &statement.pack}) {
    blob->digest = read_digest();
    input >> blob->size;
  }
  // A statement has one encoding, so this comparison checks every name, value and separator.
  if (encode_statement(statement) != text)
    return make_error(ErrorCode::corrupt, "its statement is malformed");
  RACKPOOL_TRY(check_limit("the size of its tables", statement.tables.size, kMaxTablesBlobBytes));
  for (const std::uint64_t size :
       {statement.windows.size, statement.headers.size, statement.pack.size})
    RACKPOOL_TRY(check_limit("the size of one of its blobs", size, ImageLimits().max_layer_bytes));
  return statement;
}

Result<StartIndexStatement> verify_statement(std::string_view text,
                                             std::string_view base64_signature,
                                             const SignerKeys& keys,
                                             const registry::Repository& repository,
                                             const Digest& manifest_digest) {
  RACKPOOL_ASSIGN(statement, parse_statement(text));
  if (base64_signature.empty()) return make_error(ErrorCode::access_denied, "it is not signed");
  if (statement.manifest_digest != manifest_digest) {
    return make_error(ErrorCode::invalid_argument,
                      "it describes another image, " + statement.manifest_digest.to_string());
  }
  if (statement.repository != repository) {
    return make_error(ErrorCode::invalid_argument,
                      "it was signed for another repository, " +
                          registry::quote_text(statement.repository.to_string()));
  }
  RACKPOOL_TRY(keys.verify_signature(repository, statement.key_id, text,
                                     registry::decode_base64(base64_signature).value_or("")));
  statement.signature = base64_signature;
  return statement;
}

}  // namespace rackpool::image
