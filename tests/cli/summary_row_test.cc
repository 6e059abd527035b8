#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "absl/strings/match.h"
#include "tests/cli/read_table.h"

namespace keylease::cli {
namespace {

using ::testing::HasSubstr;

TableSchema MakeStatisticSchema(const std::vector<std::string>& names, std::string id_column = "") {
  return {.column_count = names.size(),
          .column_names = names,
          .id_column = std::move(id_column),
          .is_per_batch = true};
}

const TableSchema kDoseSchema = MakeStatisticSchema({"dose"});

void ExpectRefusal(const std::string& content, const std::string& expected_message) {
  const std::string message(ReadTable(content, kDoseSchema).status().message());
  EXPECT_THAT(message, HasSubstr(expected_message)) << content;
  EXPECT_THAT(message, HasSubstr("--no-summary-rows")) << content;
  EXPECT_TRUE(ReadTable(content, kDoseSchema, {.may_have_summary_rows = false}).ok()) << content;
}

TEST(SummaryRowTest, ValuesAndPhrasesRefuseOnlyTheInputOfAStatistic) {
  for (const char* content :
       {"endpoint,dose\nOverall Survival,61\nRecurrence,50\n",
        "procedure,dose\nTotal knee replacement,61\nArthroscopy,50\n",
        "diagnosis,dose\nAML,61\nALL,50\n", "name,dose\nCount,61\nOverall,50\nMax,7\n",
        "comment,dose\nseen,61\nseen,50\nseen,33\n,70\n",
        "name,dose\nAnn,1990\nBo,1994\nCy,1998\nVan Dijk,1994\n", "dose\n60\n50\n40\n30\n180\n",
        "dose\n60\n51\n40\n30\n45.25\n"}) {
    EXPECT_EQ(ReadTable(content, {1, {"dose"}}).status(), absl::OkStatus()) << content;
    ExpectRefusal(content, "may be a summary");
  }
}

TEST(SummaryRowTest, AWholeSummaryWordRefusesEveryTable) {
  for (const std::string label :
       {"Total", "SUBTOTAL", "Sum:", "mean", "Average", "Grand Total", "Zwischensumme"}) {
    for (const std::string& content :
         {"ward,id,dose\nA,P1,6\n" + label + ",P2,7\n", "ward,id,dose\nA," + label + ",7\nA,P1,6\n",
          ",ward,id,dose\n0,A,P1,6\n1," + label + ",P2,7\n"}) {
      EXPECT_THAT(std::string(ReadTable(content, {1, {"dose"}, "id"}).status().message()),
                  HasSubstr("has the label \"" + label))
          << content;
    }
  }
  EXPECT_EQ(ReadTable("id,resection,dose\n1,Partial,6\n2,Total,7\n", {1, {"dose"}}).status(),
            absl::OkStatus());
}

TEST(SummaryRowTest, RefusesSeveralMarkedRows) {
  ExpectRefusal(
      "ward,patient,dose\nW1,A,60\nW1,B,50\nW1,Total,110\nW2,C,40\nW2,D,30\nW2,Total,70\n",
      "row 4 has the label \"Total\"");
  ExpectRefusal("patient,dose\nA,60\nB,50\nC,40\nD,30\n,180\n,45\n", "row 6 has an empty first");
  ExpectRefusal("dose,note\n60,a\n50,b\n20,c\n50,Median\n3,Count\n", "row 5 has the label");
  ExpectRefusal("ward,patient,dose\nW,A,60\nW,B,50\nW,Mean,55\nX,C,40\nX,D,31\n", "row 4 has");
}

TEST(SummaryRowTest, RefusesSubtotalsInAnyLanguage) {
  ExpectRefusal("patient,dose\nP1,2\nP2,3\nSous-total,5\nP3,1\nP4,6\nSous-total,7\n", "row 4 has");
  ExpectRefusal("patient,dose\nP1,12\nRazem,12\nP2,17\nP3,45\nRazem,62\n", "row 6 has");
  ExpectRefusal("patient,dose\nP1,12\nP2,30\n\u5E73\u5747,21\nP3,17\nP4,45\n\u5E73\u5747,31\n",
                "row 4 has");
  // The second subtotal is outdated.
  ExpectRefusal(
      "name,dose\nAnn,12\nBo,31\nCy,24\n,67\nDi,9\nEd,4\nFay,5\n,80\nGus,7\nHal,3\n,1\nIda,2\n",
      "row 5 has");
  ExpectRefusal("patient,dose\nP1,12\nP2,31\nP3,24\nNorth,67\nP4,9\nSouth,80\nP5,7\n", "row 5 has");
}

TEST(SummaryRowTest, RefusesSubtotalsWithOtherStatistics) {
  ExpectRefusal("ward,patient,dose\nW,A,60\nW,B,51\nW,Count,2\nX,C,40\nX,D,31\nX,Count,2\n",
                "has the label \"Count\"");
  const absl::Status status =
      ReadTable(
          "patient,age,dose\nP1,61,12\nP2,48,31\nRazem,2,43\nP3,75,17\nP4,39,45\nRazem,2,62\n",
          MakeStatisticSchema({"age", "dose"}))
          .status();
  EXPECT_THAT(std::string(status.message()), HasSubstr("row 4 has the label"));
}

TEST(SummaryRowTest, RefusesUnmarkedSums) {
  ExpectRefusal("name,dose\nAnn,12\nBo,31\nNord,43\nCy,17\nDi,45\nSud,62\n",
                "row 4 has the sums of rows above");
  ExpectRefusal("name,dose\nNord,43\nAnn,12\nBo,31\nSud,62\nCy,17\nDi,45\n",
                "row 2 has the sums of rows below");
  ExpectRefusal("name,dose\nNord,43\nAnn,12\nBo,31\nSud,62\nCy,17\nDi,45\nAlle,105\n", "row 8 has");
  ExpectRefusal("dose\n105\n43\n12\n31\n62\n17\n45\n", "row 2 has the sums");
  ExpectRefusal("dose\n60\n50\n40\n30\n180\n", "row 6 has the sums");
  ExpectRefusal("dose\n180\n60\n50\n40\n30\n", "row 2 has the sums");
}

TEST(SummaryRowTest, RefusesSumsThatWereComputedBeforeTheCellsWereRounded) {
  ExpectRefusal("dose\n60.13\n50.24\n40.31\n30.42\n181.11\n", "row 6 has the sums");
  ExpectRefusal("dose\n1812\n601\n502\n403\n305\n", "row 2 has the sums");
  ExpectRefusal("name,dose\nAnn,12.1\nBo,31.3\nNord,43.5\nCy,17.2\nDi,45.6\nSud,62.7\n",
                "row 4 has the sums of rows above");
  ExpectRefusal("name,dose\nNord,43.5\nAnn,12.1\nBo,31.3\nSud,62.7\nCy,17.2\nDi,45.6\n",
                "row 2 has the sums of rows below");
  // In six significant digits, or in float32.
  ExpectRefusal("dose\n601.317\n502.442\n403.151\n304.234\n1811.14\n", "row 6 has the sums");
  EXPECT_THAT(std::string(ReadTable("cost,days\n601,3\n502,8\n403,5\n305,2\n1811,19\n",
                                    MakeStatisticSchema({"cost", "days"}))
                              .status()
                              .message()),
              HasSubstr("row 6 has the sums"));
  // The group is within the tolerance before its last record.
  ExpectRefusal("name,dose\nNord,901\nAnn,402\nBo,498\nEd,1\nSud,62\nCy,17\nDi,45\n",
                "row 2 has the sums of rows below");
  EXPECT_EQ(ReadTable("dose\n60.13\n50.24\n40.31\n30.42\n181.2\n", kDoseSchema).status(),
            absl::OkStatus());
}

TEST(SummaryRowTest, RefusesARowWithoutAnIdentifierWhateverItsValues) {
  // 8 is the sum of two rows that are apart from it.
  for (const std::string label : {"", "North", "NULL", "Ward 4", "P1P4"}) {
    ExpectRefusal("id,dose\nP1,3\nP2,4\n" + label + ",8\nP3,2\nP4,5\nP5,7\n", "row 4 has");
    ExpectRefusal(",ward,id,dose\n0,A," + label + ",8\n1,A,P1,3\n2,B,P2,4\n3,B,P3,2\n4,A,P4,5\n",
                  "row 2 has");
  }
  ExpectRefusal("mrn,dose\n9.0,3\n10.0,4\n,8\n12.0,2\n17.0,5\n", "row 4 has");
  const std::string visits = "dose,id\n3,71\n4,5\n8,North\n2,5\n5,71\n";
  EXPECT_THAT(
      std::string(ReadTable(visits, MakeStatisticSchema({"dose"}, "id")).status().message()),
      HasSubstr("row 4 has the label \"North\" where other rows have an identifier"));
  for (const char* content : {"id,dose\nP1,3\nP2,4\nP2b,8\nP3,2\nP4,5\nP5,7\n",
                              "ward,dose\nWard 1,3\nWard 2,4\nICU,8\nWard 3,2\nWard 4,5\n",
                              "age,dose\n61,3\n48,4\n,8\n75,2\n39,5\n",
                              "id,icd,dose\nP1,E11,3\nP2,I10,4\nP3,,8\nP4,J45,2\nP5,C50,5\n"}) {
    EXPECT_EQ(ReadTable(content, kDoseSchema).status(), absl::OkStatus()) << content;
  }
}

TEST(SummaryRowTest, RefusesTwoConcatenatedMd5IdentifiersAmongLongerOnes) {
  const auto make_digest = [](int index, size_t size) {
    std::string digest;
    while (digest.size() < size) digest += fmt::format("{0}a7f{0}c1e", index);
    return digest;
  };
  const std::array doses = {3, 6, 1, 7, 2, 12, 4, 9};
  std::string content = "id,dose\n";
  for (int index = 0; const int dose : doses) {
    content += fmt::format("{},{}\n", make_digest(index, index == 1 || index == 4 ? 32 : 40), dose);
    ++index;
  }
  ExpectRefusal(content + make_digest(1, 32) + make_digest(4, 32) + ",8\n",
                "other rows have an identifier");
  EXPECT_EQ(ReadTable(content + make_digest(8, 64) + ",8\n", kDoseSchema).status(),
            absl::OkStatus());
}

TEST(SummaryRowTest, ARowOfUnitsIsAnInvalidRecordInsteadOfASummary) {
  EXPECT_THAT(
      std::string(
          ReadTable("id,dose\n,mg\nP1,3\nP2,4\nP3,2\nP4,5\n", kDoseSchema).status().message()),
      HasSubstr("is not a number"));
  const auto reader = OpenTable("id,dose\n,mg\nP1,3\nP2,4\nP3,2\nP4,5\n", kDoseSchema, {}).value();
  for (int index = 0; index < 5; ++index)
    EXPECT_EQ(reader->ReadRecord(), absl::StatusOr<bool>(true));
  EXPECT_EQ(reader->ReadRecord(), absl::StatusOr<bool>(false));
}

TEST(SummaryRowTest, RefusesTheTotalOfALongTable) {
  std::string content = "patient,dose\n";
  for (int index = 0; index < 30'000; ++index) content += fmt::format("P{},2\n", index);
  EXPECT_THAT(std::string(ReadTable(content + "Razem,60000\n", kDoseSchema).status().message()),
              HasSubstr("row 30002 has"));
}

TEST(SummaryRowTest, RefusesASummaryWhoseLabelIsAMissingValueOrANumber) {
  for (const std::string label : {"NULL", "NA", "\\N", "-", "999"}) {
    ExpectRefusal("id,dose\nP1,300\nP2,500\nP3,750\n" + label + ",1550\n", "row 5 has the label");
    ExpectRefusal("id,dose\nP1,-300\nP2,500\nP3,750\n" + label + ",950\n", "row 5 has the label");
    ExpectRefusal("id,dose\nP1,61\nP2,50\nP3,33\n" + label + ",48\n", "row 5 has the label");
  }
  ExpectRefusal("id,dose\n1001,300\n1002,500\n1003,750\nNULL,1550\n", "row 5 has the label");
}

TEST(SummaryRowTest, RefusesLabelledRowsAboveTheirGroups) {
  ExpectRefusal("ward,patient,dose\nW1,Total,110.7\nW1,A,60.3\nW1,B,50.3\n", "row 2 has the label");
  ExpectRefusal(
      "ward,patient,dose\nW1,Total,650\nW1,A,900\nW1,B,-250\nW2,Total,7\nW2,C,4\nW2,D,3\n",
      "row 2 has the label");
  ExpectRefusal(
      ",ward,patient,dose\n0,W,Median,9\n1,W,Count,1\n2,W,A,9\n3,X,Median,4\n4,X,Count,1\n5,X,B,"
      "4\n",
      "row 2 has the label");
}

TEST(SummaryRowTest, FindsGroupsAfterARowIndex) {
  ExpectRefusal(
      ",ward,patient,dose\n0,W1,A,30\n1,W1,B,45\n2,W1,C,47\n3,W1,Median,45\n"
      "4,W2,D,40\n5,W2,E,31\n6,W2,F,39\n7,W2,Median,39\n",
      "has the label \"Median\"");
}

TEST(SummaryRowTest, RefusesAnUnlikelyMeanWithinATable) {
  ExpectRefusal("patient,dose\nP1,12\nP2,30\nSrednia,21\nP3,17\nP4,45\n", "row 4 has the label");
}

TEST(SummaryRowTest, RefusesStatisticsOfGroupsBelowTheTable) {
  ExpectRefusal("ward,patient,dose\nW1,P1,60\nW1,P2,50\nW2,P3,9\nW2,P4,5\nW1,Mean,55\nW2,Mean,7\n",
                "row 6 has the label");
}

TEST(SummaryRowTest, RefusesUnmarkedMeans) {
  ExpectRefusal("dose\n60\n51\n40\n30\n45.25\n", "row 6 has the means of rows above");
  ExpectRefusal("dose\n45.25\n60\n51\n40\n30\n", "row 2 has the means of rows below");
  ExpectRefusal("name,dose\nAnn,12\nBo,31\nCy,19\nDi,45\nKeskiarvo,26.75\n", "row 6 has the means");
  // A standard deviation follows.
  ExpectRefusal("dose\n60\n51\n40\n30\n22\n19\n43\n37.8571\n15.1\n", "row 9 has the means");
  ExpectRefusal("dose\n60\n51\n41\n50.6667\n12\n95\n30\n45.6667\n", "row 5 has the means");
}

TEST(SummaryRowTest, RefusesAnUnmarkedSumBesideAMean) {
  ExpectRefusal("dose\n60\n50\n40\n30\n180\n45\n", "row 6 has the sum and the mean");
  ExpectRefusal("dose\n60\n50\n40\n30\n45\n180\n", "row 6 has the sum and the mean");
}

TEST(SummaryRowTest, RefusesUnmarkedMeansThatAreRoundedLikeTheRecords) {
  const absl::Status status =
      ReadTable(
          "age,bmi,dose\n61,27.5,120\n48,31.2,95\n75,22.8,210\n39,35.9,64\n83,24.1,155\n"
          "52,19.6,181\n60,26.8,138\n",
          MakeStatisticSchema({"age", "bmi", "dose"}))
          .status();
  EXPECT_THAT(std::string(status.message()), HasSubstr("row 8 has the means"));
}

TEST(SummaryRowTest, OtherColumnsTellAnImputedRecordFromMeans) {
  const std::string rows = "101,61,60\n102,48,51\n103,75,40\n104,39,30\n";
  const std::string header = "patient,age,dose\n";
  const std::string table = header + rows;
  EXPECT_EQ(ReadTable(table + "105,83,45.25\n", kDoseSchema).status(), absl::OkStatus());
  EXPECT_EQ(ReadTable(table + "17,56,45.25\n", MakeStatisticSchema({"dose"}, "patient")).status(),
            absl::OkStatus());
  EXPECT_EQ(ReadTable(header + "100,83,45.25\n" + rows, kDoseSchema).status(), absl::OkStatus());
  for (const char* row : {"102.5,55.75,45.25\n", "4,56,45.25\n", "410,,45.25\n"}) {
    ExpectRefusal(table + row, "row 6 has");
  }
  ExpectRefusal("index,dose\n0,60\n1,51\n2,40\n3,30\n4,45.25\n", "row 6 has the means");
  ExpectRefusal("index,dose\n1,60\n2,51\n3,40\n4,30\n5,45.25\n", "row 6 has the means");
}

TEST(SummaryRowTest, TheRowIndexOfASortedFrameDoesNotHideMeans) {
  for (const std::string label : {"", "Unnamed: 0", "index", "X", "...1", "row", "Zeile"}) {
    ExpectRefusal(label + ",dose\n3,60\n0,51\n2,40\n1,30\n0,45.25\n", "row 6 has the means");
    ExpectRefusal(label + ",dose\n4,60\n1,51\n3,40\n2,30\n5,45.25\n", "row 6 has the means");
  }
}

// Reads no cell, so that missing values are valid, as they are for a circuit that imputes.
absl::StatusOr<size_t> CountRecords(std::string_view content, const TableSchema& schema,
                                    const CsvDialect& dialect = {}) {
  KL_ASSIGN_OR_RETURN(const auto reader, OpenTable(content, schema, dialect));
  for (size_t record_count = 0;; ++record_count) {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader->ReadRecord());
    if (!has_record) return record_count;
  }
}

absl::StatusOr<size_t> CountRecords(std::string_view content, bool imputes_missing_values = true,
                                    const CsvDialect& dialect = {}) {
  const TableSchema schema{.column_count = 2,
                           .column_names = {"hba1c", "ldl"},
                           .imputes_missing_values = imputes_missing_values};
  return CountRecords(content, schema, dialect);
}

TEST(SummaryRowTest, ARenamedRowIndexHidesNoHeadingOrMeans) {
  for (const char* content : {"row,id,hba1c,ldl\n0,P1,4.5,1.2\n1,Ward A,,\n2,P2,6,3\n",
                              "Nr,id,hba1c,ldl\n13,P1,4.5,1.2\n7,Ward A,,\n22,P2,6,3\n",
                              ",row,id,hba1c,ldl\n0,4,P1,4.5,1.2\n1,5,Ward A,,\n2,6,P2,6,3\n"}) {
    EXPECT_THAT(std::string(CountRecords(content).status().message()),
                HasSubstr("row 3 has no value"))
        << content;
  }
  for (const std::string index : {"0", "-1", "23", "999"}) {
    ExpectRefusal("row,dose\n13,60\n7,51\n22,40\n5,30\n" + index + ",45.25\n", "row 6 has the");
  }
  ExpectRefusal("dose,row\n60,13\n51,7\n40,22\n30,5\n45.25,23\n", "row 6 has the means");
  ExpectRefusal(",row,dose\n0,13,60\n1,7,51\n2,22,40\n3,5,30\n4,23,45.25\n", "row 6 has the means");
}

TEST(SummaryRowTest, ANumberInTheIdentifierColumnMarksARecord) {
  EXPECT_EQ(ReadTable("id,dose\n13,60\n7,51\n22,40\n5,30\n23,45.25\n",
                      MakeStatisticSchema({"dose"}, "id"))
                .status(),
            absl::OkStatus());
}

TEST(SummaryRowTest, RefusesHeadingsAndNotesThatWouldBeImputed) {
  for (const char* content : {",value,value\ntest,hba1c,ldl\nname,,\nAnn,4.5,1.2\nBob,6,3\n",
                              ",,value,value\ntest,,hba1c,ldl\nward,name,,\nA,Ann,4.5,1.2\n",
                              "id,hba1c,ldl\nP1,,\nWard A,,\nP2,4.5,1.2\nP3,6,3\n",
                              "id,hba1c,ldl\n4fa7,4.5,1.2\nWard A,,\nbb31,6,3\n",
                              ",id,hba1c,ldl\n0,P1,4.5,1.2\n1,Ward A,,\n2,P2,6,3\n",
                              ",id,hba1c,ldl\n,P1,4.5,1.2\n,Ward A,,\n,P2,6,3\n",
                              "id,hba1c,ldl\nP1,4.5,1.2\nWard A,NA,NA\nP2,6,3\n",
                              "id,sex,hba1c,ldl\nP1,F,4.5,1.2\nExported,2024-05-01,,\n",
                              ",value,\ntest,hba1c,ldl\npatient,,\n4fa7,4.5,1.2\nbb31,6,3\n",
                              "id,born,hba1c,ldl\nP1,1950-01-02,4.5,1.2\nExported,2024-05-01,,\n",
                              "id,name,hba1c,ldl\nP1,Ann Lee,4.5,1.2\nPrinted by,Sam Hill,,\n",
                              "id,ward,hba1c,ldl\n17,Renal,4.5,1.2\nWard:,Stroke,,\n",
                              "id,age,hba1c,ldl\nP1,61,4.5,1.2\nWard,7,,\nP2,48,6,3\n",
                              "id,age,hba1c,ldl\n17,61,4.5,1.2\nPatients:,1,,\n",
                              "id,hba1c,ldl\n17,4.5,1.2\nExported 2024-05-01,,\n"}) {
    EXPECT_THAT(std::string(CountRecords(content).status().message()),
                HasSubstr("row 3 has no value"))
        << content;
    EXPECT_TRUE(CountRecords(content, true, {.may_have_summary_rows = false}).ok()) << content;
    // The row is then an invalid record, which can be skipped.
    EXPECT_TRUE(CountRecords(content, false).ok()) << content;
  }
}

TEST(SummaryRowTest, RefusesANoteThatWouldBeAnUnknownCategory) {
  const TableSchema schema{.column_count = 2,
                           .column_names = {"sex", "age"},
                           .text_columns = {{0, [](std::string_view cell) { return cell == "F"; }}},
                           .imputes_missing_values = true};
  for (const char* content : {"sex,age\nF,61\nSource: export of 2024-05-01,\n",
                              "sex,age\nF,61\nRenal,\nF,48\n", ",sex,age\n0,F,61\n1,Ward A,\n"}) {
    EXPECT_THAT(std::string(CountRecords(content, schema).status().message()),
                HasSubstr("row 3 has no value"))
        << content;
  }
  for (const char* content : {"sex,age\nOther,61\nF,\n", "id,sex,age\nP1,F,61\nP2,Not stated,\n",
                              "sex,id,age\nF,P1,61\nOther,P2,\n"}) {
    EXPECT_EQ(CountRecords(content, schema), absl::StatusOr<size_t>(2)) << content;
  }
  EXPECT_EQ(CountRecords("sex,age\nNot stated,\nNot stated,61\n", schema),
            absl::StatusOr<size_t>(2));
  TableSchema text_schema = schema;
  text_schema.text_columns[1] = [](std::string_view cell) { return cell == "adult"; };
  EXPECT_THAT(
      std::string(CountRecords("sex,age\ntext,text\nF,adult\n", text_schema).status().message()),
      HasSubstr("row 2 has no value"));
  EXPECT_EQ(CountRecords("sex,age\n---,---\nF,adult\n", text_schema), absl::StatusOr<size_t>(1));
  text_schema.text_columns = {{0, [](std::string_view cell) { return cell.starts_with('C'); }}};
  std::string codes = "sex,age\n";
  for (int index = 0; index < 100; ++index) codes += fmt::format("C{},61\n", index);
  EXPECT_EQ(CountRecords(codes + "X,61\nX,\n", text_schema), absl::StatusOr<size_t>(102));
  TableSchema sex_schema = schema;
  sex_schema.column_names.resize(sex_schema.column_count = 1);
  EXPECT_EQ(CountRecords("sex\nF\nNot stated\n", sex_schema), absl::StatusOr<size_t>(2));
}

TEST(SummaryRowTest, RefusesANumericNoteInAColumnOfTexts) {
  const TableSchema schema{.column_count = 2,
                           .column_names = {"sex", "age"},
                           .text_columns = {{0, [](std::string_view cell) { return cell == "F"; }}},
                           .imputes_missing_values = true};
  for (const char* content : {"sex,age\nF,61\n2024,\n", "sex,age\n2023,\nF,61\n2024,\nF,48\n",
                              ",sex,age\n0,F,61\n1,2024,\n", "age,sex\n61,F\n,2024\n"}) {
    EXPECT_THAT(std::string(CountRecords(content, schema).status().message()),
                HasSubstr("has no value"))
        << content;
  }
  for (const char* content :
       {"sex,age\n9,61\n8,\n", "sex,age\n8,\n9,61\n", "id,sex,age\nP1,F,61\nP2,9,\n",
        "sex,id,age\n9,P1,\nF,P2,61\n", "name,sex,age\nDe Vries,8,\nSmith,9,61\n"}) {
    EXPECT_EQ(CountRecords(content, schema), absl::StatusOr<size_t>(2)) << content;
  }
}

TEST(SummaryRowTest, APatientWithoutValuesIsARecord) {
  for (const char* content :
       {"id,hba1c,ldl\nP1,,\nP2,4.5,1.2\nP3,,\n",
        "name,id,hba1c,ldl\nSmith,P1,4.5,1.2\nDe Vries,P2,,\nJones,P3,6,3\n",
        "ward,id,hba1c,ldl\nRenal,4fa7,4.5,1.2\nDay Surgery,c09e,,\nRenal,bb31,6,3\n",
        ",name,hba1c,ldl\n0,Smith,4.5,1.2\n1,O'Brien,,\n2,Lloyd-Jones,,\n",
        ",id,hba1c,ldl\n1,P1,NA,NA\n2,P2,4.5,1.2\n3,NA,NA,NA\n",
        ",Results,\nid,hba1c,ldl\nP1,,\nP2,4.5,1.2\nP3,6,3\n",
        ",value,value\nid,hba1c,ldl\nP1,NA,NA\nP2,4.5,1.2\nP3,6,3\n",
        "id,age,hba1c,ldl\nP1,61,4.5,1.2\nP2b,48,,\nP3,75,6,3\n",
        "id,ward,hba1c,ldl\n17,Renal,4.5,1.2\n18,Stroke,,\n19,Renal,6,3\n",
        "id,age,note,hba1c,ldl\n17,61,,4.5,1.2\n18,48,sample lost,,\n19,75,,6,3\n",
        "name,age,id,hba1c,ldl\nSmith,61,P1,4.5,1.2\nDe Vries,48,P2,,\nJones,75,P3,6,3\n",
        "name,age,note,hba1c,ldl\nSmith,61,,4.5,1.2\nBrown,48,sample lost,,\nJones,75,,6,3\n",
        "id,sex,hba1c,ldl,status\n17,F,4.5,1.2,seen\n18,M,,,no show\n19,F,6,3,seen\n",
        "Results,,\nid,hba1c,ldl\nAnn,,\nBob,4.5,1.2\nCat,6,3\n",
        ",value,value\nid,hba1c,ldl\n0,,\n1,4.5,1.2\n2,6,3\n",
        "id,hba1c,ldl\n4fa7,4.5,1.2\nc09e,,\nbb31,6,3\n"}) {
    EXPECT_EQ(CountRecords(content), absl::StatusOr<size_t>(3)) << content;
  }
}

TEST(SummaryRowTest, RarelyTakesARecordForAMean) {
  std::mt19937 generator(1);
  int refusal_count = 0;
  for (int table_index = 0; table_index < 5000; ++table_index) {
    const uint32_t value_count = std::array{2, 5, 30, 200, 1000, 20'000}[generator() % 6];
    const double step = std::array{0.01, 0.1, 0.25, 1.0, 50.0}[generator() % 5];
    const uint32_t row_count = std::array{5, 8, 20, 100, 400}[generator() % 5];
    const bool is_skewed = generator() % 2 == 0;
    std::string content = "dose\n";
    for (uint32_t row = 0; row < row_count; ++row) {
      const uint32_t first = generator() % value_count;
      const uint32_t second = generator() % value_count;
      const uint32_t step_count = is_skewed ? first / (1 + second) : first + second;
      content += fmt::format("{:.2f}\n", step * step_count);
    }
    refusal_count +=
        absl::StrContains(ReadTable(content, kDoseSchema).status().message(), "mean") ? 1 : 0;
  }
  EXPECT_LE(refusal_count, 2);
}

TEST(SummaryRowTest, ReadsRecordsThatResembleSummaries) {
  for (const char* content :
       {"name,dose\nSmith,36.6\nJones,37.4\nBrown,36.9\nO'Brien,37.0\nTaylor,38.2\nEvans,36.5\n",
        "id,ward,dose\nP1,A,138\nP2,B,142\nP3,A,141\nP4,,140\nP5,A,133\nP6,B,136\n",
        "id,ward,dose\nP1,A,138\nP2,B,142\nP3,A,141\nP4,NA,140\nP5,A,133\nP6,B,136\n",
        "id,note,dose\nP7,A,61\nP2,B,50\nP3,B,33\nP1,Total hip,70\nP5,Total knee,66\n",
        "id,health,dose\nP1,Poor,61\nP2,Good,50\nP3,Good,33\nP4,Average,70\nP5,Average,66\n",
        "ward,dose\nA,61\nA,50\nB,33\n,70\n,66\n",
        "ward,id,health,dose\nA,P1,Average,61\nA,P2,Good,50\nB,P3,Average,33\nB,P4,Poor,70\n",
        "ward,health,dose\nA,Average,61\nA,Average,9\nA,Good,50\nB,Average,33\nB,Poor,70\n"}) {
    EXPECT_EQ(ReadTable(content, kDoseSchema).status(), absl::OkStatus()) << content;
  }
}

TEST(SummaryRowTest, ReadsOrdinaryTables) {
  std::mt19937 generator(1);
  const auto choose = [&](std::initializer_list<const char*> texts) {
    return texts.begin()[generator() % texts.size()];
  };
  for (int table_index = 0; table_index < 300; ++table_index) {
    const uint32_t value_count = std::array{2, 5, 100, 1000}[table_index % 4];
    std::string content = "patient,name,health,note,bmi,dose\n";
    for (int row = 0; row < 60; ++row) {
      content += fmt::format("P{},{},{},{},{},{}\n", row, choose({"Ann Lee", "Bo", "Cy O'Neil"}),
                             choose({"Good", "Average", "Poor"}), choose({"", "seen", "bed 4"}),
                             choose({"27", "27.5", "NA"}), generator() % value_count);
    }
    EXPECT_EQ(ReadTable(content, kDoseSchema).status(), absl::OkStatus()) << content;
  }
}

}  // namespace
}  // namespace keylease::cli
