#include "qualification/torture/checks/register_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace rackpool::torture {
namespace {

// Value ids have this bit clear.
constexpr std::uint64_t kEraseIdBit = std::uint64_t{1} << 63;
constexpr std::size_t kMaxDescribedPeriodCount = 12;
// Bounds the memory of a key on which some call is always running.
constexpr std::size_t kMaxOverlapCount = 1024;

bool is_write(const Record& call) {
  return call.kind != RecordKind::read &&
         (call.outcome == Outcome::ok || call.outcome == Outcome::unknown);
}

bool is_absence(const Record& observation) { return observation.outcome == Outcome::not_found; }

// Answers "the greatest value among the entries whose time is below a limit".
class PrefixMaximum {
 public:
  void add_entry(Timestamp time, Timestamp value, const void* owner = nullptr) {
    entries_.push_back({time, value, owner});
  }

  void build() {
    std::ranges::sort(entries_, {}, &Entry::time);
    for (std::size_t i = 1; i < entries_.size(); ++i) {
      const Entry& previous = entries_[i - 1];
      Entry& entry = entries_[i];
      entry.second_value = std::max(previous.second_value, std::min(previous.value, entry.value));
      if (previous.value > entry.value) {
        entry.value = previous.value;
        entry.owner = previous.owner;
      }
    }
  }

  // Ignores the entry of `excluded_owner`, if that is set.
  [[nodiscard]] std::optional<Timestamp> find_before(Timestamp limit,
                                                     const void* excluded_owner = nullptr) const {
    const auto next = std::ranges::lower_bound(entries_, limit, {}, &Entry::time);
    if (next == entries_.begin()) return std::nullopt;
    const Entry& entry = *std::prev(next);
    return excluded_owner != nullptr && entry.owner == excluded_owner ? entry.second_value
                                                                      : entry.value;
  }

  // Returns the first time of an entry whose value exceeds `value`, or kMaxTimestamp.
  [[nodiscard]] Timestamp find_time_above(Timestamp value) const {
    const auto entry = std::ranges::upper_bound(entries_, value, {}, &Entry::value);
    return entry == entries_.end() ? kMaxTimestamp : entry->time;
  }

 private:
  // After `build`, the values are the two greatest up to this entry.
  struct Entry {
    Timestamp time;
    Timestamp value;
    const void* owner;
    Timestamp second_value = kMinTimestamp;
  };
  std::vector<Entry> entries_;
};

}  // namespace

// Says which periods were certainly over at a given time.
class RegisterChecker::Precedence {
 public:
  explicit Precedence(const RegisterChecker& checker) {
    for (const auto& [id, period] : checker.periods_) {
      if (period.is_certain) writes_.add_entry(period.earliest_end, period.latest_start, &period);
    }
    for (const Record& observation : checker.observations_) {
      (is_absence(observation) ? absences_ : presences_)
          .add_entry(observation.end, observation.start);
    }
    writes_.build();
    absences_.build();
    presences_.build();
  }

  // A value (or an absence) whose last time is below the result was superseded before `time`.
  [[nodiscard]] Timestamp get_threshold(bool is_value, Timestamp time) const {
    return std::max(writes_.find_before(time).value_or(kMinTimestamp),
                    (is_value ? absences_ : presences_).find_before(time).value_or(kMinTimestamp));
  }

  // The same for the state that `period` directly follows. Every other write that had ended when
  // `period` was last seen precedes it.
  [[nodiscard]] Timestamp get_predecessor_threshold(bool is_value, const Period& period) const {
    return std::max(get_threshold(is_value, period.write.start),
                    writes_.find_before(period.latest_start, &period).value_or(kMinTimestamp));
  }

  // Returns a time by which the value of `period` was superseded, or kMaxTimestamp.
  [[nodiscard]] Timestamp find_supersession_time(const Period& period) const {
    return std::min(writes_.find_time_above(period.get_last_time()),
                    absences_.find_time_above(period.get_last_time()));
  }

 private:
  PrefixMaximum writes_;
  PrefixMaximum absences_;
  PrefixMaximum presences_;
};

std::optional<Violation> RegisterChecker::advance(Timestamp watermark, const Timeline& timeline) {
  if (erase_count_ == 0) {
    const Record initial{.start = kMinTimestamp, .end = kMinTimestamp, .kind = RecordKind::erase};
    periods_.emplace(kEraseIdBit | erase_count_++,
                     Period{initial, kMinTimestamp, kMinTimestamp, true});
  }
  admit_writes(watermark, timeline);
  Finding finding = admit_reads(watermark, timeline);
  if (!finding) finding = link_chains(watermark);
  if (!finding) finding = check_zones();
  if (!finding) finding = check_consumers(RecordKind::insert, watermark);
  if (!finding) finding = check_consumers(RecordKind::erase, watermark);
  if (finding) return Violation{Check::linearizability, *finding};
  if (auto violation = check_causes(timeline)) return violation;
  forget_superseded(watermark, timeline);
  return std::nullopt;
}

void RegisterChecker::admit_writes(Timestamp watermark, const Timeline& timeline) {
  std::erase_if(pending_calls_, [&](const Record& call) {
    if (!is_write(call) || call.start >= watermark) return false;
    const bool is_certain = call.outcome == Outcome::ok;
    const std::uint64_t id =
        call.kind == RecordKind::erase ? kEraseIdBit | erase_count_++ : call.value;
    Period& period =
        periods_[id] = {call, call.start, is_certain ? call.end : kMaxTimestamp, is_certain};
    period.is_predecessor_missing = has_expected_value(call);
    return true;
  });
  for (auto& [id, period] : periods_) {
    if (period.is_predecessor_missing)
      period.is_predecessor_missing = !periods_.contains(period.write.expected);
    // An interrupted write takes effect before its incarnation is revoked, or never.
    if (period.write.outcome != Outcome::unknown) continue;
    period.earliest_end =
        std::min(period.earliest_end, timeline.get_revocation_time(period.write.incarnation));
  }
}

RegisterChecker::Finding RegisterChecker::admit_reads(Timestamp watermark,
                                                      const Timeline& timeline) {
  const auto decided = std::ranges::partition(
      pending_calls_, [&](const Record& call) { return is_write(call) || call.end >= watermark; });
  // In this order a conflict follows the reads that bound its expected value.
  std::ranges::sort(decided, {}, &Record::end);
  for (const Record& call : decided) {
    if (call.outcome == Outcome::ok) {
      if (Finding finding = admit_value_read(call)) return finding;
    } else if (!has_expected_value(call) || call.outcome != Outcome::conflict) {
      observations_.push_back(call);
    } else if (Finding finding = admit_conflict(call)) {
      return finding;
    }
  }
  pending_calls_.erase(decided.begin(), decided.end());
  // The slot of a destroyed header stays, so its key reads as corrupt whenever it is absent.
  const auto is_absent_or_damaged = [&](const Record& call) {
    return call.variant != 0 ||
           (call.outcome == Outcome::corrupt && has_exposed_value(call.end, timeline));
  };
  if (std::ranges::any_of(observations_, is_absent_or_damaged)) {
    std::vector<Record> calls;
    std::ranges::copy_if(observations_, std::back_inserter(calls), is_absent_or_damaged);
    std::erase_if(observations_, is_absent_or_damaged);
    const Precedence precedence(*this);
    for (Record& call : calls) {
      call.variant = 0;
      const auto is_absent_during_call = [&](const auto& entry) {
        const Period& period = entry.second;
        return !period.is_value() && period.write.start <= call.end &&
               period.get_last_time() >= precedence.get_threshold(false, call.start);
      };
      const bool is_explained = call.outcome == Outcome::corrupt
                                    ? std::ranges::any_of(periods_, is_absent_during_call)
                                    : has_damaged_cause(call, precedence, timeline);
      if (!is_explained) observations_.push_back(call);
    }
  }
  return std::nullopt;
}

bool RegisterChecker::has_exposed_value(Timestamp time, const Timeline& timeline) const {
  return has_forgotten_exposed_value_ || std::ranges::any_of(periods_, [&](const auto& entry) {
           const Period& period = entry.second;
           return period.is_value() && period.write.start <= time &&
                  timeline.is_damage_possible(period.write, time);
         });
}

bool RegisterChecker::has_damaged_cause(const Record& call, const Precedence& precedence,
                                        const Timeline& timeline) const {
  const Timestamp threshold = precedence.get_threshold(true, call.start);
  return std::ranges::any_of(periods_, [&](const auto& entry) {
    const Period& period = entry.second;
    return period.is_value() && period.write.start <= call.end &&
           period.get_last_time() >= threshold &&
           timeline.is_damage_possible(period.write, call.end);
  });
}

RegisterChecker::Finding RegisterChecker::admit_value_read(const Record& read) {
  const auto found = periods_.find(read.value);
  if (found == periods_.end() || read.end < found->second.write.start) {
    return fmt::format("a read returned a value that was superseded or not published: {}{}",
                       describe_record(read), describe_periods(read.start, read.end));
  }
  Period& period = found->second;
  if (period.write.version == 0) period.write.version = read.version;
  if (period.write.version != read.version) {
    return fmt::format("a value changed its version: {}\n  written by {}", describe_record(read),
                       describe_record(period.write));
  }
  period.is_certain = true;
  period.latest_start = std::max(period.latest_start, read.start);
  period.earliest_end = std::min(period.earliest_end, read.end);
  return std::nullopt;
}

RegisterChecker::Finding RegisterChecker::admit_conflict(const Record& replace) {
  const auto found = periods_.find(replace.expected);
  if (found == periods_.end() || !found->second.is_certain ||
      found->second.earliest_end >= replace.start) {
    return std::nullopt;
  }
  Period& expected = found->second;
  expected.ended_by = std::min(expected.ended_by, replace.end);
  const bool has_cause = std::ranges::any_of(periods_, [&](const auto& entry) {
    const Period& other = entry.second;
    return &other != &expected && other.write.start <= replace.end &&
           other.earliest_end >= expected.latest_start;
  });
  if (has_cause) return std::nullopt;
  return fmt::format("a conditional write was refused although its version was current: {}{}",
                     describe_record(replace), describe_periods(replace.start, replace.end));
}

RegisterChecker::Finding RegisterChecker::link_chains(Timestamp watermark) {
  std::vector<Period*> unlinked;
  for (auto& [id, period] : periods_) {
    period.successor = nullptr;
    period.has_predecessor = false;
    if (period.is_certain && has_expected_value(period.write)) unlinked.push_back(&period);
  }
  while (!unlinked.empty()) {
    Period& period = *unlinked.back();
    unlinked.pop_back();
    const auto found = periods_.find(period.write.expected);
    // Until then, a write that starts after `watermark` can still be the predecessor.
    const bool has_ended = period.earliest_end < watermark || watermark == kMaxTimestamp;
    if ((period.is_predecessor_missing && has_ended) ||
        (found != periods_.end() && found->second.successor != nullptr)) {
      return fmt::format("a conditional write replaced a value that was not current: {}{}",
                         describe_record(period.write),
                         describe_periods(period.write.start, period.earliest_end));
    }
    if (found == periods_.end()) continue;
    Period& predecessor = found->second;
    if (!std::exchange(predecessor.is_certain, true) && has_expected_value(predecessor.write)) {
      unlinked.push_back(&predecessor);
    }
    predecessor.successor = &period;
    predecessor.latest_start = std::max(predecessor.latest_start, period.write.start);
    period.has_predecessor = true;
  }
  return std::nullopt;
}

RegisterChecker::Finding RegisterChecker::check_zones() const {
  // From `begin` to `end` a forward zone must be current throughout, a backward zone at one
  // instant.
  struct Zone {
    Timestamp begin;
    Timestamp end;
    const Record* call;
  };
  std::vector<Zone> forward_zones;
  std::vector<Zone> backward_zones;
  for (const auto& [id, first] : periods_) {
    if (!first.is_certain || first.has_predecessor) continue;
    Timestamp latest_start = kMinTimestamp;
    Timestamp earliest_end = kMaxTimestamp;
    for (const Period* period = &first; period != nullptr; period = period->successor) {
      if (period->earliest_end < std::max(latest_start, period->write.start) ||
          period->latest_start > period->ended_by) {
        return fmt::format("a value was seen outside the period in which it could be current: {}{}",
                           describe_record(period->write),
                           describe_periods(period->write.start, period->get_last_time()));
      }
      latest_start = std::max(latest_start, period->latest_start);
      earliest_end = std::min(earliest_end, period->earliest_end);
    }
    (earliest_end < latest_start ? forward_zones : backward_zones)
        .push_back({std::min(earliest_end, latest_start), std::max(earliest_end, latest_start),
                    &first.write});
  }
  for (const Record& observation : observations_) {
    if (is_absence(observation)) {
      backward_zones.push_back({observation.start, observation.end, &observation});
    }
  }

  const auto describe = [&](const Zone& outer, const Zone& inner) {
    return fmt::format(
        "a value was current from {} to {}, but another state intervened\n  value: "
        "{}\n  other: {}{}",
        format_timestamp(outer.begin), format_timestamp(outer.end), describe_record(*outer.call),
        describe_record(*inner.call), describe_periods(inner.begin, inner.end));
  };
  std::ranges::sort(forward_zones, {}, &Zone::begin);
  for (std::size_t i = 1; i < forward_zones.size(); ++i) {
    if (forward_zones[i].begin < forward_zones[i - 1].end) {
      return describe(forward_zones[i - 1], forward_zones[i]);
    }
  }
  for (const Zone& zone : backward_zones) {
    const auto next = std::ranges::lower_bound(forward_zones, zone.begin, {}, &Zone::begin);
    if (next != forward_zones.begin() && zone.end < std::prev(next)->end) {
      return describe(*std::prev(next), zone);
    }
  }
  return std::nullopt;
}

std::optional<Violation> RegisterChecker::check_causes(const Timeline& timeline) const {
  if (observations_.empty()) return std::nullopt;
  const Precedence precedence(*this);
  PrefixMaximum values;
  PrefixMaximum absences;
  for (const auto& [id, period] : periods_) {
    (period.is_value() ? values : absences).add_entry(period.write.start, period.get_last_time());
  }
  values.build();
  absences.build();

  for (const Record& call : observations_) {
    if (call.start < retention_start_) continue;
    const bool needs_value = !is_absence(call);
    const Timestamp threshold = precedence.get_threshold(needs_value, call.start);
    if (call.outcome == Outcome::corrupt && !has_damaged_cause(call, precedence, timeline)) {
      return Violation{Check::damage_containment,
                       fmt::format("a value that no wild store could reach is corrupt: {}{}",
                                   describe_record(call), describe_periods(call.start, call.end))};
    }
    const auto last_time = (needs_value ? values : absences).find_before(call.end + 1);
    if (!last_time || *last_time < threshold) {
      return Violation{Check::linearizability,
                       fmt::format("a call found the key {}, which no write explains: {}{}",
                                   needs_value ? "present" : "absent", describe_record(call),
                                   describe_periods(call.start, call.end))};
    }
  }
  return std::nullopt;
}

// Matches consumers in the order of their ends, each with the available period that expires first.
RegisterChecker::Finding RegisterChecker::check_consumers(RecordKind kind,
                                                          Timestamp watermark) const {
  const bool needs_value = kind == RecordKind::erase;
  std::vector<const Period*> consumers;
  std::vector<const Period*> candidates;
  for (const auto& [id, period] : periods_) {
    if (period.write.kind == kind && !has_expected_value(period.write) && period.is_certain &&
        period.earliest_end < watermark && period.write.start >= retention_start_ &&
        period.write.start != kMinTimestamp) {
      consumers.push_back(&period);
    } else if (period.is_value() == needs_value && period.successor == nullptr) {
      candidates.push_back(&period);
    }
  }
  if (consumers.empty()) return std::nullopt;
  std::ranges::sort(consumers, {}, &Period::earliest_end);
  std::ranges::sort(candidates, {}, &Period::latest_start);

  const Precedence precedence(*this);
  std::multiset<Timestamp> available;
  auto candidate = candidates.begin();
  for (const Period* consumer : consumers) {
    for (; candidate != candidates.end() && (*candidate)->latest_start <= consumer->earliest_end;
         ++candidate) {
      available.insert((*candidate)->get_last_time());
    }
    const auto match =
        available.lower_bound(precedence.get_predecessor_threshold(needs_value, *consumer));
    if (match == available.end()) {
      return fmt::format("a call succeeded although the key cannot have been {}: {}{}",
                         needs_value ? "present" : "absent", describe_record(consumer->write),
                         describe_periods(consumer->write.start, consumer->earliest_end));
    }
    available.erase(match);
  }
  return std::nullopt;
}

// Returns the start of the chain of overlapping calls that reaches `time`. They compete for the
// same values and absences, so they are decided together.
Timestamp RegisterChecker::find_overlap_start(Timestamp time) const {
  // Pairs of end and start.
  std::vector<std::pair<Timestamp, Timestamp>> intervals;
  const Precedence precedence(*this);
  for (const auto& [id, period] : periods_) {
    // Until it is superseded, a later call can read or consume it, and so reorder earlier calls.
    const bool is_open =
        period.get_last_time() >= precedence.get_threshold(period.is_value(), time);
    if (period.write.start < time)
      intervals.emplace_back(is_open ? kMaxTimestamp : period.earliest_end, period.write.start);
  }
  for (const Record& call : observations_) {
    if (call.start < time) intervals.emplace_back(call.end, call.start);
  }
  if (intervals.size() > kMaxOverlapCount) {
    std::ranges::nth_element(intervals, intervals.begin() + kMaxOverlapCount, std::greater{},
                             &std::pair<Timestamp, Timestamp>::second);
    intervals.resize(kMaxOverlapCount);
  }
  std::ranges::sort(intervals, std::greater{});
  for (const auto& [end, start] : intervals) {
    if (end >= time) time = std::min(time, start);
  }
  return time;
}

void RegisterChecker::forget_superseded(Timestamp watermark, const Timeline& timeline) {
  Timestamp earliest_undecided = watermark;
  for (const Record& call : pending_calls_) {
    earliest_undecided = std::min(earliest_undecided, call.start);
  }
  for (const auto& [id, period] : periods_) {
    if (period.is_certain && period.earliest_end >= watermark) {
      earliest_undecided = std::min(earliest_undecided, period.write.start);
    }
  }
  has_undecided_calls_ = earliest_undecided < watermark || !pending_calls_.empty();
  retention_start_ = std::max(retention_start_, find_overlap_start(earliest_undecided));

  const Precedence precedence(*this);
  const Timestamp value_threshold = precedence.get_threshold(true, retention_start_);
  const Timestamp absence_threshold = precedence.get_threshold(false, retention_start_);
  std::erase_if(periods_, [&](const auto& entry) {
    const Period& period = entry.second;
    const bool is_forgotten =
        watermark == kMaxTimestamp ||
        period.get_last_time() < (period.is_value() ? value_threshold : absence_threshold);
    if (is_forgotten && period.is_value() &&
        timeline.is_damage_possible(period.write, kMaxTimestamp)) {
      has_forgotten_exposed_value_ = true;
      exposed_values_.push_back({period.write, precedence.find_supersession_time(period)});
    }
    return is_forgotten;
  });
  std::erase_if(observations_, [&](const Record& call) {
    return watermark == kMaxTimestamp || call.end < retention_start_;
  });
}

// Lists the writes nearest to an interval.
std::string RegisterChecker::describe_periods(Timestamp start, Timestamp end) const {
  std::vector<const Period*> periods;
  for (const auto& [id, period] : periods_) {
    if (period.write.start <= end) periods.push_back(&period);
  }
  std::ranges::sort(periods, {}, [](const Period* period) { return period->write.start; });
  const auto earlier_count = std::ranges::count_if(
      periods, [&](const Period* period) { return period->write.start < start; });
  const std::size_t first =
      std::max<std::ptrdiff_t>(earlier_count - (kMaxDescribedPeriodCount / 2), 0);
  std::string text;
  for (std::size_t i = first; i < std::min(periods.size(), first + kMaxDescribedPeriodCount); ++i) {
    text += fmt::format("\n  nearby: {}; last seen at {}", describe_record(periods[i]->write),
                        format_timestamp(periods[i]->latest_start));
  }
  return text;
}

}  // namespace rackpool::torture
