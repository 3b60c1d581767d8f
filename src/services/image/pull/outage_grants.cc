#include "services/image/pull/outage_grants.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <deque>
#include <fstream>
#include <random>
#include <set>

#include "core/base/checked_optional.h"
#include "services/image/storage/document_cache.h"

namespace rackpool::image {
namespace {

namespace fs = std::filesystem;

// A grant is written again once it is older than this fraction of the grace period, so that most
// starts write nothing.
constexpr int kRefreshCountPerPeriod = 360;
// A grant that another host has dated further ahead is invalid.
constexpr Duration kMaxClockSkew = std::chrono::minutes(1);

// The contents of a grant page.
struct Grant {
  std::uint64_t generation = 0;
  // When the successful request was sent.
  WallTime time;
  // ResolvedImage::resolved_digest as text, padded with zeros. It names the page of the documents.
  std::array<char, 136> root_digest{};
  // RegistryAnswers::supplier_hash. A page of release 0.3.0 ends before it.
  std::uint64_t supplier_hash = 0;

  [[nodiscard]] std::string_view get_root_digest() const {
    return {root_digest.data(), ::strnlen(root_digest.data(), root_digest.size())};
  }
};

std::string get_tag_or_digest(const registry::Reference& reference) {
  return reference.digest ? reference.digest->to_string() : reference.tag;
}

template <typename T>
MutableBytes get_object_bytes(T& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

}  // namespace

// The pages of one tenant and repository. No method waits for a rejoin, and a page that cannot be
// read counts as absent.
class OutageGrants::RepositoryPages {
 public:
  RepositoryPages(PoolAccess& pool, const std::string& tenant,
                  const registry::Repository& repository)
      : pool_(pool), generation_name_(make_name("generation", {tenant, repository.to_string()})) {}

  [[nodiscard]] const std::string& get_generation_name() const { return generation_name_; }
  [[nodiscard]] std::string make_grant_name(std::string_view tag_or_digest) const {
    return make_name("outage-grant", {generation_name_, tag_or_digest});
  }
  [[nodiscard]] std::string make_documents_name(std::string_view root_digest) const {
    return make_name("documents", {generation_name_, root_digest});
  }

  struct State {
    // Zero if the page is absent.
    std::uint64_t generation = 0;
    // Of any generation.
    std::optional<Grant> grant;

    [[nodiscard]] bool has_current_grant() const {
      return generation != 0 && grant && grant->generation == generation;
    }
  };
  [[nodiscard]] State read_state(std::string_view tag_or_digest) const {
    std::uint64_t generation = 0;
    Grant grant;
    const std::string grant_name = make_grant_name(tag_or_digest);
    std::array lookups{Lookup{make_shared_key(generation_name_), get_object_bytes(generation)},
                       Lookup{make_shared_key(grant_name), get_object_bytes(grant)}};
    if (!look_up_pages(lookups)) return {};
    return {is_page_hit(lookups[0]) ? generation : 0,
            lookups[1].result ? std::optional(grant) : std::nullopt};
  }

  // Returns the number of the generation page, which another node may have created first.
  [[nodiscard]] std::uint64_t create_generation() const {
    std::random_device random;
    std::uint64_t generation = std::uint64_t{random()} << 32 | random() | 1;
    return insert_page(generation_name_, get_object_bytes(generation)) ? generation
                                                                       : read_state("").generation;
  }

  // `state` is from before the request. Returns whether the reference's grant is up to date.
  [[nodiscard]] bool write_grants(const registry::ResolvedImage& image, Grant grant,
                                  Duration refresh_interval, bool needs_exact_time,
                                  const State& state) const {
    const std::string root_digest = image.resolved_digest.to_string();
    root_digest.copy(grant.root_digest.data(), grant.root_digest.size());
    const std::string own_name = get_tag_or_digest(image.reference);
    const auto is_recent = [&](const std::string& name, const std::optional<Grant>& stored) {
      if (!stored || stored->time > grant.time + kMaxClockSkew) return false;
      // A grant that preceded the request is older, whatever its host's clock says.
      if (stored->time > grant.time && !(state.grant && state.grant->time == stored->time))
        return true;
      return !(needs_exact_time && name == own_name) && stored->generation == grant.generation &&
             stored->supplier_hash == grant.supplier_hash &&
             stored->root_digest == grant.root_digest &&
             stored->time > grant.time - refresh_interval;
    };
    if (is_recent(own_name, state.grant)) return true;
    std::string documents;
    for (const registry::Document& document : image.documents)
      documents.append(document.text).push_back('\0');
    const std::string documents_name = make_documents_name(root_digest);
    std::vector<PageWrite> writes;
    if (!documents.empty())
      writes.push_back({make_shared_key(documents_name), to_bytes(documents)});
    std::deque<std::string> grant_names;
    std::optional<std::size_t> own_index;
    for (const std::string& name :
         std::set{own_name, root_digest, image.manifest_digest.to_string()}) {
      const std::optional<Grant> stored = read_state(name).grant;
      if (is_recent(name, stored)) continue;
      const std::string& grant_name = grant_names.emplace_back(make_grant_name(name));
      if (stored) std::ignore = erase_page(pool_, grant_name);
      if (name == own_name) own_index = writes.size();
      writes.push_back({make_shared_key(grant_name), get_object_bytes(grant)});
    }
    const Status status =
        pool_.run_once([&](Session& session) { return page_cache::insert_pages(session, writes); });
    return !own_index || (status && writes[*own_index].result.value_or(false));
  }

  // The registry client verifies them.
  [[nodiscard]] std::vector<std::string> read_documents(const Grant& grant) const {
    std::string text(kMaxValueBytes, '\0');
    const std::string name = make_documents_name(grant.get_root_digest());
    std::array lookups{Lookup{make_shared_key(name), std::as_writable_bytes(std::span(text))}};
    if (!look_up_pages(lookups) || !lookups[0].result) return {};
    text.resize(lookups[0].result->size);
    std::istringstream input(text);
    std::vector<std::string> documents;
    // JSON has no zero byte.
    for (std::string document; std::getline(input, document, '\0');) documents.push_back(document);
    return documents;
  }

  static Status erase_page(PoolAccess& pool, const std::string& name) {
    const Status status = pool.run_once(
        [&](Session& session) { return page_cache::erase_page(session, make_shared_key(name)); });
    return has_error(status, ErrorCode::not_found) ? Status{} : status;
  }

  // `current_digest` is as in PendingErase.
  static Status erase_outdated_page(PoolAccess& pool, const std::string& name,
                                    const std::string& current_digest) {
    if (!current_digest.empty()) {
      Grant grant;
      std::array lookups{Lookup{make_shared_key(name), get_object_bytes(grant)}};
      RACKPOOL_TRY(pool.run_once([&](Session& session) {
        return page_cache::look_up_pages(session, lookups, page_cache::PageAccess::probe);
      }));
      if (lookups[0].result && grant.get_root_digest() == current_digest) return {};
    }
    return erase_page(pool, name);
  }

 private:
  [[nodiscard]] Status look_up_pages(std::span<Lookup> lookups) const {
    return pool_.run_once([&](Session& session) {
      return page_cache::look_up_pages(session, lookups, page_cache::PageAccess::probe);
    });
  }

  // Returns whether this call has stored the page.
  bool insert_page(const std::string& name, Bytes page)
      const {  // NOLINT(modernize-use-nodiscard): most callers can do without the page.
    bool is_stored = false;
    std::ignore = pool_.run_once([&](Session& session) {
      return page_cache::insert_page(session, make_shared_key(name), page).map([&](bool is_new) {
        is_stored = is_new;
      });
    });
    return is_stored;
  }

  PoolAccess& pool_;
  const std::string generation_name_;
};

OutageGrants::OutageGrants(Context& context) : context_(context) {
  context.record_denial = [this](const ImageRecord& record) {
    record_denial(record.tenant, record.reference.repository);
  };
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(denials_directory_, error))
    std::ifstream(path) >> pending_erases_[path.filename()].current_digest;
}

Result<OutageGrants::Resolution> OutageGrants::resolve_image(const PullRequest& request,
                                                             const std::stop_token& stop_token) {
  const registry::Reference& reference = request.reference;
  const registry::ClientOptions& options = context_.client.get_options();
  registry::DocumentCache cache = make_document_cache(
      context_.pool, reference.repository,
      context_.client.describe_endpoints(reference.repository.registry), request.tenant);
  const RepositoryPages pages(context_.pool, request.tenant, reference.repository);
  const std::string grant_name = pages.make_grant_name(get_tag_or_digest(reference));
  const auto is_usable = [&](const RepositoryPages::State& state) {
    if (!state.has_current_grant() || !(reference.digest || options.outage_uses_last_tag))
      return false;
    const Duration age = options.clock->get_wall_time() - state.grant->time;
    return options.outage_grace_period > std::max(age, Duration{}) && age > -kMaxClockSkew &&
           !has_pending_erase(pages.get_generation_name()) &&
           !has_pending_erase(grant_name, state.grant->get_root_digest());
  };
  registry::RegistryAnswers answers;
  // Another mirror may merely lack the image.
  const auto is_missing_at_supplier = [&](const RepositoryPages::State& state) {
    return state.has_current_grant() &&
           answers.missing_mirror_hashes.contains(state.grant->supplier_hash);
  };
  // Reads the state again, because a denial may have come in the meantime.
  const auto resolve_from_grant = [&](const Error& error) -> std::optional<Resolution> {
    const auto current = pages.read_state(get_tag_or_digest(reference));
    if (!is_usable(current) || is_missing_at_supplier(current)) return std::nullopt;
    const Grant& grant = get_checked(current.grant);
    registry::Reference granted = reference;
    if (!granted.digest)
      granted.digest = registry::ContentDigest::parse(grant.get_root_digest()).value_or(Digest());
    auto stored =
        context_.client.resolve_documents(granted, pages.read_documents(grant), request.tenant);
    if (!stored) return std::nullopt;
    spdlog::warn("tenant {:?} gets {} by its last authorisation: {:?}", request.tenant,
                 granted.to_string(), error.describe());
    return Resolution{std::move(*stored), /*is_from_grant=*/true};
  };

  publish_denials();
  const WallTime request_time = options.clock->get_wall_time();
  RepositoryPages::State state = pages.read_state(get_tag_or_digest(reference));
  const bool writes_grants = options.outage_grace_period > Duration{};
  if (state.generation == 0 && writes_grants) state.generation = pages.create_generation();
  answers.has_fallback = is_usable(state);
  cache.answers = &answers;
  auto image = context_.client.resolve_image(reference, request.keychain, stop_token, &cache,
                                             request.tenant);
  if (!image && answers.has_fallback && answers.is_outage()) {
    if (auto resolution = resolve_from_grant(image.error())) return std::move(*resolution);
  }
  // The attempts that the fallback would have replaced are due now.
  if (!image && answers.has_fallback && answers.has_retryable_failure) {
    answers.has_fallback = false;
    image = context_.client.resolve_image(reference, request.keychain, stop_token, &cache,
                                          request.tenant);
  }
  // The node may have rejoined the pool during the attempts.
  if (has_error(image, ErrorCode::io_error) && answers.is_outage()) {
    if (auto resolution = resolve_from_grant(image.error())) return std::move(*resolution);
  }
  if (!image) {
    // Some registries answer 404 for a repository that the tenant may no longer read. A name that
    // has never been granted is more likely a mistake.
    const bool is_missing = answers.is_missing || has_error(image, ErrorCode::not_found);
    // A mirror's refusal counts unless the registry has answered.
    const bool is_refused_by_mirror =
        answers.has_outage && (answers.is_denied_by_mirror || is_missing_at_supplier(state));
    if (answers.is_denied || is_refused_by_mirror || has_error(image, ErrorCode::access_denied) ||
        (is_missing && (state.has_current_grant() || state.generation == 0)))
      record_denial(request.tenant, reference.repository);
    return tl::unexpected(image.error());
  }
  const Grant grant{.generation = writes_grants ? state.generation : 0,
                    .time = request_time,
                    .supplier_hash = answers.supplier_hash};
  const Duration refresh_interval = options.outage_grace_period / kRefreshCountPerPeriod;
  // The time of a tag's grant orders it with a slower pull of another digest.
  const bool needs_exact_time = !reference.digest && options.outage_uses_last_tag;
  const auto write_grants = [=, this](const registry::ResolvedImage& pulled) {
    const bool is_written =
        grant.generation != 0 &&
        pages.write_grants(pulled, grant, refresh_interval, needs_exact_time, state);
    if (!is_written && !pulled.reference.digest)
      erase_page_now_or_later(grant_name, pulled.resolved_digest.to_string());
  };
  return Resolution{.image = std::move(*image), .write_grants = write_grants};
}

void OutageGrants::record_denial(const std::string& tenant,
                                 const registry::Repository& repository) {
  erase_page_now_or_later(RepositoryPages(context_.pool, tenant, repository).get_generation_name(),
                          "");
}

void OutageGrants::erase_page_now_or_later(const std::string& name,
                                           const std::string& current_digest) {
  if (RepositoryPages::erase_outdated_page(context_.pool, name, current_digest)) return;
  const std::lock_guard lock(mutex_);
  pending_erases_[name] = {++erase_count_, current_digest};
  // On a failing disk, the entry lasts as long as this process.
  std::error_code error;
  fs::create_directory(denials_directory_, error);
  std::ofstream(denials_directory_ / name) << current_digest;
  const std::ofstream marker(context_.options.directory / kResumeMarkerName);
}

void OutageGrants::publish_denials() {
  std::unique_lock lock(mutex_);
  const auto erases = pending_erases_;
  lock.unlock();
  for (const auto& [name, erase] : erases) {
    if (!RepositoryPages::erase_outdated_page(context_.pool, name, erase.current_digest)) return;
    const std::lock_guard erase_lock(mutex_);
    const auto entry = pending_erases_.find(name);
    if (entry == pending_erases_.end() || entry->second.number != erase.number) continue;
    pending_erases_.erase(entry);
    ::unlink((denials_directory_ / name).c_str());
  }
}

bool OutageGrants::has_pending_erase(const std::string& name, std::string_view root_digest) {
  const std::lock_guard lock(mutex_);
  const auto entry = pending_erases_.find(name);
  return entry != pending_erases_.end() &&
         (root_digest.empty() || entry->second.current_digest != root_digest);
}

std::vector<std::string> OutageGrants::list_page_names(const ImageRecord& record) {
  const RepositoryPages pages(context_.pool, record.tenant, record.reference.repository);
  std::vector names{pages.get_generation_name()};
  for (const std::string& name :
       {get_tag_or_digest(record.reference), record.manifest_digest.to_string()}) {
    const std::optional<Grant> grant = pages.read_state(name).grant;
    if (!grant) continue;
    names.insert(names.end(),
                 {pages.make_grant_name(name), pages.make_grant_name(grant->get_root_digest()),
                  pages.make_documents_name(grant->get_root_digest())});
  }
  return names;
}

}  // namespace rackpool::image
