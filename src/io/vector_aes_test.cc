#include "io/vector_aes.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <memory>
#include <vector>

namespace catena {
namespace {

using Bytes = std::vector<unsigned char>;
using CipherPointer = std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)>;

Bytes make_random_bytes(int size) {
  Bytes bytes(size);
  RAND_bytes(bytes.data(), size);
  return bytes;
}

struct Message {
  Bytes data;
  Bytes key = make_random_bytes(16);
  Bytes nonce = make_random_bytes(12);
  Bytes header = make_random_bytes(5);
  Bytes tag = Bytes(16);

  bool operator==(const Message&) const = default;
};

// Works in place. Returns false if the message is not authentic.
bool apply_cipher(const EVP_CIPHER* cipher, bool is_encrypting, Message& message) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  auto& [data, key, nonce, header, tag] = message;
  int size = 0;
  return EVP_CipherInit(context, cipher, key.data(), nonce.data(), is_encrypting ? 1 : 0) == 1 &&
         (is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, tag.data()) == 1) &&
         EVP_CipherUpdate(context, nullptr, &size, header.data(), 5) == 1 &&
         EVP_CipherUpdate(context, data.data(), &size, data.data(),
                          static_cast<int>(data.size())) == 1 &&
         EVP_CipherFinal_ex(context, data.data() + size, &size) == 1 &&
         (!is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag.data()) == 1);
}

class VectorAesTest : public testing::Test {
 protected:
  void SetUp() override {
    if (get_vector_aes_context() == nullptr) {
      GTEST_SKIP() << "the processor lacks VAES";
    }
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())), "vector_aes");
  }

  CipherPointer cipher_{EVP_CIPHER_fetch(get_vector_aes_context(), SN_aes_128_gcm, kVectorAesQuery),
                        EVP_CIPHER_free};
};

TEST_F(VectorAesTest, MatchesOpenSsl) {
  for (const int size : {1, 15, 16, 17, 255, 769, 4200, 16385}) {
    const Message plaintext{make_random_bytes(size)};
    Message expected = plaintext;
    Message actual = plaintext;
    ASSERT_TRUE(apply_cipher(EVP_aes_128_gcm(), true, expected));
    ASSERT_TRUE(apply_cipher(cipher_.get(), true, actual));
    EXPECT_TRUE(actual == expected) << size;
    ASSERT_TRUE(apply_cipher(cipher_.get(), false, actual));
    EXPECT_EQ(actual.data, plaintext.data);
  }
}

TEST_F(VectorAesTest, RejectsAChangeOfAnyField) {
  for (const auto field :
       {&Message::data, &Message::key, &Message::nonce, &Message::header, &Message::tag}) {
    Message message{make_random_bytes(100)};
    ASSERT_TRUE(apply_cipher(cipher_.get(), true, message));
    (message.*field).back() ^= 1U;
    EXPECT_FALSE(apply_cipher(cipher_.get(), false, message));
  }
}

}  // namespace
}  // namespace catena
