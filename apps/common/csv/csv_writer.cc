#include "apps/common/csv/csv_writer.h"

#include <csv.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "absl/strings/ascii.h"
#include "apps/common/csv/number_format.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

constexpr size_t kFlushBytes = 1 << 20;

// After a sign or '@', a formula needs more than a name to call a function, start a program or
// refer to another document. So pseudonyms such as "-Qx7_k" are not formulas.
bool IsFormula(std::string_view text) {
  if (text.find_first_of("=\t\r") == 0) return true;
  if (text.find_first_of("+-@") != 0 || ParseNumber(text, '.')) return false;
  // Base64 is padded with '='.
  const std::string_view name = text.substr(1, text.find_last_not_of('='));
  return !std::all_of(name.begin(), name.end(), [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("_-./ ").find(character) != std::string_view::npos;
  });
}

}  // namespace

void CsvWriter::BeginCell() {
  if (std::exchange(has_cell_, true)) buffer_ += ',';
}

void CsvWriter::AddText(std::string_view text) {
  BeginCell();
  const bool is_formula = IsFormula(text);
  escaped_cell_count_ += is_formula ? 1 : 0;
  const std::string cell = (is_formula ? "'" : "") + std::string(text);
  // Semicolons and tabs are quoted too, because spreadsheets in some locales split at them.
  if (cell.find_first_of(",;\t\"\r\n") == std::string::npos) {
    buffer_ += cell;
    return;
  }
  const size_t offset = buffer_.size();
  const size_t quoted_size = csv_write(nullptr, 0, cell.data(), cell.size());
  buffer_.resize(offset + quoted_size);
  csv_write(buffer_.data() + offset, quoted_size, cell.data(), cell.size());
}

void CsvWriter::AddNumber(double number) {
  BeginCell();
  char text[32];
  // Adding zero turns -0 into 0.
  buffer_.append(text, std::to_chars(std::begin(text), std::end(text), number + 0.0).ptr);
}

absl::Status CsvWriter::EndRow() {
  // A row of one empty cell would be a blank line, which readers drop.
  if (buffer_.empty() || buffer_.back() == '\n') buffer_ += "\"\"";
  buffer_ += '\n';
  has_cell_ = false;
  if (buffer_.size() < kFlushBytes) return absl::OkStatus();
  absl::Status status = file_->Append(buffer_);
  buffer_.clear();
  return status;
}

absl::Status CsvWriter::Commit() {
  KL_RETURN_IF_ERROR(file_->Append(buffer_));
  return file_->Commit();
}

}  // namespace keylease::cli
