#include "net/grpc/rpc.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <grpc/grpc.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/tls_certificate_verifier.h>
#include <grpcpp/security/tls_credentials_options.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>
#include <optional>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/status.h"
#include "net/credential_monitor.h"
#include "net/grpc/channel_sockets.h"
#include "net/grpc/validated_tls_files.h"
#include "net/pki.h"
#include "runtime/asio/tls_session.h"
#include "runtime/revoked_certificates.h"

namespace keylease {
namespace {

// With the second that MirrorTlsFiles takes, this is the interval of TlsCredentials.
constexpr unsigned kCertificateReloadSeconds = 4;
constexpr int kKeepaliveIntervalMs = 10'000;
// gRPC never updates a TLS key. A new connection gets a new key, well within the limit of 2^24.5
// records for AES-GCM, and presents a certificate that was renewed in the meantime.
constexpr int kMaxConnectionAgeMs = 600'000;

class ServerVerifier final : public grpc::experimental::ExternalCertificateVerifier {
 public:
  using Request = grpc::experimental::TlsCustomVerificationCheckRequest;

  // gRPC destroys a channel's verifier together with its reference to the provider, which reads
  // `watched_files`.
  ServerVerifier(Endpoint expected, v1::TlsFiles files,
                 std::shared_ptr<const v1::TlsFiles> watched_files)
      : expected_(std::move(expected)),
        files_(std::move(files)),
        watched_files_(std::move(watched_files)) {}

  // gRPC has verified the certificate chain. Returns true, because the check is synchronous.
  bool Verify(Request* request, std::function<void(grpc::Status)> /*callback*/,
              grpc::Status* status) override {
    const std::vector<grpc::string_ref> uris = request->uri_names();
    const auto get_uri = [&](size_t index) {
      return index < uris.size() ? std::string_view(uris[index].data(), uris[index].size()) : "";
    };
    *status = ToGrpcStatus(CheckServer(get_uri(0), ParseRevocationIds(get_uri(1))));
    return true;
  }
  void Cancel(Request* /*request*/) override {}

 private:
  absl::Status CheckServer(std::string_view identity_uri,
                           std::span<const uint64_t> revocation_ids) const {
    KL_RETURN_IF_ERROR(CheckServerIdentity(expected_, identity_uri));
    return CheckServerIsNotRevoked(files_, *ParseIdentityUri(identity_uri), revocation_ids);
  }

  const Endpoint expected_;
  const v1::TlsFiles files_;
  const std::shared_ptr<const v1::TlsFiles> watched_files_;
};

struct ClientCertificate {
  uint64_t expiry_unix_ms = 0;
  std::string issuer;
  std::vector<uint64_t> revocation_ids;
};

// Parsing a certificate takes longer than a small call, so each thread keeps the results. The
// pointer is valid until the thread's next call.
absl::StatusOr<const ClientCertificate*> GetClientCertificate(const grpc::AuthContext& context) {
  constexpr size_t kMaxCachedCount = 4096;
  thread_local absl::flat_hash_map<std::string, ClientCertificate> certificates_by_pem;
  const std::vector<grpc::string_ref> pems =
      context.FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  if (pems.empty()) return MakeError(ErrorCode::kPermissionDenied, "the client has no certificate");
  const absl::string_view pem(pems[0].data(), pems[0].size());
  if (const auto found = certificates_by_pem.find(pem); found != certificates_by_pem.end()) {
    return &found->second;
  }
  const std::vector<CertificateInfo> parsed = ListCertificates(std::string(pem));
  if (parsed.empty()) {
    return MakeError(ErrorCode::kPermissionDenied, "the client's certificate cannot be parsed");
  }
  if (certificates_by_pem.size() == kMaxCachedCount) certificates_by_pem.clear();
  ClientCertificate& certificate = certificates_by_pem[pem];
  certificate = {static_cast<uint64_t>(parsed[0].expiry_unix_s) * 1000, parsed[0].issuer,
                 parsed[0].revocation_ids};
  return &certificate;
}

template <typename Options>
void UseProvider(
    Options& options,
    const std::shared_ptr<grpc::experimental::CertificateProviderInterface>& provider) {
  options.set_certificate_provider(provider);
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
}

// All channels share one completion queue for callbacks. gRPC 1.51 frees it with the last channel,
// and aborts if that happens in a callback, as when a call's context outlives its stub. So one
// channel, which has no credentials and fails its call without any I/O, uses the queue for good.
void RetainCallbackQueue() {
  struct RetainedCall {
    grpc::GenericStub stub{grpc::CreateChannel("", nullptr)};
    grpc::ClientContext context;
    grpc::ByteBuffer request{nullptr, 0};
    grpc::ByteBuffer response;
  };
  static auto* const kCall = new RetainedCall;
  kCall->stub.UnaryCall(&kCall->context, "/", {}, &kCall->request, &kCall->response,
                        [](const grpc::Status& /*status*/) {});
}

void RetainUntilExit(std::shared_ptr<const v1::TlsFiles> files) {
  static std::mutex mutex;
  static auto& retained = *new std::set<std::shared_ptr<const v1::TlsFiles>>;
  const std::lock_guard lock(mutex);
  retained.insert(std::move(files));
}

// Set on the thread that runs the exit handlers.
thread_local std::optional<int> exit_status;

const void* FindLibraryBase(const void* address) {
  Dl_info symbol{};
  return dladdr(address, &symbol) == 0 ? nullptr : symbol.dli_fbase;
}

// OPENSSL_cleanup calls this before it frees anything. An exit handler cannot be withdrawn, but
// glibc's `exit` is reentrant: a nested call runs the remaining handlers and ends the process.
void SkipOpenSslCleanup() {
  // Of this function, OPENSSL_cleanup, libc's loop over the handlers, and `exit`. A program's own
  // call must return. So must that of libcrypto's destructor through __cxa_finalize, or the dynamic
  // loader would not run the destructors of the remaining libraries.
  std::array<void*, 4> frames{};
  const void* libc_base = FindLibraryBase(reinterpret_cast<void*>(&on_exit));
  if (exit_status && backtrace(frames.data(), frames.size()) == frames.size() &&
      FindLibraryBase(frames[2]) == libc_base && FindLibraryBase(frames[3]) == libc_base) {
    std::exit(*exit_status);
  }
}

// gRPC's threads outlive main, and may still be in a handshake or closing a channel. By default
// OpenSSL frees its state under them at exit. The option applies only if this is its first
// initialization.
[[gnu::constructor]] void DisableOpenSslCleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  // Handlers run in reverse order, so this one precedes OpenSSL's.
  on_exit([](int status, void* /*argument*/) { exit_status = status; }, nullptr);
  OPENSSL_atexit(SkipOpenSslCleanup);
}

void InitializeGrpc() {
  // The default resolver waits 3 s for an unreachable DNS server even if /etc/hosts has the name.
  setenv("GRPC_DNS_RESOLVER", "native", 0);
  // gRPC's own messages would be unstructured lines in a log, or noise on a user's terminal.
  gpr_set_log_function([](gpr_log_func_args* entry) {
    const bool is_assertion = std::string_view(entry->message).starts_with("assertion failed");
    LogEvent(is_assertion ? LogLevel::kError : LogLevel::kWarning, "grpc_message",
             {{"file", entry->file}, {"line", entry->line}, {"message", entry->message}});
  });
  // This reference is never released: gRPC's shutdown waits up to 10 s for its backup poller after
  // any write that blocked, which would delay the destruction of the last channel.
  grpc_init();
  RetainCallbackQueue();
}

// A percent sign without two hexadecimal digits stays.
std::string DecodePercentEscapes(std::string text) {
  for (size_t index = 0; index + 2 < text.size(); ++index) {
    if (text[index] == '%' && absl::ascii_isxdigit(text[index + 1]) &&
        absl::ascii_isxdigit(text[index + 2])) {
      text.replace(index, 3, absl::HexStringToBytes(text.substr(index + 1, 2)));
    }
  }
  return text;
}

// Returns the channel's target. gRPC's own selection of a proxy would connect directly if the
// credentials contain "@", or if `no_proxy` has any suffix of the host.
std::string ConfigureProxy(std::string_view url, const std::string& server_address,
                           grpc::ChannelArguments& arguments) {
  url.remove_prefix(url.find("://") + 3);
  if (const size_t end = url.rfind('@'); end != std::string_view::npos) {
    const std::string credentials = DecodePercentEscapes(std::string(url.substr(0, end)));
    arguments.SetString("grpc.http_connect_headers",
                        "Proxy-Authorization:Basic " + absl::Base64Escape(credentials));
    url.remove_prefix(end + 1);
  }
  arguments.SetString("grpc.http_connect_server", server_address);
  return fmt::format("dns:///{}", url.substr(0, url.find('/')));
}

}  // namespace

absl::StatusOr<TlsContext> TlsContext::Load(const v1::TlsFiles& files) {
  static std::once_flag initialization;
  std::call_once(initialization, InitializeGrpc);
  TlsContext context;
  KL_ASSIGN_OR_RETURN(context.frame_credentials_, TlsCredentials::Load(files));
  // Without /proc, the copies have no paths.
  context.watched_files_ = std::make_shared<const v1::TlsFiles>(files);
  if (access("/proc/self/fd", F_OK) == 0) {
    KL_ASSIGN_OR_RETURN(context.watched_files_, MirrorTlsFiles(files));
  }
  const v1::TlsFiles& paths = *context.watched_files_;
  const auto provider = std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
      paths.identity(), paths.identity(), paths.authority_certificate(), kCertificateReloadSeconds);

  grpc::experimental::TlsServerCredentialsOptions server_options(provider);
  UseProvider(server_options, provider);
  server_options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);

  context.provider_ = provider;
  context.server_credentials_ = grpc::experimental::TlsServerCredentials(server_options);
  return context;
}

std::shared_ptr<grpc::Channel> TlsContext::CreateChannel(
    const Endpoint& server, const ChannelOptions& channel_options) const {
  grpc::experimental::TlsChannelCredentialsOptions options;
  UseProvider(options, provider_);
  options.set_certificate_verifier(ServerVerifier::Create<ServerVerifier>(
      server, frame_credentials_->GetFiles(), watched_files_));
  // The check per call would compare the address with the certificate's host names.
  options.set_check_call_host(false);

  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(GetRoleHostName(server.role));
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  const std::string target = channel_options.proxy.empty()
                                 ? server.address
                                 : ConfigureProxy(channel_options.proxy, server.address, arguments);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  // A replaced machine keeps its host name and may get another IP address.
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 2000);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  // Despite its name, this is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS,
                   static_cast<int>(std::chrono::milliseconds(kConnectionAttemptTimeout).count()));
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS,
                   static_cast<int>(channel_options.keepalive_timeout.count()));
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  if (channel_options.sockets) ChannelSockets::AttachToChannel(channel_options.sockets, arguments);
  return grpc::CreateCustomChannel(target, grpc::experimental::TlsCredentials(options), arguments);
}

absl::StatusOr<std::unique_ptr<grpc::Server>> TlsContext::StartServer(
    const std::string& address, const std::vector<grpc::Service*>& services,
    const ServerOptions& options) const {
  // A server may outlive this object, and a process starts only one.
  RetainUntilExit(watched_files_);
  grpc::ServerBuilder builder;
  int port = 0;
  if (options.acceptor == nullptr) {
    builder.AddListeningPort(address, server_credentials_, &port);
  } else {
    *options.acceptor = builder.experimental().AddExternalConnectionAcceptor(
        grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
        server_credentials_);
  }
  builder.SetMaxReceiveMessageSize(kMaxMessageBytes);
  // gRPC would decompress a message before it checks its size.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  if (options.max_buffered_bytes != 0) {
    builder.SetResourceQuota(grpc::ResourceQuota().Resize(options.max_buffered_bytes));
  }
  if (options.idle_timeout.count() != 0) {
    builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS,
                               static_cast<int>(options.idle_timeout.count()));
  }
  // A second process on the same port must fail instead of sharing its connections.
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 3 * kKeepaliveIntervalMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS,
                             static_cast<int>(options.keepalive_timeout.count()));
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_AGE_MS, kMaxConnectionAgeMs);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, kMaxConcurrentCallCount);
  for (grpc::Service* service : services) {
    builder.RegisterService(service);
    // Such a service also gets the calls of unknown methods.
    if (auto* const generic_service = dynamic_cast<grpc::CallbackGenericService*>(service)) {
      builder.RegisterCallbackGenericService(generic_service);
    }
  }
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (!server || (options.acceptor == nullptr && port == 0)) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("cannot listen on {}: the address is in use or not local", address));
  }
  return server;
}

absl::StatusOr<Identity> Authorize(const grpc::ServerContextBase& context,
                                   std::initializer_list<Role> allowed_roles) {
  for (const grpc::string_ref& name :
       context.auth_context()->FindPropertyValues(GRPC_X509_SAN_PROPERTY_NAME)) {
    std::optional<Identity> identity = ParseIdentityUri({name.data(), name.size()});
    if (!identity) continue;
    if (std::find(allowed_roles.begin(), allowed_roles.end(), identity->role) !=
        allowed_roles.end()) {
      KL_ASSIGN_OR_RETURN(const ClientCertificate* const certificate,
                          GetClientCertificate(*context.auth_context()));
      if (IsAuthorityRetired(certificate->issuer)) {
        return MakeError(
            ErrorCode::kPermissionDenied,
            fmt::format("certificate {} of {} {} is from a retired authority", identity->serial,
                        GetRoleName(identity->role), identity->name));
      }
      const uint64_t expiry_unix_ms = certificate->expiry_unix_ms;
      const uint64_t now_unix_ms = GetUnixMilliseconds();
      KL_RETURN_IF_ERROR(CheckNotExpired(*identity, expiry_unix_ms, now_unix_ms));
      if (identity->role == Role::kTenant) {
        RecordTenantCertificate(*identity, expiry_unix_ms, now_unix_ms);
      } else {
        KL_RETURN_IF_ERROR(CheckNodeIsNotRevoked(*identity, certificate->revocation_ids));
      }
      return *std::move(identity);
    }
    return MakeError(ErrorCode::kPermissionDenied,
                     fmt::format("a certificate of role {} cannot call this method",
                                 GetRoleName(identity->role)));
  }
  return MakeError(ErrorCode::kPermissionDenied, "the certificate has no Keylease identity");
}

void StopServer(grpc::Server& server) { server.Shutdown(std::chrono::system_clock::now()); }

void SetTimeout(grpc::ClientContext& context, std::chrono::milliseconds timeout) {
  // A monotonic deadline is unaffected by a step of the wall clock.
  context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                    gpr_time_from_millis(timeout.count(), GPR_TIMESPAN)));
}

grpc::Status ToGrpcStatus(const absl::Status& status) {
  if (status.ok()) return grpc::Status::OK;
  v1::Error error = ToErrorProto(status);
  // Trailers are limited to 8 KB, and the message is percent-encoded there.
  const std::string message = error.message().substr(0, 2000);
  error.clear_message();
  return {static_cast<grpc::StatusCode>(status.code()), message, error.SerializeAsString()};
}

absl::Status FromGrpcStatus(const grpc::Status& status) {
  if (status.ok()) return absl::OkStatus();
  v1::Error error;
  if (error.ParseFromString(status.error_details()) && !error.code().empty()) {
    error.set_message(status.error_message());
    return FromErrorProto(error);
  }
  // A server at its ServerOptions::max_buffered_bytes resets streams. Only the text tells that from
  // a message that is too large. OVERLOADED would say that the call had no effect.
  if (status.error_code() == grpc::StatusCode::RESOURCE_EXHAUSTED &&
      status.error_message().find("RST_STREAM") != std::string::npos) {
    return MakeError(ErrorCode::kUnavailable, "the server's receive buffers are full");
  }
  switch (status.error_code()) {
    case grpc::StatusCode::CANCELLED:
    case grpc::StatusCode::UNKNOWN:
    case grpc::StatusCode::INTERNAL:
      return MakeError(ErrorCode::kUnavailable, status.error_message());
    default:
      return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
  }
}

}  // namespace keylease
