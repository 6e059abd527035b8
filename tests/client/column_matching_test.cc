#include "client/records/column_matching.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace keylease::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Names = std::vector<std::string>;

std::string GetMatchError(const Names& names, const Names& labels, const Names& other_names = {}) {
  return std::string(MatchColumns(names, labels, other_names).status().message());
}

TEST(ColumnMatchingTest, MatchesAnyOrderAndSpelling) {
  const Names names = {"age", "blood_pressure", "2h glucose (mg/dl)"};
  EXPECT_THAT(
      MatchColumns(names, Names{"X2h.glucose..mg.dl.", "Blood.Pressure", "note", "AGE"}).value(),
      ElementsAre(3, 1, 0));
  EXPECT_EQ(CountMatchingColumns(names, Names{"Age", "pulse"}), 1);
}

TEST(ColumnMatchingTest, IgnoresTheCaseOfEveryAlphabet) {
  EXPECT_EQ(CountMatchingColumns(Names{"âge", "größe", "вес"}, Names{"ВЕС", "GRÖßE", "Âge"}), 3);
  EXPECT_THAT(GetMatchError({"δ", "Δ"}, {"δ", "dose"}), HasSubstr("no column"));
  EXPECT_THAT(GetMatchError({"Maße"}, {"Masse"}), HasSubstr("no column"));
}

TEST(ColumnMatchingTest, PrefersTheExactLabel) {
  EXPECT_THAT(MatchColumns(Names{"t", "T"}, Names{"T", "t"}).value(), ElementsAre(1, 0));
  EXPECT_THAT(MatchColumns(Names{"age"}, Names{"Age", "age"}).value(), ElementsAre(1));
}

TEST(ColumnMatchingTest, NeverReadsTwoNamesFromOneColumn) {
  EXPECT_THAT(GetMatchError({"t", "T"}, {"t", "dose"}), HasSubstr("no column \"T\""));
  EXPECT_THAT(GetMatchError({"T"}, {"t", "dose"}, {"t"}), HasSubstr("no column \"T\""));
  EXPECT_THAT(GetMatchError({"a_b", "a-b"}, {"a b"}), HasSubstr("matches both"));
}

TEST(ColumnMatchingTest, RefusesANameWithSeveralColumns) {
  EXPECT_THAT(GetMatchError({"age"}, {"age", "age"}), HasSubstr("columns 1 and 2"));
  EXPECT_THAT(GetMatchError({"age"}, {"Age", "AGE"}), HasSubstr("columns 1 and 2"));
  EXPECT_THAT(GetMatchError({"CD4-"}, {"CD4.", "CD4..1"}), HasSubstr("columns 1 and 2"));
}

TEST(ColumnMatchingTest, NeverReadsAColumnWithAnotherSign) {
  EXPECT_THAT(GetMatchError({"HER2+"}, {"HER2 +", "HER2-"}), HasSubstr("no column \"HER2+\""));
  for (const char* name : {"HER2+", "HER2-", "HER2%"}) {
    EXPECT_THAT(GetMatchError({name}, {"HER2."}), HasSubstr("another sign"));
  }
  EXPECT_THAT(GetMatchError({"age>65"}, {"age.65"}), HasSubstr("another sign"));
  EXPECT_THAT(MatchColumns(Names{"CD4-CD8+", "a - b"}, Names{"a...b", "cd4_cd8+"}).value(),
              ElementsAre(1, 0));
}

TEST(ColumnMatchingTest, IgnoresSurroundingSpacesAndTheNormalForm) {
  EXPECT_THAT(MatchColumns(Names{"größe", "age"}, Names{" age\u00A0", "gro\u0308ße"}).value(),
              ElementsAre(1, 0));
  EXPECT_THAT(GetMatchError({"T"}, {" t"}, {"t"}), HasSubstr("no column \"T\""));
}

TEST(ColumnMatchingTest, RepeatedNamesGetFreeSuffixes) {
  EXPECT_THAT(MakeDistinctNames({"y", "y", "y.1", "y"}), ElementsAre("y", "y.2", "y.1", "y.3"));
}

TEST(ColumnMatchingTest, NumberedLabelsMustAscend) {
  for (const Names& labels : {Names{"day_1", "day_2", "day_10"}, Names{"age", "CD8", "CD4"},
                              Names{"sbp1", "dbp1", "sbp2", "dbp2"}, Names{"b", "a"}}) {
    EXPECT_TRUE(CheckColumnOrder(labels).ok()) << labels[0];
  }
  for (const Names& labels : {Names{"day_1", "day_3", "day_2"}, Names{"x2", "x1"},
                              Names{"age", "V1", "V10", "V2"}, Names{"d1", "d1", "d2"}}) {
    EXPECT_FALSE(CheckColumnOrder(labels).ok()) << labels[0];
  }
}

}  // namespace
}  // namespace keylease::client
