#include "io/vector_aes.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace catena {
namespace {

constexpr std::size_t kKeySize = 16;
constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kTagSize = 16;
using Tag = std::array<std::uint8_t, kTagSize>;

// Only its table of functions is used, so all threads share it. Null without VAES.
IMB_MGR* get_manager() {
  static IMB_MGR* const kManager = []() -> IMB_MGR* {
    constexpr std::uint64_t kFeatures = IMB_CPUFLAGS_AVX512_T2;
    if ((imb_get_feature_flags() & kFeatures) != kFeatures) {
      return nullptr;
    }
    IMB_MGR* manager = alloc_mb_mgr(0);
    CATENA_CHECK(manager != nullptr, "alloc_mb_mgr failed");
    init_mb_mgr_avx512(manager);
    return manager;
  }();
  return kManager;
}

struct Cipher {
  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  std::array<std::uint8_t, kNonceSize> nonce{};
  Tag tag{};
  bool is_encrypting = false;
  bool has_key = false;
  bool has_nonce = false;  // Until the end of the message, so that no nonce is reused by omission.
  bool has_input = false;
  bool has_tag = false;
};

void* create_cipher(void* /*provider*/) { return new Cipher; }

void destroy_cipher(void* state) {
  OPENSSL_cleanse(state, sizeof(Cipher));
  delete static_cast<Cipher*>(state);
}

int set_cipher_parameters(void* state, const OSSL_PARAM* parameters) {
  auto& cipher = *static_cast<Cipher*>(state);
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher.is_encrypting || tag->data == nullptr || tag->data_size != kTagSize) {
      return 0;
    }
    std::memcpy(cipher.tag.data(), tag->data, kTagSize);
    cipher.has_tag = true;
  }
  const OSSL_PARAM* nonce_size = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_IVLEN);
  std::size_t size = 0;
  return static_cast<int>(nonce_size == nullptr ||
                          (OSSL_PARAM_get_size_t(nonce_size, &size) == 1 && size == kNonceSize));
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  constexpr auto kValues = std::to_array<std::pair<const char*, std::size_t>>(
      {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
       {OSSL_CIPHER_PARAM_IVLEN, kNonceSize}});
  for (const auto& [name, value] : kValues) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_size_t(parameter, value) != 1) {
      return 0;
    }
  }
  return 1;
}

int get_cipher_parameters(void* state, OSSL_PARAM* parameters) {
  const auto& cipher = *static_cast<Cipher*>(state);
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) {
    return get_algorithm_parameters(parameters);
  }
  return static_cast<int>(cipher.is_encrypting && cipher.has_tag &&
                          OSSL_PARAM_set_octet_string(tag, cipher.tag.data(), kTagSize) == 1);
}

template <bool kIsEncrypting>
int start_message(void* state, const unsigned char* key, std::size_t key_size,
                  const unsigned char* nonce, std::size_t nonce_size,
                  const OSSL_PARAM* parameters) {
  auto& cipher = *static_cast<Cipher*>(state);
  cipher.is_encrypting = kIsEncrypting;
  cipher.has_nonce = cipher.has_tag = false;
  if (key != nullptr) {
    if (key_size != kKeySize) {
      return 0;
    }
    get_manager()->gcm128_pre(key, &cipher.key);
    cipher.has_key = true;
  }
  if (nonce != nullptr) {
    if (!cipher.has_key || nonce_size != kNonceSize) {
      return 0;
    }
    get_manager()->gcm128_init(&cipher.key, &cipher.message, nonce, nullptr, 0);
    std::memcpy(cipher.nonce.data(), nonce, kNonceSize);
    cipher.has_nonce = true;
    cipher.has_input = false;
  }
  return set_cipher_parameters(state, parameters);
}

// A null `output` marks the additional authenticated data, which must come first and in one piece.
int update_message(void* state, unsigned char* output, std::size_t* output_size,
                   std::size_t capacity, const unsigned char* input, std::size_t input_size) {
  auto& cipher = *static_cast<Cipher*>(state);
  if (!cipher.has_nonce || (output == nullptr ? cipher.has_input : capacity < input_size)) {
    return 0;
  }
  const IMB_MGR& manager = *get_manager();
  if (output == nullptr) {
    manager.gcm128_init(&cipher.key, &cipher.message, cipher.nonce.data(), input, input_size);
  } else {
    const auto update =
        cipher.is_encrypting ? manager.gcm128_enc_update : manager.gcm128_dec_update;
    update(&cipher.key, &cipher.message, output, input, input_size);
  }
  cipher.has_input = true;
  *output_size = input_size;
  return 1;
}

int finish_message(void* state, unsigned char* /*output*/, std::size_t* output_size,
                   std::size_t /*capacity*/) {
  auto& cipher = *static_cast<Cipher*>(state);
  *output_size = 0;
  if (!std::exchange(cipher.has_nonce, false)) {
    return 0;
  }
  if (cipher.is_encrypting) {
    get_manager()->gcm128_enc_finalize(&cipher.key, &cipher.message, cipher.tag.data(), kTagSize);
    cipher.has_tag = true;
    return 1;
  }
  Tag expected{};
  get_manager()->gcm128_dec_finalize(&cipher.key, &cipher.message, expected.data(), kTagSize);
  return static_cast<int>(cipher.has_tag &&
                          CRYPTO_memcmp(expected.data(), cipher.tag.data(), kTagSize) == 0);
}

template <typename Function>
OSSL_DISPATCH make_dispatch(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* forbids_caching) {
  static const std::array kFunctions = {
      make_dispatch(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start_message<true>),
      make_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, start_message<false>),
      make_dispatch(OSSL_FUNC_CIPHER_UPDATE, update_message),
      make_dispatch(OSSL_FUNC_CIPHER_FINAL, finish_message),
      make_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=vector_aes", kFunctions.data(),
                     nullptr},
      OSSL_ALGORITHM{}};
  *forbids_caching = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions = {
      make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

OSSL_LIB_CTX* create_context() {
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  CATENA_CHECK(context != nullptr && OSSL_PROVIDER_load(context, "default") != nullptr &&
                   OSSL_PROVIDER_add_builtin(context, "vector_aes", initialize_provider) == 1 &&
                   OSSL_PROVIDER_load(context, "vector_aes") != nullptr,
               "cannot load the OpenSSL providers default and vector_aes");
  return context;
}

}  // namespace

OSSL_LIB_CTX* get_vector_aes_context() {
  static OSSL_LIB_CTX* const kContext = get_manager() == nullptr ? nullptr : create_context();
  return kContext;
}

}  // namespace catena

#else

OSSL_LIB_CTX* catena::get_vector_aes_context() { return nullptr; }

#endif
