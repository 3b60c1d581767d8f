// Decides whether the keys that two passes over a batch of lookups miss were absent between them.
//
// An erase loads its key's slot, raises the key's stripe, and then empties the slot. So if a key is
// inserted and erased between two passes, its stripe rises between them too.
#pragma once

#include "core/index/index_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {

// It loads the stripes only after a pass with an absent key.
class AbsenceValidator {
 public:
  enum class Outcome {
    valid,
    // The two passes miss different keys.
    changed,
    // The stripe of an absent key may have risen, perhaps for another key.
    unconfirmed,
  };

  // `lookups` hold the results of the first pass, and later those of each repetition. `stripes` are
  // zero or were loaded before the first pass, and receive each later load.
  AbsenceValidator(Port& port, const Layout& layout, Runtime& runtime,
                   std::span<const Lookup> lookups, OverwriteStripes& stripes);

  // Call it after each repetition. The outcome is arbitrary if the port is detached.
  [[nodiscard]] Outcome validate_pass();

 private:
  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  std::span<const Lookup> lookups_;
  // As loaded before the pass that is validated, and before the previous one.
  OverwriteStripes& stripes_;
  OverwriteStripes earlier_stripes_{};
  // A hash of the indexes of the lookups whose keys the previous pass has missed.
  std::uint64_t previous_digest_ = 0;
};

}  // namespace rackpool
