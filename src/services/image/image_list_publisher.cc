#include "services/image/image_list_publisher.h"

#include "core/base/errors.h"
#include "services/image/protector.h"

namespace rackpool::image {

ImageListPublisher::ImageListPublisher(Context& context, OpenChainTable& chains)
    : context_(context),
      chains_(chains),
      images_(context.pool, make_name("images", {}), context.options.protection_interval,
              /*uses_marker=*/true) {}

Result<std::vector<ListedImage>> ImageListPublisher::list_images(
    ListScope scope, std::vector<NodeId>* omitted_node_ids) const {
  std::vector<ListedImage> images;
  for (const RecordPointer& record : context_.catalog.list_records()) {
    if (context_.catalog.list_owners(*record).empty()) continue;
    const auto is_open = [&](const RecordPointer& other) {
      return other->get_claimed_chain_id() == record->get_claimed_chain_id() &&
             chains_.is_chain_open(record->tenant, get_chain_id(other->layers));
    };
    const auto provisional_records =
        context_.catalog.find_provisional_records(record->get_claimed_chain_id());
    images.push_back({record, context_.pool.get_node_id(),
                      is_open(record) || std::ranges::any_of(provisional_records, is_open)});
  }
  if (scope == ListScope::node) return images;
  // The caller can ask another node instead of waiting for a rejoin.
  RACKPOOL_TRY(context_.pool.run_once(&Session::check_attached));
  const auto add_image = [&](NodeId node_id, std::string_view entry) {
    if (auto image = decode_listed_image(node_id, entry)) images.push_back(std::move(*image));
  };
  // A node restores an evicted list in its next step.
  const Duration timeout = 2 * context_.options.protection_interval / kStepsPerInterval;
  RACKPOOL_ASSIGN(node_ids, images_.read_entries(add_image, timeout));
  if (omitted_node_ids != nullptr) *omitted_node_ids = std::move(node_ids);
  return images;
}

Status ImageListPublisher::publish_images() {
  const std::lock_guard lock(publish_mutex_);
  const std::uint64_t change_count = chains_.count_changes() + context_.catalog.get_change_count();
  if (published_change_count_ != change_count) {
    RACKPOOL_ASSIGN(images, list_images(ListScope::node));
    auto previous_images = std::exchange(encoded_images_, {});
    std::vector<std::string> entries;
    for (const ListedImage& image : images) {
      encoded_images_.insert(previous_images.extract({image.record, image.is_mounted}));
      std::string& entry = encoded_images_[{image.record, image.is_mounted}];
      if (entry.empty()) entry = encode_listed_image(image);
      entries.push_back(entry);
    }
    images_.set_entries(entries);
    published_change_count_ = change_count;
  }
  return images_.publish_entries();
}

}  // namespace rackpool::image
