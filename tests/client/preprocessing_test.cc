// From a circuit's "preprocessing" field to the elements that the client encrypts.
#include "client/records/preprocessing.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/status.h"
#include "client/records/cell_conversion.h"
#include "compiler/frontend/circuit.h"
#include "compiler/passes/plan_interface.h"

namespace keylease::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

absl::StatusOr<v1::PlanInput> ParseInput(size_t length, std::string_view entries) {
  KL_ASSIGN_OR_RETURN(
      const compiler::Circuit circuit,
      compiler::ParseCircuit(fmt::format(
          R"({{"name": "c", "nodes": [], "outputs": ["x"], "inputs": [{{"name": "x", "length": {},
           "min": 0, "max": 9, "columns": ["a", "b"], "preprocessing": [{}]}}]}})",
          length, entries)));
  v1::PlanInput input;
  compiler::DescribeInputColumns(circuit.nodes[0], input);
  return input;
}

std::vector<double> Preprocess(const v1::PlanInput& input, const std::vector<double>& records) {
  return PreprocessRecords(input, records).value();
}

std::string GetError(const v1::PlanInput& input, const std::vector<double>& records) {
  return std::string(PreprocessRecords(input, records).status().message());
}

TEST(PreprocessingTest, MissingValuesAreImputedOrRefused) {
  const v1::PlanInput input =
      ParseInput(2, R"({"column": "b", "missing": 5, "missing_marker": -1}, {"column": "a"})")
          .value();
  EXPECT_THAT(Preprocess(input, {1, NAN, 2, -1, 3, 4}), ElementsAre(5, 1, 5, 2, 4, 3));
  EXPECT_THAT(GetError(input, {1, 1, NAN, 1}), HasSubstr("row index 1, column \"a\": the value"));
  EXPECT_THAT(GetError(input, {1, 10}), HasSubstr("column \"b\": 10 is outside the range"));
  EXPECT_THAT(GetError(input, {1, INFINITY}), HasSubstr("not a finite number"));
}

TEST(PreprocessingTest, RankCountsTheThresholdsBelowTheValue) {
  const v1::PlanInput input = ParseInput(1, R"({"column": "a", "thresholds": [-1, 0.5]})").value();
  // No element reads column "b".
  EXPECT_THAT(Preprocess(input, {-1e99, NAN, -1, NAN, 0.5, NAN, std::nextafter(0.5, 1), NAN}),
              ElementsAre(0, 0, 1, 2));
  EXPECT_THAT(GetError(input, {INFINITY, 0}), HasSubstr("not a finite number"));
}

TEST(PreprocessingTest, CategoriesAreEncodedPerElement) {
  const v1::PlanInput input = ParseInput(3, R"(
      {"column": "a", "categories": [" m", "f"], "codes": [1, 2], "unknown": 3, "missing": 4},
      {"column": "a", "categories": ["d"], "codes": 5, "unknown": 6, "missing": 7},
      {"column": "b", "categories": [30, 10], "codes": [8, 9]})")
                                  .value();
  const auto find = [&](std::string_view text) { return FindCategory(input, 0, text); };
  EXPECT_THAT(Preprocess(input, {find("m"), 10, find("d "), 30, find("M"), 10, NAN, 10}),
              ElementsAre(1, 6, 9, 3, 5, 8, 3, 6, 9, 4, 7, 9));
  EXPECT_THAT(GetError(input, {find("f"), 20}),
              HasSubstr(R"(not a category of input "x", which has "10", "30")"));
}

TEST(PreprocessingTest, FirstMatchingIntervalPrecedesTheOtherSteps) {
  const v1::PlanInput input = ParseInput(2, R"(
      {"column": "a", "intervals": [[98, 99, 1], [99, 100, 2]]},
      {"column": "b", "intervals": [[5, 5.5, 7]], "thresholds": [3], "missing": 4})")
                                  .value();
  EXPECT_THAT(Preprocess(input, {99, 5, 100, 5.5, 3, 5.6, 98, NAN}),
              ElementsAre(1, 7, 2, 7, 3, 1, 1, 4));
  EXPECT_THAT(GetError(input, {NAN, 5}), HasSubstr("is missing"));
  for (const char* interval : {"[2, 1, 0]", "[1, 2]", "[1, 2, 10]", "1"}) {
    EXPECT_FALSE(
        ParseInput(1, fmt::format(R"({{"column": "a", "intervals": [{}]}})", interval)).ok());
  }
}

TEST(PreprocessingTest, NullCellIsMissingUnlessTheElementDistinguishesIt) {
  const v1::PlanInput input = ParseInput(3, R"(
      {"column": "a", "categories": ["f"], "codes": 1, "missing": 2, "null": 3},
      {"column": "a", "categories": ["f"], "codes": 1, "missing": 4},
      {"column": "b", "missing": 5, "rejects_null": true})")
                                  .value();
  EXPECT_THAT(Preprocess(input, {kNullCell, NAN, NAN, NAN}), ElementsAre(3, 4, 5, 2, 4, 5));
  EXPECT_THAT(GetError(input, {NAN, kNullCell}), HasSubstr("is None or null"));
  CellConverter converter(input);
  EXPECT_THAT(Preprocess(input, {converter.ConvertText(0, "", CellSource::kFile),
                                 converter.ConvertText(1, "NA", CellSource::kFile)}),
              ElementsAre(3, 4, 5));
}

TEST(PreprocessingTest, APaddedSpellingOfABooleanCategoryIsAmbiguous) {
  v1::PlanInput input;
  input.mutable_preprocessing()->add_columns()->add_categories("True");
  EXPECT_EQ(CellConverter(input).ConvertText(0, "TRUE ", CellSource::kFile), kAmbiguousCell);
}

TEST(PreprocessingTest, ValuesAreSnappedToTheirResolution) {
  v1::PlanInput input;
  input.add_minimum(0.1);
  input.add_maximum(0.3);
  input.add_resolution(0.1);
  // 3 * 0.1 exceeds the maximum, so packing would refuse it.
  EXPECT_THAT(Preprocess(input, {0.1 + 0.2, 37.2 - 37, 0.3 - 0.2}), ElementsAre(0.3, 0.2, 0.1));
  // The error bound does not cover a larger change.
  EXPECT_THAT(GetError(input, {0.20000001}), HasSubstr("not a multiple of the resolution 0.1"));
  EXPECT_THAT(GetError(input, {0.2 + 1e-13}), HasSubstr("not a multiple of the resolution 0.1"));
  EXPECT_THAT(GetError(input, {0.09999999}), HasSubstr("outside the range"));
  EXPECT_THAT(GetError(input, {0.2000002}), HasSubstr("not a multiple of the resolution 0.1"));
  EXPECT_THAT(GetError(input, {0.4}), HasSubstr("outside the range"));
}

TEST(PreprocessingTest, InvalidDeclarationsAreRefused) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"column": "c"})", "not in \"columns\""},
      {R"({"column": "a", "missing": 10})", "outside the element's range"},
      {R"({"column": "a", "thresholds": [2, 2]})", "ascending"},
      {R"({"column": "a", "thresholds": [1], "categories": [1]})", "exclude each other"},
      {R"({"column": "a", "categories": [1, "f"], "codes": 0})", "all texts or all numbers"},
      {R"({"column": "a", "categories": ["f", "f "], "codes": 0})", "repeats"},
      {R"({"column": "b", "categories": ["f"], "codes": 0})", "has text categories"},
      {R"({"column": "a", "logarithm": true})", "unknown"}};
  for (const auto& [entry, message] : cases) {
    const auto input = ParseInput(2, fmt::format(R"({}, {{"column": "b"}})", entry));
    EXPECT_THAT(std::string(input.status().message()), HasSubstr(message));
  }
}

}  // namespace
}  // namespace keylease::client
