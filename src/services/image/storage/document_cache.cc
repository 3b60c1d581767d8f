#include "services/image/storage/document_cache.h"

namespace rackpool::image {

registry::DocumentCache make_document_cache(PoolAccess& pool,
                                            const registry::Repository& repository,
                                            const registry::EndpointSet& endpoints,
                                            const std::string& tenant) {
  const auto make_page_name = [=](const registry::ContentDigest& digest, bool is_root) {
    const std::string owner = repository.to_string() + endpoints.name_suffix +
                              (is_root || endpoints.has_several ? "\n" + tenant : "");
    return make_name("document", {owner, digest.to_hex()});
  };
  const auto find_document = [=, &pool](const registry::ContentDigest& digest, bool is_root) {
    std::string text(kPageBytes, '\0');
    const auto read_page = [&](Session& session) {
      return page_cache::read_page(session, make_shared_key(make_page_name(digest, is_root)), 0,
                                   std::as_writable_bytes(std::span(text)))
          .map([&](std::size_t size) { text.resize(size); });
    };
    return pool.run_once(read_page) ? text : "";
  };
  const auto store_document = [=, &pool](const registry::ContentDigest& digest, bool is_root,
                                         std::string_view text) {
    if (text.size() > kPageBytes) return;
    std::ignore = pool.run_once([&](Session& session) {
      return page_cache::insert_page(session, make_shared_key(make_page_name(digest, is_root)),
                                     to_bytes(text))
          .map([](bool) {});
    });
  };
  return {find_document, store_document};
}

}  // namespace rackpool::image
