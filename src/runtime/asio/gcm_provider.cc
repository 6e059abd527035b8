#include "runtime/asio/gcm_provider.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <memory>
#include <string_view>
#include <vector>

namespace keylease {
namespace {

constexpr const char* kProviderName = "keylease";
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;
constexpr size_t kMinTagSize = 4;
constexpr std::array kRequiredDefaultFunctionIds = {
    OSSL_FUNC_CIPHER_NEWCTX,         OSSL_FUNC_CIPHER_FREECTX,        OSSL_FUNC_CIPHER_ENCRYPT_INIT,
    OSSL_FUNC_CIPHER_DECRYPT_INIT,   OSSL_FUNC_CIPHER_UPDATE,         OSSL_FUNC_CIPHER_FINAL,
    OSSL_FUNC_CIPHER_SET_CTX_PARAMS, OSSL_FUNC_CIPHER_GET_CTX_PARAMS, OSSL_FUNC_CIPHER_GET_PARAMS};

// One key size: the functions of ipsec-mb, and those of OpenSSL's default provider.
struct Algorithm {
  std::string_view name;
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t start_message;
  // These two are indexed by whether the context encrypts.
  std::array<aes_gcm_enc_dec_update_t, 2> update_message;
  std::array<aes_gcm_enc_dec_finalize_t, 2> finish_message;

  void* default_provider_context = nullptr;
  const OSSL_DISPATCH* default_functions = nullptr;

  // Returns null if the default provider lacks the function.
  const OSSL_DISPATCH* FindDefaultFunction(int function_id) const {
    for (const OSSL_DISPATCH* function = default_functions; function->function_id != 0;
         ++function) {
      if (function->function_id == function_id) return function;
    }
    return nullptr;
  }
};

// Written once, before the provider is loaded.
std::array<Algorithm, 2> algorithms;
std::array<std::array<OSSL_DISPATCH, 10>, 2> dispatch_tables;
std::array<OSSL_ALGORITHM, 3> provided_algorithms;
// Never unloaded. This reference tells a leak checker so.
[[gnu::used]] std::array<const OSSL_PROVIDER*, 2> loaded_providers;

// Processes messages with a 12-byte nonce, as TLS 1.3 does. A context of the default provider gets
// the same key and parameters, and takes over for another nonce size or the records of TLS 1.2.
// Each method returns whether it succeeded.
class GcmContext {
 public:
  explicit GcmContext(const Algorithm& algorithm)
      : algorithm_(algorithm),
        default_context_(OSSL_FUNC_cipher_newctx(FindDefault(OSSL_FUNC_CIPHER_NEWCTX))(
                             algorithm.default_provider_context),
                         OSSL_FUNC_cipher_freectx(FindDefault(OSSL_FUNC_CIPHER_FREECTX))) {}

  ~GcmContext() {
    OPENSSL_cleanse(&key_, sizeof(key_));
    OPENSSL_cleanse(&message_, sizeof(message_));
  }

  // `key` and `nonce` are null to keep the current ones.
  bool Initialize(bool is_encrypting, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                  size_t nonce_size, const OSSL_PARAM* parameters) {
    const auto initialize = OSSL_FUNC_cipher_encrypt_init(
        FindDefault(is_encrypting ? OSSL_FUNC_CIPHER_ENCRYPT_INIT : OSSL_FUNC_CIPHER_DECRYPT_INIT));
    // This also validates `key_size`.
    if (!default_context_ ||
        initialize(default_context_.get(), key, key_size, nonce, nonce_size, nullptr) != 1) {
      return false;
    }
    is_encrypting_ = is_encrypting;
    if (key != nullptr) {
      algorithm_.expand_key(key, &key_);
      has_key_ = true;
    }
    if (nonce != nullptr && nonce_size != kNonceSize) is_delegating_ = true;
    if (nonce != nullptr && !is_delegating_) {
      std::copy_n(nonce, kNonceSize, nonce_.begin());
      additional_data_.clear();
      state_ = State::kAdditionalData;
    }
    return parameters == nullptr || SetParameters(parameters);
  }

  // Without `output`, `input` is additional authenticated data.
  bool Update(uint8_t* output, size_t* output_size, size_t capacity, const uint8_t* input,
              size_t input_size) {
    if (is_delegating_) {
      return OSSL_FUNC_cipher_update(FindDefault(OSSL_FUNC_CIPHER_UPDATE))(
                 default_context_.get(), output, output_size, capacity, input, input_size) == 1;
    }
    *output_size = input_size;
    if (input_size == 0) return true;
    if (output == nullptr) {
      additional_data_.insert(additional_data_.end(), input, input + input_size);
      return state_ == State::kAdditionalData;
    }
    if (capacity < input_size || !MaybeStartMessage()) return false;
    algorithm_.update_message[is_encrypting_](&key_, &message_, output, input, input_size);
    return true;
  }

  bool Finish(uint8_t* output, size_t* output_size, size_t capacity) {
    if (is_delegating_) {
      return OSSL_FUNC_cipher_final(FindDefault(OSSL_FUNC_CIPHER_FINAL))(
                 default_context_.get(), output, output_size, capacity) == 1;
    }
    if (!MaybeStartMessage()) return false;
    algorithm_.finish_message[is_encrypting_](&key_, &message_, tag_.data(), kTagSize);
    // The next message needs a new nonce.
    state_ = State::kFinished;
    *output_size = 0;
    return is_encrypting_ ||
           (expected_tag_size_ >= kMinTagSize &&
            CRYPTO_memcmp(tag_.data(), expected_tag_.data(), expected_tag_size_) == 0);
  }

  bool SetParameters(const OSSL_PARAM* parameters) {
    const OSSL_PARAM* parameter = parameters;
    for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
      const std::string_view name = parameter->key;
      size_t nonce_size = 0;
      void* tag = expected_tag_.data();
      if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
        if (OSSL_PARAM_get_octet_string(parameter, &tag, kTagSize, &expected_tag_size_) != 1) {
          return false;
        }
      } else if (name != OSSL_CIPHER_PARAM_AEAD_IVLEN ||
                 OSSL_PARAM_get_size_t(parameter, &nonce_size) != 1 || nonce_size != kNonceSize) {
        is_delegating_ = true;
      }
    }
    return OSSL_FUNC_cipher_set_ctx_params(FindDefault(OSSL_FUNC_CIPHER_SET_CTX_PARAMS))(
               default_context_.get(), parameters) == 1;
  }

  bool GetParameters(OSSL_PARAM* parameters) {
    const bool is_single = parameters[0].key != nullptr && parameters[1].key == nullptr;
    const std::string_view name = is_single && !is_delegating_ ? parameters->key : "";
    if (name == OSSL_CIPHER_PARAM_IVLEN) return OSSL_PARAM_set_size_t(parameters, kNonceSize) == 1;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      return is_encrypting_ && state_ == State::kFinished && parameters->data_size <= kTagSize &&
             OSSL_PARAM_set_octet_string(parameters, tag_.data(), parameters->data_size) == 1;
    }
    return OSSL_FUNC_cipher_get_ctx_params(FindDefault(OSSL_FUNC_CIPHER_GET_CTX_PARAMS))(
               default_context_.get(), parameters) == 1;
  }

 private:
  enum class State { kNoNonce, kAdditionalData, kText, kFinished };

  const OSSL_DISPATCH* FindDefault(int function_id) const {
    return algorithm_.FindDefaultFunction(function_id);
  }

  bool MaybeStartMessage() {
    if (has_key_ && state_ == State::kAdditionalData) {
      algorithm_.start_message(&key_, &message_, nonce_.data(), additional_data_.data(),
                               additional_data_.size());
      state_ = State::kText;
    }
    return state_ == State::kText;
  }

  alignas(64) gcm_key_data key_{};
  gcm_context_data message_{};
  const Algorithm& algorithm_;
  const std::unique_ptr<void, OSSL_FUNC_cipher_freectx_fn*> default_context_;
  State state_ = State::kNoNonce;
  bool has_key_ = false;
  bool is_encrypting_ = false;
  bool is_delegating_ = false;
  std::array<uint8_t, kNonceSize> nonce_{};
  std::vector<uint8_t> additional_data_;
  std::array<uint8_t, kTagSize> tag_{};
  std::array<uint8_t, kTagSize> expected_tag_{};
  size_t expected_tag_size_ = 0;
};

template <size_t kAlgorithmIndex>
void* CreateContext(void* /*provider_context*/) {
  return new GcmContext(algorithms[kAlgorithmIndex]);
}

void DestroyContext(void* context) { delete static_cast<GcmContext*>(context); }

template <bool kIsEncrypting>
int InitializeContext(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                      size_t nonce_size, const OSSL_PARAM* parameters) {
  return static_cast<GcmContext*>(context)->Initialize(kIsEncrypting, key, key_size, nonce,
                                                       nonce_size, parameters);
}

template <auto kMethod, typename... Arguments>
int CallMethod(void* context, Arguments... arguments) {
  return (static_cast<GcmContext*>(context)->*kMethod)(arguments...);
}

// `Signature` is OpenSSL's declaration of the function, which `function` must match.
template <typename Signature>
OSSL_DISPATCH MakeEntry(int function_id, Signature* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

template <size_t kAlgorithmIndex>
void DescribeAlgorithm(const OSSL_ALGORITHM& default_algorithm, void* default_provider_context) {
  Algorithm& algorithm = algorithms[kAlgorithmIndex];
  if (!std::string_view(default_algorithm.algorithm_names).starts_with(algorithm.name)) return;
  algorithm.default_provider_context = default_provider_context;
  algorithm.default_functions = default_algorithm.implementation;
  for (const int function_id : kRequiredDefaultFunctionIds) {
    if (algorithm.FindDefaultFunction(function_id) == nullptr) return;
  }
  dispatch_tables[kAlgorithmIndex] = {
      MakeEntry<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX,
                                            CreateContext<kAlgorithmIndex>),
      MakeEntry<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, DestroyContext),
      MakeEntry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT,
                                                  InitializeContext<true>),
      MakeEntry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT,
                                                  InitializeContext<false>),
      MakeEntry<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE,
                                            CallMethod<&GcmContext::Update>),
      MakeEntry<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, CallMethod<&GcmContext::Finish>),
      MakeEntry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS,
                                                    CallMethod<&GcmContext::SetParameters>),
      MakeEntry<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS,
                                                    CallMethod<&GcmContext::GetParameters>),
      *algorithm.FindDefaultFunction(OSSL_FUNC_CIPHER_GET_PARAMS)};
  provided_algorithms[kAlgorithmIndex] = {default_algorithm.algorithm_names, "provider=keylease",
                                          dispatch_tables[kAlgorithmIndex].data()};
}

const OSSL_ALGORITHM* QueryOperation(void* /*provider_context*/, int operation_id, int* no_cache) {
  *no_cache = 0;
  return operation_id == OSSL_OP_CIPHER ? provided_algorithms.data() : nullptr;
}

int InitializeProvider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                       const OSSL_DISPATCH** provider_functions, void** /*provider_context*/) {
  static const std::array<OSSL_DISPATCH, 2> kFunctions = {
      MakeEntry<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION,
                                                       QueryOperation)};
  *provider_functions = kFunctions.data();
  return 1;
}

// Returns false if the library would not use VAES on this processor.
bool FindLibraryFunctions() {
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) return false;
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) return false;
  init_mb_mgr_avx512(manager.get());
  algorithms = {{{"AES-128-GCM:",
                  manager->gcm128_pre,
                  manager->gcm128_init,
                  {manager->gcm128_dec_update, manager->gcm128_enc_update},
                  {manager->gcm128_dec_finalize, manager->gcm128_enc_finalize}},
                 {"AES-256-GCM:",
                  manager->gcm256_pre,
                  manager->gcm256_init,
                  {manager->gcm256_dec_update, manager->gcm256_enc_update},
                  {manager->gcm256_dec_finalize, manager->gcm256_enc_finalize}}}};
  return imb_get_errno(manager.get()) == 0;
}

bool LoadProvider() {
  // The provider calls into the default one, and is tested against that of 3.0 only. Later versions
  // have VAES code of their own. These calls give the version of the loaded library.
  if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0) return false;
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1 || !FindLibraryFunctions()) return false;
  // Both providers stay loaded for the life of the process. With fallbacks retained, OpenSSL would
  // load a second default provider, and each handshake would search the decoders of both.
  const OSSL_PROVIDER* default_provider = OSSL_PROVIDER_load(nullptr, "default");
  if (default_provider == nullptr) return false;
  int no_cache = 0;
  for (const OSSL_ALGORITHM* algorithm =
           OSSL_PROVIDER_query_operation(default_provider, OSSL_OP_CIPHER, &no_cache);
       algorithm->algorithm_names != nullptr; ++algorithm) {
    DescribeAlgorithm<0>(*algorithm, OSSL_PROVIDER_get0_provider_ctx(default_provider));
    DescribeAlgorithm<1>(*algorithm, OSSL_PROVIDER_get0_provider_ctx(default_provider));
  }
  if (provided_algorithms[0].implementation == nullptr ||
      provided_algorithms[1].implementation == nullptr) {
    return false;
  }
  if (OSSL_PROVIDER_add_builtin(nullptr, kProviderName, InitializeProvider) != 1) return false;
  loaded_providers = {default_provider, OSSL_PROVIDER_try_load(nullptr, kProviderName, 1)};
  return loaded_providers[1] != nullptr &&
         EVP_set_default_properties(nullptr, "?provider=keylease") == 1;
}

}  // namespace

bool InstallGcmProvider() {
  static const bool kIsInstalled = LoadProvider();
  return kIsInstalled;
}

}  // namespace keylease

#else

bool keylease::InstallGcmProvider() { return false; }

#endif  // __x86_64__
