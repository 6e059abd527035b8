// Mutual TLS 1.3 over a non-blocking socket, with many records per system call.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <memory>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "base/file_descriptor.h"
#include "keylease/v1/node.pb.h"
#include "runtime/peer_certificate.h"

namespace keylease {

// A client sends these bytes before its handshake. They tell its connection from gRPC's, which
// starts with a TLS record, and from that of a release before 0.5.0, which sends no hello.
inline constexpr std::string_view kPreface = "KLF2";

// A process's certificate and authority. New connections use a renewed certificate. Thread-safe.
class TlsCredentials {
 public:
  static absl::StatusOr<std::shared_ptr<TlsCredentials>> Load(const v1::TlsFiles& files);
  const v1::TlsFiles& GetFiles() const { return files_; }
  std::shared_ptr<SSL_CTX> GetContext() ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  v1::TlsFiles files_;

  absl::Mutex mutex_;
  std::shared_ptr<SSL_CTX> context_ ABSL_GUARDED_BY(mutex_);
  std::chrono::steady_clock::time_point load_time_ ABSL_GUARDED_BY(mutex_);
};

// No method blocks. Ciphertext waits in two buffers between the socket and OpenSSL. Every failure
// is UNAVAILABLE and ends the session. Not thread-safe.
class TlsSession {
 public:
  enum class Side { kClient, kServer };

  // RFC 8446 allows 2^24.5 records under one AES-GCM key.
  static constexpr uint64_t kDefaultRecordsPerKey = uint64_t{1} << 22;

  // The handshake verifies the peer's certificate chain. The caller checks whom it names.
  TlsSession(TlsCredentials& credentials, FileDescriptor socket, Side side,
             uint64_t records_per_key = kDefaultRecordsPerKey);

  // Returns whether the handshake is complete.
  absl::StatusOr<bool> ContinueHandshake();
  // Requires a complete handshake.
  PeerCertificate GetPeerCertificate() const;

  size_t GetPlaintextCapacity() const;
  // Requires 1 to GetPlaintextCapacity() bytes.
  absl::Status Encrypt(std::string_view plaintext);
  // Returns the number of bytes decrypted, which is zero if more ciphertext is needed.
  absl::StatusOr<size_t> Decrypt(std::span<char> plaintext);

  // These two move ciphertext between the buffers and the socket.
  absl::Status SendCiphertext();
  absl::Status ReceiveCiphertext();
  bool HasUnsentCiphertext() const;
  // Whether the last ReceiveCiphertext filled its buffer, so that the socket probably has more.
  bool IsReceiveIncomplete() const { return is_receive_incomplete_; }

  // Keeps the socket from polling as readable until much of the next `plaintext_size` bytes has
  // arrived, which saves wake-ups. The peer must be about to send them, and Decrypt must have
  // returned zero.
  void ExpectPlaintext(size_t plaintext_size);

  int GetSocket() const { return socket_.Get(); }

 private:
  // Returns OK if `result` of an OpenSSL call only asks for more input or output.
  absl::Status CheckRetry(int result) const;
  // A revocation, or the retirement of the peer's authority, also ends the sessions that are open.
  absl::Status CheckPeerIsNotRevoked();

  FileDescriptor socket_;
  std::unique_ptr<BIO, int (*)(BIO*)> network_buffer_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  const uint64_t records_per_key_;
  // Encrypted under the current key.
  uint64_t record_count_ = 0;
  // GetRevocationVersion() when the peer last passed its check.
  size_t checked_revocation_version_ = 0;
  bool is_receive_incomplete_ = false;
  int receive_low_watermark_ = 1;
};

PeerCertificate DescribeCertificate(const X509* certificate);
// In the format of RFC 2253.
std::string FormatIssuerName(const X509* certificate);

}  // namespace keylease
