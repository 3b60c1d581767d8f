#include "image/lazy_start_fixture.h"

#include <openssl/pem.h>
#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "image/merged_tree.h"
#include "services/image/start_index/index_builder.h"
#include "services/image/unpack/layer_loader.h"
#include "services/registry/base64.h"

namespace rackpool::image::testing {
namespace {

using nlohmann::json;

struct KeyPair {
  KeyPair() {
    const std::unique_ptr<EVP_PKEY, decltype(&::EVP_PKEY_free)> key(
        ::EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), ::EVP_PKEY_free);
    const std::unique_ptr<BIO, decltype(&::BIO_free)> output(::BIO_new(::BIO_s_mem()), ::BIO_free);
    const auto take_text = [&] {
      std::string text(4096, '\0');
      text.resize(::BIO_read(output.get(), text.data(), static_cast<int>(text.size())));
      return text;
    };
    ::PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
    private_pem = take_text();
    ::PEM_write_bio_PUBKEY(output.get(), key.get());
    public_pem = take_text();
  }

  std::string private_pem;
  std::string public_pem;
};

const KeyPair& get_key_pair() {
  static const KeyPair keys;
  return keys;
}

struct LoadedLayer {
  explicit LoadedLayer(const TestLayer& layer) : stream(build_tar(layer.entries)) {
    const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
    std::mutex mutex;
    WorkerPool workers(2);
    const auto store_pages = [&](std::span<const CutPage> batch) {
      const std::lock_guard lock(mutex);
      for (const CutPage& page : batch)
        pages[page.digest].assign(page.bytes.begin(), page.bytes.end());
      return Status{};
    };
    const Status status = load_layer(
        {.blob = {layer.digest, layer.blob.size()},
         .stream_blob = [&](const auto& sink, const auto&) { return sink(to_bytes(layer.blob)); },
         .store_pages = store_pages,
         .table_descriptor = file.get(),
         .checkpoint_interval_bytes = kIndexCheckpointIntervalBytes},
        workers);
    RACKPOOL_ASSERT(status);
    bytes = TableReader::open(file.get()).value()->read_table().value();
    table = LayerTable::parse(bytes.get_bytes()).value();
  }

  [[nodiscard]] LayerInput make_input() const {
    const auto read_page = [this](std::uint32_t page_index, MutableBytes page) {
      std::ranges::copy(pages.at(table.shared.pages[page_index].digest), page.begin());
      return Status{};
    };
    return {table, read_page, [this](const auto& sink) { return sink(to_bytes(stream)); }};
  }

  std::string stream;
  std::map<Digest, std::vector<std::byte>> pages;
  TableBytes bytes;
  LayerTable table;
};

}  // namespace

LazyStartFixture::LazyStartFixture() {
  RACKPOOL_ASSERT(options_.signer_keys.add_keys(registry_.get_host(), get_key_pair().public_pem));
  // Held blobs must not cause takeovers or cancellations.
  options_.stall_timeout = std::chrono::minutes(5);
  registry_.set_layer_hook([gate = gate_](const MockRequest& request, MockResponse& response) {
    const std::string digest = request.target.substr(request.target.rfind('/') + 1);
    const std::lock_guard lock(gate->mutex);
    gate->sent_bytes_by_digest[digest] += response.body.size();
    if (!gate->held_digests.contains(digest)) return;
    ++gate->held_request_count;
    response.before_chunk = [gate, digest] {
      std::unique_lock wait_lock(gate->mutex);
      gate->released.wait(wait_lock, [&] { return !gate->held_digests.contains(digest); });
      return true;
    };
  });
}

registry::Reference LazyStartFixture::push_indexed_image(const std::string& repository,
                                                         const std::vector<TestLayer>& layers,
                                                         TestIndex index) {
  const registry::Reference reference = registry_.push_image(repository, layers);
  if (index.described_layers.empty()) index.described_layers = layers;
  std::deque<LoadedLayer> loaded_layers(index.described_layers.begin(),
                                        index.described_layers.end());
  std::vector<LayerInput> inputs;
  std::vector<PackPage> pack_pages;
  for (std::uint32_t layer_index = 0; layer_index < layers.size(); ++layer_index) {
    LayerTable& table = loaded_layers[layer_index].table;
    table.summary.diff_id = layers[layer_index].diff_id;
    table.summary.blob_bytes = layers[layer_index].blob.size();
    inputs.push_back(loaded_layers[layer_index].make_input());
    for (const EntryRecord& entry : table.entries) {
      if (std::ranges::count(index.packed_paths, table.shared.get_string(entry.path)) == 0)
        continue;
      for (std::uint64_t offset = 0; offset < entry.inode.size; offset += kPageBytes)
        pack_pages.emplace_back(layer_index, entry.inode.first + offset / kPageBytes);
    }
  }
  std::array<std::string, 4> blobs;
  const auto make_sink = [&](std::size_t blob_index) {
    return [&blob = blobs[blob_index]](Bytes bytes) {
      blob.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      return Status{};
    };
  };
  statement_ = build_start_index(inputs, pack_pages, index.trace,
                                 {make_sink(0), make_sink(1), make_sink(2), make_sink(3)})
                   .value();
  for (const std::string& blob : blobs)
    registry_.push_blob(repository, registry::compute_digest(to_bytes(blob)), blob);

  const SigningKey key = SigningKey::parse(get_key_pair().private_pem).value();
  statement_.key_id = key.get_key_id();
  statement_.repository = reference.repository;
  statement_.manifest_digest =
      registry::compute_digest(to_bytes(registry_.get_document(repository, "manifests/latest")));
  const std::string text = encode_statement(statement_);
  const json referrer{
      {"mediaType", "application/vnd.oci.image.manifest.v1+json"},
      {"digest", registry::compute_digest(to_bytes(text)).to_string()},
      {"size", text.size()},
      {"artifactType", kStartIndexArtifactType},
      {"annotations",
       {{kStatementAnnotation, text},
        {kSignatureAnnotation, registry::encode_base64(key.sign_message(text).value())}}}};
  registry_.set_document(repository, "referrers/" + statement_.manifest_digest.to_string(),
                         json{{"schemaVersion", 2},
                              {"mediaType", "application/vnd.oci.image.index.v1+json"},
                              {"manifests", json::array({referrer})}}
                             .dump());
  return reference;
}

void LazyStartFixture::hold_blob(const registry::ContentDigest& digest) {
  const std::lock_guard lock(gate_->mutex);
  gate_->held_digests.insert(digest.to_string());
}

void LazyStartFixture::release_blob(const registry::ContentDigest& digest) {
  const std::lock_guard lock(gate_->mutex);
  gate_->held_digests.erase(digest.to_string());
  gate_->released.notify_all();
}

void LazyStartFixture::release_blobs() {
  const std::lock_guard lock(gate_->mutex);
  gate_->held_digests.clear();
  gate_->released.notify_all();
}

void LazyStartFixture::wait_for_held_request() {
  ASSERT_TRUE(wait_until([&] {
    const std::lock_guard lock(gate_->mutex);
    return gate_->held_request_count != 0;
  }));
}

std::uint64_t LazyStartFixture::count_blob_bytes(const registry::ContentDigest& digest) {
  const std::lock_guard lock(gate_->mutex);
  return gate_->sent_bytes_by_digest[digest.to_string()];
}

Status LazyStartFixture::wait_until_verified(std::size_t node_index, const Chain& chain) {
  return get_store(node_index).wait_until_verified(chain.get_tenant(), chain.get_chain_id(), {});
}

Result<std::string> LazyStartFixture::read_file(const Chain& chain, const std::string& path,
                                                bool is_cached) {
  const MergedTree tree(chain.get_tree());
  RACKPOOL_ASSIGN(file, tree.find_file(path));
  std::string bytes(file->size, '\0');
  const ImageRange range = file->get_range(0, std::as_writable_bytes(std::span(bytes)));
  if (is_cached) return chain.read_cached(range) ? bytes : "";
  return chain.read(range).map([&] { return bytes; });
}

}  // namespace rackpool::image::testing
