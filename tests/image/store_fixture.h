// A rack of nodes in this process, and a loopback registry with per-repository access control.
#pragma once

#include <deque>

#include "image/layer_builder.h"
#include "rackpool/pool.h"
#include "registry/client_fixture.h"
#include "services/image/store.h"
#include "support/temporary_directory.h"

namespace rackpool::image::testing {

using registry::testing::MockRequest;
using registry::testing::MockResponse;

struct TestLayer {
  // Compresses the archive of `entries` with gzip.
  explicit TestLayer(std::vector<TarEntry> entries);
  void set_blob(std::string bytes);

  std::vector<TarEntry> entries;
  std::string blob;
  // What the image claims.
  Digest digest;
  Digest diff_id;
};

// Returns a layer of incompressible files of 1 MiB, and a few small ones, under `directory`.
[[nodiscard]] TestLayer make_layer(const std::string& directory, std::size_t mebibyte_count);

// Thread-safe.
class TestRegistry {
 public:
  // Adds `repository`:latest. Without `has_blobs`, the repository lacks the layers that it names.
  registry::Reference push_image(const std::string& repository,
                                 const std::vector<TestLayer>& layers, bool has_blobs = true);
  // The blob counts as a layer for the hook and for `take_layer_bytes`.
  void push_blob(const std::string& repository, const Digest& digest, std::string bytes);
  // `path` follows the repository in a request's target, as "manifests/latest" does.
  void set_document(const std::string& repository, const std::string& path, std::string text);
  [[nodiscard]] std::string get_document(const std::string& repository, const std::string& path);
  // Makes the repository accept only this password, and returns a keychain with it.
  registry::Keychain set_password(const std::string& repository, const std::string& password);
  void delete_repository(const std::string& repository);
  // `hook` may change each response to a request for a layer.
  void set_layer_hook(std::function<void(const MockRequest&, MockResponse&)> hook);
  void set_available(bool is_available) { is_available_ = is_available; }
  // Returns the bytes of layers that were sent since the last call.
  std::uint64_t take_layer_bytes() { return layer_bytes_.exchange(0); }
  [[nodiscard]] const std::string& get_host() const { return server_.get_host(); }
  std::size_t count_requests() { return server_.list_requests().size(); }
  MockResponse handle_request(const MockRequest& request);

 private:
  std::mutex mutex_;
  // By request target.
  std::map<std::string, std::string> documents_;
  std::map<std::string, std::string> layers_;
  std::map<std::string, std::string> authorization_by_repository_;
  std::function<void(const MockRequest&, MockResponse&)> layer_hook_;
  std::atomic<bool> is_available_{true};
  std::atomic<std::uint64_t> layer_bytes_{0};
  registry::testing::MockServer server_{
      [this](const auto& request) { return handle_request(request); }};
};

class StoreFixture : public ::testing::Test {
 protected:
  StoreFixture();
  ~StoreFixture() override;

  void start_rack(std::uint32_t node_count, std::uint64_t pool_bytes = 256 << 20);
  void restart_store(std::size_t index);
  Store& get_store(std::size_t index = 0) { return *stores_[index]; }

  Result<Chain> mount_image(std::size_t index, const registry::Reference& reference,
                            const std::string& tenant = "a",
                            const registry::Keychain& keychain = {});
  // As mount_image, for a container that is about to start.
  Result<Chain> start_image(std::size_t index, const registry::Reference& reference,
                            const std::string& tenant = "a");
  // Counts the files in the directory `name` of a store.
  [[nodiscard]] std::size_t count_files(std::size_t index, const char* name) const;
  // Returns how many image records the node's disk holds, or SIZE_MAX if that must be asked again.
  [[nodiscard]] std::size_t count_records(std::size_t index) const;
  // Reads every regular file of `layer`, and fails if one differs from it.
  static Status verify_files(const Chain& chain, const TestLayer& layer);
  // As verify_files, but also fails unless a node has downloaded bytes since the last eviction.
  Status verify_refetched_files(const Chain& chain, const TestLayer& layer) const;
  // Fails the test unless the pool then lacks every content page of every table on any node's disk.
  void evict_all_pages();
  [[nodiscard]] std::vector<Digest> list_content_pages() const;
  void inject_fault(std::size_t index, LinkFault fault);
  [[nodiscard]] static bool wait_until(const std::function<bool()>& condition);

  const TemporaryDirectory temporary_directory_;
  const std::filesystem::path directory_ = temporary_directory_.get_path();
  StoreOptions options_{.replaces_slow_loader = false, .checkpoint_interval_bytes = 1 << 20};
  std::uint64_t lock_capacity_ = 0;
  TestRegistry registry_;
  registry::Client client_{{.certificates_directory = {},
                            .stall_timeout = std::chrono::minutes(5),
                            .max_attempt_count = 2,
                            .retry_delay = std::chrono::milliseconds(1)}};
  std::optional<Inspector> inspector_;
  std::deque<Node> nodes_;
  std::deque<std::unique_ptr<Store>> stores_;

 private:
  std::uint64_t blob_bytes_at_eviction_ = 0;
};

}  // namespace rackpool::image::testing
