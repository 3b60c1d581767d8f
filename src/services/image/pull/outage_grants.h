// The pages that let a tenant pull a pooled image while its registry has an outage
// (journal/decisions/registry-outages.md).
//
// 1. A grant page records the last success of one tenant, repository, and tag or digest.
// 2. A grant is valid only while the tenant's generation page of the repository has the random
//    number that it had before the grant's request was sent.
// 3. A denial erases the generation page. No page records a denial, so an eviction or a loss of the
//    pool can only end grants, and by 2 no earlier request can bring one back.
// 4. A node that cannot erase the page keeps the denial, on its disk too, until it can.
// 5. A node that cannot replace a tag's grant likewise erases it later, if it names another digest.
#pragma once

#include <map>

#include "services/image/catalog/context.h"

namespace rackpool::image {

// Thread-safe.
class OutageGrants {
 public:
  explicit OutageGrants(Context& context);

  struct Resolution {
    registry::ResolvedImage image;
    // Whether a grant has stood in for the registry's answer.
    bool is_from_grant = false;
    // Takes `image`, once its pull has succeeded.
    std::function<void(const registry::ResolvedImage&)> write_grants = [](const auto&) {};
  };
  // Asks the registry, and ends the grants after a denial.
  [[nodiscard]] Result<Resolution> resolve_image(const PullRequest& request,
                                                 const std::stop_token& stop_token);
  // Ends all grants of the tenant for the repository, in the whole rack.
  void record_denial(const std::string& tenant, const registry::Repository& repository);
  // Call it periodically, for rules 4 and 5.
  void publish_denials();
  // Returns the names of the pages that a pull of `record` needs during an outage.
  [[nodiscard]] std::vector<std::string> list_page_names(const ImageRecord& record);

 private:
  class RepositoryPages;

  struct PendingErase {
    // Distinguishes it from an earlier one of the same page.
    std::uint64_t number = 0;
    // A tag's grant stays if it has this root digest. Empty for a generation page.
    std::string current_digest;
  };

  void erase_page_now_or_later(const std::string& name, const std::string& current_digest);
  // Whether the page is still to be erased. `root_digest` is that of a grant page.
  [[nodiscard]] bool has_pending_erase(const std::string& name, std::string_view root_digest = {});

  Context& context_;
  const std::filesystem::path denials_directory_ = context_.options.directory / "denials";
  // Guards the members below. It is not held during an access to the pool.
  std::mutex mutex_;
  // By page name. Each has a file of that name, which holds its `current_digest`.
  std::map<std::string, PendingErase> pending_erases_;
  std::uint64_t erase_count_ = 0;
};

}  // namespace rackpool::image
