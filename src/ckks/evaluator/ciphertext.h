// Ciphertexts and their serialization.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

// Decrypts to c0 + c1 s, plus c2 s^2 before relinearization. All polynomials have one shape. Over
// QP the message is also multiplied by P, which `scale` does not include. Move-only.
struct Ciphertext {
  std::vector<Polynomial> polynomials;
  double scale = 0;

  // Copies at most `max_limb_count` data limbs.
  Ciphertext Clone(size_t max_limb_count = kMaxLimbCount) const;
  size_t GetLimbCount() const { return polynomials.front().GetLimbCount(); }
  Basis GetBasis() const { return polynomials.front().GetBasis(); }
  size_t GetByteCount() const { return polynomials.size() * polynomials.front().GetByteCount(); }
};

struct CiphertextShape {
  size_t limb_count = 0;
  size_t polynomial_count = 2;
  Basis basis = Basis::kQ;
  // Whether the serialized form holds a seed instead of c1.
  bool is_seeded = false;
};

struct CiphertextHeader {
  CiphertextShape shape;
  double scale = 0;
};

// Bytes in memory, and bytes when serialized.
size_t GetCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape);
size_t GetSerializedCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape);

std::string SerializeCiphertext(const Context& context, const Ciphertext& ciphertext);

// Serializes the ciphertext (c0, ExpandSeed(context, seed, 0, c0.GetLimbCount(), Basis::kQ)).
std::string SerializeSeededCiphertext(const Context& context, const Polynomial& c0,
                                      std::string_view seed, double scale);

// Checks the format version, parameter digest, shape, scale and total length. Reads no residue.
absl::StatusOr<CiphertextHeader> ParseCiphertextHeader(const Parameters& parameters,
                                                       std::string_view bytes);

// As ParseCiphertextHeader, and checks that each residue is below its prime.
absl::StatusOr<Ciphertext> ParseCiphertext(const Context& context, std::string_view bytes);

}  // namespace keylease::ckks
