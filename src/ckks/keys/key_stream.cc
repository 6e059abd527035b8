#include "ckks/keys/key_stream.h"

#include <gcrypt.h>

#include "ckks/errors.h"
#include "ckks/keys/ipsec_manager.h"

namespace keylease::ckks {
namespace {

alignas(64) constexpr std::array<uint8_t, KeyStream::kMaxByteCount> kZeros{};

class GcryptKeyStream final : public KeyStream {
 public:
  explicit GcryptKeyStream(const CipherBlock& key) : cipher_(OpenCipher(), gcry_cipher_close) {
    CheckResult(gcry_cipher_setkey(cipher_.get(), key.data(), key.size()));
  }

  void Generate(const CipherBlock& counter_block, size_t byte_count, uint8_t* output) override {
    CheckResult(gcry_cipher_setctr(cipher_.get(), counter_block.data(), counter_block.size()));
    CheckResult(gcry_cipher_encrypt(cipher_.get(), output, byte_count, kZeros.data(), byte_count));
  }

 private:
  static void CheckResult(gcry_error_t error) {
    CheckPrecondition(error == 0, "Libgcrypt provides AES-128-CTR");
  }

  static gcry_cipher_hd_t OpenCipher() {
    static const bool is_initialized = gcry_check_version(nullptr) != nullptr;
    CheckPrecondition(is_initialized, "Libgcrypt initializes");
    gcry_cipher_hd_t cipher = nullptr;
    CheckResult(gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_CTR, 0));
    return cipher;
  }

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
};

#ifdef __x86_64__
class IpsecKeyStream final : public KeyStream {
 public:
  explicit IpsecKeyStream(const CipherBlock& key) {
    alignas(16) RoundKeys decryption_keys;
    IMB_AES_KEYEXP_128(GetIpsecManager(), key.data(), round_keys_.data(), decryption_keys.data());
  }

  void Generate(const CipherBlock& counter_block, size_t byte_count, uint8_t* output) override {
    IMB_MGR* const manager = GetIpsecManager();
    IMB_JOB* const job = IMB_GET_NEXT_JOB(manager);
    job->cipher_mode = IMB_CIPHER_CNTR;
    job->cipher_direction = IMB_DIR_ENCRYPT;
    job->chain_order = IMB_ORDER_CIPHER_HASH;
    job->hash_alg = IMB_AUTH_NULL;
    job->enc_keys = round_keys_.data();
    job->key_len_in_bytes = IMB_KEY_128_BYTES;
    job->iv = counter_block.data();
    job->iv_len_in_bytes = counter_block.size();
    job->src = kZeros.data();
    job->dst = output;
    job->cipher_start_src_offset_in_bytes = 0;
    job->msg_len_to_cipher_in_bytes = byte_count;
    if (IMB_SUBMIT_JOB(manager) == nullptr) IMB_FLUSH_JOB(manager);
    CheckPrecondition(job->status == IMB_STATUS_COMPLETED, "ipsec-mb provides AES-128-CTR");
  }

 private:
  using RoundKeys = std::array<CipherBlock, 11>;

  alignas(16) RoundKeys round_keys_{};
};
#endif

}  // namespace

std::unique_ptr<KeyStream> KeyStream::Create(const CipherBlock& key,
                                             [[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (CanUseIpsecManager(instruction_set)) {
    return std::make_unique<IpsecKeyStream>(key);
  }
#endif
  return std::make_unique<GcryptKeyStream>(key);
}

}  // namespace keylease::ckks
