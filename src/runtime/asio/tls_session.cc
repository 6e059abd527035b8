#include "runtime/asio/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "base/status.h"
#include "runtime/asio/socket.h"
#include "runtime/revoked_certificates.h"
#include "runtime/sent_bytes.h"

namespace keylease {
namespace {

// Large enough to amortize a system call, and small enough to stay in the L2 cache.
constexpr size_t kCiphertextBufferSize = size_t{256} << 10;
// The plaintext of one record, and a bound on what encryption adds to it.
constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kRecordOverhead = 512;
// The bounds of SO_RCVLOWAT. Fewer bytes than the minimum usually arrive together.
constexpr size_t kMinLowWatermark = size_t{64} << 10;
constexpr size_t kMaxLowWatermark = size_t{1} << 20;
constexpr std::chrono::seconds kReloadInterval{5};

std::string TakeErrorReason() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "no reason";
}

absl::StatusOr<std::shared_ptr<SSL_CTX>> LoadContext(const v1::TlsFiles& files) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  const char* identity_path = files.identity().c_str();
  if (SSL_CTX_load_verify_file(context.get(), files.authority_certificate().c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(context.get(), identity_path) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), identity_path, SSL_FILETYPE_PEM) != 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("cannot load the TLS files {} and {}: {}", files.identity(),
                                 files.authority_certificate(), TakeErrorReason()));
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Otherwise each handshake verifies this certificate, and sends the authority's for the peer to
  // parse, which already has it.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

bool IsTransient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

}  // namespace

absl::StatusOr<std::shared_ptr<TlsCredentials>> TlsCredentials::Load(const v1::TlsFiles& files) {
  auto credentials = std::make_shared<TlsCredentials>();
  credentials->files_ = files;
  const absl::MutexLock lock(&credentials->mutex_);
  credentials->load_time_ = std::chrono::steady_clock::now();
  KL_ASSIGN_OR_RETURN(credentials->context_, LoadContext(files));
  return credentials;
}

std::shared_ptr<SSL_CTX> TlsCredentials::GetContext() {
  const absl::MutexLock lock(&mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (now - load_time_ > kReloadInterval) {
    load_time_ = now;
    context_ = LoadContext(files_).value_or(context_);
  }
  return context_;
}

TlsSession::TlsSession(TlsCredentials& credentials, FileDescriptor socket, Side side,
                       uint64_t records_per_key)
    : socket_(std::move(socket)),
      network_buffer_(nullptr, BIO_free),
      ssl_(SSL_new(credentials.GetContext().get()), SSL_free),
      records_per_key_(records_per_key) {
  BIO* ssl_end = nullptr;
  BIO* network_end = nullptr;
  BIO_new_bio_pair(&ssl_end, kCiphertextBufferSize, &network_end, kCiphertextBufferSize);
  network_buffer_.reset(network_end);
  SSL_set_bio(ssl_.get(), ssl_end, ssl_end);
  if (side == Side::kClient) {
    BIO_write(ssl_end, kPreface.data(), static_cast<int>(kPreface.size()));
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

absl::StatusOr<bool> TlsSession::ContinueHandshake() {
  const int result = SSL_do_handshake(ssl_.get());
  KL_RETURN_IF_ERROR(result == 1 ? CheckPeerIsNotRevoked() : CheckRetry(result));
  return result == 1;
}

PeerCertificate TlsSession::GetPeerCertificate() const {
  return DescribeCertificate(SSL_get0_peer_certificate(ssl_.get()));
}

PeerCertificate DescribeCertificate(const X509* certificate) {
  PeerCertificate peer;
  if (std::tm expiry{}; ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry) == 1) {
    peer.expiry_unix_ms = timegm(&expiry) * 1000;
  }
  const std::unique_ptr<GENERAL_NAMES, void (*)(GENERAL_NAMES*)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type != GEN_URI) continue;
    const ASN1_IA5STRING* uri = name->d.uniformResourceIdentifier;
    const std::string_view text(reinterpret_cast<const char*>(ASN1_STRING_get0_data(uri)),
                                ASN1_STRING_length(uri));
    if (peer.identity_uri.empty()) {
      peer.identity_uri = text;
    } else {
      peer.revocation_ids = ParseRevocationIds(text);
    }
  }
  return peer;
}

std::string FormatIssuerName(const X509* certificate) {
  const std::unique_ptr<BIO, int (*)(BIO*)> output(BIO_new(BIO_s_mem()), BIO_free);
  X509_NAME_print_ex(output.get(), X509_get_issuer_name(certificate), 0, XN_FLAG_RFC2253);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

size_t TlsSession::GetPlaintextCapacity() const {
  // Only whole records count, so OpenSSL never holds a partial write.
  const size_t free_size = BIO_ctrl_get_write_guarantee(SSL_get_wbio(ssl_.get()));
  return free_size / (kRecordSize + kRecordOverhead) * kRecordSize;
}

absl::Status TlsSession::Encrypt(std::string_view plaintext) {
  KL_RETURN_IF_ERROR(CheckPeerIsNotRevoked());
  // The update takes effect with the write below. Its message fits into kRecordOverhead.
  if (record_count_ >= records_per_key_ &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;
  }
  record_count_ += (plaintext.size() + kRecordSize - 1) / kRecordSize;
  if (SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())) > 0) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kUnavailable, "TLS encryption failed: " + TakeErrorReason());
}

absl::StatusOr<size_t> TlsSession::Decrypt(std::span<char> plaintext) {
  KL_RETURN_IF_ERROR(CheckPeerIsNotRevoked());
  size_t size = 0;
  if (SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1) return size;
  KL_RETURN_IF_ERROR(CheckRetry(0));
  return 0;
}

absl::Status TlsSession::SendCiphertext() {
  while (HasUnsentCiphertext()) {
    char* data = nullptr;
    const int size = BIO_nread0(network_buffer_.get(), &data);
    const ssize_t sent_size = send(socket_.Get(), data, size, MSG_NOSIGNAL);
    if (sent_size < 0) {
      return IsTransient(errno) ? absl::OkStatus() : MakeSocketError("send", errno);
    }
    GetSentBytesCounter().Increment(static_cast<double>(sent_size));
    BIO_nread(network_buffer_.get(), &data, static_cast<int>(sent_size));
    if (sent_size < size) break;
  }
  return absl::OkStatus();
}

absl::Status TlsSession::ReceiveCiphertext() {
  char* data = nullptr;
  const int capacity = BIO_nwrite0(network_buffer_.get(), &data);
  if (capacity <= 0) return absl::OkStatus();
  const ssize_t size = recv(socket_.Get(), data, capacity, 0);
  is_receive_incomplete_ = size == capacity;
  if (size == 0) return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  if (size < 0) return IsTransient(errno) ? absl::OkStatus() : MakeSocketError("receive", errno);
  BIO_nwrite(network_buffer_.get(), &data, static_cast<int>(size));
  return absl::OkStatus();
}

void TlsSession::ExpectPlaintext(size_t plaintext_size) {
  // OpenSSL may hold most of the next record already.
  const size_t unreceived_size = plaintext_size - std::min(plaintext_size, kRecordSize);
  const int low_watermark = static_cast<int>(
      unreceived_size < kMinLowWatermark ? 1 : std::min(unreceived_size, kMaxLowWatermark));
  if (std::exchange(receive_low_watermark_, low_watermark) == low_watermark) return;
  setsockopt(socket_.Get(), SOL_SOCKET, SO_RCVLOWAT, &low_watermark, sizeof(low_watermark));
}

bool TlsSession::HasUnsentCiphertext() const { return BIO_ctrl_pending(network_buffer_.get()) > 0; }

absl::Status TlsSession::CheckPeerIsNotRevoked() {
  const size_t revocation_version = GetRevocationVersion();
  if (revocation_version == checked_revocation_version_) return absl::OkStatus();
  X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  uint64_t serial = 0;
  ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate));
  // Only the certificate of a node can authenticate a server.
  const bool is_node = (X509_get_extended_key_usage(certificate) & XKU_SSL_SERVER) != 0;
  if (IsSerialRevoked(serial) ||
      (is_node &&
       !IsAcceptedByNodeListing(serial, DescribeCertificate(certificate).revocation_ids))) {
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the peer's certificate {:x} is revoked", serial));
  }
  if (IsAuthorityRetired(FormatIssuerName(certificate))) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("the peer's certificate {:x} is from a retired authority", serial));
  }
  checked_revocation_version_ = revocation_version;
  return absl::OkStatus();
}

absl::Status TlsSession::CheckRetry(int result) const {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "TLS failed: " + TakeErrorReason());
}

}  // namespace keylease
