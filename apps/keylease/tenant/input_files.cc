#include "apps/keylease/tenant/input_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "apps/keylease/tenant/identifier_file.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {

class InputFiles::Source final : public client::RecordSource {
 public:
  Source(const v1::PlanInput& input, std::filesystem::path path, TableReader reader)
      : name(input.name()),
        column_count(input.minimum_size()),
        path(std::move(path)),
        reader(std::move(reader)) {}

  absl::Status Rewind(size_t /*column_count*/) override { return reader.Rewind(); }

  absl::StatusOr<bool> ReadRecord(std::span<double> values) override {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader.ReadRecord());
    for (size_t column = 0; has_record && column < values.size(); ++column) {
      KL_ASSIGN_OR_RETURN(values[column], reader.GetNumber(column));
    }
    return has_record;
  }

  std::string DescribeValue(size_t column) const override { return reader.DescribeCell(column); }

  const std::string name;
  const size_t column_count;
  const std::filesystem::path path;
  TableReader reader;
};

namespace {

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
    if (argument.find('=') == std::string::npos && names.size() == 1) {
      argument.insert(0, names[0] + "=");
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

// Advances all `readers` and returns their common identifier, or null at the end.
absl::StatusOr<const std::string*> ReadIdentifier(const std::vector<TableReader*>& readers) {
  for (TableReader* reader : readers) {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader->ReadRecord());
    if (!has_record) return nullptr;
    if (reader->GetId() != readers[0]->GetId()) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("{} has the identifier {}, but {} has {}; sort the files alike",
                                   reader->DescribeRow(), QuoteText(reader->GetId()),
                                   readers[0]->DescribeRow(), QuoteText(readers[0]->GetId())));
    }
  }
  return &readers[0]->GetId();
}

}  // namespace

void AddInputOptions(CLI::App& app, InputOptions& options) {
  app.add_option("--input", options.arguments, "The CSV file of one circuit input; repeatable")
      ->type_name("NAME=IN.csv")
      ->allow_extra_args(false)
      ->required();
  app.add_option("--id-column", options.id_column,
                 "A column to copy to the output; it never leaves this machine")
      ->type_name("NAME");
  CsvDialect& dialect = options.dialect;
  app.add_option_function<std::string>(
         "--delimiter",
         [&dialect](const std::string& text) {
           dialect.delimiter = text == "tab" ? '\t' : text[0];
         },
         "The cell delimiter; default: inferred")
      ->check(CLI::IsMember({",", ";", "|", "tab"}));
  app.add_option_function<std::string>(
         "--decimal-separator",
         [&dialect](const std::string& text) { dialect.decimal_separator = text[0]; },
         "The decimal separator; default: inferred")
      ->check(CLI::IsMember({".", ","}));
  app.add_flag_function(
      "--header,!--no-header", [&dialect](int64_t count) { dialect.has_header = count > 0; },
      "Whether columns that are matched by position have a header; default: inferred");
}

absl::StatusOr<InputFiles> InputFiles::Open(const v1::Plan& plan, const InputOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto paths, MatchArguments(plan, options.arguments));
  InputFiles files;
  bool has_id_column = false;
  for (const v1::PlanInput& input : plan.inputs()) {
    const TableSchema schema{static_cast<size_t>(input.minimum_size()),
                             {input.columns().begin(), input.columns().end()},
                             options.id_column};
    const std::string& path = paths.at(input.name());
    KL_ASSIGN_OR_RETURN(TableReader reader, TableReader::Open(path, schema, options.dialect));
    has_id_column |= reader.HasIdColumn();
    files.sources_.push_back(std::make_shared<Source>(input, path, std::move(reader)));
  }
  if (!options.id_column.empty() && !has_id_column) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("no input file has a column {}; correct --id-column",
                                 QuoteText(options.id_column)));
  }
  files.id_column_ = options.id_column;
  return files;
}

client::InputSources InputFiles::GetSources() const {
  client::InputSources sources;
  for (const auto& source : sources_) sources[source->name] = source;
  return sources;
}

bool InputFiles::ContainsFile(const std::filesystem::path& path) const {
  return std::any_of(sources_.begin(), sources_.end(), [&](const auto& source) {
    std::error_code ignored;
    return std::filesystem::equivalent(source->path, path, ignored);
  });
}

absl::Status InputFiles::SaveIdentifiers(const std::filesystem::path& path) const {
  if (id_column_.empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(Rewind());
  std::vector<TableReader*> readers;
  for (const auto& source : sources_) {
    if (source->reader.HasIdColumn()) readers.push_back(&source->reader);
  }
  KL_ASSIGN_OR_RETURN(IdentifierWriter writer, IdentifierWriter::Create(path, id_column_));
  while (true) {
    KL_ASSIGN_OR_RETURN(const std::string* identifier, ReadIdentifier(readers));
    if (identifier == nullptr) return writer.Commit();
    KL_RETURN_IF_ERROR(writer.Append(*identifier));
  }
}

absl::Status InputFiles::Rewind() const {
  for (const auto& source : sources_) KL_RETURN_IF_ERROR(source->reader.Rewind());
  return absl::OkStatus();
}

absl::StatusOr<std::vector<compiler::Records>> InputFiles::ReadRecords(
    uint64_t record_count) const {
  std::vector<compiler::Records> inputs;
  for (const auto& source : sources_) {
    compiler::Records& records = inputs.emplace_back();
    std::vector<double> record(source->column_count);
    for (uint64_t i = 0; i < record_count; ++i) {
      KL_ASSIGN_OR_RETURN(const bool has_record, source->ReadRecord(record));
      if (!has_record) break;
      records.insert(records.end(), record.begin(), record.end());
    }
  }
  return inputs;
}

}  // namespace keylease::cli
