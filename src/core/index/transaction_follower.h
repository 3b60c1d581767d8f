// Reads every transaction that commits in the rack. While a follower is registered, no descriptor
// is reused before the follower has acknowledged its commit. Writers remove the registration of a
// follower that is revoked, or for which they have waited for most of their timeout.
#pragma once

#include <vector>

#include "core/fabric/port.h"
#include "core/index/slot.h"
#include "core/index/transaction_format.h"

namespace rackpool {

// One thread uses it at a time. On a detached port, its results are arbitrary.
class TransactionFollower {
 public:
  static constexpr std::size_t kMaxFollowerCount = kWordsPerLine - 1;

  TransactionFollower(Port& port, const Layout& layout);
  TransactionFollower(const TransactionFollower&) = delete;
  ~TransactionFollower() { unregister(); }

  // Fails if the rack has kMaxFollowerCount followers. `serial` distinguishes this registration
  // from the others of its incarnation.
  [[nodiscard]] bool try_register(std::uint64_t serial);
  // Also false if a lost page of descriptors may have hidden objects from
  // `load_published_objects`: the registration leaves a non-zero acknowledgement in each.
  [[nodiscard]] bool is_registered() const;
  void unregister();
  // Returns the objects of the transactions that have committed since the previous call or the
  // registration. They are valid until the next call, if `is_registered` succeeds afterwards.
  std::span<const Slot> load_published_objects();
  // Lets other transactions reuse the descriptors that have been read. Call it only after
  // `is_registered`, or it could acknowledge a commit for the next follower with the same word.
  void acknowledge_commits();

 private:
  Port& port_;
  const Layout& layout_;
  // This follower's word in a transaction_format::LineWords, or zero.
  std::size_t word_index_ = 0;
  std::uint64_t registration_ = 0;
  bool has_lost_descriptors_ = false;
  // The status lines of the descriptors whose entries were loaded last.
  std::vector<PoolOffset> loaded_descriptors_;
  // For each descriptor but the first: its status line, and the acknowledgement that it is due.
  std::vector<PoolOffset> status_lines_;
  std::vector<std::uint64_t> status_words_;
  std::vector<std::uint64_t> acknowledgements_;
  std::vector<Slot> objects_;
};

}  // namespace rackpool
