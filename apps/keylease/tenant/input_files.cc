#include "apps/keylease/tenant/input_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <functional>
#include <map>

#include "apps/common/csv/number_format.h"
#include "apps/common/interruption.h"
#include "base/crc32c.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/standard_streams.h"
#include "base/status.h"
#include "client/parallel.h"
#include "client/records/cell_conversion.h"
#include "client/records/column_matching.h"
#include "client/records/preprocessing.h"

namespace keylease::cli {
namespace {

constexpr uint64_t kRowsPerReport = 10'000;

// Returns `argument` as NAME=PATH, for a circuit whose only input is `name`.
absl::StatusOr<std::string> AddInputName(const std::string& name, const std::string& argument) {
  const auto is_file = [](const std::string& path) {
    std::error_code ignored;
    return path == "-" || (std::filesystem::exists(path, ignored) &&
                           !std::filesystem::is_directory(path, ignored));
  };
  // A path may contain '=', but a misspelled name must not be reported as a missing file.
  if (argument.find('=') != std::string::npos && !is_file(argument)) return argument;
  const std::string prefix = name + "=";
  if (argument.starts_with(prefix) && is_file(argument.substr(prefix.size()))) {
    const std::string path = argument.substr(prefix.size());
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("--input {} may mean the file of that name or {}; pass {} for "
                                 "the first, or {} and an absolute path for the second",
                                 QuoteText(argument), QuoteText(path), QuoteText("./" + argument),
                                 QuoteText(prefix)));
  }
  return prefix + argument;
}

// Returns the path for each input name.
absl::StatusOr<std::map<std::string, std::string>> MatchArguments(
    const v1::Plan& plan, const std::vector<std::string>& arguments) {
  std::vector<std::string> names;
  for (const v1::PlanInput& input : plan.inputs()) names.push_back(input.name());
  const auto make_error = [&](const std::string& problem) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{}; circuit {} takes --input {}=FILE", problem,
                                 plan.circuit_name(), fmt::join(names, "=FILE --input ")));
  };
  std::map<std::string, std::string> paths;
  for (std::string argument : arguments) {
    if (names.size() == 1) {
      KL_ASSIGN_OR_RETURN(argument, AddInputName(names[0], argument));
    }
    const auto name = std::find_if(names.begin(), names.end(), [&](const std::string& candidate) {
      return argument.starts_with(candidate + "=");
    });
    if (name == names.end()) return make_error(QuoteText(argument) + " names no input");
    if (!paths.emplace(*name, argument.substr(name->size() + 1)).second) {
      return make_error(fmt::format("input {} is given twice", QuoteText(*name)));
    }
  }
  for (const std::string& name : names) {
    if (!paths.contains(name))
      return make_error(fmt::format("input {} is missing", QuoteText(name)));
  }
  return paths;
}

// Identifies a file or pipe under all of its names.
using FileId = std::pair<dev_t, ino_t>;

absl::StatusOr<FileId> GetFileId(const std::filesystem::path& path) {
  struct stat status{};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) {
    return MakeFileError("open", path, errno);
  }
  return FileId(status.st_dev, status.st_ino);
}

// An input of the plan, whose values are consecutive columns of its file's schema.
struct Input {
  const v1::PlanInput* description;
  size_t file_index;
  size_t first_column;
  // Of the current record.
  std::vector<double> values;
  std::vector<double> elements;
  client::CellConverter converter;
  std::vector<bool> is_column_used;
  client::UnknownCategoryCounter unknown_categories;
};

// Inputs that name the same file share it, so that they see the same rows.
struct InputFile {
  std::string path;
  FileId id;
  TableSchema schema;
  std::unique_ptr<TableReader> reader;
};

// Returns the number that stands for a cell, or infinity, which is invalid in every column.
absl::StatusOr<double> ReadCell(Input& input, const TableReader& reader, size_t index) {
  const size_t column = input.first_column + index;
  const std::string& text = reader.GetText(column);
  if (reader.IsEmptyRecord()) return INFINITY;
  if (!input.is_column_used[index]) return 0;
  if (!client::HasTextCategories(*input.description, index)) {
    absl::StatusOr<double> value = reader.GetNumber(column);
    if (value.ok() || reader.ContradictsDecimalSeparator(column)) return value;
  }
  if (!input.converter.NeedsUntrimmedText(index, text)) {
    return input.converter.ConvertText(index, text, client::CellSource::kFile);
  }
  const std::optional<std::string> untrimmed_text = reader.ReadUntrimmedText(column);
  if (!untrimmed_text) return client::kAmbiguousCell;
  return input.converter.ConvertText(index, *untrimmed_text, client::CellSource::kFile);
}

bool IsTextRecord(const v1::PlanInput& input, std::span<const std::string> cells) {
  client::CellConverter converter(input);
  std::vector<double> values(cells.size());
  for (size_t index = 0; index < cells.size(); ++index) {
    values[index] = converter.ConvertText(index, cells[index], client::CellSource::kFile);
    // Another spelling of a category makes the row an invalid record, but no header.
    if (values[index] == client::kAmbiguousCell) values[index] = client::kUnknownCategory;
  }
  std::vector<double> elements(input.minimum_size());
  return client::PreprocessRecord(input, values, elements, [](size_t, const absl::Status&) {});
}

// Whether a record is valid whose cells are all empty or unknown categories.
bool CanScoreNote(const v1::PlanInput& input) {
  client::CellConverter converter(input);
  std::vector<double> values(client::GetRecordColumnCount(input));
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = converter.ConvertText(index, "", client::CellSource::kFile);
  }
  std::vector<double> elements(input.minimum_size());
  std::vector<double> note = values;
  client::PreprocessRecord(input, values, elements, [&](size_t index, const absl::Status&) {
    if (client::HasTextCategories(input, index)) note[index] = client::kUnknownCategory;
  });
  return client::PreprocessRecord(input, note, elements, [](size_t, const absl::Status&) {});
}

// Returns for each column a magnitude that no valid number exceeds.
std::vector<double> FindMaxMagnitudes(const v1::PlanInput& input) {
  std::vector<double> magnitudes(client::GetRecordColumnCount(input), INFINITY);
  for (int index = 0; index < input.minimum_size(); ++index) {
    size_t column_index = index;
    double magnitude = std::max(-input.minimum(index), input.maximum(index));
    if (input.has_preprocessing()) {
      const v1::Preprocessing::Element& element = input.preprocessing().elements(index);
      if (element.step_case() != v1::Preprocessing::Element::STEP_NOT_SET) continue;
      column_index = element.column_index();
      magnitude = std::max(magnitude, std::abs(element.missing_marker()));
      for (const v1::Preprocessing::Interval& interval : element.intervals()) {
        magnitude = std::max({magnitude, -interval.minimum(), interval.maximum()});
      }
    }
    magnitudes[column_index] = magnitude;
  }
  return magnitudes;
}

absl::Status MakeDifferentReadingsError() {
  return MakeError(ErrorCode::kVerificationFailed,
                   "two readings of the input files differ; repeat the command once no program "
                   "writes them, or else test the host's memory");
}

// Reads the files side by side, one record at a time.
class InputReader {
 public:
  // Without `keeps_records`, it computes only their checksum.
  InputReader(const v1::Plan& plan, const InputOptions& options, bool keeps_records = true)
      : plan_(plan),
        options_(options),
        keeps_records_(keeps_records),
        invalid_records_(options.on_invalid) {
    if (!options.id_column.empty()) labels_.columns.emplace_back(options.id_column);
  }

  absl::Status FindFiles(const std::filesystem::path& output_path) {
    KL_ASSIGN_OR_RETURN(const auto paths, MatchArguments(plan_, options_.arguments));
    for (const v1::PlanInput& input : plan_.inputs()) {
      KL_RETURN_IF_ERROR(AddInput(input, paths.at(input.name())));
    }
    std::error_code ignored;
    for (const InputFile& file : files_) {
      if (is_regular_file(output_path, ignored) &&
          GetFileId(output_path).value_or(FileId()) == file.id) {
        return MakeError(ErrorCode::kInvalidArgument,
                         fmt::format("--output {} would replace an input file; choose another path",
                                     output_path.string()));
      }
    }
    return absl::OkStatus();
  }

  // Requires FindFiles.
  absl::Status OpenFiles() {
    for (InputFile& file : files_) {
      KL_ASSIGN_OR_RETURN(CsvFile bytes, CsvFile::Open(file.path, file.schema.column_count));
      KL_RETURN_IF_ERROR(OpenTable(file, std::move(bytes)));
    }
    return CheckIdColumn();
  }

  // The same, but `follower` gets a copy of the files' bytes, and ReadRecords also makes it parse
  // each record. Both readers require FindFiles.
  absl::Status OpenFilesWithFollower(InputReader& follower) {
    follower_ = &follower;
    if (follower.files_.size() != files_.size()) return MakeDifferentReadingsError();
    for (size_t index = 0; index < files_.size(); ++index) {
      InputFile& file = files_[index];
      KL_ASSIGN_OR_RETURN(auto copies, CsvFile::OpenTwice(file.path, file.schema.column_count));
      KL_RETURN_IF_ERROR(OpenTable(file, std::move(copies.first)));
      KL_RETURN_IF_ERROR(follower.OpenTable(follower.files_[index], std::move(copies.second)));
    }
    return CheckIdColumn();
  }

  // Whether the files can be read a second time, unlike a pipe. All readers of a descriptor,
  // such as /dev/stdin, share its offset, even if it refers to a regular file.
  bool CanReadFilesAgain() const {
    return std::ranges::all_of(files_, [](const InputFile& file) {
      std::error_code ignored;
      return file.path != "-" && !FindNamedDescriptor(file.path) &&
             std::filesystem::is_regular_file(file.path, ignored);
    });
  }

  // Of the identifiers, the values and the indexes of the records that have been read.
  uint32_t GetChecksum() const { return checksum_; }

  // Call it once.
  absl::StatusOr<InputRecords> ReadRecords(ProgressBar& bar) {
    for (uint64_t row_index = 0; !invalid_records_.IsRefusalComplete(); ++row_index) {
      KL_RETURN_IF_ERROR(CheckInterruption());
      if (keeps_records_ && row_index % kRowsPerReport == kRowsPerReport - 1) {
        bar.Update("Reading", row_index + 1, 0);
      }
      const absl::StatusOr<bool> has_record = ReadRecord(row_index);
      if (has_record.ok() && follower_ != nullptr &&
          follower_->ReadRecord(row_index) != has_record) {
        return MakeDifferentReadingsError();
      }
      if (has_record.ok() && *has_record) continue;
      if (has_record.ok()) break;
      if (options_.on_invalid == client::OnInvalid::kSkip) return has_record.status();
      // It is listed after the invalid cells above it.
      invalid_records_.AddError(has_record.status());
      break;
    }
    if (absl::Status refusal = invalid_records_.GetRefusal(); !refusal.ok()) {
      if (options_.on_invalid == client::OnInvalid::kRefuse) return refusal;
      if (options_.requires_valid_record || plan_.is_per_batch()) {
        return AddContext(refusal,
                          "no record is valid, but a job or a statistic of the batch requires one");
      }
    }
    if (!labels_.columns.empty() || !labels_.skipped_rows.empty()) {
      labels_.may_skip_rows = options_.on_invalid == client::OnInvalid::kSkip;
      result_.labels = std::make_shared<const client::RowLabels>(std::move(labels_));
    }
    ReportIgnoredHeaders();
    ReportSkippedRows();
    ReportSkippedRecords();
    ReportUnknownCategories(result_.unknown_category_counts, result_.report);
    return std::move(result_);
  }

 private:
  absl::Status OpenTable(InputFile& file, CsvFile bytes) {
    KL_ASSIGN_OR_RETURN(file.reader,
                        TableReader::Open(std::move(bytes), file.schema, options_.dialect));
    if (id_reader_ == nullptr && file.reader->HasIdColumn()) id_reader_ = file.reader.get();
    return absl::OkStatus();
  }

  absl::Status CheckIdColumn() const {
    if (options_.id_column.empty() || id_reader_ != nullptr) return absl::OkStatus();
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("no input file has a column {}; correct --id-column",
                                 QuoteText(options_.id_column)));
  }

  absl::Status AddInput(const v1::PlanInput& input, const std::string& path) {
    KL_ASSIGN_OR_RETURN(const FileId id, GetFileId(path));
    const size_t column_count = client::GetRecordColumnCount(input);
    auto file = std::ranges::find(files_, id, &InputFile::id);
    if (file == files_.end()) {
      file = files_.insert(
          file,
          {path, id, {.id_column = options_.id_column, .is_per_batch = plan_.is_per_batch()}});
      for (const v1::PlanInput& other : plan_.inputs()) {
        std::ranges::copy(other.columns(), std::back_inserter(file->schema.other_column_names));
      }
    } else if (input.columns().empty()
                   ? !file->schema.column_names.empty() || file->schema.column_count != column_count
                   : file->schema.column_names.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("input {} shares {} with another input, so both need `columns` "
                                   "in the circuit; or pass two files",
                                   QuoteText(input.name()), path));
    }
    std::vector<std::string>& names = file->schema.column_names;
    inputs_.push_back({&input, static_cast<size_t>(file - files_.begin()), names.size(),
                       std::vector<double>(column_count), std::vector<double>(input.minimum_size()),
                       client::CellConverter(input), client::FindUsedColumns(input),
                       client::UnknownCategoryCounter(input, plan_.inputs_size())});
    for (size_t index = 0; index < column_count; ++index) {
      const bool has_categories = client::HasTextCategories(input, index);
      if (!has_categories && inputs_.back().is_column_used[index]) continue;
      file->schema.text_columns[names.size() + index] =
          [has_categories, index,
           converter = client::CellConverter(input)](std::string_view cell) mutable {
            return has_categories && converter.IsCategory(index, cell);
          };
    }
    if (input.columns().empty() && input.has_preprocessing()) {
      file->schema.is_text_record = std::bind_front(IsTextRecord, std::cref(input));
    }
    file->schema.imputes_missing_values = (names.empty() || file->schema.imputes_missing_values) &&
                                          input.has_preprocessing() && CanScoreNote(input);
    std::ranges::copy(FindMaxMagnitudes(input), std::back_inserter(file->schema.max_magnitudes));
    names.insert(names.end(), input.columns().begin(), input.columns().end());
    file->schema.column_count = std::max(names.size(), column_count);
    result_.sources[input.name()] =
        result_.records.emplace_back(std::make_shared<client::SpooledRecords>(column_count));
    return absl::OkStatus();
  }

  // Returns false at the end. An error concerns a whole file, unlike those in invalid_records_.
  absl::StatusOr<bool> ReadRecord(uint64_t row_index) {
    KL_ASSIGN_OR_RETURN(const bool has_record, AdvanceFiles(row_index));
    if (!has_record) return false;
    std::string skip_reason;
    if (id_reader_ != nullptr) {
      if (keeps_records_) KL_RETURN_IF_ERROR(labels_.columns[0].AppendToSpool(id_reader_->GetId()));
      checksum_ = ExtendCrc32c(checksum_, id_reader_->GetId());
      if (id_reader_->GetId().empty()) {
        skip_reason = "the identifier is missing";
        invalid_records_.AddError(
            MakeError(ErrorCode::kInvalidInput, id_reader_->DescribeRow() + ": " + skip_reason));
      }
    }
    for (Input& input : inputs_) KL_RETURN_IF_ERROR(ReadValues(input, skip_reason));
    if (!invalid_records_.EndRecord()) {
      if (keeps_records_) KL_RETURN_IF_ERROR(labels_.skipped_rows.Append(row_index, skip_reason));
      return true;
    }
    ++result_.record_count;
    AddToChecksum(std::span(&row_index, 1));
    for (size_t index = 0; index < inputs_.size(); ++index) {
      const Input& input = inputs_[index];
      if (keeps_records_) KL_RETURN_IF_ERROR(result_.records[index]->Append(input.values));
      AddToChecksum(std::span(input.values));
      input.unknown_categories.CountRecords(input.values, result_.unknown_category_counts);
    }
    return true;
  }

  template <typename Number>
  void AddToChecksum(std::span<Number> numbers) {
    checksum_ = ExtendCrc32c(checksum_,
                             {reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()});
  }

  // The files must end together, and agree on each identifier.
  absl::StatusOr<bool> AdvanceFiles(uint64_t row_index) {
    const TableReader* ended = nullptr;
    const TableReader* continued = nullptr;
    for (const InputFile& file : files_) {
      KL_ASSIGN_OR_RETURN(const bool has_record, file.reader->ReadRecord());
      (has_record ? continued : ended) = file.reader.get();
    }
    if (continued == nullptr) return false;
    if (ended != nullptr) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("{} has {} records, but {} is a further one", ended->GetPath(),
                                   row_index, continued->DescribeRow()));
    }
    for (const InputFile& file : files_) {
      if (!file.reader->HasIdColumn() || file.reader->GetId() == id_reader_->GetId()) continue;
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("{} has the identifier {}, but {} has {}; sort the files alike",
                                   file.reader->DescribeRow(), QuoteText(file.reader->GetId()),
                                   id_reader_->DescribeRow(), QuoteText(id_reader_->GetId())));
    }
    return true;
  }

  // `skip_reason` is saved with the labels, so it names the first invalid column but not its value.
  absl::Status ReadValues(Input& input, std::string& skip_reason) {
    const TableReader& reader = *files_[input.file_index].reader;
    for (size_t index = 0; index < input.values.size(); ++index) {
      KL_ASSIGN_OR_RETURN(input.values[index], ReadCell(input, reader, index));
    }
    const auto add_error = [&](size_t index, const absl::Status& error) {
      if (reader.IsEmptyRecord() && !skip_reason.empty()) return;
      const size_t column = input.first_column + index;
      const std::string location = reader.DescribeCell(column);
      // The reader's error quotes a cell that is no number.
      const bool is_parsed =
          std::isfinite(input.values[index]) ||
          (client::HasTextCategories(*input.description, index) && !reader.IsEmptyRecord());
      invalid_records_.AddError(is_parsed ? AddContext(error, location)
                                          : reader.GetNumber(column).status());
      if (skip_reason.empty())
        skip_reason = reader.DescribeColumn(column) + ": the value is invalid";
    };
    client::PreprocessRecord(*input.description, input.values, input.elements, add_error);
    return absl::OkStatus();
  }

  void ReportIgnoredHeaders() {
    for (const InputFile& file : files_) {
      const TableLayout& layout = file.reader->GetLayout();
      if (!file.schema.column_names.empty() || layout.header.empty()) continue;
      result_.report.text +=
          fmt::format("Read {} of {} by position, because the circuit lists no `columns`.\n",
                      client::FormatColumnNames(layout.GetColumnLabels()), file.reader->GetPath());
    }
  }

  void ReportSkippedRows() {
    uint64_t total_count = 0;
    Json rows = Json::array();
    for (const InputFile& file : files_) {
      const SkippedRows& skipped = file.reader->GetSkippedRows();
      if (skipped.count == 0) continue;
      total_count += skipped.count;
      std::vector<std::string> descriptions;
      for (const auto& [number, reason] : skipped.first_rows) {
        rows.push_back({{"file", file.path}, {"row", number}, {"reason", reason}});
        descriptions.push_back(fmt::format("{} ({})", number, reason));
      }
      if (skipped.count > descriptions.size()) {
        descriptions.push_back(fmt::format("and {} more", skipped.count - descriptions.size()));
      }
      result_.report.text += fmt::format("Skipped rows of {}: {}\n", file.reader->GetPath(),
                                         fmt::join(descriptions, ", "));
    }
    result_.report.json["skipped_row_count"] = total_count;
    result_.report.json["skipped_rows"] = std::move(rows);
  }

  void ReportSkippedRecords() {
    result_.report.json["skipped_record_count"] = invalid_records_.GetInvalidRecordCount();
    Json& messages = result_.report.json["invalid_cells"] = Json::array();
    for (const absl::Status& error : invalid_records_.GetListedErrors()) {
      messages.push_back(std::string(error.message()));
      result_.report.text += fmt::format("Skipped a record: {}\n", std::string(error.message()));
    }
  }

  const v1::Plan& plan_;
  const InputOptions& options_;
  const bool keeps_records_;
  InputReader* follower_ = nullptr;
  uint32_t checksum_ = 0;
  std::vector<InputFile> files_;
  std::vector<Input> inputs_;
  // The first file that has the identifier column, if any.
  const TableReader* id_reader_ = nullptr;
  client::InvalidRecords invalid_records_;
  client::RowLabels labels_;
  InputRecords result_;
};

}  // namespace

void AddInputOptions(CLI::App& app, InputOptions& options) {
  app.add_option("--input", options.arguments,
                 "The CSV file of one circuit input, or - for standard input; repeatable")
      ->type_name("NAME=IN.csv")
      ->allow_extra_args(false)
      ->required();
  app.add_option("--id-column", options.id_column,
                 "A column to copy to the output; it never leaves this machine")
      ->type_name("NAME");
  AddReadOptions(app, options);
}

void AddReadOptions(CLI::App& app, InputOptions& options) {
  CsvDialect& dialect = options.dialect;
  app.add_option_function<std::string>(
         "--delimiter",
         [&dialect](const std::string& text) {
           dialect.delimiter = text == "tab" ? '\t' : text == "space" ? ' ' : text[0];
         },
         "The cell delimiter; default: inferred")
      ->check(CLI::IsMember({",", ";", "|", "tab", "space"}));
  app.add_option_function<std::string>(
         "--decimal-separator",
         [&dialect](const std::string& text) { dialect.decimal_separator = text[0]; },
         "The decimal separator; default: inferred")
      ->check(CLI::IsMember({".", ","}));
  app.add_flag_function(
      "--header,!--no-header", [&dialect](int64_t count) { dialect.has_header = count > 0; },
      "Whether columns that are matched by position have a header; default: inferred");
  app.add_flag_callback(
      "--no-summary-rows", [&dialect] { dialect.may_have_summary_rows = false; },
      "A row that is labelled \"Total\" or \"Average\" is a record, not a summary");
  app.add_option_function<std::string>(
         "--on-invalid",
         [&options](const std::string& text) {
           options.on_invalid =
               text == "skip" ? client::OnInvalid::kSkip : client::OnInvalid::kRefuse;
           options.dialect.keeps_trailing_empty_records = text == "skip";
         },
         "Whether an invalid record stops the command (default) or gets empty outputs")
      ->check(CLI::IsMember({"refuse", "skip"}));
}

absl::StatusOr<InputRecords> ReadInputFiles(const v1::Plan& plan, const InputOptions& options,
                                            const std::filesystem::path& output_path,
                                            ProgressBar& bar) {
  InputReader reader(plan, options);
  // A second pass detects a bit that flips while the first parses the files.
  InputReader second_reader(plan, options, /*keeps_records=*/false);
  KL_RETURN_IF_ERROR(reader.FindFiles(output_path));
  KL_RETURN_IF_ERROR(second_reader.FindFiles(output_path));
  absl::StatusOr<InputRecords> records;
  if (reader.CanReadFilesAgain()) {
    KL_RETURN_IF_ERROR(reader.OpenFiles());
    absl::Status second_status;
    KL_RETURN_IF_ERROR(client::RunInParallel(2, 0, [&](size_t pass_index) {
      if (pass_index == 0) return (records = reader.ReadRecords(bar)).status();
      second_status = second_reader.OpenFiles();
      if (second_status.ok()) second_status = second_reader.ReadRecords(bar).status();
      return absl::OkStatus();
    }));
    KL_RETURN_IF_ERROR(second_status);
  } else {
    KL_RETURN_IF_ERROR(reader.OpenFilesWithFollower(second_reader));
    KL_RETURN_IF_ERROR((records = reader.ReadRecords(bar)).status());
  }
  if (reader.GetChecksum() != second_reader.GetChecksum()) return MakeDifferentReadingsError();
  return records;
}

void ReportUnknownCategories(const client::UnknownCategoryCounts& counts, CommandOutput& output) {
  output.json["unknown_category_counts"] = counts;
  for (const auto& [column, count] : counts) {
    output.text += fmt::format("Cells of column {} scored as an unknown category: {}\n",
                               QuoteText(column), count);
  }
}

absl::StatusOr<client::SharedLabels> ReadLabelFile(const std::filesystem::path& path,
                                                   const std::string& name) {
  // The labels are verified against the job, so a misread file cannot go unnoticed.
  KL_ASSIGN_OR_RETURN(const auto reader, TableReader::Open(path, {1, {name}, name},
                                                           {.decimal_separator = '.',
                                                            .may_have_summary_rows = false,
                                                            .requires_utf8 = false}));
  auto labels = std::make_shared<client::RowLabels>();
  client::LabelColumn& column = labels->columns.emplace_back(name);
  while (true) {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader->ReadRecord());
    if (!has_record) return labels;
    KL_RETURN_IF_ERROR(column.AppendToSpool(reader->GetId()));
  }
}

}  // namespace keylease::cli
