#include "apps/common/csv/csv_writer.h"

#include <csv.h>

#include <charconv>
#include <utility>

#include "apps/common/csv/number_format.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

constexpr size_t kFlushBytes = 1 << 20;

bool IsFormula(std::string_view text) {
  return text.find_first_of("=+-@\t\r") == 0 && !ParseNumber(text, '.');
}

}  // namespace

absl::StatusOr<CsvWriter> CsvWriter::Create(const std::filesystem::path& path) {
  CsvWriter writer;
  KL_ASSIGN_OR_RETURN(writer.file_, AtomicFile::Create(path, kPrivateFileMode));
  return writer;
}

void CsvWriter::BeginCell() {
  if (std::exchange(has_cell_, true)) buffer_ += ',';
}

void CsvWriter::AddText(std::string_view text) {
  BeginCell();
  const std::string cell = (IsFormula(text) ? "'" : "") + std::string(text);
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
