#include "client/studies/analyses/fields.h"

#include "base/identifiers.h"
#include "compiler/frontend/circuit.h"
#include "compiler/passes/plan_interface.h"

namespace keylease::studies {

using compiler::FieldReader;
using compiler::Json;
using compiler::MakeCircuitError;

absl::StatusOr<Real> NumberColumn::ComputeCenteredSquares(Real count, Real sum,
                                                          Real squares) const {
  const Real centered_squares = squares - sum * sum / count;
  const Real error = std::ldexp(count, -kFractionBits) + std::ldexp(squares, -62);
  if (error <= kMaxVarianceError * centered_squares) return centered_squares;
  // A constant column has no relative error, so its error must be small beside its squared mean,
  // unless every value is at the origin.
  constexpr Real kMaxFractionOfSquaredMean = 1e-15L;
  const Real raw_mean = sum / count - Normalize(0);
  if (squares == 0 || (centered_squares <= error &&
                       error <= kMaxFractionOfSquaredMean * count * raw_mean * raw_mean)) {
    return 0;
  }
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("the values of column {} vary too little to be resolved in its range "
                  "[{}, {}]; create a study with a narrower range",
                  QuoteText(name), minimum, maximum));
}

void CategoryColumn::AddCell(size_t index, std::string_view column_name, ResultTable& table) const {
  const Json& category = categories[index];
  if (std::ranges::all_of(categories, &Json::is_number_unsigned)) {
    table.AddInteger(column_name, category.get<uint64_t>());
  } else if (std::ranges::all_of(categories, &Json::is_number)) {
    table.AddReal(column_name, category.get<double>());
  } else {
    table.AddText(column_name,
                  category.is_string() ? category.get<std::string>() : category.dump());
  }
}

void AnalysisFields::AddElement(const std::string& name, double minimum, double maximum,
                                bool is_integer, Json preprocessing) {
  preprocessing["column"] = name;
  input_["columns"].push_back(name);
  input_["min"].push_back(minimum);
  input_["max"].push_back(maximum);
  input_["resolution"].push_back(is_integer ? 1 : 0);
  input_["preprocessing"].push_back(std::move(preprocessing));
}

void AnalysisFields::AddColumn(const NumberColumn& column, bool allows_missing) {
  if (!allows_missing) {
    return AddElement(column.name, column.minimum, column.maximum, column.is_integer, {});
  }
  const double marker = column.minimum - std::max(1.0, std::abs(column.minimum));
  AddElement(column.name, marker, column.maximum, /*is_integer=*/false, {{"missing", marker}});
  input_["column_constraints"].push_back({{"column", column.name},
                                          {"min", column.minimum},
                                          {"max", column.maximum},
                                          {"integer", column.is_integer}});
}

absl::Status AnalysisFields::AddIntegerColumn(const std::string& field, double maximum) {
  KL_ASSIGN_OR_RETURN(std::string name, GetText(field));
  AddColumn({.name = std::move(name), .maximum = maximum, .is_integer = true});
  return absl::OkStatus();
}

absl::StatusOr<NumberColumn> AnalysisFields::AddRangeColumn(const Json& value,
                                                            bool allows_missing) {
  KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(value));
  NumberColumn column;
  KL_ASSIGN_OR_RETURN(column.name, fields.GetText("name"));
  KL_ASSIGN_OR_RETURN(column.minimum, fields.GetNumber("min", NAN));
  KL_ASSIGN_OR_RETURN(column.maximum, fields.GetNumber("max", NAN));
  KL_RETURN_IF_ERROR(fields.CheckNoUnknownField());
  if (!(column.minimum < column.maximum)) {
    return MakeCircuitError(R"(column {} needs "min" and a greater "max")", QuoteText(column.name));
  }
  AddColumn(column, allows_missing);
  return column;
}

absl::StatusOr<std::vector<NumberColumn>> AnalysisFields::AddRangeColumns(const std::string& field,
                                                                          size_t max_count,
                                                                          bool allows_missing) {
  KL_ASSIGN_OR_RETURN(const Json* values, GetArray(field, 1, max_count));
  std::vector<NumberColumn> columns;
  for (const Json& value : *values) {
    absl::StatusOr<NumberColumn> column = AddRangeColumn(value, allows_missing);
    KL_RETURN_IF_ERROR(AddContext(column.status(), "an entry of " + QuoteText(field)));
    columns.push_back(*std::move(column));
  }
  return columns;
}

absl::StatusOr<CategoryColumn> AnalysisFields::AddCategoryColumn(const std::string& field) {
  constexpr size_t kMaxCategoryCount = 256;
  const auto read_column = [&]() -> absl::StatusOr<CategoryColumn> {
    KL_ASSIGN_OR_RETURN(const Json* value, GetField(field));
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(*value));
    KL_ASSIGN_OR_RETURN(std::string name, fields.GetText("name"));
    KL_ASSIGN_OR_RETURN(const Json* categories,
                        fields.GetArray("categories", 2, kMaxCategoryCount));
    KL_RETURN_IF_ERROR(fields.CheckNoUnknownField());
    return CategoryColumn{std::move(name), categories->get<std::vector<Json>>()};
  };
  absl::StatusOr<CategoryColumn> column = read_column();
  KL_RETURN_IF_ERROR(AddContext(column.status(), QuoteText(field)));
  if (std::set(column->categories.begin(), column->categories.end()).size() <
      column->categories.size()) {
    return MakeCircuitError("{} repeats a category", QuoteText(field));
  }
  Json codes = Json::array();
  while (codes.size() < column->categories.size()) codes.push_back(codes.size());
  AddElement(column->name, 0, static_cast<double>(codes.size() - 1), /*is_integer=*/true,
             {{"categories", column->categories}, {"codes", codes}});
  return column;
}

absl::StatusOr<std::shared_ptr<const v1::Plan>> AnalysisFields::MakeRecordPlan() const {
  if (input_.empty()) return nullptr;
  Json input = input_;
  input["name"] = "records";
  input["length"] = input_["columns"].size();
  const Json json = {{"name", "study"},
                     {"inputs", Json::array({input})},
                     {"nodes", Json::array()},
                     {"outputs", Json::array({"records"})}};
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json.dump()));
  auto plan = std::make_shared<v1::Plan>();
  plan->set_circuit_name(circuit.name);
  // An extra row changes every total.
  plan->set_is_per_batch(true);
  compiler::DescribeInputColumns(circuit.nodes.front(), *plan->add_inputs());
  return plan;
}

}  // namespace keylease::studies
