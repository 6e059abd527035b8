#include "client/records/output_noise.h"

#include <bit>
#include <cmath>
#include <string>

#include "base/digest.h"
#include "client/keys/pseudorandom_stream.h"
#include "client/little_endian.h"
#include "plan/noise_budget.h"

namespace keylease::client {
namespace {

constexpr std::string_view kNoiseLabel = "keylease output noise v1";
constexpr size_t kBlockWordCount = 1024;

// Uniform in (-1, 1).
double ConvertToUniform(uint64_t word) { return ((word >> 12) + 0.5) * 0x1p-51 - 1; }

}  // namespace

ckks::SecretArray<double> SampleOutputNoise(const SlotCipher& cipher, const OutputNoiseLabel& label,
                                            size_t count) {
  std::string message(kNoiseLabel);
  AppendField(message, label.output_index);
  AppendField(message, std::bit_cast<uint64_t>(label.stddev));
  message += ComputeDigest(label.ciphertext);
  message += label.plan_digest;
  PseudorandomStream stream(cipher.GetNoiseKey(), message);
  ckks::SecretArray<uint64_t> words(kBlockWordCount);
  ckks::SecretArray<double> samples(count);
  for (size_t next_word = kBlockWordCount, index = 0; index < count; next_word += 2) {
    if (next_word == kBlockWordCount) {
      stream.FillWords({words.begin(), words.end()});
      next_word = 0;
    }
    // Marsaglia's polar method.
    const double first = ConvertToUniform(words[next_word]);
    const double second = ConvertToUniform(words[next_word + 1]);
    const double square = first * first + second * second;
    if (square >= 1) continue;
    const double factor = std::sqrt(-2 * std::log(square) / square);
    for (const double deviate : {first * factor, second * factor}) {
      if (index < count && std::abs(deviate) <= plan::kMaxAddedNoiseStddevs) {
        samples[index++] = deviate * label.stddev;
      }
    }
  }
  return samples;
}

}  // namespace keylease::client
