#pragma once

#include <atomic>

#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"

namespace rackpool::test {

inline constexpr std::uint64_t kPartBytes = 100'000;

// A source whose bytes depend on its name and their offset, and that counts its loads.
class CountingSource {
 public:
  CountingSource(std::string name, std::uint64_t size, std::string tenant = "t")
      : tenant_(std::move(tenant)),
        name_(std::move(name)),
        size_(size),
        seed_(std::hash<std::string>()(tenant_ + name_)) {}

  [[nodiscard]] PageSource get_source() {
    return {{tenant_, name_}, size_, [this](std::uint64_t offset, MutableBytes output) -> Status {
              EXPECT_LE(offset + output.size(), size_);
              if (before_load) {
                if (Status status = before_load(offset); !status) return status;
              }
              loaded_bytes += output.size();
              generate_bytes(offset, output);
              return {};
            }};
  }

  // Reads a range with `reader`, or with page_cache::read if that is null, and checks the bytes.
  Result<ReadOutcome> read_range(Session& session, std::uint64_t offset, std::size_t size,
                                 PageReader* reader = nullptr) {
    std::vector<std::byte> actual(size, std::byte{1});
    Result<ReadOutcome> outcome = reader != nullptr
                                      ? reader->read(session, offset, actual)
                                      : page_cache::read(session, get_source(), offset, actual);
    std::vector<std::byte> expected(size);
    if (outcome) generate_bytes(offset, expected);
    EXPECT_TRUE(actual == expected) << size << " bytes at offset " << offset;
    return outcome;
  }

  // Reads [begin, end) in unaligned parts, and returns the bytes that were loaded meanwhile.
  std::uint64_t read_in_parts(Session& session, std::uint64_t begin, std::uint64_t end,
                              PageReader* reader = nullptr) {
    const std::uint64_t initial_bytes = loaded_bytes;
    for (std::uint64_t offset = begin; offset < end; offset += kPartBytes) {
      get_or_throw(read_range(session, offset, std::min(kPartBytes, end - offset), reader));
    }
    return loaded_bytes - initial_bytes;
  }
  std::uint64_t read_all(Session& session) { return read_in_parts(session, 0, size_); }

  std::function<Status(std::uint64_t offset)> before_load;
  std::atomic<std::uint64_t> loaded_bytes{0};

 private:
  void generate_bytes(std::uint64_t offset, MutableBytes output) const {
    std::uint64_t state = (seed_ + offset) * 0x9e3779b97f4a7c15;
    for (std::byte& byte : output) {
      byte = static_cast<std::byte>(state >> 56);
      state += 0x9e3779b97f4a7c15;
    }
  }

  std::string tenant_;
  std::string name_;
  std::uint64_t size_;
  std::uint64_t seed_;
};

}  // namespace rackpool::test
