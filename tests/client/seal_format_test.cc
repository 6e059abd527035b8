// Properties of the SEAL parsers. python/tests/test_seal.py checks them against SEAL itself.
#include "client/seal/seal_format.h"

#include <gtest/gtest.h>
#include <zlib.h>
#include <zstd.h>

#include "client/keys/secret_key.h"
#include "client/seal/seal_reader.h"
#include "tests/client/test_support.h"

namespace keylease::client {
namespace {

constexpr size_t kCompressionOffset = 5;

class SealFormatTest : public testing::TestWithParam<int> {
 protected:
  // Returns the exported ciphertext in the compression mode of the test.
  std::string SaveCiphertext() const {
    const std::string body = ExportSealCiphertext(parameters_, ciphertext_).substr(kSealHeaderSize);
    std::string compressed(2 * body.size(), '\0');
    uLongf size = compressed.size();
    if (GetParam() == 1) {
      compress(reinterpret_cast<Bytef*>(compressed.data()), &size,
               reinterpret_cast<const Bytef*>(body.data()), body.size());
    } else {
      size = ZSTD_compress(compressed.data(), size, body.data(), body.size(), 3);
    }
    return Wrap(GetParam() == 0 ? body : compressed.substr(0, size));
  }

  static std::string Wrap(std::string_view body) {
    std::string bytes = AddSealHeader(body);
    bytes[kCompressionOffset] = static_cast<char>(GetParam());
    return bytes;
  }

  const std::shared_ptr<const ckks::Context> context_ =
      ckks::Context::FromName("model-256").value();
  const ckks::Parameters& parameters_ = context_->GetParameters();
  const ckks::Ciphertext ciphertext_ =
      ckks::ParseCiphertext(*context_,
                            *SecretKey(context_).Encrypt(MakeRandomSlots(128), 2, 0x1p30))
          .value();
};

TEST_P(SealFormatTest, ImportInvertsExport) {
  EXPECT_EQ(ckks::SerializeCiphertext(*context_,
                                      ImportSealCiphertext(parameters_, SaveCiphertext()).value()),
            ckks::SerializeCiphertext(*context_, ciphertext_));
}

TEST_P(SealFormatTest, RefusesEveryTruncation) {
  const std::string body = SaveCiphertext().substr(kSealHeaderSize);
  for (size_t size = 0; size < body.size(); size += 7) {
    EXPECT_THAT(ImportSealCiphertext(parameters_, Wrap(body.substr(0, size))),
                FailsWith(ErrorCode::kInvalidInput, "SEAL object"));
  }
}

TEST_P(SealFormatTest, AChangedByteGivesAnErrorOrAValidCiphertext) {
  const std::string original = SaveCiphertext();
  for (size_t offset = 0; offset < 400; ++offset) {
    std::string changed = original;
    changed[offset] = static_cast<char>(~changed[offset]);
    const absl::StatusOr<ckks::Ciphertext> imported = ImportSealCiphertext(parameters_, changed);
    if (!imported.ok()) continue;
    EXPECT_THAT(ckks::ParseCiphertext(*context_, ckks::SerializeCiphertext(*context_, *imported)),
                IsOk())
        << offset;
  }
}

TEST_P(SealFormatTest, RefusesOtherParametersAndOtherKindsOfObject) {
  EXPECT_THAT(ImportSealCiphertext(*ckks::Parameters::FromName("small"), SaveCiphertext()),
              FailsWith(ErrorCode::kInvalidInput, "poly_modulus_degree 8192"));
  EXPECT_THAT(ImportSealKeys(context_, {}, {}, SaveCiphertext()),
              FailsWith(ErrorCode::kInvalidInput, "another kind"));
}

INSTANTIATE_TEST_SUITE_P(CompressionModes, SealFormatTest, testing::Range(0, 3));

}  // namespace
}  // namespace keylease::client
