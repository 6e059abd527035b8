#include "base/crc32c.h"

#include <gtest/gtest.h>

#include <string>

namespace keylease {
namespace {

TEST(Crc32cTest, MatchesTheStandardValues) {
  EXPECT_EQ(ExtendCrc32c(0, "123456789"), 0xE3069283);
  EXPECT_EQ(ExtendCrc32c(0, std::string(32, '\0')), 0x8A9136AA);
}

// Single bytes use the table, and words use the processor's instruction.
TEST(Crc32cTest, DoesNotDependOnHowTheBytesAreDivided) {
  std::string bytes;
  uint32_t checksum = 0;
  for (int index = 0; index < 100; ++index) {
    bytes.push_back(static_cast<char>(37 * index));
    checksum = ExtendCrc32c(checksum, bytes.substr(index));
    ASSERT_EQ(ExtendCrc32c(0, bytes), checksum);
  }
}

TEST(Crc32cTest, InterleavedBlocksGiveTheChecksumOfSingleBytes) {
  std::string bytes;
  uint32_t checksum = 0;
  for (size_t index = 0; index < 10'000; ++index) {
    bytes.push_back(static_cast<char>(index * index / 7));
    checksum = ExtendCrc32c(checksum, bytes.substr(index));
    ASSERT_EQ(ExtendCrc32c(0, bytes), checksum) << bytes.size();
  }
}

}  // namespace
}  // namespace keylease
