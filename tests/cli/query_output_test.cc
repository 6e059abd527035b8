// The output of database clients, whose rules and footers are no records.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/cli/read_table.h"

namespace keylease::cli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

const TableSchema kGroupSchema{
    .column_count = 1,
    .column_names = {"sex"},
    .text_columns = {{0, [](std::string_view cell) { return cell == "F" || cell == "M"; }}},
    .imputes_missing_values = true};

struct TextTable {
  // Empty for a record without values.
  std::vector<std::string> first_cells;
  std::vector<std::string> skipped_rows;
};

absl::StatusOr<TextTable> ReadTexts(std::string_view content,
                                    const TableSchema& schema = kGroupSchema,
                                    const CsvDialect& dialect = {}) {
  KL_ASSIGN_OR_RETURN(const auto reader, OpenTable(content, schema, dialect));
  TextTable table;
  while (true) {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader->ReadRecord());
    if (!has_record) break;
    table.first_cells.push_back(reader->GetText(0));
  }
  for (const auto& [number, reason] : reader->GetSkippedRows().first_rows) {
    table.skipped_rows.push_back(fmt::format("{} {}", number, reason));
  }
  return table;
}

TEST(QueryOutputTest, SkipsTheRulesAndFootersOfEachClient) {
  for (const char* content : {
           // psql
           " sex \n-----\n F\n X\n(2 rows)\n\n",
           "sex\nF\nX\n(2 rows)\nTime: 0.412 ms\n",
           " sex | age \n-----+-----\n F   |  61\n X   |  48\n(2 Zeilen)\n\n",
           "+-----+\n| sex |\n+-----+\n| F   |\n| X   |\n+-----+\n(2 rows)\n",
           "sex\nF\nX\n(2 sat\u0131r)\n",
           " sex \n─────\n F\n X\n(2 rows)\n",
           "BEGIN\nsex\nF\nX\nCOMMIT\n",
           // mysql
           "sex\nF\nX\n2 rows in set\n\nBye\n",
           "+------+\n| sex  |\n+------+\n| F    |\n| X    |\n+------+\n2 rows in set (0.00 sec)\n",
           "sex,age\nF,61\nX,48\n2 rows in set, 1 warning (0.00 sec)\n",
           // sqlcmd and SQL Server Management Studio
           "sex\r\n---\r\nF\r\nX\r\n\r\n(2 rows affected)\r\n",
           "id,sex\r\n--,---\r\n1,F\r\n2,X\r\n\r\n(2 rows affected)\r\n",
           "sex\n----\nF\nX\n\n(2 row(s) affected)\n\nCompletion time: 2024-05-01T10:00:00\n",
           "age sex\n--- ---\n61 F\n48 X\n\n(2 rows affected)\n",
           // sqlite
           "sex\n---\nF  \nX  \nRun Time: real 0.000 user 0.000084 sys 0.000000\n",
           "| sex |\n|-----|\n| F   |\n| X   |\n",
           // Oracle and Db2
           "SQL> select sex from t;\n\nSEX\n------\nF\nX\n\n2 rows selected.\n\nSQL> spool off\n",
           "\nSEX\n---\nF  \nX  \n\n  2 record(s) selected.\n\n",
           "SEX\nF\nX\n\nPL/SQL procedure successfully completed.\n",
           "SEX\nF\nX\n\n2行が選択されました。\n",
           // The count follows a word.
           "sex\nF\nX\nCOPY 2\n",
           "sex\nF\nX\nTotal rows: 2 of 2\n",
           "sex\nF\nX\nFetched 2 row(s) in 0.11s\n",
           "sex\nF\nX\n(затронуто строк: 2)\n",
           "sex\nF\nX\nRecords affected: 2\n",
           // A count without brackets or a verb.
           "sex\nF\nX\n2 rows\n",
           "sex\nF\nX\n\n2 Zeilen\n",
           "sex\nF\nX\n2 件\n",
           "sex\nF\nX\n1,000 rows\n",
           "sex,age\nF,61\nX,48\n2 rows\n",
           // DuckDB, Snowflake, Informix and Db2 in German.
           "sex\nF\nX\nRun Time (s): real 0.001 user 0.000312 sys 0.000104\n",
           "sex\nF\nX\n2 Row(s) produced. Time Elapsed: 0.123s\n",
           "sex\nF\nX\n\n2 row(s) retrieved.\n",
           "sex\nF\nX\n\n  2 Satz/Sätze ausgewählt.\n",
           // Elapsed times in other languages.
           "sex\nF\nX\nZeit: 0,412 ms\n",
           "sex\nF\nX\n(2 lignes)\nDurée : 0.412 ms\n",
           "SEX\nF\nX\n\nAbgelaufen: 00:00:00.01\n",
           // Saved again by a spreadsheet.
           "sex,age\n---,---\nF,61\nX,48\n,\n(2 rows affected),\n",
       }) {
    const absl::StatusOr<TextTable> table = ReadTexts(content);
    ASSERT_EQ(table.status(), absl::OkStatus()) << content;
    EXPECT_THAT(table->first_cells, ElementsAre("F", "X")) << content;
  }
}

TEST(QueryOutputTest, ReportsEachSkippedLine) {
  for (const bool skips_invalid_records : {false, true}) {
    EXPECT_THAT(ReadTexts("sex\n---\nF\n---\n\n(1 row affected)\n", kGroupSchema,
                          {.keeps_trailing_empty_records = skips_invalid_records})
                    .value()
                    .skipped_rows,
                ElementsAre("2 rule", "4 rule", "5 empty", "6 footer"));
  }
  EXPECT_THAT(ReadTexts(" sex \n-----\n(0 rows)\n").value().first_cells, IsEmpty());
}

TEST(QueryOutputTest, SkipsThemBesideNumbersAndIdentifiers) {
  const char* const content =
      " id | age \n----+-----\n P1 |  61\n----+-----\n P2 |  48\n(2 rows)\n";
  EXPECT_THAT(ReadTable(content, {1, {"age"}, "id"}).value().ids, ElementsAre("P1", "P2"));
  EXPECT_THAT(ReadTable(" age \n-----\n  61\n  48\n(2 rows)\n", {1}).value().values,
              ElementsAre(61, 48));
}

TEST(QueryOutputTest, NeverShiftsARecordThatResemblesThem) {
  EXPECT_THAT(ReadTexts("sex\n-\nF\n--\n").value().first_cells, ElementsAre("-", "F", "--"));
  EXPECT_THAT(ReadTexts("sex\nF\n---\nM\n(2 rows)\nF\n").value().first_cells,
              ElementsAre("F", "", "M", "", "F"));
  EXPECT_THAT(ReadTexts("sex\nRow 7\n(7 days)\nF\n").value().first_cells,
              ElementsAre("Row 7", "(7 days)", "F"));
  EXPECT_THAT(std::string(ReadTexts("sex\n---\nF\n---\nM\n").status().message()),
              HasSubstr("rows 2 and 4 may be rules, or records"));
  EXPECT_THAT(std::string(ReadTexts("sex,age\n---,---\nF,61\n---,48\n", {2}).status().message()),
              HasSubstr("row 2 may be a rule, or a record without values"));
  TableSchema schema = kGroupSchema;
  schema.text_columns[0] = [](std::string_view cell) {
    return cell == "---" || cell == "(2 rows)";
  };
  EXPECT_THAT(ReadTexts("sex\n---\nF\n(2 rows)\n", schema).value().first_cells,
              ElementsAre("---", "F", "(2 rows)"));
}

TEST(QueryOutputTest, RefusesALastUnknownCategoryThatMayBeAFooter) {
  for (const char* footer : {"2 sor", "Anzahl=2", "Treffer: 2\nEnde", "共2条", "(2 rows)\nEnde"}) {
    const std::string content = fmt::format("sex\nF\nX\n{}\n", footer);
    EXPECT_THAT(std::string(ReadTexts(content).status().message()),
                HasSubstr("may be a database client's footer"))
        << content;
    EXPECT_TRUE(ReadTexts(content, kGroupSchema, {.may_have_summary_rows = false}).ok());
  }
  for (const char* content :
       {"sex\nF\nX\nType 2\nM\n", "sex\nType 1\nF\nType 4\n", "sex\nF\nX\nC2\n",
        "sex\n5 mg\nF\n2.5 mg\n", "sex,age\nF,61\nX,48\nType 2,50\n"}) {
    EXPECT_EQ(ReadTexts(content).status(), absl::OkStatus()) << content;
  }
}

TEST(QueryOutputTest, RefusesAnUnlistedFooterWithoutACount) {
  for (const char* content : {
           "sex\nF\nX\nM\nDISCARD ALL\n",
           "sex\nF\nX\nM\nVACUUM\n",
           "sex\nF\nM\nParse error near line 9: no such column: a\n  select a;\n",
           "sex\nF\nM\nMemory Used:     107472 (max 107600) bytes\n",
           "sex\nF\nM\nQuery executed successfully\n",
           "sex\nF\nM\nOk.\n",
           "sex\nF\nM\nsqlite>\n",
           "sex\nF\nM\nhospital=#\n",
           "sex\nF\nM\n查询成功\n",
           "sex,note\nF,a\nM,b\nDone,\n",
           // The records have spaces too, but an empty line or a rule shows a client's format.
           "sex\nnot stated\nM\n\nAbfrage beendet\n",
           "sex\n---\nnot stated\nM\nAbfrage beendet\n",
           "sex\nnot stated\nM\nStatement processed.\n",
           // The count excludes the line above it.
           "sex\nF\nM\nWarnung\n\n(2 rows affected)\n",
       }) {
    EXPECT_THAT(std::string(ReadTexts(content).status().message()),
                HasSubstr("may be a database client's footer"))
        << content;
    EXPECT_TRUE(ReadTexts(content, kGroupSchema, {.may_have_summary_rows = false}).ok());
  }
}

TEST(QueryOutputTest, ReadsALastUnknownCategoryThatResemblesTheRecords) {
  for (const char* category :
       {"X", "Other", "non-binary", "E11.9", "AB+", "männlich", "Not stated"}) {
    for (const char* first_rows : {"sex\nF\nM\n", "sex\n---\nF\nM\n", "sex\nF\n\n"}) {
      EXPECT_THAT(ReadTexts(fmt::format("{}{}\n", first_rows, category)).value().first_cells,
                  ElementsAre("F", ::testing::_, category));
    }
  }
  for (const char* content : {"sex\nnot stated\nF\nTotal knee replacement\n", "sex\nOK\nF\nOK\n",
                              " sex \n-----\n F\n M\n no answer\n(3 rows)\n"}) {
    EXPECT_EQ(ReadTexts(content).value().first_cells.size(), 3) << content;
  }
}

TEST(QueryOutputTest, RefusesBoxDrawingCharacters) {
  TableSchema schema = kGroupSchema;
  schema.column_names.clear();
  const char* const content = "┌─────┐\n│ sex │\n├─────┤\n│ F   │\n└─────┘\n";
  EXPECT_THAT(std::string(ReadTexts(content, schema, {.has_header = true}).status().message()),
              HasSubstr("row 2 has box-drawing characters"));
}

}  // namespace
}  // namespace keylease::cli
