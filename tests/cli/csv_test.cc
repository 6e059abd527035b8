#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "apps/common/csv/csv_writer.h"
#include "apps/common/csv/table_reader.h"
#include "base/status.h"
#include "tests/support/test_authority.h"

namespace keylease::cli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const TableSchema kNamedSchema{2, {"age", "blood_pressure"}, "id"};
const TableSchema kPositionalSchema{2};

struct Table {
  std::vector<double> values;
  std::vector<std::string> ids;
};

absl::StatusOr<Table> ReadTable(std::string_view content, const TableSchema& schema,
                                const CsvDialect& dialect = {}) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "in.csv";
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, content));
  KL_ASSIGN_OR_RETURN(TableReader reader, TableReader::Open(path, schema, dialect));
  Table table;
  while (true) {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader.ReadRecord());
    if (!has_record) return table;
    if (reader.HasIdColumn()) table.ids.push_back(reader.GetId());
    for (size_t column = 0; column < schema.column_count; ++column) {
      KL_ASSIGN_OR_RETURN(table.values.emplace_back(), reader.GetNumber(column));
    }
  }
}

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
       "age,blood_pressure\n45,\"120,5\"\n61,\"-0,25\"\n"});
}

TEST(TableReaderTest, ReadsPositionalColumnsWithOrWithoutHeader) {
  ExpectSampleValues(kPositionalSchema,
                     {"45,120.5\n61,-0.25\n", "Na,K\n45,120.5\n61,-0.25\n", "45;120,5\n61;-0,25\n",
                      "Export\n\na;b\r\n45;120,5\r\n\r\n61;-0,25\r\n", "45,120.5,\n61,-0.25,\n",
                      "Export,\n,\n45,120.5\n61,-0.25\n"});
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
       {"id,age,blood_pressure\na,1,2\nTotal,1,2\n", "row 3 starts with \"Total\""},
       {"age,pulse\n1,2\n", "no column \"blood_pressure\""},
       {"Age,AGE,blood_pressure\n1,2,3\n", "columns 1 and 2"},
       {"age,blood_pressure\n1,\"2\n3,4\n", "row 2 has a quoted cell that is never closed"},
       {"PK\x03\x04", "workbook"},
       {"", "no records"}});
}

TEST(TableReaderTest, SkipsEmptyCellsBetweenRecordsOnlyWithIdentifiers) {
  ExpectErrors(kPositionalSchema, {{"1,2\n,\n3,4\n", "row 3 follows a row of empty cells"}});
  ExpectSampleValues(kNamedSchema, {"id,age,blood_pressure\na,45,120.5\n,,\nb,61,-0.25\n"});
}

TEST(TableReaderTest, NeverTakesARecordForAHeader) {
  ExpectErrors(kPositionalSchema, {{"NA,NA\n1,2\n", "row 1, column 1"},
                                   {"x,2\n1,2\n", "row 1, column 1"},
                                   {"1,\n1,2\n", "row 1, column 2"},
                                   {"a,b\nc,d\n1,2\n", "row 2, column \"a\""},
                                   {"1,2,3\n", "has 3 value columns"}});
  ExpectErrors(TableSchema{1},
               {{"1,5\n", "--delimiter"}, {"x\n1\n\n2\n", "row 4 follows a blank"}});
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
  CsvWriter writer = CsvWriter::Create(path).value();
  for (const char* text : {"007", "-5", "=1+1", "@x", "-a", "a,\"b\"", "a;=b"})
    writer.AddText(text);
  writer.AddNumber(-0.0);
  writer.AddNumber(0.1);
  ASSERT_TRUE(writer.EndRow().ok());
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_TRUE(writer.Commit().ok());
  EXPECT_EQ(ReadFile(path).value(), "007,-5,'=1+1,'@x,'-a,\"a,\"\"b\"\"\",\"a;=b\",0,0.1\n");
}

}  // namespace
}  // namespace keylease::cli
