#include "services/image/image_listing.h"

#include "core/base/errors.h"
#include "services/image/pull/layer_provider.h"

namespace rackpool::image {
namespace {

constexpr std::uint64_t kMaxSampledPageCount = 1 << 20;

using ImageKey = std::tuple<std::string, std::string, Digest>;

ImageKey get_image_key(const ImageRecord& record) {
  return {record.tenant, record.reference.to_string(), record.manifest_digest};
}

struct LayerUsage {
  std::uint64_t size_bytes = 0;
  std::uint64_t resident_bytes = 0;
  // The part of `resident_bytes` that repeats a page of this layer or of an earlier one.
  std::uint64_t shared_bytes = 0;
  // The nodes whose copies have been counted.
  std::set<NodeId> node_ids;
};

class LayerMeter {
 public:
  LayerMeter(Context& context, std::span<const ListedImage> images) : context_(context) {
    std::set<registry::ContentDigest> blobs;
    std::uint64_t page_count = 0;
    for (const ListedImage& image : images) {
      for (const ImageLayer& layer : image.record->layers) {
        if (blobs.insert(layer.blob.digest).second) page_count += layer.page_count;
      }
    }
    sample_period_ = page_count / kMaxSampledPageCount + 1;
  }

  // A second call for the same layer returns the same object.
  Result<LayerUsage*> measure_layer(const ImageLayer& layer) {
    const auto [entry, is_new] = layers_.try_emplace(make_layer_table_name(layer));
    if (is_new) RACKPOOL_TRY(sample_layer(layer, entry->second));
    return &entry->second;
  }

 private:
  // A listing never waits for the registry: a layer whose table is lost counts as evicted.
  Status sample_layer(const ImageLayer& layer, LayerUsage& usage) {
    usage.size_bytes = layer.size_bytes;
    // A start index could otherwise ask whether the pool has any page.
    if (layer.is_unverified) return {};
    RACKPOOL_ASSIGN(file, context_.tables.read_table(make_layer_table_name(layer)));
    if (!file) return {};
    const auto pages = file->read_section<PageRecord>(LayerSection::pages);
    if (!pages) return {};
    usage.size_bytes = 0;
    // Sampling by digest selects the same pages in every layer.
    std::vector<PageRecord> sample;
    for (const PageRecord& page : *pages) {
      usage.size_bytes += page.size;
      if (sample.empty() || DigestHash()(page.digest) % sample_period_ == 0) sample.push_back(page);
    }
    RACKPOOL_ASSIGN(is_resident, context_.pool.find_resident_pages(sample));
    LayerUsage sampled;
    for (std::size_t index = 0; index < sample.size(); ++index) {
      const PageRecord& page = sample[index];
      sampled.size_bytes += page.size;
      if (!is_resident[index]) continue;
      sampled.resident_bytes += page.size;
      if (!seen_pages_.insert(page.digest).second) sampled.shared_bytes += page.size;
    }
    const double scale = sample.empty() ? 0 : 1.0 * usage.size_bytes / sampled.size_bytes;
    usage.resident_bytes = sampled.resident_bytes * scale;
    usage.shared_bytes = sampled.shared_bytes * scale;
    return {};
  }

  Context& context_;
  std::uint64_t sample_period_ = 1;
  // By the name of the table.
  std::map<std::string, LayerUsage> layers_;
  DigestSet seen_pages_;
};

// `copies` are the same image on several nodes, or with several pins.
Result<ImageUsage> measure_image(LayerMeter& meter, std::span<const ListedImage> copies) {
  // A node that has verified the image knows more than one that is about to.
  const ImageRecord& record = *std::ranges::min(copies, {}, [](const ListedImage& copy) {
                                 return copy.record->has_unverified_layer();
                               }).record;
  ImageUsage usage{record.tenant, record.reference, record.manifest_digest,
                   record.sum_compressed_bytes()};
  std::set<NodeId> node_ids;
  for (const ListedImage& copy : copies) {
    node_ids.insert(copy.node_id);
    usage.is_mounted |= copy.is_mounted;
    usage.last_use_time = std::max(usage.last_use_time, copy.record->last_use_time);
  }
  usage.node_ids.assign(node_ids.begin(), node_ids.end());
  for (const ImageLayer& layer : record.layers) {
    RACKPOOL_ASSIGN(measured, meter.measure_layer(layer));
    const std::size_t counted_node_count = measured->node_ids.size();
    measured->node_ids.insert(node_ids.begin(), node_ids.end());
    usage.size_bytes += measured->size_bytes;
    if (layer.is_unverified) usage.unverified_bytes += measured->size_bytes;
    usage.resident_bytes += measured->resident_bytes;
    usage.shared_bytes +=
        counted_node_count == 0 ? measured->shared_bytes : measured->resident_bytes;
    usage.copy_bytes += measured->resident_bytes *
                        (measured->node_ids.size() - std::max<std::size_t>(counted_node_count, 1));
  }
  return usage;
}

}  // namespace

std::string encode_listed_image(const ListedImage& image) {
  const ImageRecord& record = *image.record;
  ImageRecord listed{record.tenant, record.reference, record.manifest_digest, record.layers};
  listed.last_use_time = record.last_use_time;
  // `urls` may hold a secret, and `data` is large.
  for (ImageLayer& layer : listed.layers) layer.blob = {layer.blob.digest, layer.blob.size};
  return (image.is_mounted ? "1" : "0") + encode_record(listed);
}

std::optional<ListedImage> decode_listed_image(NodeId node_id, std::string_view entry) {
  auto record = entry.empty() ? std::nullopt : decode_record(entry.substr(1));
  if (!record) return std::nullopt;
  return ListedImage{std::make_shared<ImageRecord>(std::move(*record)), node_id, entry[0] == '1'};
}

Result<std::vector<ImageUsage>> measure_images(Context& context,
                                               std::span<const ListedImage> images) {
  std::map<ImageKey, std::vector<ListedImage>> copies_by_key;
  for (const ListedImage& image : images)
    copies_by_key[get_image_key(*image.record)].push_back(image);
  LayerMeter meter(context, images);
  std::vector<ImageUsage> usages;
  for (const auto& [key, copies] : copies_by_key) {
    RACKPOOL_ASSIGN(usage, measure_image(meter, copies));
    usages.push_back(std::move(usage));
  }
  return usages;
}

Result<std::map<std::string, TenantImageUsage>> measure_tenants(
    Context& context, std::span<const ListedImage> images) {
  LayerMeter meter(context, images);
  std::map<std::string, TenantImageUsage> usages;
  std::set<ImageKey> counted_images;
  std::set<std::pair<std::string_view, Digest>> counted_layers;
  for (const ListedImage& image : images) {
    if (!counted_images.insert(get_image_key(*image.record)).second) continue;
    TenantImageUsage& usage = usages[image.record->tenant];
    ++usage.image_count;
    for (const ImageLayer& layer : image.record->layers) {
      if (!counted_layers.emplace(image.record->tenant, layer.diff_id).second) continue;
      RACKPOOL_ASSIGN(measured, meter.measure_layer(layer));
      usage.size_bytes += measured->size_bytes;
      usage.resident_bytes += measured->resident_bytes;
    }
  }
  return usages;
}

}  // namespace rackpool::image
