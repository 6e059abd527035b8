#include "net/pki.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <iterator>
#include <memory>
#include <utility>

#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "net/node_revocations.h"
#include "runtime/asio/tls_session.h"
#include "runtime/revoked_certificates.h"
#include "tenancy/tenant_id.h"

namespace keylease {
namespace {

template <typename Object, auto Free>
struct Deleter {
  void operator()(Object* object) const { Free(object); }
};
template <typename Object, auto Free>
using Handle = std::unique_ptr<Object, Deleter<Object, Free>>;
using Buffer = Handle<BIO, BIO_free>;
using Certificate = Handle<X509, X509_free>;
using PrivateKey = Handle<EVP_PKEY, EVP_PKEY_free>;
using SigningRequest = Handle<X509_REQ, X509_REQ_free>;
using RevocationList = Handle<X509_CRL, X509_CRL_free>;
using Time = Handle<ASN1_TIME, ASN1_TIME_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

// Certificates are valid this long before their creation, for nodes whose clocks are behind.
constexpr std::chrono::seconds kBackdating = std::chrono::days(7);
constexpr std::chrono::seconds kAuthorityValidity = std::chrono::years(20);
constexpr int kMinRsaKeyBits = 2048;
constexpr int kMaxRsaKeyBits = 8192;

absl::Status MakeOpenSslError(std::string_view action) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("cannot {}: {}", action, reason != nullptr ? reason : "no reason"));
}

Buffer OpenText(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

template <typename Writer>
std::string WritePem(Writer writer) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  writer(buffer.get());
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

// The identifier of the extension with the v1::NodeCertificates. It is random, like a UUID under
// the arc 2.25, but split into arcs of 31 bits, because etcd's parser refuses larger ones.
Handle<ASN1_OBJECT, ASN1_OBJECT_free> MakeNodeExtensionId() {
  return Handle<ASN1_OBJECT, ASN1_OBJECT_free>(
      OBJ_txt2obj("2.25.1296817302.904451187.1730265519.611048273", /*no_name=*/1));
}

// OpenSSL would otherwise ask the terminal for the passphrase of an encrypted block.
int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*data*/) {
  return -1;
}

template <typename Object, auto Read>
Object ReadPem(const std::string& pem) {
  return Object(Read(OpenText(pem).get(), nullptr, RefusePassphrase, nullptr));
}

std::string FormatPrivateKey(EVP_PKEY* key) {
  return WritePem([&](BIO* output) {
    PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string FormatCertificate(X509* certificate) {
  return WritePem([&](BIO* output) { PEM_write_bio_X509(output, certificate); });
}

struct Issuer {
  Certificate certificate;
  PrivateKey key;
};

absl::StatusOr<Issuer> ReadIssuer(const std::string& authority_pem) {
  Issuer issuer{ReadPem<Certificate, PEM_read_bio_X509>(authority_pem),
                ReadPem<PrivateKey, PEM_read_bio_PrivateKey>(authority_pem)};
  if (!issuer.certificate || !issuer.key) return MakeOpenSslError("read the certificate authority");
  return issuer;
}

// Returns the public key of a request whose sender has the private one.
absl::StatusOr<PrivateKey> ReadRequestedKey(const std::string& pem) {
  const auto request = ReadPem<SigningRequest, PEM_read_bio_X509_REQ>(pem);
  if (!request) return MakeOpenSslError("read the signing request as PEM text");
  PrivateKey key(X509_REQ_get_pubkey(request.get()));
  if (!key || X509_REQ_verify(request.get(), key.get()) != 1) {
    return MakeOpenSslError("verify the signing request");
  }
  std::string curve(64, 0);
  size_t size = 0;
  EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), &size);
  curve.resize(size);
  const int bit_count = EVP_PKEY_get_bits(key.get());
  if (curve == SN_X9_62_prime256v1 || curve == SN_secp384r1 ||
      (EVP_PKEY_is_a(key.get(), "RSA") == 1 && bit_count >= kMinRsaKeyBits &&
       bit_count <= kMaxRsaKeyBits)) {
    return key;
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("the signing request has a key of type {} and {} bits; use P-256, "
                  "P-384, or RSA with {} to {} bits",
                  EVP_PKEY_get0_type_name(key.get()), bit_count, kMinRsaKeyBits, kMaxRsaKeyBits));
}

absl::Status ExtendAndSign(X509* certificate, const Extensions& extensions, X509* issuer,
                           EVP_PKEY* issuer_key) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) {
      return MakeOpenSslError("add the certificate extension " + QuoteText(value));
    }
  }
  if (X509_sign(certificate, issuer_key, EVP_sha256()) == 0) {
    return MakeOpenSslError("sign a certificate");
  }
  return absl::OkStatus();
}

// Certifies `requested_key`, or else a new key. The certificate is self-signed if `issuer` is null.
absl::StatusOr<Credential> SignCertificate(const std::string& common_name,
                                           const std::string& serial, std::chrono::seconds validity,
                                           const Extensions& extensions, X509* issuer,
                                           EVP_PKEY* issuer_key, PrivateKey requested_key = {}) {
  const bool is_new_key = !requested_key;
  const PrivateKey key = is_new_key ? PrivateKey(EVP_EC_gen("P-256")) : std::move(requested_key);
  const Certificate certificate(X509_new());
  if (!key || !certificate) return MakeOpenSslError("generate a private key");
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), ParseSerial(serial));
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kBackdating.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), validity.count());
  X509_set_pubkey(certificate.get(), key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));

  KL_RETURN_IF_ERROR(ExtendAndSign(certificate.get(), extensions, issuer, issuer_key));
  return Credential{is_new_key ? FormatPrivateKey(key.get()) : "",
                    FormatCertificate(certificate.get()), serial};
}

absl::StatusOr<std::string> FormatHostName(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 ||
      inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  if (host.empty() || host.find_first_of(", :") != std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} is not a host name or an IP address", QuoteText(host)));
  }
  return "DNS:" + host;
}

}  // namespace

uint64_t GetAuthorityId(const CertificateInfo& certificate) {
  return ParseSerial(EncodeHex(ComputeDigest(certificate.issuer).substr(0, sizeof(uint64_t))));
}

v1::ListedCertificate MakeListedCertificate(const CertificateInfo& certificate) {
  v1::ListedCertificate listed;
  listed.set_serial(ParseSerial(certificate.serial));
  listed.set_authority_id(GetAuthorityId(certificate));
  const std::optional<Identity> identity = ParseIdentityUri(certificate.identity_uri);
  if (identity && identity->role == Role::kTenant) {
    listed.set_expiry_unix_s(certificate.expiry_unix_s);
    listed.set_is_submit_only(identity->tenant_role == TenantRole::kSubmit);
    listed.set_is_member(identity->tenant_role == TenantRole::kMember);
  }
  return listed;
}

std::string GenerateSerial() {
  return FormatSerial(ParseSerial(EncodeHex(GenerateRandomBytes(sizeof(uint64_t)))) |
                      kRandomSerialBit);
}

absl::StatusOr<Credential> CreateAuthority() {
  const std::string serial = GenerateSerial();
  return SignCertificate("Keylease authority " + serial, serial, kAuthorityValidity,
                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                          {NID_key_usage, "critical,keyCertSign"},
                          {NID_subject_key_identifier, "hash"}},
                         nullptr, nullptr);
}

absl::StatusOr<std::string> ConstrainAuthority(const std::string& certificate_pem,
                                               const std::string& name_constraints) {
  const auto certificate = ReadPem<Certificate, PEM_read_bio_X509>(certificate_pem);
  const PrivateKey key(EVP_EC_gen("P-256"));
  if (!certificate || !key) return MakeOpenSslError("copy the certificate authority");
  KL_RETURN_IF_ERROR(ExtendAndSign(certificate.get(), {{NID_name_constraints, name_constraints}},
                                   certificate.get(), key.get()));
  return FormatCertificate(certificate.get());
}

absl::StatusOr<Credential> IssueCertificate(const std::string& authority_pem,
                                            const CertificateRequest& request) {
  KL_RETURN_IF_ERROR(request.role == Role::kTenant
                         ? ValidateTenantId(request.name)
                         : ValidateName("certificate name", request.name));
  KL_ASSIGN_OR_RETURN(const Issuer issuer, ReadIssuer(authority_pem));
  PrivateKey requested_key;
  if (!request.signing_request.empty()) {
    KL_ASSIGN_OR_RETURN(requested_key, ReadRequestedKey(request.signing_request));
  }

  const std::string serial = request.serial.empty() ? GenerateSerial() : request.serial;
  std::string names = fmt::format(
      "URI:{},DNS:{}", FormatIdentityUri({request.role, request.name, serial, request.tenant_role}),
      GetRoleHostName(request.role));
  if (!request.revocation_ids.empty())
    names += ",URI:" + FormatRevocationIds(request.revocation_ids);
  if (IsEtcdClientRole(request.role)) {
    names += fmt::format(",DNS:{},email:node@etcd{}", kEtcdClientHostName,
                         FormatRevocationDomain(request.name, request.own_revocation_ids));
  }
  for (const std::string& host : request.hosts) {
    KL_ASSIGN_OR_RETURN(const std::string name, FormatHostName(host));
    names += "," + name;
  }
  const bool is_client = !IsServerRole(request.role);
  // The common name is the role, so that no tenant can choose a name that etcd would match.
  return SignCertificate(std::string(GetRoleName(request.role)), serial, request.validity,
                         {{NID_basic_constraints, "critical,CA:FALSE"},
                          {NID_key_usage, "critical,digitalSignature"},
                          {NID_ext_key_usage, is_client ? "clientAuth" : "clientAuth,serverAuth"},
                          {NID_authority_key_identifier, "keyid"},
                          {NID_subject_alt_name, names}},
                         issuer.certificate.get(), issuer.key.get(), std::move(requested_key));
}

absl::StatusOr<std::string> GeneratePrivateKey() {
  const PrivateKey key(EVP_EC_gen("P-256"));
  if (!key) return MakeOpenSslError("generate a private key");
  return FormatPrivateKey(key.get());
}

absl::StatusOr<std::string> CreateSigningRequest(const std::string& private_key) {
  const auto key = ReadPem<PrivateKey, PEM_read_bio_PrivateKey>(private_key);
  const SigningRequest request(X509_REQ_new());
  if (!key || X509_REQ_set_pubkey(request.get(), key.get()) != 1 ||
      X509_REQ_sign(request.get(), key.get(), EVP_sha256()) == 0) {
    return MakeOpenSslError("create a signing request");
  }
  return WritePem([&](BIO* output) { PEM_write_bio_X509_REQ(output, request.get()); });
}

absl::StatusOr<std::string> JoinIdentity(const std::string& private_key,
                                         const std::string& certificate) {
  const auto key = ReadPem<PrivateKey, PEM_read_bio_PrivateKey>(private_key);
  if (!key) return MakeOpenSslError("read the private key as unencrypted PEM text");
  const auto parsed = ReadPem<Certificate, PEM_read_bio_X509>(certificate);
  if (!parsed || X509_check_private_key(parsed.get(), key.get()) != 1) {
    return MakeOpenSslError("use the certificate with this private key");
  }
  return FormatPrivateKey(key.get()) + FormatCertificate(parsed.get());
}

std::set<uint64_t> ListRevocationEntries(const v1::NodeCertificates& nodes) {
  std::set<uint64_t> entries;
  for (const auto& [name, set] : nodes.nodes()) {
    for (const std::string& entry : set.revoked_serials())
      entries.insert(ParseRevocationEntry(entry));
  }
  return entries;
}

absl::StatusOr<std::string> IssueRevocationList(const std::string& authority_pem,
                                                const v1::NodeCertificates& nodes) {
  KL_ASSIGN_OR_RETURN(const Issuer issuer, ReadIssuer(authority_pem));
  const RevocationList list(X509_CRL_new());
  const Time now(X509_gmtime_adj(nullptr, 0));
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer.certificate.get()));
  for (const uint64_t serial : ListRevocationEntries(nodes)) {
    const Handle<ASN1_INTEGER, ASN1_INTEGER_free> number(ASN1_INTEGER_new());
    ASN1_INTEGER_set_uint64(number.get(), serial);
    X509_REVOKED* const entry = X509_REVOKED_new();
    X509_REVOKED_set_serialNumber(entry, number.get());
    X509_REVOKED_set_revocationDate(entry, now.get());
    X509_CRL_add0_revoked(list.get(), entry);
  }
  const std::string bytes = nodes.SerializeAsString();
  const Handle<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> value(ASN1_OCTET_STRING_new());
  ASN1_STRING_set(value.get(), bytes.data(), static_cast<int>(bytes.size()));
  const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509_EXTENSION_create_by_OBJ(nullptr, MakeNodeExtensionId().get(), /*crit=*/0, value.get()));
  if (!extension || X509_CRL_add_ext(list.get(), extension.get(), -1) != 1 ||
      X509_CRL_sign(list.get(), issuer.key.get(), EVP_sha256()) == 0) {
    return MakeOpenSslError("sign a revocation list");
  }
  return WritePem([&](BIO* output) { PEM_write_bio_X509_CRL(output, list.get()); });
}

absl::StatusOr<std::vector<uint64_t>> ParseRevocationList(const std::string& pem) {
  const auto list = ReadPem<RevocationList, PEM_read_bio_X509_CRL>(pem);
  if (!list) return MakeOpenSslError("read a revocation list");
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  std::vector<uint64_t> serials;
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    ASN1_INTEGER_get_uint64(&serials.emplace_back(),
                            X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index)));
  }
  return serials;
}

absl::StatusOr<v1::NodeCertificates> ParseNodeCertificates(const std::string& pem) {
  KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> serials, ParseRevocationList(pem));
  const auto list = ReadPem<RevocationList, PEM_read_bio_X509_CRL>(pem);
  const int index = X509_CRL_get_ext_by_OBJ(list.get(), MakeNodeExtensionId().get(), -1);
  v1::NodeCertificates nodes;
  if (index < 0) {
    v1::CertificateSet& set = (*nodes.mutable_nodes())[""];
    for (const uint64_t serial : serials) set.add_revoked_serials(FormatSerial(serial));
    return nodes;
  }
  const ASN1_OCTET_STRING* value = X509_EXTENSION_get_data(X509_CRL_get_ext(list.get(), index));
  if (nodes.ParseFromArray(ASN1_STRING_get0_data(value), ASN1_STRING_length(value))) return nodes;
  return MakeError(ErrorCode::kInvalidArgument, "the revocation list has a malformed extension");
}

bool IsRevocationListAuthentic(const std::string& pem, const std::string& authorities_pem) {
  const auto list = ReadPem<RevocationList, PEM_read_bio_X509_CRL>(pem);
  const auto is_signer = [&](const CertificateInfo& authority) {
    const auto certificate = ReadPem<Certificate, PEM_read_bio_X509>(authority.pem);
    EVP_PKEY* const key = certificate ? X509_get0_pubkey(certificate.get()) : nullptr;
    return key != nullptr && X509_CRL_verify(list.get(), key) == 1;
  };
  const bool is_authentic =
      list && std::ranges::any_of(ListCertificates(authorities_pem), is_signer);
  ERR_clear_error();
  return is_authentic;
}

absl::Status InstallRevocationList(const std::filesystem::path& path, const std::string& pem) {
  const absl::StatusOr<std::string> old_pem = ReadFile(path);
  if (old_pem.ok()) {
    if (*old_pem == pem) return absl::OkStatus();
    auto old_serials = ParseRevocationList(*old_pem);
    auto serials = ParseRevocationList(pem);
    if (old_serials.ok() && serials.ok() && old_serials->size() > serials->size()) {
      std::ranges::sort(*old_serials);
      std::ranges::sort(*serials);
      if (std::ranges::includes(*old_serials, *serials)) return absl::OkStatus();
    }
  }
  return WriteFileAtomically(path, pem);
}

std::vector<CertificateInfo> ListCertificates(const std::string& pem) {
  std::vector<CertificateInfo> certificates;
  const Buffer input = OpenText(pem);
  while (const Certificate certificate{
      PEM_read_bio_X509(input.get(), nullptr, RefusePassphrase, nullptr)}) {
    std::tm expiry{};
    uint64_t serial = 0;
    if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1 ||
        ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate.get())) != 1) {
      break;
    }
    PeerCertificate names = DescribeCertificate(certificate.get());
    certificates.push_back({FormatCertificate(certificate.get()), FormatSerial(serial),
                            timegm(&expiry), FormatIssuerName(certificate.get()),
                            std::move(names.identity_uri), std::move(names.revocation_ids)});
  }
  // The end of the input is reported as an error, which a later TLS call would take for its own.
  ERR_clear_error();
  return certificates;
}

absl::StatusOr<std::vector<CertificateInfo>> ReadCertificateDirectory(
    const std::filesystem::path& directory) {
  std::vector<CertificateInfo> certificates;
  if (std::error_code ignored; is_regular_file(directory, ignored)) return certificates;
  KL_ASSIGN_OR_RETURN(const auto paths, ListFiles(directory, "", ".pem"));
  for (const std::filesystem::path& path : paths) {
    std::ranges::move(ListCertificates(ReadFile(path).value_or("")),
                      std::back_inserter(certificates));
  }
  std::ranges::sort(certificates, {}, &CertificateInfo::serial);
  return certificates;
}

absl::StatusOr<int64_t> GetExpiryUnixSeconds(const std::string& pem) {
  const std::vector<CertificateInfo> certificates = ListCertificates(pem);
  if (!certificates.empty()) return certificates.front().expiry_unix_s;
  return MakeError(ErrorCode::kInvalidArgument, "the PEM text has no valid certificate");
}

}  // namespace keylease
