#include "recovery/consistency_check.h"

#include <algorithm>

#include "base/errors.h"
#include "heap/segment_table.h"
#include "index/index_scan.h"
#include "index/object_reader.h"

namespace rackpool {
namespace {

constexpr std::size_t kMaxListedProblems = 100;
constexpr int kMaxConfirmationAttempts = 100;

// Null if there is no problem.
using Problem = const char*;

class Checker {
 public:
  Checker(Port& port, const Layout& layout) : port_(port), layout_(layout), ranges_(port) {}

  CheckReport run() {
    std::uint64_t lost_count = 0;
    scan_buckets(
        port_, layout_.index,
        [this](std::uint64_t word) { return word != layout_.parameters.empty_slot_word; },
        [&](PoolOffset slot_offset, std::uint64_t word) {
          if (is_lost_slot(layout_, word)) {
            ++lost_count;
          } else {
            check_slot({slot_offset, Slot(word)});
          }
        });
    if (lost_count != 0) {
      ++report_.problem_count;
      report_.problems.insert(report_.problems.begin(),
                              concatenate(lost_count, " index slots have lost their memory"));
    }
    check_overlaps();
    return std::move(report_);
  }

 private:
  struct Reference {
    PoolOffset slot_offset;
    Slot slot;
  };

  void check_slot(const Reference& reference) {
    if (reference.slot.is_tentative()) {
      ++report_.tentative_count;
      return;
    }
    ++(reference.slot.get_kind() == ObjectKind::page ? report_.page_count : report_.value_count);
    report_.referenced_bytes += reference.slot.get_block_bytes();
    references_.push_back(reference);
    if (find_problem(reference) == nullptr) return;
    confirm(reference, [&] { return is_linked(reference) ? find_problem(reference) : nullptr; });
  }

  void check_overlaps() {
    std::ranges::sort(references_, {},
                      [](const Reference& reference) { return reference.slot.get_offset(); });
    for (std::size_t index = 1; index < references_.size(); ++index) {
      const Reference& first = references_[index - 1];
      const Reference& second = references_[index];
      if (first.slot.get_offset() + first.slot.get_block_bytes() <= second.slot.get_offset())
        continue;
      confirm(second, [&] {
        return is_linked(first) && is_linked(second) ? "overlaps another block" : nullptr;
      });
    }
  }

  // The checker holds no read section, so a block can be reused while it is examined. A problem is
  // real only if no grace period can have ended during the examination that found it.
  template <typename Examination>
  void confirm(const Reference& reference, Examination examine) {
    for (int attempt = 0; attempt < kMaxConfirmationAttempts; ++attempt) {
      const std::uint64_t epoch = port_.load_word(layout_.epoch);
      const Problem problem = examine();
      if (problem == nullptr) return;
      if (port_.load_word(layout_.safe_epoch) > epoch + layout_.parameters.incoherence_bound &&
          attempt + 1 < kMaxConfirmationAttempts) {
        continue;
      }
      if (report_.problem_count++ < kMaxListedProblems) {
        report_.problems.push_back(concatenate(
            "the ", reference.slot.get_kind() == ObjectKind::page ? "page" : "value",
            " at pool offset ", to_integer(reference.slot.get_offset()), " (index slot ",
            (reference.slot_offset - layout_.index.offset) / kWordBytes, ") ", problem));
      }
      return;
    }
  }

  bool is_linked(const Reference& reference) {
    return port_.load_word(reference.slot_offset) == reference.slot.get_word();
  }

  Problem find_problem(const Reference& reference) {
    const Slot slot = reference.slot;
    if (!slot.is_in_bounds(layout_)) return "lies outside the segments";
    const Permission permission = Permission::decode(port_.load_word(
        layout_.geometry.get_permission_offset(layout_.get_segment_id(slot.get_offset()))));
    if (permission == Permission{}) return "lies in a free segment";
    if (get_kind(permission) != slot.get_kind()) return "lies in a segment of the other kind";

    const std::optional<IdentifiedObject> object = load_identity(port_, layout_, slot, prefix_);
    if (!object) return "has a damaged header or key";
    if (!object->probe.buckets.contains(reference.slot_offset)) return "is in the wrong bucket";
    if (object->header.value_size != 0) {
      value_.resize(object->header.value_size);
      RangeReader::Request request{slot, object->header,
                                   object->header.compute_identity(object->probe.hash), 0, value_};
      ranges_.read({&request, 1});
      if (!request.is_intact) return "has damaged bytes";
    }
    return has_duplicate(reference, object->probe) ? "shares its key with another slot" : nullptr;
  }

  bool has_duplicate(const Reference& reference, const Probe& probe) {
    std::array<std::uint64_t, kPairSlotCount> words;
    port_.load_word_lines(probe.buckets.lines, words);
    for (std::uint32_t matches = match_tag(words, probe.tag); matches != 0;
         matches &= matches - 1) {
      const auto position = static_cast<std::size_t>(std::countr_zero(matches));
      const Slot other(words[position]);
      if (probe.buckets.get_slot_offset(position) == reference.slot_offset ||
          !other.is_in_bounds(layout_)) {
        continue;
      }
      PrefixBuffer buffer;
      if (match_object(probe, other, load_prefix(port_, other, buffer)) && is_linked(reference)) {
        return true;
      }
    }
    return false;
  }

  Port& port_;
  const Layout& layout_;
  RangeReader ranges_;
  PrefixBuffer prefix_;
  std::vector<std::byte> value_;
  std::vector<Reference> references_;
  CheckReport report_;
};

}  // namespace

CheckReport check_consistency(Port& port, const Layout& layout) {
  return Checker(port, layout).run();
}

}  // namespace rackpool
