// Ciphertexts and their serialization.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "ckks/evaluator/compaction.h"
#include "ckks/evaluator/tag.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

inline constexpr size_t kMaxPolynomialCount = 4;

// Decrypts to c0 + c1 s, plus c2 s^2 and c3 s^3 before relinearization. All polynomials have one
// basis. Over QP the message is also multiplied by P, which `scale` does not include. Move-only.
struct Ciphertext {
  Ciphertext Clone() const { return Clone(GetBasis().data); }
  // Copies the special primes, and those data primes that are in `data`.
  Ciphertext Clone(PrimeSet data) const;
  const Basis& GetBasis() const { return polynomials.front().GetBasis(); }
  // Of the data primes.
  size_t GetLimbCount() const { return GetBasis().data.GetCount(); }
  size_t GetByteCount() const { return polynomials.size() * polynomials.front().GetByteCount(); }

  std::vector<Polynomial> polynomials;
  double scale = 0;
  Tag tag;
};

struct CiphertextShape {
  bool operator==(const CiphertextShape&) const = default;

  Basis basis;
  size_t polynomial_count = 2;
  // Whether the serialized form holds a seed instead of c1.
  bool is_seeded = false;
  // If set, the serialized form holds coefficients instead of whole limbs.
  std::optional<Compaction> compaction;
};

struct CiphertextHeader {
  CiphertextShape shape;
  double scale = 0;
  Tag tag;
};

// A seeded or compact ciphertext has two polynomials over Q.
absl::Status ValidateCiphertextShape(const Parameters& parameters, const CiphertextShape& shape);

// Bytes in memory, and bytes when serialized, for a valid shape.
size_t GetCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape);
size_t GetSerializedCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape);

// These three require a valid shape.
std::string SerializeCiphertext(const Context& context, const Ciphertext& ciphertext);
std::string SerializeCompactCiphertext(const Context& context, const Ciphertext& ciphertext,
                                       const Compaction& compaction);
// Serializes the ciphertext (c0, ExpandSeed(context, seed, 0, c0.GetBasis())).
std::string SerializeSeededCiphertext(const Context& context, const Polynomial& c0,
                                      std::string_view seed, double scale,
                                      const std::optional<Compaction>& compaction = {});

// Replaces the tag of a serialized ciphertext.
void SetTag(Tag tag, std::string& bytes);

// Checks the format version, parameter digest, shape, scale and total length. Reads no residue.
absl::StatusOr<CiphertextHeader> ParseCiphertextHeader(const Parameters& parameters,
                                                       std::string_view bytes);

// As ParseCiphertextHeader, and checks that each residue is below its prime. The coefficients of c0
// that a compact ciphertext omits are zero, so they decrypt to those of c1 s. Such values reveal
// the secret: check the header's selection against the plan, and release no other coefficient.
absl::StatusOr<Ciphertext> ParseCiphertext(const Context& context, std::string_view bytes);

// The form in which the limbs of one polynomial of `shape` travel.
LimbForm GetWireForm(const CiphertextShape& shape, size_t polynomial_index);
using LimbVisitor =
    absl::FunctionRef<void(size_t polynomial_index, size_t prime_index, std::span<uint64_t> limb)>;
// As ParseCiphertext, but passes each limb to `visit` in its wire form, and keeps none.
absl::Status ForEachWireLimb(const Context& context, std::string_view bytes, LimbVisitor visit);

}  // namespace keylease::ckks
