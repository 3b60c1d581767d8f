#include "tools/optimize/index_publisher.h"

#include "core/base/parallel.h"
#include "services/registry/base64.h"

namespace rackpool::optimize {
namespace {

constexpr std::array kBlobNames{"tables", "windows", "headers", "pack"};
using BlobFiles = std::array<ScratchFile, kBlobNames.size()>;

// How far a new index is dated ahead of this machine's clock to supersede an earlier one. Anyone
// who can push can state a later time, so that has no effect.
constexpr std::uint64_t kMaxClockSkewSeconds = 24 * 3600;

Result<image::StartIndexStatement> write_blobs(const PublishRequest& request, std::uint32_t time_s,
                                               BlobFiles& files) {
  for (ScratchFile& file : files) RACKPOOL_TRY(file.create_file());
  const auto make_sink = [&](std::size_t index) {
    return std::bind_front(&ScratchFile::append_bytes, &files[index]);
  };
  const std::string trace = mount::encode_trace(
      {.replayed_ranges = request.start.ranges, .update_time_s = time_s}, request.image.get_tree());
  RACKPOOL_ASSIGN(statement, image::build_start_index(
                                 request.image.list_layers(), request.start.pages, trace,
                                 {make_sink(0), make_sink(1), make_sink(2), make_sink(3)}));
  for (ScratchFile& file : files) RACKPOOL_TRY(file.map_bytes());
  return statement;
}

// Fails if a rack would ignore the index, as it does one that exceeds a limit.
Status check_index(const PublishRequest& request, std::string_view statement_text,
                   Bytes tables_blob) {
  const std::vector<registry::Layer>& layers = request.resolved.layers;
  const image::ImageLimits& limits = request.image.get_limits();
  RACKPOOL_ASSIGN(statement, image::parse_statement(statement_text));
  RACKPOOL_ASSIGN(
      index, image::StartIndex::parse(
                 statement, {reinterpret_cast<const char*>(tables_blob.data()), tables_blob.size()},
                 layers.size(), limits));
  for (std::size_t layer_index = 0; layer_index < layers.size(); ++layer_index)
    RACKPOOL_TRY(index.decode_layer_table(layer_index, layers[layer_index], limits));
  return {};
}

}  // namespace

Result<PublishedIndex> publish_start_index(const PublishRequest& request,
                                           registry::Uploader& uploader) {
  const auto time_s = static_cast<std::uint32_t>(::time(nullptr));
  BlobFiles files;
  RACKPOOL_ASSIGN(statement, write_blobs(request, time_s, files));
  statement.key_id = request.key.get_key_id();
  statement.repository = request.resolved.reference.repository;
  statement.manifest_digest = request.resolved.manifest_digest;
  statement.creation_time_s = time_s;
  std::vector<registry::ContentDigest> replaced_digests;
  for (const registry::Referrer& referrer : request.referrers) {
    const auto earlier =
        image::parse_statement(referrer.get_annotation(image::kStatementAnnotation));
    if (!earlier || earlier->key_id != statement.key_id ||
        earlier->repository != statement.repository)
      continue;
    replaced_digests.push_back(referrer.digest);
    if (earlier->creation_time_s < time_s + kMaxClockSkewSeconds)
      statement.creation_time_s = std::max(statement.creation_time_s, earlier->creation_time_s + 1);
  }
  const std::string text = image::encode_statement(statement);
  statement.digest = registry::compute_digest(to_bytes(text));
  if (const Status status = check_index(request, text, files[0].get_bytes()); !status)
    return make_error(status.error().code,
                      "a rack would ignore the start index: " + status.error().describe());
  RACKPOOL_ASSIGN(signature, request.key.sign_message(text));

  registry::Uploader::Artifact artifact{
      .type = std::string(image::kStartIndexArtifactType),
      .blobs = {statement.tables, statement.windows, statement.headers, statement.pack},
      .annotations = {
          {std::string(image::kStatementAnnotation), text},
          {std::string(image::kSignatureAnnotation), registry::encode_base64(signature)}}};
  RACKPOOL_TRY(run_in_parallel(files.size(), files.size(), [&](std::size_t index) {
    registry::Descriptor& blob = artifact.blobs[index];
    blob.media_type =
        concatenate("application/vnd.rackpool.start-index.", kBlobNames[index], ".v1");
    return uploader.push_blob(blob.digest, files[index].get_bytes());
  }));
  RACKPOOL_ASSIGN(referrer_digest,
                  uploader.push_referrer(statement.manifest_digest, artifact, replaced_digests));
  return PublishedIndex{std::move(statement), referrer_digest};
}

}  // namespace rackpool::optimize
