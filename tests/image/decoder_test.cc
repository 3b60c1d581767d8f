#include <zlib.h>

#include <random>

#include "image/layer_builder.h"
#include "image/merged_tree.h"
#include "image/offline_image.h"
#include "registry/client_fixture.h"
#include "services/image/decode/gzip_decoder.h"

namespace rackpool::image::testing {
namespace {

// Text, incompressible bytes, zeros and a nested deflate stream, in parts of random size.
std::string make_mixed_data(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::string data;
  while (data.size() < size) {
    const std::size_t part_size = 1 + generator() % (size / 8);
    const std::uint64_t kind = generator() % 6;
    data += kind == 0   ? make_random_bytes(part_size, generator())
            : kind == 1 ? std::string(part_size, '\0')
            : kind == 2 ? compress_gzip(make_text(part_size, generator()))
                        : make_text(part_size, generator());
  }
  return data;
}

std::string compress_in_parts(std::string_view data, std::size_t part_size,
                              const std::function<std::string(std::string_view)>& compress) {
  std::string blob;
  for (std::size_t offset = 0; offset < data.size(); offset += part_size) {
    blob += compress(data.substr(offset, part_size));
  }
  return blob;
}

std::string compress_fast(std::string_view data) { return compress_gzip(data); }

// Inserts an extra field, a name, a comment and a header CRC.
std::string add_optional_fields(std::string member) {
  member[3] = 2 | 4 | 8 | 16;
  return member.insert(10, std::string("\3\0a\0cname\0comment\0\x12\x34", 20));
}

struct Encoding {
  const char* name;
  std::function<std::string(std::string_view)> encode;
  bool has_checkpoints = true;
};

std::vector<Encoding> list_encodings() {
  return {
      {"plain", [](auto data) { return std::string(data); }},
      {"gzip", compress_fast},
      {"gzip_level_6", [](auto data) { return compress_gzip(data, 6); }},
      {"gzip_stored", [](auto data) { return compress_gzip(data, 0); }},
      {"gzip_fixed_codes", [](auto data) { return compress_gzip(data, 1, Z_FIXED); }, false},
      {"gzip_flushed", [](auto data) { return compress_gzip(data, 1, 0, 9000); }},
      {"gzip_optional_fields", [](auto data) { return add_optional_fields(compress_fast(data)); }},
      {"gzip_members",
       [](auto data) {
         return compress_fast("") + compress_in_parts(data, 700'001, compress_fast) +
                compress_fast("");
       }},
      {"gzip_small_members",
       [](auto data) {
         return compress_in_parts(data, 16'000, [](std::string_view part) {
           return compress_fast("") + add_optional_fields(compress_fast(part));
         });
       }},
      {"gzip_small_stored_members",
       [](auto data) {
         return compress_in_parts(data, 16'000, [](std::string_view part) {
           return add_optional_fields(compress_gzip(part, 0));
         });
       }},
      {"zstd", compress_zstd, false},
      {"zstd_frames",
       [](auto data) {
         const std::string skippable_frame("\x50\x2a\x4d\x18\3\0\0\0abc", 11);
         return skippable_frame + compress_in_parts(data, 300'001, compress_zstd) + skippable_frame;
       }},
  };
}

class EncodingTest : public ::testing::TestWithParam<Encoding> {};

INSTANTIATE_TEST_SUITE_P(All, EncodingTest, ::testing::ValuesIn(list_encodings()),
                         [](const auto& info) { return info.param.name; });

TEST_P(EncodingTest, GivesTheSameTreeAndRefetchesEveryPage) {
  std::vector<TarEntry> entries{make_file("large", make_mixed_data(6 << 20, 1))};
  for (std::size_t index = 0; index < 1500; ++index) {
    const std::size_t size = index % 10 == 0 ? index * 61 : index * 3;
    entries.push_back(make_file(concatenate("d", index % 7, "/f", index), make_text(size, index)));
  }
  const std::string tar = build_tar(entries);
  const std::string blob = GetParam().encode(tar);
  OfflineImage expected;
  ASSERT_THAT(expected.add_layer(tar).and_then([&] { return expected.merge_layers(); }), IsOk());

  for (const bool is_parallel : {false, true}) {
    OfflineImage image{.inflate_in_parallel = is_parallel};
    ASSERT_THAT(image.add_layer(blob).and_then([&] { return image.merge_layers(); }), IsOk());
    EXPECT_EQ(image.layers[0].summary.diff_id, registry::compute_digest(to_bytes(tar)));
    EXPECT_TRUE(to_text(image.tree.layers[0].get_table()->read_table()->get_bytes()) ==
                to_text(expected.tree.layers[0].get_table()->read_table()->get_bytes()));
    for (const TarEntry& entry : entries) {
      ASSERT_TRUE(image.read_file(*image.merged->find_file(entry.path)) == entry.contents);
    }
    if (GetParam().has_checkpoints) {
      EXPECT_GE(image.layers[0].checkpoints.size(), 4);
    }
    EXPECT_THAT(image.refetch_spans(blob), IsOk());
  }
}

TEST_P(EncodingTest, DecodesInputOfAnyGranularity) {
  const std::string data = make_mixed_data(800'000, 2);
  const std::string blob = GetParam().encode(data);
  for (const std::size_t step : {1, 7, 4099}) {
    BufferPool buffers(50'001);
    std::string output;
    const auto decoder = create_decoder(std::string_view(GetParam().name) == "plain"
                                            ? Compression::none
                                            : detect_compression(to_bytes(blob)),
                                        {.buffers = &buffers, .on_output = [&](const Block& block) {
                                           output += to_text(block.get_bytes());
                                           return Status{};
                                         }});
    for (std::size_t offset = 0; offset < blob.size(); offset += step) {
      ASSERT_TRUE(decoder->decode(to_bytes(std::string_view(blob).substr(offset, step))));
    }
    ASSERT_THAT(decoder->finish(), IsOk());
    EXPECT_TRUE(output == data) << "step " << step;
  }
}

TEST_P(EncodingTest, RefusesATruncatedBlob) {
  const std::string blob = GetParam().encode(build_tar({make_file("a", make_text(300'000, 3))}));
  for (const std::size_t size : {std::size_t{5}, std::size_t{100}, blob.size() / 2}) {
    EXPECT_THAT(OfflineImage().add_layer(blob.substr(0, size)), FailsWith(ErrorCode::corrupt, ""));
  }
}

// Every block is speculated on, whatever the timing of threads would be.
TEST(SpeculationTest, OutputEqualsTheOriginalAfterRightAndWrongGuesses) {
  std::size_t used_count = 0;
  std::size_t discarded_count = 0;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    const std::string data = make_mixed_data(3 << 20, seed);
    const auto compress_part = [&](std::string_view part) {
      return compress_gzip(part, 1 + seed % 3 * 2, 0, seed % 4 == 0 ? 20'000 : 0);
    };
    const std::string blob =
        compress_in_parts(data, seed % 2 == 0 ? data.size() : 400'000, compress_part);
    BufferPool buffers(64 << 10);
    BufferPool speculation_buffers(seed % 5 == 0 ? 256 << 10 : 2 << 20);
    std::string output;
    const std::byte* speculated_output = nullptr;
    GzipDecoder decoder({.buffers = &buffers, .on_output = [&](const Block& block) {
                           output += to_text(block.get_bytes());
                           if (block.data.get() == speculated_output) speculated_output = nullptr;
                           return Status{};
                         }});
    const std::size_t step = 50'000 + seed * 7001;
    for (std::size_t offset = 0; offset < blob.size(); offset += step) {
      const Bytes input = to_bytes(std::string_view(blob).substr(offset, step));
      auto speculation = inflate_speculatively(input, speculation_buffers);
      if (!speculation) {
        ASSERT_THAT(decoder.decode(input), IsOk());
        continue;
      }
      speculated_output = speculation->output.data.get();
      ASSERT_THAT(decoder.decode_with_speculation(input, std::move(*speculation)), IsOk());
      ++(speculated_output == nullptr ? used_count : discarded_count);
    }
    ASSERT_THAT(decoder.finish(), IsOk());
    ASSERT_TRUE(output == data) << "seed " << seed;
  }
  EXPECT_GT(used_count, 100);
  EXPECT_GT(discarded_count, 0);
}

TEST(GzipTest, RefusesATruncatedTrailerAndTrailingGarbage) {
  const std::string blob = compress_gzip(build_tar({make_file("a", "text")}));
  EXPECT_THAT(OfflineImage().add_layer(blob.substr(0, blob.size() - 1)),
              FailsWith(ErrorCode::corrupt, "truncated"));
  EXPECT_THAT(OfflineImage().add_layer(blob + "not a gzip member"),
              FailsWith(ErrorCode::corrupt, "invalid gzip header"));
}

TEST(RefetchTest, RefusesBytesThatDifferFromTheLoadedOnes) {
  std::string blob = build_tar({make_file("a", make_random_bytes(3 << 20, 1))});
  OfflineImage image;
  ASSERT_THAT(image.add_layer(blob), IsOk());
  blob[2 << 20] ^= 1;
  EXPECT_THAT(image.refetch_spans(blob), FailsWith(ErrorCode::corrupt, "digest mismatch"));
}

TEST(RefetchTest, AllSpansTogetherRequestLittleMoreThanTheBlob) {
  const std::string blob = compress_gzip(build_tar({make_file("a", make_text(40 << 20, 1))}));
  OfflineImage image{.checkpoint_interval_bytes = 8 << 20};
  ASSERT_THAT(image.add_layer(blob), IsOk());
  EXPECT_EQ(image.layers[0].checkpoints.size(), 4);
  EXPECT_LT(image.refetch_spans(blob).value(), blob.size() * 1.05);
}

}  // namespace
}  // namespace rackpool::image::testing
