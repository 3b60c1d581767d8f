#include "core/pool/migration/released_pool.h"

#include <algorithm>
#include <cstring>

#include "core/base/hash.h"

namespace rackpool::migration {
namespace {

constexpr std::uint64_t kWord = 8;
constexpr std::uint64_t kLine = 64;
constexpr std::uint64_t kPage = 4096;
constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::uint64_t kTokenLineCount = 64;
// Each of the three replicas has a line for the epoch, one for the safe epoch, and the tokens.
constexpr std::uint64_t kReplicaBytes = (2 + kTokenLineCount) * kLine;

std::uint64_t align_up(std::uint64_t value, std::uint64_t alignment) {
  return (value + alignment - 1) / alignment * alignment;
}

std::uint64_t count_buckets(std::uint64_t capacity) {
  return std::max<std::uint64_t>(2, (capacity + 3) / 4);
}

bool has_valid_geometry(const ReleasedHeader& header) {
  constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 44;
  if (header.port_count - 1 >= 2048 || header.segment_shift < 12 || header.segment_shift > 30 ||
      header.segment_count - 1 >= kMaxBytes >> header.segment_shift ||
      header.control_bytes >= kMaxBytes) {
    return false;
  }
  const ReleasedLayout layout(header);
  return layout.bucket_count < header.control_bytes / kLine &&
         layout.parameters.fingerprint_bits - 1 < 16;
}

}  // namespace

bool is_released_version(std::uint64_t format_version) {
  return format_version == 2 || format_version == 3 || format_version == 1002;
}

tl::unexpected<Error> make_corrupt_error(const Storage& storage, std::string_view problem) {
  return make_error(ErrorCode::corrupt,
                    concatenate("pool file ", storage.get_path(), " ", problem));
}

bool ReleasedHeader::has_valid_checksum() const {
  return checksum == XXH3_64bits(this, offsetof(ReleasedHeader, checksum));
}

ReleasedLayout::ReleasedLayout(const ReleasedHeader& pool_header)
    : header(pool_header), segment_bytes(std::uint64_t{1} << header.segment_shift) {
  std::array words = header.parameters;
  if (!is_format_3()) std::shift_left(words.begin() + 3, words.end(), 1);
  std::memcpy(&parameters, words.data(), sizeof parameters);
  bucket_count = count_buckets(parameters.index_capacity);

  const std::uint64_t port_count = header.port_count;
  const std::uint64_t segment_count = header.segment_count;
  permissions_offset = port_count * kLine;
  records_offset = permissions_offset + align_up(segment_count * kWord, kLine);
  epoch_offset = records_offset + port_count * 256;
  index_offset = epoch_offset + header.control_bytes - bucket_count * kLine;
  data_offset = align_up(epoch_offset + header.control_bytes, segment_bytes);
  end_offset = data_offset + segment_count * segment_bytes;

  const std::uint64_t lock_table_bytes = count_buckets(parameters.lock_capacity) * kLine;
  const std::uint64_t load_history_bytes =
      kLine + 2 * segment_count * std::max<std::uint64_t>(2, segment_bytes / kMebibyte) * kWord;
  // Counters and lock grants.
  lock_extensions_offset = epoch_offset + 3 * kReplicaBytes + lock_table_bytes;
  // Lock extensions and signals.
  segment_words_offset = lock_extensions_offset + lock_table_bytes + kLine;
  // Segment words, segment usage, load history, locks, load locks and load progress.
  recovery_words_offset = segment_words_offset + align_up(segment_count * 4 * kWord, kLine) +
                          align_up(segment_count * 2 * kWord, kLine) +
                          align_up(load_history_bytes, kLine) + 3 * lock_table_bytes;
  transactions_offset = recovery_words_offset + align_up(port_count * kWord, kLine);
  pin_hosts_offset = transactions_offset + port_count * 4 * 25 * kLine;
  pin_planes_offset = pin_hosts_offset + parameters.pin_plane_count * 64 * kWord;

  // The line queues have 1 MiB, and each port's thread table 32 KiB.
  native_position = align_up(kPage + port_count * kLine, kPage);
  address_space_position =
      align_up(native_position + kMebibyte + port_count * (32 << 10), 2 * kMebibyte);
  trailer_position = address_space_position + align_up(end_offset, kPage);
  file_bytes = align_up(trailer_position + kPage, header.is_native != 0 ? 2 * kMebibyte : 1);
}

PoolOptions ReleasedLayout::get_options() const {
  return {
      .pool_bytes = end_offset - data_offset,
      .node_count = static_cast<std::uint32_t>(parameters.node_count),
      .application_count = static_cast<std::uint32_t>(header.port_count - parameters.node_count),
      .index_capacity = parameters.index_capacity,
      .lock_capacity = parameters.lock_capacity,
      .segment_bytes = segment_bytes,
      .tenant_quota_percent = static_cast<std::uint32_t>(parameters.tenant_quota_percent),
      .renew_deadline = Duration(parameters.renew_deadline_ns),
      .lease_duration = Duration(parameters.lease_duration_ns),
      .tick_interval = Duration(parameters.tick_interval_ns),
      .incoherence_bound = static_cast<std::uint32_t>(parameters.incoherence_bound),
      .cache_mode = parameters.is_adversarial != 0 ? CacheMode::adversarial : CacheMode::fast,
      .round_trip_latency = Duration(header.round_trip_latency_ns),
      .is_native = header.is_native != 0};
}

Result<ReleasedPool> ReleasedPool::open(const Storage& storage) {
  RACKPOOL_ASSIGN(size, storage.get_size());
  if (size < sizeof(ReleasedHeader))
    return make_corrupt_error(storage, "is truncated inside its header");
  RACKPOOL_ASSIGN(header, storage.read_object<ReleasedHeader>(0));
  if (!header.has_valid_checksum() || !has_valid_geometry(header))
    return make_corrupt_error(storage, "has a damaged header (wrong checksum or geometry)");
  ReleasedPool pool(storage, header);
  if (size < pool.layout_.file_bytes) {
    return make_corrupt_error(storage, concatenate("is truncated: it has ", size, " of ",
                                                   pool.layout_.file_bytes, " bytes"));
  }
  if (header.is_native != 0) RACKPOOL_TRY(pool.read_redo_log());
  RACKPOOL_ASSIGN(port_lines, pool.read_array<ReleasedPortLine>(0, header.port_count));
  pool.port_lines_ = std::move(port_lines);
  return pool;
}

// Format 2 has no extensions. A word is one more than the epoch of its extension, and an extension
// at epoch 0 has ended.
Result<Duration> ReleasedPool::read_lock_extension() const {
  if (!layout_.is_format_3()) return Duration::zero();
  const std::uint64_t table_bytes =
      layout_.segment_words_offset - kLine - layout_.lock_extensions_offset;
  RACKPOOL_ASSIGN(words, read_array(layout_.lock_extensions_offset, table_bytes / kWord));
  if (std::ranges::max(words) <= 1) return Duration::zero();
  const Duration deadline(layout_.parameters.renew_deadline_ns);
  const Duration slack =
      std::min(Duration(layout_.parameters.lease_duration_ns) - deadline, deadline);
  return std::min<Duration>(deadline + slack / 2, std::chrono::seconds(6));
}

// The log is a line for a checkpoint, a line for its header, and then its body. If a checksum is
// wrong, the previous round is complete and this one has changed nothing.
Status ReleasedPool::read_redo_log() {
  struct LogHeader {
    std::uint64_t round;
    std::uint64_t write_count;
    std::uint64_t response_count;
    std::uint64_t body_checksum;
    std::array<std::uint64_t, 3> unused;
    std::uint64_t checksum;
  };
  constexpr std::uint64_t kMaxBodyWordCount = (128 << 10) / kWord;
  constexpr std::uint64_t kOffsetMask = (std::uint64_t{1} << 44) - 1;
  const std::uint64_t position = layout_.native_position + 2 * kPage + kLine;
  RACKPOOL_ASSIGN(header, storage_->read_object<LogHeader>(position));
  // A write is an offset and a value, and a response has four words.
  const std::uint64_t word_count = 2 * header.write_count + 4 * header.response_count;
  if (header.checksum != XXH3_64bits(&header, offsetof(LogHeader, checksum)) ||
      word_count > kMaxBodyWordCount) {
    return {};
  }
  RACKPOOL_ASSIGN(body, storage_->read_array<std::uint64_t>(position + kLine, word_count));
  if (header.body_checksum != XXH3_64bits(body.data(), word_count * kWord)) return {};
  for (std::size_t index = 0; index < header.write_count; ++index)
    logged_words_[body[2 * index] & kOffsetMask] = body[2 * index + 1];
  return {};
}

Status ReleasedPool::read_bytes(std::uint64_t offset, MutableBytes output) const {
  RACKPOOL_TRY(storage_->read_bytes(layout_.address_space_position + offset, output));
  for (auto word = logged_words_.lower_bound(offset);
       word != logged_words_.end() && word->first + kWord <= offset + output.size(); ++word) {
    std::memcpy(&output[word->first - offset], &word->second, kWord);
  }
  return {};
}

// The counters of format 2 started at zero and have no replicas, so the clock is the better bound.
Result<std::uint64_t> ReleasedPool::read_last_token() const {
  // A replica holds the value times a constant. These are the inverses modulo 2^64.
  constexpr std::array<std::uint64_t, 3> kInverses{1, 0xf1de83e19937733d, 0x96de1b173f119089};
  if (!layout_.is_format_3()) return 0;
  RACKPOOL_ASSIGN(words, read_array(layout_.epoch_offset, 3 * kReplicaBytes / kWord));
  std::uint64_t last_token = 0;
  for (std::uint64_t line = 2; line < 2 + kTokenLineCount; ++line) {
    std::array<std::uint64_t, 3> tokens{};
    for (std::size_t replica = 0; replica < tokens.size(); ++replica)
      tokens[replica] =
          words[(replica * kReplicaBytes + line * kLine) / kWord] * kInverses[replica];
    std::ranges::sort(tokens);
    if (tokens[1] - tokens[0] <= 1 || tokens[2] - tokens[1] <= 1)
      last_token = std::max(last_token, tokens[1] + 1);
  }
  return last_token;
}

}  // namespace rackpool::migration
