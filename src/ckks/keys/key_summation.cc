#include "ckks/keys/key_summation.h"

#include <optional>

#include "ckks/errors.h"
#include "ckks/keys/key_writer.h"

namespace keylease::ckks {

v1::KeySlice GetChainSlice(const Parameters& parameters, const v1::KeySlice& slice) {
  const PrimeSet chain_primes = GetKeyShape(parameters, slice).GetBasis().GetPrimes() &
                                PrimeSet::MakePrefix(parameters.GetMaxLimbCount());
  v1::KeySlice chain_slice = slice;
  chain_slice.clear_shape();
  chain_slice.set_limb_count(chain_primes.IsEmpty() ? 1 : chain_primes.GetLast() + 1);
  return chain_slice;
}

absl::StatusOr<SerializedKey> SumChainKey(const std::shared_ptr<const Context>& context,
                                          const v1::GenerationIdentity& identity,
                                          const SerializedKey& chain_key,
                                          const v1::KeySlice& slice) {
  const Parameters& parameters = context->GetParameters();
  const std::string_view bytes = chain_key.bytes;
  const size_t header_size = chain_key.entry.header_size();
  KL_ASSIGN_OR_RETURN(
      const v1::KeyHeader chain_header,
      ParseKeyHeader(parameters, identity, chain_key.entry, bytes.substr(0, header_size)));
  v1::KeyHeader header = chain_header;
  *header.mutable_slice() = slice;
  header.clear_seed();
  header.set_is_summed(slice.has_shape());
  KL_ASSIGN_OR_RETURN(KeyWriter writer, KeyWriter::Create(context, header));
  if (!Covers(chain_header.slice(), GetChainSlice(parameters, slice))) {
    return FormatError(ErrorCode::kMissingKey, "cannot sum the {} from the {}",
                       DescribeKeySlice(slice), DescribeKeySlice(chain_header.slice()));
  }
  const KeySwitchShape shape = GetKeyShape(parameters, slice);
  for (size_t digit_index = 0; digit_index < shape.digits.size(); ++digit_index) {
    std::optional<KeyDigit> sum;
    for (const size_t prime_index : shape.digits[digit_index]) {
      KL_ASSIGN_OR_RETURN(KeyDigit term, ReadKeyDigit(*context, chain_header,
                                                      bytes.substr(header_size), prime_index));
      term.b.Truncate(shape.GetBasis());
      term.a.Truncate(shape.GetBasis());
      if (sum) {
        AddPolynomial(*context, sum->b, term.b);
        AddPolynomial(*context, sum->a, term.a);
      }
      sum = std::move(term);
    }
    writer.SetDigit(digit_index, *sum);
  }
  return std::move(writer).Finish();
}

}  // namespace keylease::ckks
