// One machine's share of the index load, as one node of the rack in $RACKPOOL_RACK. It checks every
// value, continues after a fence, and prints one line of JSON. main_job.py runs it.

#include <algorithm>
#include <iostream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/errors.h"
#include "qualification/load/content.h"
#include "qualification/load/zipf.h"
#include "rackpool/node.h"

namespace rackpool {
namespace {

// The wall clock, which all machines share.
using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;

constexpr std::uint32_t kMinValueBytes = 32;
constexpr std::uint32_t kMaxValueBytes = 400;
constexpr std::size_t kQuantileCount = 500;
// A thread detects a stale read of its own updates among this many of the most frequent keys.
constexpr std::size_t kTrackedKeyCount = 1 << 16;
// A thread that is further behind its schedule drops steps.
constexpr double kMaxBacklogSeconds = 0.25;

struct Options {
  std::uint32_t client_index = 0;
  std::uint32_t client_count = 0;
  std::uint32_t thread_count = 0;
  std::uint64_t key_count = 0;
  std::size_t batch_size = 0;
  double zipf_exponent = 0;
  // Of this client. Without lookups, it inserts its share of the keys and exits.
  double lookups_per_s = 0;
  double updates_per_lookup = 0;
  double start_time = 0;
  double duration_s = 0;
  // By default, the client takes an application's id, in which `rackpool fault` injects nothing.
  std::optional<NodeId> node_id;
};

Options parse_options(const nlohmann::json& json) {
  return {json.at("client_index"),
          json.at("client_count"),
          json.at("thread_count"),
          json.at("key_count"),
          json.at("batch_size"),
          json.at("zipf_exponent"),
          json.at("lookups_per_s"),
          json.at("updates_per_lookup"),
          json.at("start_time"),
          json.at("duration_s"),
          json.contains("node_id") ? std::optional(NodeId{json.at("node_id").get<std::uint32_t>()})
                                   : std::nullopt};
}

double read_time() { return Seconds(Clock::now().time_since_epoch()).count(); }

struct CallRecords {
  std::vector<double> latencies_s;
  std::vector<std::uint64_t> key_counts_by_second;

  nlohmann::json summarize_calls() {
    std::ranges::sort(latencies_s);
    std::vector<double> quantiles_s;
    for (std::size_t index = 1; index <= kQuantileCount && !latencies_s.empty(); ++index) {
      quantiles_s.push_back(latencies_s[(latencies_s.size() * index - 1) / kQuantileCount]);
    }
    return {{"call_count", latencies_s.size()},
            {"quantiles_s", quantiles_s},
            {"key_counts_by_second", key_counts_by_second}};
  }
};

struct Records {
  std::mutex mutex;
  CallRecords lookups;
  CallRecords updates;
  std::map<std::string, std::uint64_t> error_counts;
  std::vector<std::string> wrong_answers;
  std::vector<std::pair<double, std::string>> fences;
};

class Client {
 public:
  Client(const Options& options, Records& records, std::uint32_t thread_index)
      : options_(options),
        records_(records),
        writer_(
            static_cast<std::uint16_t>(options.client_index * options.thread_count + thread_index)),
        random_(mix_bits(writer_) ^ static_cast<std::uint64_t>(options.start_time)),
        sampler_(options.key_count, options.zipf_exponent),
        buffers_(options.batch_size) {}

  void insert_keys(Node& node) {
    const std::uint64_t stride = std::uint64_t{options_.client_count} * options_.thread_count;
    for (std::uint64_t rank = writer_; rank < options_.key_count;) {
      ranks_.clear();
      for (; rank < options_.key_count && ranks_.size() < options_.batch_size; rank += stride) {
        ranks_.push_back(rank);
      }
      if (!check_status(open_session(node)) || !check_status(update_keys())) return;
    }
  }

  void offer_load(Node& node) {
    const double period_s = options_.batch_size * options_.thread_count / options_.lookups_per_s;
    const double end_time = options_.start_time + options_.duration_s;
    double due_time = options_.start_time + period_s * random_.draw_between(0, 999) / 1000;
    for (; due_time < end_time && read_time() < end_time; due_time += period_s) {
      due_time = std::max(due_time, read_time() - kMaxBacklogSeconds);
      std::this_thread::sleep_for(Seconds(due_time - read_time()));
      if (!check_status(run_step(node))) session_.reset();
    }
  }

 private:
  using ValueBuffer = std::array<std::byte, kMaxValueBytes + kValuePaddingBytes>;

  Status open_session(Node& node) {
    if (session_) return {};
    RACKPOOL_ASSIGN(session, node.open_session());
    session_ = std::make_unique<Session>(std::move(session));
    return {};
  }

  Status run_step(Node& node) {
    RACKPOOL_TRY(open_session(node));
    sample_ranks(options_.batch_size);
    RACKPOOL_TRY(look_up_keys());
    update_credit_ += options_.batch_size * options_.updates_per_lookup;
    sample_ranks(static_cast<std::size_t>(update_credit_));
    update_credit_ -= ranks_.size();
    return ranks_.empty() ? Status() : update_keys();
  }

  void sample_ranks(std::size_t count) {
    ranks_.resize(count);
    for (std::uint64_t& rank : ranks_) rank = sampler_.sample_rank(random_);
  }

  [[nodiscard]] Key get_key(std::size_t index) const {
    return {"index-load", {reinterpret_cast<const char*>(&ranks_[index]), sizeof ranks_[index]}};
  }

  Status look_up_keys() {
    std::vector<Lookup> lookups(ranks_.size());
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      lookups[index] = {get_key(index), std::span(buffers_[index]).first(kMaxValueBytes)};
    }
    const double call_time = read_time();
    RACKPOOL_TRY(session_->get_batch(lookups));
    record_call(records_.lookups, call_time);
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      RACKPOOL_TRY(check_lookup(ranks_[index], lookups[index]));
    }
    return {};
  }

  Status check_lookup(std::uint64_t rank, const Lookup& lookup) {
    if (!lookup.result) {
      if (lookup.result.error().code == ErrorCode::not_found) record_wrong_answer("absent", rank);
      return tl::unexpected(lookup.result.error());
    }
    const Bytes value = lookup.output.first(std::min(lookup.result->size, lookup.output.size()));
    if (value.size() < kMinValueBytes || !matches_value(mix_bits(rank), value)) {
      record_wrong_answer("damaged", rank);
    } else if (const WriteId write_id = get_write_id(value); write_id.writer == writer_ &&
                                                             rank < kTrackedKeyCount &&
                                                             write_id.sequence < saved_[rank]) {
      record_wrong_answer("stale", rank);
    }
    return {};
  }

  Status update_keys() {
    std::vector<Write> writes(ranks_.size());
    const std::uint32_t first_sequence = next_sequence_;
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      const auto value =
          std::span(buffers_[index]).first(random_.draw_between(kMinValueBytes, kMaxValueBytes));
      generate_value(mix_bits(ranks_[index]), {writer_, next_sequence_++}, value);
      writes[index] = {get_key(index), value};
    }
    const double call_time = read_time();
    RACKPOOL_TRY(session_->put_batch(writes));
    record_call(records_.updates, call_time);
    for (std::uint32_t index = 0; index < ranks_.size(); ++index) {
      if (ranks_[index] < kTrackedKeyCount) saved_[ranks_[index]] = first_sequence + index;
    }
    return {};
  }

  void record_call(CallRecords& calls, double call_time) {
    const double end_time = read_time();
    const auto second = static_cast<std::size_t>(std::max(0.0, end_time - options_.start_time));
    const std::scoped_lock lock(records_.mutex);
    calls.latencies_s.push_back(end_time - call_time);
    calls.key_counts_by_second.resize(std::max(calls.key_counts_by_second.size(), second + 1));
    calls.key_counts_by_second[second] += ranks_.size();
  }

  void record_wrong_answer(std::string_view kind, std::uint64_t rank) {
    const std::scoped_lock lock(records_.mutex);
    if (records_.wrong_answers.size() == 100) return;
    records_.wrong_answers.push_back(concatenate(kind, " value of rank ", rank));
  }

  bool check_status(const Status& status) {
    if (status) return true;
    const std::scoped_lock lock(records_.mutex);
    ++records_.error_counts[status.error().describe()];
    return false;
  }

  const Options& options_;
  Records& records_;
  std::uint16_t writer_;
  Random random_;
  ZipfSampler sampler_;
  std::unique_ptr<Session> session_;
  std::vector<std::uint64_t> ranks_;
  std::vector<ValueBuffer> buffers_;
  // By rank, the sequence number of this thread's latest saved update.
  std::vector<std::uint32_t> saved_ = std::vector<std::uint32_t>(kTrackedKeyCount);
  std::uint32_t next_sequence_ = 0;
  double update_credit_ = 0;
};

Status run_clients(const Options& options, Records& records) {
  const auto record_fence = [&](const NodeEvent& event) {
    if (event.kind != NodeEvent::Kind::fenced) return;
    const std::scoped_lock lock(records.mutex);
    records.fences.emplace_back(read_time() - options.start_time, event.reason);
  };
  RACKPOOL_ASSIGN(node, Node::join({.node_id = options.node_id, .on_event = record_fence}));
  std::this_thread::sleep_for(Seconds(options.start_time - read_time()));
  std::vector<std::jthread> threads;
  threads.reserve(options.thread_count);
  for (std::uint32_t index = 0; index < options.thread_count; ++index) {
    threads.emplace_back([&, index] {
      Client client(options, records, index);
      options.lookups_per_s > 0 ? client.offer_load(node) : client.insert_keys(node);
    });
  }
  return {};
}

}  // namespace
}  // namespace rackpool

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: machines_index_client OPTIONS_JSON");
  rackpool::Records records;
  const auto options = rackpool::parse_options(nlohmann::json::parse(arguments[1]));
  if (const rackpool::Status status = rackpool::run_clients(options, records); !status) {
    ++records.error_counts["join: " + status.error().describe()];
  }
  std::cout << nlohmann::json{{"lookups", records.lookups.summarize_calls()},
                              {"updates", records.updates.summarize_calls()},
                              {"error_counts", records.error_counts},
                              {"wrong_answers", records.wrong_answers},
                              {"fences", records.fences}}
            << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
