#include "ckks/evaluator/ciphertext.h"

#include <cstring>

#include "base/digest.h"
#include "base/format_version.h"
#include "ckks/errors.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {
namespace {

constexpr uint32_t kMagic = 0x54434C4B;  // "KLCT"
constexpr uint32_t kCiphertextFormatVersion = 1;

// Followed by the seed, if any, and then by the bit-packed limbs of each stored polynomial.
struct WireHeader {
  uint32_t magic = kMagic;
  uint32_t format_version = kCiphertextFormatVersion;
  uint16_t limb_count = 0;
  uint16_t polynomial_count = 0;
  uint16_t has_special_limb = 0;
  uint16_t is_seeded = 0;
  double scale = 0;
  char parameters_digest[kDigestSize] = {};
};
static_assert(sizeof(WireHeader) == 56);

size_t GetPayloadOffset(const CiphertextShape& shape) {
  return sizeof(WireHeader) + (shape.is_seeded ? kSeedSize : 0);
}

size_t CountStoredPolynomials(const CiphertextShape& shape) {
  return shape.is_seeded ? 1 : shape.polynomial_count;
}

// Calls visit(polynomial_index, limb_index, kernels, byte_offset) until one returns false.
template <typename Visit>
bool VisitStoredLimbs(const Context& context, const CiphertextShape& shape, Visit visit) {
  size_t offset = GetPayloadOffset(shape);
  for (size_t polynomial = 0; polynomial < CountStoredPolynomials(shape); ++polynomial) {
    for (size_t limb = 0; limb < CountTotalLimbs(shape.limb_count, shape.basis); ++limb) {
      const LimbKernels& kernels = context.GetKernels(limb, shape.limb_count);
      if (!visit(polynomial, limb, kernels, offset)) return false;
      offset += kernels.GetPackedBytes(context.GetRingDegree());
    }
  }
  return true;
}

std::string Serialize(const Context& context, std::span<const Polynomial> polynomials,
                      std::string_view seed, double scale) {
  const Polynomial& first = polynomials.front();
  CheckPrecondition(first.GetLimbSize() == context.GetRingDegree() &&
                        context.GetParameters().ValidateLimbCount(first.GetLimbCount()).ok(),
                    "a ciphertext is serialized with its own context");
  const CiphertextShape shape{first.GetLimbCount(), seed.empty() ? polynomials.size() : 2,
                              first.GetBasis(), !seed.empty()};
  WireHeader header{.limb_count = static_cast<uint16_t>(shape.limb_count),
                    .polynomial_count = static_cast<uint16_t>(shape.polynomial_count),
                    .has_special_limb = shape.basis == Basis::kQP,
                    .is_seeded = shape.is_seeded,
                    .scale = scale};
  context.GetParameters().GetDigest().copy(header.parameters_digest, kDigestSize);
  std::string bytes(GetSerializedCiphertextBytes(context.GetParameters(), shape), '\0');
  std::memcpy(bytes.data(), &header, sizeof(header));
  seed.copy(bytes.data() + sizeof(header), seed.size());
  VisitStoredLimbs(context, shape,
                   [&](size_t polynomial, size_t limb, const LimbKernels& kernels, size_t offset) {
                     kernels.Pack(polynomials[polynomial].GetLimb(limb).data(), first.GetLimbSize(),
                                  reinterpret_cast<uint8_t*>(bytes.data() + offset));
                     return true;
                   });
  return bytes;
}

absl::Status UnpackPolynomials(const Context& context, const CiphertextShape& shape,
                               std::string_view bytes, Polynomial* output) {
  const bool is_canonical = VisitStoredLimbs(
      context, shape,
      [&](size_t polynomial, size_t limb, const LimbKernels& kernels, size_t offset) {
        return kernels.Unpack(reinterpret_cast<const uint8_t*>(bytes.data() + offset),
                              context.GetRingDegree(), output[polynomial].GetLimb(limb).data());
      });
  if (is_canonical) return absl::OkStatus();
  return MakeArgumentError("the ciphertext has a residue that is not below its prime");
}

absl::StatusOr<CiphertextShape> ParseShape(const Parameters& parameters, const WireHeader& header) {
  KL_RETURN_IF_ERROR(parameters.ValidateLimbCount(header.limb_count));
  const bool is_valid =
      header.is_seeded == 0
          ? header.polynomial_count >= 2 && header.polynomial_count <= 3 &&
                header.has_special_limb <= 1
          : header.is_seeded == 1 && header.polynomial_count == 2 && header.has_special_limb == 0;
  if (!is_valid) {
    return MakeArgumentError(
        "the ciphertext has an invalid shape: polynomial_count {}, has_special_limb {}, is_seeded "
        "{}",
        header.polynomial_count, header.has_special_limb, header.is_seeded);
  }
  return CiphertextShape{header.limb_count, header.polynomial_count,
                         header.has_special_limb == 1 ? Basis::kQP : Basis::kQ,
                         header.is_seeded == 1};
}

}  // namespace

Ciphertext Ciphertext::Clone(size_t max_limb_count) const {
  Ciphertext copy{{}, scale};
  for (const Polynomial& polynomial : polynomials) {
    copy.polynomials.push_back(polynomial.Clone(max_limb_count));
  }
  return copy;
}

size_t GetCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape) {
  return shape.polynomial_count * CountTotalLimbs(shape.limb_count, shape.basis) *
         parameters.GetRingDegree() * sizeof(uint64_t);
}

size_t GetSerializedCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape) {
  size_t polynomial_bytes = 0;
  for (size_t index = 0; index < CountTotalLimbs(shape.limb_count, shape.basis); ++index) {
    polynomial_bytes += parameters.GetPackedLimbBytes(index, shape.limb_count);
  }
  return GetPayloadOffset(shape) + CountStoredPolynomials(shape) * polynomial_bytes;
}

std::string SerializeCiphertext(const Context& context, const Ciphertext& ciphertext) {
  return Serialize(context, ciphertext.polynomials, {}, ciphertext.scale);
}

std::string SerializeSeededCiphertext(const Context& context, const Polynomial& c0,
                                      std::string_view seed, double scale) {
  CheckPrecondition(seed.size() == kSeedSize && c0.GetBasis() == Basis::kQ,
                    "a seeded ciphertext is over Q and its seed has kSeedSize bytes");
  return Serialize(context, {&c0, 1}, seed, scale);
}

absl::StatusOr<CiphertextHeader> ParseCiphertextHeader(const Parameters& parameters,
                                                       std::string_view bytes) {
  WireHeader header;
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (bytes.size() < sizeof(header) || header.magic != kMagic) {
    return MakeArgumentError("the {} bytes are not a Keylease ciphertext", bytes.size());
  }
  KL_RETURN_IF_ERROR(
      CheckFormatVersion("the ciphertext", header.format_version, kCiphertextFormatVersion));
  if (std::string_view(header.parameters_digest, kDigestSize) != parameters.GetDigest()) {
    return MakeArgumentError("the ciphertext was not made with parameter set {}",
                             parameters.GetName());
  }
  KL_ASSIGN_OR_RETURN(const CiphertextShape shape, ParseShape(parameters, header));
  KL_RETURN_IF_ERROR(ValidateScale(header.scale));
  const size_t expected_size = GetSerializedCiphertextBytes(parameters, shape);
  if (bytes.size() != expected_size) {
    return MakeArgumentError("the ciphertext has {} bytes, but its header implies {}", bytes.size(),
                             expected_size);
  }
  return CiphertextHeader{shape, header.scale};
}

absl::StatusOr<Ciphertext> ParseCiphertext(const Context& context, std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(const CiphertextHeader header,
                      ParseCiphertextHeader(context.GetParameters(), bytes));
  const CiphertextShape& shape = header.shape;
  Ciphertext ciphertext{{}, header.scale};
  for (size_t index = 0; index < CountStoredPolynomials(shape); ++index) {
    ciphertext.polynomials.emplace_back(context.GetRingDegree(), shape.limb_count, shape.basis);
  }
  KL_RETURN_IF_ERROR(UnpackPolynomials(context, shape, bytes, ciphertext.polynomials.data()));
  if (shape.is_seeded) {
    ciphertext.polynomials.push_back(ExpandSeed(
        context, bytes.substr(sizeof(WireHeader), kSeedSize), 0, shape.limb_count, Basis::kQ));
  }
  return ciphertext;
}

}  // namespace keylease::ckks
