// The Gaussian noise that the client adds to decrypted values before it rounds them.
#pragma once

#include <cstdint>
#include <string_view>

#include "client/keys/sampling.h"
#include "client/keys/slot_cipher.h"

namespace keylease::client {

// Everything besides the secret that determines the noise of one ciphertext. Repeated decryptions
// thus agree, and no deviate appears at two sizes, where it could be cancelled.
struct OutputNoiseLabel {
  std::string_view plan_digest;
  std::string_view ciphertext;
  uint32_t output_index = 0;
  double stddev = 0;
};

// Returns `count` pseudorandom samples, each within plan::kMaxAddedNoiseStddevs. A sample does not
// depend on `count`. Larger ones are rejected, because a clipped output would be an exact equation.
ckks::SecretArray<double> SampleOutputNoise(const SlotCipher& cipher, const OutputNoiseLabel& label,
                                            size_t count);

}  // namespace keylease::client
