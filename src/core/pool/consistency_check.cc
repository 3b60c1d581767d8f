#include "core/pool/consistency_check.h"

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/heap/segment_table.h"
#include "core/index/damage_reporter.h"
#include "core/index/index_scan.h"
#include "core/index/key_buckets.h"
#include "core/index/object_reader.h"
#include "core/index/transaction_table.h"
#include "core/layout/level_directory.h"

namespace rackpool {
namespace {

constexpr std::size_t kMaxListedProblems = 100;
// A batch of objects takes four round trips, and ends at either limit.
constexpr std::size_t kMaxBatchSize = 256;
constexpr std::size_t kMaxBatchBytes = std::size_t{256} << 10;
constexpr int kMaxConfirmationAttempts = 100;

// Null if there is no problem.
using Problem = const char*;

class Checker {
 public:
  Checker(Port& port, const Layout& layout) : port_(port), layout_(layout), ranges_(port) {}

  CheckReport check_pool() {
    if (const Status status = LevelDirectory(layout_).refresh(port_); !status) {
      ++report_.problem_count;
      report_.problems.push_back(status.error().message);
    }
    std::uint64_t lost_count = 0;
    scan_index(
        port_, layout_, [](std::uint64_t) { return true; },
        [&](PoolOffset slot_offset, std::uint64_t word) {
          if (word == layout_.get_empty_word(slot_offset)) return;
          if (word == 0) {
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
    check_batch();
    check_overlaps();
    return std::move(report_);
  }

 private:
  struct Reference {
    PoolOffset slot_offset;
    Slot slot;
  };

  struct Finding {
    Reference reference;
    Problem problem = nullptr;
    // Valid until the next call of `find_problems`.
    std::optional<IdentifiedObject> object;
  };

  void check_slot(const Reference& reference) {
    if (reference.slot.is_tentative()) {
      ++report_.tentative_count;
      confirm_problem(reference, [&] {
        const auto& [offset, slot] = reference;
        const bool is_damaged =
            slot.is_marker() ? TransactionTable(port_, layout_).is_damaged_marker(offset, slot)
                             : !slot.is_in_bounds(layout_);
        return is_damaged ? "has a damaged tentative slot" : nullptr;
      });
      return;
    }
    ++(reference.slot.get_kind() == ObjectKind::page ? report_.page_count : report_.value_count);
    report_.referenced_bytes += reference.slot.get_block_bytes();
    references_.push_back(reference);
    batch_.push_back({reference});
    batch_bytes_ += reference.slot.get_block_bytes();
    if (batch_.size() == kMaxBatchSize || batch_bytes_ >= kMaxBatchBytes) check_batch();
  }

  void check_batch() {
    find_problems(batch_);
    for (const Finding& finding : batch_) {
      if (finding.problem == nullptr) continue;
      if (const Slot slot = finding.reference.slot;
          slot.get_kind() == ObjectKind::page && may_be_lost_page(port_, slot.get_offset())) {
        --report_.page_count;
        continue;
      }
      confirm_problem(finding.reference, [&] {
        Finding repeated{finding.reference};
        if (is_linked(finding.reference)) find_problems({&repeated, 1});
        return repeated.problem;
      });
    }
    batch_.clear();
    batch_bytes_ = 0;
  }

  void check_overlaps() {
    std::ranges::sort(references_, {},
                      [](const Reference& reference) { return reference.slot.get_offset(); });
    for (std::size_t index = 1; index < references_.size(); ++index) {
      const Reference& first = references_[index - 1];
      const Reference& second = references_[index];
      if (first.slot.get_offset() + first.slot.get_block_bytes() <= second.slot.get_offset())
        continue;
      confirm_problem(second, [&] {
        return is_linked(first) && is_linked(second) ? "overlaps another block" : nullptr;
      });
    }
  }

  // The checker holds no read section, so a block can be reused while it is examined. A problem is
  // real only if no grace period can have ended during the examination that found it.
  template <typename Examination>
  void confirm_problem(const Reference& reference, Examination examine) {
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

  // Each step takes one round trip, and passes on the objects that have no problem so far.
  void find_problems(std::span<Finding> findings) {
    std::vector<Finding*> remaining;
    for (Finding& finding : findings) {
      if (finding.reference.slot.is_in_bounds(layout_)) {
        remaining.push_back(&finding);
      } else {
        finding.problem = finding.reference.slot.get_offset() == PoolOffset{0}
                              ? "has a damaged header or key"
                              : "lies outside the segments";
      }
    }
    for (const auto step : {&Checker::check_permissions, &Checker::check_headers,
                            &Checker::check_values, &Checker::check_buckets}) {
      if (remaining.empty()) return;
      (this->*step)(remaining);
      std::erase_if(remaining, [](const Finding* finding) { return finding->problem != nullptr; });
    }
  }

  void check_permissions(std::span<Finding* const> findings) {
    std::vector<WordOperation> loads;
    for (const Finding* finding : findings) {
      const SegmentId segment = layout_.get_segment_id(finding->reference.slot.get_offset());
      loads.push_back({.offset = layout_.geometry.get_permission_offset(segment)});
    }
    port_.execute_by_shard(loads);
    for (std::size_t index = 0; index < findings.size(); ++index) {
      const Permission permission = Permission::decode(loads[index].result);
      if (permission == Permission{}) {
        findings[index]->problem = "lies in a free segment";
      } else if (Segment{{}, permission}.is_malformed(layout_.geometry)) {
        findings[index]->problem = "lies in a segment whose permission word is damaged";
      } else if (permission.holds_index() ||
                 get_kind(permission) != findings[index]->reference.slot.get_kind()) {
        findings[index]->problem = "lies in a segment of the other kind";
      } else if (permission.owner == Incarnation::none &&
                 to_integer(findings[index]->reference.slot.get_offset()) %
                         layout_.geometry.get_segment_bytes() >=
                     permission.sealed_bytes) {
        findings[index]->problem = "lies past the end of its closed segment";
      }
    }
  }

  void check_headers(std::span<Finding* const> findings) {
    std::vector<CachedLoad> loads;
    for (const Finding* finding : findings) {
      const Slot slot = finding->reference.slot;
      const std::size_t size = std::min<std::size_t>(kMaxPrefixBytes, slot.get_block_bytes());
      loads.push_back({slot.get_offset(), std::span(prefixes_[loads.size()]).first(size), true});
    }
    port_.load_batch(loads);
    for (std::size_t index = 0; index < findings.size(); ++index) {
      Finding& finding = *findings[index];
      finding.object = identify_object(layout_, finding.reference.slot, loads[index].output);
      if (!finding.object) {
        finding.problem = "has a damaged header or key";
      } else if (!is_slot_of_key(layout_, get_checked(finding.object).probe,
                                 finding.reference.slot_offset)) {
        finding.problem = "is in the wrong bucket";
      }
    }
  }

  void check_values(std::span<Finding* const> findings) {
    std::vector<Finding*> nonempty;
    std::vector<RangeReader::Request> requests;
    MutableBytes space = values_;
    for (Finding* finding : findings) {
      const auto& [header, probe] = get_checked(finding->object);
      if (header.value_size == 0) continue;
      nonempty.push_back(finding);
      requests.push_back({finding->reference.slot, header, header.compute_identity(probe.hash), 0,
                          space.first(header.value_size)});
      space = space.subspan(header.value_size);
    }
    ranges_.read(requests);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (!requests[index].is_intact) nonempty[index]->problem = "has damaged bytes";
    }
  }

  void check_buckets(std::span<Finding* const> findings) {
    const std::size_t level_count = layout_.levels->get_level_count();
    const std::size_t line_count = 2 * level_count;
    std::vector<PoolOffset> lines(findings.size() * line_count);
    for (std::size_t index = 0; index < findings.size(); ++index) {
      list_key_lines(layout_, get_checked(findings[index]->object).probe, level_count,
                     &lines[index * line_count]);
    }
    std::vector<std::uint64_t> words(lines.size() * kWordsPerLine);
    port_.load_word_lines(lines, words);
    for (std::size_t index = 0; index < findings.size(); ++index) {
      Finding& finding = *findings[index];
      if (has_duplicate(finding.reference, get_checked(finding.object).probe,
                        {&lines[index * line_count], line_count},
                        {&words[index * line_count * kWordsPerLine], line_count * kWordsPerLine})) {
        finding.problem = "shares its key with another slot";
      }
    }
  }

  bool has_duplicate(const Reference& reference, const Probe& probe, KeyLines lines,
                     KeyWords words) {
    for (PositionMask matches = match_key_tag(words, probe.tag); matches != 0;
         matches &= matches - 1) {
      const auto position = static_cast<std::size_t>(std::countr_zero(matches));
      const Slot other(words[position]);
      if (get_slot_offset(lines, position) == reference.slot_offset ||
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
  std::vector<Finding> batch_;
  std::size_t batch_bytes_ = 0;
  std::vector<PrefixBuffer> prefixes_{kMaxBatchSize};
  // A header has 21 bits for the size, and a block holds its whole value.
  std::vector<std::byte> values_{kMaxBatchBytes + 2 * kMaxValueBytes};
  std::vector<Reference> references_;
  CheckReport report_;
};

}  // namespace

CheckReport check_consistency(Port& port, const Layout& layout) {
  return Checker(port, layout).check_pool();
}

}  // namespace rackpool
