#include "ckks/evaluator/ciphertext.h"

#include <cstddef>
#include <cstring>

#include "base/digest.h"
#include "base/format_version.h"
#include "ckks/errors.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/observer.h"

namespace keylease::ckks {
namespace {

constexpr uint32_t kMagic = 0x54434C4B;  // "KLCT"
// Version 1 holds two or three whole polynomials on a basis of the chain. It is written whenever it
// suffices, so that every client reads the results of the plans that it can encrypt for.
constexpr uint16_t kChainVersion = 1;
constexpr uint16_t kCiphertextFormatVersion = 2;

// Followed by a WireExtension in version 2, by the seed if there is one, and then by the bit-packed
// limbs of each stored polynomial.
struct WireHeader {
  uint32_t magic = kMagic;
  uint16_t format_version = kChainVersion;
  // A reader that knows no tags takes this for the version's high half, and refuses it.
  Tag tag;
  // Zero in version 2.
  uint16_t limb_count = 0;
  uint16_t polynomial_count = 0;
  // Zero in version 2.
  uint16_t has_special_limb = 0;
  uint16_t is_seeded = 0;
  double scale = 0;
  char parameters_digest[kDigestSize] = {};
};
static_assert(sizeof(WireHeader) == 56);

struct WireExtension {
  uint64_t data_primes = 0;
  uint64_t special_primes = 0;
  // The compaction. All are zero without one.
  uint32_t period = 0;
  uint32_t run_length = 0;
  uint32_t end = 0;
  uint8_t c0_bit_count = 0;
  uint8_t is_folded = 0;
  uint16_t c1_bit_count = 0;
};
static_assert(sizeof(WireExtension) == 32);

bool FitsChainVersion(const Parameters& parameters, const CiphertextShape& shape) {
  const size_t limb_count = shape.basis.data.GetCount();
  return !shape.compaction && shape.polynomial_count <= 3 &&
         limb_count <= parameters.GetMaxLimbCount() &&
         shape.basis == parameters.GetChainBasis(limb_count, !shape.basis.special.IsEmpty());
}

// The bytes before the seed.
std::string SerializeHeader(const Parameters& parameters, const CiphertextShape& shape,
                            double scale, Tag tag) {
  WireHeader header{.tag = tag,
                    .polynomial_count = static_cast<uint16_t>(shape.polynomial_count),
                    .is_seeded = shape.is_seeded,
                    .scale = scale};
  parameters.GetDigest().copy(header.parameters_digest, kDigestSize);
  if (FitsChainVersion(parameters, shape)) {
    header.limb_count = shape.basis.data.GetCount();
    header.has_special_limb = shape.basis.special.GetCount();
    return {reinterpret_cast<const char*>(&header), sizeof(header)};
  }
  header.format_version = kCiphertextFormatVersion;
  const Compaction compaction = shape.compaction.value_or(Compaction{{0, 0, 0}});
  const WireExtension extension{
      shape.basis.data.GetMask(),  shape.basis.special.GetMask(),
      compaction.selection.period, compaction.selection.run_length,
      compaction.selection.end,    static_cast<uint8_t>(compaction.c0_bit_count),
      compaction.is_folded,        static_cast<uint16_t>(compaction.c1_bit_count)};
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(reinterpret_cast<const char*>(&extension), sizeof(extension));
}

// The result is not validated. A missing extension reads as zeros.
CiphertextShape ReadShape(const Parameters& parameters, const WireHeader& header,
                          std::string_view bytes) {
  CiphertextShape shape{parameters.GetChainBasis(header.limb_count, header.has_special_limb != 0),
                        header.polynomial_count, header.is_seeded != 0};
  if (header.format_version == kChainVersion) return shape;
  WireExtension extension;
  bytes.copy(reinterpret_cast<char*>(&extension), sizeof(extension), sizeof(header));
  shape.basis = {PrimeSet::FromMask(extension.data_primes),
                 PrimeSet::FromMask(extension.special_primes)};
  if (extension.end != 0) {
    shape.compaction = {{extension.period, extension.run_length, extension.end},
                        extension.c0_bit_count,
                        extension.c1_bit_count,
                        extension.is_folded != 0};
  }
  return shape;
}

size_t GetSeedOffset(const Parameters& parameters, const CiphertextShape& shape) {
  return sizeof(WireHeader) + (FitsChainVersion(parameters, shape) ? 0 : sizeof(WireExtension));
}

struct StoredLimb {
  size_t polynomial_index;
  size_t prime_index;
  size_t begin;
  size_t end;
  // Empty for a whole limb in NTT form.
  std::optional<CompactLimbCodec> codec;
};

std::vector<StoredLimb> ListStoredLimbs(const Parameters& parameters,
                                        const CiphertextShape& shape) {
  const CoefficientSelection all{.end = static_cast<uint32_t>(parameters.GetRingDegree())};
  std::vector<StoredLimb> limbs;
  size_t offset = GetSeedOffset(parameters, shape) + (shape.is_seeded ? kSeedSize : 0);
  for (size_t index = 0; index < (shape.is_seeded ? 1 : shape.polynomial_count); ++index) {
    for (const size_t prime_index : shape.basis.GetPrimes()) {
      StoredLimb& limb = limbs.emplace_back(StoredLimb{index, prime_index, offset});
      if (const std::optional<Compaction>& compaction = shape.compaction) {
        limb.codec.emplace(parameters.GetPrime(prime_index),
                           index == 0 ? compaction->selection : all,
                           index == 0 ? compaction->c0_bit_count : compaction->c1_bit_count,
                           index == 0 && compaction->is_folded);
      }
      offset += limb.codec ? limb.codec->GetByteCount() : parameters.GetPackedBytes({prime_index});
      limb.end = offset;
    }
  }
  return limbs;
}

void SerializeLimb(const Context& context, const Polynomial& polynomial, const StoredLimb& stored,
                   uint8_t* bytes) {
  const LimbKernels& kernels = context.GetKernels(stored.prime_index);
  const std::span<const uint64_t> limb = polynomial.GetLimb(stored.prime_index);
  const Trace& trace = polynomial.GetTrace();
  if (!stored.codec) {
    kernels.Pack(limb.data(), limb.size(), bytes);
    if (trace.observer == nullptr) return;
    // A flipped bit above a residue's width reaches its neighbor's bytes, but no product.
    const Block residues(limb.size_bytes());
    kernels.Unpack(bytes, limb.size(), residues.GetData());
    trace.observer->ObserveOutputLimb(trace, stored.prime_index, LimbForm::kNtt,
                                      residues.GetData());
    return;
  }
  const Block coefficients(limb.size_bytes());
  kernels.InverseNtt(limb.data(), coefficients.GetData<int64_t>());
  if (trace.observer != nullptr) {
    trace.observer->ObserveOutputLimb(trace, stored.prime_index, LimbForm::kCoefficients,
                                      coefficients.GetData());
  }
  stored.codec->Encode({coefficients.GetData<int64_t>(), limb.size()}, bytes);
}

std::string Serialize(const Context& context, std::span<const Polynomial> polynomials,
                      std::string_view seed, double scale, Tag tag,
                      const std::optional<Compaction>& compaction) {
  const Parameters& parameters = context.GetParameters();
  const CiphertextShape shape{polynomials.front().GetBasis(), seed.empty() ? polynomials.size() : 2,
                              !seed.empty(), compaction};
  CheckPrecondition(polynomials.front().GetLimbSize() == context.GetRingDegree() &&
                        ValidateCiphertextShape(parameters, shape).ok(),
                    "a ciphertext is serialized with its own context and a valid shape");
  const std::vector<StoredLimb> stored_limbs = ListStoredLimbs(parameters, shape);
  std::string bytes = SerializeHeader(parameters, shape, scale, tag).append(seed);
  bytes.resize(stored_limbs.back().end);
  for (const StoredLimb& stored : stored_limbs) {
    SerializeLimb(context, polynomials[stored.polynomial_index], stored,
                  reinterpret_cast<uint8_t*>(&bytes[stored.begin]));
  }
  return bytes;
}

// Leaves the limb in its wire form.
absl::Status ParseLimb(const Context& context, std::string_view bytes, const StoredLimb& stored,
                       std::span<uint64_t> limb) {
  const auto* const packed = reinterpret_cast<const uint8_t*>(&bytes[stored.begin]);
  if (stored.codec
          ? stored.codec->Decode(packed, limb)
          : context.GetKernels(stored.prime_index).Unpack(packed, limb.size(), limb.data())) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "the ciphertext has a residue that is not below its prime, or padding that is not zero");
}

std::string_view GetSeed(const Context& context, const CiphertextShape& shape,
                         std::string_view bytes) {
  return bytes.substr(GetSeedOffset(context.GetParameters(), shape), kSeedSize);
}

}  // namespace

Ciphertext Ciphertext::Clone(PrimeSet data) const {
  Ciphertext copy{{}, scale, tag};
  for (const Polynomial& polynomial : polynomials) {
    const Basis& basis = polynomial.GetBasis();
    copy.polynomials.push_back(
        polynomial.Clone({basis.data & data, basis.special}, BlockUse::kGeneral));
  }
  return copy;
}

absl::Status ValidateCiphertextShape(const Parameters& parameters, const CiphertextShape& shape) {
  KL_RETURN_IF_ERROR(parameters.ValidateBasis(shape.basis));
  if (shape.polynomial_count < 2 || shape.polynomial_count > kMaxPolynomialCount) {
    return MakeArgumentError("the ciphertext has polynomial_count {}, which is outside 2 to {}",
                             shape.polynomial_count, kMaxPolynomialCount);
  }
  if ((shape.is_seeded || shape.compaction) &&
      (shape.polynomial_count != 2 || !shape.basis.special.IsEmpty())) {
    return MakeArgumentError(
        "a seeded or compact ciphertext has 2 polynomials over Q, but this one has {} on {}",
        shape.polynomial_count, DescribeBasis(shape.basis));
  }
  if (!shape.compaction) return absl::OkStatus();
  if (shape.is_seeded && shape.compaction->c1_bit_count != 0) {
    return MakeArgumentError("a seeded ciphertext has no c1, but c1_bit_count is {}",
                             shape.compaction->c1_bit_count);
  }
  return ValidateCompaction(parameters, shape.basis.data, *shape.compaction);
}

size_t GetCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape) {
  return shape.polynomial_count * GetFullPlaintextBytes(parameters, shape.basis);
}

size_t GetSerializedCiphertextBytes(const Parameters& parameters, const CiphertextShape& shape) {
  return ListStoredLimbs(parameters, shape).back().end;
}

std::string SerializeCiphertext(const Context& context, const Ciphertext& ciphertext) {
  return Serialize(context, ciphertext.polynomials, {}, ciphertext.scale, ciphertext.tag,
                   std::nullopt);
}

std::string SerializeCompactCiphertext(const Context& context, const Ciphertext& ciphertext,
                                       const Compaction& compaction) {
  return Serialize(context, ciphertext.polynomials, {}, ciphertext.scale, ciphertext.tag,
                   compaction);
}

std::string SerializeSeededCiphertext(const Context& context, const Polynomial& c0,
                                      std::string_view seed, double scale,
                                      const std::optional<Compaction>& compaction) {
  CheckPrecondition(seed.size() == kSeedSize, "a seed has kSeedSize bytes");
  return Serialize(context, {&c0, 1}, seed, scale, {}, compaction);
}

void SetTag(Tag tag, std::string& bytes) {
  CheckPrecondition(bytes.size() >= sizeof(WireHeader), "a tag is set in a whole ciphertext");
  std::memcpy(&bytes[offsetof(WireHeader, tag)], &tag, sizeof(tag));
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
  const CiphertextShape shape = ReadShape(parameters, header, bytes);
  KL_RETURN_IF_ERROR(ValidateCiphertextShape(parameters, shape));
  KL_RETURN_IF_ERROR(ValidateScale(header.scale));
  // Each shape has one header, so this checks the version and every unused field.
  if (!bytes.starts_with(SerializeHeader(parameters, shape, header.scale, header.tag))) {
    return MakeArgumentError("the ciphertext has an invalid header of format version {}",
                             header.format_version);
  }
  const size_t expected_size = GetSerializedCiphertextBytes(parameters, shape);
  if (bytes.size() != expected_size) {
    return MakeArgumentError("the ciphertext has {} bytes, but its header implies {}", bytes.size(),
                             expected_size);
  }
  return CiphertextHeader{shape, header.scale, header.tag};
}

absl::StatusOr<Ciphertext> ParseCiphertext(const Context& context, std::string_view bytes) {
  const Parameters& parameters = context.GetParameters();
  KL_ASSIGN_OR_RETURN(const CiphertextHeader header, ParseCiphertextHeader(parameters, bytes));
  const CiphertextShape& shape = header.shape;
  Ciphertext ciphertext{{}, header.scale, header.tag};
  for (const StoredLimb& stored : ListStoredLimbs(parameters, shape)) {
    if (stored.polynomial_index == ciphertext.polynomials.size()) {
      ciphertext.polynomials.emplace_back(context.GetRingDegree(), shape.basis);
    }
    const LimbKernels& kernels = context.GetKernels(stored.prime_index);
    const std::span<uint64_t> limb = ciphertext.polynomials.back().GetLimb(stored.prime_index);
    KL_RETURN_IF_ERROR(ParseLimb(context, bytes, stored, limb));
    if (!stored.codec) continue;
    kernels.ForwardNtt(reinterpret_cast<const int64_t*>(limb.data()),
                       kernels.GetModulus().GetValue(), limb.size(), Reduction::kCanonical,
                       limb.data());
  }
  if (shape.is_seeded) {
    ciphertext.polynomials.push_back(
        ExpandSeed(context, GetSeed(context, shape, bytes), 0, shape.basis));
  }
  return ciphertext;
}

LimbForm GetWireForm(const CiphertextShape& shape, size_t polynomial_index) {
  const bool is_stored = polynomial_index == 0 || !shape.is_seeded;
  return is_stored && shape.compaction ? LimbForm::kCoefficients : LimbForm::kNtt;
}

absl::Status ForEachWireLimb(const Context& context, std::string_view bytes, LimbVisitor visit) {
  const Parameters& parameters = context.GetParameters();
  KL_ASSIGN_OR_RETURN(const CiphertextHeader header, ParseCiphertextHeader(parameters, bytes));
  const CiphertextShape& shape = header.shape;
  for (const StoredLimb& stored : ListStoredLimbs(parameters, shape)) {
    const Block block(context.GetRingDegree() * sizeof(uint64_t));
    const std::span limb(block.GetData(), context.GetRingDegree());
    KL_RETURN_IF_ERROR(ParseLimb(context, bytes, stored, limb));
    visit(stored.polynomial_index, stored.prime_index, limb);
  }
  for (const size_t prime_index : shape.is_seeded ? shape.basis.data : PrimeSet()) {
    Polynomial uniform =
        ExpandSeed(context, GetSeed(context, shape, bytes), 0, {PrimeSet{prime_index}});
    visit(1, prime_index, uniform.GetLimb(prime_index));
  }
  return absl::OkStatus();
}

}  // namespace keylease::ckks
