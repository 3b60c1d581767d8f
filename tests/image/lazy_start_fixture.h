// Images with validly signed start indexes, which may lie, in a registry that can hold blobs back.
#pragma once

#include <condition_variable>

#include "image/store_fixture.h"
#include "services/image/start_index/statement.h"

namespace rackpool::image::testing {

struct TestIndex {
  // The index describes these, but states the blobs and the diffIDs of the image's own layers.
  std::vector<TestLayer> described_layers;
  // The files whose pages are in the start pack.
  std::vector<std::string> packed_paths;
  std::string trace;
};

class LazyStartFixture : public StoreFixture {
 protected:
  LazyStartFixture();
  ~LazyStartFixture() override { release_blobs(); }

  // Adds `repository`:latest with an index. Without described layers, that is a truthful one.
  registry::Reference push_indexed_image(const std::string& repository,
                                         const std::vector<TestLayer>& layers,
                                         TestIndex index = {});
  // Responses for the blob, in any repository, have no body until `release_blobs`.
  void hold_blob(const registry::ContentDigest& digest);
  void release_blob(const registry::ContentDigest& digest);
  void release_blobs();
  void wait_for_held_request();
  // Returns the bytes of the responses for the blob so far.
  std::uint64_t count_blob_bytes(const registry::ContentDigest& digest);
  [[nodiscard]] Status wait_until_verified(std::size_t node_index, const Chain& chain);
  // Returns the file, or with `is_cached` nothing unless it can be read without a wait.
  [[nodiscard]] static Result<std::string> read_file(const Chain& chain, const std::string& path,
                                                     bool is_cached = false);

  // Of the latest `push_indexed_image`.
  StartIndexStatement statement_;

 private:
  struct BlobGate {
    std::mutex mutex;
    std::condition_variable released;
    std::set<std::string> held_digests;
    std::size_t held_request_count = 0;
    std::map<std::string, std::uint64_t> sent_bytes_by_digest;
  };

  // The registry's threads share it, because they outlive this class's members.
  const std::shared_ptr<BlobGate> gate_ = std::make_shared<BlobGate>();
};

}  // namespace rackpool::image::testing
