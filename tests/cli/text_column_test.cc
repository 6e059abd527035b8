// Files with text: their encoding, and cells that resemble numbers or labels.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <iterator>
#include <sstream>

#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

class TextColumnTest : public CommandTest {
 protected:
  // Registers a circuit whose output is the sum of its input's `length` elements.
  void RegisterCircuit(size_t length, std::string_view fields) {
    SetHome(cluster_.CreateTenant("hospital"));
    WriteText("c.json", fmt::format(R"({{"name": "c", "max_error": 0.1, "outputs": ["y"],
        "inputs": [{{"name": "x", "length": {}, "min": 0, "max": 2000, {}}}],
        "nodes": [{{"name": "y", "op": "affine", "inputs": ["x"], "weights": [[{}]]}}]}})",
                                    length, fields, fmt::join(std::vector(length, 1), ",")));
    RunJson("circuit register c.json");
    RunJson("keys generate");
  }

  void ExpectSums(std::string_view content, const std::vector<double>& expected,
                  const std::string& options = "") {
    WriteText("in.csv", content);
    WriteText("out.csv", "");
    RunJson("run c --input in.csv --output out.csv " + options);
    std::istringstream output(ReadText("out.csv"));
    std::string header;
    output >> header;
    const std::vector<double> sums(std::istream_iterator<double>(output), {});
    EXPECT_THAT(sums, ::testing::Pointwise(::testing::DoubleNear(0.1), expected)) << content;
  }

  void ExpectRefusal(std::string_view content, const std::string& message) {
    SCOPED_TRACE(content);
    WriteText("in.csv", content);
    ExpectFailure("run c --input in.csv --output out.csv --on-invalid skip", "INVALID_INPUT",
                  message);
  }

  void ExpectAmbiguousCell(std::string_view content) {
    SCOPED_TRACE(content);
    WriteText("in.csv", content);
    const std::string command = "run c --input in.csv --output out.csv";
    ExpectFailure(command, "INVALID_INPUT", "may be an unknown category");
    EXPECT_EQ(RunJson(command + " --on-invalid skip")["skipped_record_count"], 1);
  }

  test::TestCluster cluster_;
};

TEST_F(TextColumnTest, AMissingValueIsNotAModelsPaddedCategory) {
  RegisterCircuit(2, R"("columns": ["smoker", "age"], "preprocessing": [
      {"column": "smoker", "categories": [" ", "NA\u00a0", "yes"], "codes": [100, 200, 300],
       "missing": 400, "unknown": 500, "exact_text": true}, {"column": "age"}])");
  ExpectSums("smoker,age\r\n ,1\r\n,2\r\n\" \",3\r\n\"\",4\r\nNA\u00a0,5\r\nNA,6\r\n yes,7\r\n",
             {101, 402, 103, 404, 205, 406, 307});
  ExpectSums("age,smoker\n1,\n2, \n3, ", {401, 102, 103});
}

TEST_F(TextColumnTest, OnlyUtf8IsReadAndInEitherNormalForm) {
  RegisterCircuit(1, R"("columns": ["größe"], "preprocessing": [
      {"column": "größe", "categories": ["mäßig", "ok"], "codes": [1, 2], "unknown": 3}])");
  ExpectSums("id;gro\u0308ße\nA;ma\u0308ßig\nB;mäßig\nC;klein\n", {1, 1, 3});
  ExpectRefusal("id;größe\nA;ok\nB;m\xE4\xDFig\n", "row 3, column 2 is not UTF-8");
  ExpectRefusal(
      "id;gr\xF6\xDF"
      "e\nA;ok\n",
      "row 1, column 2 is not UTF-8");
}

TEST_F(TextColumnTest, ExactTextAcceptsTheSyntaxOfAFile) {
  RegisterCircuit(1, R"("columns": ["a"], "preprocessing": [{"column": "a", "exact_text": true,
      "categories": ["ä", "B "], "codes": [1, 2], "unknown": 3, "missing": 4}])");
  ExpectSums("id,a\nA, ä\nB,B \nC,x\nD,NA\nE,\n", {1, 2, 3, 4, 4});
  ExpectSums("id,a\nA,a\u0308\nB,o\u0308\n", {1, 3});
}

TEST_F(TextColumnTest, ExactTextDistinguishesNormalFormsThatAreBothCategories) {
  RegisterCircuit(1, R"("columns": ["a"], "preprocessing": [{"column": "a", "exact_text": true,
      "categories": ["\u00e4", "a\u0308", "o\u0308"], "codes": [1, 2, 3], "unknown": 4}])");
  ExpectSums("id,a\nA,\u00e4\nB,a\u0308\nC,\u00f6\n", {1, 2, 3});
}

TEST_F(TextColumnTest, CodesNeverSettleTheDecimalSeparator) {
  RegisterCircuit(2, R"("columns": ["cd4", "icd9"], "preprocessing": [{"column": "cd4"},
      {"column": "icd9", "categories": ["401.9", "250.013"], "codes": [1, 2], "unknown": 0}])");
  for (const char* content : {"cd4;icd9;old\n1.250;042;042\n980;042;401.9\n",
                              "cd4\ticd9\told\n1.250\t042\t042\n980\t042\t401.9\n",
                              "cd4;icd9\n1.250;042\n980;401.9\n", "cd4;icd9\n1.250;401.9\n"}) {
    ExpectRefusal(content, "1.25 or 1250");
  }
  ExpectSums("cd4;icd9\n1.250;042\n2.5;401.9\n", {1.25, 3.5});
  ExpectSums("icd9;cd4\n401.9;1,5\n250.013;980\n", {2.5, 982});
}

TEST_F(TextColumnTest, TheDecimalSeparatorOptionSelectsEitherReading) {
  RegisterCircuit(1, R"("columns": ["cd4"])");
  ExpectSums("id;cd4\nA;1.250\nB;980\n", {1250, 980}, "--decimal-separator ,");
  ExpectSums("id;cd4\nA;1.250\nB;980\n", {1.25, 980}, "--decimal-separator .");
  ExpectSums("id,cd4\nA,\"1,250\"\nB,0.125\n", {1250, 0.125}, "--decimal-separator .");
}

TEST_F(TextColumnTest, ACategoryMayEqualItsColumnName) {
  RegisterCircuit(2, R"("columns": ["Na", "smoker"], "preprocessing": [
      {"column": "Na", "missing": 9},
      {"column": "smoker", "categories": ["no", "smoker", "Average"], "codes": [0, 1, 2]}])");
  ExpectSums("id,Na,smoker\nA,40,no\nB,50,smoker\nC,NA,smoker\nD,NA,no\n", {40, 51, 10, 9});
  ExpectSums("smoker,Na\nno,40\nAverage,50\n", {40, 52});
  ExpectRefusal("id,Na,smoker\nA,40,no\nid,Na,smoker\nB,50,no\n", "row 3 is a second header");
  ExpectRefusal("id,Na,smoker\nA,40,no\nNa,id,smoker\n50,7,no\n", "row 3 is a second header");
}

TEST_F(TextColumnTest, ARecordOfCategoriesIsNoHeader) {
  RegisterCircuit(2, R"("column_count": 2, "preprocessing": [
      {"column": 0, "categories": ["F", "M"], "codes": [10, 20]},
      {"column": 1, "categories": ["no", "yes"], "codes": [1, 2], "unknown": 3}])");
  ExpectSums("F,yes\nM,no\n", {12, 21});
  ExpectSums("sex,smoker\nF,yes\nM,no\n", {12, 21});
  ExpectRefusal("F,former\nM,no\n", "a header or a record");
}

TEST_F(TextColumnTest, ARecordWithoutNumbersIsNoTitle) {
  RegisterCircuit(2, R"("column_count": 2, "preprocessing": [
      {"column": 0, "categories": ["F", "M"], "codes": [100, 200], "unknown": 300},
      {"column": 1, "missing": 50}])");
  ExpectSums("F,\nM,61\n", {150, 261});
  ExpectSums("X,\nM,61\n", {350, 261}, "--no-header");
  ExpectSums("Export\nsex,age\nF,\nM,61\n", {150, 261});
  ExpectRefusal("X,\nM,61\n", "a header or a record");
}

TEST_F(TextColumnTest, ARecordOfUnknownCategoriesMayBeAHeader) {
  RegisterCircuit(1, R"("column_count": 1, "preprocessing": [
      {"column": 0, "categories": ["F", "M"], "codes": [1, 2], "unknown": 3}])");
  ExpectRefusal("X\nM\n", "a header or a record");
  ExpectSums("X\nM\n", {3, 2}, "--no-header");
  ExpectSums("sex\nM\n", {2}, "--header");
}

TEST_F(TextColumnTest, NamesAndCategoriesOfTheCircuitMayBePadded) {
  RegisterCircuit(1, R"("columns": ["group "], "preprocessing": [
      {"column": "group ", "categories": ["A\u00A0", "B"], "codes": [1, 2], "unknown": 3}])");
  ExpectSums("id,group \nP1,A\u00A0\nP2,B\n", {1, 2});
  ExpectSums("id,group \nP1,B\u3000\nP2,\u202F B\u2009\n", {2, 2});
  ExpectRefusal("P0,B\nid,group\nP1,B\n", "row 1 is above the header");
}

TEST_F(TextColumnTest, CategoriesMayDifferOnlyInAUnicodeSpace) {
  RegisterCircuit(1, R"("columns": ["group"], "preprocessing": [{"column": "group",
      "categories": ["A", "A\u3000", "A\u00A0"], "codes": [1, 2, 3], "exact_text": true}])");
  ExpectSums("id,group\nP1,A\u3000\nP2,A\nP3,A\u00A0\nP4, A\n", {2, 1, 3, 1});
}

TEST_F(TextColumnTest, AnotherSpellingOfACategorysNumberIsInvalid) {
  RegisterCircuit(1, R"("columns": ["grade"], "preprocessing": [{"column": "grade",
      "categories": ["1.5", "2", "1000", "7,5"], "codes": [1, 2, 3, 4], "unknown": 9}])");
  for (const char* cell : {"1,5", "2,0", "+2", "1.000", "1,000", "7.5"}) {
    ExpectAmbiguousCell(fmt::format("id;grade\nA;{}\n", cell));
  }
  ExpectSums("id;grade\nA;1.5\nB;7,5\nC;1,6\nD;10.00\n", {1, 4, 9, 9});
}

TEST_F(TextColumnTest, AnotherSpellingOfABooleanCategoryIsInvalid) {
  RegisterCircuit(1, R"("columns": ["smoker"], "preprocessing": [{"column": "smoker",
      "categories": ["True", "False", "FALSE", "Former"], "codes": [1, 2, 3, 4], "unknown": 9}])");
  for (const char* cell : {"TRUE", "true", "false", "FORMER"}) {
    ExpectAmbiguousCell(fmt::format("id;smoker\nA;{}\n", cell));
  }
  ExpectSums("id;smoker\nA;True\nB;FALSE\nC;Current\nD;False\n", {1, 3, 9, 2});
}

TEST_F(TextColumnTest, ACodeASymbolOrAnotherSpellingIsNoUnknownCategory) {
  RegisterCircuit(1, R"("columns": ["tag"], "preprocessing": [{"column": "tag", "unknown": 9,
      "categories": ["Non smoker", "Straße", "E11.9", "HER2-", "+"], "codes": [1, 2, 3, 4, 5]}])");
  for (const char* cell : {"1", "2.0", "TRUE", "non-smoker", "NONSMOKER", "STRASSE", "E119",
                           "her2-", "\uFF2Eon smoker", "Non smoker\u200B", "++", "?", "\u2014"}) {
    ExpectAmbiguousCell(fmt::format("id;tag\nA;{}\n", cell));
  }
  ExpectSums("id;tag\nA;HER2\nB;HER2+\nC;E11.8\nD;+\nE;\u5973\n", {9, 9, 9, 5, 9});
  EXPECT_EQ(RunJson("run c --input in.csv --output out.csv")["unknown_category_counts"]["tag"], 4);
}

TEST_F(TextColumnTest, AnotherSpellingInTheFirstRowIsNoHeader) {
  RegisterCircuit(1, R"("column_count": 1, "preprocessing": [
      {"column": 0, "categories": ["F", "M"], "codes": [1, 2], "unknown": 3}])");
  ExpectRefusal("f\nM\n", "a header or a record");
}

TEST_F(TextColumnTest, AColumnConstraintAppliesToARank) {
  RegisterCircuit(1,
                  R"("columns": ["age"], "preprocessing": [{"column": "age", "thresholds": [50]}],
      "column_constraints": [{"column": "age", "min": 0, "max": 120}])");
  ExpectSums("id,age\nA,0\nB,120\n", {0, 1});
  for (const char* cell : {"121", "-2147483648"}) {
    WriteText("in.csv", fmt::format("id,age\nA,{}\n", cell));
    ExpectFailure("run c --input in.csv --output out.csv", "INPUT_OUT_OF_RANGE", cell);
  }
}

TEST_F(TextColumnTest, BooleansAreNoNumbersThatANoteCouldResemble) {
  RegisterCircuit(2, R"("columns": ["smoker", "age"], "preprocessing": [
      {"column": "smoker", "categories": ["True", "False"], "codes": [100, 200], "unknown": 300},
      {"column": "age", "missing": 50}])");
  ExpectRefusal("smoker,age\nTrue,61\nFalse,48\n2024,\n", "row 4 has no value");
}

TEST_F(TextColumnTest, ANumericNoteIsNoUnknownCategory) {
  RegisterCircuit(2, R"("columns": ["sex", "age"], "preprocessing": [
      {"column": "sex", "categories": ["F", "M"], "codes": [100, 200], "unknown": 300,
       "missing": 400},
      {"column": "age", "missing": 50}])");
  ExpectRefusal("sex,age\nF,61\nM,48\n2024,\n", "row 4 has no value");
}

TEST_F(TextColumnTest, ANoteMayFillSeveralColumnsThatRejectMissingValues) {
  RegisterCircuit(3, R"("columns": ["sex", "ward", "age"], "preprocessing": [
      {"column": "sex", "categories": ["F", "M"], "codes": [100, 200], "unknown": 300},
      {"column": "ward", "categories": ["ICU"], "codes": [400], "unknown": 800},
      {"column": "age", "missing": 50}])");
  const std::string content = "sex,ward,age\nF,ICU,61\nM,ICU,48\nPrinted by,Sam Hill,\n";
  ExpectRefusal(content, "row 4 has no value");
  ExpectSums(content, {561, 648, 1150}, "--no-summary-rows");
  ExpectSums("sex,ward,age\nF,ICU,61\nX,day,48\nX,ICU,\n", {561, 1148, 750});
}

TEST_F(TextColumnTest, ADatabaseClientsRuleAndFooterAreNoUnknownCategories) {
  RegisterCircuit(1, R"("columns": ["sex"], "preprocessing": [
      {"column": "sex", "categories": ["F", "M"], "codes": [1, 2], "unknown": 9}])");
  ExpectSums(" sex \n-----\n F\n X\n M\n(3 rows)\n\n", {1, 9, 2});
  const auto rows = RunJson("run c --input in.csv --output out.csv")["skipped_rows"];
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0]["reason"], "rule");
  EXPECT_EQ(rows[1]["reason"], "footer");
}

TEST_F(TextColumnTest, ASubtotalGetsItsOwnOutputRowButEntersNoSum) {
  RegisterCircuit(1, R"("columns": ["dose"])");
  ExpectSums("id,dose\nP1,12\nP2,31\nP3,24\nNorth,67\n", {12, 31, 24, 67});
  WriteText("sum.json", R"({"name": "sum", "max_error": 0.1, "max_records": 8, "outputs": ["y"],
      "inputs": [{"name": "x", "length": 1, "min": 0, "max": 2000, "columns": ["dose"]}],
      "nodes": [{"name": "y", "op": "sum_records", "inputs": ["x"]}]})");
  RunJson("circuit register sum.json");
  RunJson("keys generate");
  ExpectFailure("run sum --input in.csv --output out.csv", "INVALID_INPUT", "may be a summary");
}

TEST_F(TextColumnTest, RefusesTwoValidReadingsIfTheDelimiterImpliesNoDecimalSeparator) {
  RegisterCircuit(1, R"("columns": ["cd4"])");
  for (const char* content :
       {"id\tcd4\nA\t1.250\n", "id|cd4\nA|27.125\nB|1.250\n", "cd4\n1.250\n"}) {
    ExpectRefusal(content, "1.25 or 1250");
  }
  ExpectSums("id\tcd4\nA\t1.250\n", {1250}, "--decimal-separator ,");
  ExpectSums("id\tcd4\nA\t1.250\n", {1.25}, "--decimal-separator .");
  ExpectSums("id\tcd4\nA\t1.250\nB\t0.750\n", {1.25, 0.75});
  ExpectSums("id,cd4\nA,1.250\n", {1.25});
  ExpectSums("id;cd4\nA;1,250\n", {1.25});
  // 27125 exceeds the range.
  ExpectSums("id\tcd4\nA\t27.125\n", {27.125});
}

TEST_F(TextColumnTest, ARankedColumnHasNoRangeThatExcludesAThousandsSeparator) {
  RegisterCircuit(2, R"("columns": ["bmi", "weight"], "preprocessing": [
      {"column": "weight", "thresholds": [2500]}, {"column": "bmi"}])");
  ExpectRefusal("weight\tbmi\n3.250\t14\n", "3.25 or 3250");
  ExpectSums("weight\tbmi\n3250\t14.125\n", {15.125});
}

TEST_F(TextColumnTest, RowNamesOfRMayPrecedeIntegers) {
  RegisterCircuit(2, R"("columns": ["age", "bmi"])");
  ExpectSums("\"age\",\"bmi\"\n\"1\",61,27\n\"2\",50,22\n", {88, 72});
  const std::string ambiguous = "\"id\",\"age\",\"bmi\"\n\"1\",7,61,27\n\"2\",8,50,22\n";
  ExpectRefusal(ambiguous, "--decimal-separator");
  ExpectSums(ambiguous, {88, 72}, "--decimal-separator .");
}

TEST_F(TextColumnTest, UnquotedDecimalCommasAreNoRowNames) {
  RegisterCircuit(2, R"("columns": ["age", "bmi"])");
  ExpectRefusal("\"id\",\"age\",\"bmi\"\n\"1001\",61,27,5\n\"1002\",50,22,1\n",
                "row 2 has 4 cells");
  ExpectSums("\"id\",\"age\",\"bmi\"\n\"1\",7,61,27.5\n\"2\",8,50,22\n", {88.5, 72});
}

}  // namespace
}  // namespace keylease::cli
