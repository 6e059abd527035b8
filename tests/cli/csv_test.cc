#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "apps/common/csv/csv_writer.h"
#include "tests/cli/read_table.h"
#include "tests/support/test_authority.h"

namespace keylease::cli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const TableSchema kNamedSchema{2, {"age", "blood_pressure"}, "id"};
const TableSchema kPositionalSchema{2};

void ExpectSampleValues(const TableSchema& schema, std::initializer_list<const char*> contents) {
  for (const char* content : contents) {
    const absl::StatusOr<Table> table = ReadTable(content, schema);
    ASSERT_TRUE(table.ok()) << content << "\n" << table.status();
    EXPECT_THAT(table->values, ElementsAre(45, 120.5, 61, -0.25)) << content;
  }
}

void ExpectErrors(const TableSchema& schema,
                  std::initializer_list<std::pair<const char*, const char*>> cases) {
  for (const auto& [content, expected_message] : cases) {
    const absl::Status status = ReadTable(content, schema).status();
    EXPECT_TRUE(HasErrorCode(status, ErrorCode::kInvalidInput)) << content << "\n" << status;
    EXPECT_THAT(std::string(status.message()), HasSubstr(expected_message)) << content;
  }
}

TEST(TableReaderTest, ReadsNamedColumnsInEverySavedForm) {
  ExpectSampleValues(
      kNamedSchema,
      {"age,blood_pressure\n45,120.5\n61,-0.25\n",
       "\xEF\xBB\xBF\"age\",\"blood_pressure\"\r\n\"45\",\"120.5\"\r\n\"61\",\"-0.25\"",
       "age,blood_pressure\r45,+120.5\r61,-2.5E-1\r", "age;blood_pressure\n45;120,5\n61;-0,25\n",
       "sep=;\nage;blood_pressure\n45;120.5\n61;-0.25\n",
       "age\tnote\tblood_pressure\n45\t\t120.5\n61\ta, b; c\t\xE2\x88\x92.25\n",
       "Ward 4, export\n\nBlood Pressure , note, AGE,\n120.5,\"a\nb\",45,\n \n-0.25,,61,\n,,,\n",
       "age|blood_pressure\n45|120.5\n61|-0.25\n", ",age,blood_pressure\n0,45,120.5\n1,61,-0.25\n",
       "\"age\" \"blood.pressure\"\n\"1\" 45 120.5\n\"2\" 61 -0.25\n",
       "\"age\" \"blood_pressure\"\n\"P1\" 45 120.5\n\"P2\" 61 -0.25\n",
       "Exported on May 5, 2024\nid,age,blood_pressure\na,45,120.5\nb,61,-0.25\n",
       "age,blood_pressure\n45,\"120,5\"\n61,\"-0,25\"\n"});
}

TEST(TableReaderTest, ReadsPositionalColumnsWithOrWithoutHeader) {
  ExpectSampleValues(kPositionalSchema,
                     {"45,120.5\n61,-0.25\n", "Na,K\n45,120.5\n61,-0.25\n", "45;120,5\n61;-0,25\n",
                      "Export\n\na;b\r\n45;120,5\r\n\r\n61;-0,25\r\n", "45,120.5,\n61,-0.25,\n",
                      "Export,\n\n45,120.5\n61,-0.25\n", ",0,1\n0,45,120.5\n1,61,-0.25\n",
                      "45 120.5\n61 -0.25\n", "\"V1\",\"V2\"\n\"1\",45,120.5\n\"2\",61,-0.25\n"});
}

TEST(TableReaderTest, KeepsIdentifiersAsText) {
  for (const TableSchema& schema : {kNamedSchema, TableSchema{2, {}, "id"}}) {
    const absl::StatusOr<Table> table =
        ReadTable("age,ID,blood_pressure\n1,007,2\n3,\"1e5, \"\"x\"\"\",4\n", schema);
    ASSERT_TRUE(table.ok()) << table.status();
    EXPECT_THAT(table->ids, ElementsAre("007", "1e5, \"x\""));
    EXPECT_THAT(table->values, ElementsAre(1, 2, 3, 4));
  }
}

TEST(TableReaderTest, NamesTheRowAndColumnOfAnError) {
  ExpectErrors(
      kNamedSchema,
      {{"Title\r\n\r\nage,blood_pressure\r\n45,\r\n",
        "row 4, column \"blood_pressure\": the value is missing"},
       {"age,blood_pressure\nNaN,1\n", "row 2, column \"age\": \"NaN\" is not a number"},
       {"age,blood_pressure\n--1,1\n", "is not a number"},
       {"age,blood_pressure\n1e999,1\n", "is not a number"},
       {"age,blood_pressure\n45,120,5\n", "row 2 has 3 cells"},
       {"age,blood_pressure\n45,1\n61\n", "row 3 has 1 cells"},
       {"age,blood_pressure\n45,\"1,200\"\n", "--decimal-separator"},
       {"age;blood_pressure\n45;1.200\n", "is ambiguous"},
       {"age;blood_pressure\n45,5;120.5\n", "is ambiguous"},
       {"id,age,blood_pressure\na,1,2\nTotal,1,2\n", "row 3 has the label \"Total\""},
       {"age,pulse\n1,2\n", "no column \"blood_pressure\""},
       {"Age,AGE,blood_pressure\n1,2,3\n", "columns 1 and 2"},
       {"age,blood_pressure\n1,\"2\n3,4\n", "row 2 has a quoted cell that is never closed"},
       {"PK\x03\x04", "workbook"},
       {"PAR1\x15\x04", "Parquet"},
       {"\x1F\x8B\x08", "gzip"},
       {"age,blood_pressure,note\n1,2,\"\n3,4,\"\n", "one cell or further records"},
       {"", "no records"}});
}

TEST(TableReaderTest, SkipsEmptyCellsBetweenRecordsOnlyWithIdentifiers) {
  ExpectErrors(kPositionalSchema, {{"2,2\n,\n3,4\n", "row 2, column 1: the row is empty"},
                                   {",\n3,4\n", "row 1, column 1: the row is empty"}});
  ExpectErrors(kNamedSchema,
               {{"age,blood_pressure\n,\n61.0,27.5\n", "row 2, column \"age\": the row is empty"}});
  ExpectSampleValues(kNamedSchema, {"id,age,blood_pressure\na,45,120.5\n,,\nb,61,-0.25\n"});
}

TEST(TableReaderTest, NeverTakesARecordForAHeader) {
  ExpectErrors(kPositionalSchema, {{"NA,NA\n1,2\n", "row 1, column 1"},
                                   {"x,2\n1,2\n", "row 1, column 1"},
                                   {"1,\n1,2\n", "row 1, column 2"},
                                   {"a,b\nc,d\n1,2\n", "row 2, column \"a\""},
                                   {"2,2,3\n", "has 3 value columns"}});
  ExpectErrors(TableSchema{1}, {{"1,5\n", "--delimiter"},
                                {"x\n1\n\n2\n", "row 3, column \"x\": the row is empty"},
                                {"x\n\n2\n", "row 2"},
                                {"<5\n112.5\n", "row 1"},
                                {"5 mg\n112.5\n", "a header or a record"}});
}

TEST(TableReaderTest, NeverTakesARecordForATitle) {
  ExpectErrors(
      kNamedSchema,
      {{"A17,61,27.5\nid,age,blood_pressure\nk33,50,22\n", "row 1 is above the header"},
       {"A17;61;NA\nid,age,blood_pressure\nk33,50,22\n", "row 1 is above the header"},
       {"age,blood_pressure\n61,27.5\nage;blood_pressure\n50;22\n38;24\n", "row 3 has 1 cells"}});
  ExpectErrors(kPositionalSchema, {{"61,27.5\n50;22\n38;24\n", "row 2"}});
  EXPECT_THAT(
      ReadTable("Ward 4\n\nage,blood_pressure\n1,2\n\n3,4\n,\n", kNamedSchema)->skipped_rows,
      ElementsAre(1, 2, 5, 7));
}

TEST(TableReaderTest, RefusesAnExtraCellThatMayBeARowName) {
  ExpectErrors(kNamedSchema, {{"\"age\",\"blood_pressure\",\"note\"\n\"1\",67,142,\"\"\n",
                               "first cell is a row name"},
                              {"age,blood_pressure\n1,67,\n", "first cell is a row name"},
                              {"age,blood_pressure,note\n1,2,\n61,27,5,\n", "row 3 has 4 cells"}});
}

TEST(TableReaderTest, RefusesAHeaderThatContradictsMatchingByPosition) {
  ExpectErrors(TableSchema{3}, {{"1,2,3\n4,5,6\n", "a header or a record"},
                                {"day_1,day_3,day_2\n4,5,6\n", "\"day_3\" precedes \"day_2\""},
                                {"patient_id,a,b\n4,5,6\n", "--id-column"},
                                {",a,b\n0,5,6\n", "has 2 value columns"}});
  EXPECT_THAT(ReadTable("2,3,4\n", {3})->values, ElementsAre(2, 3, 4));
  EXPECT_THAT(ReadTable("x2,x1\n2,3\n", {2}, {.has_header = true})->values, ElementsAre(2, 3));
}

TEST(TableReaderTest, RefusesTheNumberOfOneUnnamedColumn) {
  const char* const content = "0\n92.7\n97.1\n";
  ExpectErrors(TableSchema{1}, {{content, "a header or a record"}});
  EXPECT_THAT(ReadTable(content, {1}, {.has_header = true})->values, ElementsAre(92.7, 97.1));
  EXPECT_THAT(ReadTable(content, {1}, {.has_header = false})->values, ElementsAre(0, 92.7, 97.1));
  EXPECT_THAT(ReadTable("1\n0\n", {1})->values, ElementsAre(1, 0));
  EXPECT_THAT(ReadTable("0.0\n2\n", {1})->values, ElementsAre(0, 2));
}

TEST(TableReaderTest, RefusesTheNumbersOfSelectedColumns) {
  constexpr char kMessage[] = "a header or a record";
  ExpectErrors(TableSchema{3}, {{"2,3,4\n7,1,9\n", kMessage}, {"0,2,5\n17.9,10,22\n", kMessage}});
  ExpectErrors(TableSchema{2}, {{"2,3\n17.9,10\n", kMessage}});
  // The first column would be the data frame's index.
  ExpectErrors(TableSchema{4}, {{",2,3,4\n0,17.9,10,22\n", kMessage}});
  EXPECT_THAT(ReadTable("0,2,5\n7,1,9\n", {3})->values, ElementsAre(0, 2, 5, 7, 1, 9));
  EXPECT_THAT(ReadTable("2,3\n7,1\n", {2})->values, ElementsAre(2, 3, 7, 1));
  EXPECT_THAT(ReadTable("61,120\n70,130.5\n", {2})->values, ElementsAre(61, 120, 70, 130.5));
}

TEST(TableReaderTest, RefusesColumnNumbersThatAreCategories) {
  TableSchema schema{1};
  schema.text_columns[0] = [](std::string_view cell) { return cell == "0" || cell == "II"; };
  ExpectErrors(schema, {{"0\nII\n", "a header or a record"}});
}

TEST(TableReaderTest, RefusesAPointThatMayGroupThousands) {
  std::string late_evidence = "age\tblood_pressure\tbmi\n";
  for (int row = 0; row < 2000; ++row) late_evidence += "61\t1.250\t27\n";
  late_evidence += "61\t1.250\t27,5\n";
  ExpectErrors(kNamedSchema, {{"age\tblood_pressure\tbmi\n61\t1.250\t27,5\n", "is ambiguous"},
                              {"age\tblood_pressure\n61\t1.250\n61\t850\n", "1.25 or 1250"},
                              {"age\tblood_pressure\n1.250\t1.250.000\n", "is ambiguous"},
                              {late_evidence.c_str(), "1.25 or 1250"}});
  EXPECT_THAT(ReadTable("age\tblood_pressure\tbmi\n61\t1.250\t27.5\n", kNamedSchema)->values,
              ElementsAre(61, 1.25));
}

TEST(TableReaderTest, ReadsThousandsSeparatorsThatCanBeNothingElse) {
  for (const char* content : {"\"1,040.5\",\"-2,000,000\"\n", "1.040,5;-2.000.000\n",
                              "1\u00A0040,5;-2\u202F000\u202F000\n", "1'040.5\t-2'000'000\n",
                              "1\u2009040,5;-2\u2007000\u2007000\n", "1\u200A040,5;-2000000\n"}) {
    EXPECT_THAT(ReadTable(content, kPositionalSchema).value().values, ElementsAre(1040.5, -2e6));
  }
  ExpectErrors(kPositionalSchema, {{"0.5,\"1,040\"\n", "is ambiguous"},
                                   {"0.5,\"1,04.5\"\n", "is not a number"},
                                   {"0.5,1 040\n", "is not a number"}});
}

TEST(TableReaderTest, NeverScoresASecondHeader) {
  ExpectErrors(kPositionalSchema, {{",0,1\n0,5,6\n,0,1\n0,7,8\n", "row 3 is a second header"}});
  ExpectErrors(TableSchema{2, {}, "id"}, {{"id,1,2\na,5,6\nid,1,2\n", "row 3 is a second header"}});
}

TEST(TableReaderTest, NeverAddsASummaryRowToAStatistic) {
  TableSchema schema = kNamedSchema;
  schema.is_per_batch = true;
  ExpectSampleValues(schema, {"id,age,blood_pressure\nsum_Qx,45,120.5\nMax Roe,61,-0.25\n"});
  ExpectErrors(
      schema,
      {{"id,age,blood_pressure\na,1,2\nAverage,50,25\n", "row 3 has the label"},
       {"n,age,blood_pressure\nWard A Total,1,2\nb,1,2\n", "row 2 has the label"},
       {"age,blood_pressure,n\n1,2,a\n1,2,b\n1,2,Mean (n=2)\n", "row 4 has the label"},
       {"n,age,blood_pressure\na,1,2\nSubtotal ward 1,1,2\nb,1,2\n", "row 3 has the label"},
       {"n,age,blood_pressure\np1,1,2\np2,2,5\nAll patients,1.5,3.5\n", "row 4 has the label"},
       {"n,age,blood_pressure\np1,1,2\np2,2,5\nRazem,3,7\n", "row 4 has the label"},
       {"n,age,blood_pressure\na,1,2\nb,1,2\n,2,4\n", "row 4 has an empty first cell"}});
  ExpectSampleValues(schema, {"age,blood_pressure,health\n45,120.5,Average\n61,-0.25,Average\n"});
  EXPECT_THAT(ReadTable("id,age,blood_pressure\np1,1,2\np2,2,5\np3,3,7\n", schema)->ids,
              ElementsAre("p1", "p2", "p3"));
  EXPECT_THAT(
      ReadTable("id,age,blood_pressure\nTotal,1,2\n", schema, {.may_have_summary_rows = false})
          ->ids,
      ElementsAre("Total"));
}

TEST(TableReaderTest, RefusesAFileThatIsRewrittenWhileItIsRead) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "in.csv";
  std::string content;
  while (content.size() <= kMaxRowBytes) content += "10,20\n";
  std::ofstream(path) << content;
  const auto reader = TableReader::Open(path, kPositionalSchema, {}).value();
  std::ofstream(path) << "30,40\n" << content;
  absl::StatusOr<bool> has_record = true;
  while (has_record.value_or(false)) has_record = reader->ReadRecord();
  EXPECT_THAT(std::string(has_record.status().message()), HasSubstr("modified while it was read"));
}

TEST(TableReaderTest, OptionsResolveAmbiguousFiles) {
  const char* numbered = "0,1,2,3\n0.5,0.5,0.5,0.5\n";
  ExpectErrors(TableSchema{4}, {{numbered, "--no-header"}});
  EXPECT_EQ(ReadTable(numbered, {4}, {.has_header = true}).value().values.size(), 4);
  EXPECT_EQ(ReadTable(numbered, {4}, {.has_header = false}).value().values.size(), 8);
  EXPECT_THAT(ReadTable("1,5\n", {1}, {.delimiter = ';'}).value().values, ElementsAre(1.5));
  EXPECT_THAT(ReadTable("1.200;2\n", {2}, {.decimal_separator = '.'}).value().values,
              ElementsAre(1.2, 2));
}

TEST(TableReaderTest, RowLimitGrowsWithTheColumnCount) {
  constexpr size_t kColumnCount = kMaxRowBytes / 16;
  std::string row = "0.30000000000000004";
  for (size_t column = 1; column < kColumnCount; ++column) row += ",0.30000000000000004";
  EXPECT_EQ(ReadTable(row + "\n" + row, {kColumnCount}).value().values.size(), 2 * kColumnCount);
  ExpectErrors(TableSchema{2}, {{("5,7\n" + row).c_str(), "longer than the limit"}});
}

TEST(TableReaderTest, ReadsRowsAcrossBlocks) {
  constexpr size_t kRowCount = 600000;
  std::string content;
  std::vector<double> expected_values;
  for (size_t row = 0; row < kRowCount; ++row) {
    content += fmt::format("{},\"-{}\"\r\n", row, row);
    expected_values.insert(expected_values.end(), {1.0 * row, -1.0 * row});
  }
  ASSERT_GT(content.size(), 2 * kMaxRowBytes);
  EXPECT_TRUE(ReadTable(content, kPositionalSchema).value().values == expected_values);
}

TEST(CsvWriterTest, QuotesTextAndNeutralizesFormulas) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "out.csv";
  CsvWriter writer(AtomicFile::Create(path, kPrivateFileMode).value());
  for (const char* text :
       {"007", "-5", "=1+1", "@SUM(A1)", "-2+3", "-Qx7_k", "+a/b==", "a,\"b\"", "a;=b"})
    writer.AddText(text);
  writer.AddNumber(-0.0);
  writer.AddNumber(0.1);
  ASSERT_TRUE(writer.EndRow().ok());
  EXPECT_EQ(writer.GetEscapedCellCount(), 3);
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_TRUE(writer.Commit().ok());
  EXPECT_EQ(ReadFile(path).value(),
            "007,-5,'=1+1,'@SUM(A1),'-2+3,-Qx7_k,+a/b==,\"a,\"\"b\"\"\",\"a;=b\",0,0.1\n");
}

}  // namespace
}  // namespace keylease::cli
