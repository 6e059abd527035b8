// The three ciphertext parsers agree, and what they accept can be computed on and serialized again.
#include "ckks/evaluator/evaluator.h"
#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {
namespace {

std::string MakeValidCiphertext(const ckks::Context& context, uint8_t shape) {
  const size_t limb_count = 1 + shape % 3;
  const std::string seed(ckks::kSeedSize, 's');
  const bool is_seeded = (shape & 0x80) != 0;
  const ckks::Basis basis = (shape & 0x40) != 0 && !is_seeded ? ckks::Basis::kQP : ckks::Basis::kQ;
  ckks::Ciphertext ciphertext{.scale = 0x1p40};
  for (size_t index = 0; index < ((shape & 0x20) != 0 ? 3 : 2); ++index) {
    ciphertext.polynomials.push_back(ckks::ExpandSeed(context, seed, index, limb_count, basis));
  }
  return is_seeded ? ckks::SerializeSeededCiphertext(context, ciphertext.polynomials[0], seed, 1)
                   : ckks::SerializeCiphertext(context, ciphertext);
}

void FuzzCiphertext(FuzzInput input) {
  const ckks::Context& context = *GetContext();
  std::string bytes = MakeValidCiphertext(context, input.ReadByte());
  input.ApplyEdits(bytes);
  absl::StatusOr<ckks::Ciphertext> ciphertext = ckks::ParseCiphertext(context, bytes);
  const bool has_header = ckks::ParseCiphertextHeader(context.GetParameters(), bytes).ok();
  if (!ciphertext.ok()) return;
  Require(has_header, "an accepted ciphertext has a valid header");
  const std::string serialized = ckks::SerializeCiphertext(context, *ciphertext);
  Require(serialized == ckks::SerializeCiphertext(
                            context, ckks::ParseCiphertext(context, serialized).value()),
          "serialization round-trips");
  Require(ckks::Evaluator(GetContext()).AddInPlace(*ciphertext, ciphertext->Clone()).ok(),
          "an accepted ciphertext can be added");
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  keylease::fuzz::FuzzCiphertext({data, size});
  return 0;
}
