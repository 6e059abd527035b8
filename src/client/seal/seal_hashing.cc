#include "client/seal/seal_hashing.h"

#include <blake2.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <limits>
#include <memory>
#include <stdexcept>
#include <vector>

#include "client/seal/seal_reader.h"

namespace keylease::client {
namespace {

constexpr uint8_t kBlake2xbType = 1;
constexpr uint8_t kShake256Type = 2;
constexpr uint64_t kCkksSchemeId = 2;

using Block = std::array<uint64_t, 512>;

void ComputeBlake2b(const blake2b_param& parameters, std::span<const uint8_t> input, void* output) {
  blake2b_state state;
  blake2b_init_param(&state, &parameters);
  blake2b_update(&state, input.data(), input.size());
  blake2b_final(&state, static_cast<uint8_t*>(output), parameters.digest_length);
}

// BLAKE2Xb of `counter`, keyed with the seed. Its output length is the upper half of `node_offset`.
void FillBlake2xbBlock(const SealSeed& seed, uint64_t counter, Block& block) {
  constexpr uint64_t kOutputLengthField = uint64_t{sizeof(Block)} << 32;
  std::array<uint8_t, BLAKE2B_BLOCKBYTES + sizeof(counter)> input{};
  std::copy(seed.bytes.begin(), seed.bytes.end(), input.begin());
  std::copy_n(reinterpret_cast<const uint8_t*>(&counter), sizeof(counter),
              input.begin() + BLAKE2B_BLOCKBYTES);
  std::array<uint8_t, BLAKE2B_OUTBYTES> root{};
  ComputeBlake2b({.digest_length = BLAKE2B_OUTBYTES,
                  .key_length = sizeof(seed.bytes),
                  .fanout = 1,
                  .depth = 1,
                  .node_offset = kOutputLengthField},
                 input, root.data());
  constexpr size_t kWordsPerLeaf = BLAKE2B_OUTBYTES / sizeof(uint64_t);
  for (size_t leaf_index = 0; leaf_index < block.size() / kWordsPerLeaf; ++leaf_index) {
    ComputeBlake2b({.digest_length = BLAKE2B_OUTBYTES,
                    .leaf_length = BLAKE2B_OUTBYTES,
                    .node_offset = kOutputLengthField | leaf_index,
                    .inner_length = BLAKE2B_OUTBYTES},
                   root, &block[leaf_index * kWordsPerLeaf]);
  }
}

void FillShake256Block(const SealSeed& seed, uint64_t counter, Block& block) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(),
                                                                   &EVP_MD_CTX_free);
  if (!context || !EVP_DigestInit_ex(context.get(), EVP_shake256(), nullptr) ||
      !EVP_DigestUpdate(context.get(), seed.bytes.data(), seed.bytes.size()) ||
      !EVP_DigestUpdate(context.get(), &counter, sizeof(counter)) ||
      !EVP_DigestFinalXOF(context.get(), reinterpret_cast<uint8_t*>(block.data()), sizeof(block))) {
    throw std::runtime_error("OpenSSL cannot compute SHAKE256");
  }
}

class WordStream {
 public:
  explicit WordStream(const SealSeed& seed) : seed_(seed) {}

  uint64_t ReadWord() {
    const size_t offset = word_count_++ % block_.size();
    if (offset == 0) {
      const auto fill =
          seed_.generator_type == kBlake2xbType ? FillBlake2xbBlock : FillShake256Block;
      fill(seed_, word_count_ / block_.size(), block_);
    }
    return block_[offset];
  }

 private:
  const SealSeed seed_;
  Block block_{};
  uint64_t word_count_ = 0;
};

}  // namespace

SealParametersId ComputeSealParametersId(size_t ring_degree, std::span<const uint64_t> primes) {
  std::vector<uint64_t> words = {kCkksSchemeId, ring_degree};
  words.insert(words.end(), primes.begin(), primes.end());
  // The plain modulus.
  words.push_back(0);
  SealParametersId id{};
  ComputeBlake2b({.digest_length = sizeof(id), .fanout = 1, .depth = 1},
                 {reinterpret_cast<const uint8_t*>(words.data()), words.size() * sizeof(uint64_t)},
                 id.data());
  return id;
}

absl::Status ExpandSealSeed(const SealSeed& seed, std::span<const uint64_t> primes,
                            ckks::Polynomial& polynomial) {
  if (seed.generator_type != kBlake2xbType && seed.generator_type != kShake256Type) {
    return MakeSealError(fmt::format("has a seed of unknown type {}", seed.generator_type));
  }
  // SEAL draws all words first, and only then the replacements of the rejected ones.
  WordStream stream(seed);
  for (size_t limb_index = 0; limb_index < primes.size(); ++limb_index) {
    for (uint64_t& word : polynomial.GetLimb(limb_index)) word = stream.ReadWord();
  }
  constexpr uint64_t kMaxWord = std::numeric_limits<uint64_t>::max();
  for (size_t limb_index = 0; limb_index < primes.size(); ++limb_index) {
    const uint64_t prime = primes[limb_index];
    const uint64_t rejection_threshold = kMaxWord - kMaxWord % prime - 1;
    for (uint64_t& word : polynomial.GetLimb(limb_index)) {
      while (word >= rejection_threshold) word = stream.ReadWord();
      word %= prime;
    }
  }
  return absl::OkStatus();
}

}  // namespace keylease::client
