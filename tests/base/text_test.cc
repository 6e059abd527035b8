#include <gtest/gtest.h>

#include "base/byte_size.h"
#include "base/identifiers.h"
#include "tenancy/object_names.h"

namespace keylease {
namespace {

TEST(ByteSizeTest, ParsesBinaryAndDecimalUnits) {
  EXPECT_EQ(ParseByteSize("4096").value(), 4096);
  EXPECT_EQ(ParseByteSize("64MiB").value(), 64 << 20);
  EXPECT_EQ(ParseByteSize("12gb").value(), 12'000'000'000);
  EXPECT_EQ(ParseByteSize("1.5 KiB").value(), 1536);
}

TEST(ByteSizeTest, RefusesOtherText) {
  for (const char* text : {"", "MB", "-1", "12 parsecs", "nan", "inf", "1e30"}) {
    EXPECT_FALSE(ParseByteSize(text).ok()) << text;
  }
}

TEST(ByteSizeTest, FormatsWithTheLargestUnit) {
  EXPECT_EQ(FormatByteSize(999), "999 B");
  EXPECT_EQ(FormatByteSize(999'999), "1.0 MB");
  EXPECT_EQ(FormatByteSize(142'606'336), "142.6 MB");
}

TEST(IdentifierTest, AJobIdentifierCarriesItsCreationTime) {
  const uint64_t earliest_ms = GetUnixMilliseconds();
  const std::string job_id = GenerateJobId();
  ASSERT_EQ(ValidateJobId(job_id), absl::OkStatus());
  EXPECT_GE(GetJobCreationTime(job_id), earliest_ms);
  EXPECT_LE(GetJobCreationTime(job_id), GetUnixMilliseconds());
  EXPECT_FALSE(ValidateJobId(job_id.substr(1) + "/").ok());
}

TEST(IdentifierTest, ANameCannotLeaveItsPathOrLabel) {
  EXPECT_EQ(ValidateName("tenant name", "St-Marys_2.uk"), absl::OkStatus());
  for (const std::string& name :
       std::vector<std::string>{"", "..", "a/b", "-a", "a\"b", "a\nb", std::string(64, 'a')}) {
    EXPECT_FALSE(ValidateName("tenant name", name).ok()) << name;
  }
}

TEST(IdentifierTest, QuotingEscapesAndKeepsCharactersWhole) {
  EXPECT_EQ(QuoteText("a\"\nb"), R"("a\"\nb")");
  EXPECT_EQ(QuoteText(std::string(119, 'a') + "éa"), "\"" + std::string(119, 'a') + "...\"");
}

TEST(ObjectNameTest, APrefixRangeExcludesATenantWithALongerName) {
  const std::string prefix = GetJobRecordPrefix("north");
  for (const std::string& name : {GetJobRecordPrefix("north.a"), GetJobRecordPrefix("north0")}) {
    EXPECT_FALSE(name >= prefix && name < GetPrefixEnd(prefix)) << name;
  }
  EXPECT_LT(prefix + "ffff", GetPrefixEnd(prefix));
}

}  // namespace
}  // namespace keylease
