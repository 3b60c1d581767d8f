// The workload's calls through RackPool's C++ and C interfaces. Any error but `not_found` ends the
// node's process.
#pragma once

#include <unistd.h>

#include <iostream>

#include "rackpool/node.h"
#include "rackpool/rackpool.h"
#include "support/get_or_throw.h"
#include "workload.h"

namespace rackpool::bench {

inline constexpr const char* kTenant = "tenant";

[[noreturn]] inline void exit_with_error(std::string_view message) {
  std::cerr << message << '\n';
  _exit(1);
}

[[noreturn]] inline void exit_with_c_error() { exit_with_error(rackpool_get_error_message()); }

[[nodiscard]] Key make_key(const auto& name) {
  return {kTenant, {reinterpret_cast<const char*>(&name), sizeof name}};
}

template <typename Name, typename Value>
class Client {
 public:
  explicit Client(Node& node) : session_(get_or_throw(node.open_session())) {}

  std::size_t look_up_keys(std::span<const Name> names, Value* values) {
    const auto get_output = [values](std::size_t index) {
      return std::as_writable_bytes(std::span(values[index].words));
    };
    if (names.size() == 1) return is_found(session_.get(make_key(names[0]), get_output(0))) ? 1 : 0;
    for (std::size_t index = 0; index < names.size(); ++index) {
      lookups_[index].key = make_key(names[index]);
      lookups_[index].output = get_output(index);
    }
    const std::span batch(lookups_.data(), names.size());
    is_found(session_.get_batch(batch));
    return std::ranges::count_if(batch,
                                 [](const Lookup& lookup) { return is_found(lookup.result); });
  }

  bool put_values(std::span<const Name> names, const Value* values) {
    const auto get_bytes = [values](std::size_t index) {
      return std::as_bytes(std::span(values[index].words));
    };
    if (names.size() == 1) return is_found(session_.put(make_key(names[0]), get_bytes(0)));
    for (std::size_t index = 0; index < names.size(); ++index) {
      writes_[index].key = make_key(names[index]);
      writes_[index].value = get_bytes(index);
    }
    const std::span batch(writes_.data(), names.size());
    if (!is_atomic) return is_found(session_.put_batch(batch));
    // Random keys repeat within a batch about once in 2 * key_count / batch_size^2 batches.
    const Status status = session_.put_atomic(batch);
    return has_error(status, ErrorCode::invalid_argument) || is_found(status);
  }

  bool lock_and_unlock(const Name& name) {
    Result<Lock> lock = session_.acquire_lock(make_key(name));
    return is_found(lock) && is_found(lock->unlock());
  }

  static void set_active(bool) {}
  Session& get_session() { return session_; }

  bool is_atomic = false;

 private:
  template <typename T>
  static bool is_found(const Result<T>& result) {
    if (!result && result.error().code != ErrorCode::not_found) [[unlikely]] {
      exit_with_error(result.error().describe());
    }
    return result.has_value();
  }

  Session session_;
  std::vector<Lookup> lookups_{kMaxBatchSize};
  std::vector<Write> writes_{kMaxBatchSize};
};

template <typename Name, typename Value>
class CClient {
 public:
  explicit CClient(rackpool_node* node) { is_found(rackpool_open_session(node, -1, &session_)); }
  CClient(const CClient&) = delete;
  ~CClient() { rackpool_close_session(session_); }

  std::size_t look_up_keys(std::span<const Name> names, Value* values) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      lookups_[index].key = {kTenant, &names[index], sizeof(Name)};
      lookups_[index].buffer = &values[index];
      lookups_[index].buffer_size = sizeof(Value);
    }
    if (names.size() == 1) return is_found(rackpool_get(session_, lookups_.data())) ? 1 : 0;
    is_found(rackpool_get_batch(session_, lookups_.data(), names.size()));
    return std::ranges::count_if(
        std::span(lookups_).first(names.size()),
        [](const rackpool_lookup& lookup) { return is_found(lookup.code); });
  }

  bool put_values(std::span<const Name> names, const Value* values) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      writes_[index].key = {kTenant, &names[index], sizeof(Name)};
      writes_[index].value = &values[index];
      writes_[index].value_size = sizeof(Value);
    }
    return is_found(names.size() == 1 ? rackpool_put(session_, &writes_[0].key, values,
                                                     sizeof(Value), nullptr, nullptr)
                                      : rackpool_put_batch(session_, writes_.data(), names.size()));
  }

  static bool lock_and_unlock(const Name&) { return false; }
  static void set_active(bool) {}

 private:
  static bool is_found(rackpool_code code) {
    if (code != RACKPOOL_OK && code != RACKPOOL_NOT_FOUND) [[unlikely]] {
      exit_with_c_error();
    }
    return code == RACKPOOL_OK;
  }

  rackpool_session* session_ = nullptr;
  std::vector<rackpool_lookup> lookups_{kMaxBatchSize};
  std::vector<rackpool_write> writes_{kMaxBatchSize};
};

}  // namespace rackpool::bench
