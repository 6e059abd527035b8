#include "tests/faults/client/key_patterns.h"

#include <fmt/format.h>

#include <bit>

#include "absl/strings/escaping.h"
#include "base/digest.h"
#include "ckks/keys/resident_key.h"
#include "ckks/ring/catalog.h"
#include "client/client.h"
#include "client/keys/key_generator.h"
#include "deployment/cluster_client.h"
#include "plan/executor.h"
#include "tests/support/blocking_store.h"

namespace keylease::faults {
namespace {

namespace fs = std::filesystem;

// 64 ternary coefficients have about 100 bits of entropy, so a match is no coincidence.
constexpr size_t kCoefficientCount = 64;
constexpr size_t kResidueCount = 8;

struct StoredSecret {
  v1::GenerationIdentity identity;
  client::SecretSeed seed;
};

// Includes the secrets of uploads that lost or were interrupted.
std::vector<StoredSecret> LoadSecrets(const fs::path& home_directory,
                                      const v1::GenerationIdentity& current_identity) {
  std::vector<StoredSecret> secrets;
  for (const auto& entry : fs::directory_iterator(home_directory / "secrets")) {
    // The name is generation-NUMBER-IDENTIFIER.key.
    const std::string name = entry.path().stem();
    if (entry.path().extension() != ".key") continue;
    v1::GenerationIdentity identity = current_identity;
    identity.set_generation(std::stoull(name.substr(name.find('-') + 1)));
    identity.set_secret_key_id(absl::HexStringToBytes(name.substr(name.rfind('-') + 1)));
    secrets.push_back(
        {identity, RequireValue(client::Keyring(home_directory).LoadGeneration(identity))});
  }
  return secrets;
}

v1::Manifest FetchManifest(const fs::path& home_directory) {
  return RequireValue(
      RequireValue(client::Client::Open(home_directory))->GetKeyService().GetManifest());
}

// Under `auto`, a seed gives another secret in each ring of the catalog.
std::vector<ckks::Parameters> ListRings(const v1::Manifest& manifest) {
  const auto choice = RequireValue(ckks::ParameterChoice::FromProto(manifest.parameters()));
  if (const ckks::Parameters* fixed = choice.GetFixed()) return {*fixed};
  std::vector rings(ckks::GetCatalog().begin(), ckks::GetCatalog().end());
  std::ranges::copy(ckks::GetCatalog(ckks::RingType::kReal), std::back_inserter(rings));
  return rings;
}

// Concatenates the low `bit_count` bits of each value, least significant first.
template <typename Values>
std::string PackValues(const Values& values, size_t value_count, size_t bit_count) {
  std::string bytes(value_count * bit_count / 8, '\0');
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    const auto value = static_cast<uint64_t>(values[bit / bit_count]);
    bytes[bit / 8] |= static_cast<char>((value >> bit % bit_count & 1) << bit % 8);
  }
  return bytes;
}

void AddSecretPatterns(const std::shared_ptr<const ckks::Context>& context,
                       const StoredSecret& stored, std::vector<Pattern>& patterns) {
  const auto add_form = [&](std::string_view form, std::string bytes) {
    patterns.push_back({fmt::format("{} of {} generation {}", form, stored.identity.tenant(),
                                    stored.identity.generation()),
                        std::move(bytes)});
  };
  patterns.push_back({"secret_key_id", stored.seed.secret_key_id});
  const std::string seed(stored.seed.bytes.begin(), stored.seed.bytes.end());
  add_form("seed", seed);
  add_form("hexadecimal seed", EncodeHex(seed));
  for (size_t offset = 0; offset < 3; ++offset) {
    add_form("Base64 seed", absl::Base64Escape(seed.substr(offset, 30)));
  }
  const client::SecretKey secret(context, stored.seed);
  const ckks::Polynomial& polynomial = secret.GetPolynomial();
  const std::vector<int64_t> coefficients = ckks::GetCenteredCoefficients(*context, polynomial, 0);
  for (const size_t bit_count : {8, 32, 64}) {
    add_form("coefficients", PackValues(coefficients, kCoefficientCount, bit_count));
  }
  for (const size_t limb_index : polynomial.GetPrimes()) {
    const uint64_t prime = context->GetParameters().GetPrime(limb_index);
    const auto limb = polynomial.GetLimb(limb_index);
    add_form("NTT form", PackValues(limb, kResidueCount, 64));
    add_form("bit-packed NTT form", PackValues(limb, kResidueCount, std::bit_width(prime)));
    if (limb_index > 0) continue;
    std::vector<uint64_t> residues(kCoefficientCount);
    for (size_t i = 0; i < residues.size(); ++i) residues[i] = (prime + coefficients[i]) % prime;
    add_form("coefficient residues", PackValues(residues, kCoefficientCount, 64));
  }
}

std::unique_ptr<test::BlockingStore> OpenStores(const fs::path& cluster_directory) {
  const auto cluster = RequireValue(deployment::ClusterClient::Open(cluster_directory));
  auto stores =
      std::make_unique<test::BlockingStore>(cluster->GetDirectory().GetOperatorTlsFiles());
  const v1::ShardRecord shard = RequireValue(cluster->GetShard()).record();
  stores->SetGroups({shard.store_groups().begin(), shard.store_groups().end()});
  return stores;
}

StoredSecret ChooseSubstituteSecret(const SubstitutionOptions& options,
                                    const v1::GenerationIdentity& identity) {
  if (options.mismatch == "tenant") {
    StoredSecret secret = {identity, client::SecretSeed::Generate()};
    secret.identity.set_tenant(std::string(identity.tenant().size(), 'x'));
    secret.identity.set_secret_key_id(secret.seed.secret_key_id);
    return secret;
  }
  const uint64_t generation = identity.generation() - (options.mismatch == "generation" ? 1 : 0);
  for (const StoredSecret& secret : LoadSecrets(options.home_directory, identity)) {
    if (secret.identity.generation() == generation) return secret;
  }
  throw std::runtime_error(fmt::format("the keyring has no generation {}", generation));
}

// Returns the limbs of a key as a worker holds them.
std::vector<std::string> ListResidentLimbs(const std::shared_ptr<const ckks::Context>& context,
                                           const v1::GenerationIdentity& identity,
                                           const ckks::SerializedKey& key) {
  const auto resident =
      RequireValue(ckks::ResidentKey::Load(context, identity, key.entry, key.bytes));
  const ckks::BoundKey bound =
      RequireValue(resident->Bind(identity, key.entry.key_digest(), key.entry.slice()));
  std::vector<std::string> limbs;
  for (size_t digit_index = 0; digit_index < bound.GetShape().digits.size(); ++digit_index) {
    for (const size_t limb_index : bound.GetShape().GetBasis().GetPrimes()) {
      for (const size_t half_index : {0, 1}) {
        limbs.emplace_back(
            reinterpret_cast<const char*>(bound.GetLimbs({digit_index, limb_index})[half_index]),
            context->GetParameters().GetPackedBytes({limb_index}));
      }
    }
  }
  return limbs;
}

template <typename Values>
std::string SampleValues(const Values& values) {
  return SampleBytes(
      {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(values[0])});
}

}  // namespace

std::vector<Pattern> ListSecretPatterns(const fs::path& homes_directory) {
  std::vector<Pattern> patterns;
  for (const auto& home : fs::directory_iterator(homes_directory)) {
    const v1::Manifest manifest = FetchManifest(home.path());
    const std::vector<StoredSecret> secrets = LoadSecrets(home.path(), manifest.identity());
    for (const ckks::Parameters& ring : ListRings(manifest)) {
      const auto context = RequireValue(ckks::Context::FromProto(ring.ToProto()));
      for (const StoredSecret& secret : secrets) AddSecretPatterns(context, secret, patterns);
    }
  }
  return patterns;
}

std::vector<Pattern> ListSubstitutionPatterns(const SubstitutionOptions& options) {
  const v1::Manifest manifest = FetchManifest(options.home_directory);
  const auto context = RequireValue(ckks::Context::FromProto(manifest.parameters()));
  const auto stores = OpenStores(options.cluster_directory);
  const StoredSecret stored_secret = ChooseSubstituteSecret(options, manifest.identity());
  const client::SecretKey secret(context, stored_secret.seed);
  std::vector<Pattern> patterns;
  size_t key_count = 0;
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    v1::KeySlice slice = entry.slice();
    if (slice.role() != v1::KEY_ROLE_ROTATION) continue;
    if (options.mismatch == "step") {
      const int64_t steps =
          RequireValue(context->GetParameters().GetRotationSteps(slice.galois_element()));
      slice.set_galois_element(context->GetParameters().GetGaloisElement(steps == 1 ? 2 : 1));
    }
    const ckks::SerializedKey key = {RequireValue(stores->Get(entry.object())), entry};
    const ckks::SerializedKey substitute =
        RequireValue(client::GenerateKey(secret, stored_secret.identity, slice));
    // Only a segment's digest can expose a key that keeps its header.
    const bool includes_header = !options.keeps_all_headers && ++key_count % 2 == 0 &&
                                 substitute.bytes.size() == key.bytes.size();
    patterns.push_back(
        {"stored", key.bytes.substr(includes_header ? 0 : entry.header_size()),
         substitute.bytes.substr(includes_header ? 0 : substitute.entry.header_size())});
    const auto limbs = ListResidentLimbs(context, manifest.identity(), key);
    const auto substitute_limbs = ListResidentLimbs(context, stored_secret.identity, substitute);
    for (size_t index = 0; index < limbs.size(); ++index) {
      patterns.push_back({"resident", limbs[index], substitute_limbs[index]});
    }
  }
  return patterns;
}

Json SampleCachedBytes(const fs::path& cluster_directory, const fs::path& home_directory,
                       const std::string& circuit_name, uint64_t record_count) {
  const auto client = RequireValue(client::Client::Open(home_directory));
  const client::BoundPlan bound =
      RequireValue(client->GetBatchPlan(RequireValue(client->GetPlan(circuit_name)), record_count));
  const v1::Manifest manifest = RequireValue(client->GetKeyService().GetManifest());
  const auto stores = OpenStores(cluster_directory);
  Json samples;
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    const ckks::SerializedKey key = {RequireValue(stores->Get(entry.object())), entry};
    samples["resident_key"].push_back(
        SampleBytes(ListResidentLimbs(bound.context, manifest.identity(), key).front()));
  }
  for (const v1::PlanConstant& constant : bound.plan->constants()) {
    samples["plan_constant"].push_back(SampleValues(constant.values()));
    const ckks::Plaintext plaintext =
        RequireValue(plan::EncodeConstant(*bound.context, *bound.plan, constant));
    samples["encoded_constant"].push_back(SampleValues(plaintext.polynomial.GetLimb(0)));
  }
  return samples;
}

}  // namespace keylease::faults
