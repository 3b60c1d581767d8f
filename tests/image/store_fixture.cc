#include "image/store_fixture.h"

#include <fcntl.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "image/merged_tree.h"
#include "rackpool/page_cache.h"
#include "services/image/storage/pool_access.h"
#include "services/registry/base64.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "support/wait_until.h"

namespace rackpool::image::testing {

using namespace std::chrono_literals;
using nlohmann::json;

TestLayer::TestLayer(std::vector<TarEntry> layer_entries) : entries(std::move(layer_entries)) {
  const std::string tar = build_tar(entries);
  diff_id = registry::compute_digest(to_bytes(tar));
  set_blob(compress_gzip(tar));
}

void TestLayer::set_blob(std::string bytes) {
  blob = std::move(bytes);
  digest = registry::compute_digest(to_bytes(blob));
}

TestLayer make_layer(const std::string& directory, std::size_t mebibyte_count) {
  std::vector<TarEntry> entries;
  for (std::size_t index = 0; index < mebibyte_count; ++index) {
    for (const std::size_t size : {1 << 20, 5000, 100}) {
      const std::string path = concatenate(directory, "/", index, "-", size);
      entries.push_back(make_file(path, make_random_bytes(size, std::hash<std::string>()(path))));
    }
  }
  return TestLayer(entries);
}

registry::Reference TestRegistry::push_image(const std::string& repository,
                                             const std::vector<TestLayer>& layers, bool has_blobs) {
  const std::lock_guard lock(mutex_);
  const std::string prefix = "/v2/" + repository;
  json diff_ids = json::array();
  json descriptors = json::array();
  for (const TestLayer& layer : layers) {
    diff_ids.push_back(layer.diff_id.to_string());
    // The media type is the same whatever the compression is.
    descriptors.push_back({{"mediaType", "application/vnd.oci.image.layer.v1.tar+gzip"},
                           {"digest", layer.digest.to_string()},
                           {"size", layer.blob.size()}});
    if (has_blobs) layers_[prefix + "/blobs/" + layer.digest.to_string()] = layer.blob;
  }
  const std::string config = json{{"os", "linux"},
                                  {"architecture", "amd64"},
                                  {"rootfs", {{"type", "layers"}, {"diff_ids", diff_ids}}}}
                                 .dump();
  const std::string config_digest = registry::compute_digest(to_bytes(config)).to_string();
  documents_[prefix + "/blobs/" + config_digest] = config;
  documents_[prefix + "/manifests/latest"] = json{
      {"schemaVersion", 2},
      {"mediaType", "application/vnd.oci.image.manifest.v1+json"},
      {"config",
       {{"mediaType", "application/vnd.oci.image.config.v1+json"},
        {"digest", config_digest},
        {"size", config.size()}}},
      {"layers", descriptors}}.dump();
  return registry::Reference::parse(server_.get_host() + "/" + repository).value();
}

void TestRegistry::push_blob(const std::string& repository, const Digest& digest,
                             std::string bytes) {
  const std::lock_guard lock(mutex_);
  layers_["/v2/" + repository + "/blobs/" + digest.to_string()] = std::move(bytes);
}

void TestRegistry::set_document(const std::string& repository, const std::string& path,
                                std::string text) {
  const std::lock_guard lock(mutex_);
  documents_["/v2/" + repository + "/" + path] = std::move(text);
}

std::string TestRegistry::get_document(const std::string& repository, const std::string& path) {
  const std::lock_guard lock(mutex_);
  return documents_.at("/v2/" + repository + "/" + path);
}

registry::Keychain TestRegistry::set_password(const std::string& repository,
                                              const std::string& password) {
  const std::lock_guard lock(mutex_);
  authorization_by_repository_[repository] = "Basic " + registry::encode_base64("user:" + password);
  registry::Keychain keychain;
  keychain.set_credentials(server_.get_host(), {"user", password});
  return keychain;
}

void TestRegistry::delete_repository(const std::string& repository) {
  const std::lock_guard lock(mutex_);
  for (auto* blobs : {&documents_, &layers_}) {
    std::erase_if(*blobs, [&](const auto& blob) {
      return blob.first.starts_with("/v2/" + repository + "/");
    });
  }
}

void TestRegistry::set_layer_hook(std::function<void(const MockRequest&, MockResponse&)> hook) {
  const std::lock_guard lock(mutex_);
  layer_hook_ = std::move(hook);
}

MockResponse TestRegistry::handle_request(const MockRequest& request) {
  const std::lock_guard lock(mutex_);
  if (!is_available_) return {.status = 503};
  for (const auto& [repository, authorization] : authorization_by_repository_) {
    if (request.target.starts_with("/v2/" + repository + "/") &&
        request.get_header("authorization") != authorization) {
      return {.status = 401, .headers = {"WWW-Authenticate: Basic realm=\"test\""}};
    }
  }
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (documents_.contains(path)) return serve_blob(request, documents_[path]);
  if (!layers_.contains(request.target)) return {.status = 404};
  MockResponse response = serve_blob(request, layers_[request.target]);
  if (layer_hook_) layer_hook_(request, response);
  layer_bytes_ += std::min(response.body.size(), response.sent_byte_count);
  return response;
}

StoreFixture::StoreFixture() { std::signal(SIGPIPE, SIG_IGN); }

StoreFixture::~StoreFixture() {
  stores_.clear();
  nodes_.clear();
}

void StoreFixture::start_rack(std::uint32_t node_count, std::uint64_t pool_bytes) {
  // These tests count fetched bytes, so a loaded machine must not get a node fenced.
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = pool_bytes,
                                                .node_count = node_count,
                                                .application_count = 1,
                                                .lock_capacity = lock_capacity_,
                                                .renew_deadline = 20s,
                                                .tick_interval = 2ms,
                                                .cache_mode = CacheMode::adversarial}),
              IsOk());
  inspector_.emplace(Inspector::open({.rack_directory = directory_}).value());
  for (std::uint32_t index = 0; index < node_count; ++index) {
    nodes_.push_back(Node::join({.location = {directory_}, .node_id = NodeId{index}}).value());
    stores_.emplace_back();
    restart_store(index);
  }
}

void StoreFixture::restart_store(std::size_t index) {
  stores_[index].reset();
  options_.directory = directory_ / std::to_string(index);
  stores_[index] = Store::open(nodes_[index], client_, options_).value();
}

Result<Chain> StoreFixture::mount_image(std::size_t index, const registry::Reference& reference,
                                        const std::string& tenant,
                                        const registry::Keychain& keychain) {
  RACKPOOL_ASSIGN(image, get_store(index).pull({tenant, reference, keychain}));
  return get_store(index).open_chain(tenant, image.chain_id);
}

Result<Chain> StoreFixture::start_image(std::size_t index, const registry::Reference& reference,
                                        const std::string& tenant) {
  RACKPOOL_ASSIGN(image, get_store(index).pull(
                             {.tenant = tenant, .reference = reference, .is_for_start = true}));
  return get_store(index).open_chain(tenant, image.tree_chain_id);
}

std::size_t StoreFixture::count_files(std::size_t index, const char* name) const {
  const std::filesystem::directory_iterator files(directory_ / std::to_string(index) / name);
  return std::count_if(begin(files), end(files),
                       [](const auto& file) { return !FileReplacement::is_temporary_path(file); });
}

std::size_t StoreFixture::count_records(std::size_t index) const {
  // The store has the database locked, and may write or truncate either file during a read.
  const std::filesystem::path path = directory_ / std::to_string(index) / "records.db";
  const auto read_files = [&] {
    return std::array{daemon::read_file(path).value_or(""),
                      daemon::read_file(path.native() + "-wal").value_or("")};
  };
  std::array contents = read_files();
  for (std::array previous = read_files(); previous != contents;)
    previous = std::exchange(contents, read_files());
  const TemporaryDirectory copy;
  std::ofstream(copy.get_path() / "copy") << contents[0];
  std::ofstream(copy.get_path() / "copy-wal") << contents[1];
  const auto database = Database::open(copy.get_path() / "copy", std::array{""});
  if (!database) return SIZE_MAX;
  const auto rows = (*database)->query_rows("SELECT count(*) FROM images");
  return rows ? rows->at(0).at(0).integer : SIZE_MAX;
}

Status StoreFixture::verify_files(const Chain& chain, const TestLayer& layer) {
  const MergedTree tree(chain.get_tree());
  for (const TarEntry& entry : layer.entries) {
    RACKPOOL_ASSIGN(file, tree.find_file(entry.path));
    std::string bytes(file->size, '\0');
    RACKPOOL_TRY(chain.read(file->get_range(0, std::as_writable_bytes(std::span(bytes)))));
    if (bytes != entry.contents) {
      return make_error(ErrorCode::conflict, "wrong bytes in " + entry.path);
    }
  }
  return {};
}

Status StoreFixture::verify_refetched_files(const Chain& chain, const TestLayer& layer) const {
  RACKPOOL_TRY(verify_files(chain, layer));
  if (client_.get_counters().blob_bytes > blob_bytes_at_eviction_) return {};
  return make_error(ErrorCode::conflict, "no byte was downloaded since the eviction");
}

std::vector<Digest> StoreFixture::list_content_pages() const {
  std::vector<Digest> digests;
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    for (const auto& entry :
         std::filesystem::directory_iterator(directory_ / std::to_string(index) / "tables")) {
      if (!entry.path().filename().native().starts_with("erofs") ||
          FileReplacement::is_temporary_path(entry))
        continue;
      // The store may have deleted the table of an obsolete image meanwhile.
      const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
      if (!file) continue;
      const auto pages = TableReader::open(file.get())
                             .value()
                             ->read_section<PageRecord>(TreeSection::pages)
                             .value();
      for (const PageRecord& page : pages) digests.push_back(page.digest);
    }
  }
  return digests;
}

void StoreFixture::evict_all_pages() {
  Session session = nodes_[0].open_session().value();
  // The stores restore their lists and tables all the time, so the pool may never be empty.
  const auto is_evicted = [&] {
    bool has_marked_pages = false;
    rackpool::detail::Access::get_state(session).get_member().segments.visit_all(
        [&](const SegmentState& segment) {
          has_marked_pages |= segment.is_marked() && !segment.is_retired();
        });
    return !has_marked_pages;
  };
  // The second pass evicts the end of a refetch that was still in progress during the first.
  for (int pass = 0; pass < 2; ++pass) {
    ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
    ASSERT_TRUE(wait_until(is_evicted));
  }
  const std::vector<Digest> digests = list_content_pages();
  ASSERT_FALSE(digests.empty());
  for (const Digest& digest : digests) {
    ASSERT_THAT(page_cache::read_page(session, make_content_key(digest), 0, {}),
                FailsWith(ErrorCode::not_found));
  }
  blob_bytes_at_eviction_ = client_.get_counters().blob_bytes;
}

void StoreFixture::inject_fault(std::size_t index, LinkFault fault) {
  ASSERT_THAT(inspector_->inject_fault(nodes_[index].get_id(), fault), IsOk());
}

bool StoreFixture::wait_until(const std::function<bool()>& condition) {
  return rackpool::wait_until(condition, 60s);
}

}  // namespace rackpool::image::testing
