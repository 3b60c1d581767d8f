// The pages that let a tenant pull a pooled image while its registry has an outage
// (journal/decisions/registry-outages.md).
//
// 1. A grant page records the last success of one tenant, repository, and tag or digest.
// 2. A grant is valid only while the tenant's generation page of the repository has the random
//    number that it had before the grant's request was sent.
// 3. A denial erases the generation page. No page records a denial, so an eviction or a loss of the
//    pool can only end grants, and by 2 no earlier request can bring one back.
// 4. A node that cannot erase the page keeps the denial, on its disk too, until it can.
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
  };
  // Asks the registry, and updates the grants with its answer.
  [[nodiscard]] Result<Resolution> resolve_image(const PullRequest& request,
                                                 const std::stop_token& stop_token);
  // Ends all grants of the tenant for the repository, in the whole rack.
  void record_denial(const std::string& tenant, const registry::Repository& repository);
  // Call it periodically, for rule 4.
  void publish_denials();
  // Returns the names of the pages that a pull of `record` needs during an outage.
  [[nodiscard]] std::vector<std::string> list_page_names(const ImageRecord& record);

 private:
  class RepositoryPages;

  [[nodiscard]] bool has_pending_denial(const std::string& generation_name);

  Context& context_;
  const std::filesystem::path denials_directory_ = context_.options.directory / "denials";
  // Guards the members below. It is not held during an access to the pool.
  std::mutex mutex_;
  // The names of the generation pages that are still to be erased, with the number of the latest
  // denial.
  std::map<std::string, std::uint64_t> pending_denials_;
  std::uint64_t denial_count_ = 0;
};

}  // namespace rackpool::image
