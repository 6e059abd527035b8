#include "client/studies/analysis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/identifiers.h"
#include "client/studies/analyses/fields.h"

namespace keylease::studies {
namespace {

ResultColumn& GetColumn(ResultTable& table, std::string_view name, ResultColumn::Type type) {
  const auto column = std::ranges::find(table.columns, name, &ResultColumn::name);
  if (column != table.columns.end()) return *column;
  return table.columns.emplace_back(ResultColumn{std::string(name), type});
}

}  // namespace

size_t ResultTable::GetRowCount() const {
  return columns.empty() ? 0 : columns.front().numbers.size() + columns.front().texts.size();
}

void ResultTable::AddReal(std::string_view name, Real number) {
  GetColumn(*this, name, ResultColumn::Type::kReal).numbers.push_back(static_cast<double>(number));
}

void ResultTable::AddInteger(std::string_view name, uint64_t number) {
  GetColumn(*this, name, ResultColumn::Type::kInteger)
      .numbers.push_back(static_cast<double>(number));
}

void ResultTable::AddText(std::string_view name, std::string text) {
  GetColumn(*this, name, ResultColumn::Type::kText).texts.push_back(std::move(text));
}

const ResultColumn* ResultTable::FindColumn(std::string_view name) const {
  const auto column = std::ranges::find(columns, name, &ResultColumn::name);
  return column == columns.end() ? nullptr : &*column;
}

absl::StatusOr<std::shared_ptr<const Analysis>> Analysis::Parse(std::string_view json) {
  static const std::map<std::string, ParsedAnalysis (*)(AnalysisFields&)> kParsers = {
      {"summary", ParseSummary},       {"histogram", ParseHistogram},
      {"totals", ParseTotals},         {"kaplan_meier", ParseKaplanMeier},
      {"log_rank", ParseLogRank},      {"linear_fit", ParseLinearFit},
      {"chi_square", ParseChiSquare},  {"logistic_fit", ParseLogisticFit},
      {"allele_test", ParseAlleleTest}};
  const auto parse = [&]() -> ParsedAnalysis {
    KL_ASSIGN_OR_RETURN(const compiler::Json document, compiler::ParseJson(json));
    KL_ASSIGN_OR_RETURN(compiler::FieldReader reader, compiler::FieldReader::Create(document));
    AnalysisFields fields(std::move(reader));
    KL_ASSIGN_OR_RETURN(const std::string type, fields.GetText("type"));
    if (!kParsers.contains(type)) {
      return compiler::MakeCircuitError("\"type\" is {}, but must be one of {}", QuoteText(type),
                                        fmt::join(std::views::keys(kParsers), ", "));
    }
    KL_ASSIGN_OR_RETURN(std::unique_ptr<Analysis> analysis, kParsers.at(type)(fields));
    KL_RETURN_IF_ERROR(fields.CheckNoUnknownField());
    KL_ASSIGN_OR_RETURN(analysis->record_plan_, fields.MakeRecordPlan());
    return analysis;
  };
  ParsedAnalysis analysis = parse();
  if (analysis.ok()) return std::shared_ptr<const Analysis>(*std::move(analysis));
  return MakeError(ErrorCode::kInvalidArgument,
                   "the analysis is invalid: " + std::string(analysis.status().message()));
}

absl::StatusOr<Words> Analysis::EncodeValues(std::span<const double> /*values*/,
                                             uint32_t /*max_count*/) const {
  return MakeError(ErrorCode::kInvalidArgument, "this analysis takes records, and no values");
}

}  // namespace keylease::studies
