#include "apps/common/csv/row_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/file_io.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";

absl::Status CheckFileType(const std::filesystem::path& path, std::string_view head) {
  constexpr std::pair<std::string_view, std::string_view> kSignatures[] = {
      {"PK\x03\x04", "a workbook or ZIP archive"},
      {"\xD0\xCF\x11\xE0", "an Excel 97 workbook"},
      {"\x1F\x8B", "compressed with gzip"},
      {"\xFF\xFE", "UTF-16 text"},
      {"\xFE\xFF", "UTF-16 text"},
  };
  for (const auto& [signature, type] : kSignatures) {
    if (head.starts_with(signature)) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("{} is {}; save it as \"CSV UTF-8\"", path.string(), type));
    }
  }
  return absl::OkStatus();
}

// Removes spaces, tabs and no-break spaces at both ends.
std::string_view TrimCell(std::string_view text) {
  const auto is_graphic = [](char character) { return character > ' ' && character <= '~'; };
  if (text.empty() || (is_graphic(text.front()) && is_graphic(text.back()))) return text;
  for (size_t previous_size = 0; std::exchange(previous_size, text.size()) != text.size();) {
    for (const std::string_view space : {" ", "\t", "\xC2\xA0"}) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

}  // namespace

size_t CsvRow::GetWidth() const {
  size_t width = cells.size();
  while (width > 0 && cells[width - 1].empty()) --width;
  return width;
}

absl::StatusOr<CsvFile> CsvFile::Open(const std::filesystem::path& path) {
  CsvFile file;
  file.path_ = path;
  file.file_.reset(std::fopen(path.c_str(), "rbe"));
  if (!file.file_) return MakeFileError("open", path, errno);
  if (std::fseek(file.file_.get(), 0, SEEK_SET) != 0)
    KL_RETURN_IF_ERROR(file.CopyToTemporaryFile());
  KL_RETURN_IF_ERROR(file.Rewind());
  KL_RETURN_IF_ERROR(CheckFileType(path, file.block_));
  return file;
}

absl::Status CsvFile::CopyToTemporaryFile() {
  decltype(file_) copy(std::tmpfile(), std::fclose);
  if (!copy) return MakeFileError("create a temporary copy of", path_, errno);
  do {
    KL_RETURN_IF_ERROR(FillBlock());
    if (std::fwrite(block_.data(), 1, block_.size(), copy.get()) != block_.size()) {
      return MakeFileError("write a temporary copy of", path_, errno);
    }
  } while (!block_.empty());
  file_ = std::move(copy);
  return absl::OkStatus();
}

absl::Status CsvFile::Rewind() {
  if (std::fseek(file_.get(), 0, SEEK_SET) != 0) return MakeFileError("rewind", path_, errno);
  has_returned_head_ = false;
  KL_RETURN_IF_ERROR(FillBlock());
  if (block_.starts_with(kUtf8ByteOrderMark)) block_.erase(0, kUtf8ByteOrderMark.size());
  return absl::OkStatus();
}

absl::Status CsvFile::FillBlock() {
  if (std::feof(file_.get()) != 0) {
    block_.clear();
    return absl::OkStatus();
  }
  block_.resize(kMaxRowBytes);
  block_.resize(std::fread(block_.data(), 1, block_.size(), file_.get()));
  return std::ferror(file_.get()) == 0 ? absl::OkStatus() : MakeFileError("read", path_, errno);
}

absl::StatusOr<std::string_view> CsvFile::ReadBlock() {
  if (std::exchange(has_returned_head_, true)) KL_RETURN_IF_ERROR(FillBlock());
  return std::string_view(block_);
}

CsvRowReader::CsvRowReader(CsvFile& file, char delimiter) : CsvRowReader(&file, {}, delimiter) {}

CsvRowReader::CsvRowReader(CsvFile* file, std::string_view unparsed, char delimiter)
    : file_(file), unparsed_(unparsed) {
  // Without CSV_STRICT, a stray quote would silently join several rows into one cell.
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, delimiter);
  csv_set_blk_size(&parser_, 1 << 16);
}

CsvRowReader::~CsvRowReader() { csv_free(&parser_); }

std::vector<CsvRow> CsvRowReader::PreviewRows(const CsvFile& file, char delimiter,
                                              size_t max_row_count) {
  CsvRowReader reader(nullptr, file.GetHead(), delimiter);
  std::vector<CsvRow> rows;
  while (rows.size() < max_row_count) {
    const absl::StatusOr<const CsvRow*> row = reader.ReadRow();
    if (!row.ok() || *row == nullptr) break;
    rows.push_back(**row);
  }
  return rows;
}

absl::StatusOr<const CsvRow*> CsvRowReader::ReadRow() {
  has_row_ = false;
  row_bytes_ = 0;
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

// Passes libcsv at most one line terminator at a time, so that it completes at most one row.
absl::Status CsvRowReader::ParseLine() {
  const auto terminator = std::find_if(unparsed_.begin(), unparsed_.end(), [](char character) {
    return character == '\n' || character == '\r';
  });
  const std::string_view line = unparsed_.substr(0, terminator - unparsed_.begin() + 1);
  unparsed_.remove_prefix(line.size());
  row_bytes_ += line.size();
  if (row_bytes_ > kMaxRowBytes) {
    return MakeRowError(fmt::format("is longer than the limit of {} bytes", kMaxRowBytes));
  }
  if (csv_parse(&parser_, line.data(), line.size(), HandleCell, HandleRowEnd, this) !=
      line.size()) {
    return MakeRowError(fmt::format(
        "has a misplaced quote in column {}; quote the whole cell and double each quote inside it",
        cell_count_ + 1));
  }
  return absl::OkStatus();
}

absl::Status CsvRowReader::MakeRowError(std::string_view problem) const {
  return MakeError(ErrorCode::kInvalidInput, fmt::format("row {} {}", row_.number + 1, problem));
}

void CsvRowReader::HandleCell(void* text, size_t size, void* reader) {
  auto& self = *static_cast<CsvRowReader*>(reader);
  if (self.cell_count_ == self.row_.cells.size()) self.row_.cells.emplace_back();
  self.row_.cells[self.cell_count_++] = TrimCell({static_cast<const char*>(text), size});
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
