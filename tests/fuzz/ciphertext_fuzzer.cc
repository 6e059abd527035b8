// The three ciphertext parsers agree, and what they accept can be computed on and serialized again.
#include "ckks/evaluator/evaluator.h"
#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {
namespace {

ckks::CiphertextShape ReadShape(FuzzInput& input) {
  const uint8_t masks = input.ReadByte();
  const uint8_t flags = input.ReadByte();
  ckks::CiphertextShape shape{
      {ckks::PrimeSet::FromMask(masks % 16), ckks::PrimeSet::FromMask(masks / 16)},
      size_t{2} + flags % 3,
      (flags & 0x80) != 0};
  if ((flags & 0x40) != 0) {
    shape.compaction = {{input.ReadByte(), input.ReadByte(), input.ReadByte() + 1U},
                        input.ReadByte() % 64U,
                        input.ReadByte() % 64U};
  }
  return shape;
}

std::string MakeValidCiphertext(const ckks::Context& context, ckks::CiphertextShape shape) {
  if (!ckks::ValidateCiphertextShape(context.GetParameters(), shape).ok()) shape = {{.data = {0}}};
  const std::string seed(ckks::kSeedSize, 's');
  ckks::Ciphertext ciphertext{.scale = 0x1p40};
  for (size_t index = 0; index < shape.polynomial_count; ++index) {
    ciphertext.polynomials.push_back(ckks::ExpandSeed(context, seed, index, shape.basis));
  }
  if (shape.is_seeded) {
    return ckks::SerializeSeededCiphertext(context, ciphertext.polynomials[0], seed, 1,
                                           shape.compaction);
  }
  return shape.compaction ? ckks::SerializeCompactCiphertext(context, ciphertext, *shape.compaction)
                          : ckks::SerializeCiphertext(context, ciphertext);
}

void FuzzCiphertext(FuzzInput input) {
  const ckks::Context& context = *GetContext();
  std::string bytes = MakeValidCiphertext(context, ReadShape(input));
  Require(ckks::ParseCiphertext(context, bytes).ok(), "a serialized ciphertext parses");
  input.ApplyEdits(bytes);
  absl::StatusOr<ckks::Ciphertext> ciphertext = ckks::ParseCiphertext(context, bytes);
  const auto header = ckks::ParseCiphertextHeader(context.GetParameters(), bytes);
  if (!ciphertext.ok()) return;
  Require(header.ok(), "an accepted ciphertext has a valid header");
  if (const auto& compaction = header->shape.compaction; compaction && !header->shape.is_seeded) {
    Require(ckks::SerializeCompactCiphertext(context, *ciphertext, *compaction) == bytes,
            "a compact ciphertext has one encoding");
  }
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
