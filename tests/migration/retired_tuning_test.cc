#include "migration/retired_tuning.h"

#include <gmock/gmock.h>

namespace keylease::migration {
namespace {

using testing::Pair;
using testing::UnorderedElementsAre;

TEST(RetiredTuningTest, RemovesOnlyWhatHasNoEffect) {
  google::protobuf::Map<std::string, std::string> tuning;
  tuning.insert({{"eviction", "lru"}, {"key_source", "peer"}, {"hedging", "off"}});
  RemoveRetiredTuning(tuning);
  EXPECT_THAT(tuning, UnorderedElementsAre(Pair("hedging", "off")));
  tuning["key_source"] = "store";
  RemoveRetiredTuning(tuning);
  EXPECT_THAT(tuning, UnorderedElementsAre(Pair("hedging", "off"), Pair("key_source", "store")));
}

}  // namespace
}  // namespace keylease::migration
