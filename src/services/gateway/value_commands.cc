// The commands on values and their expiry. Each has the replies of Redis 7.0.

#include <fmt/format.h>

#include <cmath>

#include "services/gateway/command.h"

namespace rackpool::gateway {
namespace {

using std::chrono::milliseconds;
using Value = Transaction::Value;

// How a command states an expiry time.
struct TimeFormat {
  std::int64_t unit_ms;
  bool is_unix_time;
};
constexpr TimeFormat kSeconds{1000, false};
constexpr TimeFormat kMilliseconds{1, false};
constexpr TimeFormat kUnixSeconds{1000, true};
constexpr TimeFormat kUnixMilliseconds{1, true};

// Replies with an error and returns nullopt if `text` is invalid. The result may be negative.
std::optional<Duration> parse_time_to_live(Call& call, std::string_view text, TimeFormat format,
                                           bool must_be_positive) {
  const std::optional<std::int64_t> number = parse_decimal(text);
  if (!number) {
    call.reply.add_error(kIntegerError);
    return std::nullopt;
  }
  const std::int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / milliseconds(1);
  std::int64_t time_ms = 0;
  if ((must_be_positive && *number <= 0) ||
      __builtin_mul_overflow(*number, format.unit_ms, &time_ms) ||
      __builtin_add_overflow(time_ms, format.is_unix_time ? 0 : now_ms, &time_ms)) {
    call.reply.add_error(fmt::format("ERR invalid expire time in '{}' command",
                                     find_command(call.arguments[0])->name));
    return std::nullopt;
  }
  // A Duration holds 292 years.
  return milliseconds(
      std::min(std::max(time_ms, now_ms) - now_ms, Duration::max() / milliseconds(1)));
}

void add_value(Call& call, const std::optional<Value>& value) {
  if (!value) return call.reply.add_null();
  if (call.transaction->reserve_reply_value(value->bytes.size())) call.reply.add_bulk(value->bytes);
}

// A value whose time to live is zero is erased at once. Like every put, it replaces a placeholder.
void put_with_expiry(Call& call, std::string_view bytes, Duration time_to_live) {
  Transaction& transaction = *call.transaction;
  if (time_to_live == Duration::zero()) {
    if (!transaction.erase_value(call.arguments[1]) &&
        transaction.find_version(call.arguments[1]) != kAbsent)
      transaction.erase_placeholder(call.arguments[1]);
  } else {
    transaction.put_value(call.arguments[1], {bytes, transaction.compute_expiry(time_to_live)});
  }
}

void execute_get(Call& call) { add_value(call, call.transaction->find_value(call.arguments[1])); }

void execute_mget(Call& call) {
  call.reply.begin_array(call.arguments.size() - 1);
  for (const std::string_view key : call.arguments.subspan(1))
    add_value(call, call.transaction->find_value(key));
}

struct SetOptions {
  // Returns false for a syntax error.
  bool parse_arguments(Arguments arguments) {
    constexpr std::array<std::pair<std::string_view, const TimeFormat*>, 4> kFormats{
        {{"ex", &kSeconds},
         {"px", &kMilliseconds},
         {"exat", &kUnixSeconds},
         {"pxat", &kUnixMilliseconds}}};
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      const std::string_view word = arguments[index];
      const auto* const entry = std::ranges::find_if(
          kFormats, [&](const auto& candidate) { return is_keyword(word, candidate.first); });
      if (is_keyword(word, "nx")) {
        needs_absent = true;
      } else if (is_keyword(word, "xx")) {
        needs_present = true;
      } else if (is_keyword(word, "get")) {
        returns_value = true;
      } else if (is_keyword(word, "keepttl")) {
        keeps_expiry = true;
      } else if (entry != kFormats.end() && index + 1 < arguments.size() &&
                 (format == nullptr || format == entry->second)) {
        format = entry->second;
        time = arguments[++index];
      } else {
        return false;
      }
    }
    return !(needs_absent && needs_present) && !(keeps_expiry && format != nullptr);
  }

  bool needs_absent = false;
  bool needs_present = false;
  bool returns_value = false;
  bool keeps_expiry = false;
  const TimeFormat* format = nullptr;
  std::string_view time;
};

void set_value(Call& call, std::string_view bytes, const SetOptions& options) {
  std::optional<Duration> time_to_live;
  if (options.format != nullptr) {
    time_to_live = parse_time_to_live(call, options.time, *options.format, true);
    if (!time_to_live) return;
  }
  Transaction& transaction = *call.transaction;
  const std::string_view key = call.arguments[1];
  if (options.returns_value) execute_get(call);
  const bool is_refused = (options.needs_absent || options.needs_present) &&
                          transaction.find_expiry(key).has_value() == options.needs_absent;
  if (!options.returns_value) is_refused ? call.reply.add_null() : call.reply.add_ok();
  if (is_refused) return;
  if (time_to_live) return put_with_expiry(call, bytes, *time_to_live);
  const std::optional<ExpiryTime> expiry =
      options.keeps_expiry ? transaction.find_expiry(key) : std::nullopt;
  transaction.put_value(key, {bytes, expiry.value_or(ExpiryTime::never)});
}

void execute_set(Call& call) {
  SetOptions options;
  if (!options.parse_arguments(call.arguments.subspan(3)))
    return call.reply.add_error(kSyntaxError);
  set_value(call, call.arguments[2], options);
}

template <const TimeFormat& kFormat>
void execute_setex(Call& call) {
  set_value(call, call.arguments[3], {.format = &kFormat, .time = call.arguments[2]});
}

void execute_setnx(Call& call) {
  const bool is_absent = !call.transaction->find_expiry(call.arguments[1]);
  if (is_absent) call.transaction->put_value(call.arguments[1], {call.arguments[2]});
  call.reply.add_integer(is_absent ? 1 : 0);
}

void execute_mset(Call& call) {
  if (call.arguments.size() % 2 == 0) return call.reply.add_error(format_arity_error("mset"));
  for (std::size_t index = 1; index < call.arguments.size(); index += 2)
    call.transaction->put_value(call.arguments[index], {call.arguments[index + 1]});
  call.reply.add_ok();
}

void execute_del(Call& call) {
  call.reply.add_integer(std::ranges::count_if(
      call.arguments.subspan(1), [&](auto key) { return call.transaction->erase_value(key); }));
}

void execute_exists(Call& call) {
  call.reply.add_integer(std::ranges::count_if(call.arguments.subspan(1), [&](auto key) {
    return call.transaction->find_expiry(key).has_value();
  }));
}

void increment_value(Call& call, std::int64_t increment) {
  Transaction& transaction = *call.transaction;
  const Value value = transaction.find_value(call.arguments[1]).value_or(Value{"0"});
  std::optional<std::int64_t> number = parse_decimal(value.bytes);
  if (!number) return call.reply.add_error(kIntegerError);
  if (__builtin_add_overflow(*number, increment, &*number))
    return call.reply.add_error("ERR increment or decrement would overflow");
  transaction.put_copy(call.arguments[1], {fmt::to_string(*number), value.expiry});
  call.reply.add_integer(*number);
}

template <int kSign>
void execute_incr(Call& call) {
  const std::optional<std::int64_t> amount =
      call.arguments.size() == 2 ? 1 : parse_decimal(call.arguments[2]);
  if (!amount) return call.reply.add_error(kIntegerError);
  if (kSign < 0 && *amount == INT64_MIN)
    return call.reply.add_error("ERR decrement would overflow");
  increment_value(call, kSign * *amount);
}

// The longest number, with its terminator.
constexpr std::size_t kMaxFloatBytes = 5 << 10;

std::optional<long double> parse_float(std::string_view text) {
  if (text.empty() || text.size() >= kMaxFloatBytes || std::isspace(text[0] & 0xff) != 0)
    return std::nullopt;
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double number = std::strtold(terminated.c_str(), &end);
  const bool is_out_of_range = errno == ERANGE && (std::isinf(number) || number == 0);
  if (end != terminated.c_str() + terminated.size() || is_out_of_range || std::isnan(number))
    return std::nullopt;
  return number;
}

void execute_incrbyfloat(Call& call) {
  Transaction& transaction = *call.transaction;
  const Value value = transaction.find_value(call.arguments[1]).value_or(Value{"0"});
  const std::optional<long double> number = parse_float(value.bytes);
  const std::optional<long double> increment = parse_float(call.arguments[2]);
  if (!number || !increment) return call.reply.add_error("ERR value is not a valid float");
  const long double sum = *number + *increment;
  if (!std::isfinite(sum))
    return call.reply.add_error("ERR increment would produce NaN or Infinity");
  std::array<char, kMaxFloatBytes> buffer{};
  std::string_view text(buffer.data(), std::snprintf(buffer.data(), buffer.size(), "%.17Lf", sum));
  text = text.substr(0, text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.remove_suffix(1);
  if (text == "-0") text = "0";
  transaction.put_copy(call.arguments[1], {text, value.expiry});
  add_value(call, Value{text});
}

struct ExpireConditions {
  // Returns the error, if any.
  std::string parse_arguments(Arguments arguments) {
    for (const std::string_view word : arguments) {
      bool* const flag = is_keyword(word, "nx")   ? &needs_none
                         : is_keyword(word, "xx") ? &needs_any
                         : is_keyword(word, "gt") ? &must_extend
                         : is_keyword(word, "lt") ? &must_shorten
                                                  : nullptr;
      if (flag == nullptr) return fmt::format("ERR Unsupported option {}", word.substr(0, 128));
      *flag = true;
    }
    if (needs_none && (needs_any || must_extend || must_shorten))
      return "ERR NX and XX, GT or LT options at the same time are not compatible";
    if (must_extend && must_shorten)
      return "ERR GT and LT options at the same time are not compatible";
    return {};
  }

  [[nodiscard]] bool allows_change(Transaction& transaction, ExpiryTime current,
                                   Duration time_to_live) const {
    if (current == ExpiryTime::never) return !needs_any && !must_extend;
    if (needs_none) return false;
    if (time_to_live == Duration::zero()) return !must_extend;
    if (!must_extend && !must_shorten) return true;
    const ExpiryTime expiry = transaction.compute_expiry(time_to_live);
    return must_extend ? expiry > current : expiry < current;
  }

  bool needs_none = false;
  bool needs_any = false;
  bool must_extend = false;
  bool must_shorten = false;
};

template <const TimeFormat& kFormat>
void execute_expire(Call& call) {
  ExpireConditions conditions;
  if (const std::string error = conditions.parse_arguments(call.arguments.subspan(3));
      !error.empty())
    return call.reply.add_error(error);
  const std::optional<Duration> time_to_live =
      parse_time_to_live(call, call.arguments[2], kFormat, false);
  if (!time_to_live) return;
  const std::optional<Value> value = call.transaction->find_value(call.arguments[1]);
  const bool is_allowed =
      value && conditions.allows_change(*call.transaction, value->expiry, *time_to_live);
  if (is_allowed) put_with_expiry(call, value->bytes, *time_to_live);
  call.reply.add_integer(is_allowed ? 1 : 0);
}

void execute_persist(Call& call) {
  const std::optional<Value> value = call.transaction->find_value(call.arguments[1]);
  const bool has_expiry = value && value->expiry != ExpiryTime::never;
  if (has_expiry) call.transaction->put_value(call.arguments[1], {value->bytes});
  call.reply.add_integer(has_expiry ? 1 : 0);
}

template <const TimeFormat& kFormat>
void execute_ttl(Call& call) {
  const std::optional<ExpiryTime> expiry = call.transaction->find_expiry(call.arguments[1]);
  if (!expiry || expiry == ExpiryTime::never) return call.reply.add_integer(expiry ? -1 : -2);
  const std::int64_t time_ms = call.transaction->get_time_to_live(*expiry) / milliseconds(1);
  call.reply.add_integer((time_ms + kFormat.unit_ms / 2) / kFormat.unit_ms);
}

using Kind = Command::Kind;
constexpr auto kCommands = std::to_array<Command>({
    {"get", 2, Kind::value, execute_get},
    {"set", -3, Kind::value, execute_set},
    {"incr", 2, Kind::counter, execute_incr<1>},
    {"mget", -2, Kind::value, execute_mget},
    {"mset", -3, Kind::value, execute_mset},
    {"del", -2, Kind::value, execute_del},
    {"unlink", -2, Kind::value, execute_del},
    {"exists", -2, Kind::value, execute_exists},
    {"setnx", 3, Kind::value, execute_setnx},
    {"setex", 4, Kind::value, execute_setex<kSeconds>},
    {"psetex", 4, Kind::value, execute_setex<kMilliseconds>},
    {"incrby", 3, Kind::counter, execute_incr<1>},
    {"decr", 2, Kind::counter, execute_incr<-1>},
    {"decrby", 3, Kind::counter, execute_incr<-1>},
    {"incrbyfloat", 3, Kind::counter, execute_incrbyfloat},
    {"expire", -3, Kind::value, execute_expire<kSeconds>},
    {"pexpire", -3, Kind::value, execute_expire<kMilliseconds>},
    {"expireat", -3, Kind::value, execute_expire<kUnixSeconds>},
    {"pexpireat", -3, Kind::value, execute_expire<kUnixMilliseconds>},
    {"persist", 2, Kind::value, execute_persist},
    {"ttl", 2, Kind::value, execute_ttl<kSeconds>},
    {"pttl", 2, Kind::value, execute_ttl<kMilliseconds>},
    {"scan", -2, Kind::connection, execute_scan},
});

}  // namespace

std::span<const Command> list_value_commands() { return kCommands; }

}  // namespace rackpool::gateway
