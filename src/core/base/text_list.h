#pragma once

#include <ranges>
#include <string>
#include <vector>

namespace rackpool {

// Splits `text` at its commas. An empty text has no item.
[[nodiscard]] inline std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items;
  for (const auto item : std::views::split(text, ',')) items.emplace_back(item.begin(), item.end());
  return items;
}

}  // namespace rackpool
