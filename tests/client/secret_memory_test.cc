// Searches the test's own memory for a secret key, as a reader of a core dump would.

#include <gtest/gtest.h>

#include <cinttypes>
#include <fstream>

#include "client/keys/key_generator.h"
#include "client/keys/secret_key.h"

// A sanitizer's shadow memory is too large to search.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__) && \
    !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

namespace keylease::client {
namespace {

struct Occurrences {
  size_t total_count = 0;
  size_t dumped_count = 0;
};

// `inverted_words` are the complements of the searched words, so that they do not match themselves.
Occurrences SearchWritableMemory(const std::vector<uint64_t>& inverted_words) {
  Occurrences occurrences;
  std::ifstream mappings("/proc/self/smaps");
  uintptr_t begin = 0;
  uintptr_t end = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (line.find('-') < line.find(' '))
      std::sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR, &begin, &end);
    if (!line.starts_with("VmFlags:") || line.find(" wr") == std::string::npos) continue;
    // Read in place, because a copy of the words would match too.
    const std::span words(reinterpret_cast<const uint64_t*>(begin),
                          (end - begin) / sizeof(uint64_t));
    const size_t count = std::count_if(words.begin(), words.end(), [&](uint64_t word) {
      return word != 0 && std::binary_search(inverted_words.begin(), inverted_words.end(), ~word);
    });
    occurrences.total_count += count;
    if (line.find(" dd") == std::string::npos) occurrences.dumped_count += count;
  }
  return occurrences;
}

// Takes words from the middle of the limb, because registers may keep the last residues. It inverts
// them in place, so that the test itself copies none to its stack.
std::vector<uint64_t> InvertWords(std::span<const uint64_t> limb) {
  std::vector<uint64_t> words(limb.begin() + 64, limb.begin() + 128);
  for (uint64_t& word : words) __atomic_fetch_xor(&word, ~uint64_t{0}, __ATOMIC_RELAXED);
  std::sort(words.begin(), words.end());
  return words;
}

TEST(SecretMemoryTest, ASecretIsOutsideCoreDumpsAndLeavesNoCopy) {
  const auto context = ckks::Context::FromName("model-256").value();
  std::optional<SecretKey> secret(context);
  const std::vector<uint64_t> inverted_words = InvertWords(secret->GetPolynomial().GetLimb(0));
  const v1::GenerationIdentity identity = secret->MakeIdentity("tenant", 1);
  const ckks::SerializedKey key =
      GenerateKey(*secret, identity, ListWholeKeys(context->GetParameters(), {{1}}).back()).value();
  ASSERT_TRUE(CheckKey(*secret, identity, key).ok());
  ASSERT_TRUE(
      secret->Decrypt(ckks::ParseCiphertext(*context, *secret->Encrypt({}, 2, 0x1p40)).value())
          .ok());
  const Occurrences occurrences = SearchWritableMemory(inverted_words);
  EXPECT_GE(occurrences.total_count, inverted_words.size());
  EXPECT_EQ(occurrences.dumped_count, 0);
  secret.reset();
  EXPECT_EQ(SearchWritableMemory(inverted_words).total_count, 0);
}

}  // namespace
}  // namespace keylease::client

#endif
