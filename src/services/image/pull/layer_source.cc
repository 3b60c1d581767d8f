#include "services/image/pull/layer_source.h"

#include <algorithm>
#include <set>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"

namespace rackpool::image {
namespace {

// Returns the tenant's sources of `layer`, with that of `record` first.
std::vector<LayerSource> list_record_sources(const Catalog& catalog, const ImageRecord& record,
                                             const ImageLayer& layer) {
  std::vector<LayerSource> sources;
  if (!layer.is_unverified)
    sources =
        list_layer_sources(catalog, record.tenant, layer.claimed_diff_id.value_or(layer.diff_id));
  const auto copy = std::make_shared<const ImageRecord>(record);
  LayerSource own{copy, &copy->layers.at(layer.index), catalog.find_latest_of_registry(record)};
  // The catalog lacks the record of a running pull, and may have replaced that of an open chain.
  const auto stored = std::ranges::find_if(sources, [&](const LayerSource& source) {
    return source.get_name() == own.get_name() && source.record->keychain == record.keychain &&
           source.record->auth_file == record.auth_file;
  });
  if (stored != sources.end()) {
    std::rotate(sources.begin(), stored, stored + 1);
  } else {
    sources.insert(sources.begin(), std::move(own));
  }
  return sources;
}

Result<OpenLayer> open_source_layer(Context& context, const LayerSource& source,
                                    const std::stop_token& stop_token) {
  ImageRecord record = *source.record;
  const bool has_several_endpoints =
      context.client.describe_endpoints(record.reference.repository.registry).has_several ||
      !source.layer->blob.urls.empty();
  std::optional<Result<OpenLayer>> result;
  const auto attempt = [&](const registry::Keychain& keychain) {
    record.keychain = keychain;
    auto opened = LayerProvider(context, record, stop_token).open_layer(*source.layer);
    // The client has retried an outage, which hides no denial if there is only one endpoint.
    if (has_error(opened, ErrorCode::access_denied) ||
        (has_error(opened, ErrorCode::io_error) && has_several_endpoints)) {
      return Status(tl::unexpected(opened.error()));
    }
    result = std::move(opened);
    return Status{};
  };
  std::atomic<bool> needs_helper{false};
  RACKPOOL_TRY(source.try_credentials(context.client, needs_helper, attempt, stop_token));
  return get_checked(result);
}

}  // namespace

std::string LayerSource::get_name() const {
  return record->reference.repository.to_string() + "@" + layer->blob.digest.to_string();
}

std::vector<PullCredentials> LayerSource::list_credentials() const {
  std::vector<PullCredentials> credentials{{record->keychain, record->auth_file}};
  if (retained_credentials) credentials.push_back(*retained_credentials);
  if (latest_record) credentials.push_back({latest_record->keychain, latest_record->auth_file});
  return credentials;
}

std::size_t LayerSource::hash_credentials() const {
  std::string text;
  for (const PullCredentials& pull : list_credentials()) {
    std::error_code error;
    const auto write_time = std::filesystem::last_write_time(pull.auth_file, error);
    text += pull.keychain.serialize() + std::to_string(write_time.time_since_epoch().count());
  }
  return std::hash<std::string>()(text);
}

Status LayerSource::try_credentials(const registry::Client& client, std::atomic<bool>& needs_helper,
                                    const std::function<Status(const registry::Keychain&)>& attempt,
                                    const std::stop_token& stop_token) const {
  const std::string& host = record->reference.repository.registry;
  Status status;
  std::vector<registry::Keychain> denied_keychains;
  std::set<std::filesystem::path> loaded_files;
  bool has_load_failed = false;
  const auto is_accepted = [&](const Result<registry::Keychain>& keychain) {
    // A failed helper, or a file that is being rewritten, may give valid credentials later.
    if (!keychain) {
      has_load_failed = true;
      status = make_error(ErrorCode::io_error, keychain.error().message);
      return false;
    }
    if (std::ranges::count(denied_keychains, *keychain) != 0) return false;
    Status result = attempt(*keychain);
    denied_keychains.push_back(*keychain);
    // Some registries answer 404 for a repository that the credentials may not read.
    const bool is_denied =
        has_error(result, ErrorCode::access_denied) || has_error(result, ErrorCode::not_found);
    // An outage of a mirror hides the registry's denial, and outranks a later one.
    const bool is_outage = has_error(result, ErrorCode::io_error);
    if (!is_denied || status ||
        (!has_error(status, ErrorCode::io_error) && *keychain != registry::Keychain())) {
      status = std::move(result);
    }
    return !is_denied && !is_outage;
  };
  const bool starts_with_helper = needs_helper;
  for (const bool uses_helper : {starts_with_helper, !starts_with_helper}) {
    for (const PullCredentials& pull : list_credentials()) {
      // The file may have been deleted since the pull.
      std::error_code error;
      const bool should_load =
          std::filesystem::is_regular_file(pull.auth_file, error) &&
          registry::Keychain::uses_helper(pull.auth_file, host) == uses_helper &&
          loaded_files.insert(pull.auth_file).second;
      if ((should_load &&
           is_accepted(registry::Keychain::load(pull.auth_file, host, stop_token))) ||
          (!uses_helper && is_accepted(pull.keychain))) {
        needs_helper = uses_helper;
        return status;
      }
    }
  }
  // A registry refuses a revoked password even for a public image, such as the sandbox image.
  const bool may_hide_denial =
      has_error(status, ErrorCode::io_error) &&
      (has_load_failed || client.describe_endpoints(host).has_several || !layer->blob.urls.empty());
  if (has_error(status, ErrorCode::access_denied) || may_hide_denial)
    is_accepted(registry::Keychain());
  return status;
}

std::vector<std::string> list_layer_holders(const Catalog& catalog, const Digest& diff_id,
                                            const std::string& first_tenant) {
  std::set<std::string> other_tenants;
  for (const RecordPointer& record : catalog.find_layer_records(diff_id)) {
    if (record->tenant != first_tenant) other_tenants.insert(record->tenant);
  }
  std::vector tenants{first_tenant};
  tenants.insert(tenants.end(), other_tenants.begin(), other_tenants.end());
  return tenants;
}

std::vector<LayerSource> list_layer_sources(const Catalog& catalog, std::string_view tenant,
                                            const Digest& diff_id) {
  std::map<std::tuple<registry::Repository, registry::ContentDigest>, LayerSource> sources_by_blob;
  for (const RecordPointer& record : catalog.find_records(tenant, diff_id)) {
    const auto layer = std::ranges::find_if(record->layers, [&](const ImageLayer& other) {
      return !other.is_unverified && other.claimed_diff_id.value_or(other.diff_id) == diff_id;
    });
    if (layer == record->layers.end()) continue;
    const auto [entry, is_new] = sources_by_blob.try_emplace(
        {record->reference.repository, layer->blob.digest}, LayerSource{record, &*layer});
    if (record->retained_credentials)
      entry->second.retained_credentials = record->retained_credentials;
  }
  std::vector<LayerSource> sources;
  for (auto& [blob, source] : sources_by_blob) {
    source.latest_record = catalog.find_latest_of_registry(*source.record);
    sources.push_back(std::move(source));
  }
  return sources;
}

Result<OpenLayer> open_pulled_layer(Context& context, const ImageRecord& record,
                                    const ImageLayer& layer, const std::stop_token& stop_token) {
  // After an error, LayerProvider looks for the table again and reports the cause.
  if (auto found = find_layer_table(context, layer).value_or(std::nullopt)) return *found;
  std::optional<Error> first_error;
  for (const LayerSource& source : list_record_sources(context.catalog, record, layer)) {
    auto opened = open_source_layer(context, source, stop_token);
    if (opened) return opened;
    RACKPOOL_TRY(check_not_stopped(stop_token));
    if (!first_error) first_error = std::move(opened.error());
  }
  return tl::unexpected(get_checked(first_error));
}

}  // namespace rackpool::image
