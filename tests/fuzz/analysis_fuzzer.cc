// Any text is refused as a study's analysis, or gives one that computes a result or an error from
// any totals, since a member may contribute any words. Identity files are read or refused.
#include <random>

#include "base/file_io.h"
#include "client/studies/analysis.h"
#include "client/studies/member.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/fuzz/scratch_directory.h"

namespace keylease::fuzz {
namespace {

// Larger analyses are only parsed.
constexpr size_t kMaxWordCount = 2000;

void FuzzAnalysis(const studies::Analysis& analysis, uint64_t seed) {
  Require(analysis.GetWordCount() <= studies::kMaxWordCount, "the words are within their limit");
  if (analysis.GetWordCount() > kMaxWordCount) return;
  std::mt19937_64 random(seed);
  std::vector<studies::Words> totals;
  const uint64_t kind = random() % 4;
  for (uint32_t round = 0; round < std::min(analysis.GetMaxRounds(), 3U); ++round) {
    for (studies::Word& word : totals.emplace_back(analysis.GetWordCount())) {
      if (kind == 1) word = studies::Word{random()} << 64 | random();
      if (kind == 2) word = studies::EncodeReal(random() % 9);
      if (kind == 3) word = studies::Word{random() & 0x300000003} << 64 | (random() & 0x300000003);
    }
    const auto result = analysis.ComputeResult(totals);
    if (!result.ok()) return;
    if (!result->has_value()) continue;
    const studies::ResultTable& table = (*result)->table;
    for (const studies::ResultColumn& column : table.columns) {
      Require(column.numbers.size() + column.texts.size() == table.GetRowCount(),
              "the result's columns have one length");
    }
    return;
  }
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const auto analysis = keylease::studies::Analysis::Parse(text);
  if (analysis.ok()) {
    keylease::fuzz::FuzzAnalysis(**analysis, std::hash<std::string_view>()(text));
  } else if (text.find("_key") != std::string_view::npos) {
    const auto path = keylease::fuzz::GetScratchDirectory() / keylease::studies::kIdentityFile;
    keylease::fuzz::Require(keylease::WriteFileAtomically(path, text).ok(), "the file is written");
    keylease::studies::ReadIdentityFile(path).IgnoreError();
  }
  return 0;
}
