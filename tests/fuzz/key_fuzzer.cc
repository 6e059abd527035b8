// The gateway's validator and the worker's loader agree on a key object, and what they accept can
// be used. A tenant chooses the digests too, so the target makes them match the edited bytes.
#include "base/digest.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/keys/key_writer.h"
#include "ckks/keys/segment_hasher.h"
#include "plan/plan.h"
#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {
namespace {

constexpr size_t kLimbCount = 2;

v1::GenerationIdentity MakeIdentity() {
  v1::GenerationIdentity identity;
  identity.set_tenant("hospital");
  identity.set_generation(1);
  identity.set_secret_key_id(std::string(16, 'k'));
  identity.set_parameters_digest(GetContext()->GetParameters().GetDigest());
  return identity;
}

ckks::SerializedKey MakeValidKey(bool is_seeded, bool is_hybrid) {
  const ckks::Parameters& parameters = GetContext()->GetParameters();
  const std::string seed(ckks::kSeedSize, 's');
  v1::KeyHeader header;
  *header.mutable_identity() = MakeIdentity();
  *header.mutable_slice() =
      is_hybrid ? ckks::MakeHybridSlice(parameters, v1::KEY_ROLE_ROTATION, 3, {{{0, 1, 3}}, {2}})
                : plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, 3, kLimbCount);
  if (is_seeded) header.set_seed(seed);
  ckks::KeyWriter writer = ckks::KeyWriter::Create(GetContext(), header).value();
  const ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters, header.slice());
  for (size_t digit = 0; digit < shape.digits.size(); ++digit) {
    const auto limbs = ckks::ExpandSeed(*GetContext(), seed, digit, shape.GetBasis());
    writer.SetDigit(digit, {limbs.Clone(), limbs.Clone()});
  }
  return std::move(writer).Finish();
}

void UpdateSegmentDigests(std::string_view segments, ckks::KeyEncoding encoding,
                          std::string& header_bytes) {
  v1::KeyHeader header;
  header.ParseFromString(header_bytes);
  size_t begin = 0;
  for (int index = 0; index < header.segment_digests_size() && begin <= segments.size(); ++index) {
    v1::KeySlice prefix = header.slice();
    prefix.set_limb_count(index + 1);
    const size_t end = ckks::GetWireKeyBytes(GetContext()->GetParameters(), prefix, encoding);
    header.set_segment_digests(
        index,
        ckks::ComputeSegmentDigest(GetContext()->GetInstructionSet(), header.format_version(),
                                   segments.substr(begin, end - begin)));
    begin = end;
  }
  header_bytes = header.SerializeAsString();
}

ckks::SerializedKey MakeEditedKey(FuzzInput& input) {
  const uint8_t flags = input.ReadByte();
  ckks::SerializedKey key = MakeValidKey((flags & 1) != 0, (flags & 4) != 0);
  std::string header = key.bytes.substr(0, key.entry.header_size());
  std::string segments = key.bytes.substr(header.size());
  input.ApplyEdits(segments);
  if ((flags & 2) == 0) {
    UpdateSegmentDigests(segments, ckks::GetKeyEncoding(GetContext()->GetParameters(), key.entry),
                         header);
  }
  input.ApplyEdits(header);
  key.bytes = header + segments;
  key.entry.set_key_digest(ComputeDigest(header));
  key.entry.set_header_size(header.size());
  key.entry.mutable_object()->set_size(key.bytes.size());
  std::string entry = key.entry.SerializeAsString();
  input.ApplyEdits(entry);
  key.entry.ParseFromString(entry);
  return key;
}

bool IsValidInPieces(const ckks::SerializedKey& key, size_t piece_size) {
  auto validator = ckks::KeyValidator::Create(GetContext(), MakeIdentity(), key.entry);
  for (size_t offset = 0; validator.ok() && offset < key.bytes.size(); offset += piece_size) {
    if (!validator->Update(std::string_view(key.bytes).substr(offset, piece_size)).ok())
      return false;
  }
  return validator.ok() && validator->Finish().ok();
}

void FuzzKey(FuzzInput input) {
  const size_t piece_size = 1 + input.ReadOffset();
  const ckks::SerializedKey key = MakeEditedKey(input);
  const bool is_valid = IsValidInPieces(key, piece_size);
  Require(is_valid == IsValidInPieces(key, key.bytes.size() + 1), "the piece size is irrelevant");
  const auto resident = ckks::ResidentKey::Load(GetContext(), MakeIdentity(), key.entry, key.bytes,
                                                static_cast<ckks::KeyStorage>(piece_size % 3));
  if (!is_valid) return;
  Require(resident.ok(), "a validated key loads");
  const v1::KeySlice& slice = key.entry.slice();
  const auto bound = (*resident)->Bind(MakeIdentity(), key.entry.key_digest(), slice);
  Require(bound.ok(), "a validated key binds");
  ckks::Ciphertext ciphertext{.scale = 1};
  for (size_t index = 0; index < 2; ++index) {
    ciphertext.polynomials.push_back(ckks::ExpandSeed(*GetContext(),
                                                      std::string(ckks::kSeedSize, 'c'), index,
                                                      {bound->GetShape().GetBasis().data}));
  }
  Require(ckks::Evaluator(GetContext()).Rotate(ciphertext, *bound).ok() ==
              (slice.role() == v1::KEY_ROLE_ROTATION),
          "exactly the rotation keys rotate");
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  keylease::fuzz::FuzzKey({data, size});
  return 0;
}
