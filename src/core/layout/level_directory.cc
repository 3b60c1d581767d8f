#include "core/layout/level_directory.h"

#include "core/base/errors.h"

namespace rackpool {
namespace {

constexpr int kValueBits = 40;
// A part of a table that fits the stack.
using WordChunk = std::array<std::uint64_t, 512>;

// The check is neither zero nor all-ones.
std::uint64_t encode_word(std::uint64_t index, std::uint64_t value) {
  const std::uint64_t check = mix_bits(mix_bits(index + 1) + value) >> (kValueBits + 2) << 2 | 1;
  return check << kValueBits | value;
}

// Returns the higher valid value of two replicas of the word at `index`.
std::optional<std::uint64_t> decode_word(std::uint64_t index, std::uint64_t first,
                                         std::uint64_t second = 0) {
  std::optional<std::uint64_t> result;
  for (const std::uint64_t word : {first, second}) {
    const std::uint64_t value = word % (std::uint64_t{1} << kValueBits);
    if (word == encode_word(index, value)) result = std::max(result.value_or(0), value);
  }
  return result;
}

// Returns the lines of `chunk` that hold `word_count` words, or all of it.
std::span<std::uint64_t> get_lines(WordChunk& chunk, std::uint64_t word_count) {
  return std::span(chunk).first(std::min(chunk.size(), round_up(word_count, kWordsPerLine)));
}

tl::unexpected<Error> make_damage_error() {
  return make_error(ErrorCode::corrupt,
                    "both replicas of the directory of the index's levels are damaged; "
                    "'rackpool restore' rebuilds it");
}

}  // namespace

std::uint64_t LevelDirectory::encode(LevelState state) { return encode_word(0, state.pack()); }

Status LevelDirectory::refresh(Port& port) const {
  std::uint64_t last_word = 0;
  Status status = refresh([&](PoolOffset offset, std::span<std::uint64_t> words) {
    port.load_words(offset, words);
    last_word = words.back();
  });
  if (last_word != kAllOnes)
    RACKPOOL_EVENT(levels_loaded, to_integer(port.get_incarnation()), levels_.get_level_count());
  return status;
}

// The words of a line are loaded in any order, so the bucket counts need a second load.
Status LevelDirectory::refresh(const WordReader& read_words) const {
  std::array<std::array<std::uint64_t, kWordsPerLine>, 2> lines{};
  const auto load_lines = [&] {
    for (const int replica : {0, 1}) read_words(layout_.level_directories[replica], lines[replica]);
  };
  const auto get_value = [&](std::size_t index) {
    return decode_word(index, lines[0][index], lines[1][index]);
  };
  const auto raise_known_state = [this](LevelState state) {
    for (std::uint64_t known = levels_.state_.load();
         known < state.pack() && !levels_.state_.compare_exchange_weak(known, state.pack());) {
    }
  };
  load_lines();
  const std::optional<std::uint64_t> packed_state = get_value(0);
  if (!packed_state) {
    if (levels_.has_further_levels() || !has_index_segment(read_words)) return {};
    return make_damage_error();
  }
  const LevelState state = LevelState::unpack(*packed_state);
  if (state.level_count > levels_.get_level_count()) load_lines();
  for (std::size_t level = levels_.get_level_count(); level < state.level_count; ++level) {
    const std::uint64_t bucket_count = level < kMaxLevelCount ? get_value(level).value_or(0) : 0;
    const std::uint64_t begin = levels_.get_first_segment(level);
    const std::uint64_t end = begin + levels_.count_segments(bucket_count);
    if (bucket_count < 2 || end > layout_.geometry.get_segment_capacity() ||
        !load_segments(read_words, begin, end)) {
      raise_known_state({level, false, levels_.get_first_bucket(level) * kKeysPerBucket});
      return make_damage_error();
    }
    levels_.first_buckets_[level + 1] = levels_.get_first_bucket(level) + bucket_count;
    levels_.first_segments_[level + 1] = end;
  }
  raise_known_state(state);
  return {};
}

bool LevelDirectory::load_segments(const WordReader& read_words, std::uint64_t begin,
                                   std::uint64_t end) const {
  std::array<WordChunk, 2> chunks;
  for (std::uint64_t first = begin - begin % kWordsPerLine; first < end;
       first += chunks[0].size()) {
    for (const int replica : {0, 1}) {
      read_words(layout_.level_directories[replica] + kLineBytes + first * kWordBytes,
                 get_lines(chunks[replica], end - first));
    }
    for (std::uint64_t index = std::max(begin, first);
         index < std::min(end, first + chunks[0].size()); ++index) {
      const std::optional<std::uint64_t> id =
          decode_word(kWordsPerLine + index, chunks[0][index - first], chunks[1][index - first]);
      // A torn file may have the directory of a later size.
      if (!id || *id >= layout_.geometry.get_segment_capacity() ||
          !layout_.has_data_until(layout_.get_segment_offset(static_cast<SegmentId>(*id + 1))))
        return false;
      std::atomic_ref(levels_.segments_[index]).store(static_cast<SegmentId>(*id));
    }
  }
  return true;
}

bool LevelDirectory::has_index_segment(const WordReader& read_words) const {
  const std::uint64_t count = layout_.geometry.get_segment_capacity();
  WordChunk chunk;
  for (std::uint64_t first = 0; first < count; first += chunk.size()) {
    const std::span words = get_lines(chunk, count - first);
    read_words(layout_.geometry.get_permission_offset(static_cast<SegmentId>(first)), words);
    if (std::ranges::any_of(words, &Permission::holds_index, Permission::decode)) return true;
  }
  return false;
}

void LevelDirectory::write_values(Port& port, std::uint64_t first_index,
                                  std::span<const std::uint64_t> values) const {
  std::vector<std::uint64_t> words(values.size());
  std::vector<WordOperation> changes;
  for (const PoolOffset directory : layout_.level_directories) {
    const PoolOffset offset = directory + first_index * kWordBytes;
    port.load_words(offset, words);
    for (std::size_t index = 0; index < words.size(); ++index) {
      const std::uint64_t word = encode_word(first_index + index, values[index]);
      if (word == words[index]) continue;
      changes.push_back(
          {WordOperation::Kind::compare_exchange, offset + index * kWordBytes, word, words[index]});
    }
  }
  if (!changes.empty()) port.execute_unordered(changes);
}

void LevelDirectory::write_level(Port& port, std::uint64_t bucket_count,
                                 std::span<const SegmentId> segments) const {
  std::vector<std::uint64_t> ids;
  for (const SegmentId id : segments) ids.push_back(to_integer(id));
  write_values(port, kWordsPerLine + levels_.get_segment_count(), ids);
  write_values(port, levels_.get_level_count(), {&bucket_count, 1});
}

std::vector<std::pair<PoolOffset, std::uint64_t>> LevelDirectory::list_level_words(
    std::uint64_t bucket_count, std::span<const SegmentId> segments) const {
  std::vector<std::pair<PoolOffset, std::uint64_t>> words;
  const auto add_word = [&](std::uint64_t index, std::uint64_t value) {
    for (const PoolOffset directory : layout_.level_directories)
      words.emplace_back(directory + index * kWordBytes, encode_word(index, value));
  };
  add_word(levels_.get_level_count(), bucket_count);
  for (std::uint64_t index = kWordsPerLine + levels_.get_segment_count();
       const SegmentId id : segments)
    add_word(index++, to_integer(id));
  return words;
}

void LevelDirectory::repair_levels(Port& port) const {
  const std::size_t level_count = levels_.get_level_count();
  std::vector<std::uint64_t> values;
  for (std::size_t level = 1; level < level_count; ++level)
    values.push_back(levels_.get_bucket_count(level));
  write_values(port, 1, values);
  values.clear();
  for (std::uint64_t index = 0; index < levels_.get_first_segment(level_count); ++index)
    values.push_back(to_integer(levels_.get_segment(index)));
  write_values(port, kWordsPerLine, values);
}

void LevelDirectory::raise_state(Port& port, LevelState state) const {
  for (const PoolOffset offset : layout_.level_directories) {
    for (std::uint64_t word = port.load_word(offset); decode_word(0, word) < state.pack();) {
      const std::uint64_t seen = port.compare_exchange(offset, word, encode(state));
      if (std::exchange(word, seen) == seen) break;
    }
  }
}

}  // namespace rackpool
