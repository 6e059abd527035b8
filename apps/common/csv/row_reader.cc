#include "apps/common/csv/row_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <tuple>
#include <utility>

#include "base/file_io.h"
#include "base/standard_streams.h"
#include "base/status.h"
#include "client/hardware_fault.h"
#include "client/records/cell_text.h"

namespace keylease::cli {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";

absl::Status CheckFileType(const std::filesystem::path& path, std::string_view head) {
  constexpr std::pair<std::string_view, std::string_view> kSignatures[] = {
      {"PK\x03\x04", "a workbook or ZIP archive"},
      {"\xD0\xCF\x11\xE0", "an Excel 97 workbook"},
      {"PAR1\x15", "a Parquet file"},
      {"ARROW1", "an Arrow or Feather file"},
      {"\x1F\x8B", "compressed with gzip"},
      {"\x28\xB5\x2F\xFD", "compressed with Zstandard"},
      {"\xFF\xFE", "UTF-16 text"},
      {"\xFE\xFF", "UTF-16 text"},
  };
  for (const auto& [signature, type] : kSignatures) {
    if (head.starts_with(signature)) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("{} is {}; save it as \"CSV UTF-8\"", path.string(), type));
    }
  }
  if (head.find('\0') == std::string_view::npos) return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("{} has NUL bytes, so it is not UTF-8 text; save it as \"CSV UTF-8\"",
                  path.string()));
}

}  // namespace

size_t CsvRow::GetWidth() const {
  size_t width = cells.size();
  while (width > 0 && cells[width - 1].empty()) --width;
  return width;
}

absl::Status CheckEncoding(const CsvRow& row) {
  const auto cell = std::ranges::find_if_not(row.cells, client::IsValidUtf8);
  if (cell == row.cells.end()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("row {}, column {} is not UTF-8 text; save the file as \"CSV UTF-8\"", row.number,
                  cell - row.cells.begin() + 1));
}

CsvFile::CsvFile(std::filesystem::path path, size_t column_count,
                 std::shared_ptr<BlockQueue> copies)
    : path_(std::move(path)),
      copies_(std::move(copies)),
      max_row_bytes_(std::max(kMaxRowBytes, column_count * kMaxBytesPerColumn)) {}

absl::StatusOr<CsvFile> CsvFile::Open(const std::filesystem::path& path, size_t column_count) {
  CsvFile file(path, column_count, nullptr);
  KL_RETURN_IF_ERROR(file.OpenDescriptor());
  KL_RETURN_IF_ERROR(file.ReadHead());
  return file;
}

absl::StatusOr<std::pair<CsvFile, CsvFile>> CsvFile::OpenTwice(const std::filesystem::path& path,
                                                               size_t column_count) {
  const auto copies = std::make_shared<BlockQueue>();
  std::pair files(CsvFile(path, column_count, copies), CsvFile(path, column_count, copies));
  KL_RETURN_IF_ERROR(files.first.OpenDescriptor());
  KL_RETURN_IF_ERROR(files.first.ReadHead());
  KL_RETURN_IF_ERROR(files.second.ReadHead());
  return files;
}

absl::Status CsvFile::OpenDescriptor() {
  KL_ASSIGN_OR_RETURN(file_, OpenInputFile(path_));
  if (fstat(file_.Get(), &initial_status_) != 0) return MakeFileError("read", path_, errno);
  return absl::OkStatus();
}

absl::Status CsvFile::ReadHead() {
  KL_RETURN_IF_ERROR(FillBlock());
  if (block_.starts_with(kUtf8ByteOrderMark)) block_.erase(0, kUtf8ByteOrderMark.size());
  return CheckFileType(path_, block_);
}

absl::Status CsvFile::TakeCopiedBlock() {
  if (copies_->empty()) {
    return client::MakeHardwareFaultError("two readings of the same bytes differ");
  }
  block_ = std::move(copies_->front());
  copies_->pop_front();
  is_fully_read_ = block_.size() < max_row_bytes_;
  return absl::OkStatus();
}

absl::Status CsvFile::FillBlock() {
  if (is_fully_read_) {
    block_.clear();
    return absl::OkStatus();
  }
  if (!file_.IsOpen()) return TakeCopiedBlock();
  block_.resize(max_row_bytes_);
  if (copies_) copies_->emplace_back().reserve(max_row_bytes_);
  size_t size = 0;
  while (!is_fully_read_ && size < block_.size()) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(read(file_.Get(), block_.data() + size, block_.size() - size));
    if (byte_count < 0) return MakeFileError("read", path_, errno);
    is_fully_read_ = byte_count == 0;
    // At once, because the next read may block, and a bit that flipped meanwhile would reach both.
    if (copies_) copies_->back().append(block_, size, byte_count);
    size += byte_count;
  }
  block_.resize(size);
  struct stat status{};
  if (fstat(file_.Get(), &status) != 0) return MakeFileError("read", path_, errno);
  const auto get_version = [](const struct stat& file) {
    return std::tuple(file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
  };
  if (!S_ISREG(status.st_mode) || get_version(status) == get_version(initial_status_)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidInput,
                   "the file was modified while it was read; wait until it is complete");
}

absl::StatusOr<std::string_view> CsvFile::ReadBlock() {
  if (std::exchange(has_returned_head_, true)) KL_RETURN_IF_ERROR(FillBlock());
  return std::string_view(block_);
}

CsvRowReader::CsvRowReader(CsvFile& file, char delimiter)
    : CsvRowReader(&file, {}, delimiter, file.GetMaxRowBytes()) {}

CsvRowReader::CsvRowReader(CsvFile* file, std::string_view unparsed, char delimiter,
                           size_t max_row_bytes)
    : file_(file), unparsed_(unparsed), max_row_bytes_(max_row_bytes) {
  // Without CSV_STRICT, a stray quote would silently join several rows into one cell.
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, delimiter);
  csv_set_blk_size(&parser_, 1 << 16);
}

CsvRowReader::~CsvRowReader() { csv_free(&parser_); }

CsvPreview CsvRowReader::PreviewRows(const CsvFile& file, char delimiter, size_t max_row_count) {
  CsvRowReader reader(nullptr, file.GetHead(), delimiter, file.GetMaxRowBytes());
  CsvPreview preview;
  while (preview.rows.size() < max_row_count) {
    std::string_view text = reader.unparsed_;
    const absl::StatusOr<const CsvRow*> row = reader.ReadRow();
    if (reader.is_finished_ && !file.IsFullyRead() && !preview.rows.empty()) break;
    preview.error = row.status();
    if (!row.ok() || *row == nullptr) break;
    text.remove_suffix(reader.unparsed_.size());
    // The line feed of the previous row's CRLF.
    if (text.starts_with('\n')) text.remove_prefix(1);
    preview.rows.push_back({**row, text});
  }
  return preview;
}

absl::StatusOr<const CsvRow*> CsvRowReader::ReadRow() {
  has_row_ = false;
  row_text_.clear();
  row_.is_multiline = false;
  while (!has_row_ && !is_finished_) {
    if (unparsed_.empty() && file_ != nullptr) {
      KL_ASSIGN_OR_RETURN(unparsed_, file_->ReadBlock());
    }
    is_finished_ = unparsed_.empty();
    if (!is_finished_) {
      KL_RETURN_IF_ERROR(ParseLine());
    } else if (csv_fini(&parser_, HandleCell, HandleRowEnd, this) != 0) {
      return MakeRowError("has a quoted cell that is never closed");
    }
  }
  return has_row_ ? &row_ : nullptr;
}

std::optional<std::string> CsvRowReader::ReadUntrimmedCell(size_t index) const {
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, parser_.delim_char);
  csv_set_space_func(&parser, [](unsigned char /*character*/) { return 0; });
  std::vector<std::string> cells;
  const auto add_cell = [](void* text, size_t size, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(
        std::string_view(static_cast<const char*>(text), size));
  };
  const bool is_valid = csv_parse(&parser, row_text_.data(), row_text_.size(), add_cell, nullptr,
                                  &cells) == row_text_.size() &&
                        csv_fini(&parser, add_cell, nullptr, &cells) == 0;
  csv_free(&parser);
  if (!is_valid || cells.size() != row_.cells.size()) return std::nullopt;
  return std::move(cells[index]);
}

// Passes libcsv at most one line terminator at a time, so that it completes at most one row.
absl::Status CsvRowReader::ParseLine() {
  const auto terminator = std::find_if(unparsed_.begin(), unparsed_.end(), [](char character) {
    return character == '\n' || character == '\r';
  });
  const std::string_view line = unparsed_.substr(0, terminator - unparsed_.begin() + 1);
  unparsed_.remove_prefix(line.size());
  row_text_ += line;
  if (row_text_.size() > max_row_bytes_) {
    return MakeRowError(fmt::format("is longer than the limit of {} bytes", max_row_bytes_));
  }
  if (csv_parse(&parser_, line.data(), line.size(), HandleCell, HandleRowEnd, this) !=
      line.size()) {
    return MakeRowError(fmt::format(
        "has a misplaced quote in column {}; quote the whole cell and double each quote inside it",
        cell_count_ + 1));
  }
  if (!has_row_ && line.size() > 1 && (line.back() == '\n' || line.back() == '\r')) {
    row_.is_multiline = true;
  }
  return absl::OkStatus();
}

absl::Status CsvRowReader::MakeRowError(std::string_view problem) const {
  return MakeError(ErrorCode::kInvalidInput, fmt::format("row {} {}", row_.number + 1, problem));
}

void CsvRowReader::HandleCell(void* text, size_t size, void* reader) {
  auto& self = *static_cast<CsvRowReader*>(reader);
  if (self.cell_count_ == self.row_.cells.size()) self.row_.cells.emplace_back();
  const std::string_view cell(static_cast<const char*>(text), size);
  const bool spans_lines =
      self.row_.is_multiline && cell.find_first_of("\r\n") != std::string_view::npos;
  self.row_.cells[self.cell_count_++] = spans_lines ? cell : client::TrimCell(cell);
}

void CsvRowReader::HandleRowEnd(int terminator, void* reader) {
  auto& self = *static_cast<CsvRowReader*>(reader);
  const bool follows_carriage_return = std::exchange(self.previous_terminator_, terminator) == '\r';
  if (terminator == '\n' && follows_carriage_return && self.cell_count_ == 0) return;
  self.row_.cells.resize(std::exchange(self.cell_count_, 0));
  ++self.row_.number;
  self.has_row_ = true;
}

}  // namespace keylease::cli
