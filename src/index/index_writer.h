// Commits to the index. Each is one compare-exchange inside a read section, which keeps the block
// that the slot referenced from being reused, and so rules out ABA.
#pragma once

#include <optional>

#include "base/runtime.h"
#include "index/damage_reporter.h"
#include "index/object_reader.h"

namespace rackpool {

struct Commit {
  enum class Outcome {
    committed,
    // A concurrent unconditional publish committed instead. This one is ordered just before it, so
    // it has succeeded without ever being visible.
    absorbed,
    retry,
    conflict,
    // The condition cannot be evaluated, because the current version is damaged.
    corrupt,
    // The key is absent, but its buckets are damaged, so it may have had a value.
    lost,
    not_found,
    index_full,
    // The port was detached during the commit.
    unknown,
  };
  Outcome outcome;
  // The slot that references the new object, if there is one.
  PoolOffset slot{};
  // The reference that this attempt removed from the index, whatever its outcome, or empty.
  Slot unlinked{};
};

// Call it inside a read section. Any outcome but `committed` is valid only if `is_attached`
// succeeds afterwards. One thread uses it at a time.
class IndexWriter {
 public:
  IndexWriter(Port& port, const Layout& layout, Runtime& runtime, bool absorbs_writes,
              const DamageReporter& damage)
      : port_(port),
        layout_(layout),
        runtime_(runtime),
        absorbs_writes_(absorbs_writes),
        damage_(damage) {}

  // Makes one attempt to link `object`, whose flush is complete, under the key of `probe`.
  [[nodiscard]] Commit try_publish(const Probe& probe, Slot object,
                                   const std::optional<Version>& expected);
  [[nodiscard]] Commit try_erase(const Probe& probe, const std::optional<Version>& expected);

 private:
  // The slot that holds a key. An object whose key is too damaged to read counts as the key whose
  // fingerprint it has, so that it can be overwritten or erased; it then has no header.
  struct Occupant {
    std::size_t position;
    Slot slot;
    std::optional<ObjectHeader> header;
  };

  std::optional<Occupant> find_occupant(const Probe& probe, PairWords words);
  std::optional<Occupant> examine_slot(const Probe& probe, Slot slot);
  // Returns why the key's version is not `expected`, or nullopt if it is.
  std::optional<Commit::Outcome> check_condition(const Probe& probe, PairWords words,
                                                 const std::optional<Occupant>& occupant,
                                                 Version expected);
  Commit replace(const Probe& probe, const Occupant& occupant, Slot object, bool is_unconditional);
  Commit insert(const Probe& probe, PairWords words, Slot object);
  Commit displace_page(const Probe& probe, PairWords words, std::uint32_t page_positions);
  bool is_majority_tenant(const Probe& probe, PairWords words);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  bool absorbs_writes_;
  const DamageReporter& damage_;
  PrefixBuffer prefix_;
};

}  // namespace rackpool
