#include "services/registry/uploader.h"

#include "core/base/errors.h"

namespace rackpool::registry {
namespace {

constexpr std::string_view kEmptyConfig = "{}";
constexpr std::string_view kUploadsResource = "blobs/uploads/";
// A registry answers an upload only after it has hashed and moved the blob.
constexpr Duration kMinStallTimeout = std::chrono::minutes(2);
// Bounds the rounds in which other clients overwrite the fallback tag.
constexpr int kMaxTagUpdateCount = 8;

ClientOptions adapt_options(ClientOptions options) {
  options.stall_timeout = std::max(options.stall_timeout, kMinStallTimeout);
  for (auto& [host, host_options] : options.hosts) {
    host_options.mirrors.clear();
    host_options.fall_back_to_registry = true;
  }
  return options;
}

Json encode_descriptor(std::string_view media_type, const ContentDigest& digest,
                       std::uint64_t size) {
  return {{"mediaType", media_type}, {"digest", digest.to_string()}, {"size", size}};
}

Json encode_descriptor(std::string_view media_type, std::string_view text) {
  return encode_descriptor(media_type, compute_digest(to_bytes(text)), text.size());
}

// Unlike parse_json_object, it keeps the names and all levels, so that the list can be pushed
// again.
Result<Json> parse_fallback_list(std::string_view text, const std::string& tag) {
  constexpr int kMaxDepth = 32;
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, Json::parse_event_t, Json&) {
    is_too_deep |= depth > kMaxDepth;
    return !is_too_deep;
  };
  Json list = Json::parse(text, check_depth, /*allow_exceptions=*/false);
  if (is_too_deep || !list.is_object() || !list.contains("manifests") ||
      !(list["manifests"].is_array() || list["manifests"].is_null())) {
    return make_error(ErrorCode::conflict,
                      concatenate("the tag ", tag, " is not a list of referrers"));
  }
  return list;
}

}  // namespace

struct Uploader::Message {
  std::string method;
  std::string resource;
  std::string_view content_type;
  Bytes body;
  // Replaces `resource`. The registry has named it.
  std::optional<Url> url;
};

Uploader::Uploader(ClientOptions options, Repository repository, Keychain keychain)
    : options_(adapt_options(std::move(options))),
      repository_(std::move(repository)),
      keychain_(std::move(keychain)) {}

Attempt<Uploader::Reply> Uploader::attempt_message(const Message& message) {
  struct Exchange final : Download {
    explicit Exchange(const Message& sent_message) : message(sent_message) {}

    void complete_request(HttpRequest& request) const override {
      if (message.url) {
        if (message.url->get_origin() != request.url.get_origin())
          request.max_scope = get_address_scope(request.url.host);
        request.url = *message.url;
      }
      if (message.method == "GET" || message.method == "HEAD") return;
      request.method = message.method;
      request.body = message.body;
      request.headers.push_back(concatenate("Content-Type: ", message.content_type));
    }
    bool begin_body(const HttpResponse& response) override {
      reply = {response};
      return true;
    }
    bool read_body(Bytes bytes) override {
      reply.text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      return reply.text.size() <= kMaxManifestBytes;
    }
    [[nodiscard]] std::vector<std::string> get_request_headers() const override {
      return {concatenate("Accept: ", kManifestTypes)};
    }
    [[nodiscard]] BodyMode get_body_mode() const override {
      return message.method == "HEAD" ? BodyMode::omitted : BodyMode::decoded;
    }
    [[nodiscard]] std::uint64_t get_delivered_bytes() const override { return 0; }
    [[nodiscard]] bool is_complete() const override { return false; }
    [[nodiscard]] Attempt<void> finish_attempt() override {
      if (reply.text.size() <= kMaxManifestBytes) return {};
      return make_failure(
          ErrorCode::invalid_argument,
          concatenate("the response exceeds the limit of ", kMaxManifestBytes, " bytes"));
    }

    const Message& message;
    Reply reply;
  };
  const auto endpoints = list_endpoints(options_, repository_.registry);
  if (!endpoints) return tl::unexpected(Failure{endpoints.error()});
  Exchange exchange(message);
  // The last endpoint is the registry, or the `server` that its hosts.toml names in its place.
  RACKPOOL_TRY(endpoint_client_.attempt_request(
      endpoints->back(), {repository_, keychain_, message.resource, exchange, {}}));
  return std::move(exchange.reply);
}

Result<Uploader::Reply> Uploader::run_with_retries(const std::function<Attempt<Reply>()>& attempt) {
  Duration delay = options_.retry_delay;
  for (unsigned attempt_count = 1;; ++attempt_count, delay *= 2) {
    Attempt<Reply> reply = attempt();
    if (reply) return std::move(*reply);
    const Failure& failure = reply.error();
    if (failure.scope != Failure::Scope::attempt || attempt_count >= options_.max_attempt_count) {
      return make_error(failure.error.code, concatenate("cannot push to ", repository_.to_string(),
                                                        ": ", failure.error.describe()));
    }
    delay = std::min(std::max(delay, failure.retry_after), kMaxRetryDelay);
    options_.clock->sleep_for(delay, {});
  }
}

Result<Uploader::Reply> Uploader::send_message(const Message& message) {
  return run_with_retries([&] { return attempt_message(message); });
}

Status Uploader::check_push_access() {
  RACKPOOL_ASSIGN(reply, send_message({"POST", std::string(kUploadsResource)}));
  // A registry also removes an abandoned upload by itself.
  if (const auto url = Url::parse(reply.response.redirect_url))
    std::ignore = attempt_message({.method = "DELETE", .url = url});
  return {};
}

Status Uploader::push_blob(const ContentDigest& digest, Bytes bytes) {
  if (attempt_message({"HEAD", "blobs/" + digest.to_string()})) return {};
  // A failed upload may have left bytes in its session, so each attempt opens another one.
  const auto upload_blob = [&]() -> Attempt<Reply> {
    RACKPOOL_ASSIGN(session, attempt_message({"POST", std::string(kUploadsResource)}));
    std::optional<Url> url = Url::parse(session.response.redirect_url);
    if (!url)
      return make_failure(ErrorCode::io_error, "the registry has named no location for an upload");
    url->target += concatenate(url->target.find('?') == std::string::npos ? "?" : "&",
                               "digest=", encode_url_component(digest.to_string()));
    return attempt_message({"PUT", "", "application/octet-stream", bytes, url});
  };
  return run_with_retries(upload_blob).map([](const Reply&) {});
}

Result<Digest> Uploader::push_referrer(const Digest& subject, const Artifact& artifact,
                                       std::span<const ContentDigest> replaced_digests) {
  RACKPOOL_ASSIGN(subject_reply, send_message({"GET", "manifests/" + subject.to_string()}));
  if (compute_digest(to_bytes(subject_reply.text)) != subject)
    return make_error(ErrorCode::corrupt, "digest mismatch in the manifest " + subject.to_string());
  RACKPOOL_ASSIGN(subject_document, parse_json_object(subject_reply.text, "the manifest"));
  const std::string subject_type = get_string_member(subject_document, "mediaType");
  RACKPOOL_TRY(push_blob(compute_digest(to_bytes(kEmptyConfig)), to_bytes(kEmptyConfig)));
  Json manifest{
      {"schemaVersion", 2},
      {"mediaType", kImageManifestType},
      {"artifactType", artifact.type},
      {"config", encode_descriptor("application/vnd.oci.empty.v1+json", kEmptyConfig)},
      {"subject", encode_descriptor(subject_type.empty() ? kImageManifestType : subject_type,
                                    subject_reply.text)},
      {"annotations", artifact.annotations}};
  for (const Descriptor& blob : artifact.blobs)
    manifest["layers"].push_back(encode_descriptor(blob.media_type, blob.digest, blob.size));
  const std::string text = manifest.dump();
  const Digest digest = compute_digest(to_bytes(text));
  RACKPOOL_ASSIGN(reply, send_message({"PUT", "manifests/" + digest.to_string(), kImageManifestType,
                                       to_bytes(text)}));
  if (reply.response.subject == subject.to_string()) return digest;
  Json entry = encode_descriptor(kImageManifestType, text);
  entry["artifactType"] = artifact.type;
  entry["annotations"] = artifact.annotations;
  RACKPOOL_TRY(update_fallback_tag(subject, entry, replaced_digests));
  return digest;
}

// The protocol has no conditional write of a tag, so the list is read again after each write.
Status Uploader::update_fallback_tag(const Digest& subject, const Json& entry,
                                     std::span<const ContentDigest> replaced_digests) {
  const std::string tag = make_referrers_tag(subject);
  // A registry refuses a list that names a manifest which its garbage collection has deleted.
  const auto is_obsolete = [&](const Json& other) {
    const auto digest = ContentDigest::parse(get_string_member(other, "digest"));
    return digest && (std::ranges::count(replaced_digests, *digest) != 0 ||
                      has_error(send_message({"GET", "manifests/" + digest->to_string()}),
                                ErrorCode::not_found));
  };
  for (int update_count = 0; update_count < kMaxTagUpdateCount; ++update_count) {
    Json list{{"schemaVersion", 2}, {"mediaType", kImageIndexType}, {"manifests", nullptr}};
    if (const auto current = send_message({"GET", "manifests/" + tag});
        !has_error(current, ErrorCode::not_found)) {
      RACKPOOL_TRY(current);
      RACKPOOL_ASSIGN(current_list, parse_fallback_list(current->text, tag));
      list = std::move(current_list);
    }
    Json entries = Json::array();
    for (Json& other : list["manifests"]) {
      if (get_member(other, "digest") == entry["digest"]) return {};
      if (!is_obsolete(other)) entries.push_back(std::move(other));
    }
    entries.push_back(entry);
    list["manifests"] = std::move(entries);
    RACKPOOL_TRY(send_message({"PUT", "manifests/" + tag, kImageIndexType, to_bytes(list.dump())}));
  }
  return make_error(ErrorCode::conflict,
                    concatenate("the tag ", tag, " has not kept the new referrer in ",
                                kMaxTagUpdateCount, " attempts"));
}

}  // namespace rackpool::registry
