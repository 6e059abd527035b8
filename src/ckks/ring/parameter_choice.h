// The parameters of a key generation: one fixed set, or `auto`, under which each plan selects a
// pool of the catalog.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ckks/ring/parameters.h"

namespace keylease::ckks {

// Immutable.
class ParameterChoice {
 public:
  // `auto`.
  ParameterChoice() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a set is the choice of itself.
  ParameterChoice(Parameters fixed) : fixed_(std::move(fixed)) {}

  // "auto", or the name of a cyclotomic set that Parameters::FromName accepts.
  static absl::StatusOr<ParameterChoice> FromName(std::string_view name);
  // `auto` is stored as that name with no other field.
  static absl::StatusOr<ParameterChoice> FromProto(const v1::ParameterSet& proto);
  v1::ParameterSet ToProto() const;

  const std::string& GetName() const;
  // The `parameters_digest` of the generation's identity: the fixed set's, or a constant.
  const std::string& GetDigest() const;
  bool IsSecure() const { return !fixed_ || fixed_->IsSecure(); }
  // Null for `auto`.
  const Parameters* GetFixed() const { return fixed_ ? &*fixed_ : nullptr; }

  // The fixed set or the pool of the catalog with this digest, or else KEY_MISMATCH.
  absl::StatusOr<Parameters> FindRing(std::string_view parameters_digest) const;
  // The same for the ring of a key. A chain key needs a fixed set.
  absl::StatusOr<Parameters> GetKeyRing(const v1::KeySlice& slice) const;

  bool operator==(const ParameterChoice&) const = default;

 private:
  std::optional<Parameters> fixed_;
};

// Whether a generation with `identity` can have the key of `slice` in the ring `parameters`.
bool IsKeyRingOf(const v1::GenerationIdentity& identity, const v1::KeySlice& slice,
                 const Parameters& parameters);

}  // namespace keylease::ckks
