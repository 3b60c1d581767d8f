#include "tools/cli/table.h"

#include <fmt/format.h>

namespace rackpool::cli {

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += row.back() + '\n';
  }
  return text;
}

std::string escape_text(std::string_view text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    escaped += byte < ' ' || byte == 0x7f ? fmt::format("\\x{:02x}", byte) : std::string(1, byte);
  }
  return escaped;
}

std::string format_percentage(std::uint64_t part, std::uint64_t total) {
  if (total == 0) return "-";
  return fmt::format("{:.1f}%", 100.0 * static_cast<double>(part) / static_cast<double>(total));
}

}  // namespace rackpool::cli
