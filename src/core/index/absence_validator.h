// Decides whether the keys that two passes over a batch of lookups miss were absent between them.
//
// An erase loads its key's slot, raises the key's stripe and an erase stripe of its tenant, and
// then empties the slot. So if a key is inserted and erased between two passes, both rise between
// them.
#pragma once

#include "core/index/index_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {

// Tells from two loads of the stripes which keys cannot have been erased between them. It refers to
// its arguments.
class EraseDetector {
 public:
  EraseDetector(const Port& port, const Layout& layout, const OverwriteStripes& earlier,
                const OverwriteStripes& later);

  [[nodiscard]] bool may_have_erased(const Key& key);

 private:
  const Layout& layout_;
  const OverwriteStripes& earlier_;
  const OverwriteStripes& later_;
  const bool is_read_only_;
  KeyHasher hasher_;
  // Of the last key.
  std::optional<std::string_view> tenant_;
  bool may_tenant_have_erased_ = false;
};

// Loads the stripes for an EraseDetector, and repairs those that have lost their memory.
[[nodiscard]] OverwriteStripes load_erase_stripes(Port& port, const Layout& layout,
                                                  Runtime& runtime);

// It loads the stripes only after a pass with an absent key.
class AbsenceValidator {
 public:
  enum class Outcome {
    valid,
    // The two passes miss different keys.
    changed,
    // The stripes of an absent key may have risen, perhaps for another key.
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
