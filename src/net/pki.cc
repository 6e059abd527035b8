#include "net/pki.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <ctime>
#include <memory>
#include <utility>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "base/tenant_id.h"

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
using Extensions = std::vector<std::pair<int, std::string>>;

// Certificates are valid this long before their creation, for nodes whose clocks are behind.
constexpr std::chrono::seconds kBackdating = std::chrono::days(7);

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

// The first digit is fixed so that the number is positive and has no leading zero.
std::string GenerateSerial() { return "1" + EncodeHex(GenerateRandomBytes(8)).substr(1); }

// Creates a key and its certificate, self-signed if `issuer` is null.
absl::StatusOr<Credential> SignCertificate(const std::string& common_name,
                                           const std::string& serial, std::chrono::seconds validity,
                                           const Extensions& extensions, X509* issuer,
                                           EVP_PKEY* issuer_key) {
  const PrivateKey key(EVP_EC_gen("P-256"));
  const Certificate certificate(X509_new());
  if (!key || !certificate) return MakeOpenSslError("generate a private key");
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()),
                          std::stoull(serial, nullptr, 16));
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kBackdating.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), validity.count());
  X509_set_pubkey(certificate.get(), key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    if (!extension || X509_add_ext(certificate.get(), extension.get(), -1) != 1) {
      return MakeOpenSslError("add the certificate extension " + QuoteText(value));
    }
  }
  if (X509_sign(certificate.get(), issuer_key, EVP_sha256()) == 0) {
    return MakeOpenSslError("sign a certificate");
  }
  return Credential{
      WritePem([&](BIO* output) {
        PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      }),
      WritePem([&](BIO* output) { PEM_write_bio_X509(output, certificate.get()); }), serial};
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

absl::StatusOr<Credential> CreateAuthority() {
  const std::string serial = GenerateSerial();
  return SignCertificate("Keylease authority " + serial, serial, std::chrono::years(20),
                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                          {NID_key_usage, "critical,keyCertSign"},
                          {NID_subject_key_identifier, "hash"}},
                         nullptr, nullptr);
}

absl::StatusOr<Credential> IssueCertificate(const std::string& authority_pem,
                                            const CertificateRequest& request) {
  KL_RETURN_IF_ERROR(request.role == Role::kTenant
                         ? ValidateTenantId(request.name)
                         : ValidateName("certificate name", request.name));
  const Certificate issuer(
      PEM_read_bio_X509(OpenText(authority_pem).get(), nullptr, nullptr, nullptr));
  const PrivateKey issuer_key(
      PEM_read_bio_PrivateKey(OpenText(authority_pem).get(), nullptr, nullptr, nullptr));
  if (!issuer || !issuer_key) return MakeOpenSslError("read the certificate authority");

  const std::string serial = GenerateSerial();
  std::string names = fmt::format(
      "URI:{},DNS:{}", FormatIdentityUri({request.role, request.name, serial, request.tenant_role}),
      GetRoleHostName(request.role));
  if (request.role == Role::kCoordinator || request.role == Role::kMetadata) {
    names += fmt::format(",DNS:{}", kEtcdClientHostName);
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
                         issuer.get(), issuer_key.get());
}

absl::StatusOr<int64_t> GetExpiryUnixSeconds(const std::string& pem) {
  const Certificate certificate(PEM_read_bio_X509(OpenText(pem).get(), nullptr, nullptr, nullptr));
  std::tm expiry{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) {
    return MakeOpenSslError("read a certificate");
  }
  return timegm(&expiry);
}

}  // namespace keylease
