#include "client/seal/seal_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "ckks/keys/key_writer.h"
#include "client/little_endian.h"
#include "client/seal/seal_hashing.h"

namespace keylease::client {
namespace {

// The members of a serialized Ciphertext that precede its residues.
struct [[gnu::packed]] CiphertextFields {
  uint8_t is_ntt_form = 1;
  uint64_t polynomial_count = 2;
  uint64_t ring_degree = 0;
  uint64_t prime_count = 0;
  double scale = 0;
  uint64_t correction_factor = 1;
};

enum class Level { kData, kKey };

// Every level of SEAL has the first primes of the pool.
std::span<const uint64_t> GetPrimes(const ckks::Parameters& parameters, size_t prime_count) {
  return std::span(parameters.GetPrimes()).first(prime_count);
}

absl::Status MakeParametersError(const ckks::Parameters& parameters) {
  return MakeSealError(fmt::format(
      "is of another kind or has other parameters than CKKS with poly_modulus_degree {} and "
      "coeff_modulus [{}]",
      parameters.GetRingDegree(), fmt::join(parameters.GetPrimes(), ", ")));
}

absl::Status ReadResidues(SealReader& reader, std::span<const uint64_t> primes,
                          ckks::Polynomial& polynomial) {
  for (size_t limb_index = 0; limb_index < primes.size(); ++limb_index) {
    const std::span<uint64_t> limb = polynomial.GetLimb(limb_index);
    KL_RETURN_IF_ERROR(reader.ReadBytes(std::as_writable_bytes(limb)));
    if (*std::max_element(limb.begin(), limb.end()) >= primes[limb_index]) {
      return MakeSealError(fmt::format("has a residue above its prime {}", primes[limb_index]));
    }
  }
  return absl::OkStatus();
}

// Reads what follows a Ciphertext's header. Key digits are ciphertexts over QP, on all limbs.
// Without `expand_seed`, the second polynomial of a seeded ciphertext stays uninitialized.
absl::StatusOr<ckks::Ciphertext> ReadCiphertext(SealReader& reader,
                                                const ckks::Parameters& parameters, Level level,
                                                bool expand_seed = true) {
  KL_ASSIGN_OR_RETURN(const auto id, reader.ReadField<SealParametersId>());
  KL_ASSIGN_OR_RETURN(const auto fields, reader.ReadField<CiphertextFields>());
  const size_t ring_degree = parameters.GetRingDegree();
  const size_t limb_count =
      level == Level::kKey ? parameters.GetMaxLimbCount() : fields.prime_count;
  if (!parameters.ValidateLimbCount(limb_count).ok()) return MakeParametersError(parameters);
  const ckks::Basis basis = parameters.GetChainBasis(limb_count, level == Level::kKey);
  const std::span<const uint64_t> primes = GetPrimes(parameters, basis.GetPrimes().GetCount());
  if (id != ComputeSealParametersId(ring_degree, primes) || fields.ring_degree != ring_degree ||
      fields.prime_count != primes.size()) {
    return MakeParametersError(parameters);
  }
  KL_RETURN_IF_ERROR(reader.ReadNestedHeader());
  KL_ASSIGN_OR_RETURN(const auto word_count, reader.ReadField<uint64_t>());
  const bool is_seeded = word_count == ring_degree * primes.size();
  if (fields.is_ntt_form != 1 || fields.polynomial_count != 2 || fields.correction_factor != 1 ||
      !std::isnormal(fields.scale) || fields.scale < 0 ||
      (!is_seeded && word_count != 2 * ring_degree * primes.size())) {
    return MakeSealError("is not a CKKS ciphertext of two polynomials in NTT form");
  }
  ckks::Ciphertext ciphertext{.scale = fields.scale};
  KL_RETURN_IF_ERROR(
      ReadResidues(reader, primes, ciphertext.polynomials.emplace_back(ring_degree, basis)));
  ckks::Polynomial& mask = ciphertext.polynomials.emplace_back(ring_degree, basis);
  if (!is_seeded) {
    KL_RETURN_IF_ERROR(ReadResidues(reader, primes, mask));
    return ciphertext;
  }
  KL_RETURN_IF_ERROR(reader.ReadNestedHeader());
  KL_ASSIGN_OR_RETURN(const auto seed, reader.ReadField<SealSeed>());
  if (expand_seed) KL_RETURN_IF_ERROR(ExpandSealSeed(seed, primes, mask));
  return ciphertext;
}

// Reads the digits of one key. Adds it to `keys` if `slice` is not null.
absl::Status ReadKey(SealReader& reader, const std::shared_ptr<const ckks::Context>& context,
                     const v1::GenerationIdentity& identity, const v1::KeySlice* slice,
                     std::vector<ckks::SerializedKey>& keys) {
  const ckks::Parameters& parameters = context->GetParameters();
  std::optional<ckks::KeyWriter> writer;
  if (slice != nullptr) {
    v1::KeyHeader header;
    *header.mutable_identity() = identity;
    *header.mutable_slice() = *slice;
    KL_ASSIGN_OR_RETURN(writer, ckks::KeyWriter::Create(context, std::move(header)));
  }
  for (size_t digit_index = 0; digit_index < parameters.GetMaxLimbCount(); ++digit_index) {
    const bool is_used = slice != nullptr && digit_index < slice->limb_count();
    KL_RETURN_IF_ERROR(reader.ReadNestedHeader());
    KL_ASSIGN_OR_RETURN(ckks::Ciphertext digit,
                        ReadCiphertext(reader, parameters, Level::kKey, is_used));
    if (!is_used) continue;
    writer->SetDigit(digit_index,
                     {std::move(digit.polynomials.front()), std::move(digit.polynomials.back())});
  }
  if (writer) keys.push_back(std::move(*writer).Finish());
  return absl::OkStatus();
}

// RelinKeys have one entry. GaloisKeys have one per odd Galois element.
const v1::KeySlice* FindSlice(std::span<const v1::KeySlice> slices, uint64_t entry_count,
                              uint64_t entry_index) {
  const auto slice = std::find_if(slices.begin(), slices.end(), [&](const v1::KeySlice& candidate) {
    return entry_count == 1 ? candidate.role() == v1::KEY_ROLE_RELINEARIZATION
                            : candidate.galois_element() == 2 * entry_index + 1;
  });
  return slice == slices.end() ? nullptr : &*slice;
}

}  // namespace

absl::StatusOr<ckks::Ciphertext> ImportSealCiphertext(const ckks::Parameters& parameters,
                                                      std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(SealReader reader, SealReader::Open(bytes));
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext ciphertext,
                      ReadCiphertext(reader, parameters, Level::kData));
  KL_RETURN_IF_ERROR(reader.CheckEnd());
  return ciphertext;
}

std::string ExportSealCiphertext(const ckks::Parameters& parameters,
                                 const ckks::Ciphertext& ciphertext, uint8_t minor_version) {
  const size_t limb_count = ciphertext.GetLimbCount();
  std::string words;
  AppendField<uint64_t>(words, ciphertext.GetByteCount() / sizeof(uint64_t));
  for (const ckks::Polynomial& polynomial : ciphertext.polynomials) {
    for (size_t limb_index = 0; limb_index < limb_count; ++limb_index) {
      const std::span<const uint64_t> limb = polynomial.GetLimb(limb_index);
      words.append(reinterpret_cast<const char*>(limb.data()), limb.size_bytes());
    }
  }
  std::string body;
  AppendField(
      body, ComputeSealParametersId(parameters.GetRingDegree(), GetPrimes(parameters, limb_count)));
  AppendField(body, CiphertextFields{.polynomial_count = ciphertext.polynomials.size(),
                                     .ring_degree = parameters.GetRingDegree(),
                                     .prime_count = limb_count,
                                     .scale = ciphertext.scale});
  return AddSealHeader(body + AddSealHeader(words, minor_version), minor_version);
}

absl::StatusOr<std::vector<ckks::SerializedKey>> ImportSealKeys(
    const std::shared_ptr<const ckks::Context>& context, const v1::GenerationIdentity& identity,
    std::span<const v1::KeySlice> slices, std::string_view bytes) {
  const ckks::Parameters& parameters = context->GetParameters();
  const size_t ring_degree = parameters.GetRingDegree();
  const std::vector<uint64_t>& primes = parameters.GetPrimes();
  KL_ASSIGN_OR_RETURN(SealReader reader, SealReader::Open(bytes));
  KL_ASSIGN_OR_RETURN(const auto id, reader.ReadField<SealParametersId>());
  if (id != ComputeSealParametersId(ring_degree, primes)) return MakeParametersError(parameters);
  KL_ASSIGN_OR_RETURN(const auto entry_count, reader.ReadField<uint64_t>());
  // A SecretKey has its number of residues in this position.
  if (entry_count == ring_degree * primes.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a SEAL SecretKey was passed as an evaluation key, and nothing was sent; "
                     "keep it private, and pass RelinKeys or GaloisKeys");
  }
  if (entry_count != 1 && entry_count != ring_degree) {
    return MakeSealError("is neither RelinKeys nor GaloisKeys");
  }
  std::vector<ckks::SerializedKey> keys;
  for (uint64_t entry_index = 0; entry_index < entry_count; ++entry_index) {
    KL_ASSIGN_OR_RETURN(const auto digit_count, reader.ReadField<uint64_t>());
    if (digit_count == 0) continue;
    if (digit_count != parameters.GetMaxLimbCount()) return MakeParametersError(parameters);
    KL_RETURN_IF_ERROR(
        ReadKey(reader, context, identity, FindSlice(slices, entry_count, entry_index), keys));
  }
  KL_RETURN_IF_ERROR(reader.CheckEnd());
  return keys;
}

}  // namespace keylease::client
