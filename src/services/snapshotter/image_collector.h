// Compares the authorisations with containerd's images and snapshots, and ends the unused ones. The
// image store then deletes their records and pull secrets.
//
// An authorisation stays while containerd has its image, whatever client would remove that. After
// that it stays only while a snapshot would have no other source for its pooled layers, and grants
// no new snapshot.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/image_tagger.h"
#include "services/snapshotter/snapshot_store.h"
#include "services/support/clock.h"

namespace rackpool::snapshotter {

// Thread-safe. Its thread also runs the periodic work of the tagger and the snapshot store.
class ImageCollector {
 public:
  ImageCollector(Backend backend, SnapshotStore& snapshots, ImagePuller& puller,
                 const ContainerdClient& containerd, ImageTagger& tagger, Duration interval,
                 Clock& clock = get_system_clock())
      : backend_(std::move(backend)),
        snapshots_(snapshots),
        puller_(puller),
        containerd_(containerd),
        tagger_(tagger),
        interval_(interval),
        clock_(clock) {}

  // Starts the next comparison without waiting for the interval. It never blocks.
  void request_collection();

 private:
  void run_collections(const std::stop_token& stop_token);
  void release_unused_images(const std::stop_token& stop_token);

  const Backend backend_;
  SnapshotStore& snapshots_;
  ImagePuller& puller_;
  const ContainerdClient& containerd_;
  ImageTagger& tagger_;
  const Duration interval_;
  Clock& clock_;
  // Guards `is_requested_`.
  std::mutex mutex_;
  bool is_requested_ = false;
  std::condition_variable_any requested_;
  std::jthread thread_{std::bind_front(&ImageCollector::run_collections, this)};
};

}  // namespace rackpool::snapshotter
